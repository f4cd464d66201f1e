# Four local fixes

| Bug | Cause | Fix | Evidence |
|---|---|---|---|
| Issuing past the old `receipt_capacity` stalled execution for 7 s | `LargeArray` had address space for the capacity at load time, and copied itself beyond it. | `mremap` doubles the mapping. Reserving space for 2^32 receipts would need no `unsafe`, but 200 GB of address space fails under strict overcommit. | One push past a full array of 4.8 GB, on a shared 32-core VM, one run each: 11.8 s before, 7 ms after. The test counts page faults, and failed before. |
| `governance propose` was refused within 1 s of the operator's last proposal | The ledger's rate limit has the same outcome as other refusals. | The command repeats a refused proposal three times, 1 s apart. Waiting after each proposal instead would slow every call and miss concurrent ones. | The test harness had hidden the bug with a sleep, which is gone. Four concurrent proposals now open. |
| Two hosts could run one operator on NFS | NFS keeps an `flock` on a directory local. | The data directory also has a file `lock`, opened for writing. The secrets directory has none, because an operator must start while it is read-only. | Tested with a second lock on one host; no NFS server was run. |
| After a 409 from S3, the archive stayed unavailable until a restart | `object_store` reports a conflict with an unfinished write as an existing object, so the marker was never written. | The archive counts as in use only after its marker was seen. | A mock bucket. |

## Corrupt terms ended the process

Four of the first 21,000 fresh seeds ended an operator with `terms-000000.tail is corrupt`. Each had bit rot. An append that differs from the hidden
entries rewrites the tail, and so reads it first; execution returned that error as fatal. Any corruption that execution finds now starts a rebuild,
as one that a proof finds does. Seeds 20010204 and 20014415 failed before, and are among the fixed seeds.
