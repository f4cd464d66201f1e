//! An `issue` that other clerks overtake between its check of the number and its submission.

use std::{future::pending, io, sync::Mutex, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use vidalia_book::{Entry, FileFormat, parse_book};
use vidalia_client::{Client, RequestSigner, SignedRequest, SigningError, UnsignedRequest};
use vidalia_types::{
    AccountId, Acknowledgment, ByteString, Extension, Operation, Outcome, PublicKey, RequestBody,
    decode,
};
use vidalia_workflows::{
    Context, Observer, WorkflowError,
    import::{IssueReport, issue_entry},
    key_file::KeyFile,
};

use crate::harness::{RECEIPT_COUNT, TestCluster, Workspace};

const ISSUE: &str = "issue --holder 7 --commodity corn --grade 2 --quantity 9t --issue-date 2024-10-14 --receipt-number";
const BOOK: &[u8] = b"receipt_number,holder,commodity,grade,quantity,unit,issue_date\n\
                      A-1,7,corn,2,9,t,2024-10-14";

fn parse_entry() -> Entry {
    let mut book = parse_book(BOOK, &FileFormat::default(), &[]).unwrap();
    book.rows.remove(0).value
}

/// Signs for account 0, and runs `other_commands` before the first submission.
struct Clerk<'a> {
    workspace: &'a Workspace,
    key_file: KeyFile,
    signing_delay: Duration,
    other_commands: Vec<String>,
    /// The `first_serial` and the serial of each signed request, from `RECEIPT_COUNT`.
    signed_serials: Mutex<Vec<(u64, u64)>>,
    last_outcome: Mutex<Option<Outcome>>,
}

impl<'a> Clerk<'a> {
    fn new(workspace: &'a Workspace, other_commands: &[String], signing_delay: Duration) -> Self {
        Self {
            workspace,
            key_file: KeyFile::derive_test_key(AccountId(0)),
            signing_delay,
            other_commands: other_commands.to_vec(),
            signed_serials: Mutex::default(),
            last_outcome: Mutex::default(),
        }
    }

    async fn issue_entry(
        &self,
        cluster: &TestCluster,
        entry: Entry,
    ) -> Result<IssueReport, WorkflowError> {
        let context = Context {
            client: &cluster.create_client(),
            account: AccountId(0),
            key: self,
            cache_file: &self.workspace.get_path("cache"),
            observer: self,
        };
        issue_entry(context, entry, false).await
    }
}

impl Observer for Clerk<'_> {
    fn record_outcome(&self, _: &SignedRequest, acknowledgment: &Acknowledgment) {
        *self.last_outcome.lock().unwrap() = Some(acknowledgment.result.outcome);
    }

    fn listen_for_interruption(&self) -> io::Result<BoxFuture<'static, ()>> {
        for command in &self.other_commands {
            self.workspace.check_write(0, command, 0);
        }
        Ok(pending().boxed())
    }
}

impl RequestSigner for Clerk<'_> {
    fn get_public_key(&self) -> PublicKey {
        self.key_file.key.get_public_key()
    }

    fn sign_request(
        &self,
        request: UnsignedRequest,
    ) -> BoxFuture<'_, Result<SignedRequest, SigningError>> {
        let body: RequestBody = decode(request.get_body()).unwrap();
        let (Operation::Issue(issuance), Some(Extension::NewNumber(condition))) = (
            &body.operations[0],
            Extension::from_operation(&body.operations[1]),
        ) else {
            panic!("expected an issue and its condition, got {body:?}");
        };
        let serials = (
            condition.first_serial - RECEIPT_COUNT,
            issuance.serial - RECEIPT_COUNT,
        );
        self.signed_serials.lock().unwrap().push(serials);
        std::thread::sleep(self.signing_delay);
        self.key_file.key.sign_request(request)
    }
}

