//! Any store of the `object_store` crate as a backend, so that tests need no server.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutMode, PutPayload};

use crate::backend::{Attempt, Backend, Body, Cursor, Fault, Page, Part, Payload};

pub(crate) struct Memory<S>(pub Arc<S>);

impl From<object_store::Error> for Fault {
    fn from(error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { .. } => Self::Missing,
            error => Self::Failed(error.to_string()),
        }
    }
}

fn bytes(payload: &Payload) -> PutPayload {
    payload.pieces.iter().cloned().collect()
}

#[async_trait]
impl Body for GetResult {
    fn object_length(&self) -> Option<u64> {
        Some(self.meta.size)
    }

    async fn append_to(self: Box<Self>, bytes: &mut Vec<u8>, _: &AtomicUsize) -> Attempt<()> {
        bytes.extend_from_slice(&self.bytes().await?);
        Ok(())
    }

    async fn discard(self: Box<Self>) {}
}

#[async_trait]
impl<S: ObjectStore + MultipartStore> Backend for Memory<S> {
    async fn get(&self, key: &str, range: Option<Range<u64>>, patience: Duration) -> Attempt<Box<dyn Body>> {
        let start = range.as_ref().map(|range| range.start);
        match self.0.get_opts(&key.into(), GetOptions::new().with_range(range)).await.map_err(Fault::from) {
            Ok(answer) => Ok(Box::new(answer)),
            Err(Fault::Failed(_)) if Some(self.length(key, patience).await?) <= start => Err(Fault::CutShort),
            Err(fault) => Err(fault),
        }
    }

    async fn length(&self, key: &str, _: Duration) -> Attempt<u64> {
        Ok(self.0.head(&key.into()).await?.size)
    }

    async fn put(&self, key: &str, payload: &Payload, _: Duration) -> Attempt<()> {
        Ok(self.0.put(&key.into(), bytes(payload)).await.map(drop)?)
    }

    async fn put_if_absent(&self, key: &str, payload: &Payload, _: Duration) -> Attempt<()> {
        match self.0.put_opts(&key.into(), bytes(payload), PutMode::Create.into()).await {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    async fn create_multipart(&self, key: &str, _: Duration) -> Attempt<String> {
        Ok(self.0.create_multipart(&key.into()).await?)
    }

    async fn put_part(
        &self,
        key: &str,
        upload: &str,
        index: usize,
        payload: &Payload,
        _: Duration,
    ) -> Attempt<Part> {
        let part = self.0.put_part(&key.into(), &upload.into(), index, bytes(payload)).await?;
        Ok(Part { tag: part.content_id, length: payload.length() })
    }

    async fn complete_multipart(&self, key: &str, upload: &str, parts: &[Part], _: Duration) -> Attempt<()> {
        let parts = parts.iter().map(|part| PartId { content_id: part.tag.clone() }).collect();
        Ok(self.0.complete_multipart(&key.into(), &upload.into(), parts).await.map(drop)?)
    }

    async fn abort_multipart(&self, key: &str, upload: &str, _: Duration) -> Attempt<()> {
        Ok(self.0.abort_multipart(&key.into(), &upload.into()).await?)
    }

    async fn copy(&self, from: &str, to: &str, _: Duration) -> Attempt<()> {
        Ok(self.0.copy(&from.into(), &to.into()).await?)
    }

    async fn list(&self, prefix: &str, cursor: &Cursor, _: Duration) -> Attempt<Page> {
        // These stores list only whole folders.
        let folder = Path::from(prefix.rsplit_once('/').map_or("", |(folder, _)| folder));
        let objects = match cursor {
            Cursor::After(key) => self.0.list_with_offset(Some(&folder), &key.as_str().into()),
            _ => self.0.list(Some(&folder)),
        };
        let mut keys: Vec<(String, _)> =
            objects.map_ok(|object| (object.location.into(), Some(object.size))).try_collect().await?;
        keys.retain(|(key, _)| key.starts_with(prefix));
        Ok(Page { keys, next: None })
    }

    async fn delete(&self, keys: &[String], _: Duration) -> Attempt<()> {
        let paths: Vec<_> = keys.iter().map(|key| Ok(Path::from(&**key))).collect();
        Ok(self.0.delete_stream(stream::iter(paths).boxed()).try_for_each(async |_| Ok(())).await?)
    }
}
