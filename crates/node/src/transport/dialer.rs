//! Name resolution and TCP connections, in which no peer's name or address delays another's.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use futures_util::future::select_ok;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{
    net::TcpStream,
    sync::{Semaphore, watch},
    time::{sleep, timeout},
};
use vidalia_types::Channel;

/// Shorter than the second SYN retransmission, so that a healed partition is noticed within 1 s.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);
/// One attempt stays open for this long beside the short ones, for networks with longer round trips.
const SLOW_CONNECT_TIMEOUT: Duration = Duration::from_millis(4_500);
/// Time between the attempts at two addresses of one name, as in RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// The sockets of all dials to one peer. One that drops packets then takes as many as a connected one.
const MAX_SOCKETS_PER_PEER: usize = Channel::ALL.len();
/// Least time between the starts of two lookups of one name.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

type LookupFunction = fn(&str) -> io::Result<Vec<SocketAddr>>;
/// The last addresses of a name, or the last error if it never had any; `None` before either.
type LookupResult = Option<Result<Vec<SocketAddr>, String>>;

/// The newest lookup of a name, which runs until the sender of `result` is dropped.
struct Lookup {
    started_at: Instant,
    result: watch::Receiver<LookupResult>,
}

/// Returns the first result of `connect`. It is called again after each `CONNECT_TIMEOUT`, while the
/// first call continues.
async fn connect_with_retries<T, F: Future<Output = io::Result<T>>>(
    connect: impl Fn() -> F,
) -> io::Result<T> {
    let retries = async {
        sleep(CONNECT_TIMEOUT).await;
        loop {
            if let Ok(result) = timeout(CONNECT_TIMEOUT, connect()).await {
                return result;
            }
        }
    };
    tokio::select! {
        result = timeout(SLOW_CONNECT_TIMEOUT, connect()) => result?,
        result = retries => result,
    }
}

/// Connects to `host:port` addresses. A lookup cannot be cancelled, so each name has at most one,
/// on a thread of its own, and dials use the name's previous addresses meanwhile.
pub struct Dialer {
    look_up_name: LookupFunction,
    /// Has an entry for each name that a peer has had since the process started.
    lookups: Mutex<BTreeMap<String, Lookup>>,
    /// Has `MAX_SOCKETS_PER_PEER` permits for each name.
    socket_permits: Mutex<BTreeMap<String, Arc<Semaphore>>>,
}

impl Default for Dialer {
    fn default() -> Self {
        Self {
            look_up_name: |name| Ok(name.to_socket_addrs()?.collect()),
            lookups: Mutex::default(),
            socket_permits: Mutex::default(),
        }
    }
}

impl Dialer {
    /// Returns the first connection to any of two randomly selected `names` of a peer.
    pub async fn connect_any_name(&self, mut names: Vec<&String>) -> io::Result<TcpStream> {
        names.shuffle(&mut rand::rng());
        names.truncate(2);
        let name_count = names.len();
        let attempts = (0..).zip(names).map(|(index, name): (u32, _)| {
            Box::pin(async move {
                sleep(index * ATTEMPT_DELAY).await;
                self.connect_socket(name, name_count).await
            })
        });
        Ok(select_ok(attempts).await?.0)
    }

    /// Returns the first connection to any address of `name`, which shares the sockets of its peer
    /// equally among `name_count` names.
    async fn connect_socket(&self, name: &str, name_count: usize) -> io::Result<TcpStream> {
        let mut addresses = self.resolve_name(name).await?;
        // An address that accepts connections but fails the handshake must not always be first.
        addresses.shuffle(&mut rand::rng());
        let max_socket_count = MAX_SOCKETS_PER_PEER / name_count;
        addresses.truncate(max_socket_count);
        let has_retries = 2 * addresses.len() <= max_socket_count;
        let permit_count = addresses.len() * (1 + usize::from(has_retries)) * name_count;
        let permits = (self.socket_permits.lock().entry(name.to_owned()))
            .or_insert_with(|| Arc::new(Semaphore::new(MAX_SOCKETS_PER_PEER)))
            .clone();
        let _permit =
            (permits.acquire_many(permit_count as u32).await).map_err(io::Error::other)?;
        let attempts = (0..).zip(addresses).map(|(index, address): (u32, _)| {
            Box::pin(async move {
                sleep(index * ATTEMPT_DELAY).await;
                match has_retries {
                    true => connect_with_retries(|| TcpStream::connect(address)).await,
                    false => timeout(SLOW_CONNECT_TIMEOUT, TcpStream::connect(address)).await?,
                }
            })
        });
        Ok(select_ok(attempts).await?.0)
    }

