//! S3's calls, in path style.
//!
//! Databases can be spread over several stand-in stores, since one process can't play S3 for a large fleet. A request
//! then goes to the endpoint that its database's id picks.

mod endpoint;
mod xml;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use data_encoding::BASE64;
use futures::future::try_join_all;
use md5::Md5;
use object_store::aws::AwsAuthorizer;
pub use object_store::aws::AwsCredential as Keys;
use object_store::client::HttpRequestBody;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode as encode};
use sha2::{Digest, Sha256};
use tidewell_core::{DatabaseId, checksum};

use self::endpoint::Endpoint;
use self::xml::Document;
use crate::Guard;
use crate::backend::{Attempt, Backend, Body, Cursor, Fault, Page, Part, Payload};
use crate::http::{self, Answer};

const IN_QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const IN_PATH: &AsciiSet = &IN_QUERY.remove(b'/');
const COPY_SOURCE: &str = "x-amz-copy-source";
const DATABASES: &str = "db/";
const USER_AGENT: &str = concat!("tidewell/", env!("CARGO_PKG_VERSION"));
/// Hashing more would hold up other tasks.
const HASH_IN_PLACE_BYTES_MAX: u64 = 128 << 10;
/// A store may move a gigabyte before it answers a copy or a completion.
const MOVE_TIME_MAX: Duration = Duration::from_secs(600);

/// Where a bucket is, and the keys to it. They are always explicit: no cloud's metadata service is ever asked.
pub struct Bucket<'a> {
    /// One endpoint, or several stand-in stores that share the databases out.
    pub urls: &'a [String],
    pub name: &'a str,
    pub region: &'a str,
    pub keys: KeyProvider,
}

/// Asked for each signature, so temporary keys can be replaced at any time. It must be quick.
pub type KeyProvider = Arc<dyn Fn() -> Arc<Keys> + Send + Sync>;

pub fn fixed_keys(access_key: &str, secret_key: &str) -> KeyProvider {
    let keys = Arc::new(Keys { key_id: access_key.into(), secret_key: secret_key.into(), token: None });
    Arc::new(move || keys.clone())
}

pub(crate) struct S3 {
    endpoints: Vec<Endpoint>,
    bucket: String,
    keys: KeyProvider,
    region: String,
    guard: Guard,
}

#[derive(Default)]
struct Request<'a> {
    method: &'a str,
    /// Empty for a call on the bucket.
    key: &'a str,
    /// The endpoint, for a call on the bucket.
    shard: usize,
    query: &'a [(&'a str, &'a str)],
    header: Option<(&'static str, &'a str)>,
    payload: Option<&'a Payload>,
}

fn lacks(what: &str) -> Fault {
    Fault::Refused(format!("it answered with success, but without {what}"))
}

fn unsendable(error: impl std::fmt::Display) -> Fault {
    Fault::Refused(format!("the request can't be written: {error}"))
}

async fn hash(payload: &Payload) -> Attempt<&[u8]> {
    let pieces = payload.pieces.clone();
    let hash = move || pieces.iter().fold(Sha256::new(), Digest::chain_update).finalize().into();
    let hash = async || match payload.length() {
        ..=HASH_IN_PLACE_BYTES_MAX => Ok(hash()),
        _ => tokio::task::spawn_blocking(hash).await.map_err(|error| Fault::Failed(error.to_string())),
    };
    Ok(payload.hash.get_or_try_init(hash).await?)
}

impl S3 {
    pub fn new(bucket: &Bucket, guard: Guard) -> anyhow::Result<Self> {
        anyhow::ensure!(!bucket.urls.is_empty(), "--store-url is needed");
        let in_header = |text: &str| text.bytes().all(|byte| byte.is_ascii_graphic());
        anyhow::ensure!(
            in_header(&(bucket.keys)().key_id),
            "the store's access key has a space or an unusual character"
        );
        anyhow::ensure!(in_header(bucket.region), "--store-region has a space or an unusual character");
        Ok(Self {
            endpoints: bucket.urls.iter().map(|url| Endpoint::new(url)).collect::<anyhow::Result<_>>()?,
            bucket: encode(bucket.name, IN_PATH).to_string(),
            keys: bucket.keys.clone(),
            region: bucket.region.into(),
            guard,
        })
    }

