//! Seeded requests that are mostly valid for the model's state, with every kind of defect.

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use vidalia_governance::Change;
use vidalia_types::*;

use crate::{
    blocks::{build_test_genesis, encode_request},
    deal_workload::DealGenerator,
    harness::{Harness, create_key},
    model::{Model, Tables, compute_head},
    registrar_workload::generate_registrar_request,
};

pub struct Workload {
    pub rng: ChaCha8Rng,
    pub model: Model,
    /// Every request so far, for duplicates.
    history: Vec<Vec<u8>>,
    /// Valid keys, and one of small order.
    pub keys: Vec<PublicKey>,
    /// The drafts so far, once requests for deals, delegates and consent are generated.
    pub deals: Option<Vec<Deal>>,
    /// Whether a quarter of the requests concern the registrar.
    pub has_acts: bool,
}

/// Returns a registry with a large site, a site that soon reaches its limits, and an inactive one.
pub fn start_workload(seed: u64) -> (Harness, Workload) {
    let mut harness = Harness::from_genesis(build_test_genesis(20 + seed % 50, 4, 30));
    for is_active in [true, false] {
        let limits = SiteLimits {
            receipt_quota: 25,
            account_quota: 2,
            capacity_tonnes: 20,
            is_active,
        };
        let site = SiteDefinition {
            name: "Silo".into(),
            warehouse_key: create_key(1),
            recovery_key: None,
            limits,
        };
        assert_eq!(
            harness.approve_change(Change::AddSite(site)),
            Outcome::Committed
        );
    }
    let workload = Workload {
        rng: ChaCha8Rng::seed_from_u64(seed),
        model: Model::new(&mut harness),
        history: Vec::new(),
        deals: None,
        has_acts: false,
        keys: (2..8).map(create_key).chain([PublicKey([0; 32])]).collect(),
    };
    (harness, workload)
}

/// Like `start_workload`, and most requests concern deals, delegates and consent.
pub fn start_deal_workload(seed: u64) -> (Harness, Workload) {
    let (harness, mut workload) = start_workload(seed);
    workload.deals = Some(Vec::new());
    (harness, workload)
}

/// Like `start_deal_workload`, with a registrar.
pub fn start_registrar_workload(seed: u64) -> (Harness, Workload) {
    let (mut harness, mut workload) = start_deal_workload(seed);
    workload.has_acts = true;
    workload.change_registrar(&mut harness);
    (harness, workload)
}

impl Workload {
    /// Executes up to `max_request_count` requests in the model and, as one block, in `harness`,
    /// and compares all results and trees. `mutate` may change each encoded request.
    pub fn run_block(
        &mut self,
        harness: &mut Harness,
        max_request_count: usize,
        mutate: impl Fn(&mut ChaCha8Rng, &mut Vec<u8>),
    ) -> (Vec<Vec<u8>>, ExecutionRecord) {
        let mut requests = Vec::new();
        let mut expected = Vec::new();
        self.model
            .tables
            .begin_block(harness.get_next_height(), harness.now_ms);
        let mut results = std::mem::take(&mut self.model.tables.system.inner_results);
        for _ in 0..self.rng.random_range(0..=max_request_count) {
            let mut request = self.generate_request(harness);
            mutate(&mut self.rng, &mut request);
            expected.push(self.model.execute_request(harness.now_ms, &request));
            results.extend(expected[expected.len() - 1]);
            results.append(&mut self.model.tables.system.inner_results);
            self.history.push(request.clone());
            requests.push(request);
        }
        let record = harness.execute_block(&requests);
        let outcomes: Vec<_> = expected
            .iter()
            .map(|result| result.map(|result| result.outcome))
            .collect();
        assert_eq!(record.outcomes, outcomes);
        assert_eq!(record.digest.record.results, compute_head(&results));
        self.model.tables.assert_heads(harness.ledger.get_summary());
        (requests, record)
    }

