//! The ids that history reports for blocks that the ledger executed.

use vidalia_crypto::{derive_test_account_key, sign_request};
use vidalia_governance::{Change, GovernanceOperation, testing::*};
use vidalia_history::read_changes;
use vidalia_storage::Record;
use vidalia_types::{limits::FORMAT_VERSION, *};

use crate::source::Source;

#[test]
fn report_account_that_is_opened_in_the_block_that_adds_a_site() {
    let mut source = Source::create_with_snapshot();
    let (summary, reader) = (*source.ledger.get_summary(), source.ledger.get_reader());
    let governance = source.ledger.get_governance();
    let expires_at_ms = summary.timestamp_ms + 10_000;
    let [warehouse_key, key] =
        [50, 51].map(|id| derive_test_account_key(AccountId(id)).get_public_key());
    let site = SiteDefinition {
        name: "north".to_owned(),
        warehouse_key,
        recovery_key: None,
        limits: SiteLimits {
            receipt_quota: 0,
            account_quota: 0,
            ..reader.get_site(SiteId(0)).unwrap().limits
        },
    };
    let proposal = derive_proposal(&governance, Change::AddSite(site), expires_at_ms);
    let mut approvals = vec![
        GovernanceOperation::Approve(proposal.compute_id());
        governance.get_committee().get_quorum()
    ];
    approvals[0] = GovernanceOperation::Propose(proposal);
    let mut requests = Vec::from_iter(approvals.iter().zip(0..).map(|(operation, id)| {
        sign_operation(
            &summary.registry_id,
            OperatorId(id),
            operation,
            expires_at_ms,
        )
    }));
    let body = RequestBody {
        format_version: FORMAT_VERSION,
        signer: Signer::Account(AccountId(0)),
        expires_at_ms,
        nonce: 0,
        operations: vec![Operation::OpenAccount {
            key,
            recovery_key: None,
        }],
    };
    requests.push(
        sign_request(
            &summary.registry_id,
            &derive_test_account_key(AccountId(0)),
            &body,
        )
        .1,
    );
    source.execute_requests(&requests, false);

    let log = source.log.get_reader();
    let execution = log.read_execution(log.get_last_height()).unwrap().unwrap();
    let format_1_details = ResultDetails::FirstIds {
        first_receipt: ReceiptId(summary.receipts.size),
        first_account: AccountId(summary.accounts.size as u32),
    };
    for details in [execution.details.clone(), format_1_details] {
        let record = Record::Executed(ExecutionRecord {
            details,
            ..execution.clone()
        });
        source.log.append(&[record], false).unwrap();
        let page = read_changes(&log, Default::default(), Default::default(), None).unwrap();
        let account = page.changes.last().unwrap().account.unwrap();
        assert_eq!(
            account,
            reader.get_site(SiteId(1)).unwrap().warehouse.get_next()
        );
        assert_eq!(reader.get_account(account).unwrap().key, key);
    }
}
