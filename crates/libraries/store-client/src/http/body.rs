//! Receives an answer's body.
//!
//! A long one is read from the socket straight to where it will stay. Through hyper each 64 KiB would take a call to the
//! kernel, a new buffer and another copy.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use futures::FutureExt;
use http_body_util::BodyExt;
use hyper::body::Body as _;
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::time::timeout;

use super::pool::{Connection, Socket};
use super::{Answer, patiently};
use crate::backend::{Attempt, Body, Fault};

/// No object is nearly so long.
const BODY_BYTES_MAX: usize = 4 << 30;
/// An unwanted body up to this length is received, to keep its connection.
const DISCARD_BYTES_MAX: usize = 2 << 20;
/// Hyper reads about half of this with the head.
const LONG_BYTES_MIN: u64 = 16 << 10;

thread_local! {
    static UNWANTED: RefCell<Vec<u8>> = RefCell::new(vec![0; 256 << 10]);
}

/// Where a body goes, if it is wanted.
struct Sink<'a> {
    bytes: Option<&'a mut Vec<u8>>,
    room: usize,
    arrived: &'a AtomicUsize,
}

impl Sink<'_> {
    fn push(&mut self, piece: &[u8]) -> Attempt<()> {
        let too_long = || Fault::Failed("its answer is too long".into());
        self.room = self.room.checked_sub(piece.len()).ok_or_else(too_long)?;
        self.bytes.iter_mut().for_each(|bytes| bytes.extend_from_slice(piece));
        self.arrived.fetch_add(piece.len(), Relaxed);
        Ok(())
    }

    async fn read_some(&mut self, socket: &mut Socket) -> io::Result<()> {
        let mut rest = socket.take(self.room as u64);
        let count = match &mut self.bytes {
            Some(bytes) => rest.read_buf(bytes).await?,
            None => {
                let mut read = |task: &mut std::task::Context, mut buffer: ReadBuf| {
                    Pin::new(&mut rest).poll_read(task, &mut buffer).map_ok(|()| buffer.filled().len())
                };
                poll_fn(|task| UNWANTED.with_borrow_mut(|buffer| read(task, ReadBuf::new(buffer)))).await?
            }
        };
        self.room -= count;
        self.arrived.fetch_add(count, Relaxed);
        if count == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }
}

impl Answer {
    async fn receive(mut self, mut sink: Sink<'_>) -> Attempt<()> {
        let is_long = |length: &u64| (LONG_BYTES_MIN..=sink.room as u64).contains(length);
        if let Some(length) = self.body.size_hint().exact().filter(is_long)
            && self.is_reusable
        {
            sink.room = length as usize;
            while let Some(Some(frame)) = self.body.frame().now_or_never() {
                sink.push(&frame?.into_data().unwrap_or_default())?;
            }
            if let Some((mut socket, read_ahead)) = self.connection.take_socket() {
                sink.push(&read_ahead)?;
                while sink.room > 0 {
                    patiently(self.patience, sink.read_some(&mut socket)).await?;
                }
                self.pool.keep(Connection::over(socket).await?);
                return Ok(());
            }
        }
        while !self.body.is_end_stream()
            && let Some(frame) = timeout(self.patience, self.connection.drive(self.body.frame()))
                .await
                .or(Err(Fault::Silent))?
        {
            sink.push(&frame?.into_data().unwrap_or_default())?;
        }
        self.end();
        Ok(())
    }
}

#[async_trait]
impl Body for Answer {
    fn object_length(&self) -> Option<u64> {
        self.range_of
    }

    async fn append_to(self: Box<Self>, bytes: &mut Vec<u8>, arrived: &AtomicUsize) -> Attempt<()> {
        bytes.reserve(self.content_length.filter(|&length| length <= BODY_BYTES_MAX).unwrap_or(0));
        self.receive(Sink { bytes: Some(bytes), room: BODY_BYTES_MAX, arrived }).await
    }

    async fn discard(self: Box<Self>) {
        if self.content_length.is_some_and(|length| length <= DISCARD_BYTES_MAX) {
            self.receive(Sink { bytes: None, room: DISCARD_BYTES_MAX, arrived: &AtomicUsize::new(0) })
                .await
                .ok();
        }
    }
}
