//! The encoding of every peer message, operation and binary HTTP body. Fields of one type have
//! distinct values in each sample, so that exchanging two of them changes the bytes.

use std::{fmt::Debug, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_checkpoint::{self as signing, GroupSignature, Share, SignatureRequest, Subject};
use vidalia_consensus::{
    self as consensus, BatchQuery, Body, ForkEvidence, Opening, ProbeReply, Progress,
};
use vidalia_governance::{CeremonyId, Change, GovernanceOperation, Proposal};
use vidalia_ledger::{ChunkId, Section};
use vidalia_replica::Message;
use vidalia_sync::{self as sync, Item, Offer, ProbeMessage, ProbeNonce, catch_up};
use vidalia_types::{api::*, queries::SerialRange, *};

use super::{check_samples, files::read_document};

type Samples = Vec<(String, Vec<u8>)>;

const SIGNATURE: BlsSignature = BlsSignature([1; 48]);
const ROOT: StateRoot = StateRoot([2; 32]);
const HASH: Hash = Hash([3; 32]);
const EPOCH: Epoch = Epoch(4);
const VIEW: View = View(5);
const HEIGHT: Height = Height(6);
const PERIOD: Period = Period(7);
const OPERATOR: OperatorId = OperatorId(8);
const CHECKPOINT: Checkpoint = Checkpoint {
    period: PERIOD,
    root: ROOT,
    signature: SIGNATURE,
};
const VOTES: Multisignature = Multisignature {
    signers: 9,
    signature: SIGNATURE,
};
const COMPLAINTS: ComplaintCertificate = ComplaintCertificate {
    view: VIEW,
    complaints: VOTES,
};
const VOTE: VoteData = VoteData {
    round: Round {
        view: VIEW,
        index: 10,
    },
    height: HEIGHT,
    block_hash: BlockHash([11; 32]),
    parent_round: Round {
        view: VIEW,
        index: 12,
    },
    parent_hash: BlockHash([13; 32]),
};
const CERTIFICATE: QuorumCertificate = QuorumCertificate {
    data: VOTE,
    votes: VOTES,
};
const DIGEST: BatchDigest = BatchDigest([14; 32]);
const HEADER: BatchHeader = BatchHeader {
    epoch: EPOCH,
    lane: OPERATOR,
    sequence: 15,
    payload_hash: HASH,
};

/// Encodes each of `values` under the label `group.NAME`, and checks that it decodes again.
fn encode_values<T: BorshSerialize + BorshDeserialize + Debug>(
    group: &str,
    values: &[T],
) -> Samples {
    let encode_value = |value| {
        let (text, bytes) = (format!("{value:?}"), encode(value));
        assert_eq!(format!("{:?}", decode::<T>(&bytes).unwrap()), text);
        (
            format!("{group}.{}", text.split(['(', ' ']).next().unwrap()),
            bytes,
        )
    };
    values.iter().map(encode_value).collect()
}

/// Encodes every variant of `T`, an enum without fields.
fn encode_tags<T: BorshSerialize + BorshDeserialize + Debug>(group: &str) -> Samples {
    let values = (0..=u8::MAX).filter_map(|tag| decode::<T>(&[tag]).ok());
    encode_values(group, &Vec::from_iter(values))
}

fn build_batch() -> Batch {
    Batch {
        header: HEADER,
        signature: Signature([16; 64]),
        payload: vec![17],
    }
}

fn build_block() -> Arc<Block> {
    Arc::new(Block {
        epoch: EPOCH,
        round: VOTE.round,
        height: HEIGHT,
        timestamp_ms: 18,
        proposer: OPERATOR,
        parent: CERTIFICATE,
        is_final: true,
        activates: false,
        batches: vec![BatchReference {
            lane: OPERATOR,
            digest: DIGEST,
        }],
    })
}

fn encode_consensus_messages() -> Samples {
    let (view, signature, nonce) = (VIEW, SIGNATURE, 19);
    let progress = Progress {
        view,
        committed_height: HEIGHT,
        is_voting: true,
        work_delay_ms: 26,
        is_saturated: false,
        held_sequences: vec![20],
        sent_ms: 21,
        echoes_ms: vec![Some(22), None],
    };
    let bodies = [
        Body::Batch(build_batch()),
        Body::BatchRequest(vec![BatchQuery {
            lane: OPERATOR,
            sequence: 21,
            digest: Some(DIGEST),
        }]),
        Body::ForkEvidence(Box::new(ForkEvidence(
            [22, 23].map(|byte| (HEADER, Signature([byte; 64]))),
        ))),
        Body::Progress(progress.clone()),
        Body::Proposal(consensus::Proposal {
            abbreviation: None,
            block: build_block(),
            opening: Some(Box::new(Opening {
                view_certificate: COMPLAINTS,
                new_views: VOTES,
            })),
            needs_report: true,
        }),
        Body::Vote {
            data: VOTE,
            signature,
        },
        Body::Certificate(CERTIFICATE),
        Body::Complaint { view, signature },
        Body::ViewCertificate(COMPLAINTS),
        Body::NewView {
            view,
            signature,
            highest: Box::new(CERTIFICATE),
        },
        Body::BlockRequest(VOTE.block_hash),
        Body::Block(build_block()),
        Body::ProbeRequest { nonce },
        Body::ProbeReply(Box::new(ProbeReply {
            nonce,
            is_authoritative: true,
            view_certificate: COMPLAINTS,
            highest: CERTIFICATE,
            last_certificate: Some(CERTIFICATE),
            last_vote: Some((VOTE, signature)),
        })),
        Body::Report(progress),
        Body::ComplaintNotice(View(3)),
        Body::Handover {
            data: VOTE,
            signature,
        },
        Body::BatchWait {
            round: VOTE.round,
            wait_ms: 27,
        },
    ];
    encode_values("consensus", &bodies)
}

fn encode_signing_messages() -> Samples {
    let statements = [
        signing::Statement::Checkpoint {
            period: PERIOD,
            root: ROOT,
        },
        signing::Statement::Block(read_document::<Acknowledgment>("acknowledgment.json").block),
    ];
    let signatures = statements.map(|statement| GroupSignature {
        statement,
        signature: SIGNATURE,
    });
    let messages = [
        signing::Message::Shares(vec![Share {
            epoch: EPOCH,
            subject: Subject::Period(PERIOD),
            root: ROOT,
            signature: SIGNATURE,
            proof: Some(vidalia_crypto::ShareProof {
                challenge: [26; 6],
                response: [27; 32],
            }),
        }]),
        signing::Message::Signatures(signatures.into()),
        signing::Message::Requests(vec![SignatureRequest {
            epoch: EPOCH,
            subject: Subject::Height(HEIGHT),
            held_shares: 25,
        }]),
    ];
    encode_values("signing", &messages)
}

fn list_sync_items(height: Height, end: Height) -> [Item; 16] {
    [
        Item::Manifest(ROOT),
        Item::Terms { start: 27, end: 28 },
        Item::Chunk(ChunkId {
            section: Section::Receipts,
            index: 29,
            item_count: 30,
            hash: HASH,
        }),
        Item::History { start: height, end },
        Item::ExecutionHashes { start: height, end },
        Item::Checkpoints {
            start: CHECKPOINT.period,
            end: CHECKPOINT.period.get_next(),
        },
        Item::HistoryStart(end),
        Item::RetainedHeights(end),
        Item::RetainedPeriods(CHECKPOINT.period),
        Item::RetainedSignatures(end),
        Item::SignedState(end),
        Item::StateClaim(end),
        Item::HistoryEnd(end),
        Item::RecordProof { height, last: end },
        Item::TermsRoots {
            root: ROOT,
            page_index: 31,
        },
        Item::RetiredPages(32),
    ]
}

fn encode_recovery_messages() -> Samples {
    let (height, end) = (HEIGHT, Height(26));
    let items = list_sync_items(height, end);
    let sync_messages = [
        sync::Message::ListOffers,
        sync::Message::Offers(vec![Offer {
            checkpoint: Some(CHECKPOINT),
            summary: read_document::<ReceiptProof>("receipt-proof.json").state,
        }]),
        sync::Message::Request(items[1]),
        sync::Message::Response {
            item: items[1],
            bytes: Some(vec![31]),
        },
        sync::Message::ListPeers(vec![OperatorId(3)]),
        sync::Message::Peers(Vec::new()),
        sync::Message::OfferHistory,
        sync::Message::LimitNextPage(32),
        sync::Message::StoreSignatures {
            end,
            slots: vec![vidalia_storage::SignatureSlot {
                height,
                bytes: [33; _],
            }],
        },
        sync::Message::ListSmallerOffers(end),
    ];
    let history_messages = [
        catch_up::Message::Request(catch_up::Request::Blocks {
            first: height,
            last: Some(end),
            min_id: RestartId::from_epoch_end(EPOCH),
        }),
        catch_up::Message::Blocks {
            last: Some(end),
            page: Box::new(catch_up::BlockPage {
                blocks: vec![build_block()],
                certificate: Some(CERTIFICATE),
            }),
        },
        catch_up::Message::Committed(height),
        catch_up::Message::Request(catch_up::Request::Batches {
            height,
            indices: vec![32],
        }),
        catch_up::Message::Batches {
            height,
            batches: vec![build_batch()],
        },
    ];
    [
        encode_values("sync_item", &items),
        encode_values("sync", &sync_messages),
        encode_values("history", &history_messages),
    ]
    .concat()
}

fn encode_probe_messages() -> Samples {
    let nonce = ProbeNonce {
        process_id: 34,
        sent_ms: 35,
    };
    let report = vidalia_replica::ChainReport {
        reached_id: RestartId::from_epoch(EPOCH),
        endorsed_id: RestartId::from_epoch_end(EPOCH),
        committed_hash: VOTE.block_hash,
    };
    let ReceiptProof {
        checkpoint, state, ..
    } = read_document("receipt-proof.json");
    let proof = signed_history::CommitteeProof {
        governance: LeafProof {
            format_version: 1,
            checkpoint,
            state,
            leaf: state.system,
            path: vec![Hash([36; 32])],
        },
        leaf: ByteString(vec![37]),
        path: Vec::new(),
    };
    let ceremony = CeremonyId {
        epoch: EPOCH,
        attempt: 38,
    };
    let messages = [
        ProbeMessage::Request(nonce),
        ProbeMessage::Reply {
            nonce,
            epoch: EPOCH,
            report,
        },
        ProbeMessage::CommitteeRequest,
        ProbeMessage::Committee(proof.into()),
        ProbeMessage::ShareRequest(nonce, ceremony),
        ProbeMessage::ShareReply(nonce, ceremony),
    ];
    encode_values("ancestry", &messages)
}

#[test]
fn encode_expected_peer_messages() {
    let witness_request = vidalia_replica::WitnessRequest {
        nonce: 1,
        epoch: EPOCH,
        uptime_ms: 2,
    };
    let envelopes = [
        Message::Consensus(consensus::Message {
            epoch: EPOCH,
            body: Body::BlockRequest(VOTE.block_hash),
        }),
        Message::Signing(signing::Message::Shares(Vec::new())),
        Message::Sync(sync::Message::ListOffers),
        Message::CatchUp(catch_up::Message::Committed(HEIGHT)),
        Message::Forward(vec![33]),
        Message::Time(vidalia_replica::TimeMessage::Report {
            sent_ms: 1,
            unix_ms: 2,
        }),
        Message::WitnessRequest(witness_request),
        Message::WitnessReply(Box::new(vidalia_replica::WitnessReply {
            request: witness_request,
            answer: vidalia_replica::WitnessAnswer {
                is_confirming: true,
                signed_block: Default::default(),
            },
            unix_ms: 3,
            view_certificate: Default::default(),
            highest: Default::default(),
        })),
        Message::Versions(vidalia_replica::VersionReport {
            newest_version: vidalia_types::ProtocolVersion::V2,
            needs_reply: true,
        }),
        Message::Ancestry(ProbeMessage::CommitteeRequest),
    ];
    let statements = [
        consensus::Statement::Vote(VOTE),
        consensus::Statement::Complaint(VIEW),
        consensus::Statement::NewView(VIEW),
    ];
    let samples = [
        encode_tags::<Channel>("channel"),
        encode_tags::<Section>("section"),
        encode_values("envelope", &envelopes),
        encode_values("statement", &statements),
        encode_consensus_messages(),
        encode_signing_messages(),
        encode_recovery_messages(),
        encode_probe_messages(),
    ];
    check_samples("peer-messages.txt", &samples.concat());
}

/// The shared test vectors and the recorded log have the operations of accounts.
#[test]
fn encode_expected_governance_operations() {
    let (epoch, ceremony) = (
        EPOCH,
        CeremonyId {
            epoch: EPOCH,
            attempt: 34,
        },
    );
    let operations = [
        GovernanceOperation::Propose(Proposal {
            change: Change::Refresh,
            expires_at_ms: 35,
            binding: None,
        }),
        GovernanceOperation::Approve(HASH),
        GovernanceOperation::RegisterKey {
            epoch,
            previous: EncryptionKey([36; 128]),
            key: EncryptionKey([37; 128]),
        },
        GovernanceOperation::RequestReshare { epoch },
        GovernanceOperation::Deal {
            ceremony,
            dealing: vec![38],
        },
        GovernanceOperation::ApproveDealings {
            ceremony,
            dealings: vec![(OPERATOR, HASH)],
        },
        GovernanceOperation::ReportReady {
            ceremony,
            sharing: PublicSharing {
                group_key: BlsPublicKey([39; 96]),
                public_shares: vec![BlsPublicKey([40; 96])],
            },
        },
        GovernanceOperation::ReseedLeaders(CHECKPOINT),
        GovernanceOperation::Activate(vidalia_governance::Activation {
            signatures: vec![(OPERATOR, Signature([50; 64]))],
        }),
    ];
    let mut body = operations[1].build_request_body(OPERATOR, 41);
    body.operations.push(Operation::After(RequestId([42; 32])));
    let samples = [
        encode_values("request", &[body]),
        encode_values("governance", &operations),
        encode_changes(),
        encode_values(
            "bound_proposal",
            &[
                GovernanceOperation::Propose(Proposal::new(
                    Change::Refresh,
                    48,
                    Some(HASH),
                    vec![Signature([49; 64])],
                )),
                GovernanceOperation::Withdraw(HASH),
            ],
        ),
        encode_values(
            "version_5",
            &[GovernanceOperation::WithdrawReport(ceremony)],
        ),
    ];
    check_samples("governance-operations.txt", &samples.concat());
}

fn encode_changes() -> Samples {
    let limits = SiteLimits {
        receipt_quota: 43,
        account_quota: 44,
        capacity_tonnes: 45,
        is_active: true,
    };
    let changes = [
        Change::Membership {
            added: vec![read_document("registry/operator-0/identity.json")],
            removed: vec![OPERATOR],
        },
        Change::Address {
            operator: OPERATOR,
            peer_address: "peer".to_owned(),
            api_url: "api".to_owned(),
        },
        Change::AddSite(SiteDefinition {
            name: "site".to_owned(),
            warehouse_key: PublicKey([46; 32]),
            recovery_key: None,
            limits,
        }),
        Change::SiteLimits {
            site: SiteId(47),
            limits,
        },
        Change::Refresh,
    ];
    encode_values("change", &changes)
}

#[test]
fn encode_expected_http_bodies() {
    let proof: ReceiptProof = read_document("receipt-proof.json");
    let results = vec![
        RequestStatus::Acknowledged {
            acknowledgment: read_document("acknowledgment.json"),
        },
        RequestStatus::Pending {
            request_id: RequestId([48; 32]),
        },
        RequestStatus::Refused {
            error: ErrorResponse::new(ErrorCode::Overloaded, "message"),
        },
    ];
    let (ids, receipts) = (vec![proof.receipt.id], vec![Some(proof.receipt), None]);
    let proofs = vec![proof];
    let serials = SerialRange {
        first_serial: 49,
        count: 50,
    };
    let samples = [
        encode_tags::<ErrorCode>("error"),
        encode_tags::<Outcome>("outcome"),
        encode_tags::<ReceiptStatus>("status"),
        encode_tags::<Unit>("unit"),
        encode_values("body", &[ReceiptsRequest { receipts: ids }]),
        encode_values("body", &[ReceiptsResponse { receipts }]),
        encode_values("body", &[ProofsResponse { proofs }]),
        encode_values("body", &[BatchResponse { results }]),
        encode_values("body", &[serials]),
        encode_values("site", &[read_document::<SiteProof>("site-proof.json")]),
        encode_values(
            "account",
            &[read_document::<AccountProof>("account-proof.json")],
        ),
    ];
    check_samples("http-bodies.txt", &samples.concat());
}
