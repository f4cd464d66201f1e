//! The loopback ports of a local cluster.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Range,
};

use anyhow::{Context, Result};
use vidalia_types::OperatorId;

/// The API, peer and administrative port.
const PORTS_PER_OPERATOR: u16 = 3;
/// Below the kernel's ephemeral ports, so that no outbound connection takes a reserved one.
const RESERVABLE_PORTS: Range<u16> = 10_000..20_000;
const RESERVATION_LENGTH: u16 = 50;

/// Returns the number of ports of a cluster that starts with `operator_count` operators. A third
/// as many can join it later.
pub fn get_port_count(operator_count: u16) -> u16 {
    4 * operator_count + 1
}

/// Returns the API, peer and administrative address of `operator`.
pub(super) fn get_addresses(base_port: u16, operator: OperatorId) -> Result<[SocketAddr; 3]> {
    let last_port =
        u32::from(base_port) + u32::from(PORTS_PER_OPERATOR) * (u32::from(operator.0) + 1) - 1;
    let last_port = u16::try_from(last_port)
        .with_context(|| format!("operator {operator} needs port {last_port}"))?;
    Ok([2, 1, 0].map(|offset| (Ipv4Addr::LOCALHOST, last_port - offset).into()))
}

/// Fails if another socket listens on `address`.
pub(super) fn check_port(address: SocketAddr) -> Result<()> {
    TcpListener::bind(address)
        .with_context(|| format!("cannot listen on {address}; is a cluster running?"))?;
    Ok(())
}

/// Free ports for a cluster of up to 12 operators. No other `PortRange`, in any process, overlaps
/// them while this one exists.
pub struct PortRange {
    pub base_port: u16,
    /// Holds the port before `base_port`.
    _reservation: TcpListener,
}

impl PortRange {
    pub fn reserve_ports() -> Result<Self> {
        let try_reserve = |first_port: u16| {
            let reservation = TcpListener::bind((Ipv4Addr::LOCALHOST, first_port)).ok()?;
            let mut ports = first_port + 1..first_port + RESERVATION_LENGTH;
            let is_free = ports.all(|port| check_port((Ipv4Addr::LOCALHOST, port).into()).is_ok());
            is_free.then_some(Self {
                base_port: first_port + 1,
                _reservation: reservation,
            })
        };
        let range = RESERVABLE_PORTS
            .step_by(RESERVATION_LENGTH.into())
            .find_map(try_reserve);
        range.with_context(|| {
            format!("no {RESERVATION_LENGTH} consecutive ports in {RESERVABLE_PORTS:?} are free")
        })
    }
}
