# A transfer on a stalled link moved a later holding

**Finder.** A model that tested the clients.

**Symptom.** A seller's command stalled, the seller repeated the sale elsewhere, and the buyer returned the receipt. The first command then sold it again, and exited with 0.

**Cause.** Only a release, an enforcement or a second request checked the age of its version. Any other write signed the record that arrived, and `bundle` and the gateway that of a later proof.

**Fix.** In all three clients, the first read of a write is `POST /v1/receipts/ages` at one operator. Unless that dates the version before the call, the write signs the members' prior version, as a release does.
`bundle` and the gateway date each proved version in the same way.

**Cost.** A browser sends a preflight. `bundle`, and a preparation without versions, make one more call. A write that follows a change of its receipt within a round trip needs a quorum's reports.

**What remains.** A faulty operator can call a later version old. That moves a later holding only if the receipt reaches that version before an honest operator gets the request.
Asking `f + 1` members first would close it, but every write would then need the committee and a third of the operators, where one suffices today.

`test_sign_no_later_holding_that_one_operator_backdates` is expected to fail.

| Attempt | Result |
|---|---|
| Every write signs the members' prior version, as a release does | In Python that is one condition less. The test then passes, as do the 245 others on writes and versions. But each write needs the committee and signed answers of a quorum: at 100 operators 67 calls, from a cold client each with a TLS handshake, instead of one. Not kept. |
| Trust one report only within a second of the start | Not built: a faulty operator can predict the version at once, and the stall can follow the signature. |
| Prove the receipt at the last checkpoint before the start | Not built: one call, and no operator can forge it, but it rests on the time of day, which this read avoids. |
| The ledger compares the time of the last change | Not built: a new operation, and that time in each receipt. |

**Tests.** `sign_no_holding_that_began_during_a_stall`, `test_sign_only_holding_from_before_stall` and its twin in device-clock.test.ts.
The tests that gave a write a stale record now give it a stale report.

## The prompt of a key

A model that tested the clients released a later pledge while the command waited for its passphrase: only `bundle` recorded its start before that.
Every write command now does, through `Client::with_write_start`. Operators date a version for 64 s, so after a longer prompt the command fails without effect.
`sign_no_version_that_is_newer_than_the_start_of_its_command` tests the client's part.
