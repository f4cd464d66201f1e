# A gateway without its state volume starts without webhooks

**Finder.** A model that read the gateway's code.

**Symptom.** If `--state-directory` is not mounted, the gateway creates it, is ready and delivers nothing. `GET
/v1/webhooks` is empty. The positions stay on the volume, so a start with it delivers every change.

**Cause.** An empty or absent directory is also what the first start finds.

**Fix.** None. That directory is the only location that the gateway writes, so it has no second one for a marker; under
systemd the token and the registry file are read-only. Refusing an absent directory misses an empty mount point, and
refusing an empty one refuses the first start under `StateDirectory=`. An explicit command that initializes the
directory would tell the cases apart, but every documented first start would fail without it.
`deploy/vidalia-gateway.service` is not affected by a mount that systemd knows, because `StateDirectory=` requires it.

**Cost.** None.

**Test.** `test_refuse_to_start_without_the_state_volume` is expected to fail.
