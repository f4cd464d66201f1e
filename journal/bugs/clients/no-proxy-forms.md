# The clients accept different forms of `NO_PROXY`

A model that tested the clients reported that Python ignores CIDR entries, and Rust `host:port` entries.

The difference is real, but breaks no promise, so nothing was changed. The documents say that the clients follow `NO_PROXY`,
and name no syntax; the variable has no standard. Each client leaves it to its library, `urllib.request.proxy_bypass` or
reqwest's `NoProxy`, and so behaves like other programs that use that library. Host names and single addresses work in both.
An ignored entry sends the call through the user's own proxy, with TLS to the operator and the same verification.
