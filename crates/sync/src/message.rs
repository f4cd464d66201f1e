//! Peer messages. All travel on `Channel::Bulk`.

use borsh::{BorshDeserialize, BorshSerialize};
use vidalia_ledger::ChunkId;
use vidalia_storage::SignatureSlot;
use vidalia_types::{
    Checkpoint, Height, OperatorId, OperatorIdentity, Period, StateRoot, StateSummary,
};

/// A snapshot that a peer claims to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// `None` for the genesis state.
    pub checkpoint: Option<Checkpoint>,
    pub summary: StateSummary,
}

/// Immutable data that any peer may serve. A client requests lower items first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// The result of `Manifest::encode_paged` for the snapshot with this state root.
    Manifest(StateRoot),
    /// The stored entries of the terms from `start` to before `end`, at most `TERMS_PER_CHUNK`.
    Terms {
        start: u64,
        end: u64,
    },
    Chunk(ChunkId),
    /// A page of history with the highest of the heights from `start` to before `end`.
    History {
        start: Height,
        end: Height,
    },
    /// The hashes of the execution records of the highest heights from `start` to before `end`.
    ExecutionHashes {
        start: Height,
        end: Height,
    },
    /// The checkpoints of the highest signed periods from `start` to before `end`.
    Checkpoints {
        start: Period,
        end: Period,
    },
    /// The lowest height from which the peer's history has no gap before this height.
    HistoryStart(Height),
    /// The lowest height from which the peer stores all blocks before this height, and prunes none.
    RetainedHeights(Height),
    /// A period from which the peer stores all checkpoints before this period, and prunes none.
    RetainedPeriods(Period),
    /// The lowest height of the `Message::StoreSignatures` with this end, once that is stored.
    RetainedSignatures(Height),
    /// The peer's highest `SignedState` below this height.
    SignedState(Height),
    /// The peer's state root at this height, and the consensus epoch that its log has reached.
    StateClaim(Height),
    /// The height above the highest block that the peer has executed below this height.
    HistoryEnd(Height),
    /// The block record at `height`, and its path in the tree of the blocks up to `last`.
    RecordProof {
        height: Height,
        last: Height,
    },
    /// A page of the `terms_roots` of the snapshot with the state root `root`.
    TermsRoots {
        root: StateRoot,
        page_index: u32,
    },
    /// The intact pages of the chunk of receipts with this index, in the peer's latest state.
    RetiredPages(u32),
}

/// A state sync message. Servers keep no session, so any message may be lost or repeated.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    ListOffers,
    /// The sender's snapshots, newest first.
    Offers(Vec<Offer>),
    Request(Item),
    /// `bytes` is `None` if the sender lacks `item`.
    Response {
        item: Item,
        bytes: Option<Vec<u8>>,
    },
    /// Asks for the current and incoming operators other than these.
    ListPeers(Vec<OperatorId>),
    Peers(Vec<OperatorIdentity>),
    /// The sender was removed, and holds history that too few members retain.
    OfferHistory,
    /// The sender's next page of history ends with the block that reaches this number of bytes.
    LimitNextPage(u32),
    /// The highest block signatures of a removed operator below `end`, by descending height.
    StoreSignatures {
        end: Height,
        slots: Vec<SignatureSlot>,
    },
    /// Like `ListOffers`, without the snapshots that are larger than the blocks after this height.
    ListSmallerOffers(Height),
}

impl Message {
    /// Returns the length of the item in a `Response`, or 0.
    pub fn get_item_bytes(&self) -> usize {
        match self {
            Self::Response {
                bytes: Some(bytes), ..
            } => bytes.len(),
            _ => 0,
        }
    }

    /// Returns whether this message is for a `SyncServer` rather than a client.
    pub fn is_request(&self) -> bool {
        matches!(
            self,
            Self::ListOffers
                | Self::ListSmallerOffers(_)
                | Self::Request(_)
                | Self::ListPeers(_)
                | Self::LimitNextPage(_)
                | Self::StoreSignatures { .. }
        )
    }
}
