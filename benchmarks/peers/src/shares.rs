//! Threshold recovery from encoded shares that arrive one at a time, up to a verified signature.

use std::{num::NonZeroUsize, sync::Arc};

use anyhow::{Context, Result, ensure};
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    simplex::{scheme::bls12381_threshold::standard, types::Subject},
    types::Round,
};
use commonware_cryptography::{
    bls12381::primitives::variant::MinSig,
    certificate::{Attestation, Scheme},
    ed25519, sha256,
};
use commonware_parallel::Sequential;
use rand::{SeedableRng, rngs::StdRng, seq::index::sample};
use rustix::time::{ClockId, clock_gettime};
use vidalia_crypto::{
    Bls, BlsSecretKey, ShareSet, SignatureScheme, Signers, VerifyingKey,
    curve::{G1, G1Affine},
};
use vidalia_types::{CHECKPOINT_DST, decode, encode};

use crate::{
    FAULTY_COUNT, MEMBER_COUNT, QUORUM,
    report::{format_samples, print_header},
};

#[path = "../../../crates/crypto/tests/common/mod.rs"]
mod dealer;

const MESSAGE: &[u8] = b"message";

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value = "11")]
    repeat_count: NonZeroUsize,
}

trait Combiner {
    /// Returns the encoded share of the member at `index`, which ends with its G1 point.
    fn sign_share(&self, index: usize) -> Vec<u8>;

    /// Returns the encoded group signature. The members at `known_indexes` have sent an invalid
    /// share on an earlier message.
    fn recover_signature(&self, shares: &[Vec<u8>], known_indexes: &[usize]) -> Option<Vec<u8>>;
}

struct VidaliaCombiner {
    keys: Vec<BlsSecretKey>,
    signers: Signers,
    group_key: VerifyingKey,
    /// Checkpoint shares have proofs, and block shares do not.
    has_proofs: bool,
}

impl VidaliaCombiner {
    fn new(rng: &mut StdRng, has_proofs: bool) -> Result<Self> {
        let (sharing, keys) = dealer::deal_shares(&BlsSecretKey::generate(rng), MEMBER_COUNT, rng);
        Ok(Self {
            keys,
            has_proofs,
            signers: Signers::new(Arc::new(Bls), &sharing.public_shares, QUORUM, rng)?,
            group_key: VerifyingKey::parse(&sharing.group_key)?,
        })
    }
}

impl Combiner for VidaliaCombiner {
    fn sign_share(&self, index: usize) -> Vec<u8> {
        let key = &self.keys[index];
        let proof = (self.has_proofs).then(|| Bls.prove_share(key, CHECKPOINT_DST, MESSAGE));
        encode(&(proof, Bls.sign(key, CHECKPOINT_DST, MESSAGE)))
    }

    fn recover_signature(&self, shares: &[Vec<u8>], known_indexes: &[usize]) -> Option<Vec<u8>> {
        let (mut signers, mut set) = (self.signers.clone(), ShareSet::new());
        known_indexes
            .iter()
            .for_each(|index| signers.record_verdict(*index, false));
        shares.iter().enumerate().find_map(|(index, share)| {
            let (proof, signature) = decode(share).ok()?;
            set.insert_with_proof(index, signature, proof);
            let signature =
                set.try_interpolate(&mut signers, &self.group_key, CHECKPOINT_DST, MESSAGE)?;
            Some(signature.0.to_vec())
        })
    }
}

/// The threshold scheme of Simplex, with one instance for each member.
struct CommonwareCombiner(Vec<standard::Scheme<ed25519::PublicKey, MinSig>>);

fn build_subject() -> Subject<'static, sha256::Digest> {
    Subject::Nullify {
        round: Round::default(),
    }
}

impl Combiner for CommonwareCombiner {
    fn sign_share(&self, index: usize) -> Vec<u8> {
        let attestation = self.0[index].sign(build_subject());
        attestation
            .expect("every member has a share")
            .encode()
            .to_vec()
    }

    fn recover_signature(&self, shares: &[Vec<u8>], known_indexes: &[usize]) -> Option<Vec<u8>> {
        let (mut pending, mut verified) = (Vec::new(), Vec::new());
        // The peer's network layer blocks a sender after its first invalid share.
        for index in (0..shares.len()).filter(|index| !known_indexes.contains(index)) {
            pending.push(Attestation::decode(shares[index].clone()).ok()?);
            if pending.len() + verified.len() < QUORUM {
                continue;
            }
            let (rng, batch) = (&mut rand::rng(), std::mem::take(&mut pending));
            match self.0[0].optimistic_assemble(rng, build_subject(), batch, &verified, &Sequential)
            {
                Ok(certificate) => return Some(certificate.encode().to_vec()),
                Err(verification) => verified.extend(verification.verified),
            }
        }
        None
    }
}

