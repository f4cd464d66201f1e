//! A test registry with seven blocks, and its request, title, batch and portfolio proofs.

use vidalia_types::{limits::FORMAT_VERSION, *};
use vidalia_verify::*;

use super::{PERIOD, Registry, compute_head, compute_path};

/// Holds receipt 5, and has receipts 0, 3, 4 and 5 in pledge.
pub const BANK: AccountId = AccountId(7);
const BLOCK_COUNT: u64 = 7;

pub fn get_block_time_ms(height: u64) -> u64 {
    PERIOD.get_end_ms() - 1_000_000 * (BLOCK_COUNT - height) - 100
}

fn hash_values<T: borsh::BorshSerialize>(values: &[T]) -> Vec<Hash> {
    Vec::from_iter(values.iter().map(|value| hash_leaf(&encode(value))))
}

/// Returns the height, signer, operations, outcome and first new receipt of each request.
#[rustfmt::skip]
fn list_requests() -> Vec<(u64, Signer, Vec<Operation>, Outcome, u64)> {
    let at = |id, version| VersionedReceipt { id: ReceiptId(id), version };
    let transfer = |receipt, to| Operation::Transfer { receipt, to: AccountId(to) };
    let pledge = |receipt| Operation::Pledge { receipt, to: BANK };
    let issue = |site, holder, pledgee| Operation::Issue(Box::new(Issuance {
        site: SiteId(site), serial: 0, holder: AccountId(holder), pledgee, commodity: CommodityId(0),
        quantity: 140_000_000, unit: Unit::Centipound, terms: build_terms(2 + site).text,
    }));
    let split = Operation::Split { receipt: at(2, 3), quantities: vec![56_000_000, 84_000_000] };
    let open = Operation::OpenAccount { key: PublicKey([8; 32]), recovery_key: None };
    let (by, committed) = (|id| Signer::Account(AccountId(id)), Outcome::Committed);
    vec![
        (1, by(0), vec![issue(0, 3, None), open, issue(1, 4, Some(BANK))], committed, 2),
        (1, Signer::Operator(OperatorId(2)), vec![Operation::Governance(ByteString(vec![1]))], committed, 0),
        (2, by(0), vec![transfer(at(0, 0), 3)], committed, 0),
        (2, by(3), vec![Operation::After(RequestId([9; 32])), transfer(at(2, 0), 5)], Outcome::VersionConflict, 0),
        (2, by(3), vec![transfer(at(2, 0), 4)], committed, 0),
        (3, by(4), vec![pledge(at(2, 1))], committed, 0),
        (4, by(7), vec![Operation::Release { receipt: at(2, 2) }], committed, 0),
        (4, by(3), vec![pledge(at(0, 1))], committed, 0),
        (5, by(4), vec![split, transfer(at(5, 0), 7), pledge(at(4, 0))], committed, 4),
        (6, by(7), vec![pledge(at(5, 1))], committed, 0),
        // The version of receipt 1 wraps around, as protocol version 1 allowed.
        (7, by(6), vec![transfer(at(1, u32::MAX), 1)], committed, 0),
    ]
}

fn build_terms(index: u32) -> Terms {
    let text = format!(r#"{{"quantity":"25000","receipt_number":"A-{index}","unit":"bu"}}"#);
    Terms {
        index,
        site: SiteId((index == 3).into()),
        serial: 0,
        text: ByteString(text.into_bytes()),
    }
}

fn list_receipts() -> Vec<Receipt> {
    let build_receipt = |id, holder, pledgee, version, terms_index, quantity| Receipt {
        id: ReceiptId(id),
        holder: AccountId(holder),
        pledgee,
        quantity,
        version,
        terms_index,
        site: build_terms(terms_index).site,
        commodity: CommodityId(0),
        unit: Unit::Centipound,
        status: if id == 2 {
            ReceiptStatus::Split
        } else {
            ReceiptStatus::Active
        },
    };
    vec![
        build_receipt(0, 3, Some(BANK), 2, 0, 140_000_000),
        build_receipt(1, 1, None, 0, 1, 140_000_000),
        build_receipt(2, 4, None, 4, 2, 140_000_000),
        build_receipt(3, 4, Some(BANK), 0, 3, 140_000_000),
        build_receipt(4, 4, Some(BANK), 1, 2, 56_000_000),
        build_receipt(5, 7, Some(BANK), 2, 2, 84_000_000),
    ]
}

/// Site 1 is suspended.
fn build_site(id: u32) -> Site {
    Site {
        id: SiteId(id),
        name: ["North Elevator", "South Elevator"][id as usize].to_owned(),
        warehouse: AccountId(0),
        limits: SiteLimits {
            receipt_quota: 9,
            account_quota: 9,
            capacity_tonnes: 9_000,
            is_active: id == 0,
        },
        next_serial: 1,
        receipt_count: 1,
        account_count: 1,
        totals: Vec::new(),
    }
}

pub struct History<'a> {
    registry: &'a Registry,
    pub genesis: Genesis,
    pub requests: Vec<ExecutedRequest>,
    blocks: Vec<BlockRecord>,
    pub state: StateSummary,
}

