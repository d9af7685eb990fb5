//! S3's calls.
//!
//! A proxy in front of the store may answer anything with a page of its own, so no status is believed by itself. Each
//! answer needs something that only the store would know or say.
//!
//! Databases can be spread over several stand-in stores, since one process can't play S3 for a large fleet. A request
//! then goes to the endpoint that its database's id picks.

mod bucket;
mod crc;
mod deletion;
mod endpoint;
mod signature;
mod xml;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use async_trait::async_trait;
use aws_sigv4::http_request::SignableBody;
use data_encoding::{BASE64, HEXLOWER};
use futures::FutureExt;
use futures::future::{OptionFuture, try_join_all};
use md5::Md5;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode as encode};
use sha2::{Digest, Sha256};
use tidewell_core::{DatabaseId, checksum};
use tokio::sync::OnceCell;

pub use self::bucket::{Bucket, Encryption, KeyProvider, Keys, Style, fixed_keys};
use self::crc::Trust;
use self::deletion::Versioning;
use self::endpoint::Endpoint;
use self::xml::Document;
use crate::Guard;
use crate::backend::{Attempt, Backend, Body, Cursor, Fault, Page, Part, Payload};
use crate::clock::Reading;
use crate::http::{self, Answer, CRC_HEADER};

const IN_QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const IN_PATH: &AsciiSet = &IN_QUERY.remove(b'/');
const COPY_SOURCE: &str = "x-amz-copy-source";
const DATABASES: &str = "db/";
const USER_AGENT: &str = concat!("tidewell/", env!("CARGO_PKG_VERSION"));
/// Hashing more would hold up other tasks.
const HASH_IN_PLACE_BYTES_MAX: u64 = 128 << 10;
/// A store may move a gigabyte before it answers a copy or a completion.
const MOVE_TIME_MAX: Duration = Duration::from_secs(600);

pub(crate) struct S3 {
    endpoints: Vec<Endpoint>,
    bucket: String,
    keys: KeyProvider,
    region: String,
    encryption: Option<Encryption>,
    guard: Guard,
    trust: Trust,
    versioning: Versioning,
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

/// Whether an `ETag` has S3's form: 32 hexadecimal digits, and perhaps a count of parts. A web server's has another.
fn is_objects_tag(tag: &str) -> bool {
    let digits = tag.trim_matches('"').split('-').next().unwrap_or_default();
    digits.len() == 32 && digits.bytes().all(|digit| digit.is_ascii_hexdigit())
}

async fn hash<'a, D: Digest>(payload: &Payload, kept: &'a OnceCell<Vec<u8>>) -> Attempt<&'a [u8]> {
    let pieces = payload.pieces.clone();
    let hash = move || pieces.iter().fold(D::new(), Digest::chain_update).finalize().to_vec();
    let hash = async || match payload.length() {
        ..=HASH_IN_PLACE_BYTES_MAX => Ok(hash()),
        _ => tokio::task::spawn_blocking(hash).await.map_err(|error| Fault::Failed(error.to_string())),
    };
    Ok(kept.get_or_try_init(hash).await?)
}

impl S3 {
    pub fn new(bucket: &Bucket, guard: Guard) -> anyhow::Result<Self> {
        anyhow::ensure!(!bucket.urls.is_empty(), "--store-url is needed");
        let in_header = |text: &str| text.bytes().all(|byte| byte.is_ascii_graphic());
        anyhow::ensure!(
            (bucket.keys)().now_or_never().and_then(Result::ok).is_none_or(|keys| in_header(&keys.key_id)),
            "the store's access key has a space or an unusual character"
        );
        anyhow::ensure!(in_header(bucket.region), "--store-region has a space or an unusual character");
        anyhow::ensure!(
            bucket.style.encryption.iter().flat_map(Encryption::headers).all(|(_, value)| in_header(value)),
            "--store-kms-key has a space or an unusual character"
        );
        Ok(Self {
            endpoints: bucket
                .urls
                .iter()
                .map(|url| Endpoint::new(url, bucket))
                .collect::<anyhow::Result<_>>()?,
            bucket: encode(bucket.name, IN_PATH).to_string(),
            keys: bucket.keys.clone(),
            region: bucket.region.into(),
            encryption: bucket.style.encryption.clone(),
            guard,
            trust: Trust::default(),
            versioning: Versioning::default(),
        })
    }

    /// All that belongs to no database is on the first endpoint.
    fn shard(&self, key: &str) -> usize {
        let id = key.strip_prefix(DATABASES).and_then(|rest| rest.get(..2 * size_of::<DatabaseId>()));
        id.map_or(0, |id| checksum(id.as_bytes()) as usize % self.endpoints.len())
    }

