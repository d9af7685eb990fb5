//! The S3 calls, in path style: GET and HEAD with a range, PUT with conditions or in parts, copy, list and delete.
//!
//! Every bucket exists. A read looks its object up and then waits out its latency, while the kernel reads ahead.
//! A write waits first and lands afterwards, even if its client has gone, as a write to a real store may.

mod bucket;

use std::fmt::Write as _;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use data_encoding::{BASE64, HEXLOWER};
use jiff::Timestamp;
use md5::Md5;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use percent_encoding::percent_decode_str;
use sha2::{Digest, Sha256};
use tokio::time::Instant;

use crate::faults::{Direction, Fate, LATENCY_MS_MAX, wait_until};
use crate::http::{Connection, Request};
use crate::objects::{Change, Condition, Content, Object, Outcome};
use crate::server::Store;
use crate::upload::Upload;

/// Bytes move in pieces of this size, each when the caps allow.
const PIECE_BYTES: usize = 512 << 10;
const CRC_HEADER: &str = "x-amz-checksum-crc64nvme";
const KEY_BYTES_MAX: usize = 1024;
/// MinIO's limit between two slashes.
const SEGMENT_BYTES_MAX: usize = 255;

/// An S3 error: a status and a code.
#[derive(Clone, Copy, Debug)]
pub struct Refusal(pub u16, pub &'static str);

pub const NO_SUCH_KEY: Refusal = Refusal(404, "NoSuchKey");
pub const INJECTED: Refusal = Refusal(503, "ServiceUnavailable");

impl std::error::Error for Refusal {}

impl std::fmt::Display for Refusal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "<Error><Code>{}</Code></Error>", self.1)
    }
}

/// One request, with the faults drawn for it.
pub struct Call<'a> {
    store: &'a Store,
    request: &'a Request,
    connection: &'a mut Connection,
    fate: Fate,
    /// When its latency, and its own cap on the bytes so far, let it go on.
    due: Instant,
}

impl<'a> Call<'a> {
    /// Answers a request. An error means that the connection is of no more use.
    pub async fn answer(
        store: &'a Store,
        request: &'a Request,
        connection: &'a mut Connection,
    ) -> Result<()> {
        let faults = store.injector.current();
        let fate = faults.draw_fate(request.method == "PUT", &request.path, connection.unread_bytes);
        let is_first = !std::mem::replace(&mut connection.has_served, true);
        store.counters.connections.inc_by(is_first.into());
        let due = Instant::now() + faults.draw_latency(request, is_first);
        let mut call = Self { store, request, connection, fate, due };
        let Err(error) = call.route().await else { return Ok(()) };
        let refusal: Refusal = error.downcast()?;
        // A client that is still sending wouldn't hear the answer.
        while call.connection.unread_bytes > 0 {
            call.connection.read_some(PIECE_BYTES).await?;
        }
        wait_until(call.due).await;
        call.send_xml(refusal.0, &refusal.to_string()).await
    }

