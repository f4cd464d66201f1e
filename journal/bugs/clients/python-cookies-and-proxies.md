# The Python client stored cookies and sent plain HTTP through proxies

**Finder.** A model that read the code.

**Symptom.** With mock servers, a cookie of an operator came back in the next call, so an operator could grow the
client's memory and requests. With `http_proxy` set, calls to `http://` operators went to the proxy.

**Cause.** Both are defaults of an `httpx` client.

**Fix.** The transport uses the connection pools of `httpcore`, and selects a proxy as the Rust client does.

**Cost.** `HTTP_PROXY` and `ALL_PROXY` have no effect; set `HTTPS_PROXY`.

**Test.** `test_send_no_cookie` and `test_use_proxy_only_for_https` in packages/python/tests/test_transport.py.
