//! The little of HTTP/1.1 that S3 needs.
//!
//! The caller's own task drives the socket, and a body is read straight into the buffer that the caller keeps. A
//! general client has a task and a buffer for each connection, which costs wake-ups and a copy: see
//! `journal/store-client.md`. Every wait on the socket has the same limit, so only silence ends an exchange.

mod pool;
#[cfg(test)]
mod tests;

use std::io::IoSlice;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::{BufMut, Bytes};
use httparse::Status;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use self::pool::Connection;
pub(crate) use self::pool::Pool;
use crate::backend::{Attempt, Body, Fault};

const HEAD_BYTES: usize = 2 << 10;
const HEAD_BYTES_MAX: usize = 64 << 10;
/// No object is nearly so long.
const BODY_BYTES_MAX: usize = 4 << 30;
/// An unwanted body up to this length is received, to keep its connection.
const DISCARD_BYTES_MAX: usize = 2 << 20;
const SCRATCH_BYTES: usize = 64 << 10;

/// An answer whose head has arrived.
pub(crate) struct Answer {
    pub status: u16,
    pub etag: Option<String>,
    pub content_length: Option<usize>,
    /// Where the bytes of a `Content-Range` start.
    pub range_start: Option<u64>,
    is_chunked: bool,
    stays_open: bool,
    exchange: Exchange,
}

struct Exchange {
    pool: Arc<Pool>,
    connection: Connection,
    patience: Duration,
    /// Received, and not yet used.
    ahead: Vec<u8>,
}

fn malformed(what: impl std::fmt::Display) -> Fault {
    Fault::Failed(format!("its answer is not HTTP: {what}"))
}

async fn patiently<T>(patience: Duration, io: impl Future<Output = std::io::Result<T>>) -> Attempt<T> {
    Ok(timeout(patience, io).await.or(Err(Fault::Silent))??)
}

/// Sends a request, which is its head and then its body.
pub(crate) async fn send(
    pool: &Arc<Pool>,
    request: http::Request<()>,
    body: &[Bytes],
    patience: Duration,
) -> Attempt<Answer> {
    let mut head = format!("{} {} HTTP/1.1\r\n", request.method(), request.uri());
    for (name, value) in request.headers() {
        head.extend([name.as_str(), ": ", value.to_str().map_err(malformed)?, "\r\n"]);
    }
    head.push_str("\r\n");
    let connection = pool.take(patience).await?;
    let mut exchange = Exchange { pool: pool.clone(), connection, patience, ahead: Vec::new() };
    match exchange.write(&head, body).await {
        Ok(()) => exchange.read_head().await,
        Err(Fault::Silent) => Err(Fault::Silent),
        // A store may refuse an upload, and hang up, before it has all of it.
        Err(fault) => match exchange.read_head().await {
            Ok(answer) if answer.status >= 400 => Ok(Answer { stays_open: false, ..answer }),
            _ => Err(fault),
        },
    }
}

impl Exchange {
    async fn write(&mut self, head: &str, body: &[Bytes]) -> Attempt<()> {
        let pieces = std::iter::once(head.as_bytes()).chain(body.iter().map(|piece| &piece[..]));
        let mut slices: Vec<_> = pieces.filter(|piece| !piece.is_empty()).map(IoSlice::new).collect();
        let mut unsent = &mut slices[..];
        while !unsent.is_empty() {
            match patiently(self.patience, self.connection.write_vectored(unsent)).await? {
                0 => return Err(Fault::Failed("it hung up during a request".into())),
                sent => IoSlice::advance_slices(&mut unsent, sent),
            }
        }
        patiently(self.patience, self.connection.flush()).await
    }

    /// Receives some bytes, of the `wanted` that `into` has room for.
    async fn receive(
        connection: &mut Connection,
        patience: Duration,
        into: &mut Vec<u8>,
        wanted: usize,
    ) -> Attempt<usize> {
        match patiently(patience, connection.read_buf(&mut into.limit(wanted))).await? {
            0 => Err(Fault::Failed("it hung up before the end of its answer".into())),
            received => Ok(received),
        }
    }

    async fn read_ahead(&mut self) -> Attempt<()> {
        if self.ahead.len() > HEAD_BYTES_MAX {
            return Err(malformed("its head is too long"));
        }
        self.ahead.reserve(HEAD_BYTES);
        Self::receive(&mut self.connection, self.patience, &mut self.ahead, HEAD_BYTES).await.map(drop)
    }