    async fn signed(
        &self,
        endpoint: &Endpoint,
        request: &Request<'_>,
    ) -> Attempt<(::http::Request<()>, Arc<Keys>)> {
        let Request { method, key, query, header, payload, .. } = *request;
        let slash = if key.is_empty() || endpoint.url.ends_with('/') { "" } else { "/" };
        let mut url = format!("{}{slash}{}", endpoint.url, encode(key, IN_PATH));
        for (index, (name, value)) in query.iter().enumerate() {
            url.extend(
                [if index == 0 { "?" } else { "&" }, name, "="].into_iter().chain(encode(value, IN_QUERY)),
            );
        }
        let length = matches!(method, "PUT" | "POST").then(|| payload.map_or(0, Payload::length).to_string());
        // Without Content-MD5, SeaweedFS stores a request that breaks off before its body as an empty object.
        let md5 =
            payload.filter(|_| !matches!(header, Some((CRC_HEADER, _)))).map(|it| hash::<Md5>(it, &it.md5));
        let sha256 = payload.filter(|_| endpoint.signs_uploads).map(|it| hash::<Sha256>(it, &it.sha256));
        let (md5, sha256) = tokio::join!(OptionFuture::from(md5), OptionFuture::from(sha256));
        let (md5, sha256) = (md5.transpose()?, sha256.transpose()?);
        let keys = (self.keys)().await.map_err(Fault::Failed)?;
        let md5 = md5.map(|md5| BASE64.encode(md5));
        let headers = [("host", &*endpoint.host), ("user-agent", USER_AGENT)].into_iter().chain(header);
        let headers = headers.chain(md5.as_deref().map(|md5| ("content-md5", md5)));
        let headers = headers.chain(length.as_deref().map(|length| ("content-length", length)));
        // S3 refuses these on a read, and on a part.
        let makes_object = matches!((method, query), ("PUT", []) | ("POST", [("uploads", _)]));
        let headers =
            headers.chain(self.encryption.iter().filter(|_| makes_object).flat_map(Encryption::headers));
        let blank = ::http::Request::builder().method(method).uri(url);
        let unsigned = headers.fold(blank, |request, (name, value)| request.header(name, value));
        let mut request = unsigned.body(()).map_err(unsendable)?;
        let body = match (payload, sha256) {
            (None, _) => SignableBody::empty(),
            (_, Some(sha256)) => SignableBody::Precomputed(HEXLOWER.encode(sha256)),
            (_, None) => SignableBody::UnsignedPayload,
        };
        signature::sign(&mut request, body, &keys, &self.region).map_err(unsendable)?;
        *request.uri_mut() = request.uri().path_and_query().cloned().map(Into::into).unwrap_or_default();
        Ok((request, keys))
    }

    /// Gives an answer whose status says success.
    async fn send(&self, request: Request<'_>, patience: Duration) -> Attempt<Answer> {
        let Request { method, key, shard, header, payload, .. } = request;
        let endpoint = &self.endpoints[if key.is_empty() { shard } else { self.shard(key) }];
        let is_read = method == "GET" && !key.is_empty();
        if !is_read {
            self.guard.pass().await?;
        }
        let (signed, keys) = self.signed(endpoint, &request).await?;
        let answer = http::send(&endpoint.pool, signed, payload, patience).await?;
        let status = answer.status;
        if status < 300 {
            return Ok(answer);
        }
        let error = match answer.bytes().await.ok().as_deref().and_then(Document::parse) {
            Some(Document::Error(error)) => error,
            _ => xml::Error::default(),
        };
        // S3 gives 400 for a token that has expired, and 403 for all else that is wrong with keys.
        if matches!(status, 401 | 403) || error.code.contains("Token") {
            keys.refused.notify_one();
        }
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

    /// Makes a call that the store answers with no body, and gives the `ETag`.
    async fn write(&self, request: Request<'_>, patience: Duration) -> Attempt<Option<String>> {
        let mut answer = self.send(request, patience).await?;
        let tag = answer.etag.take();
        match answer.bytes().await?.trim_ascii() {
            [] => Ok(tag),
            _ => Err(Fault::Failed("it answered with success, but with a page that isn't S3's".into())),
        }
    }

    async fn put_with_md5(&self, key: &str, payload: &Payload, patience: Duration) -> Attempt<()> {
        let request = Request { method: "PUT", key, payload: Some(payload), ..Request::default() };
        let tag = self.write(request, patience).await?.ok_or_else(|| lacks("an ETag"))?;
        let md5 = HEXLOWER.encode(hash::<Md5>(payload, &payload.md5).await?);
        if tag.trim_matches('"').eq_ignore_ascii_case(&md5) {
            return Ok(());
        }
        // A store that encrypts with a key service gives other tags.
        match self.length(key, patience).await {
            Ok(length) if length == payload.length() => Ok(()),
            Ok(_) | Err(Fault::Missing) => Err(lacks("having stored the object")),
            Err(doubt) => Err(doubt),
        }
    }

    /// Reads from `start`, up to `end` if that is given. Always as a range, since no proxy's page comes as one.
    async fn read(&self, key: &str, start: u64, end: Option<u64>, patience: Duration) -> Attempt<Answer> {
        let bytes = format!("bytes={start}-{}", end.map_or(String::new(), |end| (end - 1).to_string()));
        let request = Request { method: "GET", key, header: Some(("range", &bytes)), ..Request::default() };
        let mut answer = self.send(request, patience).await?;
        // A store may answer so when the range takes in the whole object.
        if answer.status == 200 && answer.etag.as_deref().is_some_and(is_objects_tag) {
            (answer.range_start, answer.range_of) = (Some(0), answer.content_length.map(|it| it as u64));
        }
        let is_too_long = end.zip(answer.content_length).is_some_and(|(end, it)| it as u64 > end - start);
        if answer.range_start != Some(start) || is_too_long {
            return Err(lacks("the range that was asked for"));
        }
        if !answer.is_framed() {
            return Err(lacks("a length"));
        }
        Ok(answer)
    }
}

/// The body of an empty object, which has no range to give.
struct Nothing;

#[async_trait]
impl Body for Nothing {
    async fn append_to(self: Box<Self>, _: &mut Vec<u8>, _: &AtomicUsize) -> Attempt<()> {
        Ok(())
    }

