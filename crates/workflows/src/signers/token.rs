//! An Ed25519 key on a PKCS#11 token.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};

use cryptoki::{
    context::{CInitializeArgs, CInitializeFlags, Pkcs11},
    error::{Error, RvError},
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::{Session, UserType},
    types::AuthPin,
};
use futures_util::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vidalia_client::{RequestSigner, SignedRequest, SigningError, UnsignedRequest};
use vidalia_types::{PublicKey, Signature};

use super::{SecretReader, SecretRequest};

/// The DER encoding of the object identifier 1.3.101.112 (RFC 8410).
const ED25519_PARAMETERS: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];
/// The time for each step on a token, of which a login may include typing on a PIN pad.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Modules stay loaded, because their initialization belongs to the process.
static MODULES: Mutex<BTreeMap<PathBuf, Pkcs11>> = Mutex::new(BTreeMap::new());

/// The location of a key on a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenKey {
    /// The absolute path of the vendor's shared library.
    pub module: PathBuf,
    pub token_label: String,
    pub key_label: String,
}

/// A session in which the user has logged in.
#[derive(Clone)]
pub(crate) struct TokenSession {
    key: TokenKey,
    session: Arc<Mutex<Session>>,
}

pub(crate) struct TokenSigner {
    session: TokenSession,
    private_key: ObjectHandle,
    public_key: PublicKey,
}

fn describe_error(error: Error) -> String {
    match error {
        Error::Pkcs11(RvError::PinIncorrect | RvError::PinLenRange, _) => {
            "the PIN is wrong".to_owned()
        }
        Error::Pkcs11(RvError::PinLocked, _) => "the PIN is locked".to_owned(),
        Error::Pkcs11(code, function) => format!("{function} returned {code:?}"),
        Error::LibraryLoading(cause) => match std::error::Error::source(&cause) {
            Some(source) => format!("cannot load the module: {source}"),
            None => format!("cannot load the module: {cause}"),
        },
        error => error.to_string(),
    }
}

/// Runs `call` on a thread of its own, which is abandoned after `timeout`: a call into a module
/// cannot be cancelled.
fn run_with_timeout<T: Send + 'static>(
    timeout: Duration,
    call: impl FnOnce() -> Result<T, String> + Send + 'static,
) -> Result<T, String> {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(call()).ok());
    (receiver.recv_timeout(timeout))
        .map_err(|_| format!("no answer within {} s", timeout.as_secs()))?
}

impl TokenKey {
    fn load_module(&self) -> Result<Pkcs11, Error> {
        let mut modules = MODULES.lock();
        if let Some(module) = modules.get(&self.module) {
            return Ok(module.clone());
        }
        let module = Pkcs11::new(&self.module)?;
        match module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            // Another path may lead to the same library.
            Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            Err(error) => return Err(error),
        }
        modules.insert(self.module.clone(), module.clone());
        Ok(module)
    }

    /// Returns a session on the only token with `token_label`, and whether that token has a PIN pad.
    fn open_token(&self, is_writable: bool) -> Result<(Session, bool), String> {
        let module = self.load_module().map_err(describe_error)?;
        let slots = module.get_slots_with_token().map_err(describe_error)?;
        let tokens = Vec::from_iter(slots.into_iter().filter_map(|slot| {
            let token = module.get_token_info(slot).ok()?;
            token.token_initialized().then_some((slot, token))
        }));
        let has_label =
            |entry: &&(_, cryptoki::slot::TokenInfo)| entry.1.label() == self.token_label;
        let [(slot, token)] = Vec::from_iter(tokens.iter().filter(has_label))[..] else {
            let labels = Vec::from_iter(tokens.iter().map(|(_, token)| token.label()));
            return Err(format!(
                "expected one token with this label, but the module has {labels:?}"
            ));
        };
        let session = match is_writable {
            true => module.open_rw_session(*slot),
            false => module.open_ro_session(*slot),
        };
        let has_pin_pad = token.protected_authentication_path();
        Ok((session.map_err(describe_error)?, has_pin_pad))
    }

    fn prefix_error(&self, cause: String) -> String {
        format!("token {:?}: {cause}", self.token_label)
    }
}

