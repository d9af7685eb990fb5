//! The shared log's files: where each frame goes, what is still live in each, and the space that they take.
//!
//! Every decision becomes a [`DiskOp`] in one queue. The driver makes each durable before it starts the next,
//! so space can be accounted for at once: a file's removal always precedes the creation that uses its room, and
//! a moved record's new copy always precedes the removal of the old.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use rand::RngExt;
use rand::rngs::StdRng;
use tidewell_core::{Handle, Position, SegmentId};

use crate::Config;
use crate::frame::Frame;

/// Emptied files kept for reuse: writing over written blocks needs no change to the file system's metadata.
const SPARES_MAX: usize = 16;
const RECENT_BYTES: u64 = size_of::<Recent>() as u64;

/// A file's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileId {
    pub number: u64,
    pub salt: u64,
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:020}-{:016x}.frames", self.number, self.salt)
    }
}

impl FromStr for FileId {
    type Err = ();

    fn from_str(name: &str) -> Result<Self, ()> {
        let (number, salt) = name.strip_suffix(".frames").and_then(|stem| stem.split_once('-')).ok_or(())?;
        Ok(Self { number: number.parse().map_err(drop)?, salt: u64::from_str_radix(salt, 16).map_err(drop)? })
    }
}

pub(crate) struct Stored {
    pub extent: Extent,
    /// Always there until it is synced.
    pub cached: Option<Bytes>,
}

/// An acknowledgement that a batch's sync releases.
#[derive(Debug)]
pub(crate) struct Ack {
    pub segment: SegmentId,
    pub handle: Handle,
    pub position: Position,
    pub bytes: u64,
}

/// The bytes of a file that one frame takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Extent {
    pub file: u64,
    pub offset: u32,
    pub bytes: u32,
}

impl Extent {
    pub fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.bytes)
    }
}

#[derive(Debug)]
pub enum DiskOp {
    /// Makes a file of `bytes`, by renaming `reuse` if there is one. A `shared` file takes writes until the next
    /// shared one is made. Any other takes one write, which follows at once.
    Create {
        file: FileId,
        bytes: u64,
        shared: bool,
        reuse: Option<FileId>,
    },
    /// Writes frames end to end. `offset` is where the file's last write ended.
    Write {
        file: FileId,
        offset: u64,
        frames: Vec<Frame>,
    },
    Truncate {
        file: FileId,
        bytes: u64,
    },
    Remove {
        file: FileId,
    },
}

/// Operations to make durable, in order. Hand it back to [`crate::LogNode::synced`] when they all are.
#[derive(Debug)]
#[must_use]
pub struct Batch {
    pub ops: Vec<DiskOp>,
    pub(crate) acks: Vec<Ack>,
}

impl Batch {
    /// How many writers it answers.
    pub fn writers(&self) -> usize {
        self.acks.len()
    }
}

/// Who asks for room, and so which reserves it may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Claim {
    /// A database that has overdrawn its allowance.
    Overdrawn,
    Append,
    Repair,
    TakeOver,
    Rewrite,
}

/// A record that was cached when it was appended. It may have been trimmed or moved since.
#[derive(Clone, Copy)]
pub(crate) struct Recent {
    pub segment: SegmentId,
    pub position: Position,
    pub offset: u32,
    pub bytes: u32,
}

impl Recent {
    pub fn extent(&self, file: u64) -> Extent {
        Extent { file, offset: self.offset, bytes: self.bytes }
    }
}

struct File {
    salt: u64,
    bytes: u64,
    written: u64,
    synced: u64,
    live_bytes: u64,
    /// It has a bad frame that the next process must find too.
    is_kept: bool,
}

pub(crate) struct Files {
    config: Config,
    /// The configured limit, or less when the disk itself is nearly full.
    bytes_max: u64,
    files: BTreeMap<u64, File>,
    /// The shared file that takes appends.
    active: Option<u64>,
    spares: Vec<FileId>,
    next_number: u64,
    /// How far this process's numbers start beyond those that it found. It is random, so that numbers stay
    /// distinct even if someone copies a backup over the folder.
    number_gap: u64,
    queue: Vec<DiskOp>,
    /// By file, and in its order: every unsynced record, and the most recent synced ones.
    recent: BTreeMap<u64, VecDeque<Recent>>,
    /// The size of `files`. Spares come on top, and give way when room is needed.
    used_bytes: u64,
    pub live_bytes: u64,
    pub unsynced_bytes: u64,
    pub cache_bytes: u64,
}

impl Files {
    pub fn new(config: Config, rng: &mut StdRng) -> Self {
        let number_gap = u64::from(rng.random::<u32>()) + 1;
        Self {
            bytes_max: config.files_bytes_max,
            config,
            files: BTreeMap::new(),
            active: None,
            spares: Vec::new(),
            next_number: number_gap,
            number_gap,
            queue: Vec::new(),
            recent: BTreeMap::new(),
            used_bytes: 0,
            live_bytes: 0,
            unsynced_bytes: 0,
            cache_bytes: 0,
        }
    }

