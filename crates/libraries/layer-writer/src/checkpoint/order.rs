//! The order in which a checkpoint writes its groups: tree by tree, and each tree by its keys.
//!
//! A file has its trees' pages all mixed up. In this order a tree, or its right end, is one range of a pack, which a
//! warm-up can fetch in a few requests and a row can name in a few bytes.

use std::collections::{BTreeSet, HashMap};

use tidewell_layer_format::{Crown, Error, GroupKey, Result};

use super::Checkpoint;

impl Checkpoint {
    /// Numbers the groups that it can reach with no request for an unchanged page.
    pub(super) async fn tree_order(&self, crown: &Crown) -> Result<HashMap<GroupKey, usize>> {
        let (mut order, mut unseen) = (HashMap::new(), crown.upper.iter().copied().collect::<BTreeSet<_>>());
        let mut next: Vec<_> = crown.roots.iter().rev().copied().collect();
        while let Some((page, shape)) = next.pop().zip(self.shape) {
            if !unseen.remove(&page) {
                order.extend(GroupKey::led_by(page).zip(Some(order.len())));
            } else if page.0 <= self.page_count
                && (self.changes.is_image(page) || self.base.snapshot.carries(page))
            {
                let image = self.image(page).await?.page(self.base.size()).map_err(Error::in_page(page))?;
                next.extend(shape.children(page, &image).into_iter().flatten().rev());
            }
        }
        Ok(order)
    }
}
