//! The steps of a warm-up that take its snapshot.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_core::PageNo;
use tidewell_layer_format::{Entry, GroupKey};

use crate::store::warm::WarmUp;
use crate::{Forest, Plan, Reader, blocking};

/// A warm-up takes about as long to land as this many rounds of single leaves.
const WARM_UP_WAITS: f32 = 3.0;

impl Reader {
    /// Sends for the rest of the plan, which takes the head.
    pub async fn finish_warm_up(self) -> Option<()> {
        let (warm_up, plan, _) = self.plan_warm_up().await?;
        warm_up.fetch_runs(&self.store, plan.ranges());
        Some(())
    }

    /// For a database that can read single leaves. Its warm-up must spare more waits than it takes. Before any session has
    /// shown how many those are, it must spare most of them.
    pub async fn warm_up_if_quicker(self) -> Option<()> {
        let (warm_up, plan, is_a_guess) = self.plan_warm_up().await?;
        (plan.spared_waits > if is_a_guess { plan.waits / 2.0 } else { WARM_UP_WAITS }).then_some(())?;
        warm_up.is_speculating.store(true, Relaxed);
        warm_up.fetch_runs(&self.store, plan.ranges());
        Some(())
    }

    /// As [`Self::pick`], but gives up as soon as a warm-up has the whole group in memory. That may be long before the
    /// page comes by itself, or before the tier has taken the group.
    pub(super) async fn pick_unless_warmed(&self, group: GroupKey, page: PageNo) -> Option<Option<Entry>> {
        let warmed = async {
            let warm_up = self.store.warm_ups().get(self.database)?;
            warm_up.is_speculating.load(Relaxed).then_some(())?;
            let lacking = Vec::from_iter(self.extents(group).filter(|&block| !self.has_cached(block)));
            for &block in &lacking {
                warm_up.runs.until_landed(block).await?;
            }
            lacking.first().map(drop)
        };
        tokio::select! {
            biased;
            Some(()) = warmed => None,
            picked = self.pick(group, page) => picked,
        }
    }

    /// Once in a wake. Also gives whether no session has been learned from.
    async fn plan_warm_up(&self) -> Option<(Arc<WarmUp>, Plan, bool)> {
        let warm_up = self.store.warm_ups().get(self.database)?;
        (!warm_up.is_planned.swap(true, Relaxed)).then_some(())?;
        self.load_parts().await.ok()?;
        let (heat, reader) = (warm_up.clippings.heat().await, self.clone());
        let is_a_guess = !heat.has_sessions();
        let plan = move || {
            let forest = Forest::of(&reader.snapshot, &Default::default());
            Ok(forest.plan(&heat, reader.store.warm_bytes(), |it| !reader.has_cached(it)))
        };
        Some((warm_up, blocking(plan).await.ok()?, is_a_guess))
    }
}