    pub fn allocated_bytes(&self) -> u64 {
        self.used_bytes + self.spares.len() as u64 * self.config.file_bytes
    }

    pub fn set_disk_free(&mut self, free_bytes: u64) {
        self.bytes_max = self.config.files_bytes_max.min(self.allocated_bytes().saturating_add(free_bytes));
    }

    fn room_bytes(&self, claim: Claim) -> u64 {
        let take_over = self.config.take_over_reserve_bytes(self.bytes_max);
        let rewrite = self.config.rewrite_reserve_bytes();
        let kept = match claim {
            Claim::Overdrawn => rewrite + take_over + self.bytes_max / 16,
            Claim::Append => rewrite + take_over,
            Claim::Repair => rewrite + take_over / 2,
            Claim::TakeOver => rewrite,
            Claim::Rewrite => 0,
        };
        self.bytes_max.saturating_sub(kept)
    }

    /// Live bytes as a share of what ordinary appends may keep live. The rest of their room is slack, without
    /// which rewriting would move ten bytes to free one.
    pub fn share(&self, live_bytes: u64) -> f64 {
        (live_bytes + 1) as f64 / (0.85 * self.room_bytes(Claim::Append) as f64 + 1.0)
    }

    fn used_share(&self) -> f64 {
        let unwritten =
            self.active.map_or(0, |active| self.files[&active].bytes - self.files[&active].written);
        (self.used_bytes - unwritten) as f64 / (self.room_bytes(Claim::Append) + 1) as f64
    }

    /// How full the log is, where 1 stops writers. Dead bytes count only when rewriting is falling behind.
    pub fn fill(&self) -> f64 {
        self.share(self.live_bytes).max((self.used_share() - 0.8) / 0.2)
    }

    pub fn id(&self, number: u64) -> FileId {
        FileId { number, salt: self.files[&number].salt }
    }

    /// Whether something else has taken disk that the limit would have given the log.
    pub fn is_cramped(&self) -> bool {
        self.bytes_max < self.config.files_bytes_max
    }

    /// Takes in a file found at start-up, whose frames, good or bad, end at `end`. It is never appended to again.
    pub fn adopt(&mut self, id: FileId, length: u64, end: u64) {
        let bytes = end.next_multiple_of(self.config.block_bytes);
        if (1..length).contains(&bytes) {
            self.queue.push(DiskOp::Truncate { file: id, bytes });
        }
        self.files.insert(
            id.number,
            File { salt: id.salt, bytes, written: end, synced: end, live_bytes: 0, is_kept: false },
        );
        self.used_bytes += bytes;
        self.next_number = self.next_number.max(id.number + self.number_gap);
    }

    /// Queues a frame, if there is room for it.
    pub fn append(&mut self, frame: Frame, claim: Claim, rng: &mut StdRng) -> Option<Stored> {
        let bytes = frame.bytes();
        let number = self.file_for(bytes, claim, rng)?;
        let id = self.id(number);
        let file = self.files.get_mut(&number).expect("it was just chosen");
        let offset = file.written;
        file.written += bytes;
        let extent = Extent { file: number, offset: offset as u32, bytes: bytes as u32 };
        self.hold(extent);
        self.unsynced_bytes += bytes;
        self.cache_bytes += bytes + RECENT_BYTES;
        let Frame { segment, position, .. } = frame;
        let recent = Recent { segment, position, offset: extent.offset, bytes: extent.bytes };
        self.recent.entry(number).or_default().push_back(recent);
        let cached = Some(frame.record.clone());
        match self.queue.last_mut() {
            Some(DiskOp::Write { file, frames, .. }) if *file == id => frames.push(frame),
            _ => self.queue.push(DiskOp::Write { file: id, offset, frames: vec![frame] }),
        }
        Some(Stored { extent, cached })
    }

    fn file_for(&mut self, bytes: u64, claim: Claim, rng: &mut StdRng) -> Option<u64> {
        let room = self.room_bytes(claim);
        if let Some(active) = self.active {
            let left = self.files[&active].bytes - self.files[&active].written;
            if bytes <= left {
                // The file may have been made from a reserve that this claim can't use.
                return (self.used_bytes - left + bytes <= room).then_some(active);
            }
        }
        // A large record gets a file of its own, so that no shared file is closed with much of it unused.
        let shared = bytes <= self.config.file_bytes / 8;
        let size =
            if shared { self.config.file_bytes } else { bytes.next_multiple_of(self.config.block_bytes) };
        if self.used_bytes + size > room {
            return None;
        }
        let reuse = if shared { self.spares.pop() } else { None };
        self.used_bytes += size;
        while self.allocated_bytes() > self.bytes_max {
            let file = self.spares.pop().expect("the files in use fit");
            self.queue.push(DiskOp::Remove { file });
        }
        let id = FileId { number: self.next_number, salt: rng.random() };
        self.next_number += 1;
        self.queue.push(DiskOp::Create { file: id, bytes: size, shared, reuse });
        self.files.insert(
            id.number,
            File { salt: id.salt, bytes: size, written: 0, synced: 0, live_bytes: 0, is_kept: false },
        );
        if shared && let Some(closed) = self.active.replace(id.number) {
            self.free_if_empty(closed);
        }
        Some(id.number)
    }

