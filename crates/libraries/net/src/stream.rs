//! A pair of byte streams that outlive their connection.
//!
//! ```text
//! a connection: | offset: u64 | the stream, from that offset on
//! a stream:     | length: u32, whose top bit asks for an answer | received: u64 | that many of the link's bytes | ...
//! ```
//!
//! Each end keeps what it has written until the other says that it has `received` it. A new connection starts with all
//! that is kept, and the reader skips what it already has. So the ends need agree on nothing in order to move.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Buf;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::handshake::{Reader, Writer};
use crate::rope::Rope;

const OFFSET_BYTES: usize = 8;
const HEADER_BYTES: usize = 12;
const PROBE: u32 = 1 << 31;
const CHUNK_BYTES_MAX: usize = 1 << 20;
/// A reader that has nothing to say acknowledges this often, so that its peer sees a slow link move.
const ACK_EVERY_BYTES: u64 = 64 << 10;
/// Bytes that come within this time are likely to be one message, whose answer will acknowledge them.
const BURST_TIME: Duration = Duration::from_millis(2);
/// A longer burst is acknowledged anyway, which bounds what the peer keeps.
const BURST_BYTES_MAX: u64 = 120 << 10;
/// In one system call.
const SLICES_MAX: usize = 32;

#[derive(Default)]
pub struct Stream {
    input: Mutex<Input>,
    output: Mutex<Output>,
    reading: AtomicWaker,
    writing: AtomicWaker,
    received: AtomicU64,
    /// The last `received` that was written to the peer.
    told: AtomicU64,
    acked: AtomicU64,
    /// Where the last chunk that needs an acknowledgement ends.
    sent: AtomicU64,
    owes_ack: AtomicBool,
    owes_probe: AtomicBool,
    is_awaited: AtomicBool,
    wrote: Notify,
}

#[derive(Default)]
struct Input {
    reader: Option<Reader>,
    /// How many times it has moved.
    moves: u64,
    /// Earlier connections stay open until the peer has left them, since it takes an end for the link's.
    retired: Vec<(Reader, Writer)>,
    offset: Partial<OFFSET_BYTES>,
    to_skip: u64,
    header: Partial<HEADER_BYTES>,
    chunk_left: usize,
    /// When the bytes that the peer hasn't been told of reached half of `ACK_EVERY_BYTES`.
    untold_since: Option<Instant>,
}

#[derive(Default)]
struct Output {
    writer: Option<Writer>,
    /// What is left to write of the connection's offset.
    offset: VecDeque<u8>,
    kept: Rope,
    kept_from: u64,
    /// How much of `kept` this connection has been given.
    written: usize,
}

/// A field that may arrive in several reads.
struct Partial<const N: usize>([u8; N], usize);

impl<const N: usize> Default for Partial<N> {
    fn default() -> Self {
        Self([0; N], 0)
    }
}

impl<const N: usize> Partial<N> {
    fn fill(&mut self, bytes: &[u8]) -> usize {
        let taken = bytes.len().min(N - self.1);
        self.0[self.1..][..taken].copy_from_slice(&bytes[..taken]);
        self.1 += taken;
        taken
    }

    fn whole(&self) -> Option<[u8; N]> {
        (self.1 == N).then_some(self.0)
    }
}

impl Stream {
    pub fn open(reader: Reader, writer: Writer) -> (Arc<Self>, Reader, Sender) {
        let stream = Arc::new(Self::default());
        stream.move_to(0, reader, writer);
        (stream.clone(), Box::new(Receiver(stream.clone())), Sender(stream))
    }

    /// Carries on over another connection, unless a later move has come first.
    pub fn move_to(&self, moves: u64, reader: Reader, writer: Writer) {
        let (mut input, mut output) = (self.input.lock(), self.output.lock());
        if moves < input.moves {
            return;
        }
        let old = input.reader.replace(reader).zip(output.writer.replace(writer));
        input.retired.extend(old);
        (input.moves, input.offset, input.to_skip) = (moves, Partial::default(), 0);
        (output.offset, output.written) = (output.kept_from.to_le_bytes().into(), 0);
        drop((input, output));
        self.reading.wake();
        self.writing.wake();
    }

