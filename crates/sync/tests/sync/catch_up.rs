//! Block catch-up over chains with few certificates, against Byzantine servers.

use std::{collections::BTreeMap, sync::Arc};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vidalia_consensus::CommittedBlock;
use vidalia_governance::testing::derive_genesis;
use vidalia_storage::{BlockLog, MemoryFileSystem, Record};
use vidalia_sync::catch_up::*;
use vidalia_types::*;

const LIMITS: CatchUpLimits = CatchUpLimits {
    min_page_blocks: 3,
    max_page_blocks: 5,
    fetch_window_blocks: 2,
};
const REGISTRY_ID: RegistryId = RegistryId([0; 32]);
const ROUND_TRIP_MS: u64 = 25;
const FAULTY: OperatorId = OperatorId(3);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    Silent,
    /// Sends only the last block of each page.
    ShortPages,
    /// Alters one block of each page.
    AlteredBlocks,
    /// Answers each request for the next page with the end of the chain.
    DistantCertificates,
    /// Answers each request for a named page with the end of the chain.
    OtherPages,
    /// Serves another chain, with valid certificates.
    Fork,
    /// Overwrites bytes of each encoded response.
    MutatedBytes,
}

fn build_committee() -> Committee {
    Committee {
        epoch: Epoch(0),
        members: derive_genesis(4).operators,
    }
}

/// Stands for the signature of the committee of `epoch`.
fn sign_vote(epoch: Epoch, data: VoteData) -> QuorumCertificate {
    let mut votes = Multisignature::default();
    votes.signature.0[..32].copy_from_slice(&hash_value("vote", &(epoch, data)).0);
    QuorumCertificate { data, votes }
}

/// Returns blocks in runs of `run_lengths`, of which only the last block has a certificate. Every
/// `epoch_runs`-th run ends an epoch.
fn build_chain(
    proposer: OperatorId,
    run_lengths: &[u64],
    epoch_runs: usize,
) -> Vec<CommittedBlock> {
    let (mut chain, mut position) = (Vec::new(), ChainPosition::default());
    for (run_index, run_length) in run_lengths.iter().enumerate() {
        for is_last in (1..=*run_length).map(|count| count == *run_length) {
            let mut parent = QuorumCertificate::default();
            parent.data.block_hash = position.block_hash;
            let block = Arc::new(Block {
                epoch: position.epoch,
                round: position.round.get_next(),
                height: position.height.get_next(),
                timestamp_ms: position.timestamp_ms + 1,
                proposer,
                parent,
                is_final: is_last && (run_index + 1) % epoch_runs == 0,
                activates: true,
                batches: Vec::new(),
            });
            let hash = block.compute_hash(&REGISTRY_ID);
            position.advance_to(&block, hash);
            let (id, height) = (block.get_restart_id(), block.height);
            let data = match block.is_final {
                true => vidalia_types::Handover { id, height, hash }.build_vote(),
                false => VoteData {
                    round: block.round.get_next(),
                    parent_round: block.round,
                    parent_hash: hash,
                    ..VoteData::default()
                },
            };
            chain.push(CommittedBlock {
                certificate: is_last.then(|| sign_vote(block.epoch, data)),
                block,
                hash,
                batches: Vec::new(),
            });
        }
    }
    chain
}

/// Returns a server of `chain`, whose last two blocks are not yet in the log.
fn create_server(chain: &[CommittedBlock]) -> CatchUpServer {
    let files = Arc::new(MemoryFileSystem::new());
    let (mut log, _) = BlockLog::open(files.clone(), files, REGISTRY_ID).unwrap();
    let (logged, unlogged) = chain.split_at(chain.len() - 2);
    let records = logged.iter().map(|commit| Record::Committed {
        block: commit.block.clone(),
        batches: Vec::new(),
        certificate: commit.certificate,
    });
    log.append(&Vec::from_iter(records), false).unwrap();
    let mut server = CatchUpServer::new(log.get_reader(), LIMITS);
    unlogged
        .iter()
        .for_each(|commit| server.record_commit(commit));
    server
}

