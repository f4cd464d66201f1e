# Comparing with peers

**Problem.** The peers' figures came from other programs and runs, on a machine whose speed varies by
2 times. `benchmarks/peers` runs both sides in one program; `journal/measurements/figures-peers.md` has the results.

## QMDB

- The first keys were consecutive integers. Loading 1 million had not ended after 130 s, with 99.9% of
  the profile in the index, which expects uniform keys. Mixed keys fixed that.
- The background research measured 247,000 to 286,000 updates a second at 80 million. With staged
  reads, as in the peer's own benchmark, we measured 210,000 to 614,000. Our lead is 2.0 to 3.5 times
  in paired runs. The three runs at that size were three calls with `--repeat-count 1` on one store.
- Its reopen time at 8 million varied from 3.3 to 9.7 s. Each run appends to the log that the next one
  replays, which is the likely cause; we did not isolate it.
- Version 2026.12.0 of the storage crate exists, but the consensus crate's newest is 2026.10.0, and
  that did not build with the newer network crate. One lock file cannot hold both.

## Simplex

Real processes were rejected: 100 validators with all-to-all BLS votes saturate the machine, so the gap
would measure the other load. Both sides have a seeded simulator, and both use one delay function.
This favors the peer, whose votes cost no CPU there.

**Wrong guess.** We expected to beat the 3.8 s gap that alto showed with 33 frozen. We do, but that gap
comes from alto's timeouts. With ours, Simplex with a stable leader is about equal, and with rotating
leaders it recovers from random failures in 0.4 s against our 0.75 s: it waits 250 ms for a proposal,
where we wait for 450 ms of silence. Its healthy gap is shorter too, since a view is two message delays.

With 33 adjacent leaders frozen, both pay one all-to-all round for each. A complaint that names the last
of a run of silent leaders would replace 32 rounds with one and give about 0.8 s, by arithmetic. It was
not built: recovery from a lost disk assumes that each view needs the previous view's certificate, so
it needs a new model check, and the case needs an adversary that chooses after the order is seeded.

Vidalia's row was measured again after the takeover rules changed. Before, in the same run as the peer,
it was 2,121 to 2,131, 736 to 789 and 160 to 161 ms.
