//! Answers catch-up requests from the log.

use std::sync::Arc;

use vidalia_storage::{LogReader, StorageResult, ignore_corruption};
use vidalia_types::{Height, limits::MAX_BLOCK_BATCHES};

use super::Message;

/// A response ends at the first block with a certificate after this many blocks.
pub(super) const BLOCKS_PER_RESPONSE: usize = 48;
/// Blocks that fit the lane channel's message limit even if each has `MAX_BLOCK_BATCHES`.
const MAX_BLOCKS_PER_RESPONSE: usize = 200;

/// A `BlocksRequest` or a `BatchesRequest` that waits to be served.
#[derive(PartialEq)]
pub(crate) enum Request {
    Blocks(Height),
    Batches(Height, Vec<u16>),
}

impl Request {
    /// Returns the request in `message`, with at most `MAX_BLOCK_BATCHES` indices.
    pub fn from_message(message: &Message) -> Option<Self> {
        match message {
            Message::BlocksRequest { first } => Some(Self::Blocks(*first)),
            Message::BatchesRequest { height, indices } => {
                let indices = indices.iter().copied().take(MAX_BLOCK_BATCHES);
                Some(Self::Batches(*height, indices.collect()))
            }
            _ => None,
        }
    }

    pub fn get_height(&self) -> Height {
        let (Self::Blocks(height) | Self::Batches(height, _)) = self;
        *height
    }
}

#[derive(Default)]
pub(crate) struct Response {
    pub message: Option<Message>,
    pub read_bytes: usize,
}

/// Reads the answer to `request` from `log`. Corrupt data is not answered.
pub(crate) fn build_reply(log: &LogReader, request: &Request) -> StorageResult<Response> {
    let mut response = Response::default();
    ignore_corruption(match request {
        Request::Blocks(first) => read_blocks(log, *first, &mut response),
        Request::Batches(height, indices) => read_batches(log, *height, indices, &mut response),
    })?;
    Ok(response)
}

fn read_blocks(log: &LogReader, first: Height, response: &mut Response) -> StorageResult<()> {
    let (mut blocks, mut certified) = (Vec::new(), None);
    for height in (first.0..=log.get_last_height().0).take(MAX_BLOCKS_PER_RESPONSE) {
        let Some((block, certificate)) =
            ignore_corruption(log.read_block(Height(height)))?.flatten()
        else {
            response.message = Some(Message::Pruned { height: first });
            break;
        };
        response.read_bytes += size_of_val(&block) + size_of_val(block.batches.as_slice());
        let is_final = block.is_final;
        blocks.push(Arc::new(block));
        certified = certificate
            .map(|certificate| (blocks.len(), certificate))
            .or(certified);
        if is_final || (certificate.is_some() && blocks.len() >= BLOCKS_PER_RESPONSE) {
            break;
        }
    }
    if let Some((block_count, certificate)) = certified {
        blocks.truncate(block_count);
        response.message = Some(Message::Blocks {
            blocks,
            certificate,
        });
    }
    Ok(())
}

fn read_batches(
    log: &LogReader,
    height: Height,
    indices: &[u16],
    response: &mut Response,
) -> StorageResult<()> {
    let Some(batches) = log.read_batches(height)? else {
        response.message = (height <= log.get_last_height()).then_some(Message::Pruned { height });
        return Ok(());
    };
    response.read_bytes = batches.iter().map(|batch| batch.payload.len()).sum();
    let mut batches: Vec<_> = batches.into_iter().map(Some).collect();
    let batches = indices
        .iter()
        .filter_map(|index| batches.get_mut(usize::from(*index))?.take())
        .collect();
    response.message = Some(Message::Batches { height, batches });
    Ok(())
}
