//! Reads: from memory where the records are recent, from disk where not, and long polls for the commit point.

use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{Position, SegmentId};
use tidewell_wire::log::{FromLog, Reply, Until};

use super::{LogNode, Output};
use crate::files::Stored;
use crate::files::{Extent, FileId};
use crate::frame::Frame;
use crate::segment::{Address, Grant, Waiter};

const REPLY_BYTES_MAX: u32 = 8 << 20;
const REPLY_RECORDS_MAX: usize = 8192;
const WAIT_MAX: Duration = Duration::from_secs(60);
/// Long polls on one segment. One more ends the oldest.
const WAITERS_MAX: usize = 256;
/// Frames this close in a file are fetched by one read.
const GAP_BYTES_MAX: u64 = 32 << 10;
/// One reply's share of the disk. What it can't reach is left to the reader's next request.
const DISK_READS_MAX: usize = 128;
const SPAN_BYTES_MAX: u64 = 1 << 20;

enum Source {
    Memory(Bytes),
    Disk(FileId, Extent),
}

/// A reply that needs the disk. It runs outside the state machine, so its files may be gone or reused by then.
pub struct DiskRead {
    tag: u64,
    segment: SegmentId,
    nonce: u64,
    from: Position,
    sources: Vec<Source>,
}

/// A frame that could not be read back.
#[derive(Clone, Copy, Debug)]
pub struct Damage {
    pub segment: SegmentId,
    pub position: Position,
    pub extent: Extent,
}

impl DiskRead {
    /// `read(file, offset, bytes)` gives what it can of that range. The reply stops at the first bad frame.
    pub fn run(self, mut read: impl FnMut(FileId, u64, u64) -> Bytes) -> (FromLog, Option<Damage>) {
        let Self { tag, segment, nonce, from, sources } = self;
        let mut records = Vec::with_capacity(sources.len());
        let (mut damage, mut reads) = (None, 0);
        // The last stretch read: its first frame's extent, its intended end, and its bytes.
        let mut span: Option<(Extent, u64, Bytes)> = None;
        for (index, source) in sources.iter().enumerate() {
            let (file, extent) = match source {
                Source::Memory(record) => {
                    records.push(record.clone());
                    continue;
                }
                Source::Disk(file, extent) => (*file, *extent),
            };
            span.take_if(|(start, end, _)| {
                start.file != extent.file || extent < *start || extent.end() > *end
            });
            if span.is_none() && reads == DISK_READS_MAX {
                break;
            }
            let (start, _, bytes) = span.get_or_insert_with(|| {
                reads += 1;
                let (offset, end) = (u64::from(extent.offset), span_end(extent, &sources[index + 1..]));
                (extent, end, read(file, offset, end - offset))
            });
            let position = Position(from.0 + index as u64);
            let framed = bytes.slice(((extent.offset - start.offset) as usize).min(bytes.len())..);
            match Frame::decode(&framed, file.salt) {
                Ok(frame) if (frame.segment, frame.position) == (segment, position) => {
                    // A small record must not keep its whole stretch in memory while the reply is queued.
                    let small = frame.record.len() < bytes.len() / 2;
                    records.push(if small { Bytes::copy_from_slice(&frame.record) } else { frame.record });
                }
                _ => {
                    damage = Some(Damage { segment, position, extent });
                    break;
                }
            }
        }
        (FromLog { tag, segment, reply: Reply::Records { nonce, from, records } }, damage)
    }

    /// The reply of a node too busy to read: no records, which proves nothing.
    pub fn decline(self) -> FromLog {
        Self { sources: Vec::new(), ..self }.run(|_, _, _| Bytes::new()).0
    }
}

/// How far one read that starts at `first` should go.
fn span_end(first: Extent, later: &[Source]) -> u64 {
    let mut end = first.end();
    for source in later {
        let Source::Disk(_, extent) = source else { break };
        let near = extent.file == first.file && (end..end + GAP_BYTES_MAX).contains(&extent.offset.into());
        if !near || extent.end() - u64::from(first.offset) > SPAN_BYTES_MAX {
            break;
        }
        end = extent.end();
    }
    end
}