    /// Counts a frame as live.
    pub fn hold(&mut self, extent: Extent) {
        self.files.get_mut(&extent.file).expect("a held frame's file exists").live_bytes +=
            u64::from(extent.bytes);
        self.live_bytes += u64::from(extent.bytes);
    }

    /// Counts a frame as dead, and frees its file if it was the last.
    pub fn release(&mut self, mut stored: Stored) {
        self.uncache(&mut stored);
        let extent = stored.extent;
        self.files.get_mut(&extent.file).expect("a held frame's file exists").live_bytes -=
            u64::from(extent.bytes);
        self.live_bytes -= u64::from(extent.bytes);
        self.free_if_empty(extent.file);
    }

    pub fn uncache(&mut self, stored: &mut Stored) {
        if stored.cached.take().is_some() {
            self.cache_bytes -= u64::from(stored.extent.bytes);
        }
    }

    /// While the cache is too large: the file of its oldest record, if that is synced.
    pub fn file_to_uncache(&self) -> Option<u64> {
        let (&file, recent) =
            self.recent.first_key_value().filter(|_| self.cache_bytes > self.config.cache_bytes_max)?;
        self.is_synced(recent[0].extent(file)).then_some(file)
    }

    pub fn is_synced(&self, extent: Extent) -> bool {
        extent.end() <= self.files[&extent.file].synced
    }

    /// Forgets a file's oldest recent record, which the caller must uncache.
    pub fn take_recent(&mut self, file: u64) -> Option<Recent> {
        let recent = self.recent.get_mut(&file)?;
        let oldest = recent.pop_front();
        if recent.is_empty() {
            self.recent.remove(&file);
        }
        self.cache_bytes -= RECENT_BYTES;
        oldest
    }

    pub fn keep(&mut self, number: u64, is_kept: bool) {
        self.files.get_mut(&number).expect("a bad frame's file exists").is_kept = is_kept;
        self.free_if_empty(number);
    }

    /// Those that have a live frame, and how much of each is synced.
    pub fn live(&self) -> Vec<(FileId, u64)> {
        let live = self.files.iter().filter(|(_, file)| file.live_bytes > 0);
        live.map(|(number, file)| (self.id(*number), file.synced)).collect()
    }

    pub fn free_if_empty(&mut self, number: u64) {
        if self.active == Some(number)
            || self.files.get(&number).is_none_or(|file| file.live_bytes > 0 || file.is_kept)
        {
            return;
        }
        let id = self.id(number);
        let bytes = self.files.remove(&number).expect("it was just seen").bytes;
        self.used_bytes -= bytes;
        self.cache_bytes -=
            self.recent.remove(&number).map_or(0, |recent| recent.len() as u64 * RECENT_BYTES);
        if bytes == self.config.file_bytes && self.spares.len() < SPARES_MAX && self.active.is_some() {
            self.spares.push(id);
        } else {
            self.queue.push(DiskOp::Remove { file: id });
        }
    }

    /// Gives back the spares, and the active file if nothing in it is live.
    pub fn release_unused(&mut self) {
        if let Some(active) = self.active.take_if(|active| self.files[active].live_bytes == 0) {
            self.free_if_empty(active);
        }
        self.queue.extend(self.spares.drain(..).map(|file| DiskOp::Remove { file }));
    }

    /// The file most worth emptying, and how much of it is written. The tighter the room, the denser it may be.
    pub fn sparsest(&self) -> Option<(FileId, u64)> {
        let density_max = match self.used_share() {
            ..0.5 => 1.0 / 64.0,
            ..0.75 => 0.25,
            _ => 0.9,
        };
        let density = |file: &File| file.live_bytes as f64 / file.bytes as f64;
        self.files
            .iter()
            .filter(|(number, file)| {
                self.active != Some(**number) && file.synced == file.written && !file.is_kept
            })
            // A record with a file to itself would only get another like it.
            .filter(|(_, file)| file.bytes - file.live_bytes >= self.config.block_bytes)
            .filter(|(_, file)| density(file) <= density_max)
            .min_by(|(_, a), (_, b)| density(a).total_cmp(&density(b)))
            .map(|(number, file)| (self.id(*number), file.written))
    }

    pub fn contains(&self, number: u64) -> bool {
        self.files.contains_key(&number)
    }

    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn take_queue(&mut self) -> Vec<DiskOp> {
        std::mem::take(&mut self.queue)
    }

    pub fn synced(&mut self, ops: &[DiskOp]) {
        for op in ops {
            let DiskOp::Write { file, offset, frames } = op else { continue };
            let bytes: u64 = frames.iter().map(Frame::bytes).sum();
            self.unsynced_bytes -= bytes;
            if let Some(file) = self.files.get_mut(&file.number) {
                file.synced = offset + bytes;
            }
        }
    }
}
