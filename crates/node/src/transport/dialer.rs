//! Name resolution and TCP connections, in which no peer's name or address delays another's.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    thread,
    time::{Duration, Instant},
};

use futures_util::future::select_ok;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::{
    net::TcpStream,
    sync::watch,
    time::{sleep, timeout},
};

/// Shorter than the second SYN retransmission, so that a healed partition is noticed within 1 s.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1_500);
/// One attempt stays open for this long beside the short ones, for networks with longer round trips.
const SLOW_CONNECT_TIMEOUT: Duration = Duration::from_millis(4_500);
/// Time between the attempts at two addresses of one name, as in RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
const MAX_ATTEMPTS: u32 = 4;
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
}

impl Default for Dialer {
    fn default() -> Self {
        Self {
            look_up_name: |name| Ok(name.to_socket_addrs()?.collect()),
            lookups: Mutex::default(),
        }
    }
}

impl Dialer {
    /// Returns the first connection to any of `names`, which must not be empty.
    pub async fn connect_any_name(&self, mut names: Vec<&String>) -> io::Result<TcpStream> {
        names.shuffle(&mut rand::rng());
        let attempts = (0..).zip(names).map(|(index, name): (u32, _)| {
            Box::pin(async move {
                sleep(index * ATTEMPT_DELAY).await;
                self.connect_socket(name).await
            })
        });
        Ok(select_ok(attempts).await?.0)
    }

    /// Returns the first connection to any address of `name`.
    async fn connect_socket(&self, name: &str) -> io::Result<TcpStream> {
        let mut addresses = self.resolve_name(name).await?;
        // An address that accepts connections but fails the handshake must not always be first.
        addresses.shuffle(&mut rand::rng());
        let attempts = (0..MAX_ATTEMPTS).zip(addresses).map(|(index, address)| {
            Box::pin(async move {
                sleep(index * ATTEMPT_DELAY).await;
                connect_with_retries(|| TcpStream::connect(address)).await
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

    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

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
        dialer.connect_socket(&name).await.unwrap();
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
            dialer.connect_socket(&name).await.unwrap();
            sleep(LOOKUP_INTERVAL).await;
        }
        assert_eq!(LOOKUP_COUNT.load(Relaxed), 3);
    }

    #[tokio::test]
    async fn connect_past_address_that_drops_packets() {
        // The kernel drops the SYN of a connection beyond the backlog.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let full_listener = socket.listen(0).unwrap();
        let full_address = full_listener.local_addr().unwrap();
        let _queued = TcpStream::connect(full_address).await.unwrap();
        let (listener, name) = bind_name().await;
        let dialer = create_dialer(parse_addresses);
        for _ in 0..8 {
            let socket = dialer
                .connect_socket(&format!("{full_address} {name}"))
                .await;
            assert_eq!(
                socket.unwrap().peer_addr().unwrap(),
                listener.local_addr().unwrap()
            );
        }
    }
}
