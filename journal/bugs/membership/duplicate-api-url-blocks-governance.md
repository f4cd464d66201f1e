# Two members with one API URL blocked governance

**Finder.** A model that tested the core.

**Symptom.** After an accepted proposal repeated an `api_url`, every `governance` command that submits
failed, including the correction.

**Cause.** The commands built their client from all members' URLs, and the client refuses a repeated one.

**Fix.** `genesis`, `propose` and `approve` refuse a change that introduces a repeated URL. The client that
submits governance requests omits repeated ones. Exported registry files keep them, and stay refused until
the correction: a shorter list could lower the number of operators that must agree. The ledger's rules are
unchanged, so no protocol version is needed.

`init` also accepted `[::ffff:0.0.0.0]` and `255.255.255.255` as public addresses, and now refuses them.

**Cost.** Exchanging two hosts takes a third, temporary URL.

**Test.** `refuse_repeated_api_url` and `correct_repeated_api_url` in
crates/vidalia/tests/cluster/consortium/addresses.rs.
