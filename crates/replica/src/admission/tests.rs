use vidalia_crypto::{derive_test_account_key, sign_request};
use vidalia_ledger::KeyRole;
use vidalia_types::{AccountId, ByteString, Epoch, Operation};

use super::{
    quotas::{UNKNOWN_KEY_BURST_BYTES, UNKNOWN_KEY_BYTES_PER_SECOND},
    volumes::{ACCOUNT_BURST_BYTES, ACCOUNT_BYTES_PER_SECOND},
    *,
};

const ACCOUNT_COUNT: u32 = 100_000;
/// The system table has no room for this account.
const FULL_ACCOUNT: AccountId = AccountId(ACCOUNT_COUNT - 1);
/// The default backlog of a lane among 100, and its equal share of the ordering rate in a second.
const LANE_CAPACITY: usize = 1_000;

/// `ACCOUNT_COUNT` accounts and no results. The callback runs in each lookup of a result.
struct TestState<F>(F);

impl<F: Fn()> ExecutedState for TestState<F> {
    fn check_capability(&self, _: Capability) -> Result<(), Restriction> {
        Ok(())
    }

    fn has_result(&self, _: &RequestId) -> bool {
        self.0();
        false
    }

    fn identify_sender(&self, signer: Signer, _: &PublicKey) -> Sender {
        match signer {
            Signer::Account(id) if id.0 < ACCOUNT_COUNT => Sender::Account(id, KeyRole::Signing),
            _ => Sender::Unknown,
        }
    }

    fn is_authorized_deal(&self, _: &RegistryId, deal: &KeylessDeal) -> bool {
        deal.party.0 < ACCOUNT_COUNT
    }

    fn has_table_room(&self, signer: AccountId, _: &[Operation]) -> bool {
        signer != FULL_ACCOUNT
    }
}

fn build_request(account: u32) -> Vec<u8> {
    build_request_with(account, Vec::new())
}

fn build_request_with(account: u32, operations: Vec<Operation>) -> Vec<u8> {
    let body = RequestBody {
        format_version: FORMAT_VERSION,
        signer: Signer::Account(AccountId(account)),
        expires_at_ms: 1,
        nonce: 0,
        operations,
    };
    let key = derive_test_account_key(AccountId(account));
    sign_request(&RegistryId::default(), &key, &body).1
}

fn build_forged_request(account: u32) -> Vec<u8> {
    let mut request = build_request(account);
    request[40] ^= 1;
    request
}

fn get_entry_bytes() -> usize {
    size_of::<u32>() + build_request(0).len()
}

/// Returns the admission of a lane with room for `request_count` requests.
fn create_admission(request_count: usize) -> Arc<Admission> {
    let admission = Arc::new(Admission::new(RegistryId::default(), [0; 32]));
    set_lane_capacity(&admission, request_count);
    admission
}

fn set_lane_capacity(admission: &Admission, request_count: usize) {
    let capacity_bytes = LANE_CAPACITY * get_entry_bytes();
    admission.set_lane_limits(
        request_count * get_entry_bytes(),
        capacity_bytes,
        capacity_bytes as u64,
    );
}

/// Submits `copy_count` copies of `request`. Their room in the lane is released at once.
fn count_admitted(
    admission: &Arc<Admission>,
    monotonic_ms: u64,
    request: &[u8],
    copy_count: usize,
) -> usize {
    let now = Now {
        monotonic_ms,
        unix_ms: 0,
    };
    let (results, submission) =
        admission.admit_requests(now, &vec![request; copy_count], &TestState(|| ()));
    let admitted_count = results.iter().flatten().count();
    let payload_bytes = submission.map_or(0, |submission| submission.payload.len());
    assert_eq!(payload_bytes, admitted_count * get_entry_bytes());
    admitted_count
}