impl<'a> History<'a> {
    /// `idle_count` empty blocks follow the seven.
    pub fn new(registry: &'a Registry, idle_count: u64) -> Self {
        let genesis = Genesis {
            format_version: 2,
            name: "vectors".to_owned(),
            parameters: Parameters::default(),
            operators: Vec::new(),
            sites: Vec::new(),
            test_state: Some(TestState {
                receipt_count: 2,
                account_count: 8,
                terms_bytes: 0,
                has_incompressible_terms: false,
                active_receipt_count: None,
            }),
        };
        let (registry_id, mut requests) = (genesis.compute_registry_id(), Vec::new());
        let heights = 1..=BLOCK_COUNT + idle_count;
        let blocks =
            Vec::from_iter(heights.map(|height| build_block(&registry_id, height, &mut requests)));
        let state = StateSummary {
            format_version: FORMAT_VERSION,
            registry_id,
            height: Height(blocks.len() as u64),
            timestamp_ms: get_block_time_ms(BLOCK_COUNT),
            receipts: compute_head(&hash_values(&list_receipts())),
            terms: compute_head(&hash_values(&[0, 1, 2, 3].map(build_terms))),
            accounts: compute_head(&[]),
            sites: compute_head(&hash_values(&[0, 1].map(build_site))),
            blocks: compute_head(&hash_values(&blocks)),
            system: compute_head(&[]),
        };
        Self {
            registry,
            genesis,
            requests,
            blocks,
            state,
        }
    }

    pub fn build_entry(&self, index: usize) -> TitleEntry {
        let request = self.requests[index].clone();
        let block_path = compute_path(
            &hash_values(&self.blocks),
            request.block.height.0 as usize - 1,
        );
        TitleEntry {
            request,
            block_path,
        }
    }

    pub fn prove_past_request(&self, index: usize) -> RequestProof {
        let TitleEntry {
            request,
            block_path,
        } = self.build_entry(index);
        let (checkpoint, state) = (
            self.registry.sign_checkpoint(&self.state),
            Box::new(self.state),
        );
        RequestProof {
            format_version: FORMAT_VERSION,
            request,
            anchor: Anchor::BlocksTree {
                checkpoint,
                state,
                block_path,
            },
        }
    }

    pub fn prove_acknowledged_request(&self, index: usize) -> RequestProof {
        let (registry_id, state_root) = (self.state.registry_id, StateRoot([4; 32]));
        let digest = BlockDigest {
            registry_id,
            record: self.requests[index].block,
            state_root,
        };
        let signature = self
            .registry
            .sign_message(ACKNOWLEDGMENT_DST, &digest.build_message());
        RequestProof {
            anchor: Anchor::BlockSignature {
                registry_id,
                state_root,
                signature,
            },
            ..self.prove_past_request(index)
        }
    }

    fn prove_receipt(&self, id: usize) -> ReceiptProof {
        let receipt = list_receipts()[id];
        ReceiptProof {
            format_version: FORMAT_VERSION,
            checkpoint: self.registry.sign_checkpoint(&self.state),
            state: self.state,
            receipt,
            receipt_path: compute_path(&hash_values(&list_receipts()), id),
            terms: build_terms(receipt.terms_index),
            terms_path: compute_path(
                &hash_values(&[0, 1, 2, 3].map(build_terms)),
                receipt.terms_index as usize,
            ),
        }
    }

    /// Returns the title of receipt `id` with the requests at `indexes`.
    pub fn prove_title(&self, id: usize, indexes: &[usize]) -> TitleProof {
        TitleProof {
            format_version: FORMAT_VERSION,
            current: self.prove_receipt(id),
            requests: Vec::from_iter(indexes.iter().map(|index| self.build_entry(*index))),
            test_genesis: TestGenesis::from_genesis(&self.genesis).filter(|_| id < 2),
        }
    }

