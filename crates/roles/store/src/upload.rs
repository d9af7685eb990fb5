//! Bytes on their way to becoming an object, whole or in parts.
//!
//! Nothing here is an object yet, so nothing here outlives the process. A multipart upload that a restart
//! interrupts is refused when it goes on, and has to start again.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use data_encoding::BASE64;
use parking_lot::Mutex;
use serde::Deserialize;

use crate::objects::{Change, Condition, INLINE_BYTES_MAX, Objects};
use crate::s3::Refusal;

/// A multipart upload that has had no part for this long is dropped.
const ABANDONED_AFTER: Duration = Duration::from_secs(15 * 60);
const PART_BYTES_MIN: u64 = 5 << 20;
const NO_SUCH_UPLOAD: Refusal = Refusal(404, "NoSuchUpload");

/// A blob that the index doesn't name. Dropping it removes its file.
pub struct Upload {
    blob: u64,
    size: u64,
    file: Option<(File, PathBuf)>,
    inline: Vec<u8>,
}

fn disk_failed(error: impl std::error::Error) -> Refusal {
    tracing::warn!(%error, "an object can't be written");
    Refusal(500, "InternalError")
}

impl Upload {
    pub fn start(objects: &Objects, size: u64) -> Result<Self, Refusal> {
        let (blob, path) = objects.new_blob();
        let file = (size > INLINE_BYTES_MAX).then(|| File::create(&path)).transpose().map_err(disk_failed)?;
        Ok(Self { blob, size, file: file.map(|file| (file, path)), inline: Vec::new() })
    }

    pub fn tag(&self) -> String {
        format!("\"{:x}\"", self.blob)
    }

    /// Runs `work` where it may block, if it touches a file.
    async fn with(
        mut self,
        work: impl FnOnce(&mut Self) -> io::Result<()> + Send + 'static,
    ) -> Result<Self, Refusal> {
        let in_memory = self.file.is_none();
        let work = move || work(&mut self).map(|()| self).map_err(disk_failed);
        if in_memory { work() } else { tokio::task::spawn_blocking(work).await.map_err(disk_failed)? }
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        match &mut self.file {
            Some((file, _)) => file.write_all(bytes),
            None => self.inline.write_all(bytes),
        }
    }

    pub async fn append(self, piece: Bytes) -> Result<Self, Refusal> {
        self.with(move |upload| upload.write(&piece)).await
    }

    /// Syncs the bytes, and hands them over to the index.
    pub async fn into_change(self, key: String, condition: Condition) -> Result<Change, Refusal> {
        let mut synced =
            self.with(|upload| upload.file.iter().try_for_each(|(file, _)| file.sync_data())).await?;
        let inline = synced.file.take().is_none().then(|| std::mem::take(&mut synced.inline));
        Ok(Change::Put { key, blob: synced.blob, size: synced.size, inline, condition })
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Some((_, path)) = &self.file {
            let _ = std::fs::remove_file(path);
        }
    }
}

/// The multipart uploads under way, by id.
#[derive(Default)]
pub struct Multiparts(Mutex<HashMap<String, Multipart>>);

struct Multipart {
    touched: Instant,
    /// By tag, which is unique, so a part that was sent twice is no trouble.
    parts: HashMap<String, Arc<Upload>>,
}

impl Multiparts {
    pub fn begin(&self) -> String {
        // As long as R2's, with characters that need escaping.
        let id = BASE64.encode(&rand::random::<[u8; 256]>());
        let mut uploads = self.0.lock();
        uploads.retain(|_, upload| upload.touched.elapsed() < ABANDONED_AFTER);
        uploads.insert(id.clone(), Multipart { touched: Instant::now(), parts: HashMap::new() });
        id
    }

    pub fn add(&self, id: &str, part: Upload) -> Result<(), Refusal> {
        let mut uploads = self.0.lock();
        let upload = uploads.get_mut(id).ok_or(NO_SUCH_UPLOAD)?;
        upload.touched = Instant::now();
        upload.parts.insert(part.tag(), Arc::new(part));
        Ok(())
    }

    pub fn forget(&self, id: &str) -> Result<(), Refusal> {
        let forgotten = self.0.lock().remove(id).ok_or(NO_SUCH_UPLOAD)?;
        // Removing files takes time, which mustn't be spent under the lock or on a socket's thread.
        tokio::task::spawn_blocking(|| drop(forgotten));
        Ok(())
    }

    /// Puts together the parts that a completion's XML lists.
    pub async fn join(&self, id: &str, xml: &[u8], objects: &Objects) -> Result<Upload, Refusal> {
        #[derive(Deserialize)]
        struct Completion {
            #[serde(rename = "Part", default)]
            parts: Vec<Part>,
        }
        #[derive(Deserialize)]
        struct Part {
            #[serde(rename = "ETag")]
            tag: String,
            #[serde(rename = "PartNumber")]
            number: u16,
        }
        let Completion { parts } = quick_xml::de::from_reader(xml).or(Err(Refusal(400, "MalformedXML")))?;
        if !parts.is_sorted_by(|a, b| a.number < b.number) {
            return Err(Refusal(400, "InvalidPartOrder"));
        }
        let parts: Vec<Arc<Upload>> = {
            let uploads = self.0.lock();
            let held = &uploads.get(id).ok_or(NO_SUCH_UPLOAD)?.parts;
            let found: Option<_> = parts.iter().map(|part| held.get(&part.tag).cloned()).collect();
            found.ok_or(Refusal(400, "InvalidPart"))?
        };
        let (last, others) = parts.split_last().ok_or(Refusal(400, "MalformedXML"))?;
        if others.iter().any(|part| part.size < PART_BYTES_MIN) {
            return Err(Refusal(400, "EntityTooSmall"));
        }
        // As on R2.
        if others.iter().any(|part| part.size != parts[0].size || part.size < last.size) {
            return Err(Refusal(400, "InvalidPart"));
        }
        let whole = Upload::start(objects, parts.iter().map(|part| part.size).sum())?;
        let copy = move |whole: &mut Upload| {
            parts.iter().try_for_each(|part| match (&part.file, &mut whole.file) {
                (Some((_, from)), Some((to, _))) => io::copy(&mut File::open(from)?, to).map(drop),
                _ => whole.write(&part.inline),
            })
        };
        whole.with(copy).await
    }
}
