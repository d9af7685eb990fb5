//! A WebSocket that gives back its buffers after a large message.
//!
//! The library's buffers grow to the largest message and never shrink. So the library's end is made afresh, on the same
//! connection, once it has nothing left to write and has handed over every whole message. It may have read the start of
//! the next one, which the new end must be given. [`Tracked`] keeps that.
//!
//! A text that is over the limit is read past, and only its start is handed over, as a [`Message::Frame`].

use std::io::{self, Cursor};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use futures::{FutureExt, Sink, SinkExt, Stream, StreamExt};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::error::CapacityError;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::OpCode;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Error, Message};

use super::oversized;
use crate::body::{SMALL_BYTES, SQL_BYTES_MAX};

const BUFFER_BYTES: usize = 4096;
/// The library reads no more at once than its buffer's first size, so a long frame is read ahead for it.
const AHEAD_BYTES_MAX: usize = 64 << 10;
/// How much may pass through the buffers before they are given back.
const WEAR_BYTES_MAX: usize = 32 << 10;
const HEADER_BYTES_MAX: usize = 14;
/// The library queues a pong for each ping, without limit. After this many, they must leave before more is read.
const PONGS_OWED_MAX: usize = 64;

/// How much of a message has been read, and how much may be. Reading pauses past that.
#[derive(Default)]
pub struct Gauge {
    read_bytes: AtomicUsize,
    allowed_bytes: AtomicUsize,
}

impl Gauge {
    pub fn allow(&self, bytes: usize) {
        self.allowed_bytes.store(bytes, Relaxed);
    }

    pub fn allow_more(&self, bytes: usize) {
        self.allowed_bytes.fetch_add(bytes, Relaxed);
    }

    pub fn excess(&self) -> Option<usize> {
        self.read_bytes.load(Relaxed).checked_sub(self.allowed_bytes.load(Relaxed)).filter(|bytes| *bytes > 0)
    }
}

