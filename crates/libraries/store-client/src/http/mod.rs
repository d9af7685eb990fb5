//! Requests over hyper's HTTP/1.1 connections.
//!
//! The caller's own task drives the connection, since a task for each would cost a wake-up for every piece of a body.
//! Only silence ends an exchange.

mod body;
mod pool;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use http_body_util::StreamBody;
use hyper::body::{Frame, Incoming};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use self::pool::Connection;
pub(crate) use self::pool::Pool;
use crate::backend::{Attempt, Body, Fault, Payload};
use crate::clock::Reading;

/// Not CRC-32C: what is uploaded is made of pieces that end in their own, so many objects would have the same.
pub(crate) const CRC_HEADER: &str = "x-amz-checksum-crc64nvme";

/// An upload shows that it is moving each time that it takes this much.
const PIECE_BYTES_MAX: usize = 256 << 10;
/// Shorter than any read takes to be overdue, so that its next copy goes down a connection that is known to work.
const DOUBT_AFTER: Duration = Duration::from_millis(800);

type Outgoing = http_body_util::Either<
    http_body_util::Empty<Bytes>,
    StreamBody<BoxStream<'static, Result<Frame<Bytes>, Infallible>>>,
>;

/// An answer whose head has arrived.
pub(crate) struct Answer {
    pub status: u16,
    pub etag: Option<String>,
    /// The CRC-64 of an upload, if the store repeats it.
    pub crc: Option<String>,
    pub version_id: Option<String>,
    pub content_length: Option<usize>,
    /// Where the bytes of a `Content-Range` start.
    pub range_start: Option<u64>,
    /// The whole object's length, as a `Content-Range` gives it.
    pub range_of: Option<u64>,
    is_chunked: bool,
    /// The request has been sent whole, and the server will take another on the connection.
    is_reusable: bool,
    body: Incoming,
    pool: Arc<Pool>,
    connection: Connection,
    patience: Duration,
}

impl From<hyper::Error> for Fault {
    fn from(error: hyper::Error) -> Self {
        Self::Failed(format!("{:#}", anyhow::Error::from(error)))
    }
}

async fn patiently<T>(patience: Duration, io: impl Future<Output = std::io::Result<T>>) -> Attempt<T> {
    Ok(timeout(patience, io).await.or(Err(Fault::Silent))??)
}

impl Connection {
    async fn drive<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        poll_fn(|task| {
            if let ready @ std::task::Poll::Ready(_) = work.poll_unpin(task) {
                return ready;
            }
            self.move_bytes(task);
            work.poll_unpin(task)
        })
        .await
    }
}

pub(crate) async fn send(
    pool: &Arc<Pool>,
    request: http::Request<()>,
    payload: Option<&Payload>,
    patience: Duration,
) -> Attempt<Answer> {
    let mut connection = pool.take(patience).await?;
    let moved = Arc::new(Notify::new());
    let body = payload.map(|payload| {
        let pieces = payload.pieces.iter();
        let pieces = pieces.flat_map(|whole| whole.chunks(PIECE_BYTES_MAX).map(|it| whole.slice_ref(it)));
        (pieces.collect::<Vec<_>>(), payload.sent.clone(), payload.furthest.clone(), moved.clone())
    });
    let body = match body.filter(|(pieces, ..)| !pieces.is_empty()) {
        None => Outgoing::Left(Default::default()),
        Some((pieces, sent, furthest, moved)) => {
            let mut offset = 0;
            let note = move |piece: &Bytes| {
                offset += piece.len() as u64;
                sent.fetch_add(offset.saturating_sub(furthest.fetch_max(offset, Relaxed)), Relaxed);
                moved.notify_one();
            };
            let frames = stream::iter(pieces).inspect(note).map(Frame::data).map(Ok);
            Outgoing::Right(StreamBody::new(frames.boxed()))
        }
    };
    let answer = connection.sender.send_request(request.map(|()| body));
    let silence = async {
        loop {
            let since = Instant::now();
            if timeout(DOUBT_AFTER, moved.notified()).await.is_err() {
                pool.doubt(since);
                if timeout_at(since + patience, moved.notified()).await.is_err() {
                    return;
                }
            }
        }
    };
    let (head, body) = tokio::select! {
        biased;
        answer = connection.drive(answer) => answer?.into_parts(),
        () = silence => return Err(Fault::Silent),
    };
    let header = |name| head.headers.get(name)?.to_str().ok();
    // A proxy's error page has the proxy's clock, or none.
    if !head.status.is_server_error() {
        *pool.clock.lock() = Some(Reading::of(header("date")));
    }
    let is_chunked = header("transfer-encoding").is_some();
    Ok(Answer {
        status: head.status.as_u16(),
        etag: header("etag").map(String::from),
        crc: header(CRC_HEADER).map(String::from),
        version_id: header("x-amz-version-id").map(String::from),
        content_length: header("content-length").filter(|_| !is_chunked).and_then(|it| it.parse().ok()),
        range_start: header("content-range")
            .and_then(|range| range.strip_prefix("bytes ")?.split_once('-')?.0.parse().ok()),
        range_of: header("content-range").and_then(|range| range.rsplit_once('/')?.1.parse().ok()),
        is_chunked,
        is_reusable: payload.is_none()
            && !head.status.is_server_error()
            && head.version == http::Version::HTTP_11
            && header("connection").is_none_or(|it| it.eq_ignore_ascii_case("keep-alive")),
        body,
        pool: pool.clone(),
        connection,
        patience,
    })
}

impl Answer {
    /// Whether a body that is cut off can be told from a whole one.
    pub fn is_framed(&self) -> bool {
        self.is_chunked || self.content_length.is_some()
    }

    /// Gives the connection back, once the body has been read, or if there is none. One that has brought a server's
    /// error is closed, since it may lead to a failing front end, and the retry would be the next to take it.
    pub fn end(self) {
        if self.status < 500 {
            self.pool.keep(self.connection);
        }
    }

    pub async fn bytes(self) -> Attempt<Vec<u8>> {
        let mut bytes = Vec::new();
        Box::new(self).append_to(&mut bytes, &AtomicUsize::new(0)).await?;
        Ok(bytes)
    }
}
