# The authority of a webhook hid the operators' root certificates

**Finder.** A model that compared the code with its dependencies.

**Symptom.** With `SSL_CERT_FILE` set as the manual says for a private receiver, the gateway answered 503 `UnknownIssuer` for HTTPS operators.

**Cause.** `rustls-native-certs` loads nothing else once that variable is set.

**Fix.** The Rust client adds the system's roots to those of the variable. Webhooks still trust only the named authority.

**Cost.** The variable no longer narrows the roots for operators. No answer rests on them, because all are verified.

**Test.** `test_keep_system_roots_beside_private_authority`.
