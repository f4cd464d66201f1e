//! The source of an operator's secret randomness.

use rand::{RngExt, rngs::SysRng};
use rand_chacha::ChaCha20Rng;
use rand_core::{SeedableRng, UnwrapErr};
use vidalia_types::hash_value;

/// Where secret seeds come from. The driver selects the variant.
#[derive(Clone)]
pub enum EntropySource {
    /// The operating system, for every seed. The process keeps no generator state, so a disclosure
    /// of its memory determines neither earlier nor later keys and dealings.
    System,
    /// A reproducible sequence, for simulations, tests and secrets that need no erasure.
    Seeded([u8; 32]),
}

impl EntropySource {
    pub fn draw_seed(&mut self) -> [u8; 32] {
        match self {
            Self::System => UnwrapErr(SysRng).random(),
            Self::Seeded(state) => {
                *state = hash_value("vidalia/entropy-state/v1", state).0;
                hash_value("vidalia/entropy-output/v1", state).0
            }
        }
    }

    /// Returns an independent source for a job.
    #[must_use]
    pub fn split_source(&mut self) -> Self {
        match self {
            Self::System => Self::System,
            Self::Seeded(_) => Self::Seeded(self.draw_seed()),
        }
    }

    /// Returns a generator with a new seed. It is not zeroized on drop, so a generator of erasable
    /// secrets must exist only inside [`run_and_zeroize_stack`](crate::run_and_zeroize_stack).
    pub fn create_rng(&mut self) -> ChaCha20Rng {
        ChaCha20Rng::from_seed(self.draw_seed())
    }
}
