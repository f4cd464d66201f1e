//! Request, title, batch and portfolio proofs (`docs/protocol/history.md`).

use std::collections::BTreeSet;

use vidalia_ledger::{LedgerReader, LedgerResult};
use vidalia_types::{
    ACCOUNTS_PER_COUNTS_LEAF, AccountId, Checkpoint, Period, ReceiptId, RequestId,
    VersionedReceipt,
    api::ErrorCode,
    limits::FORMAT_VERSION,
    queries::{IdCursor, IdPage, MAX_PAGE_IDS, MAX_PAGE_RECEIPTS, TitleQuery},
};
use vidalia_verify::{
    Anchor, BatchProof, MAX_PORTFOLIO_RECEIPTS, PortfolioListing, ProofPage, RequestProof,
    TestGenesis, TitleEntry, TitleProof, TitleWalk,
};

use super::state::{Api, RECORDS_PER_PROOF};
use crate::http::{ApiError, ApiResult, ProofSource, reserve_call_memory};

pub fn prove_batch(
    ledger: &LedgerReader,
    checkpoint: &Checkpoint,
    ids: &[ReceiptId],
) -> LedgerResult<BatchProof> {
    let receipts = ids.iter().map(|id| ledger.prove_receipt(checkpoint, *id));
    let receipts = receipts.collect::<LedgerResult<Vec<_>>>()?;
    let sites = BTreeSet::from_iter(receipts.iter().map(|proof| proof.receipt.site));
    let sites = sites
        .into_iter()
        .map(|id| ledger.prove_site(checkpoint, id));
    let sites = sites.collect::<LedgerResult<Vec<_>>>()?;
    let state = ledger.find_summary(checkpoint)?;
    let page = (!ids.is_empty()).then(|| ProofPage::from_proofs(&state, &receipts, &sites));
    Ok(BatchProof {
        format_version: FORMAT_VERSION,
        checkpoint: *checkpoint,
        state,
        pages: Vec::from_iter(page),
    })
}

/// Returns the counts that the checkpoint of `period` proves, and the ids in the counted state: a page
/// from `cursor`, or else all.
pub async fn list_portfolio(
    api: &Api,
    account: AccountId,
    IdCursor { cursor }: IdCursor,
    period: Period,
) -> ApiResult<PortfolioListing> {
    let counts = api.run_read(1, move |api| {
        let prove =
            |ledger: &LedgerReader, checkpoint: &_| ledger.prove_counts(checkpoint, account);
        Ok(api.core.frontend.read_proof(Some(period), prove)?)
    });
    let counts = counts.await?;
    let own_counts = counts.leaf.counts[account.0 as usize % ACCOUNTS_PER_COUNTS_LEAF];
    let count = own_counts.held as usize + own_counts.pledged as usize;
    if cursor.is_none() && count > MAX_PORTFOLIO_RECEIPTS {
        let message = format!(
            "expected at most {MAX_PORTFOLIO_RECEIPTS} receipts in the portfolio, got {count}; pass cursor=0"
        );
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    api.holdings.wait_until_ready().await?;
    // The first block of each period commits to the counts at the end of the previous one.
    let counted = Period(
        Period::from_timestamp(counts.state.timestamp_ms)
            .0
            .saturating_sub(1),
    );
    api.check_checkpoint(counted).await?;
    let mut receipts: Vec<ReceiptId> = Vec::new();
    loop {
        let first = receipts
            .last()
            .map_or(cursor.unwrap_or(ReceiptId(0)), |id| id.get_next());
        let page = api.run_read(MAX_PAGE_RECEIPTS.div_ceil(RECORDS_PER_PROOF), move |api| {
            Ok(
                (api.core.frontend).read_proof(Some(counted), |ledger, checkpoint| {
                    ledger.list_holdings_at(checkpoint, account, first, MAX_PAGE_RECEIPTS)
                })?,
            )
        });
        let page = page.await?;
        reserve_call_memory(page.len() * size_of::<ReceiptId>())?;
        receipts.extend(page.iter().map(|receipt| receipt.id));
        if page.len() < MAX_PAGE_RECEIPTS || (cursor.is_some() && receipts.len() >= MAX_PAGE_IDS) {
            break;
        }
    }
    let IdPage {
        receipts,
        next_cursor,
    } = match cursor {
        Some(_) => IdPage::new(receipts),
        None => IdPage {
            receipts,
            next_cursor: None,
        },
    };
    Ok(PortfolioListing {
        counts,
        receipts,
        next_cursor,
    })
}

pub async fn prove_request(api: &Api, id: RequestId, period: Period) -> ApiResult<RequestProof> {
    let index = api.history.get_index()?;
    let signed_state = api.run_read(0, move |api| {
        Ok(
            (api.core.frontend).read_proof(Some(period), |ledger, checkpoint| {
                Ok((*checkpoint, ledger.find_summary(checkpoint)?))
            })?,
        )
    });
    let (checkpoint, state) = signed_state.await?;
    let entry = api
        .history
        .run_query(move || index.prove_request(&id, state.height));
    let TitleEntry {
        request,
        block_path,
    } = entry.await?.ok_or_else(|| {
        let message = format!("request {id} has no result up to period {period}");
        ApiError::new(ErrorCode::NotFound, message)
    })?;
    Ok(RequestProof {
        format_version: FORMAT_VERSION,
        request,
        anchor: Anchor::BlocksTree {
            checkpoint,
            state: Box::new(state),
            block_path,
        },
    })
}

/// Returns the title proof of receipt `id`, with the newest page of the requests of `query`.
pub async fn prove_title(
    api: &Api,
    id: ReceiptId,
    query: TitleQuery,
    period: Period,
) -> ApiResult<TitleProof> {
    let index = api.history.get_index()?;
    let current = api.run_read(1, move |api| {
        Ok(api.core.frontend.prove_receipt(id, Some(period))?)
    });
    let current = current.await?;
    let (proved_version, height) = (current.receipt.version, current.state.height);
    let version = query.version.unwrap_or(proved_version);
    if version > proved_version {
        let message = format!("expected a version up to {proved_version}, got {version}");
        return Err(ApiError::from_malformed(message));
    }
    let generated_count = api
        .genesis
        .test_state
        .map_or(0, |state| state.receipt_count);
    let page = api.history.run_query(move || {
        let mut walk = TitleWalk(Some(VersionedReceipt { id, version }));
        let heights = (query.last_height.unwrap_or(height), height);
        Ok((
            index.prove_title_page(&mut walk, heights, generated_count)?,
            walk,
        ))
    });
    let (requests, walk) = page.await?;
    let test_genesis = walk.0.and_then(|first| {
        TestGenesis::from_genesis(&api.genesis)
            .filter(|genesis| genesis.contains_receipt(&api.registry_id, first))
    });
    Ok(TitleProof {
        format_version: FORMAT_VERSION,
        current,
        requests,
        test_genesis,
    })
}