    async fn route(&mut self) -> Result<()> {
        let Self { store, request, .. } = *self;
        if !store.keys.signed(request) {
            return Err(Refusal(403, "SignatureDoesNotMatch").into());
        }
        let path = decode(&request.path)?;
        let (bucket, key) = path.split_once('/').unwrap_or((&path, ""));
        if key.len() > KEY_BYTES_MAX || key.split('/').any(|segment| segment.len() > SEGMENT_BYTES_MAX) {
            return Err(Refusal(400, "KeyTooLongError").into());
        }
        let copy_source = request.header("x-amz-copy-source");
        let counters = &store.counters;
        let plain = request.query.iter().all(|(name, _)| name == "x-id");
        let multipart = request.parameter("uploads").or(request.parameter("uploadId")).is_some();
        let (counter, call) = match (request.method.as_str(), key, copy_source) {
            ("GET", "", _) => (&counters.list, Kind::List),
            ("POST", "", _) if request.parameter("delete").is_some() => (&counters.delete, Kind::DeleteMany),
            ("POST" | "PUT" | "DELETE", _, None) if multipart => (&counters.put, Kind::Multipart),
            _ if key.is_empty() || !plain => return Err(Refusal(501, "NotImplemented").into()),
            ("GET" | "HEAD", _, _) => (&counters.get, Kind::Get),
            ("PUT", _, Some(source)) => (&counters.copy, Kind::Copy(decode(source)?)),
            ("PUT", _, None) => (&counters.put, Kind::Put),
            ("DELETE", _, _) => (&counters.delete, Kind::Delete),
            _ => return Err(Refusal(405, "MethodNotAllowed").into()),
        };
        counter.inc();
        counters
            .head
            .inc_by((request.method == "HEAD" || request.header("range") == Some("bytes=0-0")).into());
        if store.injector.lacks(call.name(request)) {
            return Err(Refusal(501, "NotImplemented").into());
        }
        if store.injector.hangs(call.name(request), key) {
            self.due += Duration::from_millis(LATENCY_MS_MAX);
            return Err(INJECTED.into());
        }
        let is_read = matches!(call, Kind::Get | Kind::List);
        if !store.injector.admits(if is_read { Direction::Get } else { Direction::Put }) {
            counters.slow_down.inc();
            return Err(Refusal(503, "SlowDown").into());
        }
        if self.fate == Fate::Fails || self.fate != Fate::Succeeds && is_read {
            return match call {
                Kind::Copy(_) => self.fail_a_copy().await,
                _ => Err(INJECTED.into()),
            };
        }
        match call {
            Kind::Get => self.get(&path).await,
            Kind::List => self.list(bucket).await,
            Kind::Put => {
                let (upload, md5) = self.receive().await?;
                let tag = self.publish(path, upload).await?;
                // A sender that has hashed its upload expects S3's own tag, which takes too long to make for the rest.
                self.send_tag(&md5.map_or(tag, |md5| format!("\"{}\"", HEXLOWER.encode(&md5)))).await
            }
            Kind::Multipart => self.multipart(path).await,
            Kind::Copy(mut from) => {
                if let Some(mirror) = &store.mirror {
                    from = mirror.localize(from, &store.objects).await?;
                }
                let copy = self.change(Change::Copy { from, to: path }).await?;
                let fields = copy.map(describe).transpose()?.unwrap_or_default();
                self.send_xml(200, &format!("<CopyObjectResult>{fields}</CopyObjectResult>")).await
            }
            Kind::Delete => {
                self.change(Change::Delete { keys: vec![path] }).await?;
                Ok(self.connection.respond(204, "", 0, b"").await?)
            }
            Kind::DeleteMany => self.delete_many(bucket).await,
        }
    }

    /// S3 sends its status before a copy has finished, so a failure can come as a 200 with an error, or with nothing.
    async fn fail_a_copy(&mut self) -> Result<()> {
        match rand::random_range(0..3) {
            0 => Err(INJECTED.into()),
            1 => Err(Refusal(200, "InternalError").into()),
            _ => {
                wait_until(self.due).await;
                self.send_xml(200, "").await
            }
        }
    }

    async fn send_xml(&mut self, status: u16, xml: &str) -> Result<()> {
        let body = if self.request.method == "HEAD" { "" } else { xml };
        let headers = "content-type: application/xml\r\n";
        Ok(self.connection.respond(status, headers, xml.len() as u64, body.as_bytes()).await?)
    }

    async fn change(&mut self, change: Change) -> Result<Option<Object>> {
        wait_until(self.due).await;
        match self.store.objects.apply(change).await? {
            _ if self.fate != Fate::Succeeds => Err(INJECTED.into()),
            Outcome::Stored(object) => Ok(Some(object)),
            Outcome::Deleted => Ok(None),
            Outcome::NoSuchKey => Err(NO_SUCH_KEY.into()),
            Outcome::ConditionFailed => Err(Refusal(412, "PreconditionFailed").into()),
        }
    }

    /// Waits until `bytes` more may be sent, unless the client hangs up first.
    async fn turn_to_send(&mut self, bytes: u64) -> Result<()> {
        let (injector, due) = (&self.store.injector, &mut self.due);
        let turn = async {
            wait_until(*due).await;
            injector.pace(Direction::Get, due, bytes as usize).await;
        };
        tokio::select! {
            biased;
            () = turn => Ok(()),
            () = self.connection.hung_up() => Err(std::io::Error::from(std::io::ErrorKind::BrokenPipe).into()),
        }
    }