    /// Has the peer acknowledge, even if it has nothing to say.
    pub fn probe(&self) {
        self.owes_probe.store(true, SeqCst);
        self.writing.wake();
    }

    pub fn is_owed_an_ack(&self) -> bool {
        self.sent.load(SeqCst) > self.acked.load(SeqCst)
    }

    /// Changes whenever the peer acknowledges, and while it sends so much that an acknowledgement may be queued behind that.
    pub fn progress(&self) -> (u64, u64) {
        (self.acked.load(SeqCst), self.received.load(SeqCst) / ACK_EVERY_BYTES)
    }

    /// Returns at the next write, or sooner.
    pub async fn written(&self) {
        let sent = self.sent.load(SeqCst);
        self.is_awaited.store(true, SeqCst);
        if !self.is_owed_an_ack() && sent == self.sent.load(SeqCst) {
            self.wrote.notified().await;
        }
    }

    /// Takes the stream's own fields out of what has been read, and gives how many of the link's bytes are left at its start.
    fn unwrap(&self, input: &mut Input, bytes: &mut [u8]) -> io::Result<usize> {
        let before = self.received.load(SeqCst);
        let mut at = 0;
        if input.offset.whole().is_none() {
            at = input.offset.fill(bytes);
            let Some(offset) = input.offset.whole() else { return Ok(0) };
            let gap =
                || io::Error::new(io::ErrorKind::InvalidData, "a link has moved, and left bytes behind");
            input.to_skip = before.checked_sub(u64::from_le_bytes(offset)).ok_or_else(gap)?;
            input.retired.clear();
        }
        let skipped = input.to_skip.min((bytes.len() - at) as u64);
        input.to_skip -= skipped;
        at += skipped as usize;
        let received = before + (bytes.len() - at) as u64;

        let (mut length, mut is_probed) = (0, false);
        while at < bytes.len() {
            if input.chunk_left == 0 {
                at += input.header.fill(&bytes[at..]);
                let Some(header) = input.header.whole() else { break };
                let mut header = &header[..];
                let word = header.get_u32_le();
                self.acked.fetch_max(header.get_u64_le(), SeqCst);
                is_probed |= word & PROBE != 0;
                (input.header, input.chunk_left) = (Partial::default(), (word & !PROBE) as usize);
            }
            let taken = input.chunk_left.min(bytes.len() - at);
            bytes.copy_within(at..at + taken, length);
            (at, length, input.chunk_left) = (at + taken, length + taken, input.chunk_left - taken);
        }
        self.received.store(received, SeqCst);
        if is_probed || input.is_ack_due(self.told.load(SeqCst), before..received) {
            self.owes_ack.store(true, SeqCst);
            self.writing.wake();
        }
        Ok(length)
    }

    /// Makes one chunk of the start of `bytes`.
    fn append(&self, output: &mut Output, bytes: &mut Rope) {
        let length = bytes.len().min(CHUNK_BYTES_MAX);
        let needless = self.acked.load(SeqCst).saturating_sub(output.kept_from).min(output.written as u64);
        output.kept.advance(needless as usize);
        output.kept_from += needless;
        output.written -= needless as usize;

        self.owes_ack.store(false, SeqCst);
        let probes = self.owes_probe.swap(false, SeqCst);
        let received = self.received.load(SeqCst);
        self.told.store(received, Relaxed);
        let header = output.kept.end();
        header.extend((length as u32 | if probes { PROBE } else { 0 }).to_le_bytes());
        header.extend(received.to_le_bytes());
        bytes.move_to(&mut output.kept, length);
        if probes || length > 0 {
            self.sent.store(output.kept_from + output.kept.len() as u64, SeqCst);
            if self.is_awaited.swap(false, SeqCst) {
                self.wrote.notify_one();
            }
        }
    }
}

