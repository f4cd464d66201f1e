# Upgrades to 0.3.0, by the changelog's steps

The fixtures of `formats::upgrade` are test registries that were killed under load. These runs add what an administrator has: a registry
founded with `init` and `genesis`, key files, an archive and saved proofs, all written by the earlier binary. Four operators ran as
processes on one 32-core machine with a load of 50 to 150. `5719279` and `d8fc6ec` were built with the dev profile.

## Data

Each earlier release opened three accounts, imported 2,500 receipts, and issued, transferred, pledged, released, enforced, split and cancelled
single ones. It rotated a key, replaced an operator and wrote more. `d8fc6ec` and `d3630c21` also had an archive and a bulk directory.

| Check after steps 1 to 5 | |
|---|---|
| `status` | Exits with 0 at all four, with protocol version 4 |
| Export, totals, 11 titles, 2 holdings, the whole feed and 12 requests | Equal to the earlier answers, with the new and the earlier command line |
| Old checkpoints | Equal at every operator |
| Saved proofs of receipts, sites and an acknowledgment; from `d8fc6ec` also of a title, a portfolio and a request | Verify |
| The founders' registry file | Still works |
| The import and the `issue` again, with the earlier `KEY_FILE.issued` | Issue nothing |
| Step 6, then the secrets directory deleted | The escrow restores it |
| The earlier binary on an upgraded directory | Refuses it, and the new one starts again |
| Another operator replaced | The newcomer serves the old histories and checkpoints |
| Old key files | Release, enforce, transfer, split and recover. A rotated key and a cancelled receipt are refused. |

All checks passed for all three releases at `91b7b582` and `99dc50f8`. At `00db448a` they passed except that of the protocol version,
for which the script read a wrong field. The operators were healthy 4 to 6 s after the second confirmation.

## Programs of 0.2.0

| Program | Against | Result |
|---|---|---|
| Its end-to-end suite, with its packages, page and command line | Operators of `00db448a` and `91b7b582` | 52 passed each time; its 2 known issues failed as expected. |
| A Rust program with three writes and eleven kinds of reads, on its `vidalia-client` | Operators of `91b7b582` and `99dc50f8` | Passed. The same source compiles with this release's client. |
| Its suite, examples and documented programs on the packages of `91b7b582` | Operators of `91b7b582` | 46 passed, 7 failed. |

The proxies of those seven tests alter answers without signing them, and the packages now accept only signed ones. The present suite has
these tests with signing proxies.

No command, option, metric or schema field of 0.2.0 is gone. One route and three diagnostic fields are, and the changelog had named all but `shares.combiner`.

## Installation and runbook

`cargo install --git file://…` of `91b7b582` ran the demo, as did the README's command in a fresh clone of `99dc50f8`. The Debian package was
installed, used as its user and purged on an overlay, without systemd. The founding, the proposals of sites, addresses and parameters, reboots of one and of all operators,
the loss of secrets or data, a restart with a declared loss and the escrow worked as written. The manual lacked four facts:

- `doctor` fails on `peers` in step 3 of the upgrade, because all operators are stopped.
- An operator of an earlier release needs two settings and a restart for its escrow.
- The package's user cannot write a restart report into root's directory.
- The package's escrow is `/var/lib/vidalia/escrow`.

The container image, the systemd units under systemd and the dashboard in Grafana were not run.
