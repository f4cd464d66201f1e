//! Generates `packages/vectors/deals.json`, on which the wallet must agree with this crate.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde_json::{Value, from_value, json};
use vidalia_book::{
    build_number_key, build_similarity_key, compute_number_fingerprint, compute_similarity_hash,
};
use vidalia_client::sign_legs;
use vidalia_crypto::SigningKey;
use vidalia_types::{
    AccountId, Deal, DealLock, Extension, LEDGER_ACCOUNT, Leg, Operation, Receipt, ReceiptId,
    RegistryId, Site, Terms,
};
use vidalia_verify::Holding;

use super::{DealFile, Effect, effects::compute_effects};

const CASE_COUNT: usize = 150;
const ACCOUNT_COUNT: u32 = 3;
const RECEIPT_COUNT: u64 = 4;
const NUMBERS: [&str; 16] = [
    "A-0017",
    "a \u{2013}\u{200b}0017",
    "=\" 0017 \"",
    "000",
    "17.00",
    "17.000",
    "1,001",
    "01'001\u{2019}001.0",
    "1,0012",
    "A,001",
    "Ａ-００１７",
    "17\u{b9}",
    "\u{bd}e\u{301}",
    "ΟΔΟΣ",
    "İ\u{85}\u{feff}1",
    "\u{1f33d}",
];
const SPELLINGS: [&str; 11] = [
    "#1001",
    "No. 1001",
    "№ 1001",
    "1001.",
    "10\u{202a}01",
    "A 17",
    "A-17/2",
    "1-11",
    "11-1",
    "no",
    "No A-17",
];

/// Receipt 0 is free, or locked if `is_locked`. 1 is pledged, 2 is the warehouse's, 3 is retired.
fn build_holdings(is_locked: bool) -> Vec<(Receipt, Terms, Site)> {
    let lock = is_locked.then_some(LEDGER_ACCOUNT.0);
    let parties = [(1, lock), (1, Some(2)), (0, None), (2, None)];
    Vec::from_iter((0..).zip(parties).map(|(id, (holder, pledgee))| {
        let status = if id == 3 { "cancelled" } else { "active" };
        let receipt = json!({
            "id": id, "holder": holder, "pledgee": pledgee, "quantity": 10,
            "version": u32::from(id == 0 && is_locked), "terms_index": id, "site": 0,
            "commodity": id, "unit": "gram", "status": status,
        });
        let terms = json!({"index": id, "site": 0, "serial": id, "text": format!("3{id}")});
        let site = json!({
            "id": 0, "name": "", "warehouse": 0, "next_serial": 4, "receipt_count": 4,
            "account_count": 3, "totals": [],
            "limits": {"receipt_quota": 9, "account_quota": 9, "capacity_tonnes": 9, "is_active": true},
        });
        from_value(json!([receipt, terms, site])).unwrap()
    }))
}

fn try_deal(deal: &Deal, is_locked: bool) -> Result<Vec<Effect>, (usize, vidalia_types::Outcome)> {
    let lock = DealLock {
        account: AccountId(1),
        leg_keys: Vec::new(),
        held_receipts: Vec::from_iter(is_locked.then_some(ReceiptId(0))),
        pledged_receipts: Vec::new(),
        is_inherited: false,
    };
    let records = build_holdings(is_locked);
    let holdings = (records.iter()).map(|(receipt, terms, site)| Holding {
        receipt,
        terms,
        site,
    });
    compute_effects(deal, &[lock], holdings)
}

fn generate_operation(rng: &mut Xoshiro256PlusPlus) -> Operation {
    let receipt =
        json!({"id": rng.random_range(0..=RECEIPT_COUNT), "version": rng.random_range(0..4)});
    let to = AccountId(rng.random_range(0..ACCOUNT_COUNT));
    let index = rng.random_range(0..3);
    let operation = match rng.random_range(0..300) {
        0 => return Extension::Reference("Prêt 7".into()).to_operation(),
        1..=2 => json!({"issue": {
            "site": 0, "serial": 4, "holder": to, "pledgee": (index > 0).then_some(index),
            "commodity": 5, "quantity": 7, "unit": "centipound", "terms": "78",
        }}),
        3..=6 => return Extension::TransferPart { index, to }.to_operation(),
        7..=10 => return Extension::PledgePart { index, to }.to_operation(),
        11..=70 => json!({"transfer": {"receipt": receipt, "to": to}}),
        71..=130 => json!({"pledge": {"receipt": receipt, "to": to}}),
        131..=170 => json!({"release": {"receipt": receipt}}),
        171..=200 => json!({"enforce": {"receipt": receipt}}),
        201..=230 => json!({"cancel": {"receipt": receipt}}),
        _ => json!({"split": {"receipt": receipt, "quantities": [4, 6 + index / 2]}}),
    };
    from_value(operation).unwrap()
}

