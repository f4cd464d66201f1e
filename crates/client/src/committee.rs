//! Reads the proof of the current members (`docs/protocol/clients.md`).

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep, timeout_at};
use vidalia_types::{
    Period, PublicKey, RegistryId, get_fault_limit, get_quorum, signed_history::CommitteeProof,
};
use vidalia_verify::MAX_CHECKPOINT_AGE_MS;

use crate::{
    Client, ReadError,
    failover::driver::{Driver, Exchange, Verdict},
    members::{Members, ProvedCommittee},
    read_exchange::Read,
    tally::Tally,
    transport::{Call, Reply},
};

const COMMITTEE_PATH: &str = "/v1/committee/proof?compact=true";
/// Time after which the committee is read again.
const COMMITTEE_LIFETIME: Duration = Duration::from_secs(60);
/// A signed read that is open for this long looks for a later committee, and again at this interval.
const STALLED_READ_DURATION: Duration = Duration::from_secs(1);
/// The timeout of that search, and the least time between two fetches of the committee.
const REFRESH_DURATION: Duration = Duration::from_secs(3);

/// Finds a proof that is fresh, or that a quorum of its own members states in a halt.
struct CommitteeExchange<'a> {
    client: &'a Client,
    min_period: Period,
    /// The exchange ends at a proof whose quorum exceeds this number of URLs.
    url_count: usize,
    /// Number of the called URLs that can be faulty.
    url_fault_limit: usize,
    /// The URLs that have sent each list of identity keys.
    senders: Tally<Vec<PublicKey>>,
    /// Set by the first proof that is not fresh.
    needs_signatures: bool,
    signers: Tally<Vec<PublicKey>>,
    /// A proof, and whether it is confirmed.
    result: Option<(ProvedCommittee, bool)>,
}

impl CommitteeExchange<'_> {
    /// A committee may have grown since `proved`, and its faulty members may outnumber the fault limit
    /// of that time. A slow clock hides the age of the proof, so an honest operator must have sent it.
    fn check_senders(&self, proved: &ProvedCommittee, sender_count: usize) -> Result<(), Verdict> {
        let (member_count, limit) = (proved.get_member_count(), self.url_fault_limit);
        match get_fault_limit(member_count) >= limit || sender_count > limit {
            true => Ok(()),
            false => Err(Verdict::Unconfirmed(format!(
                "{sender_count} operators prove a committee of only {member_count} members, expected {}",
                limit + 1
            ))),
        }
    }

    fn evaluate_reply(
        &mut self,
        operator: usize,
        reply: Reply,
    ) -> Result<(ProvedCommittee, bool), Verdict> {
        let body = reply
            .content
            .map_err(|error| match error.code.is_transient() {
                true => Verdict::RetryLater(error.to_string()),
                false => Verdict::Pending(error.to_string()),
            })?;
        let proved =
            ProvedCommittee::verify_body(self.client.get_verifier().get_group_key(), &body)?;
        let (period, min_period) = (proved.get_period(), self.min_period);
        if period < min_period {
            let description = format!("expected period {min_period} or later, got {period}");
            return Err(Verdict::Unconfirmed(description));
        }
        let age_ms = (self.client.get_corrected_ms()).saturating_sub(period.get_end_ms());
        let (is_fresh, quorum) = (
            age_ms <= MAX_CHECKPOINT_AGE_MS,
            get_quorum(proved.get_member_count()),
        );
        let sender_count = (self.senders).add_answer(operator, proved.list_identity_keys());
        if is_fresh || quorum > self.url_count {
            self.check_senders(&proved, sender_count)?;
            return Ok((proved, is_fresh));
        }
        self.needs_signatures = true;
        if reply.statement.is_none() {
            return Err(Verdict::Pending(format!(
                "period {period} ended {age_ms} ms ago"
            )));
        }
        let member = proved.verify_statement(reply.statement.as_ref())?;
        let count = self.signers.add_answer(member, proved.list_identity_keys());
        self.check_senders(&proved, sender_count)?;
        (count >= quorum).then_some((proved, true)).ok_or_else(|| {
            Verdict::Unconfirmed(format!(
                "period {period} ended {age_ms} ms ago, and {count} of its members state it, expected {quorum}"
            ))
        })
    }
}

impl Exchange for CommitteeExchange<'_> {
    fn build_call(&mut self, _operator: usize) -> Call {
        let call = Call::build_get(COMMITTEE_PATH.to_owned());
        if self.needs_signatures {
            call.with_nonce()
        } else {
            call
        }
    }

    fn handle_reply(&mut self, operator: usize, reply: Reply) -> Verdict {
        match self.evaluate_reply(operator, reply) {
            Ok(result) => self.result = Some(result),
            Err(verdict) => return verdict,
        }
        Verdict::Accepted
    }

    fn is_complete(&self) -> bool {
        self.result.is_some()
    }
}

