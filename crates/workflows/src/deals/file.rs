//! The file of a deal and its signatures. It comes from other parties, so loading checks all of it.

use std::{fs::File, io, os::unix::fs::MetadataExt, path::Path};

use serde::{Deserialize, Serialize};
use vidalia_crypto::verify_signature;
use vidalia_system::files::{FileError, read_json, write_checked_json};
use vidalia_types::{
    Deal, Extension, LegSignature, MAX_APPROVALS, MAX_REFERENCE_BYTES, REQUEST_NAMESPACE,
    RegistryId, SignedDeal, compute_request_id, encode,
};

const DEAL_FILE_VERSION: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DealFile {
    format_version: u8,
    pub registry_id: RegistryId,
    pub deal: Deal,
    /// By ascending `leg_index` and `key`.
    pub signatures: Vec<LegSignature>,
}

/// Returns the file at `path` once this process has its lock. An update replaces the file, so the
/// lock of a replaced one does not count.
fn lock_file(path: &Path) -> io::Result<File> {
    loop {
        let file = File::open(path)?;
        file.lock()?;
        if file.metadata()?.ino() == path.metadata()?.ino() {
            return Ok(file);
        }
    }
}

impl DealFile {
    pub fn new(registry_id: RegistryId, deal: Deal) -> Self {
        Self {
            format_version: DEAL_FILE_VERSION,
            registry_id,
            deal,
            signatures: Vec::new(),
        }
    }

    /// Reads a well-formed deal of the registry `registry_id`, whose signatures are all valid.
    pub fn load_file(path: &Path, registry_id: &RegistryId) -> Result<Self, FileError> {
        let file: Self = read_json(path)?;
        (file.check_content(registry_id)).map_err(|message| FileError::new(path, message))?;
        Ok(file)
    }

    /// Checks all that `load_file` does.
    pub fn check_content(&self, registry_id: &RegistryId) -> Result<(), String> {
        if self.format_version != DEAL_FILE_VERSION {
            return Err(format!(
                "expected format_version {DEAL_FILE_VERSION}, got {}",
                self.format_version
            ));
        }
        if self.registry_id != *registry_id {
            return Err(format!(
                "expected a deal of registry {registry_id}, got {}",
                self.registry_id
            ));
        }
        self.deal.check_form().map_err(|error| error.to_string())?;
        for operation in self.deal.legs.iter().flat_map(|leg| &leg.operations) {
            if let Some(Extension::Reference(text)) = Extension::from_operation(operation)
                && text.len() > MAX_REFERENCE_BYTES
            {
                return Err(format!(
                    "expected a reference of at most {MAX_REFERENCE_BYTES} bytes, got {}",
                    text.len()
                ));
            }
        }
        let signatures = &self.signatures;
        let get_order = |entry: &LegSignature| (entry.leg_index, entry.key);
        let mut groups = signatures.chunk_by(|left, right| left.leg_index == right.leg_index);
        if !signatures.is_sorted_by(|left, right| get_order(left) < get_order(right))
            || groups.any(|group| group.len() > MAX_APPROVALS)
        {
            return Err(format!(
                "expected signatures by ascending leg_index and key, at most {MAX_APPROVALS} for a leg"
            ));
        }
        let id = self.deal.compute_id();
        for entry in signatures {
            let index = usize::from(entry.leg_index);
            let is_valid = self.deal.legs.get(index).is_some_and(|leg| {
                let body = encode(&leg.build_body(id, index));
                entry.request_id == compute_request_id(registry_id, &entry.key, &body)
                    && verify_signature(
                        &entry.key,
                        REQUEST_NAMESPACE,
                        &entry.request_id.0,
                        &entry.signature,
                    )
            });
            if !is_valid {
                return Err(format!(
                    "the signature of key {} is not one on leg {} of this deal; the file was changed after signing",
                    entry.key,
                    index + 1
                ));
            }
        }
        Ok(())
    }

    /// Writes a new file. It replaces only a deal without signatures: a signed one can still commit,
    /// and its withdrawal needs the file.
    pub fn create_file(&self, path: &Path) -> Result<(), FileError> {
        write_checked_json(path, self, &|path| match read_json::<Self>(path)
            .is_ok_and(|existing| existing.signatures.is_empty())
        {
            true => Ok(()),
            false => Err(io::Error::other(
                "the file exists and is not an unsigned deal; choose another name, or remove it",
            )),
        })
    }

    /// Applies `edit` to the current file of this deal, and returns the result.
    /// Concurrent updates lose nothing.
    pub(super) fn update_signatures(
        &self,
        path: &Path,
        edit: impl FnOnce(&mut Self),
    ) -> Result<Self, FileError> {
        let _lock = lock_file(path).map_err(|cause| FileError::new(path, cause))?;
        let mut current = Self::load_file(path, &self.registry_id)?;
        if current.deal != self.deal {
            return Err(FileError::new(
                path,
                "the file now has another deal; nothing was signed",
            ));
        }
        edit(&mut current);
        write_checked_json(path, &current, &|_| Ok(()))?;
        Ok(current)
    }

    pub fn to_signed_deal(&self) -> SignedDeal {
        SignedDeal {
            signatures: self.signatures.clone(),
            deal: self.deal.clone(),
        }
    }
}