fn build_empty_deal(locking_accounts: Vec<AccountId>) -> Deal {
    Deal {
        valid_from_ms: 1_000,
        deadline_ms: 2_000,
        nonce: 0,
        locking_accounts,
        legs: Vec::new(),
    }
}

/// Adds operations that apply, and in two of five cases a last one that is rejected.
fn generate_effect_case(rng: &mut Xoshiro256PlusPlus, case_index: usize) -> Value {
    let (is_locking, is_locked) = (case_index.is_multiple_of(3), case_index.is_multiple_of(6));
    let mut deal = build_empty_deal(Vec::from_iter(is_locking.then_some(AccountId(1))));
    let (operation_count, is_rejected) = (rng.random_range(1..6), case_index % 5 < 2);
    // Each kind of rejection gets its turn, although random operations rarely cause some.
    let mut outcomes = [
        "unknown_receipt",
        "receipt_retired",
        "not_holder",
        "pledged",
    ]
    .to_vec();
    outcomes.extend([
        "not_pledgee",
        "not_warehouse",
        "version_conflict",
        "invalid_quantity",
    ]);
    let expected = outcomes[case_index / 5 % outcomes.len()];
    for operation_index in 1..=operation_count {
        let candidates = (0..3_000).map(|_| {
            let (mut candidate, account) = (deal.clone(), rng.random_range(0..ACCOUNT_COUNT));
            let (account, operations) = (AccountId(account), vec![generate_operation(rng)]);
            match candidate.legs.last_mut() {
                Some(leg) if leg.account == account => leg.operations.extend(operations),
                _ => candidate.legs.push(Leg {
                    account,
                    operations,
                }),
            }
            candidate
        });
        let must_fail = is_rejected && operation_index == operation_count;
        let selected = candidates.into_iter().find(|candidate| {
            try_deal(candidate, is_locked).map_or_else(
                |(_, outcome)| must_fail && json!(outcome) == expected,
                |_| !must_fail,
            )
        });
        deal = selected.unwrap_or(deal);
    }
    let summarize = |effect: &Effect| {
        let Effect {
            right,
            from,
            to,
            receipt,
            part,
            quantity,
            commodity,
            pledgee,
            terms,
            ..
        } = effect;
        json!([
            right, from, to, receipt, part, quantity, commodity, pledgee, terms
        ])
    };
    let result = match try_deal(&deal, is_locked) {
        Ok(effects) => json!({"effects": Vec::from_iter(effects.iter().map(summarize))}),
        Err(rejection) => json!({"rejection": rejection}),
    };
    json!({"deal": deal, "is_locked": is_locked, "result": result})
}