    /// All that belongs to no database is on the first endpoint.
    fn shard(&self, key: &str) -> usize {
        let id = key.strip_prefix(DATABASES).and_then(|rest| rest.get(..2 * size_of::<DatabaseId>()));
        id.map_or(0, |id| checksum(id.as_bytes()) as usize % self.endpoints.len())
    }

    async fn signed(&self, endpoint: &Endpoint, request: &Request<'_>) -> Attempt<::http::Request<()>> {
        let Request { method, key, query, header, payload, .. } = *request;
        let slash = if key.is_empty() { "" } else { "/" };
        let mut url = format!("{}/{}{slash}{}", endpoint.url, self.bucket, encode(key, IN_PATH));
        for (index, (name, value)) in query.iter().enumerate() {
            url.extend(
                [if index == 0 { "?" } else { "&" }, name, "="].into_iter().chain(encode(value, IN_QUERY)),
            );
        }
        let length = matches!(method, "PUT" | "POST").then(|| payload.map_or(0, Payload::length).to_string());
        let headers = [("host", &*endpoint.host), ("user-agent", USER_AGENT)].into_iter().chain(header);
        let headers = headers.chain(length.as_deref().map(|length| ("content-length", length)));
        let blank = ::http::Request::builder().method(method).uri(url);
        let unsigned = headers.fold(blank, |request, (name, value)| request.header(name, value));
        let mut request = unsigned.body(HttpRequestBody::empty()).map_err(unsendable)?;
        let hash = match payload.filter(|_| endpoint.signs_uploads) {
            Some(payload) => Some(hash(payload).await?),
            None => None,
        };
        let host = request.headers()["host"].clone();
        AwsAuthorizer::new(&(self.keys)(), "s3", &self.region)
            .with_sign_payload(payload.is_none() || endpoint.signs_uploads)
            .try_authorize(&mut request, hash)
            .map_err(unsendable)?;
        // Signing takes the host from the URL, and sending takes it from the header.
        request.headers_mut().insert("host", host);
        *request.uri_mut() = request.uri().path_and_query().cloned().map(Into::into).unwrap_or_default();
        Ok(request.map(drop))
    }

    /// Gives an answer whose status says success.
    async fn send(&self, request: Request<'_>, patience: Duration) -> Attempt<Answer> {
        let Request { method, key, shard, header, payload, .. } = request;
        let endpoint = &self.endpoints[if key.is_empty() { shard } else { self.shard(key) }];
        let is_read = matches!(method, "GET" | "HEAD") && !key.is_empty();
        if !is_read {
            self.guard.pass().await?;
        }
        let body = payload.map_or(&[][..], |payload| &payload.pieces);
        let signed = self.signed(endpoint, &request).await?;
        let answer = http::send(&endpoint.pool, signed, body, patience).await?;
        let status = answer.status;
        if status < 300 {
            return Ok(answer);
        }
        let body = if method == "HEAD" {
            answer.end();
            Ok(Vec::new())
        } else {
            answer.bytes().await
        };
        let error = match body.ok().as_deref().and_then(Document::parse) {
            Some(Document::Error(error)) => error,
            _ => xml::Error::default(),
        };
        match error.fault(status) {
            // A missing object means damage, and this doesn't.
            Fault::Missing
                if error.code == "NoSuchBucket" && (is_read || matches!(header, Some((COPY_SOURCE, _)))) =>
            {
                Err(Fault::Refused("it has no such bucket".into()))
            }
            Fault::Missing => self.guard.pass().await.and(Err(Fault::Missing)),
            fault => Err(fault),
        }
    }

    async fn document(&self, request: Request<'_>, patience: Duration) -> Attempt<Option<Document>> {
        match Document::parse(&self.send(request, patience).await?.bytes().await?) {
            Some(Document::Error(error)) => Err(error.fault(200)),
            document => Ok(document),
        }
    }

