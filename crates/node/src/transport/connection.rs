//! Non-blocking reads and writes on one established connection.

use std::{
    io::{self, BufRead, ErrorKind, IoSlice, Read, Write},
    os::fd::AsFd,
    time::Instant,
};

use mio::{Interest, Registry, Token, event::Event, net::TcpStream};
use vidalia_types::{Channel, DecodeError};

use super::{
    frame::{FrameLengthError, FrameReader, get_max_frame_bytes},
    handshake::Session,
    losses::{LossCounter, LossVerdict, read_loss_sample},
    memory::QueuedFrame,
};

pub type SendQueue = vidalia_peers::SendQueue<QueuedFrame, Instant>;

/// Most ciphertext that waits for the socket; one system call writes up to this much.
const MAX_CIPHERTEXT_BYTES: usize = 256 * 1024;
/// Most frames that one TLS call encrypts together.
const MAX_GATHERED_FRAMES: usize = 32;
/// Header, content type and authentication tag of a TLS 1.3 record without padding.
const RECORD_OVERHEAD_BYTES: usize = 5 + 1 + 16;
/// Below this length, the cost of decrypting a record hardly depends on its length.
const SHORT_RECORD_BYTES: usize = 1024;
/// Limit of `excess_bytes`: one incomplete record and 37 key updates. rustls updates its key once
/// in `2^24` records.
const MAX_EXCESS_BYTES: usize = 17 * 1024;
/// `TC_PRIO_INTERACTIVE`, the highest `SO_PRIORITY` that needs no capability.
const CONTROL_PRIORITY: u32 = 6;

/// Why a connection ends.
#[derive(Debug, thiserror::Error)]
pub enum ConnectionError {
    #[error("closed by the peer")]
    Closed,
    #[error("no bytes received within the receive timeout")]
    Timeout,
    #[error("a frame was not sent within the send timeout")]
    SendTimeout,
    #[error("the buffers of all peers exceeded the memory budget")]
    MemoryBudget,
    #[error("over {MAX_EXCESS_BYTES} received bytes were not application data")]
    ExcessBytes,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    FrameLength(#[from] FrameLengthError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the message belongs to another channel")]
    WrongChannel,
    #[error("a control frame does not start with a valid copy id")]
    CopyId,
}

impl ConnectionError {
    /// Returns whether the authenticated peer sent something that no correct operator sends.
    pub fn is_protocol_violation(&self) -> bool {
        matches!(
            self,
            Self::FrameLength(_) | Self::Decode(_) | Self::WrongChannel | Self::CopyId
        )
    }
}

/// Selects the congestion control of `socket`. Under packet loss, CUBIC cannot carry a busy lane.
/// Without loss BBR is worse, because it paces a batch in pairs of packets
/// (`journal/decisions/transport.md`).
pub fn select_bbr(socket: &impl AsFd) -> io::Result<()> {
    socket2::SockRef::from(socket).set_tcp_congestion(b"bbr")
}

/// Lets the packets of a control `channel` leave this machine before all others, including those of the API.
fn set_socket_priority(socket: &impl AsFd, channel: Channel) -> io::Result<()> {
    match channel {
        Channel::Control | Channel::ControlCopy => {
            socket2::SockRef::from(socket).set_priority(CONTROL_PRIORITY)
        }
        Channel::Lane | Channel::Bulk => Ok(()),
    }
}

/// A TLS connection that is registered for edge-triggered readiness.
pub struct Connection {
    socket: TcpStream,
    tls: rustls::Connection,
    frames: FrameReader,
    pub losses: LossCounter,
    pub is_writable: bool,
    /// The end of the stream raises no further event, so a short read does not end the reading.
    is_closing: bool,
    pub is_outbound: bool,
    pub established_at: Instant,
    /// Bytes read from the socket since the owner last reset this count.
    pub read_bytes: usize,
    /// Records below `SHORT_RECORD_BYTES` since the owner last reset this count.
    pub short_record_count: usize,
    /// Bytes read outside complete application data records: key updates, session tickets, padding
    /// and an incomplete record.
    pub excess_bytes: usize,
    pub last_read_at: Instant,
    pub last_write_at: Instant,
}

impl Connection {
    pub fn register_session(
        session: Session,
        registry: &Registry,
        token: Token,
        now: Instant,
    ) -> io::Result<Self> {
        // `doctor` reports a kernel without BBR.
        if session.channel == Channel::Bulk {
            select_bbr(&session.socket).ok();
        }
        // A sandbox may lack the option, and the pacing of responses does not depend on it.
        set_socket_priority(&session.socket, session.channel).ok();
        let (mut socket, mut tls) = (TcpStream::from_std(session.socket), session.tls);
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        tls.set_buffer_limit(Some(MAX_CIPHERTEXT_BYTES));
        Ok(Self {
            socket,
            tls,
            frames: FrameReader::new(get_max_frame_bytes(session.channel)),
            losses: LossCounter::default(),
            is_writable: true,
            is_closing: false,
            is_outbound: session.is_outbound,
            established_at: now,
            read_bytes: 0,
            short_record_count: 0,
            excess_bytes: 0,
            last_read_at: now,
            last_write_at: now,
        })
    }

