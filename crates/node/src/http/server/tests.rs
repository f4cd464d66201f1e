use std::net::SocketAddr;

use axum::{
    body::Body,
    routing::{get, post},
};
use bytes::Bytes;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::*;

const RESPONSE_BYTES: usize = 30 << 20;

/// Bounds a hang; the server's own timeouts for a header and a body are longer.
const TEST_TIMEOUT: Duration = Duration::from_secs(8);

async fn start_configured_server(router: Router, config: ApiConfig) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve_http(listener, router, config, std::future::pending()));
    address
}

async fn start_server(router: Router, max_connections: u32) -> SocketAddr {
    let config = ApiConfig {
        max_connections: max_connections.try_into().unwrap(),
        ..ApiConfig::default()
    };
    start_configured_server(router, config).await
}

async fn start_rate_limited_server() -> SocketAddr {
    let config = ApiConfig {
        requests_per_second_per_address: 1,
        ..ApiConfig::default()
    };
    start_configured_server(Router::new(), config).await
}

/// Returns the connection of a request for `path`, and the status if one was sent.
async fn start_request(address: SocketAddr, path: &str) -> (TcpStream, [u8; 3]) {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let request = format!("GET {path} HTTP/1.1\r\nconnection: close\r\n\r\n");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut status_line = [0; 12];
    socket.read_exact(&mut status_line).await.ok();
    (socket, *status_line.last_chunk().unwrap())
}

#[tokio::test]
async fn refuse_large_responses_while_earlier_ones_are_unread() {
    let bytes = Bytes::from(vec![0; RESPONSE_BYTES]);
    let stream = futures_util::stream::iter([Ok::<_, Infallible>(bytes.clone())]);
    let router = Router::new()
        .route("/whole", get(async move || bytes))
        .route("/stream", get(async move || Body::from_stream(stream)))
        .route("/small", get(async || "small"));
    let address = start_server(router, ApiConfig::default().max_connections.get()).await;
    let mut sockets = Vec::new();
    for (path, expected) in [
        ("/whole", b"200"),
        ("/stream", b"200"),
        ("/whole", b"429"),
        ("/small", b"200"),
    ] {
        let (socket, status) = start_request(address, path).await;
        assert_eq!(&status, expected, "{path}");
        sockets.push(socket);
    }
    let byte_count = sockets[0].read_to_end(&mut Vec::new()).await.unwrap();
    assert!(byte_count > RESPONSE_BYTES);
    assert_eq!(&start_request(address, "/whole").await.1, b"200");
}

#[test]
fn leave_descriptors_for_peers_and_files() {
    let actual = [1_024, 4_096, 10_000, u64::MAX].map(|limit| limit_connections(16_384, limit));
    assert_eq!(actual, [256, 1_024, 6_928, 16_384]);
}

#[tokio::test]
async fn close_oldest_idle_connection_for_a_new_one_and_keep_busy_ones() {
    let release = Arc::new(Semaphore::new(0));
    let waiter = release.clone();
    let get_stream = async move || {
        let chunk = async move { waiter.acquire().await.map(|_| "complete") };
        Body::from_stream(futures_util::stream::once(chunk))
    };
    let router = Router::new()
        .route("/stream", get(get_stream))
        .route("/small", get(async || "small"));
    let address = start_server(router, 3).await;
    let (mut busy, _) = start_request(address, "/stream").await;
    let mut idle = [
        TcpStream::connect(address).await.unwrap(),
        TcpStream::connect(address).await.unwrap(),
    ];
    idle[0]
        .write_all(b"GET /small HTTP/1.1\r\npartial")
        .await
        .unwrap();
    idle[1]
        .write_all(b"GET /small HTTP/1.1\r\n\r\n")
        .await
        .unwrap();
    let mut sockets = Vec::new();
    for mut socket in idle {
        let (new_socket, status) = timeout(TEST_TIMEOUT, start_request(address, "/stream"))
            .await
            .unwrap();
        assert_eq!(&status, b"200");
        sockets.push(new_socket);
        timeout(TEST_TIMEOUT, socket.read_to_end(&mut Vec::new()))
            .await
            .unwrap()
            .unwrap();
    }
    release.add_permits(1);
    let mut text = String::new();
    busy.read_to_string(&mut text).await.unwrap();
    assert!(text.contains("complete"), "{text}");
}

