//! The arguments that describe a change.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use anyhow::Result;
use vidalia_governance::Change;
use vidalia_system::files::read_json;
use vidalia_types::{
    AccountId, Appointment, OperatorId, ParameterOverride, ProtocolVersion, PublicKey, Signature,
    SiteId, SiteLimits,
};

use super::identities::read_signed_identities;
use crate::commands::deals::duration::parse_duration;

#[derive(Debug, clap::Subcommand)]
pub enum ChangeArguments {
    /// Add, remove or replace operators in one resharing
    #[group(required = true, multiple = true)]
    Membership {
        /// Identity files of the operators to add
        #[arg(long, value_name = "FILE", num_args = 1..)]
        add: Vec<PathBuf>,
        /// Ids of the operators to remove
        #[arg(long, value_name = "ID", num_args = 1..)]
        remove: Vec<OperatorId>,
    },
    /// Change the addresses of an operator
    Address {
        /// Id of the operator
        #[arg(long, value_name = "ID")]
        operator: OperatorId,
        /// Address at which other operators connect
        #[arg(long, value_name = "HOST:PORT")]
        peer_address: String,
        /// URL at which clients reach the HTTP API
        #[arg(long, value_name = "URL")]
        api_url: String,
    },
    /// Add a warehouse site, with a new account for its warehouse
    AddSite {
        /// JSON object with name, warehouse_key, limits and an optional recovery_key
        #[arg(value_name = "FILE")]
        site_file: PathBuf,
    },
    /// Replace the quotas of a site, or deactivate it
    SiteLimits {
        /// Id of the site
        #[arg(long, value_name = "ID")]
        site: SiteId,
        /// Most active receipts of the site
        #[arg(long, value_name = "N")]
        receipt_quota: u64,
        /// Most accounts that the site's warehouse sponsors
        #[arg(long, value_name = "N")]
        account_quota: u32,
        /// Largest outstanding quantity
        #[arg(long, value_name = "N")]
        capacity_tonnes: u64,
        /// Stop the site from issuing receipts and opening accounts
        #[arg(long)]
        inactive: bool,
    },
    /// Replace both keys of a site's warehouse, which deletes its delegates
    SiteKeys {
        /// Id of the site
        #[arg(long, value_name = "ID")]
        site: SiteId,
        /// New public key of the warehouse
        #[arg(long, value_name = "HEX")]
        warehouse_key: PublicKey,
        /// New recovery key; without it the warehouse has none
        #[arg(long, value_name = "HEX")]
        recovery_key: Option<PublicKey>,
    },
    /// Appoint the registrar, or replace it; cancels the pending acts of the current one
    Registrar {
        /// The registrar's account
        #[arg(long, value_name = "ACCOUNT")]
        account: AccountId,
        /// Public keys of up to 16 officers, each a delegate of that account with the operation `order`
        #[arg(long, value_name = "HEX", required = true, value_delimiter = ',', num_args = 1..)]
        keys: Vec<PublicKey>,
        /// Officers who must sign each act, 2 to 4
        #[arg(long, value_name = "N", default_value_t = 2)]
        approvals: u8,
        /// Time from the notice of a transfer, a voiding or a replacement of keys to its effect
        #[arg(long, value_name = "DURATION", default_value = "14d", value_parser = parse_duration)]
        delay: Duration,
    },
    /// Dismiss the registrar, cancel its pending acts and lift its holds
    DismissRegistrar,
    /// Reshare the group key among the same operators, or restart the running ceremony
    Refresh,
    /// Change a parameter from the next epoch; starts a resharing
    Parameter {
        /// A parameter of `vidalia genesis` and its new value
        #[arg(value_name = "NAME=VALUE")]
        assignment: ParameterOverride,
    },
    /// Activate the next protocol version
    ProtocolVersion {
        /// Number of the version
        #[arg(value_name = "N")]
        version: ProtocolVersion,
    },
}

impl ChangeArguments {
    /// Reads the files that the arguments name. Returns the change and its identity signatures.
    pub fn load_change(self) -> Result<(Change, Vec<Signature>)> {
        let change = match self {
            Self::Membership {
                add,
                remove: removed,
            } => {
                let (added, signatures) = read_signed_identities(&add)?;
                return Ok((Change::Membership { added, removed }, signatures));
            }
            Self::Address {
                operator,
                peer_address,
                api_url,
            } => Change::Address {
                operator,
                peer_address,
                api_url,
            },
            Self::AddSite { site_file } => Change::AddSite(read_json(&site_file)?),
            Self::SiteLimits {
                site,
                receipt_quota,
                account_quota,
                capacity_tonnes,
                inactive,
            } => Change::SiteLimits {
                site,
                limits: SiteLimits {
                    receipt_quota,
                    account_quota,
                    capacity_tonnes,
                    is_active: !inactive,
                },
            },
            Self::SiteKeys {
                site,
                warehouse_key: key,
                recovery_key,
            } => Change::SiteKeys {
                site,
                key,
                recovery_key,
            },
            Self::Registrar {
                account,
                keys,
                approvals,
                delay,
            } => Change::Registrar(Some(Appointment {
                account,
                keys: Vec::from_iter(BTreeSet::from_iter(keys)),
                approvals,
                delay_ms: u64::try_from(delay.as_millis()).unwrap_or(u64::MAX),
            })),
            Self::DismissRegistrar => Change::Registrar(None),
            Self::Refresh => Change::Refresh,
            Self::Parameter { assignment } => Change::Parameter(assignment),
            Self::ProtocolVersion { version } => Change::ProtocolVersion(version),
        };
        Ok((change, Vec::new()))
    }
}
