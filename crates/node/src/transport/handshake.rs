//! Connection setup: TCP, TLS and the hello exchange. It runs on the async runtime, so that
//! neither name resolution nor an unauthenticated client can delay an established connection.

use std::{collections::VecDeque, io, net::Ipv4Addr, sync::Arc, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::AbortHandle,
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use vidalia_types::{Channel, OperatorId, PublicKey, RegistryId, decode, encode};

use super::{
    dialer::Dialer,
    peers::{Peer, PeerWatch, find_operator},
    tls,
};
use crate::listener::{accept_connection, configure_socket};

/// Version of the hello, the framing and every peer message.
pub const PROTOCOL_VERSION: u16 = 2;
/// Length of the encoded `(version, registry_id, channel)`.
const HELLO_BYTES: usize = 2 + 32 + 1;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The kernel closes a connection whose sent data stays unacknowledged for this long. Without it,
/// exponential retransmission backoff would prolong a partition after it has healed.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(3);
/// Inbound handshakes in progress; one more aborts the oldest.
const MAX_PENDING_HANDSHAKES: usize = 512;

/// Why a connection was not established.
#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the connection attempt timed out")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the identity key is not that of the expected peer")]
    UnexpectedKey,
    #[error("expected protocol version {PROTOCOL_VERSION}, got {0}")]
    Version(u16),
    #[error("expected registry {expected}, got {actual}")]
    Registry {
        expected: RegistryId,
        actual: RegistryId,
    },
    #[error("the hello names an unknown or unexpected channel")]
    Channel,
}

impl HandshakeError {
    /// Returns whether the peer ended the handshake with a TLS alert, as it does for an unknown key.
    pub fn is_refusal(&self) -> bool {
        let Self::Io(error) = self else {
            return false;
        };
        let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
        matches!(cause, Some(rustls::Error::AlertReceived(_)))
    }
}

/// An authenticated connection, before an event loop adopts it.
pub struct Session {
    pub operator: OperatorId,
    pub identity_key: PublicKey,
    pub channel: Channel,
    pub is_outbound: bool,
    pub socket: std::net::TcpStream,
    pub tls: rustls::Connection,
}