#[test]
fn reserve_lane_bytes_only_for_valid_signatures() {
    let (valid, invalid) = (build_request(0), build_forged_request(0));
    let (admission, now) = (create_admission(1), Now::default());
    admission.set_lane_limits(get_entry_bytes(), 0, 0);
    let admit_valid = || {
        admission
            .admit_requests(now, &[&valid], &TestState(|| ()))
            .1
    };

    // The callback runs between the checks, as a concurrent submission would.
    let state = TestState(|| assert!(admit_valid().is_some()));
    let (results, _) = admission.admit_requests(now, &[&invalid, &invalid], &state);
    assert!(matches!(
        results[..],
        [Err(Refusal::InvalidSignature), Err(Refusal::Overloaded)]
    ));
    let submissions = [admit_valid(), admit_valid()];
    assert!(matches!(submissions, [Some(_), None]));
}

#[test]
fn name_the_reason_for_which_a_lane_has_no_room() {
    let (admission, request) = (create_admission(0), build_request(0));
    let messages = [None, Some(LaneClosure::Lagging)].map(|closure| {
        admission.set_lane_closure(closure);
        let (results, _) = admission.admit_requests(Now::default(), &[&request], &TestState(|| ()));
        results[0].as_ref().unwrap_err().to_string()
    });
    let expected = [
        "the operator's lane is full",
        "the operator's lane is closed: the operator is behind the others",
    ];
    assert_eq!(messages, expected);
}

#[test]
fn limit_all_unknown_keys_to_one_small_rate() {
    let admission = create_admission(2 * LANE_CAPACITY);
    let burst_count = (UNKNOWN_KEY_BURST_BYTES as usize).div_ceil(get_entry_bytes());
    assert_eq!(
        count_admitted(&admission, 0, &build_request(ACCOUNT_COUNT), 1_000),
        burst_count
    );
    assert_eq!(
        count_admitted(&admission, 0, &build_request(ACCOUNT_COUNT + 1), 1),
        0
    );
    assert_eq!(
        count_admitted(&admission, 0, &build_request(0), 1_000),
        1_000
    );

    let refill_ms = 5 * get_entry_bytes() as u64 * 1_000 / UNKNOWN_KEY_BYTES_PER_SECOND;
    assert_eq!(
        count_admitted(
            &admission,
            refill_ms,
            &build_request(ACCOUNT_COUNT + 1),
            100
        ),
        5
    );
    assert!(Refusal::UnknownKeyRate.get_code().is_transient());
}

#[test]
fn leave_the_window_and_most_of_the_backlog_to_a_single_signer() {
    let (admission, request) = (create_admission(2 * LANE_CAPACITY), build_request(0));
    for now_ms in (0..5_000).step_by(1_000) {
        let count = count_admitted(&admission, now_ms, &request, 2 * LANE_CAPACITY);
        assert!((1_700..1_800).contains(&count), "{count} at {now_ms} ms");
    }
}

#[test]
fn refuse_heavy_signer_before_verifying_and_charge_no_forged_request() {
    let admission = create_admission(LANE_CAPACITY / 20);
    assert_eq!(
        count_admitted(&admission, 0, &build_forged_request(0), 10),
        0
    );
    assert_eq!(count_admitted(&admission, 0, &build_request(0), 10), 1);
    let (results, _) = admission.admit_requests(
        Now::default(),
        &[&build_forged_request(0)],
        &TestState(|| ()),
    );
    assert!(matches!(results[..], [Err(Refusal::SignerRate)]));
}

/// The lane sends 1,000 requests a second, of which the flood offers 3,000 and the others 300.
#[test]
fn admit_every_light_signer_beside_flooding_accounts() {
    for flooding_count in [1, 4, 1_000] {
        let (admission, mut free_count) = (create_admission(0), LANE_CAPACITY);
        let flood = Vec::from_iter((0..flooding_count).map(build_request));
        let (mut flood, mut light_accounts) = (flood.iter().cycle().cloned(), flooding_count..);
        let mut flood_count = 0;
        for monotonic_ms in (0..10_000).step_by(100) {
            let mut submit_requests = |requests: Vec<Vec<u8>>| {
                set_lane_capacity(&admission, free_count);
                let requests = Vec::from_iter(requests.iter().map(Vec::as_slice));
                let now = Now {
                    monotonic_ms,
                    unix_ms: 0,
                };
                let (results, _) = admission.admit_requests(now, &requests, &TestState(|| ()));
                let admitted_count = results.iter().flatten().count();
                free_count -= admitted_count;
                admitted_count
            };
            flood_count += submit_requests(flood.by_ref().take(300).collect());
            let light = light_accounts.by_ref().take(30).map(build_request);
            assert_eq!(
                submit_requests(light.collect()),
                30,
                "{flooding_count} accounts, {monotonic_ms} ms"
            );
            free_count = LANE_CAPACITY.min(free_count + 100);
        }
        assert!(
            flood_count > 6_000,
            "the lane is idle: {flood_count} requests of {flooding_count} accounts"
        );
    }
}

