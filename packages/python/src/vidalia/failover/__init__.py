"""Failover between operators, as specified in `docs/protocol/clients.md`."""
