//! A deal commits exactly if its review says that it is open and signed, and then has those effects.

use rand::{RngExt, seq::IndexedRandom};
use vidalia_client::ProofTarget;
use vidalia_types::{Extension, Leg, Operation, Outcome, ReceiptId};
use vidalia_workflows::deals::{
    DealFile, DealOptions, DealReview, DealStatus, LegStanding, PartyStep, Right, draft_deal,
    review_deal,
};

use super::{
    Case, Registry, Restriction, WAREHOUSE, check_coverage, get_account_key, get_delegate_key,
};

/// Returns operations that mostly suit the parties of their receipts, and whether one is a split.
fn generate_steps(case: &mut Case) -> (Vec<PartyStep>, bool) {
    let (mut texts, mut part_texts) = (Vec::new(), Vec::new());
    let count = case.rng.random_range(1..=2);
    for receipt in Vec::from_iter(case.receipts.sample(&mut case.rng, count).copied()) {
        let (id, holder) = (receipt.id, receipt.holder);
        let to = case.choose_other_account(holder);
        match (receipt.pledgee, case.rng.random_range(0..10)) {
            (Some(pledgee), 0..=2) => {
                texts.push(format!("{pledgee}: enforce {id}"));
                continue;
            }
            (Some(pledgee), 3..=8) => texts.push(format!("{pledgee}: release {id}")),
            _ => {}
        }
        let verb = ["transfer", "pledge"].choose(&mut case.rng).unwrap();
        match case.rng.random_range(0..10) {
            0 => texts.push(format!("{to}: {verb} {id} {holder}")),
            1..=3 => {
                texts.push(format!("{holder}: split {id} 1t"));
                part_texts.push(format!("{holder}: {verb} part1 {to}"));
            }
            _ => texts.push(format!("{holder}: {verb} {id} {to}")),
        }
    }
    let has_split = !part_texts.is_empty();
    let steps = texts
        .iter()
        .chain(&part_texts)
        .map(|text| text.parse().unwrap());
    (steps.collect(), has_split)
}

/// Makes changes that a draft of other software may have.
fn mutate_legs(case: &mut Case, legs: &mut Vec<Leg>) {
    for operation in legs.iter_mut().flat_map(|leg| &mut leg.operations) {
        if let Operation::Split { quantities, .. } = operation {
            match case.rng.random_range(0..10) {
                0 => *quantities = vec![quantities.iter().sum()],
                1 => quantities.push(0),
                _ => {}
            }
        }
    }
    if case.rng.random_bool(0.1) {
        legs.pop_if(|leg| leg.operations.is_empty());
    }
}

async fn generate_deal(registry: &Registry, case: &mut Case) -> DealFile {
    let (steps, has_split) = generate_steps(case);
    let is_locking = !has_split && case.rng.random_bool(0.3);
    let options = DealOptions {
        locking_accounts: Vec::from_iter(is_locking.then_some(steps[0].account)),
        ..DealOptions::default()
    };
    let mut file = draft_deal(&registry.client, &steps, &options)
        .await
        .unwrap();
    mutate_legs(case, &mut file.deal.legs);
    if !is_locking && case.rng.random_bool(0.25) {
        let (key, recovery_key) = (get_delegate_key(case.accounts[0], 9).get_public_key(), None);
        file.deal.legs.push(Leg {
            account: if case.rng.random_bool(0.7) {
                WAREHOUSE
            } else {
                case.choose_account()
            },
            operations: vec![Operation::OpenAccount { key, recovery_key }],
        });
    }
    let mut signers = vec![(WAREHOUSE, get_account_key(WAREHOUSE))];
    for &account in &case.accounts {
        match case.rng.random_range(0..4_u8) {
            count @ 1..=2 => {
                signers.extend((0..count).map(|index| (account, get_delegate_key(account, index))))
            }
            _ => signers.push((account, get_account_key(account))),
        }
    }
    file.signatures = registry.sign_deal(file.deal.clone(), &signers).signatures;
    file
}

