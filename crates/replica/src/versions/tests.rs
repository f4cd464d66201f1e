use vidalia_governance::testing::{TestChain, derive_genesis, derive_identity_key};
use vidalia_types::{Operation, RawRequest, RequestBody, decode};

use super::*;

/// Four members of a registry of version 1.
struct Network {
    chain: TestChain,
    exchanges: Vec<VersionExchange>,
    now: Now,
    delivered_count: usize,
    /// Whether members send other messages, such as checkpoint shares, in each interval.
    has_other_traffic: bool,
}

fn create_exchange(chain: &TestChain, id: u16) -> VersionExchange {
    let (operator, governance) = (OperatorId(id), Arc::new(chain.governance.clone()));
    VersionExchange::new(operator, derive_identity_key(operator), governance)
}

impl Network {
    fn new() -> Self {
        let chain = TestChain::new(&derive_genesis(4).with_protocol_version(ProtocolVersion::V1));
        Self {
            exchanges: (0..4).map(|id| create_exchange(&chain, id)).collect(),
            chain,
            delivered_count: 0,
            has_other_traffic: true,
            now: Now {
                monotonic_ms: 0,
                unix_ms: 0,
            },
        }
    }

    fn sign_approval(&self, id: u16) -> VersionApproval {
        let statement = self.chain.governance.build_activation_statement().unwrap();
        let operator = OperatorId(id);
        let signature = statement.sign_with(&derive_identity_key(operator));
        VersionApproval {
            operator,
            signature,
        }
    }

    fn approve_version(&mut self, id: u16) {
        let approval = self.sign_approval(id);
        assert!(self.exchanges[usize::from(id)].add_approval(&approval));
    }

    /// Runs the members `online` for four report intervals, and executes what they submit.
    fn run_members(&mut self, online: &[u16]) {
        for _ in 0..4 {
            self.now.monotonic_ms += REPORT_INTERVAL_MS;
            let governance = Arc::new(self.chain.governance.clone());
            for &id in online {
                for &from in online.iter().filter(|_| self.has_other_traffic) {
                    self.exchanges[usize::from(id)]
                        .record_message(self.now.monotonic_ms, OperatorId(from));
                }
                for action in self.exchanges[usize::from(id)].poll_actions(self.now, &governance) {
                    match action {
                        VersionAction::Send(to, report) if online.contains(&to.0) => {
                            self.delivered_count += 1;
                            self.exchanges[usize::from(to.0)].handle_report(
                                self.now.monotonic_ms,
                                OperatorId(id),
                                &report,
                            );
                        }
                        VersionAction::Send(..) => {}
                        VersionAction::Submit(request) => self.execute_request(id, &request),
                    }
                }
            }
            self.chain.advance_block(REPORT_INTERVAL_MS);
        }
    }

    fn execute_request(&mut self, signer: u16, request: &[u8]) {
        let request = RawRequest::parse(request).unwrap();
        let body: RequestBody = decode(request.get_body()).unwrap();
        let [Operation::Governance(payload)] = body.operations.as_slice() else {
            panic!("expected one governance operation, got {body:?}");
        };
        // A block checks the activation of its proposer.
        self.chain.block.proposer = OperatorId(signer);
        let is_first = self.chain.governance.build_activation_statement().is_some();
        let result =
            (self.chain).apply_payload(OperatorId(signer), &request.get_public_key(), &payload.0);
        assert_eq!(result.is_ok(), is_first);
    }

    fn get_progress(&self, index: usize) -> (u8, Vec<u16>) {
        let status = self.exchanges[index].get_status();
        (
            status.version.0,
            status.approvers.iter().map(|id| id.0).collect(),
        )
    }
}

#[test]
fn activate_with_quorum_across_restart_and_new_epoch() {
    let mut network = Network::new();
    network.approve_version(0);
    network.approve_version(1);
    network.run_members(&[0, 1, 2]);
    network.exchanges[0] = create_exchange(&network.chain, 0);
    network.run_members(&[0, 1, 2]);
    network.chain.complete_fake_ceremony();
    network.run_members(&[0, 1, 2]);
    assert_eq!(network.get_progress(2), (1, vec![0, 1]));

    network.approve_version(2);
    network.run_members(&[0, 1, 2]);
    assert_eq!(network.get_progress(0), (2, vec![]));
}

#[test]
fn ignore_approvals_of_outsiders_other_signers_and_other_epochs() {
    let mut network = Network::new();
    let outdated = network.sign_approval(1);
    network.chain.complete_fake_ceremony();
    let misattributed = VersionApproval {
        operator: OperatorId(2),
        ..network.sign_approval(3)
    };
    for approval in [
        outdated,
        misattributed,
        network.sign_approval(4),
        network.sign_approval(3),
    ] {
        network.run_members(&[0]);
        let report = VersionReport {
            newest_version: ProtocolVersion::NEWEST,
            epoch: Epoch(1),
            approvers: u128::MAX,
            approvals: vec![approval],
            needs_reply: false,
        };
        network.exchanges[0].handle_report(network.now.monotonic_ms, OperatorId(3), &report);
    }
    assert_eq!(network.get_progress(0), (1, vec![3]));
}

#[test]
fn list_only_connected_members_that_lack_a_version() {
    let mut network = Network::new();
    let list_members = |network: &Network| {
        (network.exchanges[0].get_status()).list_members_without(ProtocolVersion::V2)
    };
    network.run_members(&[0, 1, 2]);
    let report = VersionReport {
        newest_version: ProtocolVersion::V1,
        epoch: Epoch(0),
        approvers: 0,
        approvals: Vec::new(),
        needs_reply: false,
    };
    for from in [3, 4].map(OperatorId) {
        network.exchanges[0].handle_report(network.now.monotonic_ms, from, &report);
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
    network.exchanges[0] = create_exchange(&network.chain, 0);
    network.run_members(MEMBERS);
    for exchange in &network.exchanges {
        assert_eq!(exchange.get_status().support[0].operators.len(), 3);
    }
}

#[test]
fn keep_reports_of_connected_members_without_other_traffic() {
    let mut network = Network::new();
    network.has_other_traffic = false;
    for _ in 0..15 {
        network.run_members(&[0, 1, 2, 3]);
        for exchange in &network.exchanges {
            assert_eq!(exchange.get_status().support[0].operators.len(), 3);
        }
    }
}
