//! `node`: one operator with the faults that name it.

pub mod api;
mod arguments;
mod forgery;
mod slow_disk;
mod supervisor;
pub mod view_log;

use std::{
    num::NonZero,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Result;
use axum::{
    Json, Router,
    extract::{Request, State},
    response::Response,
    routing::get,
};
use tower::ServiceExt;
use vidalia_cli::{logging::initialize_logging, output::Output};
use vidalia_client::get_unix_ms;
use vidalia_node::{config::Config, run_node};
use vidalia_replica::{Core, Environment, Frontend, Replica};
use vidalia_simulator::{ApiForgery, ByzantineCore, FaultKind, FaultPlan, FaultReport};
use vidalia_system::files::read_json;
use vidalia_types::{Genesis, OperatorId, RegistryId};

use self::{
    api::{FAULT_STATUS_PATH, FaultStatus, LOAD_START_PARAMETER},
    slow_disk::SlowDisk,
    view_log::ViewLog,
};
use crate::{affinity::confine_process, cluster::injector::Injector, files::read_fault_plan};

pub use self::arguments::{NodeArguments, build_operator_command};

struct FaultState {
    operator: OperatorId,
    registry_id: RegistryId,
    plan: Arc<FaultPlan>,
    load_start_unix_ms: Arc<OnceLock<u64>>,
    report: OnceLock<FaultReport>,
    frontend: OnceLock<Frontend>,
    view_log: ViewLog,
}

impl FaultState {
    fn find_active_fault<T>(&self, select: impl Fn(&FaultKind) -> Option<T>) -> Option<T> {
        let elapsed_ms = get_unix_ms().checked_sub(*self.load_start_unix_ms.get()?)?;
        (self.plan.faults.iter())
            .filter(|fault| fault.is_active(elapsed_ms) && fault.operators.contains(&self.operator))
            .find_map(|fault| select(&fault.kind))
    }

    fn find_active_forgery(&self) -> Option<ApiForgery> {
        self.find_active_fault(|kind| match kind {
            FaultKind::LyingToClients(forgery) => Some(*forgery),
            _ => None,
        })
    }

    fn get_sync_delay(&self) -> Duration {
        let delay_ms = self.find_active_fault(|kind| match kind {
            FaultKind::Slow { fsync_delay_ms, .. } => Some(*fsync_delay_ms),
            _ => None,
        });
        Duration::from_millis(delay_ms.unwrap_or(0))
    }

    fn wrap_api(self: Arc<Self>, api: Router) -> Router {
        let get_status = async |State((state, _)): State<(Arc<Self>, Router)>| {
            Json(FaultStatus {
                load_start_unix_ms: state.load_start_unix_ms.get().copied(),
                has_led: state.report.get().is_some_and(FaultReport::has_led),
                ended_views: state.view_log.list_ended_views(),
                yielded_views: state
                    .report
                    .get()
                    .map(FaultReport::list_yielded_views)
                    .unwrap_or_default(),
            })
        };
        let router = Router::new().route(FAULT_STATUS_PATH, get(get_status));
        router.fallback(answer_request).with_state((self, api))
    }
}

async fn answer_request(
    State((state, api)): State<(Arc<FaultState>, Router)>,
    request: Request,
) -> Response {
    let parse_start = |query: &str| {
        query
            .strip_prefix(LOAD_START_PARAMETER)?
            .strip_prefix('=')?
            .parse()
            .ok()
    };
    if let Some(start_ms) = request.uri().query().and_then(parse_start) {
        state.load_start_unix_ms.get_or_init(|| start_ms);
    }
    match state.find_active_forgery() {
        Some(forgery) => {
            forgery::answer_with_forgery(
                api,
                state.frontend.get().cloned(),
                state.registry_id,
                forgery,
                request,
            )
            .await
        }
        None => api
            .oneshot(request)
            .await
            .unwrap_or_else(|never| match never {}),
    }
}

/// Runs the product's core and API, and adds only the route of [`FaultStatus`].
fn run_without_faults(config: &Config) -> Result<()> {
    let view_log = ViewLog::default();
    let core_log = view_log.clone();
    let open_core = move |environment, now| {
        Replica::open(environment, now)
            .inspect(|core| core_log.start_recording(core.get_frontend()))
    };
    let get_status = async |State(view_log): State<ViewLog>| {
        Json(FaultStatus {
            ended_views: view_log.list_ended_views(),
            ..FaultStatus::default()
        })
    };
    let route = get(get_status).with_state(view_log);
    Ok(run_node(config, open_core, |api| {
        api.route(FAULT_STATUS_PATH, route)
    })?)
}

pub fn run_operator(arguments: &NodeArguments, output: Output) -> Result<()> {
    let mut config = Config::load_file(&arguments.config)?;
    if let Some(count) = NonZero::new(arguments.cores.len() as u16) {
        confine_process(&arguments.cores)?;
        config.cpu_count = Some(count);
    }
    let plan = read_fault_plan(arguments.faults.as_deref())?;
    if arguments.supervised {
        #[cfg(target_os = "linux")]
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    } else {
        let has_replacement = plan
            .faults
            .iter()
            .any(|fault| fault.kind == FaultKind::Replace);
        for name in (plan.faults_not_run.iter().map(String::as_str))
            .chain(has_replacement.then_some("replace"))
        {
            eprintln!("fault not run: {name}");
        }
        let injector = Injector::new(&plan, [config.operator]);
        if !injector.is_finished() {
            return crate::runtime::create_runtime()?
                .block_on(supervisor::supervise_operator(arguments, config, injector));
        }
    }
    let _log_guard = initialize_logging(output);
    if plan.faults.is_empty() {
        return run_without_faults(&config);
    }
    let state = Arc::new(FaultState {
        operator: config.operator,
        registry_id: read_json::<Genesis>(&config.genesis_file)?.compute_registry_id(),
        plan: Arc::new(plan),
        load_start_unix_ms: Arc::new(
            arguments
                .load_start_unix_ms
                .map(OnceLock::from)
                .unwrap_or_default(),
        ),
        report: OnceLock::new(),
        frontend: OnceLock::new(),
        view_log: ViewLog::default(),
    });
    let core_state = state.clone();
    let open_core = move |mut environment: Environment, now| {
        let disk_state = core_state.clone();
        environment.data = Arc::new(SlowDisk {
            inner: environment.data,
            get_delay: Arc::new(move || disk_state.get_sync_delay()),
        });
        let (plan, start_ms) = (
            core_state.plan.clone(),
            core_state.load_start_unix_ms.clone(),
        );
        let core = ByzantineCore::open(environment, now, plan, start_ms)?;
        core_state.report.get_or_init(|| core.get_report());
        core_state.frontend.get_or_init(|| core.get_frontend());
        core_state.view_log.start_recording(core.get_frontend());
        Ok(core)
    };
    Ok(run_node(&config, open_core, |api| state.wrap_api(api))?)
}