    /// Discards each further frame whose payload exceeds `byte_count`, including a partial one.
    pub fn set_max_delivered_bytes(&mut self, byte_count: usize) {
        self.frames.max_delivered_bytes = byte_count;
    }

    pub fn get_reassembly_bytes(&self) -> usize {
        self.frames.get_reassembly_bytes()
    }

    /// A lossy connection switches to BBR.
    pub fn sample_losses(&mut self, now: Instant) -> LossVerdict {
        let verdict = self
            .losses
            .record_sample(read_loss_sample(&self.socket), now);
        if verdict == LossVerdict::Lossy {
            select_bbr(&self.socket).ok();
        }
        verdict
    }

    #[cfg(test)]
    pub fn get_socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Records the readiness in `event`, and returns whether there is something to read.
    pub fn handle_event(&mut self, event: &Event) -> bool {
        self.is_writable |= event.is_writable();
        self.is_closing |= event.is_read_closed() || event.is_error();
        self.is_closing || event.is_readable()
    }

    /// Reads at most `buffer.len()` bytes with one system call, and passes each completed frame
    /// to `handle_payload`. Returns whether more may be readable without a further event.
    pub fn read_frames(
        &mut self,
        buffer: &mut [u8],
        now: Instant,
        handle_payload: &mut impl FnMut(&[u8]) -> Result<(), ConnectionError>,
    ) -> Result<bool, ConnectionError> {
        // The handshake may have left plaintext behind.
        self.drain_plaintext(handle_payload)?;
        let byte_count = match self.socket.read(buffer) {
            Ok(0) => return Err(ConnectionError::Closed),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            result => result?,
        };
        self.last_read_at = now;
        self.read_bytes += byte_count;
        // rustls takes 4 KiB per call; reading the socket directly would cost a system call each.
        let mut ciphertext = &buffer[..byte_count];
        while !ciphertext.is_empty() {
            self.excess_bytes += self.tls.read_tls(&mut ciphertext)?;
            self.tls.process_new_packets()?;
            self.drain_plaintext(handle_payload)?;
            if self.excess_bytes > MAX_EXCESS_BYTES {
                return Err(ConnectionError::ExcessBytes);
            }
        }
        Ok(byte_count == buffer.len() || self.is_closing)
    }

    fn drain_plaintext(
        &mut self,
        handle_payload: &mut impl FnMut(&[u8]) -> Result<(), ConnectionError>,
    ) -> Result<(), ConnectionError> {
        let mut reader = self.tls.reader();
        loop {
            let plaintext = match reader.fill_buf() {
                Ok([]) => return Err(ConnectionError::Closed),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            // `fill_buf` returns one record, whose ciphertext the handshake may have read.
            let byte_count = plaintext.len();
            self.excess_bytes =
                (self.excess_bytes).saturating_sub(byte_count + RECORD_OVERHEAD_BYTES);
            self.short_record_count += usize::from(byte_count < SHORT_RECORD_BYTES);
            self.frames.read_frames(plaintext, handle_payload)?;
            reader.consume(byte_count);
        }
    }

    /// Encrypts and writes frames of `queue` until it is empty or the socket is full.
    pub fn write_frames(&mut self, queue: &mut SendQueue, now: Instant) -> io::Result<()> {
        while self.is_writable {
            self.encrypt_frames(queue)?;
            if !self.tls.wants_write() {
                break;
            }
            match self.tls.write_tls(&mut self.socket) {
                Ok(_) => self.last_write_at = now,
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn encrypt_frames(&mut self, queue: &mut SendQueue) -> io::Result<()> {
        while !queue.is_empty() {
            let mut slices = [IoSlice::new(&[]); MAX_GATHERED_FRAMES];
            let slice_count = queue.fill_slices(&mut slices);
            match self.tls.writer().write_vectored(&slices[..slice_count])? {
                0 => break,
                byte_count => queue.consume_bytes(byte_count),
            }
        }
        Ok(())
    }
}