/// Issues number `A-1` after `other_commands`. Returns its `issued_count`, its receipt from
/// `RECEIPT_COUNT`, and `Clerk::signed_serials`.
async fn issue_after_commands(
    other_commands: &[String],
    signing_delay: Duration,
) -> (usize, u64, Vec<(u64, u64)>) {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    std::fs::write(workspace.get_path("book.csv"), BOOK).unwrap();
    let clerk = Clerk::new(workspace, other_commands, signing_delay);
    let report = clerk.issue_entry(&cluster, parse_entry()).await.unwrap();
    let expected_outcome = [Outcome::WrongSerial, Outcome::Committed][report.issued_count];
    assert_eq!(*clerk.last_outcome.lock().unwrap(), Some(expected_outcome));
    let totals = workspace.check_command("totals --registry net/registry.json", 0);
    let expected_count = RECEIPT_COUNT + (other_commands.len() + report.issued_count) as u64;
    assert_eq!(totals["sites"][0]["issued_count"], expected_count);
    let signed_serials = clerk.signed_serials.into_inner().unwrap();
    (
        report.issued_count,
        report.receipt.0 - RECEIPT_COUNT,
        signed_serials,
    )
}

fn build_issues(numbers: &[&str]) -> Vec<String> {
    Vec::from_iter(numbers.iter().map(|number| format!("{ISSUE} {number}")))
}

#[tokio::test(flavor = "multi_thread")]
async fn report_the_receipt_of_an_overtaking_issue_or_import_of_the_same_number() {
    for command in [format!("{ISSUE} a-1"), "import book.csv".to_owned()] {
        let commands = [format!("{ISSUE} B-1"), command];
        let (issued_count, receipt, _) = issue_after_commands(&commands, Duration::ZERO).await;
        assert_eq!((issued_count, receipt), (0, 1), "{commands:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_a_number_after_an_overtaking_issue_of_another_spelling() {
    let cluster = TestCluster::start().await;
    let workspace = &cluster.workspace;
    for (number, other_number) in [("1001", "#1001"), ("#1002", "1002"), ("A03", "A.3")] {
        let clerk = Clerk::new(workspace, &build_issues(&[other_number]), Duration::ZERO);
        let entry = Entry {
            receipt_number: number.to_owned(),
            ..parse_entry()
        };
        let result = clerk.issue_entry(&cluster, entry).await;
        let error = result.err().map(|error| format!("{error:?}"));
        assert!(
            (error.as_ref()).is_some_and(|error| error.contains("in another spelling")),
            "{number}: {error:?}"
        );
    }
    let totals = workspace.check_command("totals --registry net/registry.json", 0);
    assert_eq!(totals["sites"][0]["issued_count"], RECEIPT_COUNT + 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn ask_a_slow_signer_once_for_each_check_of_the_number() {
    let result =
        issue_after_commands(&build_issues(&["B-1", "B-2"]), Duration::from_millis(250)).await;
    assert_eq!(result, (1, 2, vec![(0, 0), (2, 2)]));
}

/// Replaces each condition by a payload that no version decodes, as version 3 decodes none.
struct UnknownPayloadSigner(Client, KeyFile);

impl RequestSigner for UnknownPayloadSigner {
    fn get_public_key(&self) -> PublicKey {
        self.1.key.get_public_key()
    }

    fn sign_request(
        &self,
        request: UnsignedRequest,
    ) -> BoxFuture<'_, Result<SignedRequest, SigningError>> {
        let mut body: RequestBody = decode(request.get_body()).unwrap();
        body.operations[1..].fill(Operation::Governance(ByteString(vec![u8::MAX])));
        let signing = (self.0).sign_operations(&self.1.key, body.signer, body.operations);
        signing.map(|result| Ok(result.unwrap())).boxed()
    }
}

#[tokio::test]
async fn issue_without_a_condition_if_the_registry_does_not_decode_it() {
    let cluster = TestCluster::start().await;
    let context = Context {
        client: &cluster.create_client(),
        account: AccountId(0),
        key: &UnknownPayloadSigner(
            cluster.create_client(),
            KeyFile::derive_test_key(AccountId(0)),
        ),
        cache_file: &cluster.workspace.get_path("cache"),
        observer: &(),
    };
    let report = issue_entry(context, parse_entry(), false).await.unwrap();
    assert_eq!((report.issued_count, report.receipt.0), (1, RECEIPT_COUNT));
}

mod latency {
    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn commit_after_four_other_clerks_without_another_check_of_the_number() {
        let commands = build_issues(&["B-1", "B-2", "B003", "#4"]);
        let expected_serials = Vec::from_iter((0..8).map(|serial| (0, serial)));
        let result = issue_after_commands(&commands, Duration::ZERO).await;
        assert_eq!(result, (1, 4, expected_serials));
    }
}
