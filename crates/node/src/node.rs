//! Start and shutdown of an operator process.

use std::{
    io, panic,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use axum::Router;
use prometheus_client::registry::Registry;
use tokio::{
    net::TcpListener,
    runtime::Runtime,
    signal::unix::{Signal, SignalKind, signal},
};
use vidalia_ceremony::{CeremonyError, OperatorSecrets};
use vidalia_ledger::LedgerContext;
use vidalia_replica::{
    Core, Environment, FatalError, Input, Settings, SignedBlock, accept_secrets,
};
use vidalia_storage::{DiskFileSystem, FileSystem};
use vidalia_system::{
    files::{FileError, read_json},
    shutdown::listen_for_shutdown,
};
use vidalia_types::{Genesis, Now, OperatorIdentity};

use crate::{
    admin::build_admin_router,
    api::build_api_router,
    archive::{Archiver, ObjectArchive},
    clock::Clock,
    config::{ApiConfig, Config},
    core_dumps::disable_core_dumps,
    directories::Directories,
    disk_preparation::prepare_directories,
    disk_usage::DiskMonitor,
    driver::{CoreHandle, Driver},
    error::NodeError,
    escrow_directory::build_escrow_settings,
    escrow_key::secure_escrow_key,
    history_service::HistoryService,
    http::serve_http,
    initial_log::move_initial_log,
    key_preparation::start_key_preparation,
    listener::{bind_listener, raise_descriptor_limit},
    metered_scheme::MeteredScheme,
    metrics::NodeCollector,
    preflight::{PreflightError, check_descriptor_limit, check_stored_data, open_archive},
    stage_trace::StageTrace,
    transport::{Transport, TransportSettings, TransportStatistics},
    upgrade,
    witness_file::WitnessFile,
};

/// The allocator returns free memory to the kernel at four times this interval. With its default of
/// 1 s, most buffers of a block or a period cause page faults again
/// (`journal/measurements/memory.md`).
const PURGE_DELAY_MS: std::ffi::c_long = 7_500;

/// Longest wait for a blocked stream to take the last message of the process.
pub const FINAL_OUTPUT_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs the operator of `config` on the calling thread, which must be outside any async runtime,
/// until SIGINT or SIGTERM. `open_core` creates its core, and `wrap_router` may add middleware to
/// its public API. The process must end when this returns, because running jobs are not awaited.
pub fn run_node<C: Core>(
    config: &Config,
    open_core: impl FnOnce(Environment, Now) -> Result<C, FatalError>,
    wrap_router: impl FnOnce(Router) -> Router,
) -> Result<(), NodeError> {
    let runtime = prepare_process(config.get_cpu_count())?;
    let context = runtime.enter();
    // Without a handler, this signal would end a start that waits for a lock or frees disk space.
    let clock_signal = signal(SignalKind::user_defined2())?;
    check_descriptor_limit()?;
    let genesis: Arc<Genesis> = Arc::new(read_json(&config.genesis_file)?);
    let directories = Directories::open_locked(config)?;
    let secrets = prepare_secrets(config, &genesis, &*directories.secrets)?;
    let archive = prepare_storage(config, genesis.clone(), &directories)?;
    let shutdown = listen_for_shutdown()?;
    let api_listener = bind_listener(config.api.listen_address)?;
    let admin_listener = bind_listener(config.admin.listen_address)?;
    let registry_id = genesis.compute_registry_id();
    let transport = start_transport(config, registry_id, &secrets, runtime.handle())?;
    let statistics = transport.get_statistics().clone();
    tracing::info!(operator = %config.operator, %registry_id, api = %config.api.listen_address, "starting");

    let (clock, mut metrics) = (Clock::start(), Registry::with_prefix("vidalia"));
    let core = open_core(
        build_environment(
            config,
            genesis.clone(),
            (&directories, &secrets.identity),
            archive.clone(),
            clock,
            &mut metrics,
        )?,
        clock.get_now(),
    )?;
    let trace = StageTrace::create_if_enabled(config.operator, registry_id);
    let mut driver = Driver::new(
        core,
        clock,
        transport,
        config.get_cpu_count(),
        trace,
        &mut metrics,
    )?;
    let handle = driver.get_handle().clone();
    remove_obsolete_files(&directories);
    start_key_preparation(handle.frontend.clone())?;
    runtime.spawn(forward_clock_commands(clock_signal, handle.clone()));
    let admin_router = build_admin_router(
        registry_id,
        start_monitors(&handle, statistics, &directories, archive)?,
        metrics,
    );
    runtime.spawn(serve_http(
        admin_listener,
        admin_router,
        config.admin.build_server_config(),
        std::future::pending(),
    ));
    let history = HistoryService::start(
        handle.frontend.clone(),
        directories.bulk.clone(),
        &config.queries,
    )?;
    let bulk = directories.bulk.clone();
    let api_router = build_api_router(handle.clone(), genesis, config, history, bulk, &secrets)?;
    runtime.spawn(serve_until_shutdown(
        api_listener,
        wrap_router(api_router),
        config.api.clone(),
        shutdown,
        handle,
    ));

    let result = driver.run_core();
    // Jobs may still write, so the locks are left to the end of the process, and so is the memory.
    std::mem::forget((directories, driver));
    drop(context);
    runtime.shutdown_background();
    result
}

/// Like `load_secrets`, and then makes the changes to `directory` that precede a start.
fn prepare_secrets(
    config: &Config,
    genesis: &Genesis,
    directory: &dyn FileSystem,
) -> Result<OperatorSecrets, NodeError> {
    let secrets = load_secrets(config, genesis, directory)?;
    secure_escrow_key(config)?;
    upgrade::remove_finished_change(directory).map_err(FatalError::from)?;
    Ok(secrets)
}

fn start_transport(
    config: &Config,
    registry_id: vidalia_types::RegistryId,
    secrets: &OperatorSecrets,
    runtime: &tokio::runtime::Handle,
) -> Result<Transport<crate::wire_message::WireMessage>, NodeError> {
    let settings = TransportSettings {
        registry_id,
        operator: config.operator,
        identity_seed: &secrets.identity_key.get_seed(),
        coalescing_interval: Duration::from_millis(config.peers.coalescing_interval_ms),
        bulk_thread_count: config.get_cpu_count().div_ceil(8),
    };
    Ok(Transport::start(
        &settings,
        bind_listener(config.peers.listen_address)?,
        runtime,
    )?)
}

/// Checks and prepares `directories`, and returns the archive.
pub fn prepare_storage(
    config: &Config,
    genesis: Arc<Genesis>,
    directories: &Directories,
) -> Result<Option<Arc<ObjectArchive>>, PreflightError> {
    let context = LedgerContext {
        genesis,
        data: directories.data.clone(),
        bulk: directories.bulk.clone(),
    };
    check_stored_data(config, &context, &*directories.secrets)?;
    let archive = open_archive(config, &context)?;
    move_initial_log(config, directories)?;
    prepare_directories(config, &context, archive.clone())?;
    Ok(archive)
}

/// Removes the files of release 0.2.0 that the witness has replaced.
fn remove_obsolete_files(directories: &Directories) {
    for (directory, name) in [
        (&directories.secrets, upgrade::ORIGIN_FILE),
        (&directories.secrets, "last-write.public"),
        (&directories.data, "clock.json"),
    ] {
        if let Err(error) = directory.remove_file(name) {
            tracing::debug!(%error, "keeping {name}");
        }
    }
}

/// Starts the threads that watch the disks and fill the archive, and returns what reports on them.
fn start_monitors(
    core: &CoreHandle,
    transport: Arc<TransportStatistics>,
    directories: &Directories,
    archive: Option<Arc<ObjectArchive>>,
) -> io::Result<NodeCollector> {
    let start_archiver = |store| Archiver::start(core.frontend.get_log(), store);
    Ok(NodeCollector {
        clock: core.clock.clone(),
        frontend: core.frontend.clone(),
        transport,
        disks: DiskMonitor::start([
            ("data", directories.data.clone()),
            ("bulk", directories.bulk.clone()),
        ])?,
        archiver: archive.map(start_archiver).transpose()?,
    })
}

/// A signal carries this command, because the administrative port has no authentication.
async fn forward_clock_commands(mut signal: Signal, core: CoreHandle) {
    while signal.recv().await.is_some() {
        tracing::info!("adopting the system clock");
        core.inputs.send_item(Input::AdoptWallClock);
    }
}

/// Serves the API until `shutdown`, lets open requests finish while the core still runs, and then
/// stops the core. Everything that was promised is durable already, so nothing is flushed.
async fn serve_until_shutdown(
    listener: TcpListener,
    router: Router,
    config: ApiConfig,
    shutdown: impl Future<Output = ()>,
    core: CoreHandle,
) {
    let log_shutdown = async {
        shutdown.await;
        tracing::info!("shutting down");
    };
    serve_http(listener, router, config, log_shutdown).await;
    core.should_stop.store(true, Ordering::Relaxed);
}

/// Applies the process-wide settings and returns the runtime for HTTP and handshakes.
fn prepare_process(cpu_count: usize) -> io::Result<Runtime> {
    raise_descriptor_limit();
    // The allocator's `no_thp` feature turns huge pages off for the whole process, but the ledger
    // requests them for its arrays (`journal/decisions/state-tree.md`).
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(false) {
        tracing::debug!(%error, "cannot enable transparent huge pages");
    }
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    // A job that panics never completes, and the core would wait for it for ever.
    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |information| {
        _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(FINAL_OUTPUT_TIMEOUT);
            std::process::abort()
        });
        print_panic(information);
        std::process::abort();
    }));
    let workers = rayon::ThreadPoolBuilder::new().num_threads(cpu_count);
    if let Err(error) = workers.thread_name(|_| "merkle".to_owned()).build_global() {
        tracing::debug!(%error, "keeping the existing rayon pool");
    }
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(cpu_count.div_ceil(2))
        // Bounds the share of the CPU that large submissions take from the core.
        .max_blocking_threads(2 * cpu_count + 1)
        .thread_name("http")
        .enable_all()
        .build()
}

