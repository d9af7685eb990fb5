//! The step of a warm-up that takes its snapshot.

use std::sync::atomic::Ordering::Relaxed;

use crate::{Forest, Reader, blocking};

impl Reader {
    /// Sends for the rest of the plan, which takes the head.
    pub async fn finish_warm_up(self) -> Option<()> {
        let warm_up = self.store.warm_ups().get(self.database)?;
        (!warm_up.is_planned.swap(true, Relaxed)).then_some(())?;
        self.load_parts().await.ok()?;
        let (heat, reader) = (warm_up.clippings.heat().await, self.clone());
        let plan = move || {
            let forest = Forest::of(&reader.snapshot, &Default::default());
            Ok(forest.plan(&heat, reader.store.warm_bytes(), |it| !reader.has_cached(it)))
        };
        warm_up.fetch_runs(&self.store, blocking(plan).await.ok()?.ranges());
        Some(())
    }
}