/// Establishes sessions in both directions.
pub struct Handshaker {
    registry_id: RegistryId,
    peers: PeerWatch,
    dialer: Dialer,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Handshaker {
    pub fn new(
        registry_id: RegistryId,
        identity_seed: &[u8; 32],
        peers: PeerWatch,
    ) -> Result<Self, rustls::Error> {
        let (client, server) = tls::build_configurations(identity_seed, peers.clone())?;
        Ok(Self {
            registry_id,
            peers,
            dialer: Dialer::default(),
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        })
    }

    pub async fn dial_peer(
        &self,
        peer: &Peer,
        channel: Channel,
    ) -> Result<Session, HandshakeError> {
        let socket = self.dialer.connect_socket(&peer.address).await?;
        configure_socket(&socket, UNACKNOWLEDGED_TIMEOUT)?;
        let handshake = async {
            // The name is neither sent nor checked: the raw public key identifies the server.
            let name = Ipv4Addr::UNSPECIFIED.into();
            let mut stream = self.connector.connect(name, socket).await?.into();
            if get_peer_key(&stream)? != peer.identity_key {
                return Err(HandshakeError::UnexpectedKey);
            }
            self.write_hello(&mut stream, channel).await?;
            if self.parse_hello(&read_hello(&mut stream).await?)? != channel {
                return Err(HandshakeError::Channel);
            }
            self.build_session(stream, channel)
        };
        timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// Accepts connections on `listener` for ever and passes each session to `handle_session`.
    pub async fn accept_peers(
        self: Arc<Self>,
        listener: TcpListener,
        handle_session: impl Fn(Session) + Clone + Send + 'static,
    ) {
        let mut pending = VecDeque::<AbortHandle>::new();
        loop {
            let (socket, address) = accept_connection(&listener).await;
            pending.retain(|task| !task.is_finished());
            if pending.len() == MAX_PENDING_HANDSHAKES {
                pending.pop_front().inspect(AbortHandle::abort);
            }
            let (handshaker, handle_session) = (self.clone(), handle_session.clone());
            let task = tokio::spawn(async move {
                let result = timeout(HANDSHAKE_TIMEOUT, handshaker.accept_peer(socket)).await;
                match result.map_err(HandshakeError::from).flatten() {
                    Ok(session) => handle_session(session),
                    Err(error) => tracing::debug!(%address, %error, "refused a peer connection"),
                }
            });
            pending.push_back(task.abort_handle());
        }
    }

    async fn accept_peer(&self, socket: TcpStream) -> Result<Session, HandshakeError> {
        configure_socket(&socket, UNACKNOWLEDGED_TIMEOUT)?;
        let mut stream = self.acceptor.accept(socket).await?.into();
        let channel = self.parse_hello(&read_hello(&mut stream).await?);
        // A refused client also gets a hello, from which it can report the mismatch.
        let reply_channel = *channel.as_ref().unwrap_or(&Channel::Control);
        self.write_hello(&mut stream, reply_channel).await?;
        self.build_session(stream, channel?)
    }

    async fn write_hello(
        &self,
        stream: &mut TlsStream<TcpStream>,
        channel: Channel,
    ) -> io::Result<()> {
        let hello = encode(&(PROTOCOL_VERSION, self.registry_id, channel));
        stream.write_all(&hello).await?;
        stream.flush().await
    }

    fn parse_hello(&self, hello: &[u8; HELLO_BYTES]) -> Result<Channel, HandshakeError> {
        let version = u16::from_le_bytes([hello[0], hello[1]]);
        if version != PROTOCOL_VERSION {
            return Err(HandshakeError::Version(version));
        }
        let (actual, channel) = decode(&hello[2..]).map_err(|_| HandshakeError::Channel)?;
        let expected = self.registry_id;
        if actual != expected {
            return Err(HandshakeError::Registry { expected, actual });
        }
        Ok(channel)
    }

    fn build_session(
        &self,
        stream: TlsStream<TcpStream>,
        channel: Channel,
    ) -> Result<Session, HandshakeError> {
        let identity_key = get_peer_key(&stream)?;
        let operator = find_operator(&self.peers, &identity_key);
        let (socket, tls, is_outbound) = match stream {
            TlsStream::Client(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into(), true)
            }
            TlsStream::Server(stream) => {
                let (socket, tls) = stream.into_inner();
                (socket, tls.into(), false)
            }
        };
        Ok(Session {
            operator: operator.ok_or(HandshakeError::UnexpectedKey)?,
            identity_key,
            channel,
            is_outbound,
            socket: socket.into_std()?,
            tls,
        })
    }
}

fn get_peer_key(stream: &TlsStream<TcpStream>) -> Result<PublicKey, HandshakeError> {
    let certificates = stream.get_ref().1.peer_certificates().unwrap_or_default();
    let key = certificates.first().and_then(tls::parse_public_key);
    key.ok_or(HandshakeError::UnexpectedKey)
}

async fn read_hello(stream: &mut TlsStream<TcpStream>) -> io::Result<[u8; HELLO_BYTES]> {
    let mut hello = [0; HELLO_BYTES];
    stream.read_exact(&mut hello).await?;
    Ok(hello)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_every_bit_flip_of_hello_except_to_other_channel() {
        let registry_id = RegistryId([7; 32]);
        let peers = tokio::sync::watch::channel(Arc::default()).1;
        let handshaker = Handshaker::new(registry_id, &[1; 32], peers).unwrap();
        let mut hello = [7; HELLO_BYTES];
        [hello[0], hello[1], hello[34]] = [2, 0, 0];
        assert_eq!(handshaker.parse_hello(&hello).unwrap(), Channel::Control);
        for (index, bit) in (0..HELLO_BYTES).flat_map(|index| (0..8).map(move |bit| (index, bit))) {
            let mut mutated = hello;
            mutated[index] ^= 1 << bit;
            match (index, bit, handshaker.parse_hello(&mutated)) {
                (0..2, _, Err(HandshakeError::Version(_)))
                | (2..34, _, Err(HandshakeError::Registry { .. }))
                | (34, 0, Ok(Channel::Lane))
                | (34, 1, Ok(Channel::Bulk))
                | (34, 2.., Err(HandshakeError::Channel)) => {}
                actual => panic!("unexpected index, bit and result {actual:?}"),
            }
        }
    }
}
