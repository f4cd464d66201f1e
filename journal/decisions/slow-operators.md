# The client's share of the tail

## Problem

On 100 healthy machines the block proof followed the acknowledgment by 56 to 104 ms at the median, depending on the driver, and by 83 to 323 ms at p99. In
scenario 669832 the drivers saw 8 to 10 s at p99 while the operators took 3 s. [clients.md](../../docs/protocol/clients.md#failover) has the present rules.

## Block proofs

The testbed drew each read's operator uniformly. The client's preference for near ones needed an operator without any open call, which a busy writer never has.
Block proofs now count only their own open calls, and the testbed leaves the choice to the client, which does not know the operator of the write.

| Standard cluster, 30,000/s, six drivers; ms | 61666895 | With this and [the last signed block](block-proofs.md#serving) |
|---|---|---|
| Block proof less acknowledgment, medians | 56 to 96 | 8 to 10 |
| The same, p99 | 84 to 323 | 3 to 26 |
| Read by nonce less acknowledgment, medians | -5 to 4 | -35 to -37 |

The two changes were not measured apart. The second run had other machines and quicker rounds, and none of its drivers was slower than the others.

## Slow calls

A deadline of twice the median suits a write, whose copy costs every operator a signature check. Three uses of an earlier threshold were considered:

| After 1.5 times the median | Result |
|---|---|
| Hedge a write | Not built. The copy ends at 2.5 times the median, beyond the healthy p99. |
| Pass the operator over for 2 s | Chosen. It costs no call. It is ignored while half are slow, because a stall would otherwise move all load to a few. |
| Hedge a block proof | Chosen. With a third lagging in the model, the p99 was still 340 ms, because a third of the hedges met another such operator. A hedge now prefers one that has just answered a read, and the test allows 200 ms. |

Losing to that hedge is no failure of a read by height: with 1% loss, it would open the circuit breakers of all near operators, for writes too.

## Operators that fail at once

In scenario 669832 one driver counted 35,799 failures. While honest operators refused writes, those that forged acknowledgments were the only available ones. They
took every retry, each for a pairing, and the oldest writes backed off on them for up to 1 s. Repeated failures now count as refusals, so those writes queue by age.

| `make_few_calls_to_failing_operators_while_the_others_refuse` | Failed calls | p99, ms | Maximum, ms |
|---|---|---|---|
| Before | 9,646 | 5,815 | 9,558 |
| After | 804 | 4,033 | 4,862 |

## Copies in a slow registry

The deadline was at most 3 s, so in a registry that took longer every call was late. Copies of 30,000 writes, in `copy_few_writes_while_all_take_seconds`:

| Deadline | Median of 3 s | 4.5 s |
|---|---|---|
| At most 3 s | 3,140 | 5,993 |
| The median plus at most 1.5 s | 1,160 | 3,235 |
| The same, but at least 1.5 times the median | not printed | 2,764 |

## Lagging operators

Two machines that every quorum needed had 4% idle time, and spent more on reads and HTTP than on verification. An operator that refuses writes because it is behind
now refuses receipt, batch and block proofs too. That was not measured on real machines.

## Not changed: the driver's CPU time

A call costs a driver about 260 us on one machine, with 1.9 requests in each. The profile is flat: 27% kernel, mostly wakeups, then allocation and pairings.
Confined to two cores it used 25% less, and to one 37% less, in one run each. Fewer threads would limit overload runs, and fewer calls need a longer
batch interval, which is latency. A call's bytes were left alone too: with two acknowledgments it is about one packet in each direction and one for the head.
