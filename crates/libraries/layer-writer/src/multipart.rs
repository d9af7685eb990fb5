//! No listing shows an unfinished multipart upload, so a small object, its *marker*, stands for it from before it has
//! any bytes. Whoever deletes the marker aborts the upload.
//!
//! The upload's id is the marker's content. It can't be in the key: MinIO's ids are long, and it allows 255 bytes
//! between two slashes.

use bytes::Bytes;
use data_encoding::HEXLOWER;
use tidewell_layer_format::{Error, Result};
use tidewell_layer_reader::Store;
use tidewell_store_client::Part;

/// One request's worth. A small object is about this long. Each part of a large one but the last is exactly so, as R2 demands.
pub(crate) const PART_BYTES: usize = 8 << 20;

const SUFFIX: &str = ".parts";

pub(crate) fn marker(key: &str) -> String {
    format!("{key}{SUFFIX}")
}

/// The key that a marker stands for. The empty markers of earlier releases also give the id, which follows in hex.
pub(crate) fn marked(marker: &str) -> Option<(&str, Option<Vec<u8>>)> {
    match marker.split_once(SUFFIX)? {
        (key, "") => Some((key, None)),
        (key, id) => Some((key, Some(HEXLOWER.decode(id.strip_prefix('-')?.as_bytes()).ok()?))),
    }
}

/// Starts a multipart upload, with its marker. [`delete_listed`] aborts one that is left behind.
pub(crate) async fn begin_parts(store: &Store, key: &str) -> Result<String> {
    store.note_write(key);
    let upload = store.call(key, store.client().create_multipart(key)).await?;
    store.put(&marker(key), upload.clone().into()).await?;
    Ok(upload)
}

pub(crate) async fn put_part(
    store: &Store,
    key: &str,
    upload: &str,
    n: usize,
    part: Vec<Bytes>,
) -> Result<Part> {
    let offset = (n * PART_BYTES) as u64;
    store.upload((key, offset), part, |part| store.client().put_part(key, upload, n, part)).await
}

pub(crate) async fn end_parts(store: &Store, key: &str, upload: &str, parts: Vec<Part>) -> Result<()> {
    store.call(key, store.client().complete_multipart(key, upload, parts)).await?;
    store.delete(vec![marker(key)]).await
}

/// Uploads an object that the store has lost from the tier. Gives false if the tier lacks any of it.
pub async fn put_back(store: &Store, key: &str, length: u64) -> Result<bool> {
    if !store.tier().is_some_and(|tier| tier.has(key, 0..length)) {
        return Ok(false);
    }
    let read = |start: u64| store.last_copy(key, start..length.min(start + PART_BYTES as u64));
    if length <= PART_BYTES as u64 {
        return store.put(key, read(0).await?).await.map(|()| true);
    }
    // An earlier try may have been cut short, and only its marker knows of its parts.
    delete_listed(store, vec![marker(key)]).await?;
    let (upload, mut parts) = (begin_parts(store, key).await?, Vec::new());
    let send = async {
        for start in (0..length).step_by(PART_BYTES) {
            parts.push(put_part(store, key, &upload, parts.len(), vec![read(start).await?]).await?);
        }
        end_parts(store, key, &upload, parts).await
    };
    let sent = send.await;
    if sent.is_err() {
        // By now the marker may be another server's, so it stays.
        store.call(key, store.client().abort_multipart(key, &upload)).await.ok();
    }
    sent.map(|()| true)
}

/// Deletes keys that a listing gave, and aborts the multipart uploads that any of them mark.
pub(crate) async fn delete_listed(store: &Store, keys: Vec<String>) -> Result<()> {
    for marker in &keys {
        let Some((key, upload)) = marked(marker) else { continue };
        let upload = match upload {
            Some(upload) => upload.into(),
            None => match store.get(marker).await {
                // The upload has ended since the listing.
                Err(Error::Missing(_)) => continue,
                upload => upload?,
            },
        };
        store.call(key, store.client().abort_multipart(key, &String::from_utf8_lossy(&upload))).await?;
    }
    store.delete(keys).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn markers_of_both_forms_are_recognized() {
        assert_eq!(marked(&marker("db/1/2-3")), Some(("db/1/2-3", None)));
        assert_eq!(marked("db/1/2-3.parts-6964"), Some(("db/1/2-3", Some(b"id".to_vec()))));
        assert_eq!(marked("db/1/2-3"), None);
    }
}
