//! False responses that consist of valid parts, so that no checksum or parser refuses them.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use vidalia_consensus::Body;
use vidalia_replica::Message;
use vidalia_sync::catch_up::{self, BlockPage};
use vidalia_types::Batch;

/// The last part of each kind that a faulty operator has sent.
#[derive(Default)]
pub(super) struct Substitution {
    batch: Option<Batch>,
    page: Box<BlockPage>,
    item_bytes: Option<Vec<u8>>,
}

impl Substitution {
    /// Returns the response `message` with a part added, removed or taken from an earlier message.
    pub fn alter_response(&mut self, rng: &mut ChaCha8Rng, message: &Message) -> Option<Message> {
        let mut altered = message.clone();
        match &mut altered {
            Message::CatchUp(catch_up::Message::Batches { batches, .. }) => {
                if rng.random_ratio(1, 3) {
                    batches.pop();
                }
                batches.extend(self.batch.clone());
            }
            Message::CatchUp(catch_up::Message::Blocks { page, .. }) => {
                let earlier = std::mem::replace(&mut self.page, page.clone());
                match rng.random_range(0..5) {
                    0 => *page = earlier,
                    1 => page.certificate = earlier.certificate,
                    2 => page.blocks = [earlier.blocks, page.blocks.clone()].concat(),
                    3 => page.blocks.retain(|_| rng.random()),
                    _ => {}
                }
            }
            Message::Sync(vidalia_sync::Message::Response { bytes, .. }) => {
                std::mem::swap(bytes, &mut self.item_bytes)
            }
            Message::Consensus(vidalia_consensus::Message {
                body: Body::Batch(batch),
                ..
            }) => {
                self.batch = Some(batch.clone());
                return None;
            }
            _ => return None,
        }
        Some(altered)
    }
}
