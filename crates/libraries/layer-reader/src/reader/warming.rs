//! The steps of a warm-up that take its snapshot: the rest of its plan and, for a wake that lasts and still waits for the
//! store, a copy to the tier of the rest of what sessions read.

use futures::{StreamExt, TryStreamExt, stream};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tidewell_core::ReadClass;
use tidewell_layer_format::{Error, ObjectId};

use crate::store::warm::WarmUp;
use crate::{Forest, Plan, Reader, blocking};

/// By then the first page has ended.
const AWAKE_TIME_MIN: Duration = Duration::from_millis(1500);
/// It copies up to this many times what a warm-up fetches.
const WARM_UPS_MAX: u64 = 4;
const REQUEST_BYTES: u64 = 8 << 20;
const REQUESTS_AT_ONCE: usize = 16;

impl Reader {
    /// Sends for the rest of the plan, which takes the head.
    pub async fn finish_warm_up(self) {
        let Some(warm_up) = self.store.warm_ups().get(self.database) else { return };
        if !warm_up.is_planned.swap(true, Relaxed)
            && let Some(plan) = self.plan(&warm_up, self.store.warm_bytes()).await
        {
            warm_up.fetch_runs(&self.store, plan.ranges());
        }
    }

    async fn plan(&self, warm_up: &WarmUp, bytes: u64) -> Option<Plan> {
        self.load_parts().await.ok()?;
        let (heat, reader) = (warm_up.clippings.heat().await, self.clone());
        let plan = move || {
            let forest = Forest::of(&reader.snapshot, &Default::default());
            Ok(forest.plan(&heat, bytes, |it| !reader.has_cached(it)))
        };
        blocking(plan).await.ok()
    }

    /// Does nothing the second time in a wake. It ends with the wake, or at the first failure.
    pub async fn copy_rest(self) -> Option<()> {
        let (store, warm_up) =
            (self.store.in_class(ReadClass::Speculative), self.store.warm_ups().get(self.database)?);
        let bytes = WARM_UPS_MAX * store.warm_bytes();
        let is_due = warm_up.was_cold.load(Relaxed) && warm_up.began.elapsed() > AWAKE_TIME_MIN;
        let has_room =
            || store.tier().is_some_and(|tier| tier.capacity() > 4 * bytes) && store.spare_bytes() > 0;
        (is_due && has_room() && !warm_up.is_copying.swap(true, Relaxed)).then_some(())?;
        let mut requests = Vec::new();
        for (pack, range) in self.plan(&warm_up, bytes).await?.ranges() {
            let key = ObjectId::from(pack).key(pack.owner.unwrap_or(self.database));
            for gap in warm_up.runs.lacking(&store, pack.into(), &key, range) {
                let starts = gap.clone().step_by(REQUEST_BYTES as usize);
                requests.extend(starts.map(|start| (key.clone(), start..gap.end.min(start + REQUEST_BYTES))));
            }
        }
        let (store, database) = (&store, self.database);
        let copy = |(key, range): (String, _)| async move {
            let _counted = store.warm_ups().backlog.count_in_turn(&range).await;
            store.warm_ups().get(database).ok_or(Error::stopping())?;
            store.copy_to_tier(&key, range).await
        };
        stream::iter(requests).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, copy).await.ok()
    }
}
