# One operator made a Python client leak threads and sockets

**Finder.** A model that tested the clients.

**Symptom.** An operator that sent one byte of a response every 5 s kept a thread and a socket for each call.

**Cause.** The client only stopped waiting for an abandoned call. `httpx` has a timeout for each read, but none for
a call, and no way to cancel one.

**Fix.** The transport uses `httpcore` with streams that check before each read and write whether the call is
abandoned. That also covers a slow response head.

**Cost.** `httpcore` 1.0.7 is a direct dependency. A silent call still lasts until its socket timeout.

**Test.** `test_close_abandoned_call_of_slow_response` in packages/python/tests/test_transport.py.
