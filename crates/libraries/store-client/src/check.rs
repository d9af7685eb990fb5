//! Tries every call that Tidewell relies on, so that a store that lacks one is refused before it holds any data.

use std::time::Duration;

use bytes::Bytes;

use crate::backend::{Attempt, Cursor, Fault, Payload};
use crate::pace::Access;
use crate::{Client, Urgency};

const CONTENT: &[u8] = b"Tidewell tries each call that it relies on.";

/// It names the call and quotes the store, so it is for the operator alone.
#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    #[error("the store lacks {call}, or its key may not use it: {cause}")]
    Lacks { call: &'static str, cause: String },
    /// Try again.
    #[error("the store failed {call}: {cause}")]
    Failed { call: &'static str, cause: String },
}

type Checked<T = ()> = Result<T, CheckError>;

fn named<T>(call: &'static str, outcome: Attempt<T>) -> Checked<T> {
    outcome.map_err(|fault| match (fault.to_string(), fault) {
        (
            cause,
            Fault::Refused(_) | Fault::VersionsStay(_) | Fault::Missing | Fault::CutShort | Fault::Archived,
        ) => CheckError::Lacks { call, cause },
        (cause, Fault::Throttled | Fault::Silent | Fault::Withheld | Fault::Unproven | Fault::Failed(_)) => {
            CheckError::Failed { call, cause }
        }
    })
}

fn expect(call: &'static str, holds: bool, otherwise: &str) -> Checked {
    holds.then_some(()).ok_or_else(|| CheckError::Lacks { call, cause: otherwise.into() })
}

struct Check<'a> {
    client: &'a Client,
    folder: String,
    payload: Payload,
}

impl Client {
    /// Whether the store answers this client at all. It writes nothing.
    pub async fn check_access(&self, prefix: &str) -> Checked {
        let list = |patience| self.backend.list(prefix, &Cursor::Start, patience);
        named("ListObjectsV2", self.pace.retry(Access::Read, list).await).map(drop)
    }

    /// Works in a new folder under `prefix`, and empties it. It takes seven requests in series.
    pub async fn check_calls(&self, prefix: &str) -> Checked {
        let folder = format!("{prefix}{:016x}/", rand::random::<u64>());
        let check = Check { client: self, folder, payload: Payload::new(vec![Bytes::from_static(CONTENT)]) };
        let keys = ["a-put", "b-copy", "c-parts"].map(|name| format!("{}{name}", check.folder));
        // Each runs to its end, so that the deletion finds all that they wrote.
        let (whole, parts, abort) =
            tokio::join!(check.whole(&keys[0], &keys[1]), check.parts(&keys[2]), check.abort());
        let deletion = check.delete(&keys).await;
        whole.and(parts).and(abort).and(deletion)
    }
}

impl Check<'_> {
    async fn call<T, F: Future<Output = Attempt<T>>>(
        &self,
        name: &'static str,
        attempt: impl Fn(Duration) -> F,
    ) -> Checked<T> {
        named(name, self.client.pace.retry(Access::Write, attempt).await)
    }

    /// Reads what `call` wrote.
    async fn read_back(&self, call: &'static str, key: &str) -> Checked {
        let found = match self.client.read(key, None, Urgency::Background).await {
            Err(Fault::Missing) => None,
            outcome => Some(named("GetObject", outcome)?.bytes),
        };
        expect(call, found.as_deref() == Some(CONTENT), "what it wrote can't be read back at once")
    }

    async fn list(&self, cursor: Cursor) -> Checked<Vec<String>> {
        let (mut keys, mut next) = (Vec::new(), Some(cursor));
        while let Some(cursor) = next {
            let list = |patience| self.client.backend.list(&self.folder, &cursor, patience);
            let page = self.call("ListObjectsV2", list).await?;
            keys.extend(page.keys.into_iter().map(|(key, _)| key));
            next = page.next;
        }
        Ok(keys)
    }

    async fn whole(&self, key: &str, copy: &str) -> Checked {
        let backend = &self.client.backend;
        self.call("PutObject", |patience| backend.put(key, &self.payload, patience)).await?;
        let range = async {
            const CALL: &str = "GetObject with a range";
            let found = named(CALL, self.client.read(key, Some(3..9), Urgency::Background).await)?;
            expect(CALL, found.bytes == CONTENT[3..9], "it gave other bytes")
        };
        let length = async {
            const CALL: &str = "GetObject with a Content-Range";
            let length = self.call(CALL, |patience| backend.length(key, patience)).await?;
            expect(CALL, length == CONTENT.len() as u64, "it gave another length")
        };
        let copied = self.call("CopyObject", |patience| backend.copy(key, copy, patience));
        let (read, range, length, copied) =
            tokio::join!(self.read_back("PutObject", key), range, length, copied);
        read.and(range).and(length).and(copied)?;

        let (read, all, rest) = tokio::join!(
            self.read_back("CopyObject", copy),
            self.list(Cursor::Start),
            self.list(Cursor::After(key.into()))
        );
        read?;
        let starts_with = |listed: Vec<String>, keys: &[&str]| listed.iter().take(keys.len()).eq(keys);
        expect(
            "ListObjectsV2",
            starts_with(all?, &[key, copy]),
            "new keys are not listed at once and in order",
        )?;
        expect("ListObjectsV2 with start-after", starts_with(rest?, &[copy]), "it starts somewhere else")
    }

    async fn begin(&self, key: &str) -> Checked<String> {
        self.call("CreateMultipartUpload", |patience| self.client.backend.create_multipart(key, patience))
            .await
    }

    async fn parts(&self, key: &str) -> Checked {
        let (backend, upload) = (&self.client.backend, self.begin(key).await?);
        let part = self
            .call("UploadPart", |patience| backend.put_part(key, &upload, 0, &self.payload, patience))
            .await?;
        named("CompleteMultipartUpload", self.client.complete(key, &upload, &[part]).await)?;
        self.read_back("CompleteMultipartUpload", key).await
    }

    async fn abort(&self) -> Checked {
        let key = format!("{}d-aborted", self.folder);
        let upload = self.begin(&key).await?;
        let abort = |patience| self.client.backend.abort_multipart(&key, &upload, patience);
        match self.client.pace.retry(Access::Write, abort).await {
            // An attempt that seemed to fail took effect.
            Err(Fault::Missing) => Ok(()),
            outcome => named("AbortMultipartUpload", outcome),
        }
    }

    async fn delete(&self, keys: &[String]) -> Checked {
        const CALL: &str = "a 404 for a missing key (s3:ListBucket)";
        self.call("DeleteObjects", |patience| self.client.backend.delete(keys, patience)).await?;
        match self.client.read(&keys[0], None, Urgency::Background).await {
            Err(Fault::Missing) => Ok(()),
            outcome => {
                named(CALL, outcome).and(expect("DeleteObjects", false, "a deleted object is still there"))
            }
        }
    }
}
