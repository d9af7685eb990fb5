//! Streams sealed pieces into objects, several uploads at a time, in bounded memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::Generation;
use tidewell_layer_format::{Extent, ObjectId, Result};
use tidewell_layer_reader::{Store, joined};
use tidewell_store_client::Part;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::multipart::{PART_BYTES, begin_parts, end_parts, put_part};

/// Bulk loads make objects this large, so that a copy of the database takes few calls.
pub(crate) const LARGE_OBJECT_BYTES: usize = 1 << 30;
/// Objects that are meant to be no larger than this go up in one request.
pub(crate) const PACK_BYTES_MAX: usize = 32 << 20;

/// Uploads share the store's bandwidth, and too many at once would each seem silent. So there is one at first, two more
/// for each that is quick, and half as many after one that is slow.
const QUICK: Duration = Duration::from_secs(4);
const SLOW: Duration = Duration::from_secs(10);

type Uploaded = Option<(usize, Part)>;

pub(crate) struct Packer {
    store: Store,
    prefix: String,
    /// An object ends with the first piece that takes it to this length.
    object_bytes: usize,
    object: ObjectId,
    offset: u32,
    unsent: VecDeque<Bytes>,
    unsent_bytes: usize,
    /// The multipart upload of `object`, if it has begun, and how many parts have been sent.
    multipart: Option<(Arc<String>, usize)>,
    parts: BTreeMap<usize, Part>,
    /// Each gives how long it took.
    uploads: JoinSet<Result<(Uploaded, Duration)>>,
    uploads_max: usize,
    lengths: BTreeMap<ObjectId, u64>,
}

impl Packer {
    pub fn new(store: &Store, prefix: String, generation: Generation, object_bytes: usize) -> Self {
        Self {
            store: store.background(),
            prefix,
            object_bytes,
            object: ObjectId::new(generation),
            offset: 0,
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            multipart: None,
            parts: BTreeMap::new(),
            uploads: JoinSet::new(),
            uploads_max: 1,
            lengths: BTreeMap::new(),
        }
    }

    /// For under 4 GiB of pieces.
    pub fn of_one_object(store: &Store, prefix: String, generation: Generation) -> Self {
        Self::new(store, prefix, generation, u32::MAX as usize)
    }

    /// Gives the piece back sealed, with its place. It is durable once [`Self::finish`] returns.
    pub async fn append(&mut self, piece: Vec<u8>) -> Result<(Extent, Bytes)> {
        let (extent, sealed) = Extent::seal(piece, self.object, self.offset);

        self.offset += extent.length;
        self.unsent_bytes += sealed.len();
        self.unsent.push_back(sealed.clone());
        if self.offset as usize >= self.object_bytes {
            self.end_object().await?;
        }
        while self.object_bytes > PACK_BYTES_MAX && self.unsent_bytes >= PART_BYTES {
            self.send_part().await?;
        }
        Ok((extent, sealed))
    }

    /// Waits for every upload, and gives each object's length.
    pub async fn finish(mut self) -> Result<BTreeMap<ObjectId, u64>> {
        if self.offset > 0 {
            self.end_object().await?;
        }
        self.wait_until(0).await?;
        Ok(self.lengths)
    }

    fn take_unsent(&mut self, mut bytes_max: usize) -> (Store, String, Vec<Bytes>) {
        let mut taken = Vec::new();
        while bytes_max > 0
            && let Some(mut piece) = self.unsent.pop_front()
        {
            if piece.len() > bytes_max {
                self.unsent.push_front(piece.split_off(bytes_max));
            }
            bytes_max -= piece.len();
            self.unsent_bytes -= piece.len();
            taken.push(piece);
        }
        (self.store.clone(), format!("{}{}", self.prefix, self.object), taken)
    }

    async fn send_part(&mut self) -> Result<()> {
        let (store, key, part) = self.take_unsent(PART_BYTES);
        let (upload, number) = match self.multipart.take() {
            Some(begun) => begun,
            None => (Arc::new(begin_parts(&store, &key).await?), 0),
        };
        self.multipart = Some((upload.clone(), number + 1));
        self.start(async move { Ok(Some((number, put_part(&store, &key, &upload, number, part).await?))) })
            .await
    }

    async fn end_object(&mut self) -> Result<()> {
        while self.multipart.is_some() && !self.unsent.is_empty() {
            self.send_part().await?;
        }
        let (store, key, pieces) = self.take_unsent(usize::MAX);
        if let Some((upload, _)) = self.multipart.take() {
            self.wait_until(0).await?;
            let parts = std::mem::take(&mut self.parts).into_values().collect();
            self.start(async move { end_parts(&store, &key, &upload, parts).await.map(|()| None) }).await?;
        } else {
            self.start(async move { store.put_pieces(&key, pieces).await.map(|()| None) }).await?;
        }
        self.lengths.insert(self.object, self.offset.into());
        (self.object, self.offset) = (ObjectId::new(self.object.generation), 0);
        Ok(())
    }

    async fn start(&mut self, upload: impl Future<Output = Result<Uploaded>> + Send + 'static) -> Result<()> {
        while self.uploads.len() >= self.uploads_max {
            self.wait_until(self.uploads.len() - 1).await?;
        }
        let began = Instant::now();
        self.uploads.spawn(async move { Ok((upload.await?, began.elapsed())) });
        Ok(())
    }

    async fn wait_until(&mut self, in_flight: usize) -> Result<()> {
        while self.uploads.len() > in_flight {
            let (part, took) = joined(self.uploads.join_next().await.expect("the set isn't empty"))?;
            self.parts.extend(part);
            if took < QUICK {
                self.uploads_max = self.store.packs_in_flight.min(self.uploads_max + 2);
            } else if took > SLOW {
                self.uploads_max = self.uploads_max.div_ceil(2);
            }
        }
        Ok(())
    }
}