    async fn read_head(mut self) -> Attempt<Answer> {
        loop {
            let mut headers = [httparse::EMPTY_HEADER; 64];
            let mut head = httparse::Response::new(&mut headers);
            let Status::Complete(length) = head.parse(&self.ahead).map_err(malformed)? else {
                Box::pin(self.read_ahead()).await?;
                continue;
            };
            let header = |name| {
                let header = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name))?;
                str::from_utf8(header.value).ok().map(str::trim)
            };
            let status = head.code.unwrap_or_default();
            let etag = header("etag").map(String::from);
            let is_chunked = header("transfer-encoding").is_some();
            let content_length = header("content-length").filter(|_| !is_chunked).map(str::parse).transpose();
            let content_length = if status == 204 { Some(0) } else { content_length.map_err(malformed)? };
            let range_start = header("content-range")
                .and_then(|range| range.strip_prefix("bytes ")?.split_once('-')?.0.parse().ok());
            let stays_open = head.version == Some(1)
                && !header("connection").is_some_and(|it| it.eq_ignore_ascii_case("close"));
            self.ahead.drain(..length);
            if status >= 200 {
                return Ok(Answer {
                    status,
                    etag,
                    content_length,
                    range_start,
                    is_chunked,
                    stays_open,
                    exchange: self,
                });
            }
        }
    }

    async fn read_exactly(&mut self, mut length: usize, into: &mut Vec<u8>) -> Attempt<()> {
        if into.len().saturating_add(length) > BODY_BYTES_MAX {
            return Err(malformed("its body is too long"));
        }
        into.reserve(length);
        let early = length.min(self.ahead.len());
        into.extend(self.ahead.drain(..early));
        length -= early;
        while length > 0 {
            length -= Self::receive(&mut self.connection, self.patience, into, length).await?;
        }
        Ok(())
    }

    async fn read_line(&mut self) -> Attempt<Vec<u8>> {
        loop {
            match self.ahead.iter().position(|&byte| byte == b'\n') {
                Some(end) => return Ok(self.ahead.drain(..=end).collect()),
                None => self.read_ahead().await?,
            }
        }
    }

    async fn read_chunks(&mut self, into: &mut Vec<u8>) -> Attempt<()> {
        loop {
            let Ok(Status::Complete((_, length))) = httparse::parse_chunk_size(&self.read_line().await?)
            else {
                return Err(malformed("a chunk has no length"));
            };
            self.read_exactly(length as usize, into).await?;
            // The end of the chunk's line, which after the last chunk follows any trailers.
            while self.read_line().await? != b"\r\n" {}
            if length == 0 {
                return Ok(());
            }
        }
    }

    async fn read_until_closed(&mut self, into: &mut Vec<u8>) -> Attempt<()> {
        into.append(&mut self.ahead);
        while patiently(self.patience, self.connection.read_buf(into)).await? > 0 {
            if into.len() > BODY_BYTES_MAX {
                return Err(malformed("its body is too long"));
            }
        }
        Ok(())
    }
}

impl Answer {
    /// Whether a body that is cut off can be told from a whole one.
    pub fn is_framed(&self) -> bool {
        self.is_chunked || self.content_length.is_some()
    }

    /// Gives the connection back, once the body has been read, or if there is none.
    pub fn end(self) {
        if self.stays_open && self.is_framed() && self.exchange.ahead.is_empty() {
            self.exchange.pool.keep(self.exchange.connection);
        }
    }

    pub async fn bytes(self) -> Attempt<Vec<u8>> {
        let mut bytes = Vec::new();
        Box::new(self).append_to(&mut bytes).await?;
        Ok(bytes)
    }
}

#[async_trait]
impl Body for Answer {
    async fn append_to(mut self: Box<Self>, bytes: &mut Vec<u8>) -> Attempt<()> {
        match self.content_length {
            Some(length) => self.exchange.read_exactly(length, bytes).await?,
            None if self.is_chunked => self.exchange.read_chunks(bytes).await?,
            None => self.exchange.read_until_closed(bytes).await?,
        }
        self.end();
        Ok(())
    }

    async fn discard(mut self: Box<Self>) {
        let Some(mut left) = self.content_length.filter(|&length| length <= DISCARD_BYTES_MAX) else {
            return;
        };
        let mut scratch = Vec::new();
        while left > 0 {
            if self.exchange.read_exactly(left.min(SCRATCH_BYTES), &mut scratch).await.is_err() {
                return;
            }
            left -= scratch.len();
            scratch.clear();
        }
        self.end();
    }
}
