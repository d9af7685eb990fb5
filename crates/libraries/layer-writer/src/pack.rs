//! Streams sealed pieces into objects, several uploads at a time, in bounded memory.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tidewell_core::Generation;
use tidewell_layer_format::{Extent, ObjectId, Result};
use tidewell_layer_reader::{Store, joined};
use tidewell_store_client::Part;
use tokio::task::JoinSet;

use crate::multipart::{begin_parts, end_parts, put_part};

/// One request's worth. A small object is about this long. Each part of a large one but the last is exactly so, as R2 demands.
const PART_BYTES: usize = 8 << 20;
/// Bulk loads make objects this large, so that a copy of the database takes few calls.
const LARGE_OBJECT_BYTES: u32 = 1 << 30;

type Uploaded = Option<(usize, Part)>;

pub(crate) struct Packer {
    store: Store,
    prefix: String,
    /// An object ends with the first piece that takes it to this length.
    object_bytes: u32,
    object: ObjectId,
    offset: u32,
    unsent: VecDeque<Bytes>,
    unsent_bytes: usize,
    /// The multipart upload of `object`, if it has begun, and how many parts have been sent.
    multipart: Option<(Arc<String>, usize)>,
    parts: BTreeMap<usize, Part>,
    uploads: JoinSet<Result<Uploaded>>,
    lengths: BTreeMap<ObjectId, u64>,
}

impl Packer {
    pub fn new(store: &Store, prefix: String, generation: Generation, large_objects: bool) -> Self {
        Self {
            store: store.background(),
            prefix,
            object_bytes: if large_objects { LARGE_OBJECT_BYTES } else { PART_BYTES as u32 },
            object: ObjectId::new(generation),
            offset: 0,
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            multipart: None,
            parts: BTreeMap::new(),
            uploads: JoinSet::new(),
            lengths: BTreeMap::new(),
        }
    }

    /// For under 4 GiB of pieces.
    pub fn of_one_object(store: &Store, prefix: String, generation: Generation) -> Self {
        Self { object_bytes: u32::MAX, ..Self::new(store, prefix, generation, true) }
    }

    /// Gives the piece back sealed, with its place. It is durable once [`Self::finish`] returns.
    pub async fn append(&mut self, piece: Vec<u8>) -> Result<(Extent, Bytes)> {
        let (extent, sealed) = Extent::seal(piece, self.object, self.offset);

        self.offset += extent.length;
        self.unsent_bytes += sealed.len();
        self.unsent.push_back(sealed.clone());
        if self.offset >= self.object_bytes {
            self.end_object().await?;
        }
        while self.unsent_bytes >= PART_BYTES {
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
        self.uploads
            .spawn(async move { Ok(Some((number, put_part(&store, &key, &upload, number, part).await?))) });
        self.wait_until(self.store.packs_in_flight - 1).await
    }

    async fn end_object(&mut self) -> Result<()> {
        while self.multipart.is_some() && !self.unsent.is_empty() {
            self.send_part().await?;
        }
        let (store, key, pieces) = self.take_unsent(usize::MAX);
        if let Some((upload, _)) = self.multipart.take() {
            self.wait_until(0).await?;
            let parts = std::mem::take(&mut self.parts).into_values().collect();
            self.uploads.spawn(async move { end_parts(&store, &key, &upload, parts).await.map(|()| None) });
        } else {
            self.uploads.spawn(async move { store.put_pieces(&key, pieces).await.map(|()| None) });
        }
        self.lengths.insert(self.object, self.offset.into());
        (self.object, self.offset) = (ObjectId::new(self.object.generation), 0);
        self.wait_until(self.store.packs_in_flight - 1).await
    }

    async fn wait_until(&mut self, in_flight: usize) -> Result<()> {
        while self.uploads.len() > in_flight {
            self.parts.extend(joined(self.uploads.join_next().await.expect("the set isn't empty"))?);
        }
        Ok(())
    }
}
