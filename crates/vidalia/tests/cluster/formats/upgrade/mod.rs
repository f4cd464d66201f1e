//! Registries that earlier releases founded, on this build (`docs/formats.md`).

mod activation;
mod cluster;
mod pending_change;
mod proofs;
mod release;
mod resumption;
mod stored_data;
