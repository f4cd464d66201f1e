//! The administrative port of a mirror.

use std::{fmt, net::SocketAddr};

use prometheus_client::{
    collector::Collector,
    encoding::DescriptorEncoder,
    metrics::{MetricType, counter::Counter},
    registry::Registry,
};

use crate::{
    admin::build_metrics_route,
    config::AdminConfig,
    http::{CheckpointFeed, finish_router, serve_http},
    listener::{ListenError, bind_listener},
    metrics::{MetricWriter, write_process},
};

/// What a mirror counts.
#[derive(Clone, Debug, Default)]
pub struct MirrorCounters {
    pub proof_reads: Counter,
    pub upstream_reads: Counter,
    pub upstream_failures: Counter,
}

struct MirrorCollector(MirrorCounters, CheckpointFeed);

impl fmt::Debug for MirrorCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Collector for MirrorCollector {
    fn encode(&self, encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let (mut writer, Self(counters, feed)) = (MetricWriter(encoder), self);
        let period_end_ms = feed
            .get_latest()
            .map_or(0, |checkpoint| checkpoint.period.get_end_ms());
        let descriptor = (
            MetricType::Gauge,
            "checkpoint_timestamp_seconds",
            "End of the latest verified period",
        );
        writer.write_value(descriptor, period_end_ms / 1_000)?;
        #[rustfmt::skip]
        let descriptions = [
            ("mirror_proof_reads", "Lookups in the cache of proofs", &counters.proof_reads),
            ("mirror_upstream_reads", "Cache misses of proofs and checkpoints", &counters.upstream_reads),
            ("mirror_upstream_failures", "Cache misses that got no verified answer", &counters.upstream_failures),
        ];
        for (name, help, counter) in descriptions {
            writer.write_value((MetricType::Counter, name, help), counter.get())?;
        }
        write_process(&mut writer)
    }
}

/// Serves `/metrics` on `listen_address` in a task of the current runtime.
pub fn spawn_metrics_server(
    listen_address: SocketAddr,
    counters: MirrorCounters,
    feed: CheckpointFeed,
) -> Result<(), ListenError> {
    let mut metrics = Registry::with_prefix("vidalia");
    metrics.register_collector(Box::new(MirrorCollector(counters, feed)));
    tokio::spawn(serve_http(
        bind_listener(listen_address)?,
        finish_router(build_metrics_route(metrics)),
        AdminConfig { listen_address }.build_server_config(),
        std::future::pending(),
    ));
    Ok(())
}
