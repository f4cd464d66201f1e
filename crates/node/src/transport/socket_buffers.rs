//! Limits of the kernel's buffers for one connection. By default it grows each to several MiB.

use std::io;

use socket2::SockRef;
use vidalia_types::Channel;

use super::peers::{Peer, PeerTable};

/// `TCP_NOTSENT_LOWAT`, so that megabytes are not encrypted into a socket that its peer does not read.
const MAX_UNSENT_BYTES: u32 = 128 * 1024;
/// The same for `Bulk`, where a typical response then needs no second wake-up.
const MAX_UNSENT_BULK_BYTES: u32 = 1024 * 1024;
/// `SO_RCVBUF` of all lanes together. The kernel would let each paused lane queue up to 32 MiB.
const LANE_RECEIVE_BUFFER_BYTES: usize = 12 * 1024 * 1024;
/// With fewer peers, a lane needs a larger buffer than the usual `net.core.rmem_max` allows.
const MIN_PEERS_FOR_FIXED_BUFFER: usize = 48;
/// `SO_RCVBUF` of a control connection. The kernel doubles it, to twice its initial size.
const CONTROL_RECEIVE_BUFFER_BYTES: usize = 128 * 1024;
/// `SO_RCVBUF` of each connection of a former member, which is read at 128 KB a second.
const FORMER_RECEIVE_BUFFER_BYTES: usize = 64 * 1024;

/// Returns the `SO_RCVBUF` of `channel` to `peer`, or `None` if the kernel tunes it.
fn compute_receive_buffer(channel: Channel, peer: &Peer, table: &PeerTable) -> Option<usize> {
    let peer_count = table.values().filter(|peer| !peer.is_former).count();
    match channel {
        _ if peer.is_former => Some(FORMER_RECEIVE_BUFFER_BYTES),
        Channel::Control | Channel::ControlCopy => Some(CONTROL_RECEIVE_BUFFER_BYTES),
        Channel::Lane if peer_count >= MIN_PEERS_FOR_FIXED_BUFFER => {
            Some(LANE_RECEIVE_BUFFER_BYTES / peer_count)
        }
        Channel::Lane | Channel::Bulk => None,
    }
}

/// Limits the buffers of `socket`, which carries `channel` to `peer`, an entry of `table`.
pub fn limit_socket_buffers(
    socket: &SockRef<'_>,
    channel: Channel,
    peer: &Peer,
    table: &PeerTable,
) -> io::Result<()> {
    socket.set_tcp_notsent_lowat(match channel {
        Channel::Bulk if !peer.is_former => MAX_UNSENT_BULK_BYTES,
        _ => MAX_UNSENT_BYTES,
    })?;
    compute_receive_buffer(channel, peer, table)
        .map_or(Ok(()), |byte_count| socket.set_recv_buffer_size(byte_count))
}

#[cfg(test)]
mod tests {
    use vidalia_types::{OperatorId, PublicKey};

    use super::*;

    #[test]
    fn keep_receive_buffer_of_lane_despite_former_members() {
        let build_peer = |is_former| Peer {
            address: String::new(),
            alternative_addresses: Vec::new(),
            identity_key: PublicKey([0; 32]),
            is_former,
            is_history_source: false,
        };
        let table = (0..99 + 256).map(|id| (OperatorId(id), build_peer(id >= 99)));
        let actual = compute_receive_buffer(Channel::Lane, &build_peer(false), &table.collect());
        assert_eq!(actual, Some(LANE_RECEIVE_BUFFER_BYTES / 99));
    }
}