impl Input {
    /// Takes the stretch of the stream that has just been read. Small messages never make it read the clock.
    fn is_ack_due(&mut self, told: u64, read: Range<u64>) -> bool {
        let untold = read.end.saturating_sub(told);
        if read.start.saturating_sub(told) < ACK_EVERY_BYTES / 2 {
            self.untold_since = (untold >= ACK_EVERY_BYTES / 2).then(Instant::now);
        }
        untold >= BURST_BYTES_MAX
            || untold >= ACK_EVERY_BYTES
                && self.untold_since.is_some_and(|since| since.elapsed() > BURST_TIME)
    }
}

impl Output {
    /// Gives the connection all that it hasn't had.
    fn pump(&mut self, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut writer = Pin::new(self.writer.as_mut().expect("a stream has a connection"));
        while !self.offset.is_empty() || self.written < self.kept.len() {
            let written = match self.kept.slices(self.written).next() {
                _ if !self.offset.is_empty() => writer.as_mut().poll_write(task, self.offset.as_slices().0),
                Some(only) if self.written + only.len() == self.kept.len() => {
                    writer.as_mut().poll_write(task, only)
                }
                _ => {
                    let slices = self.kept.slices(self.written).take(SLICES_MAX).map(IoSlice::new);
                    writer.as_mut().poll_write_vectored(task, &Vec::from_iter(slices))
                }
            };
            match ready!(written)? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                taken if self.offset.is_empty() => self.written += taken,
                taken => self.offset.advance(taken),
            }
        }
        Poll::Ready(Ok(()))
    }
}

struct Receiver(Arc<Stream>);

impl AsyncRead for Receiver {
    fn poll_read(
        self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (stream, start) = (&self.0, buffer.filled().len());
        stream.reading.register(task.waker());
        let input = &mut *stream.input.lock();
        loop {
            ready!(
                Pin::new(input.reader.as_mut().expect("a stream has a connection")).poll_read(task, buffer)
            )?;
            let read = &mut buffer.filled_mut()[start..];
            let (has_ended, length) = (read.is_empty(), stream.unwrap(input, read)?);
            buffer.set_filled(start + length);
            if has_ended || length > 0 {
                return Poll::Ready(Ok(()));
            }
        }
    }
}

pub struct Sender(Arc<Stream>);

