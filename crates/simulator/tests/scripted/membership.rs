//! Committees that grow and shrink.

use vidalia_simulator::{Cluster, Delivery, OperatorSet, Scenario, Setup, Violation};
use vidalia_types::OperatorId;

#[test]
fn sign_after_growing_and_shrinking_with_a_silent_member() -> Result<(), Violation> {
    let scenario = Scenario::new(0, Setup::new(4));
    let mut cluster = Cluster::open(&scenario)?;
    let (observer, silent) = (OperatorId(0), OperatorId(3));
    cluster.set_filter(move |envelope| {
        if envelope.from == silent {
            Delivery::Drop
        } else {
            Delivery::Deliver
        }
    });
    let added = OperatorSet::from([(); 3].map(|()| cluster.create_newcomer()));
    let removed = OperatorSet::from([1, 2, 4].map(OperatorId));
    for (added, removed) in [(added, OperatorSet::new()), (OperatorSet::new(), removed)] {
        cluster.propose_membership(&added, &removed);
        cluster.run_until(60_000, |cluster| cluster.has_switched(observer))?;
        cluster.run_until_checkpoint(&[observer, OperatorId(5)].into(), 5_000)?;
    }
    cluster.check_history()
}