impl TokenSession {
    /// Tries the PIN once, because a token locks after a few wrong ones.
    pub(crate) fn log_in(
        key: &TokenKey,
        is_writable: bool,
        read_secret: SecretReader,
    ) -> Result<Self, String> {
        let owned_key = key.clone();
        let (session, has_pin_pad) =
            run_with_timeout(CALL_TIMEOUT, move || owned_key.open_token(is_writable))
                .map_err(|cause| key.prefix_error(cause))?;
        let session = Self {
            key: key.clone(),
            session: Arc::new(Mutex::new(session)),
        };
        let pin = (!has_pin_pad).then(|| read_secret(SecretRequest::Pin(&key.token_label)));
        let pin = pin.transpose()?.map(|pin| AuthPin::from(pin.as_str()));
        session.run_call(
            move |session| match session.login(UserType::User, pin.as_ref()) {
                Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(()),
                result => result,
            },
        )?;
        Ok(session)
    }

    fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Session) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, String> {
        let session = self.session.clone();
        run_with_timeout(CALL_TIMEOUT, move || {
            call(&session.lock()).map_err(describe_error)
        })
        .map_err(|cause| self.key.prefix_error(cause))
    }

    fn get_label(&self) -> Attribute {
        Attribute::Label(self.key.key_label.clone().into_bytes())
    }

    fn find_key(&self, class: ObjectClass) -> Result<ObjectHandle, String> {
        let key_type = Attribute::KeyType(KeyType::EC_EDWARDS);
        let template = [Attribute::Class(class), key_type, self.get_label()];
        match self.run_call(move |session| session.find_objects(&template))?[..] {
            [handle] => Ok(handle),
            ref handles => Err(self.key.prefix_error(format!(
                "expected one Ed25519 key of class {class} with the label {:?}, found {}",
                self.key.key_label,
                handles.len()
            ))),
        }
    }

    /// Generates a key pair whose private key cannot leave the token, unless the label is in use.
    pub(crate) fn generate_key(&self) -> Result<(), String> {
        let template = [self.get_label()];
        if !(self.run_call(move |session| session.find_objects(&template))?).is_empty() {
            return Err(self.key.prefix_error(format!(
                "the label {:?} is in use; choose another, or run `vidalia link-key`",
                self.key.key_label
            )));
        }
        let id = Attribute::Id(rand::random::<[u8; 2]>().to_vec());
        let shared = [Attribute::Token(true), self.get_label(), id];
        let public = [
            Attribute::Private(false),
            Attribute::Verify(true),
            Attribute::EcParams(ED25519_PARAMETERS.to_vec()),
        ];
        let private = [
            Attribute::Private(true),
            Attribute::Sign(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
        ];
        let (public, private) = (
            [&shared, &public[..]].concat(),
            [&shared, &private[..]].concat(),
        );
        let mechanism = || Mechanism::EccEdwardsKeyPairGen;
        self.run_call(move |session| session.generate_key_pair(&mechanism(), &public, &private))?;
        Ok(())
    }

    pub(crate) fn read_public_key(&self) -> Result<PublicKey, String> {
        let handle = self.find_key(ObjectClass::PUBLIC_KEY)?;
        let attributes = self
            .run_call(move |session| session.get_attributes(handle, &[AttributeType::EcPoint]))?;
        let point = match &attributes[..] {
            [Attribute::EcPoint(point)] => &point[..],
            _ => &[],
        };
        // Modules differ in whether they wrap the point in a DER octet string.
        (point.try_into().ok())
            .or_else(|| point.strip_prefix(&[0x04, 0x20])?.try_into().ok())
            .map(PublicKey)
            .ok_or_else(|| {
                let cause = format!("expected an Ed25519 point, got {} bytes", point.len());
                self.key.prefix_error(cause)
            })
    }

    pub(crate) fn create_signer(self, public_key: PublicKey) -> Result<TokenSigner, String> {
        Ok(TokenSigner {
            private_key: self.find_key(ObjectClass::PRIVATE_KEY)?,
            session: self,
            public_key,
        })
    }
}

impl RequestSigner for TokenSigner {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_request(
        &self,
        request: UnsignedRequest,
    ) -> BoxFuture<'_, Result<SignedRequest, SigningError>> {
        let (session, private_key) = (self.session.clone(), self.private_key);
        let message = request.build_message();
        let sign_message = move |session: &Session| {
            let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
            let bytes = session.sign(&mechanism, private_key, &message)?;
            Ok(Signature(bytes[..].try_into()?))
        };
        async move {
            let signature = tokio::task::spawn_blocking(move || session.run_call(sign_message))
                .await
                .unwrap_or_else(|error| Err(error.to_string()));
            request.attach_verified_signature(signature.map_err(SigningError::Failed)?)
        }
        .boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn abandon_call_that_does_not_return() {
        let (_sender, receiver) = mpsc::channel::<()>();
        let result = run_with_timeout(Duration::from_secs(1), move || Ok(receiver.recv().is_ok()));
        assert_eq!(result, Err("no answer within 1 s".to_owned()));
    }
}
