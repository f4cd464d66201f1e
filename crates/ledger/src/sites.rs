//! The sites tree.

use std::{collections::BTreeSet, sync::Arc};

use vidalia_merkle::{compute_head, hash_leaves};
use vidalia_types::{
    AccountId, Hash, Outcome, Site, SiteId, SiteLimits, TreeHead, encode, hash_leaf,
};

use crate::quota_sums::QuotaSums;

/// All sites and their leaf hashes.
#[derive(Clone)]
pub(crate) struct SiteList {
    pub(crate) sites: Vec<Arc<Site>>,
    pub(crate) leaf_hashes: Vec<Hash>,
    pub(crate) quota_sums: QuotaSums,
}

/// The sites, with rollback of the current request's changes.
pub(crate) struct SiteTree {
    /// Shared with views until a site changes.
    list: Arc<SiteList>,
    head: TreeHead,
    changed_indexes: BTreeSet<usize>,
    /// The previous value of each site that the current request changed; `None` for a new site.
    journal: Vec<(usize, Option<Arc<Site>>)>,
}

impl SiteTree {
    pub(crate) fn new(sites: Vec<Site>) -> Self {
        let leaf_hashes = hash_leaves(sites.iter().map(encode));
        let mut quota_sums = QuotaSums::default();
        sites.iter().for_each(|site| quota_sums.add_site(site));
        Self {
            head: compute_head(leaf_hashes.clone()),
            list: Arc::new(SiteList {
                sites: sites.into_iter().map(Arc::new).collect(),
                leaf_hashes,
                quota_sums,
            }),
            changed_indexes: BTreeSet::new(),
            journal: Vec::new(),
        }
    }

    pub(crate) fn get_list(&self) -> &Arc<SiteList> {
        &self.list
    }

    pub(crate) fn get_head(&self) -> TreeHead {
        self.head
    }

    pub(crate) fn get_site(&self, id: SiteId) -> Result<&Site, Outcome> {
        let site = self.list.sites.get(id.0 as usize);
        site.map(|site| &**site).ok_or(Outcome::UnknownSite)
    }

    /// Each site is created with a new account, so warehouse ids ascend with site ids.
    pub(crate) fn find_warehouse_site(&self, account: AccountId) -> Option<SiteId> {
        let index = (self.list.sites).binary_search_by_key(&account, |site| site.warehouse);
        index.ok().map(|index| SiteId(index as u32))
    }

    /// Returns the site `id` for modification of any field but `limits` and `receipt_count`.
    pub(crate) fn edit_site(&mut self, id: SiteId) -> Result<&mut Site, Outcome> {
        let index = id.0 as usize;
        let site =
            (Arc::make_mut(&mut self.list).sites.get_mut(index)).ok_or(Outcome::UnknownSite)?;
        if self.journal.last().is_none_or(|(last, _)| *last != index) {
            self.journal.push((index, Some(site.clone())));
        }
        self.changed_indexes.insert(index);
        Ok(Arc::make_mut(site))
    }

    pub(crate) fn add_receipts(&mut self, id: SiteId, count: u64) -> Result<(), Outcome> {
        self.update_quota_usage(id, |site| site.receipt_count += count)
    }

    pub(crate) fn set_limits(&mut self, id: SiteId, limits: SiteLimits) -> Result<(), Outcome> {
        self.update_quota_usage(id, |site| site.limits = limits)
    }

    fn update_quota_usage(
        &mut self,
        id: SiteId,
        update: impl FnOnce(&mut Site),
    ) -> Result<(), Outcome> {
        self.edit_site(id)?;
        let list = Arc::make_mut(&mut self.list);
        let site = Arc::make_mut(&mut list.sites[id.0 as usize]);
        list.quota_sums.remove_site(site);
        update(site);
        list.quota_sums.add_site(site);
        Ok(())
    }

    pub(crate) fn push_site(&mut self, site: Site) {
        let SiteList {
            sites, quota_sums, ..
        } = Arc::make_mut(&mut self.list);
        quota_sums.add_site(&site);
        self.journal.push((sites.len(), None));
        self.changed_indexes.insert(sites.len());
        sites.push(Arc::new(site));
    }

    #[inline]
    pub(crate) fn begin_request(&mut self) {
        self.journal.clear();
    }

    /// Reverts the changes since `begin_request`.
    pub(crate) fn roll_back(&mut self) {
        while let Some((index, previous)) = self.journal.pop() {
            let SiteList {
                sites, quota_sums, ..
            } = Arc::make_mut(&mut self.list);
            quota_sums.remove_site(&sites[index]);
            match previous {
                Some(site) => {
                    quota_sums.add_site(&site);
                    sites[index] = site;
                }
                None => sites.truncate(index),
            }
        }
    }

    pub(crate) fn commit(&mut self) {
        if self.changed_indexes.is_empty() {
            return;
        }
        let list = Arc::make_mut(&mut self.list);
        list.leaf_hashes.resize(list.sites.len(), Hash::default());
        for index in self.changed_indexes.range(..list.sites.len()) {
            list.leaf_hashes[*index] = hash_leaf(&encode(&list.sites[*index]));
        }
        self.changed_indexes.clear();
        self.head = compute_head(list.leaf_hashes.clone());
    }
}
