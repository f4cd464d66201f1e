# An operator's error text controlled the terminal

Found by a model that tested the clients.

## Symptom

The `not_found` of a faulty operator erased the error line of `prove` and showed a forged report.

## Cause

Operators agree only on the code of a refusal, and the client printed the last message unchanged.

## Fix

The client's errors escape unprintable characters in a server's text, and cut it at 500 characters.

## Test

`escape_and_limit_text_of_operators` in `crates/client/tests/failover`.

## Cost

None.
