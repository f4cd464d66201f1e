//! The administrative port: Prometheus metrics and the state of the peer connections.

use std::{collections::BTreeMap, sync::Arc};

use axum::{Json, Router, http::header, routing::get};
use prometheus_client::{encoding::text, registry::Registry};
use serde::{Deserialize, Serialize};
use vidalia_replica::Status;
use vidalia_types::{BlsPublicKey, OperatorId, RegistryId};

use crate::{
    archive::ArchiveStatus,
    disk_usage::DiskUsage,
    http::{ApiError, finish_router},
    metrics::NodeCollector,
    resource_usage::{ResourceUsage, list_resources},
    transport::PeerStatus,
};

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The response of `GET /v1/diagnostics`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Diagnostics {
    pub version: String,
    pub registry_id: RegistryId,
    pub group_public_key: Option<BlsPublicKey>,
    pub status: Arc<Status>,
    pub peers: BTreeMap<OperatorId, PeerStatus>,
    /// By directory: `data` and `bulk`.
    pub disks: BTreeMap<String, DiskUsage>,
    pub resources: BTreeMap<String, ResourceUsage>,
    pub archive: Option<ArchiveStatus>,
    #[serde(default)]
    pub damaged_retired_file_count: usize,
}

pub(crate) fn build_metrics_route(metrics: Registry) -> Router {
    let metrics = Arc::new(metrics);
    let get_metrics = async move || {
        let mut body = String::new();
        text::encode(&mut body, &metrics).map_err(ApiError::from_internal)?;
        Ok::<_, ApiError>(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], body))
    };
    Router::new().route("/metrics", get(get_metrics))
}

pub(crate) fn build_admin_router(
    registry_id: RegistryId,
    node: NodeCollector,
    mut metrics: Registry,
) -> Router {
    metrics.register_collector(Box::new(node.clone()));
    let get_diagnostics = async move || {
        let version = env!("CARGO_PKG_VERSION").to_owned();
        let group_public_key = node
            .frontend
            .get_governance()
            .and_then(|governance| governance.get_group_key());
        Json(Diagnostics {
            version,
            registry_id,
            group_public_key,
            status: node.get_status(),
            peers: node.transport.get_peers(),
            disks: node.disks.get_usage(),
            resources: list_resources(node.frontend.get_ledger()),
            archive: node.get_archive_status(),
            damaged_retired_file_count: (node.frontend.get_ledger())
                .map_or(0, |ledger| ledger.count_damaged_files()),
        })
    };
    finish_router(build_metrics_route(metrics).route("/v1/diagnostics", get(get_diagnostics)))
}
