//! Reading and writing of documents, which may be far larger than other text files. An output
//! replaces only a document of its own kind.

use std::{
    fs::File,
    io::{self, BufWriter, Read, Write},
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};
use vidalia_system::{
    files::{FileError, check_replaceable, write_checked_json},
    output_file::{OutputFile, PUBLIC_MODE, ReplacementCheck},
};
use vidalia_types::{ReceiptProof, SiteProof};
use vidalia_verify::{
    BatchProof, BlockProof, MAX_LARGE_DOCUMENT_BYTES, PortfolioProof, TitleProof,
};
use vidalia_workflows::portfolio::is_portfolio;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Returns the content of `path` without a byte-order mark, or enough of it to exceed every limit.
fn read_bytes(path: &Path) -> io::Result<Vec<u8>> {
    let (mut bytes, limit) = (
        Vec::new(),
        MAX_LARGE_DOCUMENT_BYTES + BYTE_ORDER_MARK.len() + 1,
    );
    File::open(path)?
        .take(limit as u64)
        .read_to_end(&mut bytes)?;
    if bytes.starts_with(BYTE_ORDER_MARK) {
        bytes.drain(..BYTE_ORDER_MARK.len());
    }
    Ok(bytes)
}

/// Returns the path of the site proof that accompanies the receipt proof at `proof_path`, or `None`
/// if that does not resolve to a regular file. Deployed verifiers refuse a receipt proof with an
/// additional field, so the site proof is a separate file.
pub fn get_site_proof_path(proof_path: &Path) -> Option<PathBuf> {
    let resolved_path = proof_path
        .canonicalize()
        .ok()
        .filter(|path| path.is_file())?;
    let mut site_path = resolved_path.into_os_string();
    site_path.push(".site");
    Some(site_path.into())
}

/// Returns the content of the site proof that accompanies `proof_path`, if that file exists.
pub fn read_site_proof(proof_path: &Path) -> Result<Option<Vec<u8>>, FileError> {
    (get_site_proof_path(proof_path).filter(|path| path.is_file()))
        .map(|path| read_bytes(&path).map_err(|cause| FileError::new(&path, cause)))
        .transpose()
}

/// Returns what `parse` makes of the file at `path`, which an output is about to replace. Fails if
/// that is `None`, with `expected_kind` in the message.
pub fn parse_replaced_file<T>(
    path: &Path,
    expected_kind: &str,
    parse: impl FnOnce(&[u8]) -> Option<T>,
) -> io::Result<T> {
    check_replaceable(path)?;
    parse(&read_bytes(path)?).ok_or_else(|| {
        io::Error::other(format!(
            "the file exists and is not {expected_kind}; choose another name, or remove it"
        ))
    })
}

fn is_document<T: DeserializeOwned>(bytes: &[u8]) -> bool {
    serde_json::from_slice::<T>(bytes).is_ok()
}

/// Fails unless `path` has a proof of the state, which a newer one supersedes.
pub fn check_state_proof(path: &Path) -> io::Result<()> {
    check_replaceable(path)?;
    if is_portfolio(File::open(path)?) {
        return Ok(());
    }
    let kinds = [
        is_document::<ReceiptProof>,
        is_document::<BatchProof>,
        is_document::<BlockProof>,
        is_document::<Vec<BlockProof>>,
        is_document::<TitleProof>,
        is_document::<PortfolioProof>,
        is_document::<Vec<SiteProof>>,
    ];
    parse_replaced_file(path, "a proof of receipts or sites", |bytes| {
        kinds.iter().any(|is_kind| is_kind(bytes)).then_some(())
    })
}

/// Writes `document` to `path`, where it replaces only another `T`, which `kind` describes.
pub fn write_document<T: Serialize + DeserializeOwned>(
    path: &Path,
    document: &T,
    kind: &str,
) -> Result<(), FileError> {
    write_checked_json(path, document, &|path| {
        parse_replaced_file(path, kind, |bytes| is_document::<T>(bytes).then_some(()))
    })
}

pub fn write_compact_json(
    path: &Path,
    value: &impl Serialize,
    check_replacement: ReplacementCheck,
) -> Result<(), FileError> {
    let write_content = || {
        let mut file = OutputFile::create_file(path, PUBLIC_MODE, check_replacement)?;
        let mut writer = BufWriter::with_capacity(1 << 16, &mut file);
        serde_json::to_writer(&mut writer, value)?;
        writeln!(writer).and_then(|()| writer.flush())?;
        drop(writer);
        file.commit_file()
    };
    write_content().map_err(|cause| FileError::new(path, cause))
}
