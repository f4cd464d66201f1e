//! One read, and its exchange with the operators.

use std::{collections::BTreeSet, time::Duration};

use tokio::time::Instant;
use vidalia_types::{
    Period,
    api::{ErrorCode, ErrorResponse},
};

use crate::{
    failover::{
        Traffic,
        driver::{Exchange, Verdict},
    },
    tally::Tally,
    transport::{Call, Reply},
};

/// Wait for the other operators after a quorum lacks history that one of them could prove.
const HOLDER_WAIT: Duration = Duration::from_secs(1);

/// A call that any operator can answer.
pub(crate) struct Read {
    pub call: Call,
    pub traffic: Traffic,
    /// The period that an operator must have signed before it can answer.
    pub period: Option<Period>,
    /// The answer must include every request that was acknowledged before this time.
    pub current_at: Option<Instant>,
    /// Whether the answer has no proof, so that more operators than can be faulty must give it.
    pub needs_agreement: bool,
    /// Whether the answer needs history or an index that only some operators keep.
    pub needs_optional_data: bool,
    /// Whether the answer needs the state of exactly `period`.
    pub needs_past_state: bool,
    /// Whether a later period is signed, so that waiting does not cure `NotSigned`.
    pub is_past: bool,
    /// Whether an honest operator can answer with a permanent error.
    pub is_refusable: bool,
}

impl Read {
    pub fn new(call: Call) -> Self {
        Self {
            call,
            traffic: Traffic::Read,
            period: None,
            current_at: None,
            needs_agreement: false,
            needs_optional_data: false,
            needs_past_state: false,
            is_past: false,
            is_refusable: true,
        }
    }

    pub fn from_path(path: &str) -> Self {
        Self::new(Call::build_get(path.to_owned()))
    }

    pub fn with_agreement(self) -> Self {
        Self {
            needs_agreement: true,
            ..self.with_optional_data()
        }
    }

    pub fn with_optional_data(self) -> Self {
        Self {
            needs_optional_data: true,
            ..self
        }
    }

    pub fn without_refusals(self) -> Self {
        Self {
            is_refusable: false,
            ..self
        }
    }

    pub(crate) fn for_checkpoint(path: &str) -> Self {
        Self {
            traffic: Traffic::Checkpoint,
            ..Self::from_path(path)
        }
    }

    pub fn with_period(self, period: Period) -> Self {
        let traffic = match self.traffic {
            Traffic::Read => Traffic::Proof,
            traffic => traffic,
        };
        Self {
            period: Some(period),
            traffic,
            ..self
        }
    }
}

pub(crate) struct ReadExchange<T, F> {
    pub read: Read,
    pub verify_body: F,
    pub operator_count: usize,
    pub agreement_count: usize,
    pub quorum: usize,
    pub refusals: Tally<ErrorCode>,
    /// The operators whose refusal says only that they lack the data.
    pub lacking_operators: BTreeSet<usize>,
    /// An error that an honest operator gave.
    pub refusal: Option<ErrorResponse>,
    pub deadline: Option<Instant>,
    pub result: Option<Result<T, ErrorResponse>>,
}

impl<T, F> ReadExchange<T, F> {
    /// Returns whether a quorum lacks history of which one remaining operator's proof would suffice.
    fn may_have_other_holder(&self) -> bool {
        let code = self.refusal.as_ref().map(|refusal| refusal.code);
        self.read.needs_optional_data
            && !self.read.needs_agreement
            && matches!(code, Some(ErrorCode::PeriodExpired | ErrorCode::Disabled))
            && (self.quorum..self.operator_count).contains(&self.lacking_operators.len())
    }
}

impl<T, F: FnMut(usize, &[u8]) -> Result<T, Verdict>> Exchange for ReadExchange<T, F> {
    fn build_call(&mut self, _operator: usize) -> Call {
        let mut call = self.read.call.clone();
        let age = self.read.current_at.map(|time| time.elapsed());
        (call.path).extend(age.map(|age| format!("&max_age_ms={}", age.as_millis())));
        call
    }

    fn handle_reply(&mut self, operator: usize, reply: Reply) -> Verdict {
        let error = match reply
            .content
            .map(|body| (self.verify_body)(operator, &body))
        {
            Ok(Ok(value)) => {
                self.result = Some(Ok(value));
                return Verdict::Accepted;
            }
            Ok(Err(verdict)) => return verdict,
            Err(error) => error,
        };
        let description = error.to_string();
        match error.code {
            code if code.is_transient() => Verdict::RetryLater(description),
            ErrorCode::NotSigned if !self.read.is_past => Verdict::Pending(description),
            ErrorCode::Internal => Verdict::Pending(description),
            _ if !self.read.is_refusable => Verdict::Invalid(description),
            // A mirror does not count toward an agreement.
            _ if operator >= self.operator_count => Verdict::Pending(description),
            code => {
                let count = self.refusals.add_answer(operator, code);
                // Other operators may still keep the period, the history or the index.
                let is_local = match code {
                    ErrorCode::PeriodExpired => true,
                    ErrorCode::Disabled | ErrorCode::NotSigned | ErrorCode::NotFound => {
                        self.read.needs_optional_data
                    }
                    _ => false,
                };
                self.lacking_operators.extend(is_local.then_some(operator));
                if count >= self.agreement_count {
                    self.refusal = Some(error);
                }
                if self.may_have_other_holder() {
                    self.deadline.get_or_insert(Instant::now() + HOLDER_WAIT);
                } else if self.lacking_operators.len() >= self.quorum
                    || (count >= self.agreement_count && !is_local)
                {
                    self.result = self.refusal.clone().map(Err);
                }
                Verdict::Unconfirmed(description)
            }
        }
    }

    fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    fn is_complete(&self) -> bool {
        self.result.is_some()
    }
}
