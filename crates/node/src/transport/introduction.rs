//! A proof of the committee for a peer that refuses this operator's key, as one does that was offline
//! while all operators that it knew were replaced. The proof is public and the core verifies it, so
//! it travels on a connection of its own, without TLS.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::Semaphore,
    time::Instant,
};
use vidalia_types::PublicKey;

/// The first byte of such a connection. That of TLS is 22.
const MARKER: u8 = b'V';
/// Over twice the proof of the largest committee during a ceremony.
const MAX_INTRODUCTION_BYTES: u64 = 2 << 20;
const MAX_CONCURRENT_READS: usize = 4;
/// Least time between two introductions to one peer.
const INTRODUCTION_INTERVAL: Duration = Duration::from_secs(30);

pub struct Introductions {
    own: Mutex<Option<Arc<[u8]>>>,
    /// The peers that have got `own` within the last `INTRODUCTION_INTERVAL`.
    sent_at: Mutex<BTreeMap<PublicKey, Instant>>,
    /// The last one, until the core takes it.
    received: Mutex<Option<Vec<u8>>>,
    read_permits: Semaphore,
}

impl Introductions {
    pub fn new() -> Self {
        Self {
            own: Mutex::default(),
            sent_at: Mutex::default(),
            received: Mutex::default(),
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
        }
    }

    pub fn set_own(&self, bytes: &[u8]) {
        *self.own.lock() = Some([&[MARKER], bytes].concat().into());
    }

    pub fn take_received(&self) -> Option<Vec<u8>> {
        self.received.lock().take()
    }

    /// Returns the bytes to send to the peer with `key`, unless it has recently got them.
    pub fn try_begin_sending(&self, key: PublicKey) -> Option<Arc<[u8]>> {
        let (bytes, mut sent_at) = (self.own.lock().clone()?, self.sent_at.lock());
        sent_at.retain(|_, time| time.elapsed() < INTRODUCTION_INTERVAL);
        (!sent_at.contains_key(&key)).then(|| {
            sent_at.insert(key, Instant::now());
            bytes
        })
    }

    /// Reads the introduction on `socket`, or returns false if that starts with anything else.
    pub async fn try_receive(&self, socket: &mut TcpStream) -> io::Result<bool> {
        let mut first_byte = [0];
        socket.peek(&mut first_byte).await?;
        if first_byte != [MARKER] {
            return Ok(false);
        }
        let _permit = (self.read_permits.acquire().await).map_err(io::Error::other)?;
        let mut bytes = Vec::new();
        socket.read_u8().await?;
        (socket.take(MAX_INTRODUCTION_BYTES).read_to_end(&mut bytes)).await?;
        *self.received.lock() = Some(bytes);
        Ok(true)
    }
}

pub async fn send_introduction(mut socket: TcpStream, bytes: &[u8]) -> io::Result<()> {
    socket.write_all(bytes).await?;
    socket.shutdown().await
}