/// Executes a batch of `lane`, the own one if 0, with one request of account 0 for each of `outcomes`.
fn execute_requests(
    admission: &Admission,
    lane: u16,
    outcomes: &[Option<Outcome>],
    has_committed: bool,
) {
    execute_copies(
        admission,
        (lane, &build_request(0)),
        outcomes,
        has_committed,
    );
}

fn execute_copies(
    admission: &Admission,
    (lane, request): (u16, &[u8]),
    outcomes: &[Option<Outcome>],
    has_committed: bool,
) {
    let mut payload = Vec::new();
    outcomes
        .iter()
        .for_each(|_| vidalia_types::append_request(&mut payload, request));
    let (registry_id, key) = (RegistryId::default(), derive_test_account_key(AccountId(0)));
    let batch =
        vidalia_consensus::sign_batch(&registry_id, &key, (Epoch(0), OperatorId(lane), 1), payload);
    let batches = [Arc::new(ParsedBatch::parse(&registry_id, batch).unwrap())];
    admission.record_outcomes(OperatorId(0), 0, &batches, outcomes, |_| has_committed);
}

#[test]
fn limit_rejected_requests_and_their_copies_to_a_hundredth_of_the_share_after_a_burst() {
    for outcome in [Some(Outcome::VersionConflict), None] {
        let admission = create_admission(2 * LANE_CAPACITY);
        for _ in 0..30 {
            assert_eq!(count_admitted(&admission, 0, &build_request(0), 1), 1);
            execute_requests(&admission, 0, &[outcome; 1_001], false);
        }
        assert_eq!(count_admitted(&admission, 3_000, &build_request(0), 1), 0);
        assert_eq!(count_admitted(&admission, 3_000, &build_request(1), 1), 1);
        let recovery = (Sender::Account(AccountId(0), KeyRole::Recovery), 200);
        let capacity = admission.get_capacity();
        assert!((admission.quotas.lock().check_sender(recovery, 1, capacity)).is_ok());
        assert_eq!(count_admitted(&admission, 4_000, &build_request(0), 1), 1);
    }
}

#[test]
fn add_no_debt_for_the_own_nonce_requests() {
    let (admission, mut payload) = (create_admission(2 * LANE_CAPACITY), Vec::new());
    let (_, _, request) = admission.sign_nonce_request(Nonce::default(), 0);
    (0..1_000).for_each(|_| vidalia_types::append_request(&mut payload, &request));
    let (registry_id, key) = (RegistryId::default(), derive_test_account_key(AccountId(0)));
    let position = (Epoch(0), OperatorId(0), 1);
    let batch = vidalia_consensus::sign_batch(&registry_id, &key, position, payload);
    let batches = [Arc::new(ParsedBatch::parse(&registry_id, batch).unwrap())];
    let outcomes = [Some(Outcome::InvalidOperation); 1_000];
    (0..40)
        .for_each(|_| admission.record_outcomes(OperatorId(0), 0, &batches, &outcomes, |_| false));
    let (charge, capacity) = (
        (Sender::Operator(OperatorId(u16::MAX)), 200),
        admission.get_capacity(),
    );
    let result = (admission.quotas.lock()).check_sender(charge, capacity.backlog_bytes, capacity);
    assert!(result.is_ok(), "{result:?}");
}

#[test]
fn refuse_no_trader_that_loses_half_of_its_races_or_whose_requests_others_repeat() {
    let admission = create_admission(2 * LANE_CAPACITY);
    for _ in 0..100 {
        execute_requests(&admission, 0, &[Some(Outcome::VersionConflict); 500], false);
        execute_requests(&admission, 0, &[Some(Outcome::Committed); 500], false);
        execute_requests(&admission, 0, &[None; 1_000], true);
        execute_requests(&admission, 1, &[None; 1_000], false);
    }
    assert_eq!(count_admitted(&admission, 0, &build_request(0), 1), 1);
}

