//! The leader timeout grows until the honest members alone commit on a slow network.

use vidalia_simulator::{Cluster, Delivery, OperatorSet, Scenario, Setup, Violation};
use vidalia_types::OperatorId;

fn sign_with_delay(operator_count: u16, delay_ms: u64) -> Result<(), Violation> {
    let mut scenario = Scenario::new(0, Setup::new(operator_count));
    scenario.load_ms = 0;
    let mut cluster = Cluster::open(&scenario)?;
    let quorum = operator_count - (operator_count - 1) / 3;
    (quorum..operator_count).for_each(|id| cluster.stop_operator(OperatorId(id)));
    cluster.set_filter(move |_| Delivery::Delay { delay_ms });
    let running = OperatorSet::from_iter((0..quorum).map(OperatorId));
    cluster.run_until_checkpoint(&running, 120_000)
}

#[test]
fn sign_with_exactly_a_quorum_at_every_constant_delay() {
    let cases = [4, 7].into_iter().flat_map(|operator_count| {
        let delays_ms = (100..=1_000).step_by(50);
        delays_ms.map(move |delay_ms| (operator_count, delay_ms))
    });
    let failed_cases = Vec::from_iter(
        cases.filter(|&(count, delay_ms)| sign_with_delay(count, delay_ms).is_err()),
    );
    assert_eq!(failed_cases, []);
}
