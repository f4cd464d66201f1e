//! Signers on a network in virtual time. Every reported signature is verified independently.
#![allow(dead_code, reason = "each test binary uses a subset")]

#[path = "../../../crypto/tests/common/mod.rs"]
mod keys;

use std::{collections::BTreeMap, ops::Range, sync::Arc};

pub use keys::CountingScheme;
use rand::{SeedableRng, rngs::StdRng};
use vidalia_checkpoint::{Action, Message, SigningLimit, Subject, ThresholdSigner};
use vidalia_crypto::{Bls, BlsSecretKey, EpochKeys, SignatureScheme};
use vidalia_types::*;

/// The polling interval, which is also the one-way latency.
pub const STEP_MS: u64 = 20;

pub const UNLIMITED: Option<SigningLimit> = Some(SigningLimit {
    last_height: Height(u64::MAX),
    open_period: Period(u64::MAX),
});

/// Receives the sender, the receiver and a message that it may change; false drops the message.
type Filter = Box<dyn FnMut(usize, usize, &mut Message) -> bool>;

pub fn build_sealed(periods: Range<u64>, root_byte: u8) -> SealedPeriods {
    SealedPeriods {
        first: Period(periods.start),
        last: Period(periods.end - 1),
        height: Height(periods.start),
        root: StateRoot([root_byte; 32]),
    }
}

pub fn build_digest(height: u64, result_count: u64) -> BlockDigest {
    BlockDigest {
        registry_id: RegistryId::default(),
        record: BlockRecord {
            height: Height(height),
            timestamp_ms: 100 * height,
            block_hash: BlockHash::default(),
            parent_state_root: StateRoot::default(),
            results: TreeHead {
                root: Hash::default(),
                size: result_count,
            },
        },
        state_root: StateRoot(hash_value("root", &height).0),
    }
}

pub struct Operator {
    pub signer: ThresholdSigner,
    pub scheme: Arc<CountingScheme>,
    /// The time at which each subject's signature was reported.
    pub signed_at_ms: BTreeMap<Subject, u64>,
    pub divergences: Vec<Action>,
    pub sent_message_count: usize,
}

/// Operator `i` has the id `i`.
pub struct Network {
    pub now: Now,
    pub operators: Vec<Operator>,
    pub secret: BlsSecretKey,
    filter: Filter,
    in_flight: Vec<(usize, usize, Message)>,
    digests: BTreeMap<Height, BlockDigest>,
    /// The group signature on each message that was reported.
    expected_signatures: BTreeMap<Vec<u8>, BlsSignature>,
}

impl Network {
    /// Returns `member_count` members of epoch 1, followed by `follower_count` other operators.
    pub fn new(member_count: usize, follower_count: usize) -> Self {
        let create_operator = |index| {
            let scheme = Arc::new(CountingScheme::default());
            let entropy = vidalia_crypto::EntropySource::Seeded([index as u8; 32]);
            let mut signer =
                ThresholdSigner::new(scheme.clone(), OperatorId(index as u16), entropy);
            signer.set_signing_limit(Now::default(), UNLIMITED);
            Operator {
                signer,
                scheme,
                signed_at_ms: BTreeMap::new(),
                divergences: Vec::new(),
                sent_message_count: 0,
            }
        };
        let mut network = Self {
            now: Now::default(),
            operators: (0..member_count + follower_count)
                .map(create_operator)
                .collect(),
            secret: BlsSecretKey::generate(&mut StdRng::seed_from_u64(0)),
            filter: Box::new(|_, _, _| true),
            in_flight: Vec::new(),
            digests: BTreeMap::new(),
            expected_signatures: BTreeMap::new(),
        };
        network.switch_epoch(0..member_count + follower_count, 1, 0..member_count);
        network
    }

    /// Gives `operators` their keys of `epoch`, whose committee is `members`.
    pub fn switch_epoch(&mut self, operators: Range<usize>, epoch: u32, members: Range<usize>) {
        self.switch_epoch_with(operators, epoch, members, |_| {});
    }

    pub fn switch_epoch_with(
        &mut self,
        operators: Range<usize>,
        epoch: u32,
        members: Range<usize>,
        edit_sharing: impl FnOnce(&mut PublicSharing),
    ) {
        let build_identity = |index| OperatorIdentity {
            format_version: FileVersion,
            id: OperatorId(index as u16),
            name: String::new(),
            peer_address: String::new(),
            api_url: String::new(),
            identity_key: Default::default(),
            vote_key: Default::default(),
            vote_key_proof: Default::default(),
            encryption_key: Default::default(),
        };
        let committee = Arc::new(Committee {
            epoch: Epoch(epoch),
            members: members.clone().map(build_identity).collect(),
        });
        let (mut sharing, shares) = keys::deal_shares(
            &self.secret,
            members.len(),
            &mut StdRng::seed_from_u64(epoch.into()),
        );
        edit_sharing(&mut sharing);
        for index in operators {
            let share = members
                .contains(&index)
                .then(|| shares[index - members.start].clone());
            let keys = EpochKeys {
                committee: committee.clone(),
                sharing: sharing.clone(),
                share,
            };
            self.operators[index]
                .signer
                .set_keys(self.now, Arc::new(keys));
        }
    }