/// Returns the edits of a signed file, each as a JSON pointer and its new value.
fn list_file_edits(signed: &Value) -> Vec<(&'static str, Value)> {
    let [first, second] = [0, 1].map(|index| &signed["signatures"][index]);
    let build_unsigned = |locking_accounts: Value, operations: Value, deadline_ms: u64| {
        let mut file = signed.clone();
        file["signatures"] = json!([]);
        file["deal"]["locking_accounts"] = locking_accounts;
        file["deal"]["legs"][0]["operations"] = operations;
        file["deal"]["deadline_ms"] = json!(deadline_ms);
        ("", file)
    };
    let transfer = &signed["deal"]["legs"][0]["operations"][0];
    let [reference, long_reference] =
        [128, 129].map(|length| Extension::Reference("x".repeat(length)).to_operation());
    let (index, to) = (0, AccountId(2));
    let operations = [
        json!(reference),
        json!(long_reference),
        json!(Extension::PledgePart { index, to }.to_operation()),
        json!({"split": {"receipt": {"id": 0, "version": 0}, "quantities": [1, 9]}}),
        json!({"open_account": {"key": first["key"], "recovery_key": null}}),
        json!({"rotate_key": {"key": first["key"], "recovery_key": null}}),
        json!({"after": first["request_id"]}),
        json!({"governance": "0801000000ff"}),
        json!({"governance": "07010101"}),
        json!({"governance": ""}),
    ];
    let mut edits = vec![
        ("/format_version", json!(1)),
        ("/format_version", json!(2)),
        ("/registry_id", first["key"].clone()),
        ("/deal/nonce", json!(1)),
        ("/signatures", json!([second])),
        ("/signatures", json!([second, first])),
        ("/signatures", json!([first, first])),
        ("/signatures/0/signature", second["signature"].clone()),
        ("/signatures/0/request_id", second["request_id"].clone()),
        ("/signatures/1/leg_index", json!(2)),
        build_unsigned(json!([]), json!([]), 2_000),
    ];
    let deadlines = [1_000, 604_861_000, 604_861_001];
    edits.extend(deadlines.map(|time_ms| build_unsigned(json!([]), json!([transfer]), time_ms)));
    for accounts in [json!([1, 2]), json!([2, 1]), json!([1, 1]), json!([3])] {
        edits.push(build_unsigned(accounts, json!([transfer]), 2_000));
    }
    for operation in operations {
        let accounts = [json!([]), json!([1])];
        edits.extend(accounts.map(|accounts| build_unsigned(accounts, json!([operation]), 2_000)));
    }
    edits
}

fn generate_file_cases(registry_id: &RegistryId) -> Vec<Value> {
    let transfer = json!({"transfer": {"receipt": {"id": 0, "version": 0}, "to": 2}});
    let legs = json!([{"account": 1, "operations": [transfer]}, {"account": 2, "operations": []}]);
    let mut file = DealFile::new(*registry_id, build_empty_deal(Vec::new()));
    file.deal.legs = from_value(legs).unwrap();
    for account in [1, 2] {
        let (id, key) = (
            AccountId(account.into()),
            SigningKey::from_seed(&[account; 32]),
        );
        (file.signatures).extend(sign_legs(registry_id, &file.deal, id, &key));
    }
    let signed = json!(file);
    Vec::from_iter(
        list_file_edits(&signed)
            .into_iter()
            .map(|(pointer, value)| {
                let mut edited = signed.clone();
                *edited.pointer_mut(pointer).unwrap() = value;
                let is_valid = from_value::<DealFile>(edited.clone())
                    .is_ok_and(|file| file.check_content(registry_id).is_ok());
                json!({"file": edited, "is_valid": is_valid})
            }),
    )
}

#[test]
fn match_shared_vectors() {
    let registry_id: RegistryId = from_value(json!("07".repeat(32))).unwrap();
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let numbers = NUMBERS.map(|text| {
        json!([
            text,
            build_number_key(text),
            compute_number_fingerprint(text)
        ])
    });
    let similar_numbers = (NUMBERS.iter().chain(&SPELLINGS)).map(|text| {
        json!([
            text,
            build_similarity_key(text),
            compute_similarity_hash(text)
        ])
    });
    let vectors = json!({
        "registry_id": registry_id,
        "holdings": [build_holdings(false), build_holdings(true)],
        "effects": Vec::from_iter((0..CASE_COUNT).map(|index| generate_effect_case(&mut rng, index))),
        "files": generate_file_cases(&registry_id),
        "numbers": numbers,
        "similar_numbers": Vec::from_iter(similar_numbers),
    });
    let text = (vectors.to_string())
        .replace(",{\"deal\":{\"deadline", ",\n{\"deal\":{\"deadline")
        .replace("{\"file\"", "\n{\"file\"")
        + "\n";
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../packages/vectors/deals.json"
    );
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, &text).unwrap();
    }
    assert!(
        std::fs::read_to_string(path).unwrap() == text,
        "{path} is outdated; set UPDATE_VECTORS=1"
    );
}
