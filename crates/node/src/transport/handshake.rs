//! Connection setup: TCP, TLS and the hello exchange. It runs on the async runtime, so that
//! neither name resolution nor an unauthenticated client can delay an established connection.

use std::{
    io,
    net::{IpAddr, Ipv4Addr},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::AbortHandle,
    time::{Instant, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use vidalia_types::{Channel, OperatorId, PublicKey, RegistryId, decode, encode};

use super::{
    dialer::Dialer,
    handshake_limit::HandshakeLimit,
    hello::{HELLO_BYTES, Hello, HelloError, PEER_VERSION},
    introduction::{Introductions, send_introduction},
    peers::{Peer, PeerWatch, find_operator},
    statistics::TransportStatistics,
    tls,
};
use crate::listener::{accept_connection, configure_socket, get_client_address};

/// Covers the two round trips of a handshake whenever an established connection would survive.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel closes a connection whose sent data stays unacknowledged for this long. Without it,
/// exponential retransmission backoff would prolong a partition after it has healed.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(3);
/// Inbound handshakes in progress; one more aborts another.
pub(super) const MAX_PENDING_HANDSHAKES: usize = 512;

/// Why a connection was not established.
#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("the connection attempt timed out")]
    Timeout(#[from] tokio::time::error::Elapsed),
    #[error("the identity key is not that of the expected peer")]
    UnexpectedKey,
    #[error(transparent)]
    Hello(#[from] HelloError),
    #[error("the hello is malformed or names an unexpected channel")]
    MalformedHello,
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
    process_id: u64,
    statistics: Arc<TransportStatistics>,
    limit: Mutex<HandshakeLimit>,
    dialer: Dialer,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    pub introductions: Introductions,
}

impl Handshaker {
    pub fn new(
        registry_id: RegistryId,
        identity_seed: &[u8; 32],
        peers: PeerWatch,
        statistics: Arc<TransportStatistics>,
    ) -> Result<Self, rustls::Error> {
        let (client, server) = tls::build_configurations(identity_seed, peers.clone())?;
        Ok(Self {
            registry_id,
            peers,
            process_id: rand::random(),
            statistics,
            limit: Mutex::new(HandshakeLimit::new()),
            dialer: Dialer::default(),
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            introductions: Introductions::new(),
        })
    }

    async fn connect_socket(&self, peer: &Peer) -> Result<TcpStream, HandshakeError> {
        let names = [&peer.address]
            .into_iter()
            .chain(&peer.alternative_addresses);
        let socket = self.dialer.connect_any_name(names.collect()).await?;
        configure_socket(&socket, UNACKNOWLEDGED_TIMEOUT)?;
        Ok(socket)
    }

    /// A peer that refuses this operator's key gets its introduction.
    pub async fn dial_peer(
        &self,
        peer: &Peer,
        channel: Channel,
    ) -> Result<Session, HandshakeError> {
        let socket = self.connect_socket(peer).await?;
        let handshake = async {
            // The name is neither sent nor checked: the raw public key identifies the server.
            let name = Ipv4Addr::UNSPECIFIED.into();
            let mut stream = self.connector.connect(name, socket).await?.into();
            if get_peer_key(&stream)? != peer.identity_key {
                return Err(HandshakeError::UnexpectedKey);
            }
            let sent = self.write_hello(&mut stream, channel).await?;
            let received = read_hello(&mut stream).await?;
            self.build_session(stream, &sent, &received)
        };
        let result = timeout(HANDSHAKE_TIMEOUT, handshake).await?;
        if result.as_ref().is_err_and(HandshakeError::is_refusal)
            && let Some(bytes) = self.introductions.try_begin_sending(peer.identity_key)
            && let Ok(socket) = self.connect_socket(peer).await
        {
            // After a failure, a later refusal repeats it.
            _ = timeout(HANDSHAKE_TIMEOUT, send_introduction(socket, &bytes)).await;
        }
        result
    }

    /// Accepts connections on `listener` for ever and passes each session to `handle_session`.
    pub async fn accept_peers(
        self: Arc<Self>,
        listener: TcpListener,
        handle_session: impl Fn(Session) + Clone + Send + 'static,
    ) {
        let mut pending = Vec::<(IpAddr, AbortHandle)>::new();
        let started_at = Instant::now();
        loop {
            let (socket, address) = accept_connection(&listener).await;
            let (client, mut limit) = (get_client_address(address.ip()), self.limit.lock());
            if !limit.try_admit_handshake(started_at.elapsed().as_millis() as u64, client) {
                continue;
            }
            pending.retain(|(_, task)| !task.is_finished());
            if pending.len() == MAX_PENDING_HANDSHAKES {
                let addresses = Vec::from_iter(pending.iter().map(|(address, _)| *address));
                let index = limit
                    .select_abortion(&addresses)
                    .expect("there are handshakes");
                pending.remove(index).1.abort();
            }
            drop(limit);
            let (handshaker, handle_session) = (self.clone(), handle_session.clone());
            let task = tokio::spawn(async move {
                let result = timeout(HANDSHAKE_TIMEOUT, handshaker.accept_peer(socket)).await;
                match result.map_err(HandshakeError::from).flatten() {
                    Ok(session) => session.into_iter().for_each(handle_session),
                    Err(error) => tracing::debug!(%address, %error, "refused a peer connection"),
                }
            });
            pending.push((client, task.abort_handle()));
        }
    }

    /// Returns `None` for the connection of an introduction.
    async fn accept_peer(&self, mut socket: TcpStream) -> Result<Option<Session>, HandshakeError> {
        configure_socket(&socket, UNACKNOWLEDGED_TIMEOUT)?;
        if self.introductions.try_receive(&mut socket).await? {
            return Ok(None);
        }
        let mut stream = self.acceptor.accept(socket).await?.into();
        let received = read_hello(&mut stream).await?;
        // A refused client also gets a hello, from which it can report the mismatch.
        let sent = self.write_hello(&mut stream, received.channel).await?;
        self.build_session(stream, &sent, &received).map(Some)
    }

    fn identify_peer(&self, stream: &TlsStream<TcpStream>) -> Result<OperatorId, HandshakeError> {
        find_operator(&self.peers, &get_peer_key(stream)?).ok_or(HandshakeError::UnexpectedKey)
    }

    async fn write_hello(
        &self,
        stream: &mut TlsStream<TcpStream>,
        channel: Channel,
    ) -> Result<Hello, HandshakeError> {
        let hello = Hello {
            version: PEER_VERSION,
            registry_id: self.registry_id,
            channel,
            repeated_version: PEER_VERSION,
            process_id: self.process_id,
            reports_duplicate: self
                .statistics
                .is_peer_duplicated(self.identify_peer(stream)?),
        };
        stream.write_all(&encode(&hello)).await?;
        stream.flush().await?;
        Ok(hello)
    }

    fn build_session(
        &self,
        stream: TlsStream<TcpStream>,
        sent: &Hello,
        received: &Hello,
    ) -> Result<Session, HandshakeError> {
        sent.check_peer(received)?;
        let channel = sent.channel;
        if received.channel != channel {
            return Err(HandshakeError::MalformedHello);
        }
        let (operator, identity_key) = (self.identify_peer(&stream)?, get_peer_key(&stream)?);
        self.statistics.record_hello(operator, received);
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
        let (peers, address) = (self.peers.borrow().clone(), socket.peer_addr()?.ip());
        (self.limit.lock()).record_session(
            &peers,
            operator,
            is_outbound,
            get_client_address(address),
        );
        Ok(Session {
            operator,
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

async fn read_hello(stream: &mut TlsStream<TcpStream>) -> Result<Hello, HandshakeError> {
    let mut bytes = [0; HELLO_BYTES];
    stream.read_exact(&mut bytes).await?;
    decode(&bytes).map_err(|_| HandshakeError::MalformedHello)
}
