//! Combination of shares with invalid ones among them. Costs are asserted as operation counts.

mod common;

use std::{ops::Range, sync::Arc};

use common::{CountingScheme, deal_shares, generate_off_subgroup_point};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use vidalia_crypto::{curve::*, *};
use vidalia_types::{BlsPublicKey, BlsSignature, Multisignature, get_quorum};

const DST: &[u8] = b"dst";
const MESSAGE: &[u8] = b"message";

type Arrivals = Vec<(usize, BlsSignature)>;

struct Fixture {
    rng: StdRng,
    scheme: Arc<CountingScheme>,
    signers: Signers,
    group_key: VerifyingKey,
    public_shares: Vec<BlsPublicKey>,
    shares: Vec<BlsSignature>,
    keys: Vec<BlsSecretKey>,
    expected: BlsSignature,
}

impl Fixture {
    fn new(seed: u64, member_count: usize) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let secret = BlsSecretKey::generate(&mut rng);
        let (sharing, keys) = deal_shares(&secret, member_count, &mut rng);
        let scheme = Arc::new(CountingScheme::default());
        Self {
            signers: Signers::new(
                scheme.clone(),
                &sharing.public_shares,
                get_quorum(member_count),
                &mut rng,
            )
            .unwrap(),
            rng,
            scheme,
            group_key: VerifyingKey::parse(&sharing.group_key).unwrap(),
            shares: keys.iter().map(|key| Bls.sign(key, DST, MESSAGE)).collect(),
            keys,
            public_shares: sharing.public_shares,
            expected: Bls.sign(&secret, DST, MESSAGE),
        }
    }

    fn list_valid(&self, indices: Range<usize>) -> Arrivals {
        indices.map(|index| (index, self.shares[index])).collect()
    }

    fn add_offset(&self, index: usize, offset: G1) -> (usize, BlsSignature) {
        let share = G1Affine::decompress(&self.shares[index].0)
            .unwrap()
            .to_projective();
        (index, BlsSignature((share + offset).compress()))
    }

    /// Returns malformed, identity, off-subgroup and wrong subgroup points, and copied shares.
    fn list_invalid(&mut self, indices: Range<usize>) -> Arrivals {
        let generate_share = |index| match self.rng.random_range(0..5) {
            0 => (index, BlsSignature([0xff; 48])),
            1 => (index, BlsSignature(G1::default().compress())),
            2 => (
                index,
                BlsSignature(generate_off_subgroup_point(&mut self.rng).compress()),
            ),
            3 => (index, self.shares[(index + 1) % self.shares.len()]),
            _ => self.add_offset(index, G1::get_generator()),
        };
        indices.map(generate_share).collect()
    }

    /// Returns wrong subgroup points, which only a pairing rejects.
    fn list_forged(&self, indices: Range<usize>) -> Arrivals {
        Vec::from_iter(indices.map(|index| self.add_offset(index, G1::get_generator())))
    }

    fn try_interpolate(&mut self, set: &mut ShareSet) -> Option<BlsSignature> {
        set.try_interpolate(&mut self.signers, &self.group_key, DST, MESSAGE)
    }

    /// Inserts `arrivals` one at a time, with an attempt after each, until one succeeds.
    fn deliver_shares(
        &mut self,
        set: &mut ShareSet,
        arrivals: &[(usize, BlsSignature)],
    ) -> Option<BlsSignature> {
        arrivals.iter().find_map(|(index, share)| {
            set.insert(*index, *share);
            self.try_interpolate(set)
        })
    }

    fn assert_combines(&mut self, arrivals: &[Arrivals]) {
        let signature = self.deliver_shares(&mut ShareSet::new(), &arrivals.concat());
        assert_eq!(signature, Some(self.expected));
    }

    fn try_aggregate(&mut self, arrivals: &[Arrivals]) -> Option<Multisignature> {
        let mut set = ShareSet::new();
        arrivals.concat().into_iter().find_map(|(index, share)| {
            set.insert(index, share);
            set.try_aggregate(&mut self.signers, DST, MESSAGE)
        })
    }
}

