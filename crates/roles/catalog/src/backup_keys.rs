//! The keys of the [backup](crate::backup)'s objects, and how far they show it to reach.

use futures::TryStreamExt;
use tidewell_store_client::{Client, Result};
use tidewell_wire::fleet::Progress;

pub(crate) const FOLDER: &str = "catalog/backup/";

pub(crate) fn stem(era: u64, index: u64) -> String {
    format!("{FOLDER}{era:06}-{index:016}")
}

pub(crate) fn part_key(stem: &str, part: u64) -> String {
    format!("{stem}-base-{part:06}")
}

/// The era and the index in a key of the backup.
pub fn place(key: &str) -> Option<Progress> {
    let mut fields = key.strip_prefix(FOLDER)?.split('-').map(|field| field.parse().ok());
    Some(Progress { era: fields.next()??, index: fields.next()?? })
}

/// The same, unless the key is a part of a base, which may never have been finished.
pub fn reach_of(key: &str) -> Option<Progress> {
    place(key).filter(|_| !key.contains("-base-"))
}

/// The points that the backup has reached, from this one on, in order. An unfinished base reaches nothing.
pub async fn reached_from(store: &Client, Progress { era, index }: Progress) -> Result<Vec<Progress>> {
    let keys = store.listing(FOLDER, Some(stem(era, index)));
    keys.try_filter_map(|key| std::future::ready(Ok(reach_of(&key)))).try_collect().await
}

/// Whether the store can be the one that took the backup up to here. A later era doesn't show that, since a drill on a
/// copy makes one too. But the backup that a rebuild started from may have been removed.
pub async fn has_taken(store: &Client, through: Progress) -> Result<bool> {
    let Some(next) = reached_from(store, through).await?.into_iter().next() else { return Ok(false) };
    let era = Progress { index: 0, ..through };
    Ok(next.era == through.era || reached_from(store, era).await?.first() == Some(&next))
}
