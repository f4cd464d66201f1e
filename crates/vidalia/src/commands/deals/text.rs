//! The review of a deal, for people.

use vidalia_cli::output::get_variant_name;
use vidalia_types::{AccountId, LEDGER_ACCOUNT, format_quantity};
use vidalia_workflows::deals::{
    ActReview, DealReview, DealStatus, Effect, LegStanding, Right, describe_action,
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
        format_quantity(effect.quantity, effect.unit),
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
        (Right::Title, None) => subject,
        (Right::Title, Some(pledgee)) => {
            format!("{subject}, PLEDGED to {},", pledgee.to_checksummed())
        }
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

fn describe_status(review: &DealReview) -> String {
    let deadline = format_time(review.deadline_ms);
    let unlocked = review.unlocked_accounts.iter().copied();
    let unlocked = Vec::from_iter(unlocked.map(AccountId::to_checksummed)).join(", ");
    match review.status {
        DealStatus::Open if unlocked.is_empty() => {
            format!("open and locked: anyone can submit it until {deadline}")
        }
        DealStatus::Open if review.is_secured => format!(
            "open and locked until {deadline}: it needs only the confirmation of {unlocked}, who can also withdraw"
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
                let will_lock = leg.is_locking && leg.standing != LegStanding::Locked;
                let note = if will_lock { "; signing locks it" } else { "" };
                text += &format!(" [{}{note}]", get_variant_name(&leg.standing));
            }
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
