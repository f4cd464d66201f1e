# One account could fill every operator's disk

**Finder.** Documented as a limit, by calculation.

**Symptom.** With successful requests to every operator, one account could add 1.2 TB of log a day. In the
test below it added 50 GB in an hour of block time. This was not run on real processes.

**Cause.** Admission limited only rejected requests and the use of a full lane.

**Fix.** Every operator counts the committed bytes of each account in all lanes, and refuses an account that
is 4 GiB beyond 64 KiB a second. Only committed requests count, because anyone can name a signer in a
rejected one. A limit for each lane was rejected: an account uses 100 lanes, while an honest client may use
one. It is a rule of admission, so it needs no protocol version.

By calculation, one account now adds at most 29 GB a day after its bursts: 5.7 GB committed, twice that in
rejected requests that those repay, and 12 GB of further rejected ones.

**Still open.** The limit adds up over accounts, a warehouse can open accounts up to its site's quota, and a
faulty operator fills its own lane. Nothing tells such load from trading, short of a price for requests.

**Cost.** An honest account cannot sustain over 470 single transfers a second once its burst is used.
Execution reads the signer of every request.

**Test.** `limit_committed_bytes_of_one_account_in_all_lanes` in crates/replica/src/admission/tests.rs.
`limit_committed_bytes_of_many_accounts_only_separately` shows the remaining case, which is listed with the assumptions.
