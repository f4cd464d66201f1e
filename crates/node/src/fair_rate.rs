//! One rate for all clients together, of which light ones always find some left.
//!
//! A client is admitted while its recent use is below the balance of the common bucket. This is the
//! dynamic threshold of Choudhury and Hahne: `k` flooding clients get equal shares, and leave a balance
//! as large as one share. That reserve lasts while each share is at least 4 a second.
//! See `journal/bugs/api/shared-limits.md`.

use std::{collections::HashMap, net::IpAddr};

use vidalia_types::TokenBucket;

/// Recent use halves at this interval.
const HALF_LIFE_MS: u64 = 500;

pub struct FairRate {
    bucket: TokenBucket,
    /// No value is 0, so the rate and the burst bound the length.
    recent_costs: HashMap<IpAddr, usize>,
    interval_index: u64,
}

impl FairRate {
    pub fn new(cost_per_second: u64, burst: u64) -> Self {
        Self {
            bucket: TokenBucket::new(cost_per_second, burst),
            recent_costs: HashMap::new(),
            interval_index: 0,
        }
    }

    /// Charges `cost` if `address` is within its share at `now_ms`.
    pub fn try_charge_cost(&mut self, now_ms: u64, address: IpAddr, cost: usize) -> bool {
        let elapsed_count = (now_ms / HALF_LIFE_MS).saturating_sub(self.interval_index);
        if elapsed_count > 0 {
            self.interval_index += elapsed_count;
            self.recent_costs.retain(|_, cost| {
                *cost >>= elapsed_count.min(u64::from(usize::BITS) - 1);
                *cost > 0
            });
        }
        let recent_cost = self.recent_costs.get(&address).copied().unwrap_or(0);
        let is_admitted =
            self.bucket.try_take(now_ms, 0) && recent_cost < self.bucket.get_balance();
        if is_admitted {
            self.charge_cost(address, cost);
        }
        is_admitted
    }

    /// Charges a `cost` that is known only after the admitted work.
    pub fn charge_cost(&mut self, address: IpAddr, cost: usize) {
        if cost > 0 {
            self.bucket.charge(cost);
            *self.recent_costs.entry(address).or_default() += cost;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const RATE: usize = 2_000;

    #[test]
    fn hold_total_rate_and_admit_light_address_beside_a_flood() {
        for flood_count in [1, 10, 100, RATE / 4] {
            let mut rate = FairRate::new(RATE as u64, RATE as u64);
            let mut counts = vec![0_usize; flood_count];
            for now_ms in 0..10_000 {
                for index in (0..flood_count).cycle().take(flood_count.max(10)) {
                    let address = Ipv4Addr::from_bits(index as u32).into();
                    counts[index] += usize::from(rate.try_charge_cost(now_ms, address, 1));
                }
                let light_address = [192, 0, 2, 1].into();
                let is_due = now_ms % 503 == 0;
                assert!(
                    !is_due || rate.try_charge_cost(now_ms, light_address, 1),
                    "{flood_count}"
                );
            }
            let total_count: usize = counts.iter().sum();
            assert!(
                (10 * RATE - 20..=11 * RATE).contains(&total_count),
                "{total_count}"
            );
            let fair_count = total_count / flood_count;
            assert!(
                counts.iter().all(|count| *count > fair_count / 2),
                "{counts:?}"
            );
        }
    }

    #[test]
    fn forget_addresses_that_stop() {
        let mut rate = FairRate::new(RATE as u64, RATE as u64);
        for bits in 0..1_000_000 {
            rate.try_charge_cost(u64::from(bits / 100), Ipv4Addr::from_bits(bits).into(), 1);
            assert!(rate.recent_costs.len() <= RATE * 3 / 2);
        }
    }
}