/// Disables core dumps, loads the secrets and checks that they are those of `config.operator`,
/// and that this release may use them.
pub fn load_secrets(
    config: &Config,
    genesis: &Genesis,
    directory: &dyn FileSystem,
) -> Result<OperatorSecrets, FileError> {
    let build_error = |error: CeremonyError| FileError::new(&config.secrets_directory, error);
    disable_core_dumps().map_err(|error| FileError::new(&config.secrets_directory, error))?;
    let secrets = OperatorSecrets::load(directory).map_err(build_error)?;
    if secrets.identity.id != config.operator {
        let message = format!(
            "expected the secrets of operator {}, got the secrets of operator {}",
            config.operator, secrets.identity.id
        );
        return Err(FileError::new(&config.secrets_directory, message));
    }
    let founder = genesis
        .operators
        .iter()
        .find(|founder| founder.id == config.operator);
    founder
        .map_or(Ok(()), |founder| secrets.check_identity(founder))
        .map_err(build_error)?;
    let registry_id = genesis.compute_registry_id();
    upgrade::check_pending_change(directory, registry_id)
        .and_then(|()| {
            let directory = Arc::new(DiskFileSystem::open(&config.secrets_directory)?);
            upgrade::check_unfinished_change(directory, registry_id, config.operator)
        })
        .map_err(|error| FileError::new(&config.secrets_directory, error))?;
    Ok(secrets)
}

