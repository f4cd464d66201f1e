//! The public parameters that all dealings of one attempt share.

use vidalia_crypto::curve::G1Affine;
use vidalia_types::{EncryptionKey, Epoch, OperatorId, RegistryId, limits::MAX_OPERATORS};

use crate::{
    DealingError, keys::parse_encryption_key, statement::Statement, transcript::Transcript,
};

/// One attempt at key generation or resharing. A dealing verifies only in its own context.
#[derive(Clone, Debug)]
pub struct DealingContext {
    transcript: Transcript,
    pub(crate) threshold: usize,
    /// `y_i`, in recipient order.
    pub(crate) keys: Vec<G1Affine>,
}

impl DealingContext {
    /// Verifies the keys of `recipients`; the one at index `i` gets the share at `x = i + 1`.
    ///
    /// Equal keys are accepted. Both holders proved that they know the secret, so they learn
    /// nothing new, and a rejection would let two faulty recipients block the attempt.
    pub fn new(
        registry_id: RegistryId,
        epoch: Epoch,
        attempt: u32,
        threshold: usize,
        recipients: &[(OperatorId, EncryptionKey)],
    ) -> Result<Self, DealingError> {
        let recipient_count = recipients.len();
        if !(1..=recipient_count).contains(&threshold) || recipient_count > MAX_OPERATORS {
            return Err(DealingError::InvalidThreshold {
                threshold,
                recipient_count,
            });
        }
        let keys = recipients
            .iter()
            .map(|(operator, key)| parse_encryption_key(*operator, key));
        let message = (registry_id, epoch, attempt, threshold as u32, recipients);
        Ok(Self {
            transcript: Transcript::default().append_message("context", &message),
            threshold,
            keys: keys.collect::<Result<_, _>>()?,
        })
    }

    /// Returns the transcript from which both proofs of `statement` start.
    pub(crate) fn bind_statement(&self, dealer: OperatorId, statement: &Statement) -> Transcript {
        self.transcript
            .append_message("statement", &(dealer, statement))
    }
}
