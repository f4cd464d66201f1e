//! The generated receipts, terms and accounts of a test registry. Each record is a function of its
//! index, so segments are generated in parallel.

use std::{
    io::Write,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
};

use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};
use vidalia_crypto::derive_test_account_key;
use vidalia_ledger::{
    GenesisRecords, LedgerContext, LedgerResult, get_account_capacity, get_receipt_capacity,
    write_generated_state, write_genesis_state,
};
use vidalia_storage::TermsChunk;
use vidalia_types::{
    AccountId, ByteString, CommodityId, OutstandingTotal, Parameters, PublicKey, Receipt,
    ReceiptId, ReceiptStatus, Site, SiteId, SiteLimits, Terms, TestState, Unit,
    limits::MAX_QUANTITY,
};

/// The name and grade of commodities 0 to 3.
const COMMODITIES: [(&str, &str); 4] = [
    ("corn", "US No. 2"),
    ("wheat", "US No. 1"),
    ("soybeans", "US No. 1"),
    ("barley", "US No. 3"),
];
const NOTES: &str = "Received for storage in apparent good order, commingled with grain of like \
    kind and grade, and deliverable to the holder on payment of all lawful charges. ";

/// Writes the state of height 0 with the records that `test_state` of the genesis names, if any.
/// `report_progress(done, total)` counts generated records and may be called from any thread.
pub fn write_test_state(
    context: &LedgerContext,
    report_progress: impl Fn(u64, u64) + Sync,
) -> LedgerResult<()> {
    let Some(test_state) = context.genesis.test_state else {
        return write_genesis_state(context);
    };
    let generator = TestStateGenerator {
        parameters: context.genesis.parameters,
        test_state,
        report_progress: &report_progress,
        generated_count: AtomicU64::new(0),
    };
    write_generated_state(context, &generator)
}

struct TestStateGenerator<'a> {
    parameters: Parameters,
    test_state: TestState,
    report_progress: &'a (dyn Fn(u64, u64) + Sync),
    generated_count: AtomicU64,
}

/// Returns 32 pseudorandom bits for receipt `index`, by Fibonacci hashing.
fn mix_index(index: u64) -> u64 {
    index.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32
}

fn get_commodity_index(index: u64) -> usize {
    (mix_index(index) >> 30) as usize
}

/// Returns a truckload of 20 to 30 tonnes.
fn get_quantity_kg(index: u64) -> u64 {
    20_000 + mix_index(index) % 10_000
}