    async fn get(&mut self, key: &str) -> Result<()> {
        let (object, content) = self.store.objects.get(key)?.ok_or(NO_SUCH_KEY)?;
        let modified = Timestamp::from_millisecond(object.modified_ms)?.strftime("%a, %d %b %Y %H:%M:%S GMT");
        let mut headers = format!("etag: \"{:x}\"\r\nlast-modified: {modified}\r\n", object.blob);
        let (status, Range { start, end }) = match self.request.header("range") {
            None => (200, 0..object.size),
            Some(range) => {
                let range = parse_range(range, object.size).ok_or(Refusal(416, "InvalidRange"))?;
                write!(
                    headers,
                    "content-range: bytes {}-{}/{}\r\n",
                    range.start,
                    range.end - 1,
                    object.size
                )?;
                (206, range)
            }
        };
        let length = end - start;
        let bytes_out = &self.store.counters.bytes_out;
        let sent = |bytes| _ = bytes_out.inc_by(bytes);
        match content {
            _ if self.request.method == "HEAD" => {
                self.turn_to_send(0).await?;
                self.connection.respond(status, &headers, length, b"").await?;
            }
            Content::Inline(bytes) => {
                self.turn_to_send(length).await?;
                self.connection
                    .respond(status, &headers, length, &bytes[start as usize..end as usize])
                    .await?;
                sent(length);
            }
            Content::File(file) => {
                posix_fadvise(&file, start as i64, length as i64, PosixFadviseAdvice::POSIX_FADV_WILLNEED)?;
                // On a full link it is the body that is late. Otherwise the two go together, which saves a wake-up.
                let is_head_first = self.store.injector.caps_all_gets();
                if is_head_first {
                    wait_until(self.due).await;
                    self.connection.respond(status, &headers, length, b"").await?;
                }
                for at in (start..end).step_by(PIECE_BYTES) {
                    let until = end.min(at + PIECE_BYTES as u64);
                    self.turn_to_send(until - at).await?;
                    if at == start && !is_head_first {
                        self.connection.respond(status, &headers, length, b"").await?;
                    }
                    self.connection.send_file(&file, at..until, sent).await?;
                }
            }
        }
        Ok(())
    }