pub struct Channel<S> {
    /// Absent only while it is replaced.
    end: Option<WebSocketStream<Tracked<S>>>,
    /// The largest message read, or the most written between two flushes.
    wear_bytes: usize,
    unflushed_bytes: Option<usize>,
    /// The last read found no whole message.
    is_drained: bool,
    is_closing: bool,
    pongs_owed: usize,
    /// The start of the message that is being read past.
    skipped: Option<Vec<u8>>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Channel<S> {
    pub fn new(stream: S) -> Self {
        let gauge = Arc::new(Gauge { allowed_bytes: usize::MAX.into(), ..Gauge::default() });
        let end =
            Some(Self::open(Tracked { stream, frames: Frames::default(), gauge, ahead: BytesMut::new() }));
        Self {
            end,
            wear_bytes: 0,
            unflushed_bytes: None,
            is_drained: false,
            is_closing: false,
            pongs_owed: 0,
            skipped: None,
        }
    }

    pub fn gauge(&self) -> Arc<Gauge> {
        self.end.as_ref().expect("it has been replaced").get_ref().gauge.clone()
    }

    fn open(stream: Tracked<S>) -> WebSocketStream<Tracked<S>> {
        let config = WebSocketConfig::default().read_buffer_size(BUFFER_BYTES);
        let config = config.max_message_size(Some(SQL_BYTES_MAX)).max_frame_size(Some(SQL_BYTES_MAX));
        let unfinished = stream.frames.unfinished.clone();
        let end = WebSocketStream::from_partially_read(stream, unfinished, Role::Server, Some(config));
        end.now_or_never().expect("it does no I/O")
    }

    fn end(&mut self) -> &mut WebSocketStream<Tracked<S>> {
        self.end.as_mut().expect("it has been replaced")
    }

    fn renew(&mut self) {
        self.end = self.end.take().map(|end| Self::open(end.into_inner()));
        (self.wear_bytes, self.is_drained) = (0, false);
    }

    /// The library has given up on reading, but still writes.
    fn poll_skip(&mut self, task: &mut Context<'_>) -> Poll<Result<Message, Error>> {
        let (end, start) = self.end.as_mut().zip(self.skipped.as_mut()).expect("it is skipping");
        let (tracked, mut scratch) = (end.get_mut(), [0; BUFFER_BYTES]);
        while tracked.frames.payload_left > 0 {
            if start.len() < HEADER_BYTES_MAX + oversized::START_BYTES {
                start.clone_from(&tracked.frames.unfinished);
            }
            let mut buffer =
                ReadBuf::new(&mut scratch[..tracked.frames.payload_left.min(BUFFER_BYTES as u64) as usize]);
            ready!(Pin::new(&mut *tracked).poll_read(task, &mut buffer))?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Err(Error::ConnectionClosed));
            }
        }
        ready!(end.poll_flush_unpin(task))?;
        self.renew();
        let start = self.skipped.take().and_then(|start| oversized::start_of(&start));
        Poll::Ready(start.map(|(start, _)| Message::Frame(start)).ok_or(Error::ConnectionClosed))
    }

    fn renew_if_due(&mut self, task: &mut Context<'_>) {
        let is_quiet = self.is_drained && self.unflushed_bytes.is_none() && !self.is_closing;
        if self.wear_bytes > WEAR_BYTES_MAX
            && is_quiet
            && !self.end().get_ref().frames.is_long
            // A pong may be waiting.
            && matches!(self.end().poll_flush_unpin(task), Poll::Ready(Ok(())))
        {
            self.renew();
            // The reader shares this task, and must wait on the new end.
            task.waker().wake_by_ref();
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Stream for Channel<S> {
    type Item = Result<Message, Error>;

    fn poll_next(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.skipped.is_some() {
            return self.poll_skip(task).map(Some);
        }
        if self.pongs_owed >= PONGS_OWED_MAX {
            ready!(self.end().poll_flush_unpin(task))?;
            self.pongs_owed = 0;
        }
        let next = self.end().poll_next_unpin(task);
        self.is_drained = next.is_pending();
        match &next {
            Poll::Pending => self.renew_if_due(task),
            Poll::Ready(Some(Ok(message))) if !message.is_close() => {
                self.pongs_owed += usize::from(message.is_ping());
                self.wear_bytes = self.wear_bytes.max(message.len())
            }
            Poll::Ready(Some(Err(Error::Capacity(CapacityError::MessageTooLong { size, .. }))))
                if oversized::start_of(&self.end().get_ref().frames.unfinished)
                    .is_some_and(|(_, length)| length == *size as u64) =>
            {
                self.skipped = Some(Vec::new());
                return self.poll_skip(task).map(Some);
            }
            Poll::Ready(_) => self.is_closing = true,
        }
        next
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Sink<Message> for Channel<S> {
    type Error = Error;

    fn poll_ready(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<Result<(), Error>> {
        self.end().poll_ready_unpin(task)
    }

    fn start_send(mut self: Pin<&mut Self>, message: Message) -> Result<(), Error> {
        self.is_closing |= message.is_close();
        *self.unflushed_bytes.get_or_insert(0) += message.len();
        self.end().start_send_unpin(message)
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<Result<(), Error>> {
        ready!(self.end().poll_flush_unpin(task))?;
        self.wear_bytes = self.wear_bytes.max(self.unflushed_bytes.take().unwrap_or(0));
        self.renew_if_due(task);
        Poll::Ready(Ok(()))
    }

    fn poll_close(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<Result<(), Error>> {
        self.is_closing = true;
        self.end().poll_close_unpin(task)
    }
}

/// Follows where messages end in the bytes that are read.
#[derive(Default)]
struct Frames {
    /// The start of a header that a read cut short.
    header: Vec<u8>,
    payload_left: u64,
    /// The frame is part of a message, and no ping or the like.
    is_data: bool,
    /// What has been read of the unfinished message, without its headers.
    message_bytes: usize,
    /// A message has had a frame that wasn't its last.
    is_fragmented: bool,
    /// The bytes since a message last ended, unless it `is_long`. A long one must keep up its pace, and so ends.
    unfinished: Vec<u8>,
    is_long: bool,
}

impl Frames {
    fn note(&mut self, read: &[u8]) {
        let (mut rest, mut unfinished) = (read, read);
        while !rest.is_empty() {
            if self.payload_left > 0 {
                let taken = self.payload_left.min(rest.len() as u64);
                (rest, self.payload_left) = (&rest[taken as usize..], self.payload_left - taken);
                self.message_bytes += if self.is_data { taken as usize } else { 0 };
            } else {
                let known = self.header.len();
                self.header.extend(rest.iter().take(HEADER_BYTES_MAX));
                let mut cursor = Cursor::new(&self.header);
                // The library closes the socket on a header that is wrong.
                let Ok(Some((header, length))) = FrameHeader::parse(&mut cursor) else { break };
                (rest, self.payload_left) = (&rest[cursor.position() as usize - known..], length);
                self.is_data = matches!(header.opcode, OpCode::Data(_));
                if self.is_data {
                    self.is_fragmented = !header.is_final;
                }
                self.header.clear();
            }
            if self.payload_left == 0 && !self.is_fragmented {
                (unfinished, self.unfinished, self.is_long) = (rest, Vec::new(), false);
                self.message_bytes = 0;
            }
        }
        self.is_long |= self.unfinished.len() + unfinished.len() > SMALL_BYTES;
        if !self.is_long {
            self.unfinished.extend_from_slice(unfinished);
        }
    }
}

struct Tracked<S> {
    stream: S,
    frames: Frames,
    gauge: Arc<Gauge>,
    /// Read from the stream, within what the gauge allows, and not yet noted. It has no buffer while it is empty.
    ahead: BytesMut,
}

impl<S: AsyncRead + Unpin> AsyncRead for Tracked<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.gauge.excess().is_some() {
            task.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        let room = self.gauge.allowed_bytes.load(Relaxed).saturating_sub(self.frames.message_bytes);
        let wanted = self.frames.payload_left.min(room.min(AHEAD_BYTES_MAX) as u64) as usize;
        if self.ahead.is_empty() && wanted > buffer.remaining() {
            let mut ahead = BytesMut::with_capacity(wanted);
            ready!(pin!(self.stream.read_buf(&mut ahead)).poll(task))?;
            self.ahead = ahead;
        } else if self.ahead.is_empty() {
            ready!(Pin::new(&mut self.stream).poll_read(task, buffer))?;
        }
        let taken = self.ahead.len().min(buffer.remaining());
        buffer.put_slice(&self.ahead[..taken]);
        self.ahead.advance(taken);
        if self.ahead.is_empty() {
            self.ahead = BytesMut::new();
        }
        self.frames.note(&buffer.filled()[before..]);
        self.gauge.read_bytes.store(self.frames.message_bytes, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Tracked<S> {
    fn poll_write(mut self: Pin<&mut Self>, task: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(task, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(task)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use tokio::io::AsyncWriteExt;
    use tokio_tungstenite::tungstenite::protocol::frame::Frame;
    use tokio_tungstenite::tungstenite::protocol::frame::coding::Data;

    use super::*;

    /// A client's bytes for one message, in two frames with a pong between if `cut` is inside it.
    fn encode(message: &[u8], cut: usize, wire: &mut Vec<u8>) {
        let part =
            |bytes: &[u8], kind, is_final| Frame::message(bytes.to_vec(), OpCode::Data(kind), is_final);
        let frames = match message.split_at_checked(cut) {
            Some((first, rest)) => {
                vec![part(first, Data::Binary, false), Frame::pong(vec![]), part(rest, Data::Continue, true)]
            }
            None => vec![part(message, Data::Binary, true)],
        };
        for mut frame in frames {
            frame.header_mut().mask = Some([1, 2, 3, 4]);
            frame.format(wire).unwrap();
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn messages_arrive_whole_wherever_reads_end_and_no_large_buffer_stays(
            sizes in prop::collection::vec((prop_oneof![0..200usize, 0..100_000usize], 0..100_000usize), 1..6),
            steps in prop::collection::vec(prop_oneof![1..20usize, 1..50_000usize], 1..9),
        ) {
            let messages: Vec<Vec<u8>> = sizes.iter().map(|&(size, _)| (0..size).map(|at| at as u8).collect()).collect();
            let mut wire = Vec::new();
            messages.iter().zip(&sizes).for_each(|(message, &(_, cut))| encode(message, cut, &mut wire));
            let (mut client, server) = tokio::io::duplex(1 << 20);
            let (mut channel, mut received, mut rest) = (Channel::new(server), Vec::new(), &wire[..]);
            for step in steps.iter().cycle().take(500).chain([&usize::MAX]) {
                client.write_all(rest.split_off(..rest.len().min(*step)).unwrap()).now_or_never().unwrap().unwrap();
                while let Some(message) = channel.next().now_or_never() {
                    received.extend(Some(message.unwrap().unwrap()).filter(Message::is_binary).map(|it| it.into_data()));
                }
            }
            prop_assert_eq!(received, messages);
            prop_assert!(channel.wear_bytes <= WEAR_BYTES_MAX);
        }
    }
}
