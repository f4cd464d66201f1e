# HTTP limits that locked out honest clients

| Problem in 0.1.0 | Cause | Change |
|---|---|---|
| 16,384 idle connections blocked all new ones | The server accepted only with a free permit | It accepts first, then closes the connection that has been idle for longest. A shorter idle timeout would cost every client its reuse. |
| A limit of 4,096 connections admitted 2,076 long polls | It counted references, and a request held a second one | A connection holds its own counted value. |
| Beside 10,000 waiting proofs, 32% of writers' proofs got 429 | A checkpoint wakes all waiters, and the queues hold 2,048 for each core | A call with `wait_ms` tries again every 100 ms. The loop is in the shared route, so it covers the mirror. A longer queue would also delay calls that asked for an immediate answer. |
| `from_height` was ignored | Unknown parameters were accepted | A route accepts only those that its OpenAPI entry lists. `deny_unknown_fields` cannot do that for a route with several query structs. |

Two first attempts failed:

- Refusing an oversized `Content-Length` at once made a test with a real body fail intermittently. Closing a
  socket with unread data sends a reset, which destroys the response. The server now discards up to 16 MiB.
- `openapi-python-client` refused the empty schemas of binary bodies. With those filled in, the client that it
  generates read a proof that `vidalia verify` accepted.

## Long polls and proxies

Event streams and long polls are never idle, so four addresses could still hold all connections: beside 16,400 long polls,
`vidalia transfer` got no answer in 5 s. A full server now closes its oldest call while calls hold over three quarters of the
connections, and the same transfer took 0.17 s. A separate limit for reads was rejected: a refused client that asks again at
once is never idle either, and the oldest call needs no classification.

Behind a proxy, all clients shared one address limit and one position in the read queue. The server now takes the last address
of `X-Forwarded-For` on loopback connections. Cleanup counted connections, and would then have reset each rate every 4,096
requests, so it counts new addresses.

## Review by a second model

| One address could | Change |
|---|---|
| Have invalid signatures and repeated requests verified without limit, because a batch call that holds them succeeds | They count toward its rate afterwards. That needs a bucket with debt, so `TokenBucket` replaced `governor`. |
| Get refusals as fast as it could pipeline requests | Beyond 100 a second, each waits 1 s. |
| Hold 512 KiB of parsed ids in each waiting `POST /v1/receipts`, outside the memory budget | A call reserves them, and the ids of a portfolio. Peak memory under 1,500 such calls fell from 934 to 311 MB. |
| Open connections at any rate | 1,000 a second. |
| With three others, block all new clients by sending one request a second on each connection | The minimum of 1 s applies to a connection's age, not its idle time. |

A total rate of accepts was rejected: a few addresses could use it up and fill the listen backlog, which is a cheaper lockout than
saturating the thread. Beside 9,000 to 13,000 new loopback connections a second, transfers took at most 0.7 s. Left open: many addresses
together can saturate the HTTP threads, an IPv6 /48 has 65,536 of them, and 16,384 partial headers can hold about 1 GiB (calculated).
