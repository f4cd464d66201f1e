# Tests that had become weaker

An independent check by a model listed six. Each test below was seen to fail with its mechanism disabled.

| Test | What had changed | Now |
|---|---|---|
| A title equals the feed | It ignored a cursor's index within its block, which no proof shows | The old assertion. `title --json` fetches agreed cursors. Proving them would need every earlier request of the block. |
| 10 requests in 3 s to one of three peers | Collections came on top of samples: 17 | The old test. Charging a collection to the samples' limit gave 11, so a collector also skips its slice if its recent sample covered all peers. With 31 members, 183 requests became 174. |
| A disconnected member is unlisted within 8 s | Rare reports needed a lifetime of 40 s | The old assertion. Any message renews a report, and only a member that is silent for over 2 s is asked. |
| 100 connections to a silent operator | Only the policy's model was tested, and agreed reads had no limit | The old test on sockets, with the limit back in the transport. |
| Only the first activation succeeds | The expected result came from the code under test | The old assertion, with the submitter as the block's proposer. The old set-up had become wrong: a block checks the activations of only two members. |
| A block is signed within 460 ms without a combiner | The bound was raised to 560 ms | See below. The mechanism is unchanged. |

## The bound of 460 ms was wrong

It allowed for two silent collectors in a row. The order is pseudorandom, and with 10 of 31 silent it has three in a
row here and could have ten. No constant below 1,260 ms holds for every order. A lower one needs several collectors
in each slice, which multiplies the traffic under saturation.

The test now derives a deadline for each block from the order: the first honest collector after 200 ms, and three
messages. That is 260 ms for most blocks, and 560 only behind three silent collectors. A collection delay of 220 ms
fails it. The first version forgot that a poll combines only three blocks, and failed by 20 ms on a fourth.
