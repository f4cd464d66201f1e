//! The review of a deal, for people.

use vidalia_book::format_traded_quantity;
use vidalia_cli::output::get_variant_name;
use vidalia_types::{AccountId, LEDGER_ACCOUNT, format_quantity};
use vidalia_workflows::deals::{
    ActReview, CreatedIds, DealReview, DealStatus, Effect, LegStanding, Right, describe_action,
};

use super::duration::format_duration;
use crate::commands::documents::text::{Describe, format_time};

fn describe_effect(effect: &Effect, is_given: bool) -> String {
    let mut subject = match (effect.receipt, effect.part) {
        (Some(id), Some(part)) => format!("part {part} of receipt {id}"),
        (Some(id), None) => format!("receipt {id}"),
        (None, _) => "a new receipt".to_owned(),
    };
    subject += &format!(
        " ({} of {} at site {}",
        format_traded_quantity(
            (effect.quantity, effect.unit),
            effect.commodity,
            effect.terms.as_bytes()
        ),
        effect.commodity.get_name(),
        effect.site
    );
    subject.extend((effect.receipt_number.as_ref()).map(|number| format!(", number {number:?}")));
    subject += if effect.is_site_active == Some(false) {
        "; THE SITE IS SUSPENDED)"
    } else {
        ")"
    };
    let subject = match (effect.right, effect.pledgee) {
        // Only an issue can give a pledged receipt. Otherwise the new holder makes the pledge.
        (Right::Title, Some(pledgee)) if effect.receipt.is_none() => {
            format!("{subject}, PLEDGED to {},", pledgee.to_checksummed())
        }
        (Right::Title, _) => subject,
        (Right::Pledge, _) => format!("a pledge of {subject}"),
        (Right::Release, _) => format!("the release of {subject}"),
    };
    match (is_given, effect.to) {
        (true, Some(to)) => format!("gives {subject} to {}", to.to_checksummed()),
        (true, None) => format!("cancels {subject}"),
        (false, _) => format!("gets {subject} from {}", effect.from.to_checksummed()),
    }
}

fn describe_act(act: &ActReview) -> String {
    let mut line = describe_action(act.action);
    line.extend((act.delay_ms).map(|delay_ms| format!(" after {}", format_duration(delay_ms))));
    if let Some(receipt) = act.receipt {
        line += &format!(
            ": {} of {} at site {}, of holder {}",
            format_quantity(receipt.quantity, receipt.unit),
            receipt.commodity.get_name(),
            receipt.site,
            receipt.holder.to_checksummed()
        );
        line.extend(receipt.pledgee.map(|pledgee| match pledgee {
            LEDGER_ACCOUNT => ", LOCKED for a deal that this ends".to_owned(),
            _ => format!(", PLEDGED to {}", pledgee.to_checksummed()),
        }));
        line.extend(act.is_held.then_some(", on hold"));
    }
    line
}

/// Returns a line break and a line for each id that a committed deal has created.
pub fn describe_creations(created: Option<&CreatedIds>) -> String {
    let Some(CreatedIds { receipts, accounts }) = created else {
        return "\nthe operators do not show the ids of its new receipts or accounts".to_owned();
    };
    let receipts = receipts.iter().map(|id| format!("\nnew receipt {id}"));
    let accounts = (accounts.iter()).map(|id| format!("\nnew account {}", id.to_checksummed()));
    receipts.chain(accounts).collect()
}

fn describe_status(review: &DealReview) -> String {
    let deadline = format_time(review.deadline_ms);
    let unlocked = review.unlocked_accounts.iter().copied();
    let unlocked = Vec::from_iter(unlocked.map(AccountId::to_checksummed)).join(", ");
    let unsigned = (review.legs.iter()).filter(|leg| leg.standing == LegStanding::Unsigned);
    let unsigned = Vec::from_iter(unsigned.map(|leg| leg.account.to_checksummed())).join(", ");
    match review.status {
        DealStatus::Open if unlocked.is_empty() => {
            format!("open and locked: anyone can submit it until {deadline}")
        }
        DealStatus::Open if review.is_secured && unsigned.is_empty() => format!(
            "open and locked: anyone can submit it until {deadline}, unless {unlocked} withdraws first"
        ),
        DealStatus::Open if review.is_secured => format!(
            "open and locked until {deadline}: it needs only the confirmation of {unsigned}, and {unlocked} can still withdraw"
        ),
        DealStatus::Open => {
            format!("open until {deadline}, and not secured: {unlocked} can still withdraw")
        }
        DealStatus::Expired => "expired without a commit".to_owned(),
        DealStatus::Unknown => {
            "unknown: the kept history does not show whether it has committed".to_owned()
        }
        DealStatus::Blocked | DealStatus::Committed | DealStatus::Withdrawn => {
            let cause = (review.obstacle.as_ref()).map(|obstacle| format!(": {obstacle}"));
            get_variant_name(&review.status) + &cause.unwrap_or_default()
        }
    }
}

impl Describe for DealReview {
    fn describe(&self) -> String {
        let mut text = format!("deal {}\n{}", self.deal_id, describe_status(self));
        for (leg, number) in self.legs.iter().zip(1..) {
            let operations = Some(leg.operations.join("; ")).filter(|text| !text.is_empty());
            text += &format!(
                "\nleg {number}, {}: {}",
                leg.account.to_checksummed(),
                operations.as_deref().unwrap_or("confirm")
            );
            if self.status == DealStatus::Open {
                let standing = match (leg.standing, leg.signature_count) {
                    (LegStanding::Unsigned, count @ 1..) => {
                        format!("{count} of {} approvals", leg.required_signature_count)
                    }
                    (standing, _) => get_variant_name(&standing),
                };
                let will_lock = leg.is_locking && leg.standing != LegStanding::Locked;
                let note = if will_lock { "; signing locks it" } else { "" };
                text += &format!(" [{standing}{note}]");
            }
        }
        if self.status == DealStatus::Committed {
            text += &describe_creations(self.created.as_ref());
        }
        text.extend((self.acts.iter()).map(|act| format!("\n  {}", describe_act(act))));
        for party in &self.parties {
            text += &format!("\naccount {}", party.checksummed_account);
            for (effects, is_given, verb) in
                [(&party.gives, true, "gives"), (&party.gets, false, "gets")]
            {
                text.extend(
                    effects
                        .iter()
                        .map(|effect| format!("\n  {}", describe_effect(effect, is_given))),
                );
                text.extend(
                    effects
                        .is_empty()
                        .then(|| format!("\n  {verb} nothing on the ledger")),
                );
            }
        }
        text + &format!("\nproved in period {}", self.period)
    }
}
