//! A test registry whose operators are processes on this machine.
//!
//! [`ClusterLayout`] founds it on disk from a [`ClusterPlan`], and [`LocalCluster`] runs it.

mod layout;
mod plan;
mod ports;
mod processes;
mod state;

pub use layout::{ClusterLayout, REGISTRY_FILE};
pub use plan::ClusterPlan;
pub use ports::{PortRange, get_port_count};
pub use processes::{CommandBuilder, LocalCluster, build_node_command};
pub use state::generate_genesis_state;
