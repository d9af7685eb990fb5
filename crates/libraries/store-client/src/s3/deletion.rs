//! Deletes objects so that their bytes are gone, in a versioned bucket too.
//!
//! There a plain deletion only hides an object behind a *marker*, and no listing would lead anyone back to it. So once a
//! deletion has made a marker, this lists each key's versions and deletes those. Now and then it first deletes a key
//! that never existed, so that it knows before it hides anything. A bucket without versions needs no further permission.
//! Whatever was hidden all the same still has its marker, by which the erasure of its database finds it.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::xml::{self, Document, Entry, Version};
use super::{Request, S3, lacks};
use crate::backend::{Attempt, Backend, Body, DELETE_KEYS_MAX, Fault, Payload};

/// Versioning can be turned on at any time.
const TRY_EVERY: Duration = Duration::from_secs(60);
const KEYS_REST: Duration = Duration::from_millis(1100);

#[derive(Default)]
pub(super) struct Versioning {
    tried_at: Mutex<Option<Instant>>,
    /// Versions outlast the setting, so this is never cleared.
    has_been_seen: AtomicBool,
}

#[derive(Default)]
struct Page {
    versions: Vec<Version>,
    markers: Vec<Version>,
    next: Option<Version>,
}

#[derive(Default)]
struct Found<'a> {
    /// Each key's markers come last, so that no half-done deletion brings it back.
    versions: Vec<Version>,
    /// Those that begin a listed key which stays. SeaweedFS leaves out their versions if a page ends at that one.
    extended: BTreeSet<&'a str>,
}

fn latest(key: &str) -> Version {
    Version { key: key.into(), version_id: None }
}

/// A text that sorts shortly before the key, since a listing starts after the one that it is given.
fn just_before(key: &str) -> &str {
    &key[..key.floor_char_boundary(key.len() - 1)]
}

/// Says what a refusal of a call on versions means.
fn kept(fault: Fault) -> Fault {
    match fault {
        Fault::Refused(said) => Fault::VersionsStay(said),
        other => other,
    }
}

impl S3 {
    /// The keys are on one endpoint. If their versions must stay, it hides them before it says so.
    pub(super) async fn erase(&self, keys: Vec<&String>, patience: Duration) -> Attempt<()> {
        let absent = format!("{}.absent", keys[0]);
        let hide = async || {
            self.delete_objects(&keys.iter().map(|key| latest(key)).collect::<Vec<_>>(), patience).await
        };
        if self.versioning.tried_at.lock().is_none_or(|at| at.elapsed() > TRY_EVERY) {
            self.try_versioning(&absent, patience).await?;
        }
        if !self.is_versioned() {
            hide().await?;
        }
        if !self.is_versioned() {
            return Ok(());
        }
        let erasure = async {
            let keys = keys.iter().map(|key| key.as_str()).chain([&*absent]).collect();
            let Found { versions: found, extended } = self.versions(&keys, patience).await?;
            for versions in found.chunks(DELETE_KEYS_MAX) {
                self.delete_objects(versions, patience).await?;
            }
            for key in &extended {
                self.erase_unlisted(key, patience).await?;
            }
            if found.is_empty() || self.versions(&keys, patience).await?.versions.is_empty() {
                return Ok(());
            }
            Err(Fault::Failed("it still lists versions of deleted keys".into()))
        };
        let outcome = erasure.await.map_err(kept);
        if matches!(outcome, Err(Fault::VersionsStay(_))) {
            hide().await?;
        }
        outcome
    }

    /// Deletes whichever version a read gives, until there is none.
    async fn erase_unlisted(&self, key: &str, patience: Duration) -> Attempt<()> {
        let mut deleted = BTreeSet::new();
        loop {
            let mut answer = match self.read(key, 0, Some(1), patience).await {
                // It is gone, or is empty or archived, and then no read names its version.
                Err(fault) if fault.is_answer() => return Ok(()),
                answer => answer?,
            };
            let id = answer.version_id.take().unwrap_or_else(|| "null".into());
            Box::new(answer).discard().await;
            if !deleted.insert(id.clone()) {
                return Err(Fault::Failed("it still gives a deleted version".into()));
            }
            self.delete_objects(&[Version { key: key.into(), version_id: Some(id) }], patience).await?;
        }
    }

    /// The keys under a prefix that have a marker. It always asks, since MinIO gives an absent key no marker.
    pub(super) async fn marked(&self, prefix: &str, patience: Duration) -> Attempt<Vec<String>> {
        let (mut keys, mut after) = (Vec::new(), Some(Version::default()));
        while let Some(start) = after {
            let page = match self.page_of_versions(prefix, prefix, &start, patience).await {
                Err(Fault::Refused(_) | Fault::Missing) if !self.keeps_versions(prefix, patience).await? => {
                    break;
                }
                page => page.map_err(kept)?,
            };
            self.versioning.has_been_seen.fetch_or(!page.markers.is_empty(), Relaxed);
            keys.extend(page.markers.into_iter().map(|marker| marker.key));
            after = page.next;
        }
        keys.dedup();
        Ok(keys)
    }

