# The feed reported retained history as expired during an upgrade

**Finder.** A model that attacked the refusal of lost cursors.

**Symptom.** With two pruning operators, one holder of history at `d8fc6ec` and one upgraded, `changes` failed with `period_expired`.

**Cause.** The earlier release refuses `cursor_period`. Clients omitted it only if the whole read was refused for that, so up to
`f` such operators did not count toward agreement.

**Fix.** All three clients repeat the single call without the parameter.

**Cost.** Such an operator cannot detect a lost cursor, and its page now counts together with those of faulty operators. The known
issue on lost cursors names operators of that release.

**Tests.** `test_count_history_holders_of_both_releases`, its twin in tracker.test.ts, and
`omit_cursor_period_only_if_an_operator_refuses_the_parameter`.
