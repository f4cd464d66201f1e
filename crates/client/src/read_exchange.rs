//! One read, and its exchange with the operators.

use std::{collections::BTreeSet, time::Duration};

use tokio::{sync::Notify, time::Instant};
use vidalia_types::{
    Hash, Period, ReceiptId,
    api::{ErrorCode, ErrorResponse},
    get_fault_limit, get_quorum,
};

use crate::{
    Client, ReadError,
    failover::{
        Plan, Traffic,
        driver::{Driver, Exchange, Verdict},
    },
    members::ProvedCommittee,
    tally::Tally,
    transport::{Call, Reply},
};

/// Longest wait for the end of a requested period.
const MAX_PERIOD_WAIT: Duration = Duration::from_secs(10);
/// Operators keep the state of a period for 64 s. A slow mirror may use up this much of that time.
const MAX_MIRROR_AGE_MS: u64 = 12_000;

/// A call that any operator can answer.
pub(crate) struct Read {
    pub call: Call,
    pub traffic: Traffic,
    /// The period that an operator must have signed before it can answer.
    pub period: Option<Period>,
    /// The answer must include every request that was acknowledged before this time.
    pub current_at: Option<Instant>,
    /// Whether the answer has no proof, so that more members than can be faulty must sign it.
    pub needs_agreement: bool,
    /// Whether the answer needs history or an index that only some operators keep.
    pub needs_optional_data: bool,
    /// Whether the answer needs the state of exactly `period`.
    pub needs_past_state: bool,
    /// Whether a later period is signed, so that waiting does not cure `NotSigned`.
    pub is_past: bool,
    /// Whether an honest operator can answer with a permanent error.
    pub is_refusable: bool,
    /// A receipt without which, at exactly `period`, the answer is `NotFound`.
    pub required_receipt: Option<ReceiptId>,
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
            required_receipt: None,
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

/// The sender of a response: member `index` of `count` in a signed read that needs agreement, and
/// otherwise a server of the list.
#[derive(Clone, Copy)]
pub(crate) struct Source {
    pub index: usize,
    pub count: usize,
    /// The id of the committee that `index` refers to, if any.
    pub committee: Option<Hash>,
    /// No later than the sender received the call.
    pub sent_at: Instant,
}

/// What a read has counted. The faulty members of two committees must not add up, and an index
/// names another member in each, so the counts start again when the committee changes.
#[derive(Default)]
pub(crate) struct CommitteeCounts<T> {
    committee: Option<Hash>,
    counts: T,
}

impl<T: Default> CommitteeCounts<T> {
    pub fn select_counts(&mut self, source: Source) -> &mut T {
        if self.committee != source.committee {
            (self.committee, self.counts) = (source.committee, T::default());
        }
        &mut self.counts
    }
}

/// Who counts toward an agreement.
enum Voters<'a> {
    /// The `count` operators of the registry file, whose refusals end no read. `is_refused` is notified
    /// once more of them have refused than can be faulty.
    Listed {
        count: usize,
        is_refused: &'a Notify,
    },
    Members(&'a ProvedCommittee),
}

struct ReadExchange<'a, T, F> {
    read: &'a Read,
    voters: Voters<'a>,
    verify_body: F,
    refusals: Tally<ErrorCode>,
    /// The voters that have refused; of members, only those that lack the data.
    refusing_voters: BTreeSet<usize>,
    /// An error that an honest member gave.
    refusal: Option<ErrorResponse>,
    result: Option<Result<T, ErrorResponse>>,
}

