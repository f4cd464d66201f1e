# Hedges that faulty operators drop

## Problem

In simulator seed 50015352, a write had no acknowledgment after 5 s although blocks committed all the time. Three of ten operators
sent response heads and never got their batches out. The trace of the client showed two causes.

1. The write went to all three in a row, at one answer timeout of 1.4 s each. They count as connected, so no hedge had a second one.
2. With that fixed, another write failed. The client sent no later write, so it had no evidence against any operator, and only its
   budget of 8 hedges. A hedge held its part until its call ended, which at a faulty operator takes 10 s.

The first guess, a lane that the leader does not order, was wrong: the requests were in no batch of an honest operator.

## Options

The slowest acknowledgment of that seed, and of 300 seeds with its faulty operators and twice its request rate, in ms:

| Change | The seed | 300 seeds: p90, maximum |
|---|---|---|
| None | over 5,000 | 2,059; 3,989 |
| After two dropped calls, each late one gets two hedges | over 5,000 | 2,054; 4,644 |
| The hedge of a late hedge takes over its part of the budget | 4,719 | 2,059; 3,487 |
| **Both** | 3,319 | 2,054; 3,132 |

Both apply only to a write that has its response head. For every late call they failed three tests, in which the client's own link is the cause.
While operators answer and the registry stalls, a client now sends up to 8 hedges in each answer timeout, in place of 8 in 10 s.