    fn generate_request(&mut self, harness: &mut Harness) -> Vec<u8> {
        let (rng, tables) = (&mut self.rng, &self.model.tables);
        if let Some(earlier) = self.history.choose(rng).filter(|_| rng.random_ratio(1, 8)) {
            return earlier.clone();
        }
        if self.has_acts && rng.random_ratio(1, 4) {
            return generate_registrar_request(rng, (tables, &self.keys), harness);
        }
        let mut generator = Generator {
            rng,
            tables,
            keys: &self.keys,
        };
        let (signer, operation) = generator.generate_operation();
        if let Some(deals) = self
            .deals
            .as_mut()
            .filter(|_| generator.rng.random_ratio(3, 4))
        {
            let (rng, keys) = (generator.rng, &self.keys);
            return (DealGenerator {
                rng,
                tables,
                keys,
                deals,
            })
            .generate_request(harness, (signer, operation));
        }
        let mut operations = vec![operation];
        for _ in 0..generator.rng.random_range(0..30u32).saturating_sub(20) {
            let (other_signer, operation) = generator.generate_operation();
            operations.extend((other_signer == signer).then_some(operation));
        }
        let signer = generator.perturb(signer.0.into(), 12) as u32;
        if let Some(earlier) = self.history.choose(rng).filter(|_| rng.random_ratio(1, 6)) {
            operations.insert(
                rng.random_range(0..2),
                Operation::After(harness.compute_id(earlier)),
            );
        }
        let mut body = harness.build_body(signer, operations);
        body.expires_at_ms = harness.now_ms - 2_000 + rng.random_range(0..=32) * 2_000;
        let account = tables.accounts.get(signer as usize);
        let key = account.and_then(|account| match rng.random_range(0..10) {
            0 => account.recovery_key,
            _ => Some(account.key),
        });
        encode_request(&key.unwrap_or(self.keys[0]), &body)
    }
}

struct Generator<'a> {
    rng: &'a mut ChaCha8Rng,
    tables: &'a Tables,
    keys: &'a [PublicKey],
}

impl Generator<'_> {
    /// Returns `value`, or rarely a number below `limit` or an extreme one.
    fn perturb(&mut self, value: u64, limit: u64) -> u64 {
        match self.rng.random_range(0..40) {
            0..3 => self.rng.random_range(0..limit),
            3 => *[u64::MAX, 1 << 32, (1 << 53) - 1, 1 << 53]
                .choose(self.rng)
                .unwrap(),
            _ => value,
        }
    }

    fn generate_account(&mut self) -> AccountId {
        let id = self.rng.random_range(0..self.tables.accounts.len().min(7));
        AccountId(self.perturb(id as u64, 40) as u32)
    }

    /// Returns an operation and the account that should sign it.
    fn generate_operation(&mut self) -> (AccountId, Operation) {
        let current = *self.tables.receipts.choose(self.rng).unwrap();
        let receipt = VersionedReceipt {
            id: ReceiptId(self.perturb(current.id.0, 300)),
            version: self.perturb(current.version.into(), 3) as u32,
        };
        let (holder, pledgee) = (current.holder, current.pledgee.unwrap_or_default());
        let site = self.tables.sites.choose(self.rng).unwrap();
        let to = self.generate_account();
        let key = *self.keys.choose(self.rng).unwrap();
        let recovery_key = self
            .keys
            .choose(self.rng)
            .copied()
            .filter(|_| self.rng.random());
        match self.rng.random_range(0..20) {
            0..5 => (holder, Operation::Transfer { receipt, to }),
            5..7 => (holder, Operation::Pledge { receipt, to }),
            7..9 => (pledgee, Operation::Release { receipt }),
            9..11 => (pledgee, Operation::Enforce { receipt }),
            11 => (holder, Operation::Cancel { receipt }),
            12 => {
                let part = self.rng.random_range(0..=current.quantity);
                let mut quantities = vec![part, self.perturb(current.quantity - part, 2)];
                quantities.resize(self.perturb(2, 70) as usize % 100, 1);
                (
                    holder,
                    Operation::Split {
                        receipt,
                        quantities,
                    },
                )
            }
            13 => (site.warehouse, Operation::OpenAccount { key, recovery_key }),
            14 => (to, Operation::RotateKey { key, recovery_key }),
            _ => (
                site.warehouse,
                Operation::Issue(Box::new(self.generate_issuance(site))),
            ),
        }
    }

    fn generate_issuance(&mut self, site: &Site) -> Issuance {
        let quantity = self.rng.random_range(1..1_000_000);
        Issuance {
            site: SiteId(self.perturb(site.id.0.into(), 5) as u32),
            serial: self.perturb(site.next_serial, 5),
            holder: self.generate_account(),
            pledgee: self.rng.random_ratio(1, 5).then(|| self.generate_account()),
            commodity: CommodityId(self.rng.random_range(2..6)),
            quantity: self.perturb(quantity, 2),
            unit: *[Unit::Gram, Unit::Centipound].choose(self.rng).unwrap(),
            terms: ByteString(vec![b'x'; self.perturb(20, 4_400) as usize % 5_000]),
        }
    }
}
