//! A dry run accepts a file exactly if the ledger commits all its rows, and an export has only accounts.

use std::ops::Range;

use rand::RngExt;
use vidalia_book::{Book, FileFormat, parse_book, parse_transfers};
use vidalia_client::ProofTarget;
use vidalia_crypto::SigningKey;
use vidalia_types::{Extension, Operation, Outcome, ReceiptId, SiteId, VersionedReceipt};
use vidalia_workflows::{
    deals::{DealFile, DealStatus, review_deal},
    export::{ExportOptions, export_site},
    import::plan_import,
    transfer_file::plan_transfers,
};

use super::{
    CAPACITY_TONNES, Case, CaseReceipt, Registry, Restriction, WAREHOUSE, check_coverage,
    get_account_key, get_delegate_key,
};

/// Returns the first rejection among the rows of a generated file of transfers, or else `Committed`.
async fn check_transfers(registry: &Registry, case: &mut Case) -> Outcome {
    let account = case.choose_account();
    let key = match case.rng.random_bool(0.6) {
        true => get_delegate_key(account, 0),
        false => get_account_key(account),
    };
    let mut text = "receipt_id,to".to_owned();
    for receipt in case.receipts.clone() {
        if receipt.holder == account && (receipt.pledgee.is_none() || case.rng.random_bool(0.2)) {
            text += &format!("\n{},{}", receipt.id, case.choose_other_account(account));
        }
    }
    let Ok(file) = parse_transfers(text.as_bytes(), &FileFormat::default(), None) else {
        return Outcome::Committed;
    };
    let run = plan_transfers(registry.build_context(account, &key), &file).await;
    let (report, mut outcome) = (run.unwrap().build_report(), Outcome::Committed);
    for row in &file.rows {
        let ids = [row.value.id.unwrap()];
        let records = registry
            .client
            .fetch_records(&ids, ProofTarget::Latest)
            .await;
        let (id, version) = (ids[0], records.unwrap()[0].receipt.version);
        let (receipt, to) = (VersionedReceipt { id, version }, row.value.to);
        let operations = vec![Operation::Transfer { receipt, to }];
        outcome = registry
            .submit_operations((account, &key), operations)
            .await
            .outcome;
        if outcome != Outcome::Committed {
            break;
        }
        case.receipts
            .iter_mut()
            .find(|receipt| receipt.id == id)
            .unwrap()
            .holder = to;
    }
    let is_accepted = report.problems.summary.is_none();
    assert_eq!(
        is_accepted,
        outcome == Outcome::Committed,
        "seed {}: {outcome:?} for {report:?}",
        case.seed
    );
    outcome
}

async fn check_export(registry: &Registry, receipts: &[CaseReceipt]) {
    let options = ExportOptions {
        site: SiteId(0),
        includes_retired: false,
        allows_mixed_periods: false,
    };
    let mut bytes = Vec::new();
    let report = export_site(&registry.client, options, &mut bytes, &())
        .await
        .unwrap();
    let book = parse_book(&bytes, &FileFormat::default(), &[]).unwrap();
    assert_eq!(book.errors, []);
    for receipt in receipts {
        let entry = &book.rows[receipt.id.0 as usize].value;
        let is_listed = |ids: &[ReceiptId]| ids.contains(&receipt.id);
        assert_eq!(
            (
                entry.holder,
                entry.pledgee,
                is_listed(&report.locked_receipts),
                is_listed(&report.held_receipts)
            ),
            (
                receipt.holder,
                receipt.pledgee,
                receipt.restriction == Restriction::Lock && receipt.pledgee.is_none(),
                receipt.restriction == Restriction::Hold
            ),
            "{receipt:?}"
        );
    }
    assert!(!report.locked_receipts.is_empty() && !report.held_receipts.is_empty());
    let (key, format) = (get_account_key(WAREHOUSE), FileFormat::default());
    let import = plan_import(
        registry.build_context(WAREHOUSE, &key),
        &book,
        &format,
        ProofTarget::Latest,
    );
    let report = import.await.unwrap().build_report();
    assert_eq!((report.problems.summary, report.new_count), (None, 0));
}

#[tokio::test]
async fn plan_transfers_and_export_as_the_ledger_has_them() {
    use Outcome::*;

    let registry = Registry::start().await;
    let check = async |mut case: Case| (check_transfers(&registry, &mut case).await, case.receipts);
    let mut results = registry.run_cases(0..60, check).await;
    registry.set_site_limits("--inactive").await;
    results.extend(registry.run_cases(60..80, check).await);
    let (outcomes, receipts): (Vec<_>, Vec<_>) = results.into_iter().unzip();
    check_coverage(
        &outcomes,
        &[
            Committed,
            Pledged,
            NotHolder,
            WrongKey,
            QuotaExceeded,
            UnknownAccount,
        ],
    );
    check_export(&registry, &receipts.concat()).await;
}

