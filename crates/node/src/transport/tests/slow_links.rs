//! Links with long round trips or a full queue.

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, tcp},
};

use super::*;
use crate::transport::connection::Connection;

/// Copies from `reader` to `writer`, and waits for `delay` before each read.
async fn copy_with_delay(
    mut reader: tcp::OwnedReadHalf,
    mut writer: tcp::OwnedWriteHalf,
    delay: Duration,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 * 1024];
    while reader.peek(&mut buffer).await? > 0 {
        tokio::time::sleep(delay).await;
        let byte_count = reader.read(&mut buffer).await?;
        writer.write_all(&buffer[..byte_count]).await?;
    }
    Ok(())
}

#[test]
fn finish_handshake_with_one_way_delay_of_1300_ms() {
    let (mut network, _socket) = start_alone(1);
    let proxy = (network.runtime.block_on(TcpListener::bind("127.0.0.1:0"))).unwrap();
    let address = std::mem::replace(
        &mut network.table.get_mut(&OperatorId(0)).unwrap().address,
        proxy.local_addr().unwrap().to_string(),
    );
    network.runtime.spawn(async move {
        let dialer = proxy.accept().await?.0.into_split();
        let listener = TcpStream::connect(address).await?.into_split();
        let delay = Duration::from_millis(1_300);
        tokio::try_join!(
            copy_with_delay(dialer.0, listener.1, delay),
            copy_with_delay(listener.0, dialer.1, delay),
        )
    });
    (network.dial_directly(1, REGISTRY_ID, Channel::Control)).unwrap();
}

#[test]
fn give_only_control_connections_a_higher_priority() {
    let (network, _socket) = start_alone(1);
    let poll = mio::Poll::new().unwrap();
    let priorities = Channel::ALL.map(|channel| {
        let session = network.dial_directly(1, REGISTRY_ID, channel).unwrap();
        let socket = session.socket.try_clone().unwrap();
        Connection::register_session(session, poll.registry(), mio::Token(0), Instant::now())
            .unwrap();
        socket2::SockRef::from(&socket).priority().unwrap()
    });
    assert_eq!(priorities, [6, 0, 0, 6]);
}
