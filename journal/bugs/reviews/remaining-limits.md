# Documented limits that stay

A model listed the limits that the journal and the documents recorded. These have no fix. None loses data or
gives a wrong answer. A reason without measurements is from reading.

## Open bugs, each with a test that is expected to fail

| Bug | Why it stays | Test |
|---|---|---|
| Many addresses together saturate the HTTP threads | A total rate would let the same addresses take all of it. Partial headers now hold a quarter of the memory, because the read buffer is 16 KiB. | `limit_calls_of_many_addresses_together` |
| Many accounts can get another's key rotation skipped | An attempt without the bound on key checks skipped none, but one round's block of 7,392 rotations then took 83 ms of its 100 ms instead of 14 ms. Rejected requests can carry several times as many keys for each byte. Any bound skips some rotation of a larger flood, and changing it is a new execution rule. The rotation can be sent again through another operator. | `execute_other_rotation_after_flood_from_many_accounts` |
| `status`, `doctor` and `governance propose` of release 0.1.0 fail against an upgraded operator | A model that tested the operator's tools found it. A proposal must name its roster, which closed a security hole. The renamed status field would be code only for old programs, and these commands run beside the operator's own binary. | `keep_status_fields_of_release_0_1_0` |

## Not bugs

| Limit | Reason |
|---|---|
| Faulty members can complete a proposal that 34 honest ones approved | That is a quorum of approvals. An approval can be withdrawn. |
| A minority can delay a change of members | Each delay is bounded, and transfers and signing continue. |
| Retired receipts stay in memory | `receipt_capacity` bounds them, and a request beyond it is rejected. Only a quorum can raise it. |
| A failed write or a full disk ends the process | The operator cannot promise durability then, and counts as faulty until it restarts. |
| The dealing has no security proof, and nothing has an outside audit | It is an assumption, stated in the README. |
| A lying operator's machine vanished once, and memory grew by 0.5 MB a minute | Neither was reproduced or rerun. |