    /// Returns at least one address.
    async fn resolve_name(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Ok(vec![address]);
        }
        let mut receiver = self.refresh_lookup(name)?;
        let result = receiver
            .wait_for(Option::is_some)
            .await
            .map_err(io::Error::other)?;
        (result.clone().expect("the wait ends with a result")).map_err(io::Error::other)
    }

    /// Starts a lookup of `name`, unless one is running or recent.
    fn refresh_lookup(&self, name: &str) -> io::Result<watch::Receiver<LookupResult>> {
        let mut lookups = self.lookups.lock();
        let previous = match lookups.get(name) {
            Some(Lookup { started_at, result })
                if result.has_changed().is_ok() || started_at.elapsed() < LOOKUP_INTERVAL =>
            {
                return Ok(result.clone());
            }
            lookup => lookup.and_then(|lookup| lookup.result.borrow().clone()),
        };
        let has_addresses = matches!(previous, Some(Ok(_)));
        let (sender, result) = watch::channel(previous.filter(Result::is_ok));
        let (look_up_name, owned_name) = (self.look_up_name, name.to_owned());
        thread::Builder::new()
            .name("lookup".to_owned())
            .spawn(move || {
                sender.send_replace(Some(match look_up_name(&owned_name) {
                    Ok(addresses) if !addresses.is_empty() => Ok(addresses),
                    _ if has_addresses => return,
                    Ok(_) => Err(format!("{owned_name} has no address")),
                    Err(error) => Err(error.to_string()),
                }));
            })?;
        let lookup = Lookup {
            started_at: Instant::now(),
            result: result.clone(),
        };
        lookups.insert(name.to_owned(), lookup);
        Ok(result)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures_util::future::join_all;
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;
    use crate::transport::tests::count_connecting_sockets;

    fn create_dialer(look_up_name: LookupFunction) -> Dialer {
        Dialer {
            look_up_name,
            ..Dialer::default()
        }
    }

    /// Resolves a name that lists its addresses.
    fn parse_addresses(name: &str) -> io::Result<Vec<SocketAddr>> {
        Ok(name.split(' ').flat_map(str::parse).collect())
    }

    async fn bind_name() -> (TcpListener, String) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let name = format!("name {}", listener.local_addr().unwrap());
        (listener, name)
    }

    #[tokio::test]
    async fn connect_after_lookup_that_outlasts_connect_timeout() {
        let (_listener, name) = bind_name().await;
        let dialer = create_dialer(|name| {
            thread::sleep(2 * CONNECT_TIMEOUT);
            parse_addresses(name)
        });
        dialer.connect_socket(&name, 1).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn connect_over_round_trip_that_outlasts_connect_timeout() {
        let connect = || async {
            sleep(CONNECT_TIMEOUT + ATTEMPT_DELAY).await;
            Ok(())
        };
        connect_with_retries(connect).await.unwrap();
    }

    #[tokio::test]
    async fn keep_addresses_and_run_one_lookup_while_name_server_fails() {
        static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
        let (_listener, name) = bind_name().await;
        let dialer = create_dialer(|name| match LOOKUP_COUNT.fetch_add(1, Relaxed) {
            0 => parse_addresses(name),
            1 => Err(io::ErrorKind::TimedOut.into()),
            _ => loop {
                thread::park();
            },
        });
        for _ in 0..5 {
            dialer.connect_socket(&name, 1).await.unwrap();
            sleep(LOOKUP_INTERVAL).await;
        }
        assert_eq!(LOOKUP_COUNT.load(Relaxed), 3);
    }

    /// Returns an address that drops packets while the two sockets are open.
    async fn bind_silent_address() -> (SocketAddr, TcpListener, TcpStream) {
        // The kernel drops the SYN of a connection beyond the backlog.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let full_listener = socket.listen(0).unwrap();
        let full_address = full_listener.local_addr().unwrap();
        let queued = TcpStream::connect(full_address).await.unwrap();
        (full_address, full_listener, queued)
    }

    #[tokio::test]
    async fn open_at_most_one_socket_per_channel_to_a_peer_with_many_addresses() {
        let check_peer = async |(name_count, address_count): (usize, usize)| {
            let sockets =
                join_all((0..name_count * address_count).map(|_| bind_silent_address())).await;
            let addresses = Vec::from_iter(sockets.iter().map(|(address, ..)| address.to_string()));
            let names =
                Vec::from_iter(addresses.chunks(address_count).map(|chunk| chunk.join(" ")));
            let dialer = create_dialer(parse_addresses);
            let dials =
                join_all(Channel::ALL.map(|_| dialer.connect_any_name(names.iter().collect())));
            let mut dials = std::pin::pin!(dials);
            let mut max_count = 0;
            for _ in 0..8 {
                if timeout(Duration::from_millis(350), &mut dials)
                    .await
                    .is_ok()
                {
                    break;
                }
                let counts = sockets
                    .iter()
                    .map(|(address, ..)| count_connecting_sockets(*address));
                max_count = max_count.max(counts.sum());
            }
            assert!(
                (1..=Channel::ALL.len()).contains(&max_count),
                "{max_count} sockets to {names:?}"
            );
        };
        join_all([(1, 2), (1, 3), (1, 6), (2, 1), (2, 3)].map(check_peer)).await;
    }

    #[tokio::test]
    async fn connect_past_address_that_drops_packets() {
        let (full_address, _full_listener, _queued) = bind_silent_address().await;
        let (listener, name) = bind_name().await;
        let dialer = create_dialer(parse_addresses);
        for _ in 0..8 {
            let socket = dialer
                .connect_socket(&format!("{full_address} {name}"), 1)
                .await;
            assert_eq!(
                socket.unwrap().peer_addr().unwrap(),
                listener.local_addr().unwrap()
            );
        }
    }
}
