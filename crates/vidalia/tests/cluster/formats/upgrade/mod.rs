//! A registry that release 0.1.0 founded, on this build (`docs/formats.md`).

mod activation;
mod cluster;
mod proofs;
mod release;
mod resumption;
mod stored_data;