/// Operator 0, which has no block, and three peers, of which `FAULTY` has `fault`.
struct Network {
    client: CatchUpClient,
    chain: Vec<CommittedBlock>,
    servers: BTreeMap<OperatorId, CatchUpServer>,
    fault: Fault,
    rng: ChaCha8Rng,
}

impl Network {
    fn new(run_lengths: &[u64], epoch_runs: usize, fault: Fault, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let build_server = |peer| {
            let proposer = OperatorId((peer == FAULTY && fault == Fault::Fork).into());
            (
                peer,
                create_server(&build_chain(proposer, run_lengths, epoch_runs)),
            )
        };
        Self {
            client: CatchUpClient::new(
                REGISTRY_ID,
                LIMITS,
                &build_committee(),
                OperatorId(0),
                rng.random(),
            ),
            chain: build_chain(OperatorId(0), run_lengths, epoch_runs),
            servers: [1, 2, 3].map(OperatorId).map(build_server).into(),
            fault,
            rng,
        }
    }

    fn answer_request(&mut self, peer: OperatorId, mut request: Request) -> Option<Message> {
        let fault = if peer == FAULTY {
            self.fault
        } else {
            Fault::None
        };
        if let (
            Fault::DistantCertificates,
            Request::Blocks {
                first, last: None, ..
            },
        ) = (fault, &mut request)
        {
            *first = Height(self.chain.len() as u64 - LIMITS.max_page_blocks + 1);
        }
        let mut expected_last = None;
        if let (
            Fault::OtherPages,
            Request::Blocks {
                last: Some(last), ..
            },
        ) = (fault, &mut request)
        {
            expected_last = Some(std::mem::replace(last, Height(self.chain.len() as u64)));
        }
        let job = self.servers[&peer].build_job(Queue::Transfer, request);
        let (mut reply, _) = job.run().unwrap();
        let Message::Blocks { page, last } = &mut reply else {
            panic!("expected blocks, got {reply:?}")
        };
        assert!((1..=LIMITS.max_page_blocks).contains(&(page.blocks.len() as u64)));
        match fault {
            Fault::Silent => return None,
            Fault::ShortPages => drop(page.blocks.drain(..page.blocks.len() - 1)),
            Fault::AlteredBlocks => {
                let index = self.rng.random_range(0..page.blocks.len());
                Arc::make_mut(&mut page.blocks[index]).timestamp_ms += 1;
            }
            Fault::MutatedBytes => {
                let mut bytes = encode(&reply);
                let offset = self.rng.random_range(0..bytes.len());
                bytes[offset..]
                    .iter_mut()
                    .take(8)
                    .for_each(|byte| *byte = u8::MAX);
                return decode(&bytes).ok();
            }
            Fault::OtherPages => *last = expected_last,
            Fault::None | Fault::DistantCertificates | Fault::Fork => {}
        }
        Some(reply)
    }

    /// Fetches the chain, checks each page against it, and returns the duration.
    fn fetch_chain(mut self) -> u64 {
        let (mut position, mut now_ms) = (ChainPosition::default(), 0);
        let last_height = Height(self.chain.len() as u64);
        while position.height < last_height {
            assert!(
                now_ms < 600_000,
                "{:?}: stuck at {}",
                self.fault,
                position.height
            );
            for peer in self.servers.keys() {
                self.client.record_claim(now_ms, *peer, last_height);
            }
            let requests = self.client.poll_block_requests(now_ms, position.height);
            now_ms += ROUND_TRIP_MS;
            for (peer, request) in requests {
                let Some(Message::Blocks { last, page }) = self.answer_request(peer, request)
                else {
                    continue;
                };
                let verify =
                    |actual: &QuorumCertificate| *actual == sign_vote(position.epoch, actual.data);
                if let Some(page) =
                    (self.client).handle_page(now_ms, (peer, last), *page, position.height, verify)
                {
                    self.commit_page(&mut position, page);
                }
            }
        }
        now_ms
    }

