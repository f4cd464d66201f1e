# A collateral check of no receipts passed

**Finder.** A model that tested the clients.

**Symptom.** The libraries' online checks passed an empty list, which the gateway and the command line refuse. A program that had lost its list of receipts saw good collateral.

**Cause.** No receipt failed the check.

**Fix.** They fail for an empty list.

**Tests.** The tests of `checkBlockCollateral` in block-reads.test.ts and test_block_reads.py.
