//! Block proofs after a declared loss, when heights repeat.

use vidalia_client::BlockQuery;
use vidalia_types::{AccountId, Nonce, ReceiptId};
use vidalia_verify::{BlockFreshness, VerifyError};

use super::*;

#[tokio::test]
async fn take_no_lost_block_for_a_current_one() {
    let (mut cluster, ids) = (TestCluster::start().await, [ReceiptId(1)]);
    let directories = back_up_data(&mut cluster).await;
    (cluster.workspace).check_write(1, "transfer --receipt 1 --to 40", 0);
    let lost = cluster
        .create_client()
        .prove_block(&ids, BlockQuery::Live)
        .await;
    let lost = lost.unwrap().proof;
    assert_eq!(lost.pages[0].receipts[0].holder, AccountId(40));
    restore_data(&mut cluster, &directories);
    assert_ne!(draft_document(&mut cluster, 0..4).await["lost_height"], 0);
    endorse_and_apply(&cluster, 0..4, " --accept-loss");
    start_and_wait_until_healthy(&mut cluster, 0..4).await;

    let (client, nonce) = (cluster.create_client(), Nonce(rand::random()));
    let read = async |query| client.prove_block(&ids, query).await.ok();
    let current = wait_until("a nonce is ordered", async || {
        read(BlockQuery::Nonce(nonce)).await
    });
    let current = current.await.proof;
    let after_lost = read(BlockQuery::After(lost.block.record))
        .await
        .unwrap()
        .proof;
    for proof in [&current, &after_lost] {
        assert_eq!(proof.pages[0].receipts[0].holder, AccountId(1));
    }

    let verify = |proof, freshness| {
        client
            .get_verifier()
            .verify_block_proof(proof, &ids, freshness)
    };
    let by_nonce = BlockFreshness::Nonce(nonce);
    assert_eq!(verify(&lost, by_nonce), Err(VerifyError::WrongNonce));
    let mut spliced = lost.clone();
    spliced.nonce_proof = current.nonce_proof;
    assert!(matches!(
        verify(&spliced, by_nonce),
        Err(VerifyError::InvalidPath { .. })
    ));
    // The known block has the lost height, and the device's clock shows the lost time.
    let mut known = current.block.record;
    known.height = lost.state.height;
    let result = verify(
        &lost,
        BlockFreshness::from_known_block(&known, lost.state.timestamp_ms),
    );
    assert!(
        matches!(result, Err(VerifyError::EarlyBlock { .. })),
        "{result:?}"
    );
}