    async fn discard(self: Box<Self>) {}
}

#[async_trait]
impl Backend for S3 {
    fn clock(&self) -> Option<Reading> {
        *self.endpoints[0].pool.clock.lock()
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>, patience: Duration) -> Attempt<Box<dyn Body>> {
        let (start, end) = range.map_or((0, None), |range| (range.start, Some(range.end)));
        match self.read(key, start, end, patience).await {
            Err(Fault::CutShort) if end.is_none() => Ok(Box::new(Nothing)),
            answer => Ok(Box::new(answer?)),
        }
    }

    /// Not by `HeadObject`, whose answers have nothing to tell them from a proxy's.
    async fn length(&self, key: &str, patience: Duration) -> Attempt<u64> {
        let answer = match self.read(key, 0, Some(1), patience).await {
            Err(Fault::CutShort) => return Ok(0),
            answer => answer?,
        };
        let length = answer.range_of.ok_or_else(|| lacks("the object's length"));
        Box::new(answer).discard().await;
        length
    }

    async fn put(&self, key: &str, payload: &Payload, patience: Duration) -> Attempt<()> {
        if self.trust.covers(payload) {
            return self.put_with_crc(key, payload, patience).await;
        }
        tokio::join!(self.put_with_md5(key, payload, patience), self.try_crc_if_due(payload)).0
    }

    async fn put_if_absent(&self, key: &str, payload: &Payload, patience: Duration) -> Attempt<()> {
        let (header, payload) = (Some(("if-none-match", "*")), Some(payload));
        match self
            .write(Request { method: "PUT", key, header, payload, ..Request::default() }, patience)
            .await
        {
            // 412 for a key that exists, 409 for a race, and 501 or 400 from a store that has no such condition.
            Ok(_) | Err(Fault::Refused(_)) => Ok(()),
            Err(fault) => Err(fault),
        }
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
        let tag = self.write(request, patience).await?.ok_or_else(|| lacks("an ETag"))?;
        Ok(Part { tag, length: payload.length() })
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
        self.write(request, patience).await.map(drop)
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
        // A listing of several databases goes through the endpoints in turn.
        let is_spread =
            prefix.strip_prefix(DATABASES).is_some_and(|id| id.len() < 2 * size_of::<DatabaseId>());
        let has_more = token.is_some() || (is_spread && shard + 1 < self.endpoints.len());
        let next = has_more.then(|| Cursor::Next { shard: shard + usize::from(token.is_none()), token });
        // In a versioned bucket, SeaweedFS also lists the key that it should start after.
        let is_due = |(key, _): &(String, _)| !matches!(cursor, Cursor::After(after) if key <= after);
        Ok(Page {
            keys: contents.into_iter().map(|object| (object.key, object.size)).filter(is_due).collect(),
            next,
        })
    }

    async fn delete(&self, keys: &[String], patience: Duration) -> Attempt<()> {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        keys.iter().for_each(|key| places.entry(self.shard(key)).or_default().push(key));
        try_join_all(places.into_values().map(|keys| self.erase(keys, patience))).await.map(drop)
    }

    async fn hidden(&self, prefix: &str, patience: Duration) -> Attempt<Vec<String>> {
        self.marked(prefix, patience).await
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
        let keys = |id: &str, token| Keys::new(id.into(), "s".into(), token);
        let present = Arc::new(Mutex::new(keys("old", None)));
        let (urls, read) = (&["https://s3.example".into()], present.clone());
        let bucket = Bucket {
            urls,
            name: "b",
            region: "r",
            allows_plain_http: false,
            style: Default::default(),
            keys: Arc::new(move || futures::future::ok(read.lock().clone()).boxed()),
        };
        let s3 = S3::new(&bucket, Guard::lifted()).unwrap();
        let sign = async || {
            let request = Request { method: "GET", key: "k", ..Request::default() };
            let signed = s3.signed(&s3.endpoints[0], &request).await.unwrap().0;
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
        let bucket = Bucket {
            urls,
            name: "b",
            region: "r",
            allows_plain_http: false,
            style: Default::default(),
            keys: fixed_keys("a", "s"),
        };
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
