//! The steps of a warm-up that take its snapshot.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewell_core::PageNo;
use tidewell_layer_format::{Entry, GroupKey, Heat};

use crate::store::warm::WarmUp;
use crate::{Forest, Plan, Reader, blocking, rounds};

/// A warm-up takes about as long to land as this many rounds of single leaves.
const WARM_UP_ROUNDS: f32 = 3.0;

impl Reader {
    /// Sends for the rest of the plan, which takes the head.
    pub async fn finish_warm_up(self) -> Option<()> {
        let warm_up = self.store.warm_ups().get(self.database)?;
        self.send_for_plan(&warm_up, None).await
    }

    /// For a database that can read single leaves. Its warm-up must spare most of a session's waits. Once sessions have
    /// been learned from, those must also take longer than it does, which only their [chains](rounds) can tell.
    pub async fn warm_up_if_quicker(self, chains: Option<Vec<Vec<PageNo>>>) -> Option<()> {
        let warm_up = self.store.warm_ups().get(self.database)?;
        (!warm_up.is_planned.load(Relaxed)).then_some(())?;
        let chains = if warm_up.clippings.heat().await.has_sessions() { chains? } else { Vec::new() };
        self.send_for_plan(&warm_up, Some(chains)).await
    }

    /// Once in a wake. With chains, only if it is quicker than single leaves.
    async fn send_for_plan(&self, warm_up: &Arc<WarmUp>, chains: Option<Vec<Vec<PageNo>>>) -> Option<()> {
        (!warm_up.is_planned.swap(true, Relaxed)).then_some(())?;
        self.load_parts().await.ok()?;
        let (heat, reader) = (warm_up.clippings.heat().await, self.clone());
        let plan = blocking(move || Ok(reader.plan(&heat, chains.as_deref()))).await.ok()??;
        warm_up.is_speculating.store(true, Relaxed);
        warm_up.fetch_runs(&self.store, plan.ranges());
        Some(())
    }

    fn plan(&self, heat: &Heat, chains: Option<&[Vec<PageNo>]>) -> Option<Plan> {
        let (forest, is_wanted) =
            (Forest::of(&self.snapshot, &Default::default()), |it| !self.has_cached(it));
        let is_quick = |chains| rounds::in_series(&forest.waits(heat, is_wanted), chains) <= WARM_UP_ROUNDS;
        (!heat.has_sessions() || !chains.is_some_and(is_quick)).then_some(())?;
        Some(forest.plan(heat, self.store.warm_bytes(), is_wanted))
            .filter(|it| chains.is_none() || it.spares_most)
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
}