#[tokio::test]
async fn close_oldest_call_when_streams_and_long_polls_hold_all_connections() {
    let started = Arc::new(Semaphore::new(0));
    let counter = started.clone();
    let poll_for_ever = async move || {
        counter.add_permits(1);
        std::future::pending::<()>().await;
    };
    let get_stream =
        async || Body::from_stream(futures_util::stream::pending::<Result<Bytes, Infallible>>());
    let router = Router::new()
        .route("/poll", get(poll_for_ever))
        .route("/stream", get(get_stream));
    let address = start_server(router, 4).await;
    let mut sockets = vec![TcpStream::connect(address).await.unwrap()];
    sockets[0]
        .write_all(b"GET /poll HTTP/1.1\r\n\r\n")
        .await
        .unwrap();
    drop(started.acquire().await);
    for index in 1..6_usize {
        let (socket, status) = timeout(TEST_TIMEOUT, start_request(address, "/stream"))
            .await
            .unwrap();
        assert_eq!(&status, b"200");
        sockets.push(socket);
        if let Some(oldest) = index.checked_sub(4) {
            let result = timeout(TEST_TIMEOUT, sockets[oldest].read_to_end(&mut Vec::new())).await;
            assert!(result.is_ok(), "connection {oldest} is open");
        }
    }
}

#[tokio::test]
async fn limit_rate_of_each_client_behind_local_proxy() {
    let address = start_rate_limited_server().await;
    let count_refusals = async |name_client: fn(u8) -> String| {
        let mut requests = String::from_iter((0..50).map(|index| {
            format!(
                "GET / HTTP/1.1\r\nx-forwarded-for: {}\r\n\r\n",
                name_client(index)
            )
        }));
        requests.insert_str(requests.len() - 2, "connection: close\r\n");
        let (mut socket, mut text) = (TcpStream::connect(address).await.unwrap(), String::new());
        socket.write_all(requests.as_bytes()).await.unwrap();
        socket.read_to_string(&mut text).await.unwrap();
        text.matches("HTTP/1.1 429").count()
    };
    assert_eq!(count_refusals(|index| format!("192.0.2.{index}")).await, 0);
    // A client can add entries only before that of the proxy.
    assert!(count_refusals(|index| format!("198.51.100.{index}, 203.0.113.1")).await > 25);
}

#[tokio::test]
async fn refuse_oversized_content_length_before_the_body_arrives() {
    let router = Router::new().route("/", post(async |_: crate::http::Body| ()));
    let mut socket = TcpStream::connect(start_server(router, 4).await)
        .await
        .unwrap();
    socket
        .write_all(b"POST / HTTP/1.1\r\ncontent-length: 1048577\r\n\r\n")
        .await
        .unwrap();
    let mut status_line = [0; 12];
    socket.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 413");
}

