//! State sync against in-memory peers.

mod catch_up;
mod large_manifest;
mod network;
mod newer_terms;
mod rebuild;
mod repair;
mod server;
mod source;
mod sources;
