# Checks of the deployment files

**Problem.** The systemd unit had only passed a syntax check, and every test ran on a developer's machine.

The installation steps of `docs/operations.md` ran on a minimal Debian 12 system under QEMU, with a registry of one operator.

| Check | Result |
|---|---|
| `doctor`, `status` | Failed at first with "No CA certificates were loaded", although they used plain HTTP. Fixed; the command-line tests now run without root certificates. |
| `systemctl enable --now` | The operator signed under the unit's restrictions. |
| SIGKILL | One restart, and it signed again. |
| `systemctl stop` | Exit status 0. |
| An unknown configuration key | Exit status 2, and no restart. |
| The nginx configuration, with other paths and ports, in front of a devnet | Checkpoints, the event stream and an empty batch worked over HTTPS. |
| `promtool check rules deploy/alerts.yml` | 9 valid rules. No alert was made to fire. |

These checks are not in CI.

## Cold jobs through nginx

The configuration is now the file `deploy/nginx.conf`, which `vidalia-testbed https` and a test run. Debian's nginx 1.22, 150 to
200 jobs a cell at 10 a second, load average 25 to 95. Each cell has the p99, the CPU time of a job in proxies and operators, and
its connections, all healthy.

| Step | Rust | Command line | JavaScript | Python |
|---|---|---|---|---|
| RSA certificate, one worker process | 2.50 s, 8.3 ms | 3.51 s, 17.9 ms | 59 s, 139 ms | 3.05 s, 24.8 ms |
| P-256 certificate, 8 workers | 2.56 s, 6.7 ms, 3.5 | 3.69 s, 12.3 ms, 8.1 | 2.92 s, 30.0 ms, 7.5 | 2.57 s, 16.8 ms, 3.2 |
| nginx refuses P-384 | | | 2.68 s, 20.8 ms, 12.2 | 2.58 s, 22.1 ms, 9.0 |

- One Node.js process could not run 10 new clients a second, and they hedged against their own delay. That measured the benchmark.
- On this machine Python and Node.js offer only a P-384 key share. In a loop, a handshake cost nginx 2.5 to 3.1 ms with it and 0.55 ms
  with X25519. Fewer session tickets saved nothing.
- Refusing P-384 costs those clients a round trip, which exceeded their first deadline of 300 ms, so hedges used up the gain. That
  deadline is now 500 ms.
- A separate `prove` starts with new connections and waits for a later period, so `transfer --proof` now does both.
- At 450 jobs a second the benchmark's relays exhausted this machine's 20,000 descriptors, twice. The cause was not found; saturated
  processes that draw hedges are suspected. At 250 a second no job failed.

The final figures are in `journal/measurements/figures-https.md`.

## Handshakes against latency

Python, 300 jobs a cell, the three variants at the same time, load average about 60, one run:

| Operators that a new client asks | p99, healthy; 33 frozen, s | CPU time, healthy; 33 frozen, ms |
|---|---|---|
| 1 | 2.68; 3.25 | 3.8; 4.6 |
| 2 | 2.66; 2.99 | 5.5; 5.4 |
| **3** | 2.70; 2.71 | 7.2; 6.3 |

No count meets both targets here. Three stays, because 100 machines add about 0.3 s and users see the latency. A race of TCP
connections cannot replace the race of calls: a frozen process accepts connections, and its proxy completes handshakes.

nginx settings, Rust, 200 jobs a cell, at the same time. CPU time of the proxies, healthy and with 33 frozen: 4.9 and 4.2 ms
unchanged; 4.7 and 3.9 without session tickets; 4.9 and 3.6 with deferred accepts too; 4.7 and 3.9 with AES-128 too. The first two
changes stay, because they remove two writes and a wakeup from each connection, but their gain is near the noise. Reading a version
without the thread pool took the operators from about 2.0 to 1.8 ms, in runs at different times.