impl<T, F: FnMut(Source, &[u8]) -> Result<T, Verdict>> ReadExchange<'_, T, F> {
    /// Returns whether the refusal is of history, of which one remaining member's proof would suffice.
    fn may_have_other_holder(&self) -> bool {
        let code = self.refusal.as_ref().map(|refusal| refusal.code);
        self.read.needs_optional_data
            && !self.read.needs_agreement
            && matches!(code, Some(ErrorCode::PeriodExpired | ErrorCode::Disabled))
            && matches!(self.voters, Voters::Members(committee) if self.refusing_voters.len() < committee.get_member_count())
    }

    fn record_refusal(&mut self, source: Source, error: ErrorResponse) {
        // Other operators may still keep the period, the history or the index.
        let is_local = match error.code {
            ErrorCode::PeriodExpired => true,
            ErrorCode::Disabled | ErrorCode::NotSigned | ErrorCode::NotFound => {
                self.read.needs_optional_data
            }
            _ => false,
        };
        self.refusing_voters
            .extend(is_local.then_some(source.index));
        let is_agreed =
            self.refusals.add_answer(source.index, error.code) > get_fault_limit(source.count);
        if is_agreed {
            self.refusal = Some(error);
        }
        let is_final =
            self.refusing_voters.len() >= get_quorum(source.count) || (is_agreed && !is_local);
        if is_final && !self.may_have_other_holder() {
            self.result = self.refusal.clone().map(Err);
        }
    }

    fn identify_source(&self, operator: usize, reply: &Reply) -> Result<Source, Verdict> {
        let (index, count, committee) = match self.voters {
            Voters::Listed { count, .. } => (operator, count, None),
            // A proof needs no signature.
            Voters::Members(_) if reply.content.is_ok() && !self.read.needs_agreement => {
                (operator, 0, None)
            }
            Voters::Members(committee) => (
                committee.verify_statement(reply.statement.as_ref())?,
                committee.get_member_count(),
                Some(committee.id),
            ),
        };
        Ok(Source {
            index,
            count,
            committee,
            sent_at: reply.sent_at,
        })
    }

    fn evaluate_reply(&mut self, operator: usize, reply: &Reply) -> Result<T, Verdict> {
        let error = match &reply.content {
            Ok(body) => {
                let source = self.identify_source(operator, reply)?;
                return (self.verify_body)(source, body);
            }
            Err(error) => error,
        };
        let description = error.to_string();
        Err(match (error.code, &self.voters) {
            (code, _) if code.is_transient() => Verdict::RetryLater(description),
            (ErrorCode::NotSigned, _) if !self.read.is_past => Verdict::Pending(description),
            (ErrorCode::Internal, _) => Verdict::Pending(description),
            _ if !self.read.is_refusable => Verdict::Invalid(description),
            // A mirror's refusal counts for nothing.
            (_, Voters::Listed { count, .. }) if operator >= *count => {
                Verdict::Pending(description)
            }
            (_, Voters::Listed { count, is_refused }) => {
                self.refusing_voters.insert(operator);
                if self.refusing_voters.len() > get_fault_limit(*count) {
                    is_refused.notify_one();
                }
                Verdict::Unconfirmed(description)
            }
            (_, Voters::Members(_)) => {
                self.record_refusal(self.identify_source(operator, reply)?, error.clone());
                Verdict::Unconfirmed(description)
            }
        })
    }
}

impl<T, F: FnMut(Source, &[u8]) -> Result<T, Verdict>> Exchange for ReadExchange<'_, T, F> {
    fn build_call(&mut self, _operator: usize) -> Call {
        let mut call = self.read.call.clone();
        let age = self.read.current_at.map(|time| time.elapsed());
        (call.path).extend(age.map(|age| format!("&max_age_ms={}", age.as_millis())));
        match self.voters {
            Voters::Listed { .. } => call,
            Voters::Members(_) => call.with_nonce(),
        }
    }

    fn handle_reply(&mut self, operator: usize, reply: Reply) -> Verdict {
        match self.evaluate_reply(operator, &reply) {
            Ok(value) => self.result = Some(Ok(value)),
            Err(verdict) => return verdict,
        }
        Verdict::Accepted
    }

    fn is_complete(&self) -> bool {
        self.result.is_some()
    }
}

