# An independent trial of the wallet, the keys and the package

## Method

The wallet came from the packed npm package and ran in Chromium at phone size, against four operator processes. The
operators of the last part came from the unpacked Debian package. A tester who wrote none of it followed the guides.

## What was wrong

| Fault | How it showed | Fix, and what was rejected |
|---|---|---|
| A deal review hid a commitment | "Transfer to 42, and back", with a lock of 7 days, and "release, then pledge to the same lender" both read "You give: nothing". Effects are net changes. | The conditions list each receipt that the signature locks or pledges anew. Listing raw legs would bury the usual cases. |
| A plain seed outlived its passphrase | 300 runs of `passphrase set` and `remove`, killed at random, lost no key but left 2 hidden temporary files with the plain seed. | `passphrase set` deletes such copies of its key. `O_TMPFILE` would still need a name before the rename. |
| A ticket could be wrong by a factor of 1,000 | Kilograms and tonnes allow three decimals, so `25.401` kg and `25,401` t passed, and the review showed neither as typed. | Both are refused, and the review repeats the amount. The opposite forms are ordinary truckloads. |
| A second clerk's device opened a second account | No index leads from a key to its account. | The code has the height at its creation, and the clerk reads the warehouse's changes from there. Scanning all newer accounts would cover other warehouses, but costs a call for each account of the whole registry. |
| A new phone presented an incomplete list as complete | With 42 holds, two held receipts were missing without a notice. | A warning, and a search of all holds on request |
| A signer's children outlived its timeout | From the code | Its descendants are stopped and killed. A process group would keep the signer from reading `/dev/tty`. |
| Checks came only at execution | A reference of 129 bytes in a deal file; an invalid key in `registrar rekey`. The key file of another account was never refused. | The file check and the review refuse them. |
| A saved title lacks the standing | Its format has no site. | A second file, a batch proof. A new title format would break existing verifiers. |

Governance still signs with the key in the secrets directory. The node uses that key for each batch and connection, so
a token helps only with a separate approval key, which changes the roster, the identity files and the genesis.

## What held

- With `--prune-history` and a phone closed for 170 s, a committed sale ended as "Outcome not known", with the right
  receipts, and the next sale worked. The attempt to keep a request from ever leaving failed: it too had committed, probably
  because closing the tab released the intercepted call.
- Deal files with a change of keys, a delegate, consent, a registrar's act, a nested withdrawal or a repeated JSON field were refused.
  An enforcement, a cancellation, a chain through a third party, and parts of two splits were stated correctly.
- In bushels, `1.000`, `1,5`, `1e2`, `0.001` and Arabic digits were refused. Markup in a site's name stayed text.
- A passphrase, SoftHSM and a signer command each signed `rotate-key`, `open-account`, `issue`, `import`, `pledge`, `release`,
  `enforce`, `cancel`, `split`, `bundle`, `consent`, `deal sign`, `deal withdraw`, `transfer-file`, `delegate add` and `delegate remove`.
  No output had a secret, with `RUST_LOG=trace`.
- With a file size limit of zero, five commands that write a key failed and changed no key file. Of 100 pairs of
  concurrent `keygen` for one path, never both succeeded. Six commands refused a key file as their output.
- Four operators founded a registry. Prometheus with the packaged rules had data for 27 of the dashboard's 29 queries; the other
  two report failures. A stopped operator made two alerts pending. The services were not started under systemd.
