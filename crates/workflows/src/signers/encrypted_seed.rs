//! An Ed25519 seed under a passphrase: Argon2id and XChaCha20-Poly1305.

use argon2::{Algorithm, Argon2, Params, Version};
use chacha20poly1305::{AeadInOut, KeyInit, XChaCha20Poly1305};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use vidalia_crypto::SigningKey;
use vidalia_types::PublicKey;
use zeroize::Zeroizing;

/// The second recommendation of RFC 9106, section 4, but with one lane, as libsodium requires.
const MEMORY_KIB: u32 = 64 * 1024;
const ITERATION_COUNT: u32 = 3;
/// These limit the memory and the time that a damaged file can demand.
const MAX_MEMORY_KIB: u32 = 1024 * 1024;
const MAX_ITERATION_COUNT: u32 = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EncryptedSeed {
    memory_kib: u32,
    iteration_count: u32,
    #[serde(with = "const_hex::serde::no_prefix")]
    salt: [u8; 16],
    #[serde(with = "const_hex::serde::no_prefix")]
    nonce: [u8; 24],
    #[serde(with = "const_hex::serde::no_prefix")]
    ciphertext: [u8; 32],
    #[serde(with = "const_hex::serde::no_prefix")]
    tag: [u8; 16],
}

impl EncryptedSeed {
    /// The public key of `key` is the associated data.
    pub(crate) fn encrypt_key(key: &SigningKey, passphrase: &str) -> Result<Self, String> {
        if passphrase.is_empty() {
            return Err("the new passphrase is empty".to_owned());
        }
        let mut encrypted = Self {
            memory_kib: MEMORY_KIB,
            iteration_count: ITERATION_COUNT,
            salt: rand::random(),
            nonce: rand::random(),
            ciphertext: [0; 32],
            tag: [0; 16],
        };
        let (nonce, mut buffer) = (encrypted.nonce.into(), key.get_seed());
        let tag = (encrypted.derive_cipher(passphrase)?)
            .encrypt_inout_detached(&nonce, &key.get_public_key().0, (&mut buffer[..]).into())
            .expect("32 bytes are within the length limit of the cipher");
        (encrypted.ciphertext, encrypted.tag) = (*buffer, tag.into());
        Ok(encrypted)
    }

    pub(crate) fn decrypt_key(
        &self,
        public_key: &PublicKey,
        passphrase: &str,
    ) -> Result<SigningKey, String> {
        let (nonce, tag) = (self.nonce.into(), self.tag.into());
        let mut seed = Zeroizing::new(self.ciphertext);
        (self.derive_cipher(passphrase)?)
            .decrypt_inout_detached(&nonce, &public_key.0, (&mut seed[..]).into(), &tag)
            .ok()
            .map(|()| SigningKey::from_seed(&seed))
            .filter(|key| key.get_public_key() == *public_key)
            .ok_or_else(|| "the passphrase is wrong, or the file is damaged".to_owned())
    }

    fn derive_cipher(&self, passphrase: &str) -> Result<XChaCha20Poly1305, String> {
        let (memory_kib, iteration_count) = (self.memory_kib, self.iteration_count);
        let parameters = Params::new(memory_kib, iteration_count, 1, None)
            .ok()
            .filter(|_| memory_kib <= MAX_MEMORY_KIB && iteration_count <= MAX_ITERATION_COUNT)
            .ok_or_else(|| {
                format!(
                    "expected a memory_kib of 8 to {MAX_MEMORY_KIB} and an iteration_count of 1 to \
                     {MAX_ITERATION_COUNT}, got {memory_kib} and {iteration_count}"
                )
            })?;
        // Keyboards differ in how they compose accented letters. NFC at most triples the length,
        // so no reallocation leaves a copy.
        let mut normalized = Zeroizing::new(String::with_capacity(passphrase.len() * 3));
        normalized.extend(passphrase.nfc());
        let mut key = Zeroizing::new([0; 32]);
        Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters)
            .hash_password_into(normalized.as_bytes(), &self.salt, &mut *key)
            .map_err(|error| format!("cannot derive the encryption key: {error}"))?;
        Ok(XChaCha20Poly1305::new((&*key).into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decrypt_only_unchanged_seed_with_equivalent_passphrase() {
        let key = SigningKey::from_seed(&[7; 32]);
        let public_key = key.get_public_key();
        let encrypted = EncryptedSeed::encrypt_key(&key, "r\u{e9}colte").unwrap();
        let decrypted = encrypted.decrypt_key(&public_key, "re\u{301}colte");
        assert_eq!(decrypted.unwrap().get_seed(), key.get_seed());
        assert!(encrypted.decrypt_key(&public_key, "recolte").is_err());
        let other_key = PublicKey([1; 32]);
        assert!(encrypted.decrypt_key(&other_key, "r\u{e9}colte").is_err());
        let changes: [fn(&mut EncryptedSeed); 4] = [
            |seed| seed.ciphertext[0] ^= 1,
            |seed| seed.memory_kib = 8,
            |seed| seed.memory_kib = u32::MAX,
            |seed| seed.iteration_count = u32::MAX,
        ];
        for change_field in changes {
            let mut damaged = encrypted.clone();
            change_field(&mut damaged);
            assert!(damaged.decrypt_key(&public_key, "r\u{e9}colte").is_err());
        }
    }
}