    pub fn set_filter(&mut self, filter: impl FnMut(usize, usize, &mut Message) -> bool + 'static) {
        self.filter = Box::new(filter);
    }

    pub fn update_signers(
        &mut self,
        operators: Range<usize>,
        update: impl Fn(&mut ThresholdSigner, Now),
    ) {
        for operator in &mut self.operators[operators] {
            update(&mut operator.signer, self.now);
        }
    }

    pub fn seal_periods(&mut self, operators: Range<usize>, periods: Range<u64>) {
        self.update_signers(operators, |signer, now| {
            signer.handle_sealed(now, build_sealed(periods.clone(), 1))
        });
    }

    pub fn execute_block(&mut self, operators: Range<usize>, height: u64, result_count: u64) {
        let digest = build_digest(height, result_count);
        self.digests.insert(Height(height), digest);
        self.update_signers(operators, |signer, now| signer.handle_executed(now, digest));
    }

    pub fn inject_message(&mut self, from: usize, to: usize, message: Message) {
        self.operators[to]
            .signer
            .handle_message(self.now, OperatorId(from as u16), message);
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            for (from, to, message) in std::mem::take(&mut self.in_flight) {
                self.inject_message(from, to, message);
            }
            for index in 0..self.operators.len() {
                for action in self.operators[index].signer.poll_actions(self.now) {
                    self.apply_action(index, action);
                }
            }
            self.now.monotonic_ms += STEP_MS;
            self.now.unix_ms += STEP_MS;
        }
    }

    /// Returns the operators that have reported the checkpoint of `period`.
    pub fn list_period_holders(&self, period: u64) -> Vec<usize> {
        self.list_holders(Subject::Period(Period(period)))
    }

    /// Returns the operators that have reported the signature of `height`.
    pub fn list_height_holders(&self, height: u64) -> Vec<usize> {
        self.list_holders(Subject::Height(Height(height)))
    }

    /// Returns the recipients of the shares of `height` in `attempt`.
    pub fn list_combiners(&self, height: u64, attempt: u64) -> Vec<usize> {
        let combiners = self.operators[0]
            .signer
            .list_combiners(Height(height), attempt);
        combiners.into_iter().map(|id| id.0.into()).collect()
    }

    pub fn count_sent_messages(&self) -> usize {
        self.operators
            .iter()
            .map(|operator| operator.sent_message_count)
            .sum()
    }

    fn list_holders(&self, subject: Subject) -> Vec<usize> {
        (0..self.operators.len())
            .filter(|index| self.operators[*index].signed_at_ms.contains_key(&subject))
            .collect()
    }

    fn apply_action(&mut self, index: usize, action: Action) {
        let (subject, dst, message, signature) = match action {
            Action::Send { to, message } => return self.send_message(index, to, &message),
            Action::Diverged { .. } => return self.operators[index].divergences.push(action),
            Action::Checkpoint(Checkpoint {
                period,
                root,
                signature,
            }) => (
                Subject::Period(period),
                CHECKPOINT_DST,
                build_checkpoint_message(period, &root),
                signature,
            ),
            Action::BlockSignature { digest, signature } => (
                Subject::Height(digest.record.height),
                ACKNOWLEDGMENT_DST,
                self.digests[&digest.record.height].build_message(),
                signature,
            ),
        };
        let entry = self.expected_signatures.entry(message);
        assert_eq!(
            signature,
            *entry.or_insert_with_key(|message| Bls.sign(&self.secret, dst, message))
        );
        let earlier = self.operators[index]
            .signed_at_ms
            .insert(subject, self.now.monotonic_ms);
        assert_eq!(earlier, None, "operator {index} reported {subject:?} twice");
    }

    fn send_message(&mut self, from: usize, recipient: Recipient, message: &Message) {
        for to in (0..self.operators.len()).filter(|to| *to != from) {
            if [Recipient::All, Recipient::Operator(OperatorId(to as u16))].contains(&recipient) {
                self.operators[from].sent_message_count += 1;
                let mut message = decode(&encode(message)).unwrap();
                if (self.filter)(from, to, &mut message) {
                    self.in_flight.push((from, to, message));
                }
            }
        }
    }
}

/// Replaces each share in `message` by another subgroup point: its negation.
pub fn corrupt_shares(message: &mut Message) {
    if let Message::Shares(shares) = message {
        for share in shares {
            share.signature.0[0] ^= 0x20;
        }
    }
}