#[tokio::test]
async fn deliver_refusal_to_client_that_first_sends_its_whole_oversized_body() {
    let router = Router::new().route("/", post(async |_: crate::http::Body| ()));
    let mut socket = TcpStream::connect(start_server(router, 4).await)
        .await
        .unwrap();
    let body = "0".repeat(15 << 20);
    let request = format!(
        "POST / HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut status_line = [0; 12];
    socket.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 413");
}

#[tokio::test]
async fn truncate_input_that_an_error_repeats() {
    let address = start_server(crate::http::finish_router(Router::new()), 4).await;
    let (mut socket, status) = start_request(address, &format!("/{}", "x".repeat(15_000))).await;
    assert_eq!(&status, b"404");
    let byte_count = socket.read_to_end(&mut Vec::new()).await.unwrap();
    assert!(byte_count < 1_000, "{byte_count}");
}

#[tokio::test]
async fn admit_new_client_while_all_connections_keep_sending_short_requests() {
    let address = start_server(Router::new().route("/", get(async || ())), 2).await;
    for _ in 0..2 {
        let mut socket = TcpStream::connect(address).await.unwrap();
        tokio::spawn(async move {
            while socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.is_ok() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
    }
    let result = timeout(TEST_TIMEOUT, start_request(address, "/")).await;
    assert_eq!(&result.unwrap().1, b"200");
}

#[tokio::test]
async fn slow_down_client_that_ignores_its_rate_limit() {
    let address = start_rate_limited_server().await;
    let (mut socket, mut bytes) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    let (requests, start) = (
        "GET / HTTP/1.1\r\n\r\n".repeat(2_000),
        std::time::Instant::now(),
    );
    socket.write_all(requests.as_bytes()).await.unwrap();
    socket.readable().await.unwrap();
    timeout(Duration::from_secs(1), socket.read_to_end(&mut bytes))
        .await
        .ok();
    let count = String::from_utf8_lossy(&bytes)
        .matches("HTTP/1.1 429")
        .count();
    let max_count = 101 * (start.elapsed().as_secs() as usize + 2);
    assert!((1..=max_count).contains(&count), "{count}");
}

#[tokio::test]
async fn evict_stream_whose_header_ends_after_the_eviction_of_its_idle_connection() {
    let get_stream =
        async || Body::from_stream(futures_util::stream::pending::<Result<Bytes, Infallible>>());
    let address = start_server(Router::new().route("/", get(get_stream)), 1).await;
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n").await.unwrap();
    let new_request = tokio::spawn(start_request(address, "/"));
    // The eviction starts after 1 s, and then waits `DRAIN_TIMEOUT` for the header.
    tokio::time::sleep(DRAIN_TIMEOUT).await;
    socket.write_all(b"\r\n").await.unwrap();
    let result = timeout(TEST_TIMEOUT, new_request).await;
    assert_eq!(&result.unwrap().unwrap().1, b"200");
}

#[tokio::test]
async fn refuse_header_above_16_kib() {
    let address = start_server(Router::new(), 4).await;
    let mut socket = TcpStream::connect(address).await.unwrap();
    let mut header = b"GET / HTTP/1.1\r\npadding: ".to_vec();
    header.resize(16 * 1024, b'x');
    socket.write_all(&header).await.unwrap();
    let mut status_line = [0; 12];
    let result = timeout(TEST_TIMEOUT, socket.read_exact(&mut status_line)).await;
    result.unwrap().unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 431");
}

/// Connects with small buffers, so that only the server's hold many bytes.
async fn connect_with_small_buffers(address: SocketAddr) -> TcpStream {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    socket.set_send_buffer_size(128 << 10).unwrap();
    socket.connect(address).await.unwrap()
}

#[tokio::test]
async fn leave_few_unread_responses_in_the_kernel() {
    let call_count = Arc::new(Semaphore::new(0));
    let counter = call_count.clone();
    let get_body = async move || {
        counter.add_permits(1);
        vec![0; 8 << 10]
    };
    let address = start_server(Router::new().route("/", get(get_body)), 4).await;
    let mut socket = connect_with_small_buffers(address).await;
    let requests = "GET / HTTP/1.1\r\n\r\n".repeat(500);
    socket.write_all(requests.as_bytes()).await.unwrap();
    socket.readable().await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let response_count = call_count.available_permits();
    assert!(response_count <= 20, "{response_count}");
}

#[tokio::test]
async fn leave_few_unread_requests_in_the_kernel() {
    let router = Router::new()
        .route("/", post(async |_: crate::http::Body| ()))
        .route("/poll", get(std::future::pending::<()>));
    let mut socket = connect_with_small_buffers(start_server(router, 4).await).await;
    let body = "0".repeat(1 << 20);
    let upload = format!("POST / HTTP/1.1\r\ncontent-length: 1048576\r\n\r\n{body}");
    // Fast uploads make the kernel grow the receive buffer.
    let requests = upload.repeat(30) + "GET /poll HTTP/1.1\r\n\r\n";
    socket.write_all(requests.as_bytes()).await.unwrap();
    let mut byte_count = 0;
    while let Ok(result) = timeout(Duration::from_secs(1), socket.write(body.as_bytes())).await {
        byte_count += result.unwrap();
    }
    assert!(byte_count <= 640 << 10, "{byte_count}");
}