impl Client {
    /// Returns the registry id: that of the registry file, or else a proved one.
    pub async fn get_registry_id(&self) -> Result<RegistryId, ReadError> {
        let fetch_id = || {
            self.run_listed_read(Read::from_path(COMMITTEE_PATH), |_, body| {
                let proved =
                    ProvedCommittee::verify_body(self.get_verifier().get_group_key(), body)?;
                Ok(proved.proof.governance.state.registry_id)
            })
        };
        Ok(*self.shared.registry_id.get_or_try_init(fetch_id).await?)
    }

    /// Returns a verified proof of the members that was current within the last minute.
    pub async fn fetch_committee_proof(&self) -> Result<CommitteeProof, ReadError> {
        let deadline = Instant::now() + self.options.read_timeout;
        Ok(self.fetch_members(deadline).await?.committee.proof.clone())
    }

    /// Returns the current members. Concurrent calls share one read.
    pub(crate) async fn fetch_members(&self, deadline: Instant) -> Result<Arc<Members>, ReadError> {
        let build_error = |cause| ReadError::Unavailable {
            last_error: format!("no proof of the current members: {cause}"),
        };
        let mut cache = (timeout_at(deadline, self.shared.members.lock()).await)
            .map_err(|_| build_error("no operator answered".to_owned()))?;
        cache.take_if(|members| members.confirmed_at.elapsed() >= COMMITTEE_LIFETIME);
        if let Some(members) = &*cache {
            return Ok(members.clone());
        }
        let members = (self.read_members(Period(0), deadline).await).map_err(build_error)?;
        Ok(cache.insert(Arc::new(members)).clone())
    }

    /// Returns the members once others have replaced `committee`. An open signed read waits for this.
    pub(crate) async fn wait_for_other_members(&self, committee: &ProvedCommittee) -> Arc<Members> {
        loop {
            sleep(STALLED_READ_DURATION).await;
            let members = self.refresh_members().await;
            if let Some(other) = members.filter(|members| members.committee.id != committee.id) {
                return other;
            }
        }
    }

    /// Returns the cached members after looking for a later proof, at a bounded rate. After a failure,
    /// as in a halt, they stay. Other reads use them meanwhile.
    async fn refresh_members(&self) -> Option<Arc<Members>> {
        let mut refreshed_at = self.shared.members_refreshed_at.lock().await;
        let cached = self.shared.members.lock().await.clone()?;
        if cached.confirmed_at.max(*refreshed_at).elapsed() < REFRESH_DURATION {
            return Some(cached);
        }
        // The end of the open read cancels this one.
        *refreshed_at = Instant::now();
        let min_period = cached.committee.get_period().get_next();
        let result = (self.read_members(min_period, *refreshed_at + REFRESH_DURATION)).await;
        *refreshed_at = Instant::now();
        let members = Arc::new(result.ok()?);
        *self.shared.members.lock().await = Some(members.clone());
        Some(members)
    }

    async fn read_members(&self, min_period: Period, deadline: Instant) -> Result<Members, String> {
        let listed = &self.shared.driver;
        let read = self.read_committee(listed, self.get_operator_count(), min_period, deadline);
        let (mut committee, is_confirmed) = read.await?;
        if !is_confirmed {
            let driver = committee.create_member_driver(listed);
            let read = self.read_committee(
                driver.as_ref().unwrap_or(listed),
                usize::MAX,
                min_period,
                deadline,
            );
            (committee, _) = read.await?;
        }
        Ok(Members {
            driver: committee.create_member_driver(listed),
            committee,
            confirmed_at: Instant::now(),
        })
    }

    async fn read_committee(
        &self,
        driver: &Driver,
        url_count: usize,
        min_period: Period,
        deadline: Instant,
    ) -> Result<(ProvedCommittee, bool), String> {
        let mut exchange = CommitteeExchange {
            client: self,
            min_period,
            url_count,
            url_fault_limit: get_fault_limit(driver.transport.get_operator_count()),
            senders: Tally::new(),
            needs_signatures: false,
            signers: Tally::new(),
            result: None,
        };
        let mut plan = self.build_plan(driver, &Read::from_path(COMMITTEE_PATH));
        // A new client would otherwise download this large proof from three operators at once.
        (plan.first_operator)
            .get_or_insert(rand::random_range(..driver.transport.get_operator_count()));
        let timeout = deadline - Instant::now();
        let last_error = self
            .run_exchange(driver, &mut exchange, plan, timeout, || {})
            .await;
        exchange.result.ok_or(last_error)
    }
}
