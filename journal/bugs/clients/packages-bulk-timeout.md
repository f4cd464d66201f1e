# A bulk call of the packages took one timeout for each page in an outage

Found by a model that tested the clients.

- **Symptom:** With no reachable operator, `submitOperations` of 15 requests returned after 285 s.
- **Cause:** Each page had its own timeout, the window shrank to one page, and a failed clock measurement of 3 s
  left one request in each page.
- **Fix:** Once no page has had an answer during the timeout of one, the call signs and sends nothing more.
- **Test:** `test_end_bulk_call_after_one_timeout_without_answer` in `packages/python/tests/test_bulk.py`, and its twin
  in JavaScript.
- **Cost:** A call no longer outlasts an outage of over 20 s; the caller submits the remaining entries again. Pages that
  have started keep their own timeout.