/// Confirms the operator of `config` on its administrator's word. It may be running. Returns its
/// signed block, and whether it was unconfirmed.
pub fn confirm_operator(
    config: &Config,
    genesis: &Genesis,
) -> Result<(SignedBlock, bool), NodeError> {
    let path = &config.secrets_directory;
    path.metadata()
        .map_err(|cause| FileError::new(path, cause))?;
    let directory: Arc<dyn FileSystem> =
        Arc::new(DiskFileSystem::open(path).map_err(FatalError::from)?);
    let secrets = load_secrets(config, genesis, &*directory)?;
    let witness = WitnessFile::open_for_administrator(config, &secrets.identity)?;
    Ok(
        accept_secrets(&directory, &witness, genesis.compute_registry_id())
            .map_err(FatalError::from)?,
    )
}

fn build_environment(
    config: &Config,
    genesis: Arc<Genesis>,
    (directories, identity): (&Directories, &OperatorIdentity),
    archive: Option<Arc<ObjectArchive>>,
    clock: Clock,
    metrics: &mut Registry,
) -> Result<Environment, FileError> {
    let settings = Settings {
        pinned_group_key: config.group_public_key,
        extra_peers: config.peers.read_identities()?,
        escrow: build_escrow_settings(config, directories.secrets.clone(), identity.clone()),
        should_prune_history: config.prune_history,
        archive: archive.map(|store| store as _),
        sync_bytes_per_second: config.peers.sync_bytes_per_second.map(u64::from),
        limits: Default::default(),
    };
    let registry_id = genesis.compute_registry_id();
    Ok(Environment {
        genesis,
        operator: config.operator,
        scheme: Arc::new(MeteredScheme::register_metric(metrics)),
        data: directories.data.clone(),
        bulk: directories.bulk.clone(),
        secrets: directories.secrets.clone(),
        witness: WitnessFile::open_for_operator(
            config,
            identity,
            &directories.secrets,
            registry_id,
        )?,
        uptime_ms: clock.get_uptime_ms(),
        settings,
        entropy: vidalia_crypto::EntropySource::System,
    })
}

#[cfg(test)]
mod tests {
    use std::{env, os::unix::process::ExitStatusExt, thread};

    use super::*;

    /// Runs itself in a child process, because the hook is process-wide.
    #[test]
    fn abort_after_a_panic_although_its_output_blocks() {
        const CHILD_VARIABLE: &str = "VIDALIA_TEST_PANIC";
        if env::var_os(CHILD_VARIABLE).is_some() {
            disable_core_dumps().unwrap();
            panic::set_hook(Box::new(|_| thread::sleep(Duration::MAX)));
            prepare_process(1).unwrap();
            thread::spawn(|| panic!());
            thread::sleep(6 * FINAL_OUTPUT_TIMEOUT);
            // After a return, the test harness would wait for the hook.
            std::process::exit(0);
        }
        let output = std::process::Command::new(env::current_exe().unwrap())
            .arg("abort_after_a_panic_although_its_output_blocks")
            .env(CHILD_VARIABLE, "1")
            .output()
            .unwrap();
        let expected_signal = rustix::process::Signal::ABORT.as_raw();
        assert_eq!(output.status.signal(), Some(expected_signal), "{output:?}");
    }
}
