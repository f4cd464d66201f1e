//! Safe BLS12-381 arithmetic over `blst`. This is the only module with unsafe code.
//!
//! Every unsafe block is one foreign call. Unless its comment says otherwise, each pointer
//! argument comes from a reference to an initialized value of the size that `blst` expects.
#![allow(unsafe_code)]

/// Implements `$operator` for owned and borrowed operands, given `$assign<&$right> for $left`.
macro_rules! derive_operator {
    ($left:ty, $right:ty, $operator:ident::$method:ident, $assign:ident::$assign_method:ident) => {
        impl $assign<$right> for $left {
            fn $assign_method(&mut self, right: $right) {
                self.$assign_method(&right);
            }
        }

        impl<R> $operator<R> for $left
        where
            $left: $assign<R>,
        {
            type Output = $left;

            fn $method(mut self, right: R) -> $left {
                self.$assign_method(right);
                self
            }
        }

        impl<R> $operator<R> for &$left
        where
            $left: $assign<R>,
        {
            type Output = $left;

            fn $method(self, right: R) -> $left {
                <$left>::clone(self).$method(right)
            }
        }
    };
}

mod batch_addition;
mod cofactor;
mod fixed_base;
mod pairing;
mod point;
mod polynomial;
mod scalar;

pub use cofactor::*;
pub use fixed_base::*;
pub use pairing::*;
pub use point::*;
pub use polynomial::*;
pub use scalar::*;
