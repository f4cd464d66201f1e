# `governance --url` ignored `HTTPS_PROXY`

Found by a model that read the code.

## Symptom

The command connected directly to an HTTPS operator, so it failed in a network that requires a proxy.

## Cause

Its HTTP client for single servers disabled all proxies.

## Fix

Both HTTP clients take their proxy from one function.

## Test

`device::read_governance_through_proxy_of_environment` in `crates/vidalia/tests/cluster`.

## Cost

None.
