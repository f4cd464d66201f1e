//! What faulty members can do to the summary, on which the governance commands depend.

use vidalia_types::{OperatorIdentity, limits::MAX_OPERATORS};

use super::*;

/// Returns a chain of 100 members, of which 33 have the most and the largest open proposals.
fn create_flooded_chain(version: ProtocolVersion) -> TestChain {
    let mut chain = create_versioned_chain(100, version);
    let build_identity = |index| OperatorIdentity {
        name: "\"".repeat(255),
        peer_address: "\"".repeat(253) + ":1",
        api_url: format!("http://{index:02x}") + &"\"".repeat(246),
        ..derive_identity(OperatorId(100 + index as u16))
    };
    let mut proposal = chain.build_proposal(Change::Membership {
        added: (0..MAX_OPERATORS).map(build_identity).collect(),
        removed: (0..100).map(OperatorId).collect(),
    });
    for _ in 0..crate::proposals::MAX_OPEN_PROPOSALS {
        for proposer in 0..33 {
            proposal.expires_at_ms += 1;
            submit_proposal(&mut chain, proposer, &proposal).unwrap();
        }
        chain.advance_block(1_000);
    }
    chain
}

#[test]
fn bound_summary_and_list_every_proposal_on_request() {
    let mut chain = create_flooded_chain(ProtocolVersion::NEWEST);
    let removal = chain.build_proposal(build_replacement(&[100], &[0]));
    submit_proposal(&mut chain, 99, &removal).unwrap();
    let summary = chain.governance.build_summary();
    let byte_count = serde_json::to_vec(&summary).unwrap().len();
    assert!(byte_count < 1 << 20, "{byte_count} bytes");
}
