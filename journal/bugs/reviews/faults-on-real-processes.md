# Faults on real processes after the changes to pacing, batches and block proofs

**Question.** Do unpaced rounds, the checkpoint pacer, packed batches, proofs under the last signed block, introductions and early voting in a rebuild keep the five promises on real processes?

**Method.** A model that wrote none of that code reviewed it, and ran `vidalia-testbed run` with 4 to 13 operators, `--deal-percent 15` and 100 to 3,000 writes/s (once 12,000), mostly at commits `8f9ce2fa` and `f63593f1`.
The testbed checked each history. The machine's load average was 45 to 260 on 32 cores, so no latency was judged. Loss came from nftables, and delay from a tun device that echoes packets.

A Python client ran beside each load. It opened ten accounts, rotated their keys every 0 to 25 s between transfers, and sent requests with replaced keys. It also read block proofs by height and by nonce from each honest operator
*directly*, because the usual client hides an invalid answer by failing over. It checked each signature, path, nonce, holder and version.

| Case | Result |
|---|---|
| Signing outages of 4, 8 and 39 s, with a restart of 4 of 7 in the last | Signing resumed; no unknown write |
| Partition, pause, then 54 s without a quorum and a restart of the rest | Commits resumed within 2 s in two runs. In one, at load 194, the operators had a stable view after 5 s, and the driver saw commits after 12 s. Writes that expired in the halt were unknown. |
| A pause of 40 s with pruned history, after which that operator is needed | Recovered; one period had a lag of 3.2 s meanwhile |
| Ten restarts in turn, with a snapshot every 4 s | No unknown write |
| Replacements with withheld shares, a slow member and a kill of 4 of 7; with invalid dealings, 3% loss and round trips of 100 ms | All switched; no unknown write |
| An operator returns after all others were replaced: with its disk, an old disk or none | Recovered; the first and last without `identity_files` |
| A wiped operator is killed twice while it votes and still fetches 470 MB of terms; then a second wipe and a pause | Both rebuilt. Periods were late while 2 of 4 were down or abstained. |
| 5% loss with a wipe and stale blocks; 25% loss; 2% loss and round trips of 75 ms with stalling leaders | No unknown write |
| Round trips of 550 ms and 1% loss, beyond the assumptions | 66 replaced leaders, lags up to 6.5 s, 147 of 24,278 writes unknown. Commit `d3630c21`: 52, 6.2 s, 12,890 of 27,000. |
| 1,036 malformed introductions of up to 3 MB | No effect |
| 15 random schedules of kills, pauses, partitions and withheld shares of any subset, beside two Byzantine faults of `f` members | No violation and no unknown write |

Five of these ran again with the pacer's fix, built with debug assertions, at load 130. No write was unknown. The replacement under loss then had one lag of 3.6 s and replaced 11 honest leaders, against 5 before; we did not find out why.

No run broke promises 1 to 4, no operator crashed, no replaced key was accepted, and no honest operator served an invalid or stale block proof.

**Findings.**

1. The pacer took a constant delay for a queue, so faulty members and one slow disk lowered the rate to 4%. See [the fix and its limit](../../decisions/outrunning-the-slowest-member.md#latency-is-no-queue).
2. After a restart from a recent snapshot, an honest owner omitted keys of a height that it had no history for. Its peers paused its lane and fetched the batches: up to 25 failures at one operator. None remained in nine runs after `f94d1dfb`.
3. The assumptions counted a wiped operator as correct once it voted again. It now votes before it has the old terms, so successive wipes within that limit could have lost them. The assumption now requires `/readyz`.

**Not tested.** A sender that forges packed batches, which the testbed cannot produce; delegates; declared losses.