#[test]
fn combine_any_67_shares_with_one_verification_and_never_66() {
    let mut fixture = Fixture::new(1, 100);
    let mut arrivals = fixture.list_valid(0..100);
    for _ in 0..10 {
        arrivals.shuffle(&mut fixture.rng);
        let mut set = ShareSet::new();
        assert_eq!(fixture.deliver_shares(&mut set, &arrivals[..66]), None);
        assert_ne!(Bls.interpolate(&arrivals[..66]), Some(fixture.expected));
        assert_eq!(
            fixture.deliver_shares(&mut set, &arrivals[66..67]),
            Some(fixture.expected)
        );
        assert_eq!(fixture.scheme.take_verification_count(), 1);
    }
}

#[test]
fn name_33_invalid_senders_and_then_skip_them() {
    let mut fixture = Fixture::new(2, 100);
    let arrivals = [fixture.list_invalid(0..33), fixture.list_valid(33..100)];
    fixture.assert_combines(&arrivals);
    assert_eq!(fixture.signers.get_suspects(), Vec::from_iter(0..33));
    assert!(fixture.scheme.take_verification_count() <= 67 + 2);
    fixture.assert_combines(&arrivals);
    assert_eq!(fixture.scheme.take_verification_count(), 2 + 1);
}

#[test]
fn verify_each_share_once_when_invalid_shares_arrive_singly() {
    let mut fixture = Fixture::new(3, 100);
    let arrivals = [
        fixture.list_valid(33..99),
        fixture.list_invalid(0..33),
        fixture.list_valid(99..100),
    ];
    fixture.assert_combines(&arrivals);
    assert!(fixture.scheme.take_verification_count() <= 100 + 3);
    assert_eq!(fixture.scheme.take_interpolation_count(), 3);
}

#[test]
fn verify_shares_with_proofs_only_if_an_invalid_one_escapes_the_screen() {
    for seed in 0..6 {
        let mut fixture = Fixture::new(seed, 100);
        let mut arrivals = [fixture.list_invalid(0..33), fixture.list_valid(33..100)].concat();
        arrivals[1..99].shuffle(&mut fixture.rng);
        // To a `ShareSet`, a forged proof is the same as none.
        let forged_index = (seed % 2 == 1).then_some(0);
        let mut set = ShareSet::new();
        let signature = arrivals.into_iter().find_map(|(index, share)| {
            let proof = Bls.prove_share(&fixture.keys[index], DST, MESSAGE);
            set.insert_with_proof(index, share, (Some(index) != forged_index).then_some(proof));
            fixture.try_interpolate(&mut set)
        });
        assert_eq!(signature, Some(fixture.expected));
        assert_eq!(fixture.signers.get_suspects(), Vec::from_iter(0..33));
        let has_searched = fixture.scheme.take_verification_count() > 2;
        assert_eq!(has_searched, forged_index.is_some());
        assert_eq!(
            fixture.scheme.take_interpolation_count(),
            2 + usize::from(has_searched)
        );
    }
}

#[test]
fn combine_exactly_when_a_quorum_is_valid() {
    for seed in 0..60 {
        let member_count = [1, 4, 5, 7, 10, 16][seed as usize % 6];
        let mut fixture = Fixture::new(seed, member_count);
        // The same `Signers` serves each round, so the suspects of earlier rounds recur.
        for _ in 0..3 {
            let invalid_count = fixture.rng.random_range(0..=member_count / 2);
            let start = fixture.rng.random_range(0..=member_count - invalid_count);
            let end = start + invalid_count;
            let mut arrivals = fixture.list_invalid(start..end);
            arrivals.extend(
                [0..start, end..member_count]
                    .map(|range| fixture.list_valid(range))
                    .concat(),
            );
            arrivals.shuffle(&mut fixture.rng);
            let mut set = ShareSet::new();
            set.mark_overdue();
            let has_quorum = member_count - invalid_count >= get_quorum(member_count);
            let expected = has_quorum.then_some(fixture.expected);
            assert_eq!(
                fixture.deliver_shares(&mut set, &arrivals),
                expected,
                "seed {seed}"
            );
        }
    }
}

