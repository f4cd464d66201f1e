//! TCP listeners for peers and HTTP clients.

use std::{
    io,
    net::{IpAddr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use rustix::{
    net::sockopt,
    process::{Resource, getrlimit, setrlimit},
};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Holds a simultaneous connection from every peer on every channel, or a burst of clients.
const BACKLOG_LENGTH: u32 = 4_096;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Returns the address under which limits count `address`. An IPv6 client controls a whole /64.
pub(crate) fn get_client_address(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

/// A listening socket that could not be opened.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address}: {cause}")]
pub struct ListenError {
    address: SocketAddr,
    cause: io::Error,
}

/// Listens on `address`. The calling thread must be inside a tokio runtime.
pub fn bind_listener(address: SocketAddr) -> Result<TcpListener, ListenError> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4(),
        SocketAddr::V6(_) => TcpSocket::new_v6(),
    };
    let listener = socket.and_then(|socket| {
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(BACKLOG_LENGTH)
    });
    listener.map_err(|cause| ListenError { address, cause })
}

/// Returns the next connection. An error, such as exhausted file descriptors, is retried.
pub async fn accept_connection(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

/// Turns Nagle's algorithm off, and makes the kernel close `socket` when sent data stays
/// unacknowledged, or the receiver's window stays closed, for `unacknowledged_timeout`.
pub fn configure_socket(socket: &TcpStream, unacknowledged_timeout: Duration) -> io::Result<()> {
    sockopt::set_tcp_user_timeout(socket, unacknowledged_timeout.as_millis() as u32)?;
    socket.set_nodelay(true)
}

/// Raises the soft limit of open files, often 1,024, to the hard limit.
pub fn raise_descriptor_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        tracing::warn!(%error, "cannot raise the limit of open files");
    }
}