impl Client {
    /// Returns the first value that `verify_body` accepts for a response body. Only an answer that needs
    /// agreement, or a refusal, makes the read depend on the committee. If the members change, the read
    /// starts again, so `verify_body` counts sources in [`CommitteeCounts`].
    pub(crate) async fn run_read<T>(
        &self,
        read: Read,
        mut verify_body: impl FnMut(Source, &[u8]) -> Result<T, Verdict>,
    ) -> Result<T, ReadError> {
        let deadline = self.compute_deadline(&read);
        let mut members = if read.needs_agreement {
            self.fetch_members(deadline).await?
        } else {
            let is_refused = &Notify::new();
            let voters = Voters::Listed {
                count: self.get_operator_count(),
                is_refused,
            };
            let fetch_members = async {
                is_refused.notified().await;
                tokio::select! {
                    biased;
                    members = self.fetch_members(deadline) => members.ok().map(Ok),
                    Some(refusal) = self.prove_absence(&read) => Some(Err(refusal)),
                }
            };
            // The read continues meanwhile, because a proof from any operator would end it.
            tokio::select! {
                biased;
                result = self.exchange_read(&self.shared.driver, &read, voters, deadline, &mut verify_body) => return result,
                Some(members) = fetch_members => members.map_err(ReadError::Refused)?,
            }
        };
        let client = self.without_mirrors();
        loop {
            let driver = members.driver.as_ref().unwrap_or(&self.shared.driver);
            let voters = Voters::Members(&members.committee);
            members = tokio::select! {
                biased;
                result = client.exchange_read(driver, &read, voters, deadline, &mut verify_body) => return result,
                other = self.wait_for_other_members(&members.committee) => other,
            };
        }
    }

    /// Like [`Client::run_read`], but trusts the registry file's list, and accepts no refusal.
    pub(crate) async fn run_listed_read<T>(
        &self,
        read: Read,
        verify_body: impl FnMut(Source, &[u8]) -> Result<T, Verdict>,
    ) -> Result<T, ReadError> {
        let voters = Voters::Listed {
            count: self.get_operator_count(),
            is_refused: &Notify::new(),
        };
        let deadline = self.compute_deadline(&read);
        self.exchange_read(&self.shared.driver, &read, voters, deadline, verify_body)
            .await
    }

    async fn exchange_read<T>(
        &self,
        driver: &Driver,
        read: &Read,
        voters: Voters<'_>,
        deadline: Instant,
        verify_body: impl FnMut(Source, &[u8]) -> Result<T, Verdict>,
    ) -> Result<T, ReadError> {
        let mut exchange = ReadExchange {
            read,
            voters,
            verify_body,
            refusals: Tally::new(),
            refusing_voters: BTreeSet::new(),
            refusal: None,
            result: None,
        };
        let (plan, timeout) = (self.build_plan(driver, read), deadline - Instant::now());
        let last_error = self
            .run_exchange(driver, &mut exchange, plan, timeout, || {})
            .await;
        if exchange.result.is_none() && exchange.may_have_other_holder() {
            let last_error = format!(
                "{} members do not keep this history, and the others have not answered; {last_error}",
                exchange.refusing_voters.len()
            );
            return Err(ReadError::Unavailable { last_error });
        }
        let result = exchange.result.or(exchange.refusal.map(Err));
        (result.ok_or(ReadError::Unavailable { last_error })?).map_err(ReadError::Refused)
    }

    /// Returns the time until the period of `read` ends.
    fn compute_wait(&self, read: &Read) -> Duration {
        let end_ms = read.period.map_or(0, Period::get_end_ms);
        Duration::from_millis(end_ms.saturating_sub(self.get_corrected_ms())).min(MAX_PERIOD_WAIT)
    }

    fn compute_deadline(&self, read: &Read) -> Instant {
        Instant::now() + self.compute_wait(read) + self.options.read_timeout
    }

    pub(crate) fn build_plan(&self, driver: &Driver, read: &Read) -> Plan {
        let is_recent = |period: Period| {
            self.get_corrected_ms().saturating_sub(period.get_end_ms()) <= MAX_MIRROR_AGE_MS
        };
        Plan {
            traffic: read.traffic,
            needs_agreement: read.needs_agreement,
            ready_at_ms: driver.get_now_ms() + self.compute_wait(read).as_millis() as u64,
            period: read.period.map(|period| period.0),
            first_operator: self.first_operator,
            // With a slow clock, a current proof rests on the clock of the server.
            prefers_mirrors: self.uses_mirrors
                && read.current_at.is_none()
                && !read.needs_agreement
                && read
                    .period
                    .is_some_and(|period| !read.needs_past_state || is_recent(period)),
        }
    }
}
