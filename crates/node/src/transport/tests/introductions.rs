//! What a peer gets that refuses an operator's key.

use super::*;

#[test]
fn introduce_once_and_only_to_a_peer_that_refuses_the_key() {
    let (mut network, proof) = (Network::start(0), vec![7; 500_000]);
    network.endpoints = Vec::from_iter((0..3).map(|id| network.create_endpoint(id)));
    network.endpoints[0].transport.set_introduction(&proof);
    for endpoint in &mut network.endpoints[..2] {
        endpoint.transport.set_peers(network.table.clone());
    }
    let mut received = None;
    network.run_until(|network| {
        received = network.endpoints[2].transport.take_introduction();
        received.is_some()
    });
    assert!(received == Some(proof));
    network.run_for(2 * SETTLING_TIME);
    let endpoints = network.endpoints.iter();
    assert!(
        endpoints
            .map(|endpoint| endpoint.transport.take_introduction())
            .all(|bytes| bytes.is_none())
    );
    network.endpoints[2]
        .transport
        .set_peers(network.table.clone());
    network.check_delivery(0, 2);
}