/// A book, and whether its checks have accepted it.
struct PlannedBook {
    seed: u32,
    book: Book,
    key: SigningKey,
    is_deal: bool,
    is_accepted: bool,
}

impl PlannedBook {
    fn build_issues(&self, first_serial: u64) -> Vec<Operation> {
        Vec::from_iter(
            (self.book.rows.iter().zip(first_serial..)).map(|(row, serial)| {
                Operation::Issue(row.value.build_issuance(SiteId(0), serial).unwrap().into())
            }),
        )
    }
}

async fn fetch_next_serial(registry: &Registry) -> u64 {
    let proof = registry
        .client
        .fetch_site_proof(SiteId(0), ProofTarget::Current);
    proof.await.unwrap().leaf.next_serial
}

/// Checks a generated book as an import of a delegate, or as a deal of the warehouse.
async fn plan_book(registry: &Registry, mut case: Case) -> PlannedBook {
    let mut text =
        "receipt_number,holder,commodity,grade,quantity,unit,issue_date,pledgee".to_owned();
    let is_deal = case.seed.is_multiple_of(3);
    for index in 0..2 {
        let (holder, pledgee) = (case.choose_account(), case.choose_account());
        let tonnes = if case.seed % 9 == 3 {
            CAPACITY_TONNES
        } else {
            case.rng.random_range(10..30)
        };
        text += &format!(
            "\n'A-{}-{index},{holder},corn,2,{tonnes},t,2024-10-14,",
            case.seed
        );
        text.extend(case.rng.random_bool(0.5).then(|| pledgee.to_string()));
    }
    let format = FileFormat::default();
    let mut planned = PlannedBook {
        seed: case.seed,
        book: parse_book(text.as_bytes(), &format, &[]).unwrap(),
        key: get_account_key(WAREHOUSE),
        is_deal,
        is_accepted: false,
    };
    assert_eq!(planned.book.errors, []);
    planned.is_accepted = if is_deal {
        let issues = planned.build_issues(fetch_next_serial(registry).await);
        let file = DealFile::new(registry.id, registry.build_deal(WAREHOUSE, issues).await);
        let review = review_deal(&registry.client, &file, ProofTarget::Latest).await;
        review.unwrap().status == DealStatus::Open
    } else {
        planned.key = get_delegate_key(case.accounts[0], 9);
        let addition = case.generate_delegate(planned.key.clone());
        registry.commit_operations(WAREHOUSE, vec![addition]).await;
        let context = registry.build_context(WAREHOUSE, &planned.key);
        let import = plan_import(context, &planned.book, &format, ProofTarget::Current).await;
        import.unwrap().build_report().problems.summary.is_none()
    };
    planned
}

/// Plans the books of `seeds` together, and then submits them in turn, because they share the serials.
async fn check_books(registry: &Registry, seeds: Range<u32>) -> Vec<Outcome> {
    let books = registry
        .run_cases(seeds, async |case| plan_book(registry, case).await)
        .await;
    let (mut serial, mut outcomes) = (fetch_next_serial(registry).await, Vec::new());
    for planned in books {
        let mut operations = planned.build_issues(serial);
        if planned.is_deal {
            let deal = registry.build_deal(WAREHOUSE, operations).await;
            let signed = registry.sign_deal(deal, &[(WAREHOUSE, planned.key.clone())]);
            operations = vec![Extension::SubmitDeal(signed).to_operation()];
        }
        let outcome = registry
            .submit_operations((WAREHOUSE, &planned.key), operations)
            .await
            .outcome;
        assert_eq!(
            planned.is_accepted,
            outcome == Outcome::Committed,
            "seed {}: {outcome:?}",
            planned.seed
        );
        serial += u64::from(planned.is_accepted) * planned.book.rows.len() as u64;
        outcomes.push(outcome);
    }
    outcomes
}

#[tokio::test]
async fn plan_issues_as_the_ledger_executes_them() {
    use Outcome::*;

    let registry = Registry::start().await;
    registry.set_site_limits("").await;
    let mut outcomes = check_books(&registry, 0..39).await;
    registry.set_site_limits("--inactive").await;
    outcomes.extend(check_books(&registry, 39..45).await);
    check_coverage(
        &outcomes,
        &[
            Committed,
            WrongKey,
            QuotaExceeded,
            UnknownAccount,
            CapacityExceeded,
            SiteInactive,
        ],
    );
}