#[test]
fn match_single_verdicts_when_verifying_shares_together() {
    let mut fixture = Fixture::new(11, 40);
    let keys: Vec<_> = fixture
        .public_shares
        .iter()
        .map(|key| WeightedKey::new(VerifyingKey::parse(key).unwrap(), &mut fixture.rng))
        .collect();
    for share_count in 0..=40 {
        let invalid_count = fixture.rng.random_range(0..=share_count);
        let mut arrivals = [
            fixture.list_invalid(0..invalid_count),
            fixture.list_valid(invalid_count..share_count),
        ]
        .concat();
        arrivals.shuffle(&mut fixture.rng);
        let shares: Vec<_> = arrivals
            .iter()
            .map(|(index, share)| (&keys[*index], *share))
            .collect();
        let expected: Vec<_> = arrivals
            .iter()
            .map(|(index, _)| *index >= invalid_count)
            .collect();
        assert_eq!(Bls.verify_shares(&shares, DST, MESSAGE), expected);
    }
}

#[test]
fn return_valid_results_when_invalid_shares_cancel() {
    let mut fixture = Fixture::new(4, 7);
    let offset = G1::get_generator();
    let weights = compute_lagrange_coefficients(&[0, 1, 2, 3, 4]).unwrap();
    let weighted = vec![
        fixture.add_offset(0, offset * &weights[1]),
        fixture.add_offset(1, -offset * &weights[0]),
    ];
    fixture.assert_combines(&[weighted, fixture.list_valid(2..5)]);

    // This pair cancels in a sum, so checking a sum would accept it, but not in an interpolation.
    let unweighted = vec![
        fixture.add_offset(0, offset),
        fixture.add_offset(1, -offset),
    ];
    let arrivals = [unweighted, fixture.list_valid(2..7)];
    let aggregate = fixture.try_aggregate(&arrivals).unwrap();
    assert!(
        fixture
            .signers
            .verify_multisignature(DST, MESSAGE, &aggregate)
    );
    fixture.assert_combines(&arrivals);
    assert_eq!(fixture.signers.get_suspects(), [0, 1]);
}

#[test]
fn use_valid_share_of_suspect_when_overdue_or_resent() {
    for is_resent in [false, true] {
        let mut fixture = Fixture::new(5, 19);
        for index in 0..6 {
            fixture.signers.record_verdict(index, false);
        }
        let arrivals = [fixture.list_invalid(0..5), fixture.list_valid(5..18)].concat();
        let mut set = ShareSet::new();
        assert_eq!(fixture.deliver_shares(&mut set, &arrivals), None);
        if is_resent {
            assert!(!set.insert(10, fixture.shares[10]));
        } else {
            set.mark_overdue();
        }
        assert_eq!(fixture.try_interpolate(&mut set), Some(fixture.expected));
        // The suspect whose last share was valid is now tried first.
        fixture.assert_combines(&[arrivals]);
    }
}

#[test]
fn clear_suspect_after_twice_as_many_valid_shares_each_time() {
    let mut fixture = Fixture::new(6, 4);
    for expected_count in [16, 32, 64] {
        fixture.signers.record_verdict(0, false);
        for _ in 0..expected_count {
            assert!(fixture.signers.is_suspect(0));
            fixture.assert_combines(&[fixture.list_valid(0..3)]);
        }
        assert!(!fixture.signers.is_suspect(0));
    }
}

#[test]
fn keep_first_share_and_ignore_indices_outside_committee() {
    let mut fixture = Fixture::new(7, 4);
    let outside = [4, 127, 128, usize::MAX]
        .map(|index| (index, fixture.shares[0]))
        .to_vec();
    let overwriting = fixture.list_invalid(0..2);
    fixture.assert_combines(&[
        outside,
        fixture.list_valid(0..2),
        overwriting,
        fixture.list_valid(3..4),
    ]);
    assert_eq!(fixture.signers.get_suspects(), [0usize; 0]);
}

