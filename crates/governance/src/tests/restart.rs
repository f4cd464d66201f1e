use vidalia_types::{Period, RestartDocument};

use super::*;
use crate::Governance;

const DAY_MS: u64 = 86_400_000;

#[test]
fn move_timers_back_and_activate_version_2_at_a_reset_of_block_time() {
    let mut chain = create_versioned_chain(4, ProtocolVersion::V1);
    let future_period = Period::from_timestamp(chain.block.timestamp_ms);
    let document = RestartDocument {
        epoch: get_epoch(&chain),
        number: 1,
        timestamp_ms: chain.block.timestamp_ms - 365 * DAY_MS,
        excluded_periods: future_period..future_period.get_next(),
        ..RestartDocument::default()
    };
    chain.block = document.build_block();
    chain.advance_block(1);
    assert_eq!(chain.governance.get_rules().version, ProtocolVersion::V2);
    register_key(&mut chain, 0, 2).unwrap();
    finish_block_after(&mut chain, Parameters::default().refresh_interval_ms);
    assert!(chain.governance.get_running_ceremony().is_some());

    let genesis = derive_genesis(4).with_protocol_version(ProtocolVersion::V1);
    let restored = Governance::from_leaves(&genesis, &chain.governance.to_leaves()).unwrap();
    assert_eq!(
        restored.get_exclusions().0,
        Vec::from_iter(document.build_block().find_exclusion())
    );
}
