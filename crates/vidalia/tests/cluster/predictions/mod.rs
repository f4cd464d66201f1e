//! Compares dry runs, deal reviews and exports with the outcomes of the ledger, in seeded states with
//! consent, delegates, locks, holds and a suspended site. Each case has accounts of its own.

mod deals;
mod files;

use std::{ops::Range, path::PathBuf};

use futures_util::{StreamExt, stream};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use vidalia_client::{Client, ProofTarget, sign_legs};
use vidalia_crypto::SigningKey;
use vidalia_devnet::ClusterPlan;
use vidalia_types::{
    AccountId, Act, Consent, Deal, Delegate, Extension, Hash, LOCK_VERSION_COUNT, Leg, Operation,
    Outcome, Permission, ReceiptId, RegistrarAction, RegistryId, RequestResult, SignedDeal, Signer,
    SiteId, VersionedReceipt,
};
use vidalia_workflows::{Context, key_file::KeyFile};

use crate::{harness::TestCluster, proofs::approve_change};

const WAREHOUSE: AccountId = AccountId(0);
const REGISTRAR: AccountId = AccountId(1);
const MAX_CASE_COUNT: u32 = 161;
const CASE_ACCOUNT_COUNT: u32 = 3;
const ACCOUNT_COUNT: u32 = (1 + MAX_CASE_COUNT) * CASE_ACCOUNT_COUNT;
/// Each account starts with this many receipts.
const HOLDING_COUNT: u32 = 2;
const CAPACITY_TONNES: u64 = 100_000;
const MAX_CONCURRENT_CASES: usize = 40;

fn get_account_key(account: AccountId) -> SigningKey {
    KeyFile::derive_test_key(account).key
}

fn get_delegate_key(account: AccountId, index: u8) -> SigningKey {
    let mut seed = [index + 1; 32];
    seed[..4].copy_from_slice(&account.0.to_le_bytes());
    SigningKey::from_seed(&seed)
}

struct Registry {
    cluster: TestCluster,
    client: Client,
    id: RegistryId,
    cache_file: PathBuf,
}

impl Registry {
    async fn start() -> Self {
        let plan = ClusterPlan {
            accounts: Some(ACCOUNT_COUNT),
            receipts: Some((ACCOUNT_COUNT * HOLDING_COUNT).into()),
            ..ClusterPlan::default()
        };
        let cluster = TestCluster::start_with_plan(plan, |_| {}).await;
        let client = cluster.create_client();
        let registry = Self {
            id: client.get_registry_id().await.unwrap(),
            cache_file: cluster.workspace.get_path("cache"),
            client,
            cluster,
        };
        let keys = [0, 1].map(|index| get_delegate_key(REGISTRAR, index).get_public_key());
        let additions = keys.map(|key| {
            let officer = Delegate {
                key,
                operations: vec![Permission::Order],
                approvals: 1,
                max_daily_grams: None,
                expires_at_ms: None,
            };
            Extension::AddDelegate(officer).to_operation()
        });
        registry
            .commit_operations(REGISTRAR, additions.to_vec())
            .await;
        let [first, second] = keys;
        let appointment =
            format!("registrar --account {REGISTRAR} --keys {first},{second} --delay 14d");
        approve_change(&registry.cluster, &appointment);
        registry
    }

    /// Gives the site `CAPACITY_TONNES`, and `options`.
    async fn set_site_limits(&self, options: &str) {
        let proof = self.client.fetch_site_proof(SiteId(0), ProofTarget::Latest);
        let limits = proof.await.unwrap().leaf.limits;
        let change = format!(
            "site-limits --site 0 --receipt-quota {} --account-quota {} --capacity-tonnes {CAPACITY_TONNES} {options}",
            limits.receipt_quota, limits.account_quota
        );
        approve_change(&self.cluster, &change);
    }

    fn build_context<'a>(&'a self, account: AccountId, key: &'a SigningKey) -> Context<'a> {
        Context {
            client: &self.client,
            account,
            key,
            cache_file: &self.cache_file,
            observer: &(),
        }
    }

    async fn submit_operations(
        &self,
        (account, key): (AccountId, &SigningKey),
        operations: Vec<Operation>,
    ) -> RequestResult {
        let request = (self.client).sign_operations(key, Signer::Account(account), operations);
        let acknowledgment = self.client.submit_request(&request.await.unwrap()).await;
        acknowledgment.unwrap().result
    }

    async fn commit_operations(&self, account: AccountId, operations: Vec<Operation>) {
        let key = get_account_key(account);
        let result = self
            .submit_operations((account, &key), operations.clone())
            .await;
        assert_eq!(result.outcome, Outcome::Committed, "{operations:?}");
    }

    /// Returns a deal with one leg, which is valid for an hour.
    async fn build_deal(&self, account: AccountId, operations: Vec<Operation>) -> Deal {
        let now_ms = self.client.fetch_time_ms().await;
        Deal {
            valid_from_ms: now_ms - 10_000,
            deadline_ms: now_ms + 3_600_000,
            nonce: 0,
            locking_accounts: Vec::new(),
            legs: vec![Leg {
                account,
                operations,
            }],
        }
    }

    fn sign_deal(&self, deal: Deal, signers: &[(AccountId, SigningKey)]) -> SignedDeal {
        let mut signatures = Vec::from_iter(
            (signers.iter()).flat_map(|(account, key)| sign_legs(&self.id, &deal, *account, key)),
        );
        signatures.sort_by_key(|entry| (entry.leg_index, entry.key));
        SignedDeal { signatures, deal }
    }

