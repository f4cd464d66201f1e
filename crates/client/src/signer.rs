//! Keys that sign requests, in this process or outside it.

use std::sync::Arc;

use futures_util::{
    FutureExt,
    future::{BoxFuture, ready},
};
use vidalia_crypto::SigningKey;
use vidalia_types::{PublicKey, REQUEST_NAMESPACE};

use crate::{SignedRequest, SigningError, UnsignedRequest};

/// An Ed25519 key that signs requests.
pub trait RequestSigner: Send + Sync {
    fn get_public_key(&self) -> PublicKey;

    /// Signs `request`. An implementation for a key outside this process passes the signature to
    /// [`UnsignedRequest::attach_verified_signature`].
    fn sign_request(
        &self,
        request: UnsignedRequest,
    ) -> BoxFuture<'_, Result<SignedRequest, SigningError>>;
}

impl RequestSigner for SigningKey {
    fn get_public_key(&self) -> PublicKey {
        SigningKey::get_public_key(self)
    }

    fn sign_request(
        &self,
        request: UnsignedRequest,
    ) -> BoxFuture<'_, Result<SignedRequest, SigningError>> {
        let signature = self.sign(REQUEST_NAMESPACE, &request.id.0);
        ready(Ok(request.attach_signature(signature))).boxed()
    }
}

macro_rules! forward_signer {
    ($($pointer:ty),*) => {$(
        impl<T: RequestSigner + ?Sized> RequestSigner for $pointer {
            fn get_public_key(&self) -> PublicKey {
                T::get_public_key(self)
            }

            fn sign_request(
                &self,
                request: UnsignedRequest,
            ) -> BoxFuture<'_, Result<SignedRequest, SigningError>> {
                T::sign_request(self, request)
            }
        }
    )*};
}

forward_signer!(&T, Arc<T>);