/// Returns a signed transfer of a free receipt to an account that does not exist.
async fn build_deal_with_unknown_recipient(registry: &Registry, case: &Case) -> DealFile {
    let receipt = (case.receipts.iter())
        .find(|receipt| receipt.pledgee.is_none() && receipt.restriction == Restriction::None)
        .expect("the case has a free receipt");
    let (id, holder) = (receipt.id, receipt.holder);
    let step = format!("{holder}: transfer {id} {}", u32::MAX - 1)
        .parse()
        .unwrap();
    let mut file = draft_deal(&registry.client, &[step], &DealOptions::default())
        .await
        .unwrap();
    file.deal.legs.retain(|leg| leg.account == holder);
    let signers = [(holder, get_account_key(holder))];
    file.signatures = registry.sign_deal(file.deal.clone(), &signers).signatures;
    file
}

/// Compares the rights that `review` has announced with the receipts after the commit.
async fn check_effects(registry: &Registry, review: &DealReview, parts: &[ReceiptId]) {
    for effect in review.parties.iter().flat_map(|party| &party.gets) {
        let ids = effect
            .part
            .map_or(Vec::from_iter(effect.receipt), |_| parts.to_vec());
        let records = registry
            .client
            .fetch_records(&ids, ProofTarget::Latest)
            .await;
        let has_effect = records.unwrap().iter().any(|record| {
            let receipt = record.receipt;
            (receipt.quantity, receipt.pledgee) == (effect.quantity, effect.pledgee)
                && (effect.right != Right::Title || Some(receipt.holder) == effect.to)
        });
        assert!(has_effect, "{effect:?}");
    }
}

async fn check_deal(registry: &Registry, case: &Case, file: DealFile) -> Outcome {
    let client = &registry.client;
    let review = review_deal(client, &file, ProofTarget::Current)
        .await
        .unwrap();
    let submission = Extension::SubmitDeal(file.to_signed_deal()).to_operation();
    let (account, key) = (case.accounts[0], get_account_key(case.accounts[0]));
    let result = registry
        .submit_operations((account, &key), vec![submission])
        .await;
    let is_signed = (review.legs.iter()).all(|leg| leg.standing != LegStanding::Unsigned);
    assert_eq!(
        review.status == DealStatus::Open && is_signed,
        result.outcome == Outcome::Committed,
        "seed {}: {result:?} for {review:?}",
        case.seed
    );
    if result.outcome == Outcome::Committed {
        // A party may have only the unsigned draft.
        let draft = DealFile::new(file.registry_id, file.deal);
        let later_review = review_deal(client, &draft, ProofTarget::Current)
            .await
            .unwrap();
        let created = later_review.created.expect("the deal has committed");
        assert_eq!(
            (
                created.receipts.first().copied().unwrap_or_default(),
                created.accounts.first().copied().unwrap_or_default()
            ),
            (result.first_receipt, result.first_account),
            "seed {}",
            case.seed
        );
        check_effects(registry, &review, &created.receipts).await;
    }
    result.outcome
}

#[tokio::test]
async fn review_deals_as_the_ledger_executes_them() {
    use Outcome::*;

    let registry = Registry::start().await;
    let check = async |mut case: Case| {
        let file = generate_deal(&registry, &mut case).await;
        check_deal(&registry, &case, file).await
    };
    let mut outcomes = registry.run_cases(0..120, check).await;
    let case = Case::create(&registry, 160).await;
    let file = build_deal_with_unknown_recipient(&registry, &case).await;
    outcomes.push(check_deal(&registry, &case, file).await);
    registry.set_site_limits("--inactive").await;
    outcomes.extend(registry.run_cases(120..160, check).await);
    let rejections = [
        Pledged,
        NotHolder,
        NotPledgee,
        NotWarehouse,
        UnknownAccount,
        WrongKey,
        QuotaExceeded,
        InvalidOperation,
        InvalidQuantity,
        SiteInactive,
    ];
    check_coverage(&outcomes, &rejections);
    let commit_count = outcomes
        .iter()
        .filter(|outcome| **outcome == Committed)
        .count();
    assert!(commit_count >= 20, "{outcomes:?}");
}
