//! The workflows without the command line, in a spawned task as a server runs them.

use vidalia_book::{FileFormat, parse_book, parse_transfers};
use vidalia_client::{ProofTarget, get_unix_ms};
use vidalia_types::{AccountId, ReceiptId, Signer, SiteId, queries::ChangeFilter};
use vidalia_workflows::{
    Context, WorkflowError,
    account_keys::{OtherKey, RecoveryKeyChange, bind_key, generate_key, plan_key_replacement},
    claim::{Claim, ClaimError, DocumentKind},
    document_reports::DocumentReport,
    export::{ExportOptions, export_site},
    import::plan_import,
    key_file::KeyFile,
    listings::{FeedStart, fetch_changes, fetch_site_proofs},
    requests::{RequestEvidence, prove_request},
    transfer_file::plan_transfers,
    verification::{DocumentError, verify_document},
};

use crate::harness::{RECEIPT_COUNT, TestCluster};

const BOOK: &[u8] = b"receipt_number,holder,commodity,grade,quantity,unit,issue_date\n\
                      A-1,0,corn,2,37.4210,kg,2024-10-14";
const TRANSFERS: &[u8] = b"site,receipt_number,to\n0,A-1,42";

#[tokio::test]
async fn import_transfer_and_export_in_a_spawned_task() {
    let cluster = TestCluster::start().await;
    let (client, cache_file) = (cluster.create_client(), cluster.workspace.get_path("cache"));
    let task = tokio::spawn(async move {
        let (format, KeyFile { account, key }) = (
            FileFormat::default(),
            KeyFile::derive_test_key(AccountId(0)),
        );
        let context = Context {
            client: &client,
            account,
            key: &key,
            cache_file: &cache_file,
            observer: &(),
        };
        let book = parse_book(BOOK, &format, &[]).unwrap();
        let import = plan_import(context, &book, &format, ProofTarget::Current).await?;
        assert_eq!(import.issue_rows().await?.issued_count, 1);
        let sites = fetch_site_proofs(&client, None).await?;
        assert_eq!(sites[0].leaf.next_serial, RECEIPT_COUNT + 1);

        let file = parse_transfers(TRANSFERS, &format, None).unwrap();
        let run = plan_transfers(context, &file).await?;
        assert_eq!(run.submit_transfers().await?.committed_count, 1);
        let feed =
            fetch_changes(&client, FeedStart::FirstBlock, ChangeFilter::default(), 10).await?;
        let last_change = feed.page.changes.last().unwrap();
        assert_eq!(
            (last_change.receipt, last_change.holder),
            (Some(ReceiptId(RECEIPT_COUNT)), Some(AccountId(42)))
        );

        let options = ExportOptions {
            site: SiteId(0),
            includes_retired: false,
            allows_mixed_periods: false,
        };
        let mut export = Vec::new();
        let report = export_site(&client, options, &mut export, &()).await?;
        let exported = parse_book(&export, &format, &[]).unwrap();
        assert_eq!(
            (exported.row_count, exported.errors),
            (report.row_count, Vec::new())
        );
        let entry = &exported.rows.last().unwrap().value;
        assert_eq!(
            (entry.holder, entry.mass),
            (AccountId(42), book.rows[0].value.mass)
        );

        let other = Context {
            account: AccountId(1),
            ..context
        };
        let error = plan_transfers(other, &file).await.err();
        assert!(
            matches!(error, Some(WorkflowError::WrongKey { .. })),
            "{error:?}"
        );
        Ok::<_, WorkflowError>(())
    });
    task.await.unwrap().unwrap();
}

#[tokio::test]
async fn replace_key_and_verify_its_request_proof_in_a_spawned_task() {
    let cluster = TestCluster::start().await;
    let (client, key_path) = (
        cluster.create_client(),
        cluster.workspace.get_path("new.key"),
    );
    let task = tokio::spawn(async move {
        let KeyFile { account, key } = KeyFile::derive_test_key(AccountId(7));
        let new_key = generate_key(&key_path)?.public_key;
        let bind_new_key = || bind_key(&client, &key_path, account, OtherKey::Recovery(None));
        let error = bind_new_key().await.err();
        assert!(
            matches!(error, Some(WorkflowError::ForeignKeys { .. })),
            "{error:?}"
        );

        let plan = plan_key_replacement(
            &client,
            account,
            &key_path,
            RecoveryKeyChange::Remove,
            &|_| unreachable!(),
        )
        .await?;
        let request =
            (client.sign_operations(&key, Signer::Account(account), vec![plan.operation])).await?;
        let id = client.submit_request(&request).await?.result.request_id;
        let report = bind_new_key().await?;
        assert_eq!(
            (report.public_key, report.account),
            (new_key, Some(account))
        );

        let RequestEvidence::Proved(proof) = prove_request(&client, &id, None).await? else {
            panic!("expected a proof of request {id}");
        };
        let bytes = serde_json::to_vec(&proof).unwrap();
        let verify_claim = |claim| {
            verify_document(
                client.get_verifier(),
                &bytes[..],
                None,
                &claim,
                get_unix_ms(),
            )
        };
        let document = verify_claim(Claim {
            request: Some(id),
            ..Claim::default()
        })
        .unwrap();
        let report = serde_json::json!(DocumentReport::new(&document, &Claim::default())?);
        assert_eq!(
            [&report["kind"], &report["outcome"]],
            ["request", "committed"]
        );
        assert!(matches!(
            verify_claim(Claim::default()),
            Err(DocumentError::Claim(ClaimError::MissingOption {
                kind: DocumentKind::Request,
                option: "request"
            }))
        ));
        Ok::<_, WorkflowError>(())
    });
    task.await.unwrap().unwrap();
}
