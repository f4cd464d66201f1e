//! A client of a Vidalia registry that trusts only the group key.
//!
//! Acknowledgments, checkpoints and proofs are verified before they are returned. An answer
//! without a proof, such as a refusal, counts only when more members sign it than can be faulty.
//! When an operator is silent, slow or wrong, the same bytes go to another one; all clones of a
//! [`Client`] share what they learn about each operator.
//!
//! ```no_run
//! # use vidalia_client::{Client, ProofTarget};
//! # use vidalia_types::{AccountId, Operation, ReceiptId, api::RegistryFile};
//! # async fn transfer(registry: RegistryFile, key: vidalia_crypto::SigningKey)
//! # -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::from_registry(&registry)?;
//! let (id, to) = (ReceiptId(7), AccountId(9));
//! let acknowledgment = client
//!     .write_receipt(&key, AccountId(7), id, |receipt| Operation::Transfer { receipt, to })
//!     .await?;
//! let proof = client.fetch_proof(id, ProofTarget::from_acknowledgment(&acknowledgment)).await?;
//! println!("{:?}, holder {}", acknowledgment.result.outcome, proof.receipt.holder);
//! # Ok(())
//! # }
//! ```

mod account_feed;
mod agreement;
mod block_proofs;
mod client;
mod clock;
mod coalescing;
mod committee;
mod deal_validity;
mod deals;
mod download_window;
mod error;
pub mod failover;
mod freshness;
mod listings;
mod members;
mod operator_time;
mod pledge_locks;
mod portfolios;
mod prior_versions;
mod read_exchange;
mod reads;
mod records;
mod registrar;
mod request;
mod request_status;
mod signer;
mod signing;
mod site_lookups;
mod sites;
mod submission;
mod tally;
mod throughput_window;
mod title;
mod transport;

pub use account_feed::{AccountUpdate, Reconciliation, TrackedReceipts};
pub use block_proofs::{BlockQuery, ProvedWrite, VerifiedBlockProof};
pub use client::{Client, ClientOptions, get_unix_ms};
pub use clock::ClockOffset;
pub use deals::{DealHistory, list_leg_requests, sign_legs};
pub use download_window::DownloadWindow;
pub use error::{ConfigurationError, ReadError, SigningError, SubmitError, escape_server_text};
pub use failover::driver::Statistics;
pub use freshness::ProofTarget;
pub use listings::{HoldingsPage, ListingCursor};
pub use portfolios::CollateralError;
pub use records::ProvedRecord;
pub use registrar::{FIRST_ORDER_KEY, OrderPage};
pub use request::{Purpose, SignedRequest, UnsignedRequest, build_request_message};
pub use request_status::RequestLookup;
pub use signer::RequestSigner;
pub use submission::SubmitResult;
pub use throughput_window::{ThroughputWindow, WindowPermit};
pub use transport::{add_https_proxy, normalize_url};
