//! What a tier or memory had of an object that the store has lost or damaged, saved in the store as *remnants*.
//!
//! A remnant is a range of the object's bytes, at `KEY.saved/START_END`. It never changes, so any number of servers may save
//! theirs. For the same reason a piece is saved only if its seal holds: garbled bytes would take the place of a sound copy.
//! The object's own key is left alone, so checks still show the loss, and the object can be put back.

use std::ops::Range;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use tidewell_core::DatabaseId;
use tidewell_layer_format::{Block, Error, Extent, ObjectId, Result, SEAL_BYTES, Sheet};

use crate::{CacheKey, Object, Store, StoredChunk};

pub(crate) const FOLDER: &str = ".saved/";
const REMNANT_BYTES_MAX: u64 = 4 << 20;
const UPLOADS_AT_ONCE: usize = 8;

type Ranges = Vec<Range<u64>>;

/// The key of the object that a remnant is of. Any other key comes back as it is.
pub fn remnant_of(key: &str) -> &str {
    key.split_once(FOLDER).map_or(key, |(object, _)| object)
}

fn name(key: &str, Range { start, end }: &Range<u64>) -> String {
    format!("{key}{FOLDER}{start}_{end}")
}

fn range_of(name: &str) -> Option<Range<u64>> {
    let (start, end) = name.split_once(FOLDER)?.1.split_once('_')?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

/// Cuts a range into ones that a remnant can hold.
fn steps(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    range.step_by(REMNANT_BYTES_MAX as usize).map(move |start| start..end.min(start + REMNANT_BYTES_MAX))
}

/// The parts of a range that no gap covers.
fn without(range: Range<u64>, mut gaps: Ranges) -> Ranges {
    gaps.push(range.end..range.end);
    gaps.sort_unstable_by_key(|gap| gap.start);
    let (mut parts, mut reached) = (Vec::new(), range.start);
    for gap in gaps {
        parts.extend(Some(reached..gap.start).filter(|part| !part.is_empty()));
        reached = gap.end.max(reached);
    }
    parts
}

impl Store {
    async fn remnants(&self, key: &str) -> Result<Vec<Range<u64>>> {
        Ok(self.list(&format!("{key}{FOLDER}")).await?.iter().filter_map(|name| range_of(name)).collect())
    }

    /// Uploads what the tier has of an object, unless that has been done. A head has bytes that no seal covers.
    pub async fn save_remnants(&self, object: Object, is_head: bool) -> Result<()> {
        let (Some(tier), key) = (self.tier(), &object.key()) else { return Ok(()) };
        let mut gaps = self.remnants(key).await?;
        gaps.extend(tier.missing(key, 0..u32::MAX.into()));
        let mut kept: Vec<Range<u64>> = Vec::new();
        for stretch in without(0..u32::MAX.into(), gaps) {
            let (sound, garbled) = self.check_kept(key, object.id, stretch.clone()).await?;
            for range in if is_head { without(stretch, garbled) } else { sound } {
                match kept.last_mut() {
                    Some(last) if last.end == range.start => last.end = range.end,
                    _ => kept.push(range),
                }
            }
        }
        let save = |range: Range<u64>| async move {
            self.put(&name(key, &range), self.last_copy(key, range).await?).await
        };
        let remnants: Vec<_> = kept.into_iter().flat_map(steps).collect();
        stream::iter(remnants).map(Ok).try_for_each_concurrent(UPLOADS_AT_ONCE, save).await
    }

    /// The pieces that end in this stretch of the tier's copy, and that the tier has whole: the sound ones, and the garbled.
    async fn check_kept(&self, key: &str, object: ObjectId, stretch: Range<u64>) -> Result<(Ranges, Ranges)> {
        let (mut sound, mut garbled) = (Vec::new(), Vec::new());
        for step in steps(stretch.clone()) {
            let bytes =
                self.last_copy(key, step.start..stretch.end.min(step.end + SEAL_BYTES as u64 - 1)).await?;
            let mut at = step.start;
            while let Some(piece) = Extent::first_sealed_in(&bytes[(at - step.start) as usize..], at, object)
            {
                at = piece.range().end;
                if self.has_kept(key, piece.range()) {
                    let is_sound = piece.unseal(self.last_copy(key, piece.range()).await?).is_ok();
                    if is_sound { &mut sound } else { &mut garbled }.push(piece.range());
                }
            }
        }
        Ok((sound, garbled))
    }

    /// Memory holds pieces decoded. Any encoding that fills a piece's place stands for it.
    fn sealed_from_memory(&self, database: DatabaseId, extent: Extent) -> Option<Bytes> {
        if let Some(sealed) = self.landed(database, extent).filter(|it| extent.unseal(it.clone()).is_ok()) {
            return Some(sealed);
        }
        let (cache, key) = (self.cache(), extent.cache_key(database));
        let piece = (cache.get::<Block>(key).map(|block| block.encoded()))
            .or_else(|| cache.get::<Sheet>(key).map(|sheet| sheet.encode()))
            .or_else(|| cache.get::<StoredChunk>(key).map(|chunk| chunk.0.to_vec()))?;
        let (place, sealed) = Extent::seal(piece, extent.object, extent.offset);
        (place.length == extent.length).then_some(sealed)
    }

    /// Bytes that only the tier has.
    pub async fn last_copy(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        let failed = || Error::Unavailable("the page server's disk has failed a read".into());
        self.kept(key, range).await.ok_or_else(failed)
    }

    /// A range whose fetch has failed, from remnants. Reads past the tier pass over those too.
    pub(crate) fn remnants_or<'a>(
        &'a self,
        key: &'a str,
        range: Range<u64>,
        failure: Error,
    ) -> BoxFuture<'a, Result<Bytes>> {
        Box::pin(async move {
            if failure.is_damage() && self.tier().is_some() && remnant_of(key) == key {
                return match self.read_remnants(key, range).await {
                    Err(error) if !error.is_damage() => Err(Error::Unsure(failure.into())),
                    saved => saved?.ok_or(failure),
                };
            }
            Err(failure)
        })
    }

    async fn read_remnants(&self, key: &str, mut range: Range<u64>) -> Result<Option<Bytes>> {
        let (saved, mut bytes) = (self.remnants(key).await?, Vec::new());
        while !range.is_empty() {
            let longest = saved.iter().filter(|it| it.contains(&range.start)).max_by_key(|it| it.end);
            let Some(remnant) = longest else { return Ok(None) };
            let end = remnant.end.min(range.end);
            let within = range.start - remnant.start..end - remnant.start;
            bytes.extend_from_slice(&self.fetch_range(&name(key, remnant), within).await?);
            range.start = end;
        }
        Ok(Some(bytes.into()))
    }

    /// Uploads those of a database's pieces that lie in an object, and that only memory still has.
    pub async fn save_remnants_in_memory(
        &self,
        (database, mut pieces): (DatabaseId, Vec<Extent>),
        object: Object,
    ) -> Result<()> {
        let key = &object.key();
        let saved = self.remnants(key).await?;
        pieces.retain(|extent| {
            let Range { start, end } = extent.range();
            extent.object == object.id && !saved.iter().any(|it| it.start <= start && end <= it.end)
        });
        let save = |extent: Extent| async move {
            match self.sealed_from_memory(database, extent) {
                Some(sealed) => self.put(&name(key, &extent.range()), sealed).await,
                None => Ok(()),
            }
        };
        stream::iter(pieces).map(Ok).try_for_each_concurrent(UPLOADS_AT_ONCE, save).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::{Tier, TierOptions};

    #[tokio::test]
    async fn a_garbled_copy_in_one_tier_does_not_keep_a_sound_one_from_being_saved() {
        let object = Object::at(&format!("db/{:032x}/1-{:016x}", 1, 0x1234_5678_9abc_def0_u64)).unwrap();
        let (key, mut whole, mut pieces) = (object.key(), Vec::new(), Vec::new());
        for length in [3000, 5 << 20, 3000] {
            let (piece, sealed) = Extent::seal(vec![7; length], object.id, whole.len() as u32);
            whole.extend(sealed);
            pieces.push(piece.range());
        }
        let seal = pieces[1].end as usize - SEAL_BYTES;
        for (flipped, is_head) in [(10_000, false), (10_000, true), (seal, false), (seal + 8, false)] {
            let (store, mut garbled) = (Store::in_memory(), whole.clone());
            garbled[flipped] ^= 1;
            for (copy, is_sound) in [(garbled, false), (whole.clone(), true)] {
                let folder = tempfile::tempdir().unwrap();
                let options = TierOptions {
                    folder: folder.path().into(),
                    limit_bytes: Some(256 << 20),
                    write_bytes_per_s: 1 << 30,
                    queue_bytes: 64 << 20,
                };
                let tier = Tier::start(options).unwrap();
                while !tier.flush().await {}
                let store = store.clone().with_tier(tier.into());
                assert!(store.keep_in_turn(&key, 0, copy.into(), Instant::now()).await);
                store.save_remnants(object, is_head).await.unwrap();
                for (at, piece) in pieces.iter().enumerate() {
                    let expected = &whole[piece.start as usize..piece.end as usize];
                    let saved = store.read_remnants(&key, piece.clone()).await.unwrap();
                    assert!(saved.as_deref() == (is_sound || at != 1).then_some(expected), "{flipped}: {at}");
                }
            }
        }
    }

    /// An open bug.
    #[tokio::test]
    #[should_panic(expected = "the garbled remnant stays")]
    async fn a_garbled_remnant_of_0_3_gives_way_to_a_sound_copy() {
        let object = Object::at(&format!("db/{:032x}/1-{:016x}", 1, 7)).unwrap();
        let (key, store) = (&object.key(), Store::in_memory());
        let (piece, sealed) = Extent::seal(vec![7; 3000], object.id, 0);
        store.put(&name(key, &piece.range()), vec![0; sealed.len()].into()).await.unwrap();
        store
            .cache()
            .insert(piece.cache_key(object.owner), std::sync::Arc::new(StoredChunk(Extent::inside(&sealed))));
        store.save_remnants_in_memory((object.owner, vec![piece]), object).await.unwrap();
        let saved = store.read_remnants(key, piece.range()).await.unwrap();
        assert!(saved == Some(sealed), "the garbled remnant stays");
    }

    #[tokio::test]
    async fn a_range_is_put_together_from_several_servers_remnants_unless_it_has_a_gap() {
        let store = Store::in_memory();
        for (name, bytes) in [("2_5", "cde"), ("3_4", "d"), ("4_8", "efgh"), ("9_11", "jk")] {
            store.put(&format!("db/1/2-3.saved/{name}"), bytes.into()).await.unwrap();
        }
        for (range, bytes) in [(3..7, Some("defg")), (9..11, Some("jk")), (1..3, None), (7..10, None)] {
            assert_eq!(store.read_remnants("db/1/2-3", range).await.unwrap(), bytes.map(Bytes::from));
        }
        assert_eq!(["db/1/2-3.saved/2_5", "db/1/2-3"].map(remnant_of), ["db/1/2-3"; 2]);
    }
}