#[test]
fn require_quorum_and_exact_bitmap_of_multisignature() {
    let mut fixture = Fixture::new(8, 128);
    let arrivals = [fixture.list_invalid(0..2), fixture.list_valid(42..128)];
    let valid = fixture.try_aggregate(&arrivals).unwrap();
    assert_eq!(valid.signers, u128::MAX << 42);
    assert!(fixture.signers.verify_multisignature(DST, MESSAGE, &valid));
    let below_quorum = Multisignature {
        signers: u128::MAX << 43,
        signature: Bls.aggregate(&fixture.shares[43..]).unwrap(),
    };
    let extra_signer = Multisignature {
        signers: valid.signers | 1,
        ..valid
    };
    for invalid in [below_quorum, extra_signer, Multisignature::default()] {
        assert!(
            !fixture
                .signers
                .verify_multisignature(DST, MESSAGE, &invalid)
        );
    }

    let mut fixture = Fixture::new(9, 4);
    let mut outside_committee = fixture.try_aggregate(&[fixture.list_valid(0..3)]).unwrap();
    outside_committee.signers |= 1 << 4;
    assert!(
        !fixture
            .signers
            .verify_multisignature(DST, MESSAGE, &outside_committee)
    );
}

#[test]
fn refuse_invalid_committee() {
    let key = *Fixture::new(10, 1).group_key.get_encoding();
    let create_signers = |keys: &[_], quorum| {
        Signers::new(Arc::new(Bls), keys, quorum, &mut StdRng::seed_from_u64(0)).err()
    };
    for (key_count, quorum) in [(0, 0), (4, 0), (4, 5), (129, 87)] {
        assert_eq!(
            create_signers(&vec![key; key_count], quorum),
            Some(SignersError::Size { quorum, key_count })
        );
    }
    assert!(matches!(
        create_signers(&[key, Default::default()], 2),
        Some(SignersError::Key { index: 1, .. })
    ));
}

/// Returns the verifications for a quorum when `invalid` members send first, and shares arrive in
/// bursts of 10.
fn count_verifications(preferred: Range<usize>, invalid: Range<usize>) -> usize {
    let mut fixture = Fixture::new(12, 100);
    (fixture.signers).set_preferred_members(preferred.map(|index| 1 << index).sum());
    let valid = [0..invalid.start, invalid.end..100].map(|range| fixture.list_valid(range));
    let arrivals = [fixture.list_forged(invalid), valid.concat()].concat();
    let mut set = ShareSet::new();
    let signature = arrivals.chunks(10).find_map(|burst| {
        for (index, share) in burst {
            set.insert(*index, *share);
        }
        fixture.try_interpolate(&mut set)
    });
    assert_eq!(signature, Some(fixture.expected));
    fixture.scheme.take_verification_count()
}

#[test]
fn skip_search_when_preferred_members_are_valid() {
    assert_eq!(count_verifications(33..100, 0..33), 6);
}

#[test]
fn add_one_sum_to_the_search_when_preferred_members_are_invalid() {
    // Two combinations, the sum, and the 70 shares that had arrived at the failure.
    assert_eq!(count_verifications(10..77, 0..33), 2 + 1 + 70);
}

#[test]
fn find_valid_deferred_share_without_a_timeout() {
    let mut fixture = Fixture::new(13, 100);
    fixture.signers.set_preferred_members(u128::MAX << 33);
    let mut set = ShareSet::new();
    let (first, last) = (fixture.list_valid(0..1), fixture.list_valid(33..99));
    for (index, share) in [first, fixture.list_forged(1..33), last].concat() {
        set.insert(index, share);
    }
    let signature = (0..33).find_map(|_| fixture.try_interpolate(&mut set));
    assert_eq!(signature, Some(fixture.expected));
    assert_eq!(fixture.scheme.take_verification_count(), 33 + 3);
}

#[test]
fn verify_all_suspects_again_only_after_three_timeouts() {
    let mut fixture = Fixture::new(14, 100);
    (0..33).for_each(|index| fixture.signers.record_verdict(index, false));
    let arrivals = [fixture.list_invalid(0..33), fixture.list_valid(33..100)].concat();
    for (timeout_count, expected_count) in [(1, 33 + 1), (2, 2 + 1), (3, 33 + 1)] {
        let mut set = ShareSet::new();
        (0..timeout_count).for_each(|_| set.mark_overdue());
        assert!(fixture.deliver_shares(&mut set, &arrivals).is_some());
        assert_eq!(fixture.scheme.take_verification_count(), expected_count);
    }
}