impl<P: Clone + PartialEq> LogNode<P> {
    #[expect(clippy::too_many_arguments, reason = "they are the request's fields")]
    pub(super) fn read(
        &mut self,
        now: Duration,
        id: SegmentId,
        reader: Address<P>,
        from: Position,
        until: Until,
        bytes_max: u32,
        nonce: u64,
    ) {
        let mut waiter = Waiter { reader, from, bytes_max, nonce, deadline: now };
        let (segment, wait_ms) = match (self.segments.get_mut(&id), until) {
            (Some(segment), Until::Committed { wait_ms }) => (segment, wait_ms),
            (_, Until::End(end)) => return self.serve(id, waiter, end),
            (None, _) => return self.serve(id, waiter, Position(0)),
        };
        let commit = segment.commit;
        if commit >= from || wait_ms == 0 || !segment.is_open() {
            return self.serve(id, waiter, commit);
        }
        // Deadlines are distinct within a segment, so that each names one waiter.
        waiter.deadline += Duration::from_millis(wait_ms.into()).min(WAIT_MAX);
        while !self.read_deadlines.insert((waiter.deadline, id)) {
            waiter.deadline += Duration::from_nanos(1);
        }
        segment.waiters.push(waiter);
        if let Some(Grant { writer, .. }) = &segment.grant {
            let hint = FromLog { tag: writer.tag, segment: id, reply: Reply::Awaited { position: from } };
            self.outputs.push(Output::Reply(writer.peer.clone(), hint));
        }
        if segment.waiters.len() > WAITERS_MAX {
            let oldest = segment.waiters.remove(0);
            self.finish_wait(id, oldest, commit);
        }
    }

    pub(super) fn hear_commit(&mut self, id: SegmentId, commit: Position) {
        if let Some(segment) = self.segments.get_mut(&id).filter(|segment| commit > segment.commit) {
            segment.commit = commit;
            self.wake_readers(id);
        }
    }

    /// Answers the long polls that have something to read, or never will.
    pub(super) fn wake_readers(&mut self, id: SegmentId) {
        let Some(segment) = self.segments.get_mut(&id) else { return };
        let (commit, open) = (segment.commit, segment.is_open());
        let due: Vec<_> = segment.waiters.extract_if(.., |waiter| !open || waiter.from <= commit).collect();
        for waiter in due {
            self.finish_wait(id, waiter, commit);
        }
    }

    pub(super) fn expire_reads(&mut self, now: Duration) {
        while let Some(&(deadline, id)) = self.read_deadlines.first().filter(|(deadline, _)| *deadline <= now)
        {
            let segment =
                self.segments.get_mut(&id).expect("a segment's waiters are answered before it goes");
            let index = segment.waiters.iter().position(|waiter| waiter.deadline == deadline);
            let (waiter, commit) =
                (segment.waiters.remove(index.expect("a deadline has its waiter")), segment.commit);
            self.finish_wait(id, waiter, commit);
        }
    }

    fn finish_wait(&mut self, id: SegmentId, waiter: Waiter<P>, commit: Position) {
        self.read_deadlines.remove(&(waiter.deadline, id));
        self.serve(id, waiter, commit);
    }

    fn serve(&mut self, id: SegmentId, waiter: Waiter<P>, last: Position) {
        let Waiter { reader, from, bytes_max, nonce, .. } = waiter;
        let mut sources = Vec::new();
        let mut bytes = 0;
        let held = self.segments.get(&id).into_iter().flat_map(|segment| segment.records.from(from));
        for (position, &Stored { extent, ref cached }) in held.take(REPLY_RECORDS_MAX) {
            bytes += extent.bytes;
            let enough = !sources.is_empty() && bytes > bytes_max.min(REPLY_BYTES_MAX);
            if enough || position > last || position.0 - from.0 != sources.len() as u64 {
                break;
            }
            sources.push(match cached {
                Some(record) => Source::Memory(record.clone()),
                None => Source::Disk(self.files.id(extent.file), extent),
            });
        }
        let needs_disk = sources.iter().any(|source| matches!(source, Source::Disk(..)));
        let read = DiskRead { tag: reader.tag, segment: id, nonce, from, sources };
        self.outputs.push(if needs_disk {
            Output::Read(reader.peer, read)
        } else {
            Output::Reply(reader.peer, read.run(|_, _, _| Bytes::new()).0)
        });
    }
}
