//! Remembers for a moment whether the store has a template's head, so that a storm of branches asks it once.

use quick_cache::sync::Cache;
use std::convert::Infallible;
use std::time::Duration;

use tidewell_layer_reader::Store;
use tokio::time::Instant;

/// A template's branches share one look at the store for this long.
const LOOK_LASTS: Duration = Duration::from_secs(1);
const LOOKS_REMEMBERED: usize = 4096;

/// When the store was last asked for each template's head, and whether it had it.
pub struct Templates(Cache<String, (Instant, bool)>);

impl Default for Templates {
    fn default() -> Self {
        Self(Cache::new(LOOKS_REMEMBERED))
    }
}

impl Templates {
    pub async fn is_stored(&self, store: &Store, key: &str) -> bool {
        self.0.remove_if(key, |(asked, _)| asked.elapsed() > LOOK_LASTS);
        let look = async { Ok::<_, Infallible>((Instant::now(), store.length(key).await.is_ok())) };
        let Ok((_, is_stored)) = self.0.get_or_insert_async(key, look).await;
        is_stored
    }
}
