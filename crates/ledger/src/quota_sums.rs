//! The sum of all sites' lifetime limits, without a pass over the sites for each issue or split.

use std::collections::BTreeMap;

use vidalia_types::Site;

#[derive(Clone, Default, PartialEq)]
struct Sums {
    receipt_quota: u128,
    receipt_count: u128,
}

/// The sites, grouped by the least multiple of their `receipt_quota` that covers their
/// `receipt_count`. The key is `None` for a quota of 0.
#[derive(Clone, Default)]
pub(crate) struct QuotaSums(BTreeMap<Option<u64>, Sums>);

fn compute_multiple(site: &Site) -> Option<u64> {
    let quota = site.limits.receipt_quota;
    (quota > 0).then(|| site.receipt_count.div_ceil(quota))
}

impl QuotaSums {
    pub(crate) fn add_site(&mut self, site: &Site) {
        let sums = self.0.entry(compute_multiple(site)).or_default();
        sums.receipt_quota += u128::from(site.limits.receipt_quota);
        sums.receipt_count += u128::from(site.receipt_count);
    }

    /// Reverts `add_site` for an unchanged `site`.
    pub(crate) fn remove_site(&mut self, site: &Site) {
        let multiple = compute_multiple(site);
        let sums = self.0.entry(multiple).or_default();
        sums.receipt_quota -= u128::from(site.limits.receipt_quota);
        sums.receipt_count -= u128::from(site.receipt_count);
        if *sums == Sums::default() {
            self.0.remove(&multiple);
        }
    }

    /// Returns the saturating sum of `max(multiple * receipt_quota, receipt_count)` over all sites.
    /// The same operand is the larger one for every site of a group.
    pub(crate) fn sum_limits(&self, multiple: u64) -> u64 {
        let limits = (self.0.values()).map(|sums| {
            (sums.receipt_quota.saturating_mul(multiple.into())).max(sums.receipt_count)
        });
        u64::try_from(limits.fold(0, u128::saturating_add)).unwrap_or(u64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use vidalia_types::{AccountId, SiteId, SiteLimits, limits::MAX_SITES};

    use super::*;
    use crate::sites::SiteTree;

    fn build_site(index: usize, receipt_quota: u64) -> Site {
        Site {
            id: SiteId(index as u32),
            name: String::new(),
            warehouse: AccountId(index as u32),
            limits: SiteLimits {
                receipt_quota,
                account_quota: 0,
                capacity_tonnes: 0,
                is_active: true,
            },
            next_serial: 0,
            receipt_count: index as u64,
            account_count: 0,
            totals: Vec::new(),
        }
    }

    #[test]
    fn sum_lifetime_limits_of_all_sites_in_few_steps() {
        let tree = SiteTree::new(
            (0..MAX_SITES)
                .map(|index| build_site(index, 1_000))
                .collect(),
        );
        assert_eq!(tree.get_list().quota_sums.0.len(), 6);
    }

    #[test]
    fn match_sum_over_all_sites_after_changes_and_rollbacks() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..200 {
            let mut tree = SiteTree::new(vec![build_site(0, 0), build_site(1, 3)]);
            for _ in 0..100 {
                let site_count = tree.get_list().sites.len();
                let id = SiteId(rng.random_range(0..site_count as u32));
                let site = build_site(
                    site_count,
                    [0, 0, 1, 2, 5, 5, 40, u64::MAX][rng.random_range(0..8)],
                );
                match rng.random_range(0..8) {
                    0 => tree.push_site(site),
                    1 => tree.begin_request(),
                    2 => tree.roll_back(),
                    3 | 4 => assert_eq!(tree.set_limits(id, site.limits), Ok(())),
                    _ => assert_eq!(tree.add_receipts(id, rng.random_range(1..9)), Ok(())),
                }
                for multiple in [1, 2, 3, 7, u64::MAX] {
                    let expected = (tree.get_list().sites.iter())
                        .map(|site| {
                            multiple
                                .saturating_mul(site.limits.receipt_quota)
                                .max(site.receipt_count)
                        })
                        .fold(0, u64::saturating_add);
                    assert_eq!(tree.get_list().quota_sums.sum_limits(multiple), expected);
                }
            }
        }
    }
}
