# Python's live reads accepted a refusal after 5 s

**Finder.** A model that tested the clients.

**Symptom.** While the two operators with an index were unreachable for 10 s, `fetch_title` raised `RefusedError` after 7 s of its 20.

**Cause.** The read consisted of two exchanges with a clock measurement between them, and the end of the first counted as the timeout.

**Fix.** It is one exchange, and a timer measures the clock meanwhile, as in JavaScript.

**Test.** `test_wait_whole_timeout_for_operators_that_keep_the_data`.
