//! Runs an operator as a child process, so that it can be killed, paused and restarted.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    process::Child,
    time::Duration,
};

use anyhow::{Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use vidalia_cli::probe::Probe;
use vidalia_client::get_unix_ms;
use vidalia_node::config::Config;
use vidalia_system::shutdown::listen_for_shutdown;
use vidalia_types::OperatorId;

use super::{
    NodeArguments,
    api::{FAULT_STATUS_PATH, FaultStatus},
    build_operator_command,
};
use crate::cluster::injector::{Injector, Processes};

const TICK_INTERVAL: Duration = Duration::from_millis(10);
const START_POLL_INTERVAL: Duration = Duration::from_millis(200);

struct Supervisor<'a> {
    arguments: &'a NodeArguments,
    config: Config,
    load_start_unix_ms: Option<u64>,
    child: Option<Child>,
}

impl Processes for Supervisor<'_> {
    fn load_config(&self, _: OperatorId) -> Result<Config> {
        Ok(self.config.clone())
    }

    fn get_pid(&self, _: OperatorId) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    fn start_operator(&mut self, _: OperatorId) -> Result<()> {
        if self.child.is_none() {
            let NodeArguments { config, faults, .. } = self.arguments;
            let executable = std::env::current_exe()?;
            let mut command = build_operator_command(
                &executable,
                config,
                faults.as_deref(),
                self.load_start_unix_ms,
            );
            self.child = Some(command.spawn()?);
        }
        Ok(())
    }

    fn signal_operator(&self, _: OperatorId, signal: Signal) -> Result<()> {
        Ok((self.child.iter())
            .try_for_each(|child| kill_process(Pid::from_child(child), signal))?)
    }

    fn kill_operators(&mut self, _: &[OperatorId]) -> Result<()> {
        if let Some(mut child) = self.child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }
}

impl Supervisor<'_> {
    /// Returns only on an error.
    async fn inject_faults(&mut self, mut injector: Injector) -> Result<()> {
        let probe = Probe::new()?;
        let api_url = format!(
            "http://{}",
            get_local_address(self.config.api.listen_address)
        );
        self.start_operator(self.config.operator)?;
        loop {
            if let Some(status) = self
                .child
                .as_mut()
                .map(Child::try_wait)
                .transpose()?
                .flatten()
            {
                bail!("the operator ended with {status}");
            }
            let Some(start_ms) = self.load_start_unix_ms else {
                tokio::time::sleep(START_POLL_INTERVAL).await;
                let status = probe
                    .fetch_json::<FaultStatus>(&api_url, FAULT_STATUS_PATH)
                    .await;
                self.load_start_unix_ms = status.ok().and_then(|status| status.load_start_unix_ms);
                continue;
            };
            if let Some(elapsed_ms) = get_unix_ms().checked_sub(start_ms) {
                injector.apply_due_actions(elapsed_ms, self)?;
            }
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }
}

/// Returns the address at which this machine reaches a socket that listens on `address`.
fn get_local_address(mut address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() {
            Ipv4Addr::LOCALHOST.into()
        } else {
            Ipv6Addr::LOCALHOST.into()
        });
    }
    address
}

/// Runs the operator and the faults of `injector` until SIGINT or SIGTERM.
pub async fn supervise_operator(
    arguments: &NodeArguments,
    config: Config,
    injector: Injector,
) -> Result<()> {
    let load_start_unix_ms = arguments.load_start_unix_ms;
    let mut supervisor = Supervisor {
        arguments,
        config,
        load_start_unix_ms,
        child: None,
    };
    let result = tokio::select! {
        biased;
        () = listen_for_shutdown()? => Ok(()),
        result = supervisor.inject_faults(injector) => result,
    };
    supervisor.kill_operators(&[])?;
    result
}
