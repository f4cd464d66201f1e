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
