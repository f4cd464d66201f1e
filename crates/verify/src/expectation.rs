//! What the caller requires of a proof. An authentic proof alone may be for another receipt, or
//! from before the last transfer.

use vidalia_types::{Account, AccountId, Period, PublicKey, Receipt, ReceiptId, ReceiptStatus};

use crate::{
    VerifyError,
    limits::{MAX_CHECKPOINT_AGE_MS, MAX_CLOCK_SKEW_MS},
};

/// The periods for which a checkpoint is accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// A period that is current at the Unix time `now_ms`.
    Current { now_ms: u64 },
    /// Exactly this period, whatever its age.
    Period(Period),
}

impl Freshness {
    pub fn check_period(self, period: Period) -> Result<(), VerifyError> {
        match self {
            Self::Period(expected) if expected != period => Err(VerifyError::WrongPeriod {
                expected,
                actual: period,
            }),
            Self::Period(_) => Ok(()),
            Self::Current { now_ms } => {
                let age_ms = now_ms.saturating_sub(period.get_end_ms());
                let lead_ms = period.get_end_ms().saturating_sub(now_ms);
                if age_ms > MAX_CHECKPOINT_AGE_MS {
                    Err(VerifyError::StaleCheckpoint { period, age_ms })
                } else if lead_ms > MAX_CLOCK_SKEW_MS {
                    Err(VerifyError::FutureCheckpoint { period, lead_ms })
                } else {
                    Ok(())
                }
            }
        }
    }
}

/// Checks that the authentic `account` has exactly `key` and `recovery_key`. The warehouse that
/// opens an account chooses both, and either controls it.
pub fn check_account_keys(
    account: &Account,
    key: PublicKey,
    recovery_key: Option<PublicKey>,
) -> Result<(), VerifyError> {
    if account.key != key {
        let (expected, actual) = (key, account.key);
        return Err(VerifyError::WrongKey { expected, actual });
    }
    if account.recovery_key != recovery_key {
        let (expected, actual) = (recovery_key, account.recovery_key);
        return Err(VerifyError::WrongRecoveryKey { expected, actual });
    }
    Ok(())
}

/// The claim that a receipt proof must establish.
///
/// A cancelled or split receipt keeps its last holder but is no claim to grain, so naming
/// `holder` or `pledgee` also requires an active receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expectation {
    pub receipt: ReceiptId,
    /// `None` accepts any holder.
    pub holder: Option<AccountId>,
    /// `None` accepts any pledgee, and an unpledged receipt.
    pub pledgee: Option<AccountId>,
    pub freshness: Freshness,
}

impl Expectation {
    /// Returns the expectation of `receipt` with any holder and pledgee.
    pub fn new(receipt: ReceiptId, freshness: Freshness) -> Self {
        Self {
            receipt,
            holder: None,
            pledgee: None,
            freshness,
        }
    }

    /// Checks the claim against `receipt`, the authentic record at the end of `period`.
    pub(crate) fn check_receipt(
        &self,
        receipt: &Receipt,
        period: Period,
    ) -> Result<(), VerifyError> {
        if receipt.id != self.receipt {
            return Err(VerifyError::WrongReceipt {
                expected: self.receipt,
                actual: receipt.id,
            });
        }
        self.freshness.check_period(period)?;
        check_receipt_accounts(receipt, self.holder, self.pledgee)
    }
}

/// Checks `holder` and `pledgee`, as in an [`Expectation`], against the authentic `receipt`.
pub fn check_receipt_accounts(
    receipt: &Receipt,
    holder: Option<AccountId>,
    pledgee: Option<AccountId>,
) -> Result<(), VerifyError> {
    if holder.or(pledgee).is_some() && receipt.status != ReceiptStatus::Active {
        return Err(VerifyError::RetiredReceipt {
            actual: receipt.status,
        });
    }
    if let Some(expected) = holder.filter(|holder| *holder != receipt.holder) {
        return Err(VerifyError::WrongHolder {
            expected,
            actual: receipt.holder,
        });
    }
    if let Some(expected) = pledgee.filter(|_| pledgee != receipt.pledgee) {
        return Err(VerifyError::WrongPledgee {
            expected,
            actual: receipt.pledgee,
        });
    }
    Ok(())
}

/// Checks that `holder` can sell the authentic `receipt`: it is active, and neither pledged nor
/// locked. Only a proof with the site shows whether that is suspended.
pub fn check_unencumbered(receipt: &Receipt, holder: AccountId) -> Result<(), VerifyError> {
    check_receipt_accounts(receipt, Some(holder), None)?;
    (receipt.pledgee).map_or(Ok(()), |actual| Err(VerifyError::Encumbered { actual }))
}