    /// Receives an object's or a part's bytes. Also gives their MD5, if the request has one to check.
    async fn receive(&mut self) -> Result<(Upload, Option<Vec<u8>>)> {
        self.request.header("content-length").ok_or(Refusal(411, "MissingContentLength"))?;
        let promised = self.request.header("x-amz-content-sha256").filter(|hash| *hash != "UNSIGNED-PAYLOAD");
        let mut hash = promised.map(|_| Sha256::new());
        let promised_md5 = self.request.header("content-md5");
        let mut md5 = promised_md5.map(|_| Md5::new());
        let promised_crc = self.request.header(CRC_HEADER);
        let mut crc =
            promised_crc.map(|_| Box::new(crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme)));
        let mut upload = Upload::start(&self.store.objects, self.connection.unread_bytes)?;
        let started = Instant::now();
        let mut paced = started;
        while self.connection.unread_bytes > 0 {
            let piece = self.connection.read_some(PIECE_BYTES).await?;
            self.store.injector.pace(Direction::Put, &mut paced, piece.len()).await;
            self.store.counters.bytes_in.inc_by(piece.len() as u64);
            hash.iter_mut().for_each(|hash| hash.update(&piece));
            md5.iter_mut().for_each(|md5| md5.update(&piece));
            crc.iter_mut().for_each(|crc| crc_fast::Digest::update(crc, &piece));
            upload = upload.append(piece).await?;
        }
        self.due += paced - started;
        if hash.map(|hash| HEXLOWER.encode(&hash.finalize())).as_deref() != promised {
            return Err(Refusal(400, "XAmzContentSHA256Mismatch").into());
        }
        let md5 = md5.map(|md5| md5.finalize().to_vec());
        let crc = crc.map(|crc| BASE64.encode(&crc_fast::Digest::finalize(&crc).to_be_bytes()));
        if md5.as_ref().map(|md5| BASE64.encode(md5)).as_deref() != promised_md5
            || crc.as_deref() != promised_crc
        {
            return Err(Refusal(400, "BadDigest").into());
        }
        Ok((upload, md5))
    }

    /// Makes an upload the key's object, and gives its tag.
    async fn publish(&mut self, key: String, upload: Upload) -> Result<String> {
        let condition = match (self.request.header("if-none-match"), self.request.header("if-match")) {
            (Some(_), _) => Condition::Absent,
            (_, Some(tag)) => Condition::Blob(u64::from_str_radix(tag.trim_matches('"'), 16).unwrap_or(0)),
            _ => Condition::Any,
        };
        let tag = upload.tag();
        self.change(upload.into_change(key, condition).await?).await?;
        Ok(tag)
    }

    async fn send_tag(&mut self, tag: &str) -> Result<()> {
        let crc =
            self.request.header(CRC_HEADER).map(|crc| format!("{CRC_HEADER}: {crc}\r\n")).unwrap_or_default();
        Ok(self.connection.respond(200, &format!("etag: {tag}\r\n{crc}"), 0, b"").await?)
    }

    async fn multipart(&mut self, key: String) -> Result<()> {
        let Self { store, request, .. } = *self;
        let Some(id) = request.parameter("uploadId") else {
            self.await_outcome().await?;
            let id = format!("<UploadId>{}</UploadId>", store.multiparts.begin());
            return self
                .send_xml(
                    200,
                    &format!("<InitiateMultipartUploadResult>{id}</InitiateMultipartUploadResult>"),
                )
                .await;
        };
        match request.method.as_str() {
            "PUT" => {
                let (part, _) = self.receive().await?;
                let tag = part.tag();
                self.await_outcome().await?;
                store.multiparts.add(id, part)?;
                self.send_tag(&tag).await
            }
            "POST" => {
                let list = self.connection.read_whole_body().await?;
                let whole = store.multiparts.join(id, &list, &store.objects).await?;
                let tag = format!("<ETag>{}</ETag>", self.publish(key, whole).await?);
                _ = store.multiparts.forget(id);
                self.send_xml(
                    200,
                    &format!("<CompleteMultipartUploadResult>{tag}</CompleteMultipartUploadResult>"),
                )
                .await
            }
            _ => {
                store.multiparts.forget(id)?;
                self.await_outcome().await?;
                Ok(self.connection.respond(204, "", 0, b"").await?)
            }
        }
    }

    /// Waits out the latency, and fails if that is the request's fate.
    async fn await_outcome(&self) -> Result<(), Refusal> {
        wait_until(self.due).await;
        if self.fate == Fate::Succeeds { Ok(()) } else { Err(INJECTED) }
    }
}

enum Kind {
    Get,
    List,
    Put,
    Multipart,
    Copy(String),
    Delete,
    DeleteMany,
}

impl Kind {
    /// As S3 names the call.
    fn name(&self, request: &Request) -> &'static str {
        match (self, request.method.as_str()) {
            (Self::Get, "HEAD") => "HeadObject",
            (Self::Get, _) => "GetObject",
            (Self::List, _) => "ListObjectsV2",
            (Self::Put, _) => "PutObject",
            (Self::Multipart, "PUT") => "UploadPart",
            (Self::Multipart, "DELETE") => "AbortMultipartUpload",
            (Self::Multipart, _) if request.parameter("uploads").is_some() => "CreateMultipartUpload",
            (Self::Multipart, _) => "CompleteMultipartUpload",
            (Self::Copy(_), _) => "CopyObject",
            (Self::Delete, _) => "DeleteObject",
            (Self::DeleteMany, _) => "DeleteObjects",
        }
    }
}

fn decode(path: &str) -> Result<String, Refusal> {
    let decoded = percent_decode_str(path.strip_prefix('/').unwrap_or(path)).decode_utf8();
    Ok(decoded.or(Err(Refusal(400, "InvalidURI")))?.into())
}

fn describe(object: Object) -> Result<String> {
    // In whole seconds, as on S3.
    let modified = Timestamp::from_second(object.modified_ms / 1000)?;
    Ok(format!("<LastModified>{modified}</LastModified><ETag>\"{:x}\"</ETag>", object.blob))
}

fn parse_range(header: &str, size: u64) -> Option<Range<u64>> {
    let range = match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix) => size.saturating_sub(suffix.parse().ok()?)..size,
        (first, "") => first.parse().ok()?..size,
        (first, last) => first.parse().ok()?..size.min(last.parse::<u64>().ok()?.saturating_add(1)),
    };
    (!range.is_empty()).then_some(range)
}