#[test]
fn refuse_whole_call_that_does_not_fit_behind_a_backlog() {
    let admission = create_admission(LANE_CAPACITY / 2);
    let counts = [600, 100].map(|count| count_admitted(&admission, 0, &build_request(0), count));
    assert_eq!(counts, [0, 100]);
}

#[test]
fn refuse_light_signer_only_in_the_call_of_a_heavy_one_behind_over_half_a_backlog() {
    let (heavy, light) = (build_request(0), build_request(1));
    let admission = create_admission(2 * LANE_CAPACITY);
    assert!(count_admitted(&admission, 0, &heavy, 2 * LANE_CAPACITY) > LANE_CAPACITY);
    let admit_call = |requests: &[&[u8]]| {
        let (results, _) = admission.admit_requests(Now::default(), requests, &TestState(|| ()));
        results
    };
    set_lane_capacity(&admission, LANE_CAPACITY / 2);
    assert!(matches!(admit_call(&[&heavy, &light])[..], [Ok(_), Ok(_)]));
    set_lane_capacity(&admission, LANE_CAPACITY / 5);
    assert!(matches!(
        admit_call(&[&heavy, &light])[..],
        [Err(Refusal::SignerRate), Err(Refusal::Overloaded)]
    ));
    assert!(matches!(admit_call(&[&light])[..], [Ok(_)]));
}

/// Returns the bytes that `account_count` accounts commit through another lane in an hour, if they
/// send 14 MB a second and stop while this operator refuses them.
fn flood_for_an_hour(admission: &Arc<Admission>, account_count: u32) -> u64 {
    let build_flood = |account: u32| {
        let padding = Operation::Governance(ByteString(vec![0; 140_000]));
        let mut payload = Vec::new();
        vidalia_types::append_request(&mut payload, &build_request_with(account, vec![padding]));
        let (registry_id, key) = (RegistryId::default(), derive_test_account_key(AccountId(0)));
        let header = (Epoch(0), OperatorId(1), 1);
        let batch = vidalia_consensus::sign_batch(&registry_id, &key, header, payload);
        let batch = Arc::new(ParsedBatch::parse(&registry_id, batch).unwrap());
        (build_request(account), vec![batch; 100])
    };
    let floods = Vec::from_iter((0..account_count).map(build_flood));
    let mut byte_count = 0;
    for (second, (request, batches)) in (0..3_600).zip(floods.iter().cycle()) {
        let time_ms = second * 1_000;
        let batches = &batches[..100 * count_admitted(admission, time_ms, request, 1)];
        let outcomes = vec![Some(Outcome::Committed); batches.len()];
        admission.record_outcomes(OperatorId(0), time_ms, batches, &outcomes, |_| false);
        byte_count += 140_000 * batches.len() as u64;
    }
    byte_count
}

const MAX_HOURLY_BYTES: u64 = ACCOUNT_BURST_BYTES + 3_600 * ACCOUNT_BYTES_PER_SECOND + 14_000_000;

#[test]
fn limit_committed_bytes_of_one_account_in_all_lanes() {
    let admission = create_admission(2 * LANE_CAPACITY);
    let byte_count = flood_for_an_hour(&admission, 1);
    let expected = MAX_HOURLY_BYTES - 40_000_000..MAX_HOURLY_BYTES;
    assert!(expected.contains(&byte_count), "{byte_count}");
    let other = build_request(1);
    assert_eq!(count_admitted(&admission, 3_600_000, &other, 1), 1);
}

#[test]
fn limit_committed_bytes_of_many_accounts_only_separately() {
    let byte_count = flood_for_an_hour(&create_admission(2 * LANE_CAPACITY), 3);
    let expected = 3 * (MAX_HOURLY_BYTES - 40_000_000)..3 * MAX_HOURLY_BYTES;
    assert!(expected.contains(&byte_count), "{byte_count}");
}

