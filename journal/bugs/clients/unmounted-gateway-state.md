# A gateway without its state volume started without webhooks

**Finder.** A model that read the gateway's code.

**Symptom.** If `--state-directory` is not mounted, the gateway creates it, is ready and delivers nothing. `GET
/v1/webhooks` is empty. The positions stay on the volume, so a start with it delivers every change.

**Cause.** An empty or absent directory is also what the first start finds.

**Fix.** A start records its directory in `TOKEN_FILE.state-HASH`, and a later one exits with 2 if that directory is missing. The token is the one other location that every gateway has,
and a gateway whose token is on the missing volume does not start either.

**Limit.** A read-only directory of the token takes no record. `deploy/vidalia-gateway.service` has one, but its `StateDirectory=` requires every mount that systemd knows; a container's runtime mounts before the start.

**Not chosen.** Refusing an absent directory misses an empty mount point, and refusing an empty one refuses the first start under `StateDirectory=`. With a command that initializes the directory, every documented first start would fail.
A record in the home directory would outlive temporary gateways, and services often have none.

**Cost.** Deleting the state on purpose also takes the removal of the record, which the error names.

**Test.** `test_refuse_to_start_without_the_state_volume`.
