# The Debian package and the wait for the clock

## Tool

`cargo-deb` must be compiled on each CI machine. debhelper is a Debian package, generates the maintainer scripts for users and services, and packs an existing binary in 7 CPU-seconds; lintian takes 9 more. It was chosen.
With `--no-start` it also omits stopping the service at removal, so the package has its own `prerm`. Starting is off because an unattended upgrade would restart all operators in one night.

## Clock

| Option | Result |
|---|---|
| `After=time-sync.target` | Waits only if a further service is enabled, which neither chrony's nor timesyncd's package does |
| Also `Wants=chrony-wait.service` | It gives up after 180 s, and the operator then starts |
| A check at each start | The kernel reports no synchronization after about 9 hours without NTP, so a crash in such an outage would keep a healthy operator down |
| **A check once a boot** | Chosen. Its file in `/run/vidalia` is also the administrator's override. |

The first version called `timedatectl show -P`, which systemd 252 lacks. It passed `systemd-analyze verify`, and the test's mock accepted any option; in a booted machine, the service waited for ever.
The test now also passes the options to the real program.

## The booted check

A debootstrap directory of Debian 12 was booted under QEMU without a network, and a script followed docs/installation.md for a registry of one operator. A second chronyd in the guest was the time source.

| Step | Result |
|---|---|
| Installation | User and directories exist; the service is disabled |
| Start without a time source | In `start-pre` after 15 s; signs once chrony has synchronized |
| Reinstallation | The same process keeps running |
| Restart | Signs without a confirmation |
| Reboot without a time source | Waits; after `touch` it reports the missing witness, and after `accept-secrets` it signs |
| Removal, then purge | The service is inactive; all 19 files keep their hashes |
