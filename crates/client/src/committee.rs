//! The members' identity keys, proved under the group key. One operator can list several URLs of its
//! own in a registry file, but cannot sign for other members.

use std::{collections::BTreeSet, sync::Arc};

use vidalia_types::signed_history::CommitteeProof;
use vidalia_verify::{Freshness, verify_committee_proof};

use crate::{
    Client, ReadError, failover::driver::Verdict, membership::ProvedCommittee, read_exchange::Read,
    transport::parse_json,
};

impl Client {
    /// Returns the committee of a current checkpoint. In a halt there is none, so the newest of more
    /// operators than can be faulty suffices.
    pub(crate) async fn fetch_proved_committee(&self) -> Result<Arc<ProvedCommittee>, ReadError> {
        if let Some(proved) = self.shared.proved_committee.get_committee() {
            return Ok(proved);
        }
        let (mut newest, mut operators) = (None::<Arc<ProvedCommittee>>, BTreeSet::new());
        let read = Read::from_path("/v1/committee/proof").with_optional_data();
        let read = self.run_read(read, |operator, body| {
            let proof: CommitteeProof = parse_json(body).map_err(Verdict::Invalid)?;
            let committee = verify_committee_proof(self.get_verifier().get_group_key(), &proof)
                .map_err(|error| Verdict::Invalid(error.to_string()))?;
            let period = proof.governance.checkpoint.period;
            let now_ms = self.get_corrected_ms();
            let is_current = Freshness::Current { now_ms }.check_period(period).is_ok();
            newest.take_if(|other| is_current || other.period < period);
            let newest = newest.get_or_insert(Arc::new(ProvedCommittee {
                committee,
                registry_id: proof.governance.state.registry_id,
                period,
            }));
            operators.insert(operator);
            (is_current || operators.len() >= self.get_agreement_count())
                .then(|| newest.clone())
                .ok_or_else(|| Verdict::Unconfirmed(format!("period {period} is not current")))
        });
        let proved = read.await.map_err(|error| ReadError::Unavailable {
            last_error: format!(
                "no operator proves the committee, as before their upgrade: {error}"
            ),
        })?;
        self.shared.proved_committee.set_committee(proved.clone());
        Ok(proved)
    }
}