#[test]
fn refuse_request_with_invalid_signature_on_a_leg() {
    use vidalia_types::{Deal, Extension, LegSignature, SignedDeal};

    let key = derive_test_account_key(AccountId(1));
    let [valid, forged] = [7, 8].map(|signed_byte| {
        let signatures = vec![LegSignature {
            leg_index: 0,
            key: key.get_public_key(),
            request_id: RequestId([7; 32]),
            signature: key.sign(REQUEST_NAMESPACE, &[signed_byte; 32]),
        }];
        let deal = Deal::default();
        let lock = Extension::LockDeal(SignedDeal { signatures, deal }, AccountId(1));
        build_request_with(0, vec![lock.to_operation()])
    });
    let admission = create_admission(LANE_CAPACITY);
    let (results, _) =
        admission.admit_requests(Now::default(), &[&valid, &forged], &TestState(|| ()));
    assert!(matches!(
        results[..],
        [Ok(_), Err(Refusal::InvalidSignature)]
    ));
}

#[test]
fn admit_few_removals_of_a_delegate_whatever_the_debt_of_its_account() {
    let admission = create_admission(2 * LANE_CAPACITY);
    for _ in 0..31 {
        execute_requests(&admission, 0, &[Some(Outcome::WrongKey); 1_001], false);
    }
    let removal = Extension::RemoveDelegate(PublicKey::default()).to_operation();
    let is_admitted = |request: &[u8]| {
        let (results, _) = admission.admit_requests(Now::default(), &[request], &TestState(|| ()));
        results[0].is_ok()
    };
    assert!(!is_admitted(&build_request(0)));
    let removal = build_request_with(0, vec![removal]);
    assert_eq!(
        [(); 4].map(|()| is_admitted(&removal)),
        [true, true, true, false]
    );
}

fn admit_request(admission: &Arc<Admission>, request: &[u8]) -> Result<RequestId, Refusal> {
    let (mut results, _) = admission.admit_requests(Now::default(), &[request], &TestState(|| ()));
    results.remove(0)
}

/// Returns a keyless submission of a deal with one leg of `party`.
fn build_keyless_submission(party: u32) -> Vec<u8> {
    let leg = vidalia_types::Leg {
        account: AccountId(party),
        operations: Vec::new(),
    };
    let deal = vidalia_types::Deal {
        legs: vec![leg],
        ..Default::default()
    };
    let signatures = Vec::new();
    let submission = Extension::SubmitDeal(SignedDeal { signatures, deal });
    build_request_with(LEDGER_ACCOUNT.0, vec![submission.to_operation()])
}

#[test]
fn admit_an_authorized_keyless_deal_while_unknown_keys_exceed_their_rate() {
    let admission = create_admission(2 * LANE_CAPACITY);
    count_admitted(&admission, 0, &build_request(ACCOUNT_COUNT), 1_000);
    let results =
        [ACCOUNT_COUNT, 7].map(|party| admit_request(&admission, &build_keyless_submission(party)));
    assert!(
        matches!(results, [Err(Refusal::UnknownKeyRate), Ok(_)]),
        "{results:?}"
    );
}

#[test]
fn charge_rejected_keyless_deals_only_to_those_of_their_party() {
    let (admission, request) = (
        create_admission(2 * LANE_CAPACITY),
        build_keyless_submission(7),
    );
    for _ in 0..30 {
        execute_copies(
            &admission,
            (0, &request),
            &[Some(Outcome::NotHolder); 1_000],
            false,
        );
    }
    let results = [request, build_keyless_submission(8), build_request(7)]
        .map(|request| admit_request(&admission, &request));
    assert!(
        matches!(
            results,
            [Err(Refusal::RejectedRequests { .. }), Ok(_), Ok(_)]
        ),
        "{results:?}"
    );
}

#[test]
fn refuse_a_request_for_which_the_system_table_has_no_room() {
    let result = admit_request(
        &create_admission(LANE_CAPACITY),
        &build_request(FULL_ACCOUNT.0),
    );
    assert!(
        matches!(result, Err(Refusal::SystemTableFull)),
        "{result:?}"
    );
}
