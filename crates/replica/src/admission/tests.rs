use vidalia_crypto::{derive_test_account_key, sign_request};
use vidalia_ledger::KeyRole;
use vidalia_types::AccountId;

use super::{
    quotas::{UNKNOWN_KEY_BURST_BYTES, UNKNOWN_KEY_BYTES_PER_SECOND},
    *,
};

const ACCOUNT_COUNT: u32 = 2;
/// Requests per second that one signer may send to a contended lane.
const SIGNER_RATE: usize = 10;
const LANE_CAPACITY: usize = 100;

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
}

fn build_request(account: u32) -> Vec<u8> {
    let body = RequestBody {
        format_version: FORMAT_VERSION,
        signer: Signer::Account(AccountId(account)),
        expires_at_ms: 1,
        nonce: 0,
        operations: Vec::new(),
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
    let bytes_per_second = (4 * SIGNER_RATE * get_entry_bytes()) as u64;
    admission.set_lane_limits(request_count * get_entry_bytes(), bytes_per_second);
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
fn limit_all_unknown_keys_to_one_small_rate() {
    let admission = create_admission(1_000);
    let burst_count = (UNKNOWN_KEY_BURST_BYTES as usize).div_ceil(get_entry_bytes());
    assert_eq!(
        count_admitted(&admission, 0, &build_request(7), 1_000),
        burst_count
    );
    assert_eq!(count_admitted(&admission, 0, &build_request(8), 1), 0);
    assert_eq!(
        count_admitted(&admission, 0, &build_request(0), 1_000),
        1_000
    );

    let refill_ms = 5 * get_entry_bytes() as u64 * 1_000 / UNKNOWN_KEY_BYTES_PER_SECOND;
    assert_eq!(
        count_admitted(&admission, refill_ms, &build_request(8), 100),
        5
    );
    assert!(Refusal::UnknownKeyRate.get_code().is_transient());
}

#[test]
fn leave_whole_lane_to_its_only_signer() {
    let (admission, request) = (create_admission(LANE_CAPACITY), build_request(0));
    for now_ms in (0..15_000).step_by(1_000) {
        assert_eq!(
            count_admitted(&admission, now_ms, &request, 2 * LANE_CAPACITY),
            LANE_CAPACITY
        );
    }
}

#[test]
fn limit_signer_that_displaced_another_until_it_slows_down() {
    let admission = create_admission(LANE_CAPACITY);
    let (flood, other) = (build_request(0), build_request(1));
    let submit_flood = |now_ms| count_admitted(&admission, now_ms, &flood, LANE_CAPACITY);
    assert_eq!(submit_flood(0), LANE_CAPACITY);
    set_lane_capacity(&admission, 0);
    assert_eq!(count_admitted(&admission, 0, &other, 1), 0);
    set_lane_capacity(&admission, LANE_CAPACITY);

    assert_eq!(submit_flood(1_000), 0);
    for now_ms in (5_000..=30_000).step_by(1_000) {
        assert_eq!(submit_flood(now_ms), SIGNER_RATE);
        // Forged requests are not charged to the signer that they name.
        count_admitted(
            &admission,
            now_ms,
            &build_forged_request(1),
            2 * SIGNER_RATE,
        );
        assert_eq!(
            count_admitted(&admission, now_ms, &other, SIGNER_RATE),
            SIGNER_RATE
        );
    }
    assert_eq!(submit_flood(40_000), LANE_CAPACITY);
}