    async fn lock_operation(&self, account: AccountId, operation: Operation) {
        let mut deal = self.build_deal(account, vec![operation]).await;
        deal.locking_accounts.push(account);
        let signed = self.sign_deal(deal, &[(account, get_account_key(account))]);
        let lock = Extension::LockDeal(signed, account).to_operation();
        self.commit_operations(account, vec![lock]).await;
    }

    async fn hold_receipt(&self, id: ReceiptId) {
        let act = Act {
            order: Hash::default(),
            action: RegistrarAction::Hold(id),
        };
        let deal = self
            .build_deal(REGISTRAR, vec![Extension::Act(act).to_operation()])
            .await;
        let officers = [0, 1].map(|index| (REGISTRAR, get_delegate_key(REGISTRAR, index)));
        let submission = Extension::SubmitDeal(self.sign_deal(deal, &officers));
        self.commit_operations(REGISTRAR, vec![submission.to_operation()])
            .await;
    }

    /// Runs `check` for the case of each of `seeds`, and returns its results.
    async fn run_cases<T>(&self, seeds: Range<u32>, check: impl AsyncFn(Case) -> T) -> Vec<T> {
        let cases =
            stream::iter(seeds).map(async |seed| check(Case::create(self, seed).await).await);
        cases.buffer_unordered(MAX_CONCURRENT_CASES).collect().await
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Restriction {
    None,
    Lock,
    Hold,
}

/// A receipt, with its parties from before any lock or hold.
#[derive(Clone, Copy, Debug)]
struct CaseReceipt {
    id: ReceiptId,
    holder: AccountId,
    pledgee: Option<AccountId>,
    restriction: Restriction,
}

struct Case {
    seed: u32,
    rng: StdRng,
    accounts: Vec<AccountId>,
    receipts: Vec<CaseReceipt>,
}

impl Case {
    /// Gives the accounts of `seed` random pledges, locks and holds, and then consent and two delegates.
    async fn create(registry: &Registry, seed: u32) -> Self {
        assert!(seed < MAX_CASE_COUNT);
        let first_id = (1 + seed) * CASE_ACCOUNT_COUNT;
        let mut case = Self {
            seed,
            rng: StdRng::seed_from_u64(seed.into()),
            accounts: Vec::from_iter((first_id..first_id + CASE_ACCOUNT_COUNT).map(AccountId)),
            receipts: Vec::new(),
        };
        for holder in case.accounts.clone() {
            for index in 0..HOLDING_COUNT {
                let id = ReceiptId((holder.0 + index * ACCOUNT_COUNT).into());
                case.add_receipt(registry, id, holder).await;
            }
        }
        for account in case.accounts.clone() {
            let [transfers, pledges, issues] = [(); 3].map(|()| case.rng.random_bool(0.15));
            let consent = Extension::SetConsent(Consent {
                transfers,
                pledges,
                issues,
            });
            let [first, second] =
                [0, 1].map(|index| case.generate_delegate(get_delegate_key(account, index)));
            registry
                .commit_operations(account, vec![consent.to_operation(), first, second])
                .await;
        }
        case
    }

    async fn add_receipt(&mut self, registry: &Registry, id: ReceiptId, holder: AccountId) {
        let other = self.choose_other_account(holder);
        let pledgee = self.rng.random_bool(0.35).then_some(other);
        let restriction = match self.rng.random_range(0..10) {
            0 => Restriction::Hold,
            1 => Restriction::Lock,
            2..=3 if pledgee.is_some() => Restriction::Lock,
            _ => Restriction::None,
        };
        let name_receipt = |version| VersionedReceipt { id, version };
        if let Some(to) = pledgee {
            let pledge = Operation::Pledge {
                receipt: name_receipt(0),
                to,
            };
            registry.commit_operations(holder, vec![pledge]).await;
        }
        match (restriction, pledgee) {
            (Restriction::None, _) => {}
            (Restriction::Hold, _) => registry.hold_receipt(id).await,
            (Restriction::Lock, Some(pledgee)) => {
                registry
                    .lock_operation(
                        pledgee,
                        Operation::Release {
                            receipt: name_receipt(1),
                        },
                    )
                    .await;
            }
            (Restriction::Lock, None) => {
                let receipt = name_receipt(LOCK_VERSION_COUNT);
                registry
                    .lock_operation(holder, Operation::Transfer { receipt, to: other })
                    .await;
            }
        }
        self.receipts.push(CaseReceipt {
            id,
            holder,
            pledgee,
            restriction,
        });
    }

    fn generate_delegate(&mut self, key: SigningKey) -> Operation {
        let rng = &mut self.rng;
        let permissions = Permission::NAMES
            .map(|(permission, _)| permission)
            .into_iter();
        let is_granted =
            |permission: &Permission| *permission == Permission::Confirm || rng.random_bool(0.9);
        let delegate = Delegate {
            key: key.get_public_key(),
            operations: permissions.filter(is_granted).collect(),
            approvals: 1 + u8::from(rng.random_bool(0.2)),
            max_daily_grams: rng
                .random_bool(0.5)
                .then(|| rng.random_range(1..80) * 1_000_000),
            expires_at_ms: None,
        };
        Extension::AddDelegate(delegate).to_operation()
    }

    fn choose_account(&mut self) -> AccountId {
        *self.accounts.choose(&mut self.rng).unwrap()
    }

    fn choose_other_account(&mut self, account: AccountId) -> AccountId {
        let others = Vec::from_iter(self.accounts.iter().filter(|other| **other != account));
        **others.choose(&mut self.rng).unwrap()
    }
}

/// Checks that the cases have covered each of `expected_outcomes`.
fn check_coverage(outcomes: &[Outcome], expected_outcomes: &[Outcome]) {
    for expected in expected_outcomes {
        assert!(
            outcomes.contains(expected),
            "no case had the outcome {expected:?}: {outcomes:?}"
        );
    }
}
