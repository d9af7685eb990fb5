//! Deletes objects so that their bytes are gone, in a versioned bucket too.
//!
//! There a plain deletion only hides an object behind a *marker*, and no listing would lead anyone back to it. So once a
//! deletion has made a marker, this lists each key's versions and deletes those. Now and then it first deletes a key
//! that never existed, so that it knows before it hides anything. A bucket without versions needs no further permission.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::xml::{self, Document, Entry, Version};
use super::{Request, S3, lacks};
use crate::backend::{Attempt, Fault, Payload};
use crate::client::DELETE_KEYS_MAX;

/// Versioning can be turned on at any time.
const TRY_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Versioning {
    tried_at: Mutex<Option<Instant>>,
    /// Versions outlast the setting, so this is never cleared.
    has_been_seen: AtomicBool,
}

/// A text that sorts shortly before the key, since a listing starts after the one that it is given.
fn just_before(key: &str) -> &str {
    &key[..key.floor_char_boundary(key.len() - 1)]
}

impl S3 {
    /// The keys are on one endpoint.
    pub(super) async fn erase(&self, keys: Vec<&String>, patience: Duration) -> Attempt<()> {
        let Versioning { tried_at, has_been_seen } = &self.versioning;
        let absent = format!("{}.absent", keys[0]);
        let plain = |key: &String| Version { key: key.clone(), version_id: None };
        if tried_at.lock().is_none_or(|at| at.elapsed() > TRY_EVERY) {
            self.delete_objects(&[plain(&absent)], patience).await?;
            *tried_at.lock() = Some(Instant::now());
        }
        if !has_been_seen.load(Relaxed) {
            self.delete_objects(&keys.iter().copied().map(plain).collect::<Vec<_>>(), patience).await?;
        }
        if !has_been_seen.load(Relaxed) {
            return Ok(());
        }
        let erasure = async {
            let keys = keys.iter().map(|key| key.as_str()).chain([&*absent]).collect();
            for versions in self.versions(&keys, patience).await?.chunks(DELETE_KEYS_MAX) {
                self.delete_objects(versions, patience).await?;
            }
            Ok(())
        };
        erasure.await.map_err(|fault| match fault {
            Fault::Refused(said) => Fault::Refused(format!(
                "the bucket is versioned, and keeps what is deleted unless the key has s3:ListBucketVersions and \
                 s3:DeleteObjectVersion, and no object lock holds it: {said}"
            )),
            other => other,
        })
    }

    async fn delete_objects(&self, objects: &[Version], patience: Duration) -> Attempt<()> {
        let payload = Some(&Payload::new(vec![xml::deletion(objects).into()]));
        let shard = self.shard(&objects[0].key);
        let request =
            Request { method: "POST", shard, query: &[("delete", "")], payload, ..Request::default() };
        let Some(Document::Deleted { entries }) = self.document(request, patience).await? else {
            return Err(lacks("the deletion's result"));
        };
        if entries.iter().any(|entry| matches!(entry, Entry::Deleted { delete_marker: true })) {
            self.versioning.has_been_seen.store(true, Relaxed);
        }
        let faults = entries.iter().filter_map(|entry| match entry {
            Entry::Error(error) => Some(error.fault(if error.code == "AccessDenied" { 403 } else { 200 })),
            _ => None,
        });
        faults.into_iter().find(|fault| !matches!(fault, Fault::Missing)).map_or(Ok(()), Err)
    }

    /// Every version and marker of these keys. Each key's markers come last, so that no half-done deletion brings it back.
    async fn versions(&self, keys: &BTreeSet<&str>, patience: Duration) -> Attempt<Vec<Version>> {
        let (Some(first), Some(last)) = (keys.first(), keys.last()) else { return Ok(Vec::new()) };
        let folders = first.rmatch_indices('/').map(|(at, _)| &first[..=at]);
        let prefix = folders.into_iter().find(|folder| last.starts_with(folder)).unwrap_or_default();
        let (mut versions, mut markers) = (Vec::new(), Vec::new());
        let mut after = Version { key: just_before(first).into(), version_id: None };
        loop {
            let mut query = vec![("key-marker", &*after.key), ("prefix", prefix)];
            query.extend(after.version_id.as_deref().map(|id| ("version-id-marker", id)));
            query.push(("versions", ""));
            let request =
                Request { method: "GET", shard: self.shard(first), query: &query, ..Request::default() };
            let Some(Document::Versions { entries }) = self.document(request, patience).await? else {
                return Err(lacks("a listing of versions"));
            };
            let (mut is_truncated, mut next) = (false, Version::default());
            for entry in entries {
                match entry {
                    Entry::Version(it) if keys.contains(&*it.key) => versions.push(it),
                    Entry::DeleteMarker(it) if keys.contains(&*it.key) => markers.push(it),
                    Entry::IsTruncated(it) => is_truncated = it,
                    Entry::NextKeyMarker(key) => next.key = key,
                    Entry::NextVersionIdMarker(id) => next.version_id = Some(id).filter(|id| !id.is_empty()),
                    _ => {}
                }
            }
            if is_truncated && next.key.is_empty() {
                return Err(lacks("a marker for the rest of the listing"));
            }
            after = match keys.range(&*next.key..).next().filter(|_| is_truncated) {
                None => return Ok([versions, markers].concat()),
                Some(wanted) if just_before(wanted) > &*next.key => {
                    Version { key: just_before(wanted).into(), version_id: None }
                }
                Some(_) => next,
            };
        }
    }
}