    /// Gives the tag of what was written.
    async fn write(&self, request: Request<'_>, patience: Duration) -> Attempt<String> {
        let mut answer = self.send(request, patience).await?;
        let tag = answer.etag.take().ok_or_else(|| lacks("an ETag"));
        Box::new(answer).discard().await;
        tag
    }

    async fn delete_in_one_place(&self, keys: Vec<&String>, patience: Duration) -> Attempt<()> {
        let xml = xml::deletion(&keys);
        let digest = BASE64.encode(&Md5::digest(&xml));
        let payload = Some(&Payload::new(vec![xml.into()]));
        let request = Request {
            method: "POST",
            shard: self.shard(keys[0]),
            query: &[("delete", "")],
            header: Some(("content-md5", &digest)),
            payload,
            ..Request::default()
        };
        let Some(Document::Deleted { error: errors }) = self.document(request, patience).await? else {
            return Err(lacks("the deletion's result"));
        };
        let fault = |error: &xml::Error| error.fault(if error.code == "AccessDenied" { 403 } else { 200 });
        errors.iter().map(fault).find(|fault| !matches!(fault, Fault::Missing)).map_or(Ok(()), Err)
    }
}

#[async_trait]
impl Backend for S3 {
    async fn get(&self, key: &str, range: Option<Range<u64>>, patience: Duration) -> Attempt<Box<dyn Body>> {
        let bytes = range.as_ref().map(|range| format!("bytes={}-{}", range.start, range.end - 1));
        let header = bytes.as_deref().map(|bytes| ("range", bytes));
        let request = Request { method: "GET", key, header, ..Request::default() };
        let answer = self.send(request, patience).await?;
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        let starts_at = if answer.status == 200 { Some(0) } else { answer.range_start };
        if starts_at != Some(start) || answer.content_length.is_some_and(|length| length as u64 > end - start)
        {
            return Err(lacks("the range that was asked for"));
        }
        if !answer.is_framed() {
            return Err(lacks("a length"));
        }
        Ok(Box::new(answer))
    }

    async fn head(&self, key: &str, patience: Duration) -> Attempt<u64> {
        let answer = self.send(Request { method: "HEAD", key, ..Request::default() }, patience).await?;
        let length = answer.content_length.ok_or_else(|| lacks("a length"))?;
        answer.end();
        Ok(length as u64)
    }

    async fn put(&self, key: &str, payload: &Payload, patience: Duration) -> Attempt<()> {
        let request = Request { method: "PUT", key, payload: Some(payload), ..Request::default() };
        self.write(request, patience).await.map(drop)
    }

    async fn create_multipart(&self, key: &str, patience: Duration) -> Attempt<String> {
        let request = Request { method: "POST", key, query: &[("uploads", "")], ..Request::default() };
        match self.document(request, patience).await? {
            Some(Document::Created { upload_id }) => Ok(upload_id),
            _ => Err(lacks("the upload's id")),
        }
    }

    async fn put_part(
        &self,
        key: &str,
        upload: &str,
        index: usize,
        payload: &Payload,
        patience: Duration,
    ) -> Attempt<Part> {
        let query = &[("partNumber", &*(index + 1).to_string()), ("uploadId", upload)];
        let request = Request { method: "PUT", key, query, payload: Some(payload), ..Request::default() };
        self.write(request, patience).await.map(Part)
    }

    async fn complete_multipart(
        &self,
        key: &str,
        upload: &str,
        parts: &[Part],
        patience: Duration,
    ) -> Attempt<()> {
        let payload = Some(&Payload::new(vec![xml::completion(parts).into()]));
        let request =
            Request { method: "POST", key, query: &[("uploadId", upload)], payload, ..Request::default() };
        match self.document(request, patience.max(MOVE_TIME_MAX)).await? {
            Some(Document::Completed {}) => Ok(()),
            _ => Err(lacks("the upload's result")),
        }
    }

    async fn abort_multipart(&self, key: &str, upload: &str, patience: Duration) -> Attempt<()> {
        let request = Request { method: "DELETE", key, query: &[("uploadId", upload)], ..Request::default() };
        self.send(request, patience).await?.bytes().await.map(drop)
    }