    /// Finds it out for certain, with no permission on versions: it stores an empty object, and deletes that.
    async fn keeps_versions(&self, prefix: &str, patience: Duration) -> Attempt<bool> {
        if !self.is_versioned() {
            let key = format!("{prefix}trial");
            self.put(&key, &Payload::new(Vec::new()), patience).await?;
            // Some stores take one change a second to each key. A retry of both steps would never get past that.
            if let Err(fault) = self.delete_objects(&[latest(&key)], patience).await {
                let Fault::Throttled = fault else { return Err(fault) };
                tokio::time::sleep(KEYS_REST).await;
                self.delete_objects(&[latest(&key)], patience).await?;
            }
        }
        Ok(self.is_versioned())
    }

    fn is_versioned(&self) -> bool {
        self.versioning.has_been_seen.load(Relaxed)
    }

    async fn try_versioning(&self, absent: &str, patience: Duration) -> Attempt<()> {
        if !self.is_versioned() {
            self.delete_objects(&[latest(absent)], patience).await?;
            *self.versioning.tried_at.lock() = Some(Instant::now());
        }
        Ok(())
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
            Entry::Error(error) => {
                // An object lock gives the first on S3, and the second on MinIO.
                let is_refusal = matches!(&*error.code, "AccessDenied" | "InvalidRequest");
                Some(error.fault(if is_refusal { 403 } else { 200 }))
            }
            _ => None,
        });
        faults.into_iter().find(|fault| !matches!(fault, Fault::Missing)).map_or(Ok(()), Err)
    }

    /// Every version and marker of these keys.
    async fn versions<'a>(&self, keys: &BTreeSet<&'a str>, patience: Duration) -> Attempt<Found<'a>> {
        let (Some(first), Some(last)) = (keys.first(), keys.last()) else { return Ok(Found::default()) };
        let folders = first.rmatch_indices('/').map(|(at, _)| &first[..=at]);
        let prefix = folders.into_iter().find(|folder| last.starts_with(folder)).unwrap_or_default();
        let (mut versions, mut markers, mut extended) = (Vec::new(), Vec::new(), BTreeSet::new());
        let mut after = latest(just_before(first));
        loop {
            let page = self.page_of_versions(first, prefix, &after, patience).await?;
            // The store's marker need be no key, so only a listed one tells how far it has got.
            let listed = page.versions.iter().chain(&page.markers).map(|it| &it.key).max().cloned();
            let others = page.versions.iter().chain(&page.markers).filter(|it| !keys.contains(&*it.key));
            extended.extend(others.filter_map(|it| keys.get(it.key.rsplit_once('.')?.0).copied()));
            versions.extend(page.versions.into_iter().filter(|it| keys.contains(&*it.key)));
            markers.extend(page.markers.into_iter().filter(|it| keys.contains(&*it.key)));
            let wanted =
                keys.range(listed.as_deref().unwrap_or_default()..).next().map(|key| just_before(key));
            let Some((wanted, next)) = wanted.zip(page.next) else {
                return Ok(Found { versions: [versions, markers].concat(), extended });
            };
            after =
                if listed.as_deref().is_some_and(|listed| wanted > listed) { latest(wanted) } else { next };
        }
    }

    /// From the endpoint that has the key `near`.
    async fn page_of_versions(
        &self,
        near: &str,
        prefix: &str,
        after: &Version,
        patience: Duration,
    ) -> Attempt<Page> {
        let mut query = Vec::from_iter((!after.key.is_empty()).then_some(("key-marker", &*after.key)));
        query.push(("prefix", prefix));
        query.extend(after.version_id.as_deref().map(|id| ("version-id-marker", id)));
        query.push(("versions", ""));
        let request = Request { method: "GET", shard: self.shard(near), query: &query, ..Request::default() };
        let Some(Document::Versions { entries }) = self.document(request, patience).await? else {
            return Err(lacks("a listing of versions"));
        };
        let (mut page, mut is_truncated, mut next) = (Page::default(), false, Version::default());
        for entry in entries {
            match entry {
                Entry::Version(it) => page.versions.push(it),
                Entry::DeleteMarker(it) => page.markers.push(it),
                Entry::IsTruncated(it) => is_truncated = it,
                Entry::NextKeyMarker(key) => next.key = key,
                Entry::NextVersionIdMarker(id) => next.version_id = Some(id).filter(|id| !id.is_empty()),
                _ => {}
            }
        }
        if is_truncated && next.key.is_empty() {
            return Err(lacks("a marker for the rest of the listing"));
        }
        Ok(Page { next: is_truncated.then_some(next), ..page })
    }
}
