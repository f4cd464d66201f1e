//! Mutually authenticated TLS 1.3 with raw Ed25519 public keys (RFC 7250).

use std::sync::Arc;

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use vidalia_types::PublicKey;
use zeroize::Zeroizing;

use super::peers::{PeerWatch, find_operator};

/// DER of an Ed25519 `SubjectPublicKeyInfo` (RFC 8410) up to the key.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// DER of an Ed25519 `PrivateKeyInfo` (RFC 8410) up to the seed.
const SEED_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Returns the Ed25519 key in the raw public key `certificate`.
pub fn parse_public_key(certificate: &CertificateDer<'_>) -> Option<PublicKey> {
    let key = certificate.strip_prefix(PUBLIC_KEY_PREFIX)?;
    key.try_into().ok().map(PublicKey)
}

/// Returns configurations that authenticate with `identity_seed` and accept only `peers`.
/// Resumption is off, so that every connection checks the current peer table.
pub fn build_configurations(
    identity_seed: &[u8; 32],
    peers: PeerWatch,
) -> Result<(ClientConfig, ServerConfig), Error> {
    let private_key = Zeroizing::new([SEED_PREFIX, identity_seed].concat());
    let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&private_key[..]))?;
    let public_key = signer.public_key().ok_or(Error::NoCertificatesPresented)?;
    let certificates = vec![public_key.to_vec().into()];
    let identity = Arc::new(CertifiedKey::new(certificates, signer));

    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites = vec![
        aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
        aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    // Peer traffic has no secrets, and the default groups add two more key shares to a handshake.
    provider.kx_groups = vec![aws_lc_rs::kx_group::X25519];
    let algorithms = provider.signature_verification_algorithms;
    let verifier = Arc::new(PeerVerifier { peers, algorithms });
    let provider = Arc::new(provider);

    let resolver = AlwaysResolvesClientRawPublicKeys::new(identity.clone());
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier.clone())
        .with_client_cert_resolver(Arc::new(resolver));
    client.resumption = Resumption::disabled();
    client.enable_sni = false;

    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

/// Accepts the identity key of any current peer, as a client or as a server.
#[derive(Debug)]
struct PeerVerifier {
    peers: PeerWatch,
    algorithms: WebPkiSupportedAlgorithms,
}

impl PeerVerifier {
    fn check_membership(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        let key = parse_public_key(certificate).ok_or(CertificateError::BadEncoding)?;
        find_operator(&self.peers, &key).ok_or(CertificateError::UnknownIssuer)?;
        Ok(())
    }
}

/// The methods that `ServerCertVerifier` and `ClientCertVerifier` have in common.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = certificate.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PeerVerifier {
    implement_signature_checks!();

    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_membership(certificate)?;
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for PeerVerifier {
    implement_signature_checks!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_membership(certificate)?;
        Ok(ClientCertVerified::assertion())
    }
}
