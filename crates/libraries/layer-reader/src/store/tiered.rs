//! Where the [`Tier`] meets the store: reads look there before they queue, and what is fetched or uploaded is kept.
//!
//! Bytes are kept as they come, unchecked. So whoever finds some damaged has the tier forget them, and the store is
//! asked again.

use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;
use tidewell_core::{HeadRef, ReadClass};
use tidewell_layer_format::{Error, Result};
use tidewell_tier::{Passing, Purpose};

#[cfg(doc)]
use crate::Tier;
use crate::{Object, Store};

impl Store {
    pub(crate) async fn kept(&self, key: &str, range: Range<u64>) -> Option<Bytes> {
        self.tier()?.get(key, range).await
    }

    pub(crate) fn has_kept(&self, key: &str, range: Range<u64>) -> bool {
        self.tier().is_some_and(|tier| tier.has(key, range))
    }

    pub fn has_kept_head(&self, head: &HeadRef) -> bool {
        self.has_kept(&head.object.key, head.object.length.saturating_sub(1)..head.object.length)
    }

    /// Decodes a range from the tier, or else the one that `fetch` gives.
    pub(crate) async fn kept_or<T>(
        &self,
        (key, range): (&str, Range<u64>),
        fetch: impl Future<Output = Result<Bytes>>,
        decode: impl Fn(Bytes) -> Result<T>,
    ) -> Result<T> {
        let forget = |range: Range<u64>| _ = self.tier().map(|tier| tier.forget_range(key, range));
        if let Some(bytes) = self.kept(key, range.clone()).await
            && let Ok(decoded) =
                decode(bytes).inspect_err(|it| forget(bad_piece(it).unwrap_or(range.clone())))
        {
            return Ok(decoded);
        }
        // What the tier has already may be the last good copy.
        let gaps = self.tier().map(|tier| tier.missing(key, range.clone())).unwrap_or_default();
        let fetched = decode(fetch.await?).inspect_err(|_| gaps.into_iter().for_each(forget));
        let damage = match fetched {
            Ok(decoded) => return Ok(decoded),
            Err(damage) => damage,
        };
        decode(self.remnants_or(key, range.clone(), damage).await?)
    }

    pub(crate) fn forget(&self, key: &str) {
        self.tier().inspect(|tier| tier.forget(key));
    }

    pub(crate) fn keep_fetched(
        &self,
        key: &str,
        offset: u64,
        bytes: &Bytes,
        asked: Instant,
        class: ReadClass,
    ) {
        let purpose = if class == ReadClass::Background { Purpose::Upkeep } else { Purpose::Reads };
        let pieces = std::slice::from_ref(bytes);
        self.tier().map(|tier| tier.keep(&Passing { key, offset, pieces, asked, purpose }));
    }

    /// Has `send` upload these bytes of an object, and then keeps them.
    pub async fn upload<T, F: Future<Output = tidewell_store_client::Result<T>>>(
        &self,
        (key, offset): (&str, u64),
        pieces: Vec<Bytes>,
        send: impl FnOnce(Vec<Bytes>) -> F,
    ) -> Result<T> {
        let asked = Instant::now();
        let answer = self.call(key, send(pieces.clone())).await?;
        Object::at(key).inspect(|&object| self.hear_length(object, None));
        self.hear_of_transfer(key, asked);
        let passing = Passing { key, offset, pieces: &pieces, asked, purpose: Purpose::Upkeep };
        self.tier().map(|tier| tier.keep(&passing));
        Ok(answer)
    }

    /// Fetches what the tier lacks of a range, and waits for its turn to be kept.
    pub async fn copy_to_tier(&self, key: &str, range: Range<u64>) -> Result<()> {
        let refused = || Error::Unavailable("the page server's disk can't take it".into());
        let tier = self.tier().filter(|tier| tier.capacity() > 0).ok_or_else(refused)?;
        let (gaps, asked) = (tier.missing(key, range), Instant::now());
        let (Some(first), Some(last)) = (gaps.first(), gaps.last()) else { return Ok(()) };
        let bytes = self.past_tier().fetch_range(key, first.start..last.end).await?;
        self.keep_in_turn(key, first.start, bytes, asked).await.then_some(()).ok_or_else(refused)
    }

    pub(crate) async fn keep_in_turn(&self, key: &str, offset: u64, bytes: Bytes, asked: Instant) -> bool {
        let Some(tier) = self.tier() else { return false };
        tier.keep_in_turn(&Passing { key, offset, pieces: &[bytes], asked, purpose: Purpose::Reads }).await
    }
}

/// A range may hold many pieces, of which the others are sound.
fn bad_piece(error: &Error) -> Option<Range<u64>> {
    let (offset, length) = error.suspect()?.piece?;
    Some(offset.into()..u64::from(offset) + u64::from(length))
}

#[cfg(test)]
mod tests {
    use tidewell_layer_format::ObjectId;

    use super::*;
    use crate::{Tier, TierOptions};

    #[tokio::test]
    async fn a_bad_answer_of_the_store_costs_the_tier_only_what_it_added() {
        fail_a_range_of_three_pieces(&[0, 20_000]).await;
    }

    #[tokio::test]
    async fn a_bad_piece_in_the_tier_costs_it_no_other() {
        fail_a_range_of_three_pieces(&[0, 10_000, 20_000]).await;
    }

    async fn fail_a_range_of_three_pieces(kept: &[u64]) {
        let folder = tempfile::tempdir().unwrap();
        let options = TierOptions {
            folder: folder.path().into(),
            limit_bytes: Some(64 << 20),
            write_bytes_per_s: 1 << 30,
            queue_bytes: 1 << 20,
        };
        let tier = Tier::start(options).unwrap();
        while !tier.flush().await {}
        let store = Store::in_memory().with_tier(tier.into());
        let key = &format!("db/{:032x}/1-{:016x}", 1, 1);
        store.put(key, vec![0; 30_000].into()).await.unwrap();
        store.forget(key);
        for &offset in kept {
            assert!(store.keep_in_turn(key, offset, vec![7; 10_000].into(), Instant::now()).await);
        }
        let suspect =
            ObjectId::named(key.rsplit('/').next().unwrap()).unwrap().suspected(Some((10_000, 10_000)));
        let damage =
            Error::Damaged { what: key.clone(), cause: "a seal fails".into(), suspect: Some(suspect) };
        let decode = |_| Err::<(), _>(damage.clone());
        store.kept_or((key, 0..30_000), store.fetch_range(key, 0..30_000), decode).await.unwrap_err();
        for range in [0..10_000, 20_000..30_000] {
            assert_eq!(store.kept(key, range).await, Some(vec![7; 10_000].into()));
        }
        assert!(!store.has_kept(key, 10_000..10_001));
    }
}
