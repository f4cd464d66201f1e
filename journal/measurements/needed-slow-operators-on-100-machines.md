# Needed slow operators on 100 machines

## The question

With 33 faulty operators, every quorum needs the slowest honest machine. [Release 0.3.0](cluster-0.3.0.md) then took 11.5 s (degraded scenario 264707) and 24 s (reference scenario 901946)
from submission to a block proof at p99. Runs on one machine show some causes, but have no distance, no cost for each packet, and no 99 peers for each operator.

1. In these two scenarios, which machines are last, what does their CPU time go to, and where do requests wait?
2. Do the changes that follow from that halve the p99 of ef1f0b38 in both, when the builds alternate on the same machines, three times each?
3. Do new scenarios hold 3 s (degraded) and 2 s (reference), and are the healthy p99 and the capacity no worse?

A quorum of 67 and the packets of 100 lanes are the subject, so no smaller cluster answers. The method is that of docs/benchmarks.md.

The new seeds were drawn at random before any run, and before their faults were seen:

- Degraded: 794683 and 970637.
- Reference: 390569 and 818076.