impl Sender {
    /// Takes bytes as the connection has room for them, and is ready once all are written.
    ///
    /// Its owner calls this whenever it is woken, which is how acknowledgements, probes and a new connection's bytes go out.
    pub fn poll_send(&self, task: &mut Context<'_>, bytes: &mut Rope) -> Poll<io::Result<()>> {
        let stream = &self.0;
        stream.writing.register(task.waker());
        let output = &mut *stream.output.lock();
        while !bytes.is_empty() {
            ready!(output.pump(task))?;
            stream.append(output, bytes);
        }
        if stream.owes_ack.load(SeqCst) || stream.owes_probe.load(SeqCst) {
            stream.append(output, bytes);
        }
        ready!(output.pump(task))?;
        Pin::new(output.writer.as_mut().expect("a stream has a connection")).poll_flush(task)
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use bytes::Bytes;
    use futures::FutureExt;
    use proptest::prelude::*;
    use tokio::io::AsyncReadExt;

    use super::*;

    fn connection(capacity: usize) -> [Option<(Reader, Writer)>; 2] {
        <[_; 2]>::from(tokio::io::duplex(capacity)).map(|end| {
            let (reader, writer) = tokio::io::split(end);
            Some((Box::new(reader) as Reader, Box::new(writer) as Writer))
        })
    }

    impl Sender {
        async fn send(&self, bytes: &[u8]) {
            let mut rope = Rope::default();
            rope.push(Bytes::copy_from_slice(bytes));
            poll_fn(|task| self.poll_send(task, &mut rope)).await.unwrap();
        }

        /// Gives how many it has taken.
        fn try_send(&self, bytes: &[u8]) -> usize {
            let mut rope = Rope::default();
            rope.push(Bytes::copy_from_slice(bytes));
            poll_fn(|task| self.poll_send(task, &mut rope)).now_or_never().transpose().unwrap();
            bytes.len() - rope.len()
        }
    }

    struct End {
        stream: Arc<Stream>,
        reader: Reader,
        writer: Sender,
        wrote: Vec<u8>,
        read: Vec<u8>,
    }

    impl End {
        fn read(&mut self, bytes: usize) {
            let mut buffer = vec![0; bytes];
            if let Some(length) = self.reader.read(&mut buffer).now_or_never() {
                assert_ne!(length.as_ref().unwrap(), &0, "a move looked like the end");
                self.read.extend(&buffer[..length.unwrap()]);
            }
        }

        fn flush(&mut self) {
            self.writer.try_send(&[]);
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 2000, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        /// The dialer moves at any byte, and the acceptor follows later, in any order.
        #[test]
        fn every_byte_arrives_once_and_in_order(steps in prop::collection::vec((0..12u8, 0..2usize, 1..60usize), 0..200), is_long in prop::bool::weighted(0.05)) {
            let scale = if is_long { 701 } else { 1 };
            let mut ends = connection(20 * scale).map(|connection| {
                let (reader, writer) = connection.unwrap();
                let (stream, reader, writer) = Stream::open(reader, writer);
                End { stream, reader, writer, wrote: Vec::new(), read: Vec::new() }
            });
            let (mut moves, mut to_follow) = (0, Vec::new());
            for (step, side, size) in steps {
                let (end, size) = (&mut ends[side], size * scale);
                match step {
                    0..3 => {
                        let bytes: Vec<_> = (end.wrote.len()..).take(size).map(|n| (n % 251) as u8).collect();
                        let taken = end.writer.try_send(&bytes);
                        end.wrote.extend(&bytes[..taken]);
                    }
                    3..5 => end.flush(),
                    5..9 => end.read(size),
                    9 => end.stream.probe(),
                    10 => {
                        let [(reader, writer), far] = connection(size).map(Option::unwrap);
                        moves += 1;
                        ends[0].stream.move_to(moves, reader, writer);
                        to_follow.push((moves, far));
                    }
                    _ if to_follow.is_empty() => {}
                    _ => {
                        let (moves, (reader, writer)) = to_follow.swap_remove(size % to_follow.len());
                        ends[1].stream.move_to(moves, reader, writer);
                    }
                }
            }
            for (moves, (reader, writer)) in to_follow {
                ends[1].stream.move_to(moves, reader, writer);
            }
            ends[0].stream.probe();
            for turn in 0..10_000 {
                ends[turn % 2].flush();
                ends[turn % 2].read(100 * scale);
            }
            prop_assert_eq!(&ends[0].wrote, &ends[1].read);
            prop_assert_eq!(&ends[1].wrote, &ends[0].read);
            prop_assert!(!ends[0].stream.is_owed_an_ack());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_only_listens_still_frees_what_is_kept() {
        let [(near, _, writer), (_, mut reader, acks)] =
            connection(4096).map(Option::unwrap).map(|(reader, writer)| Stream::open(reader, writer));
        let mut hears = Receiver(near.clone());
        // A slow link, and then a burst.
        for pause_ms in [[1; 2000], [0; 2000]].concat() {
            tokio::time::advance(Duration::from_millis(pause_ms)).await;
            writer.send(&[7; 1000]).await;
            reader.read_exact(&mut [0; 1000]).await.unwrap();
            acks.send(&[]).await;
            assert!(hears.read_u8().now_or_never().is_none());
            assert!(near.output.lock().kept.len() < 2 * ACK_EVERY_BYTES as usize);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_message_that_comes_at_once_is_acknowledged_only_by_its_answer() {
        let [(near, mut hears, writer), (far, mut reader, answers)] =
            connection(1 << 20).map(Option::unwrap).map(|(reader, writer)| Stream::open(reader, writer));
        for _ in 0..20 {
            writer.send(&vec![7; 100_000]).await;
            reader.read_exact(&mut vec![0; 100_000]).await.unwrap();
            assert!(!far.owes_ack.load(SeqCst));
            answers.send(&[1]).await;
            hears.read_u8().await.unwrap();
            assert!(!near.is_owed_an_ack());
            tokio::time::advance(Duration::from_millis(50)).await;
        }
    }
}