    fn commit_page(&self, position: &mut ChainPosition, mut page: VerifiedPage) {
        let epoch = position.epoch;
        page.blocks
            .retain(|(_, block)| block.height > position.height);
        for (hash, block) in page.blocks {
            let expected = &self.chain[position.height.0 as usize];
            assert_eq!(
                (hash, &block, block.epoch),
                (expected.hash, &expected.block, epoch)
            );
            position.advance_to(&block, hash);
        }
        let expected = self.chain[position.height.0 as usize - 1].certificate;
        assert_eq!(page.certificate, expected, "{:?}", self.fault);
    }
}

#[test]
fn fetch_runs_of_any_length_across_epochs() {
    let faults = [
        Fault::None,
        Fault::Silent,
        Fault::ShortPages,
        Fault::AlteredBlocks,
        Fault::DistantCertificates,
        Fault::MutatedBytes,
    ];
    for (fault, seed) in faults.into_iter().cycle().zip(0..120) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let run_lengths = [(); 30].map(|()| rng.random_range(1..=6_u64).pow(2));
        let epoch_runs = rng.random_range(1..40);
        let [honest_ms, actual_ms] = [Fault::None, fault]
            .map(|fault| Network::new(&run_lengths, epoch_runs, fault, seed).fetch_chain());
        assert!(
            actual_ms <= honest_ms * 3 / 2,
            "seed {seed}, {fault:?}: {actual_ms} ms against {honest_ms} ms"
        );
    }
}

#[test]
fn fetch_run_with_more_pages_than_the_client_keeps_anchors() {
    const PAGE_COUNT: u64 = 3_000;
    let run_length = PAGE_COUNT * LIMITS.max_page_blocks;
    let duration_ms = Network::new(&[run_length], 2, Fault::Silent, 0).fetch_chain();
    assert!(
        duration_ms <= 4 * PAGE_COUNT * ROUND_TRIP_MS,
        "{duration_ms} ms"
    );
}

#[test]
fn avoid_peer_that_answers_with_another_valid_page() {
    let [honest_ms, actual_ms] = [Fault::None, Fault::OtherPages]
        .map(|fault| Network::new(&[100 * LIMITS.max_page_blocks], 2, fault, 0).fetch_chain());
    assert!(
        actual_ms <= honest_ms + 2 * ROUND_TRIP_MS,
        "{actual_ms} ms against {honest_ms} ms"
    );
}

#[test]
fn refuse_certified_fork_below_required_block() {
    for seed in 0..20 {
        let mut network = Network::new(&[1; 40], 7, Fault::Fork, seed);
        let last = network.chain.last().unwrap();
        network.client.set_min_id(None);
        network.client.require_block(last.block.height, last.hash);
        network.fetch_chain();
    }
}

#[test]
fn count_only_members_toward_the_honest_height() {
    let mut client = CatchUpClient::new(
        REGISTRY_ID,
        LIMITS,
        &build_committee(),
        OperatorId(0),
        [0; 32],
    );
    for (peer, height) in [(1, 7), (3, u64::MAX), (4, u64::MAX), (5, u64::MAX)] {
        client.record_claim(0, OperatorId(peer), Height(height));
    }
    assert_eq!(client.get_claims().find_honest_height(0), Height(7));
}

#[test]
fn end_page_at_restart_block_only_if_no_later_block_has_a_certificate() {
    for (run_lengths, expected) in [(&[3][..], 3), (&[3, 1, 1], 4), (&[3, 4], 7)] {
        let mut chain = build_chain(OperatorId(0), run_lengths, usize::MAX);
        let document = RestartDocument {
            number: 1,
            ..RestartDocument::default()
        };
        Arc::make_mut(&mut chain[2].block).round = document.build_block().round;
        let request = Request::Blocks {
            first: Height(1),
            last: None,
            min_id: RestartId::default(),
        };
        let job = create_server(&chain).build_job(Queue::Transfer, request);
        let (Message::Blocks { page, .. }, _) = job.run().unwrap() else {
            panic!("expected a page");
        };
        assert_eq!(page.blocks.last().unwrap().height, Height(expected));
    }
}
