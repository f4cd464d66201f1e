//! A leader's proposal, and its abbreviation for a recipient that holds the batches.
//!
//! With 100 operators and two control connections, 100 digests occupy a link of 200 Mbit/s for
//! 27 ms. An abbreviated reference has 4 bytes in place of 34.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_types::{
    BatchDigest, BatchReference, Block, BlockHash, ComplaintCertificate, Multisignature,
    OperatorId, limits::MAX_BLOCK_BATCHES,
};

use crate::{bounded_list::read_bounded_list, limits::MAX_LANE_BATCHES};

const _: () = assert!(MAX_LANE_BATCHES <= u8::MAX as u64);

/// Evidence that a quorum has entered the view of a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opening {
    pub view_certificate: ComplaintCertificate,
    /// A quorum's signatures on `Statement::NewView`.
    pub new_views: Multisignature,
}

/// The digests of a block that its encoding omits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Abbreviation {
    /// The hash of the complete block.
    pub block_hash: BlockHash,
    /// For each batch of the block, the low byte of its sequence if its digest is omitted.
    pub sequences: Vec<Option<u8>>,
}

/// A leader's block. The connection authenticates the proposer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// The digests that `abbreviation` omits decode as zero.
    pub block: Arc<Block>,
    pub abbreviation: Option<Box<Abbreviation>>,
    /// Required unless the block's round directly follows its parent's.
    pub opening: Option<Box<Opening>>,
    /// Asks for a `Report` with the vote.
    pub needs_report: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum BatchName {
    Digest(BatchDigest),
    Sequence(u8),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct EncodedProposal {
    /// The block without its batches.
    header: Block,
    #[borsh(deserialize_with = "read_bounded_list::<_, _, MAX_BLOCK_BATCHES>")]
    batches: Vec<(OperatorId, BatchName)>,
    block_hash: Option<BlockHash>,
    opening: Option<Box<Opening>>,
    needs_report: bool,
}

impl BorshSerialize for Proposal {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (mut header, abbreviation) = (Block::clone(&self.block), self.abbreviation.as_ref());
        let encode_reference = |(index, reference): (usize, BatchReference)| {
            let sequence =
                abbreviation.and_then(|abbreviation| *abbreviation.sequences.get(index)?);
            let name = sequence.map_or(BatchName::Digest(reference.digest), BatchName::Sequence);
            (reference.lane, name)
        };
        let references = std::mem::take(&mut header.batches).into_iter();
        let encoded = EncodedProposal {
            header,
            batches: references.enumerate().map(encode_reference).collect(),
            block_hash: abbreviation.map(|abbreviation| abbreviation.block_hash),
            opening: self.opening.clone(),
            needs_report: self.needs_report,
        };
        encoded.serialize(writer)
    }
}

impl BorshDeserialize for Proposal {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let encoded = EncodedProposal::deserialize_reader(reader)?;
        let decode_reference = |(lane, name)| {
            let (digest, sequence) = match name {
                BatchName::Digest(digest) => (digest, None),
                BatchName::Sequence(sequence) => (BatchDigest::default(), Some(sequence)),
            };
            (BatchReference { lane, digest }, sequence)
        };
        let (batches, sequences): (_, Vec<_>) =
            encoded.batches.into_iter().map(decode_reference).unzip();
        let lacks_hash = encoded.block_hash.is_none() && sequences.iter().any(Option::is_some);
        if lacks_hash || !encoded.header.batches.is_empty() {
            let message =
                "expected a header without batches, and block_hash if a digest is omitted";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(Self {
            block: Arc::new(Block {
                batches,
                ..encoded.header
            }),
            abbreviation: encoded.block_hash.map(|block_hash| {
                Box::new(Abbreviation {
                    block_hash,
                    sequences,
                })
            }),
            opening: encoded.opening,
            needs_report: encoded.needs_report,
        })
    }
}
