//! Loopback addresses that stand for distant or frozen machines.

use std::{
    convert::Infallible,
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpSocket, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

const CHUNK_BYTES: usize = 16 << 10;
const MAX_CHUNKS_IN_FLIGHT: usize = 64;
/// 127.1.0.0/16. Each connection has its own source address, as the clients of a proxy do.
const FIRST_CLIENT_ADDRESS: u32 = 0x7f01_0000;

/// Dropping it closes the listeners.
#[derive(Default)]
pub struct Relays {
    listeners: JoinSet<io::Result<Infallible>>,
    connection_count: Arc<AtomicUsize>,
}

impl Relays {
    /// Returns a new address that relays connections to `server`, `round_trip` away. Without a
    /// server, it accepts them and sends nothing.
    pub async fn add_relay(
        &mut self,
        server: Option<SocketAddr>,
        round_trip: Duration,
    ) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (address, connection_count) = (listener.local_addr()?, self.connection_count.clone());
        self.listeners.spawn(async move {
            loop {
                tokio::spawn(relay_connection(
                    listener.accept().await?.0,
                    server,
                    round_trip,
                ));
                connection_count.fetch_add(server.is_some().into(), Relaxed);
            }
        });
        Ok(address)
    }

    /// Returns the result of `jobs`, or an error as soon as a listener fails. Its address refuses
    /// connections from then on, which would look like an outage of the registry.
    pub async fn watch_listeners<T>(&mut self, jobs: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            Some(result) = self.listeners.join_next() => {
                let Err(error) = result?;
                Err(error).context("a relay cannot accept connections; lower --rate or use more cores")
            }
            result = jobs => result,
        }
    }

    /// Returns the number of connections to servers.
    pub fn count_connections(&self) -> usize {
        self.connection_count.load(Relaxed)
    }
}

async fn relay_connection(
    mut client: TcpStream,
    server: Option<SocketAddr>,
    round_trip: Duration,
) -> io::Result<()> {
    let Some(server) = server else {
        return tokio::io::copy(&mut client, &mut tokio::io::sink())
            .await
            .map(drop);
    };
    // The TCP handshake.
    sleep(round_trip).await;
    let socket = TcpSocket::new_v4()?;
    let source = Ipv4Addr::from_bits(FIRST_CLIENT_ADDRESS + u32::from(client.peer_addr()?.port()));
    socket.bind((source, 0).into())?;
    let mut server = socket.connect(server).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
    tokio::try_join!(
        copy_with_delay(from_client, to_server, round_trip / 2),
        copy_with_delay(from_server, to_client, round_trip / 2),
    )
    .map(drop)
}

async fn copy_with_delay(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    delay: Duration,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_CHUNKS_IN_FLIGHT);
    let read_chunks = async move {
        loop {
            let mut chunk = Vec::with_capacity(CHUNK_BYTES);
            if reader.read_buf(&mut chunk).await? == 0 {
                return Ok(());
            }
            sender.send((Instant::now() + delay, chunk)).await.ok();
        }
    };
    let write_chunks = async {
        while let Some((due, chunk)) = receiver.recv().await {
            sleep_until(due).await;
            writer.write_all(&chunk).await?;
        }
        writer.shutdown().await
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn report_listener_failure_before_jobs_end() {
        let mut relays = Relays::default();
        (relays.listeners).spawn(async { Err(rustix::io::Errno::MFILE.into()) });
        let jobs = std::future::pending::<Result<()>>();
        let result = tokio::time::timeout(Duration::from_secs(10), relays.watch_listeners(jobs));
        let message = format!("{:#}", result.await.unwrap().unwrap_err());
        assert!(
            message.contains("--rate") && message.contains("os error 24"),
            "{message}"
        );
    }
}
