use vidalia_governance::testing::derive_genesis;

use super::*;

/// Four members.
struct Network {
    governance: Governance,
    exchanges: [VersionExchange; 4],
    now_ms: u64,
    delivered_count: usize,
    /// Whether members send other messages, such as checkpoint shares, in each interval.
    has_other_traffic: bool,
}

impl Network {
    fn new() -> Self {
        Self {
            governance: Governance::from_genesis(&derive_genesis(4)).unwrap(),
            exchanges: Default::default(),
            now_ms: 0,
            delivered_count: 0,
            has_other_traffic: true,
        }
    }

    fn deliver_report(&mut self, from: OperatorId, to: OperatorId, report: &VersionReport) {
        self.delivered_count += 1;
        let committee = self.governance.get_committee();
        self.exchanges[usize::from(to.0)].handle_report(self.now_ms, committee, from, report);
    }

    /// Runs the members `online` for four report intervals.
    fn run_members(&mut self, online: &[u16]) {
        for _ in 0..4 {
            self.now_ms += REPORT_INTERVAL_MS;
            for &id in online {
                let exchange = &mut self.exchanges[usize::from(id)];
                for &from in online.iter().filter(|_| self.has_other_traffic) {
                    exchange.record_message(self.now_ms, OperatorId(from));
                }
                let committee = self.governance.get_committee();
                for (to, report) in exchange.poll_reports(self.now_ms, committee, OperatorId(id)) {
                    if online.contains(&to.0) {
                        self.deliver_report(OperatorId(id), to, &report);
                    }
                }
            }
        }
    }
}

#[test]
fn list_only_connected_members_that_lack_a_version() {
    let mut network = Network::new();
    let list_members = |network: &Network| {
        (network.exchanges[0].get_status(&network.governance))
            .list_members_without(ProtocolVersion::NEWEST)
    };
    network.run_members(&[0, 1, 2]);
    let report = VersionReport {
        newest_version: ProtocolVersion::V3,
        needs_reply: false,
    };
    for from in [3, 4].map(OperatorId) {
        network.deliver_report(from, OperatorId(0), &report);
    }
    assert_eq!(list_members(&network), [OperatorId(3)]);
    network.run_members(&[0, 1, 2]);
    assert_eq!(list_members(&network), []);
}

#[test]
fn report_every_30_seconds_and_to_restarted_member() {
    const MEMBERS: &[u16] = &[0, 1, 2, 3];
    let mut network = Network::new();
    network.run_members(MEMBERS);
    network.delivered_count = 0;
    // 120 s.
    (0..15).for_each(|_| network.run_members(MEMBERS));
    assert_eq!(network.delivered_count, 4 * 4 * 3);
    network.exchanges[0] = VersionExchange::default();
    network.run_members(MEMBERS);
    for exchange in &network.exchanges {
        assert_eq!(
            exchange.get_status(&network.governance).support[0]
                .operators
                .len(),
            3
        );
    }
}

#[test]
fn keep_reports_of_connected_members_without_other_traffic() {
    let mut network = Network::new();
    network.has_other_traffic = false;
    for _ in 0..15 {
        network.run_members(&[0, 1, 2, 3]);
        for exchange in &network.exchanges {
            assert_eq!(
                exchange.get_status(&network.governance).support[0]
                    .operators
                    .len(),
                3
            );
        }
    }
}
