//! Catch-up: fetching and serving committed blocks and their batches, across epochs.

mod batches;
mod blocks;
mod claims;
mod client;
mod limits;
mod message;
mod server;

pub use batches::FetchedBatches;
pub use blocks::VerifiedPage;
pub use claims::HeightClaims;
pub use client::CatchUpClient;
pub use limits::CatchUpLimits;
pub use message::{BlockPage, Message, Request};
pub use server::CatchUpServer;