    pub fn prove_batch(&self, pages: &[&[usize]]) -> BatchProof {
        let (format_version, state) = (FORMAT_VERSION, self.state);
        let checkpoint = self.registry.sign_checkpoint(&state);
        let prove_site = |proof: &ReceiptProof| SiteProof {
            format_version,
            checkpoint,
            state,
            leaf: build_site(proof.receipt.site.0),
            path: compute_path(
                &hash_values(&[0, 1].map(build_site)),
                proof.receipt.site.0 as usize,
            ),
        };
        let pages = Vec::from_iter(pages.iter().map(|ids| {
            let receipts = Vec::from_iter(ids.iter().map(|id| self.prove_receipt(*id)));
            ProofPage::from_proofs(
                &state,
                &receipts,
                &Vec::from_iter(receipts.iter().map(prove_site)),
            )
        }));
        BatchProof {
            format_version,
            checkpoint,
            state,
            pages,
        }
    }

    /// Returns the true counts of `account` with the receipts of `pages`.
    pub fn prove_portfolio(&self, account: AccountId, pages: &[&[usize]]) -> PortfolioProof {
        let counts = [
            [(0, 0), (1, 0), (0, 0), (1, 0), (2, 0), (0, 0)],
            [(0, 0), (1, 4), (0, 0), (0, 0), (0, 0), (0, 0)],
        ];
        let leaves = [0, 1].map(|index| CountsLeaf {
            first_account: AccountId(6 * index),
            counts: counts[index as usize].map(|(held, pledged)| PortfolioCounts { held, pledged }),
        });
        let commitment = CountsCommitment {
            state_root: self.state.compute_root(),
            counts: compute_head(&hash_values(&leaves)),
        };
        let system = [hash_values(&[0u8, 1, 2]), hash_values(&[commitment])].concat();
        let state = StateSummary {
            system: compute_head(&system),
            ..self.state
        };
        let (period, root, index) = (
            PERIOD.get_next(),
            state.compute_root(),
            account.0 as usize / 6,
        );
        let signature = self
            .registry
            .sign_message(CHECKPOINT_DST, &build_checkpoint_message(period, &root));
        let counts = CountsProof {
            format_version: FORMAT_VERSION,
            checkpoint: Checkpoint {
                period,
                root,
                signature,
            },
            state,
            commitment,
            commitment_path: compute_path(&system, 3),
            leaf: leaves[index],
            path: compute_path(&hash_values(&leaves), index),
        };
        PortfolioProof {
            format_version: FORMAT_VERSION,
            account,
            counts,
            receipts: self.prove_batch(pages),
        }
    }
}

/// Returns the record of the block at `height`, and appends its requests to `requests`.
fn build_block(
    registry_id: &RegistryId,
    height: u64,
    requests: &mut Vec<ExecutedRequest>,
) -> BlockRecord {
    let (key, timestamp_ms) = (
        PublicKey([5; 32]),
        get_block_time_ms(height.min(BLOCK_COUNT)),
    );
    let (mut bodies, mut results, expires_at_ms) = (Vec::new(), Vec::new(), timestamp_ms + 1);
    for (_, signer, operations, outcome, first_receipt) in
        list_requests().into_iter().filter(|row| row.0 == height)
    {
        let body = RequestBody {
            format_version: FORMAT_VERSION,
            signer,
            expires_at_ms,
            nonce: 0,
            operations,
        };
        results.push(RequestResult {
            request_id: compute_request_id(registry_id, &key, &encode(&body)),
            expires_at_ms,
            outcome,
            operation_index: 0,
            first_receipt: ReceiptId(first_receipt),
            first_account: AccountId(if first_receipt == 2 { 8 } else { 0 }),
        });
        bodies.push(body);
    }
    let leaves = hash_values(&results);
    let block = BlockRecord {
        height: Height(height),
        timestamp_ms,
        block_hash: BlockHash([2; 32]),
        parent_state_root: StateRoot([3; 32]),
        results: compute_head(&leaves),
    };
    for (index, (body, result)) in bodies.into_iter().zip(results).enumerate() {
        let (path, index) = (compute_path(&leaves, index), index as u64);
        requests.push(ExecutedRequest {
            key,
            body,
            result,
            index,
            path,
            block,
        });
    }
    block
}