    async fn copy(&self, from: &str, to: &str, patience: Duration) -> Attempt<()> {
        let source = format!("{}/{}", self.bucket, encode(from, IN_PATH));
        let request =
            Request { method: "PUT", key: to, header: Some((COPY_SOURCE, &source)), ..Request::default() };
        match self.document(request, patience.max(MOVE_TIME_MAX)).await? {
            Some(Document::Copied {}) => Ok(()),
            _ => Err(lacks("the copy's result")),
        }
    }

    async fn list(&self, prefix: &str, cursor: &Cursor, patience: Duration) -> Attempt<Page> {
        let mut query = vec![("list-type", "2"), ("prefix", prefix)];
        let shard = match cursor {
            // SeaweedFS lists nothing if it is told to start after a key that lacks the prefix.
            Cursor::Start => self.shard(prefix),
            Cursor::After(key) => {
                query.push(("start-after", key));
                self.shard(key)
            }
            Cursor::Next { shard, token } => {
                query.splice(..0, token.as_deref().map(|token| ("continuation-token", token)));
                *shard
            }
        };
        let request = Request { method: "GET", shard, query: &query, ..Request::default() };
        let Some(Document::Listed { contents, is_truncated, next_continuation_token: token }) =
            self.document(request, patience).await?
        else {
            return Err(lacks("a listing"));
        };
        let token = token.filter(|token| !token.is_empty());
        if is_truncated && token.is_none() {
            return Err(lacks("a token for the rest of the listing"));
        }
        // A listing of all databases goes through the endpoints in turn.
        let has_more = token.is_some() || (prefix == DATABASES && shard + 1 < self.endpoints.len());
        let next = has_more.then(|| Cursor::Next { shard: shard + usize::from(token.is_none()), token });
        Ok(Page { keys: contents.into_iter().map(|object| object.key).collect(), next })
    }

    async fn delete(&self, keys: &[String], patience: Duration) -> Attempt<()> {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        keys.iter().for_each(|key| places.entry(self.shard(key)).or_default().push(key));
        try_join_all(places.into_values().map(|keys| self.delete_in_one_place(keys, patience)))
            .await
            .map(drop)
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;
    use tokio::io::AsyncReadExt;
    use tokio::time::{Instant, pause};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn new_keys_are_signed_with_their_token() {
        let keys = |id: &str, token| Arc::new(Keys { key_id: id.into(), secret_key: "s".into(), token });
        let present = Arc::new(Mutex::new(keys("old", None)));
        let (urls, read) = (&["https://s3.example".into()], present.clone());
        let bucket = Bucket { urls, name: "b", region: "r", keys: Arc::new(move || read.lock().clone()) };
        let s3 = S3::new(&bucket, Guard::lifted()).unwrap();
        let sign = async || {
            let request = Request { method: "GET", key: "k", ..Request::default() };
            let signed = s3.signed(&s3.endpoints[0], &request).await.unwrap();
            signed.headers()["authorization"].to_str().unwrap().to_owned()
        };
        assert!(sign().await.contains("=old/"));
        *present.lock() = keys("new", Some("session".into()));
        let next = sign().await;
        assert!(next.contains("=new/") && next.contains("x-amz-security-token"), "{next}");
    }

    #[tokio::test]
    async fn a_silent_copy_is_given_minutes() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = &[format!("http://{}", listener.local_addr().unwrap())];
        let bucket = Bucket { urls, name: "b", region: "r", keys: fixed_keys("a", "s") };
        let (s3, began) = (S3::new(&bucket, Guard::lifted()).unwrap(), Instant::now());
        let listen = async {
            let mut socket = listener.accept().await.unwrap().0;
            socket.read_u8().await.unwrap();
            pause();
            socket
        };
        assert!(tokio::join!(s3.copy("a", "b", Duration::from_secs(30)), listen).0.is_err());
        assert!(began.elapsed() >= MOVE_TIME_MAX);
    }
}