/// Returns the name of each arrival order, and the arrival indexes of its invalid shares.
fn list_orders(rng: &mut StdRng) -> Vec<(&'static str, Vec<usize>)> {
    let select_indexes =
        |is_invalid: fn(&usize) -> bool| (0..).filter(is_invalid).take(FAULTY_COUNT).collect();
    vec![
        ("none", Vec::new()),
        ("1", vec![0]),
        ("33 first", select_indexes(|_| true)),
        ("33, every second", select_indexes(|index| index % 2 == 0)),
        ("33, every third", select_indexes(|index| index % 3 == 0)),
        ("33, 7 of every 8", select_indexes(|index| index % 8 != 0)),
        (
            "33, 7 of every 8, 2 late",
            select_indexes(|index| (index % 8 != 0 && *index < 36) || *index > 96),
        ),
        (
            "33 after 66 valid",
            select_indexes(|index| *index >= QUORUM - 1),
        ),
        (
            "33 at random",
            sample(rng, MEMBER_COUNT - 1, FAULTY_COUNT).into_vec(),
        ),
    ]
}

fn read_thread_cpu_ms() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

/// Returns the CPU time of one recovery in ms. The shares at `invalid_indexes` collude: they are
/// subgroup points whose errors cancel in pairs.
fn time_recovery(
    combiner: &dyn Combiner,
    invalid_indexes: &[usize],
    known_indexes: &[usize],
) -> Result<f64> {
    let mut shares = Vec::from_iter((0..MEMBER_COUNT).map(|index| combiner.sign_share(index)));
    let expected = combiner
        .recover_signature(&shares, &[])
        .context("valid shares gave no signature")?;
    let errors = [G1::get_generator(), -G1::get_generator()];
    for (index, error) in invalid_indexes.iter().zip(errors.iter().cycle()) {
        let bytes = shares[*index]
            .last_chunk_mut()
            .context("a share has under 48 bytes")?;
        let point = G1Affine::decompress(bytes).context("a share does not end with a G1 point")?;
        *bytes = (point.to_projective() + error).compress();
    }
    let start_ms = read_thread_cpu_ms();
    let actual = combiner.recover_signature(&shares, known_indexes);
    let elapsed_ms = read_thread_cpu_ms() - start_ms;
    ensure!(
        actual == Some(expected),
        "wrong signature with invalid_indexes {invalid_indexes:?}"
    );
    Ok(elapsed_ms)
}

pub fn compare_recovery(options: &Options) -> Result<()> {
    let mut rng = StdRng::seed_from_u64(0);
    let checkpoints = VidaliaCombiner::new(&mut rng, true)?;
    let blocks = VidaliaCombiner::new(&mut rng, false)?;
    let fixture = standard::fixture::<MinSig, _>(&mut rng, b"benchmark", MEMBER_COUNT as u32);
    let commonware = CommonwareCombiner(fixture.schemes);
    let print_row = |name: &str, invalid_indexes: &[usize], known_indexes: &[usize]| {
        let combiners: [&dyn Combiner; 3] = [&checkpoints, &blocks, &commonware];
        let mut times_ms = combiners.map(|_| Vec::new());
        for _ in 0..options.repeat_count.get() {
            for (combiner, samples) in combiners.iter().zip(&mut times_ms) {
                samples.push(time_recovery(*combiner, invalid_indexes, known_indexes)?);
            }
        }
        println!(
            "| {name} | {} |",
            times_ms
                .map(|samples| format_samples(samples, 1))
                .join(" | ")
        );
        anyhow::Ok(())
    };
    print_header(&[
        "Invalid shares",
        "Vidalia checkpoint, ms",
        "Vidalia block, ms",
        "commonware, ms",
    ]);
    for (name, invalid_indexes) in list_orders(&mut rng) {
        print_row(name, &invalid_indexes, &[])?;
    }
    let first_indexes = Vec::from_iter(0..FAULTY_COUNT);
    print_row("33 first, senders known", &first_indexes, &first_indexes)
}