impl GenesisRecords for TestStateGenerator<'_> {
    fn get_account_count(&self) -> u32 {
        self.test_state.account_count
    }

    fn get_receipt_count(&self) -> u64 {
        self.test_state.receipt_count
    }

    fn add_progress(&self, record_count: usize) {
        let record_count = record_count as u64;
        let total = 2 * self.test_state.receipt_count + u64::from(self.test_state.account_count);
        let previous = self
            .generated_count
            .fetch_add(record_count, Ordering::Relaxed);
        (self.report_progress)(previous + record_count, total);
    }

    /// Returns site 0, which gets half of the unused capacity.
    fn build_sites(&self) -> Vec<Site> {
        let (receipt_count, account_count) = (self.get_receipt_count(), self.get_account_count());
        let receipt_capacity = get_receipt_capacity(&self.parameters);
        let account_capacity = get_account_capacity(&self.parameters);
        let mut quantities = [0; COMMODITIES.len()];
        for index in (0..receipt_count).filter(|id| self.test_state.is_active(ReceiptId(*id))) {
            quantities[get_commodity_index(index)] += 1_000 * get_quantity_kg(index);
        }
        let totals = (0..)
            .zip(quantities)
            .map(|(commodity, quantity)| OutstandingTotal {
                commodity: CommodityId(commodity),
                unit: Unit::Gram,
                quantity,
            });
        vec![Site {
            id: SiteId(0),
            name: "Test elevator".to_owned(),
            warehouse: AccountId(0),
            limits: SiteLimits {
                receipt_quota: receipt_count.midpoint(receipt_capacity),
                account_quota: account_count.midpoint(account_capacity),
                capacity_tonnes: MAX_QUANTITY,
                is_active: true,
            },
            next_serial: receipt_count,
            receipt_count,
            account_count: account_count - 1,
            totals: totals.filter(|total| total.quantity > 0).collect(),
        }]
    }

    fn build_account_key(&self, id: AccountId) -> PublicKey {
        derive_test_account_key(id).get_public_key()
    }

    fn build_receipt(&self, id: ReceiptId) -> Receipt {
        Receipt {
            id,
            holder: AccountId(id.0 as u32 % self.test_state.account_count),
            pledgee: None,
            quantity: 1_000 * get_quantity_kg(id.0),
            version: 0,
            terms_index: id.0 as u32,
            site: SiteId(0),
            commodity: CommodityId(get_commodity_index(id.0) as u16),
            unit: Unit::Gram,
            status: match self.test_state.is_active(id) {
                true => ReceiptStatus::Active,
                false => ReceiptStatus::Cancelled,
            },
        }
    }

    fn build_terms(&self, indexes: Range<u64>) -> TermsChunk {
        let text_length = self.test_state.terms_bytes as usize;
        let mut chunk = TermsChunk::new(indexes.start);
        let mut rng = ChaCha8Rng::seed_from_u64(indexes.start);
        let mut terms = Terms {
            index: 0,
            site: SiteId(0),
            serial: 0,
            text: ByteString::default(),
        };
        for index in indexes {
            (terms.index, terms.serial) = (index as u32, index);
            if self.test_state.has_incompressible_terms {
                terms.text.0.resize(text_length, 0);
                rng.fill_bytes(&mut terms.text.0);
            } else {
                write_json_terms(index, text_length, &mut terms.text.0);
            }
            chunk.push(&terms);
        }
        chunk
    }
}

/// Replaces `text` with `text_length` bytes: a JSON object with the fields of receipt `index` that
/// fit, padded with spaces. Below 2 bytes it has only spaces.
fn write_json_terms(index: u64, text_length: usize, text: &mut Vec<u8>) {
    let (commodity, grade) = COMMODITIES[get_commodity_index(index)];
    let net_kg = get_quantity_kg(index);
    let bits = mix_index(index);
    let fields = [
        format_args!(r#""receipt_number":"T-{index:08}""#),
        format_args!(r#","commodity":"{commodity}","grade":"{grade}""#),
        format_args!(r#","quantity":"{net_kg}","unit":"kg""#),
        format_args!(
            r#","issue_date":"2026-{:02}-{:02}""#,
            8 + bits % 4,
            1 + bits / 4 % 28
        ),
        format_args!(r#","crop_year":2026,"gross_kg":"{}""#, net_kg + bits % 400),
        format_args!(
            r#","moisture_percent":"{}.{}""#,
            12 + bits % 3,
            bits / 3 % 10
        ),
        format_args!(r#","lot":"{bits:08X}","bin":"B-{}""#, bits % 240),
        format_args!(r#","warehouse":"Test elevator","licence":"WA-3-4071""#),
        format_args!(r#","location":"1200 Elevator Road, Vidalia, LA""#),
        format_args!(r#","storage_rate":"0.16 USD per tonne and day""#),
        format_args!(r#","storage_paid_to":"2026-12-31","negotiable":true"#),
    ];
    text.clear();
    text.push(b'{');
    for field in fields {
        let previous_length = text.len();
        text.write_fmt(field).expect("writing to a Vec cannot fail");
        if text.len() >= text_length {
            text.truncate(previous_length);
            break;
        }
    }
    let notes_prefix = br#","notes":""#;
    let notes_length = text_length.saturating_sub(text.len() + notes_prefix.len() + 2);
    if notes_length > 0 && text.len() > 1 {
        text.extend_from_slice(notes_prefix);
        text.extend(NOTES.bytes().cycle().take(notes_length));
        text.push(b'"');
    }
    text.push(b'}');
    if text.len() > text_length {
        text.clear();
    }
    text.resize(text_length, b' ');
}
