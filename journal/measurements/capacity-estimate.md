# The capacity estimate of `doctor`

**Problem.** A machine without AVX-512 IFMA verifies signatures five times slower, and nothing told its administrator.

Three runs on an idle 32-core EPYC with AVX2 and SHA-NI, six benchmark processes at once:

| | Without AVX-512 | With IFMA, on the shared machine |
|---|---|---|
| Signature in a batch of 1,024 | 19 to 29 us | 4.3 to 5.4 us |
| Merkle updates a second at 80 million, blocks of 3,000 | 391,000 to 448,000 | 498,000 to 978,000 |
| Transfer with the holdings index, blocks of 7,000 | 4.1 to 5.4 us | 2.9 us in one run |

Reading the CPU's flags would miss slow cores and builds without link-time optimization, so `doctor` measures a batch of 256 signatures and a tree of 4,096 nodes, and takes the best of seven samples.

| Term | Value | Source |
|---|---|---|
| Signatures | 1.5 times the measured time | `doctor` measured 5.0 us; the verifier threads of 100 operators took 6.8 to 7.8 us |
| Trees | 35 nodes | 47 compressions and their memory accesses; 1.4 us at 41 ns a node |
| Everything else | 11 us | the rest of the median operator's 19.8 us |
| Usable share of the cores | 70% | assumed; the slowest of 100 machines needed 1.3 times the median's time |

For 2 cores that gives 70,000 transfers a second with IFMA, and by arithmetic about 29,000 without. It is an estimate from one cluster at 30,000 a second, it omits a network tunnel's cost, and no cluster without IFMA has checked it. A result below `max_requests_per_second` is therefore a warning and not a failure.
