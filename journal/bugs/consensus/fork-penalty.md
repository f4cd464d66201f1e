# One restored disk counted as a repeated fork

Simulator seed 60008126, one of 20,000 fresh ones, ended with a write that an operator had refused for 30 s. That operator had been restored from an old disk, and signed
two sequences of its lane a second time. The first evidence started the penalty of 16 s. A penalized lane is ordered slowly, so the second fork surfaced 10 s later, counted as
a repetition, and made it 64 s.

| Option | Verdict |
|---|---|
| Exempt restored operators from the simulator's check | The operator was honest again, and the penalty's comment promises it one short penalty. |
| Ignore evidence during a penalty | An equivocator would get a free interval after each penalty. |
| **Evidence for a sequence that was already held when the penalty began only renews it** | Chosen. Later sequences still quadruple it. |

The seed is now among the fixed ones.

## A wiped owner still gets one penalty

Peers hold the same two signatures whether the owner equivocated or lost a log whose last batch only a faulty peer has, so the
case is listed with the assumptions. Two ways to spare that owner were rejected on paper.

| Option | Verdict |
|---|---|
| No penalty for the first forked sequence | An owner that lost two batches is penalized all the same. Sparing all held sequences lets 33 equivocators each slow ten rounds. |
| A wiped owner fills the doubtful sequences with empty batches, which are no evidence | An equivocator sends an empty and a full version for free. |
