//! Copies the rest of what sessions read to the tier, for a wake that lasts and still waits for the store.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::ReadClass;
use tidewell_layer_format::{Error, ObjectId};

use crate::Reader;

/// By then the first page has ended.
const AWAKE_TIME_MIN: Duration = Duration::from_millis(1500);
/// It copies up to this many times what a warm-up fetches.
const WARM_UPS_MAX: u64 = 4;
const REQUEST_BYTES: u64 = 8 << 20;
const REQUESTS_AT_ONCE: usize = 8;

impl Reader {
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
            let _turn = store.warm_ups().copies.acquire().await;
            store.warm_ups().get(database).ok_or(Error::stopping())?;
            store.copy_to_tier(&key, range).await
        };
        stream::iter(requests).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, copy).await.ok()
    }
}
