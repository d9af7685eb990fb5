//! The log node's state, and its side of the protocol with writers.
//!
//! A handle lives only in memory, so a restart seals every segment, and a node that has forgotten a database
//! still refuses its zombie. Nothing but records is ever written to the log.

mod allowance;
mod append;
mod damage;
mod read;
mod reclaim;
mod repair;
mod seal;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;
use tidewell_core::{DatabaseId, DiskId, Handle, Incarnation, Position, SegmentId, Term};
use tidewell_wire::log::{FromLog, HURRY_LASTS, Reply, Request, ToLog};
use tidewell_wire::rebuild::Uploaded;

pub use self::read::{Damage, DiskRead};
pub use self::reclaim::{Concern, Full};
use crate::admission::{Credit, SLOW_FROM};
use crate::files::{Claim, Extent, FileId, Files, Stored};
use crate::frame::{Frame, Scan};
use crate::index::Index;
use crate::segment::{Address, Database, Grant, Segment};
use crate::{Config, Stamps};

/// How often waiting writers' credit is looked at.
const GRANT_EVERY: Duration = Duration::from_millis(5);
/// Writers are told to prefer other nodes once a frame has waited this long for its sync.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);
/// And after this long the node is unsound.
const STALLED_AFTER: Duration = Duration::from_secs(5);

/// What the driver is to do. `P` is whatever it needs to answer a peer.
pub enum Output<P> {
    Reply(P, FromLog),
    /// Run it, send its reply, and report any damage to [`LogNode::damaged`].
    Read(P, DiskRead),
    /// Read these rows linearizably, and hand each to [`LogNode::row_read`].
    Poll(Vec<DatabaseId>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Stats {
    /// Not counting those that have only empty, unlisted segments here, for which no drain waits.
    pub databases: u64,
    /// Those of them that no row needs here. Their records are kept for another rebuild.
    pub shelved_databases: u64,
    pub segments: u64,
    pub live_bytes: u64,
    pub allocated_bytes: u64,
    /// The same, as a share of the limit.
    pub allocated_share: f64,
    pub unsynced_bytes: u64,
    pub cache_bytes: u64,
    /// Writers stop at 1.
    pub fill: f64,
    pub waiting_writers: u64,
    pub appends: u64,
    pub appended_bytes: u64,
    pub busy_appends: u64,
    pub rewritten_bytes: u64,
    pub damaged_frames: u64,
    pub lost_histories: u64,
    /// Segments of which it should hold more than it does.
    pub short_segments: u64,
    pub is_stalled: bool,
}

pub struct LogNode<P> {
    config: Config,
    pub stamps: Stamps,
    incarnation: Incarnation,
    rng: StdRng,
    files: Files,
    /// The hasher has no seed, so a simulation repeats.
    segments: FxHashMap<SegmentId, Segment<P>>,
    databases: FxHashMap<DatabaseId, Database>,
    /// Segments with appends that no batch has taken yet.
    dirty: Vec<SegmentId>,
    /// Segments whose writers wait for an allowance.
    wanting: BTreeSet<SegmentId>,
    /// Segments with records that are `unreadable` or `due`.
    short: BTreeSet<SegmentId>,
    /// Databases whose rows, when last read, listed none of their segments here, and whether a rebuild left all those out.
    strays: FxHashMap<DatabaseId, bool>,
    /// It found bad frames at start-up that could be any segment's.
    has_nameless_damage: bool,
    bad_frames: damage::BadFrames,
    /// Since when frames have waited for the disk with no sync ending.
    syncing_since: Option<Duration>,
    /// When the oldest frame came that is in the batch under way, and the oldest that waits for the next.
    oldest_frames: [Option<Duration>; 2],
    /// When each long poll ends.
    read_deadlines: BTreeSet<(Duration, SegmentId)>,
    grant_at: Duration,
    sweep: reclaim::Sweep,
    sweep_at: Duration,
    written_at: Duration,
    counts: Stats,
    outputs: Vec<Output<P>>,
}

impl<P: Clone + PartialEq> LogNode<P> {
    /// `seed` must be new for each process: handles and salts are drawn from it.
    /// Times are measured from any fixed moment.
    pub fn new(config: Config, stamps: Stamps, incarnation: Incarnation, seed: [u8; 32]) -> Self {
        let mut rng = StdRng::from_seed(seed);
        Self {
            files: Files::new(config.clone(), &mut rng),
            config,
            stamps,
            incarnation,
            rng,
            segments: FxHashMap::default(),
            databases: FxHashMap::default(),
            dirty: Vec::new(),
            wanting: BTreeSet::new(),
            short: BTreeSet::new(),
            strays: FxHashMap::default(),
            has_nameless_damage: false,
            bad_frames: damage::BadFrames::default(),
            syncing_since: None,
            oldest_frames: [None; 2],
            read_deadlines: BTreeSet::new(),
            grant_at: Duration::ZERO,
            sweep: reclaim::Sweep::default(),
            sweep_at: Duration::ZERO,
            written_at: Duration::ZERO,
            counts: Stats::default(),
            outputs: Vec::new(),
        }
    }

    /// Takes in a file of `length` bytes that was found at start-up, and has been synced since.
    /// Files come oldest first, before any request.
    pub fn recover(&mut self, file: FileId, length: u64, scan: &Scan) {
        self.files.adopt(file, length, scan.end().max(scan.damage_end));
        self.counts.damaged_frames += scan.skipped;
        for (offset, frame) in &scan.frames {
            let extent = Extent { file: file.number, offset: *offset, bytes: frame.bytes() as u32 };
            let segment = self.segment_entry(Duration::ZERO, frame.segment, frame.database, frame.term);
            segment.commit = segment.commit.max(frame.commit);
            self.files.hold(extent);
            self.index(frame.segment, frame.position, Stored { extent, cached: None });
        }
        if scan.has_nameless_damage {
            self.note_nameless_damage(file.number);
        }
        for frame in &scan.unreadable {
            self.segment_entry(Duration::ZERO, frame.segment, frame.database, frame.term);
            self.note_unreadable(file.number, frame.segment, frame.position);
        }
        self.files.free_if_empty(file.number);
    }

    /// What there is to do since the last call.
    pub fn outputs(&mut self) -> Vec<Output<P>> {
        std::mem::take(&mut self.outputs)
    }

    pub fn stats(&self) -> Stats {
        let is_empty = |id: &DatabaseId| self.databases[id].live_bytes == 0;
        let strays = self.strays.keys().filter(|id| is_empty(id));
        let shelved = self.strays.iter().filter(|(id, is_left_out)| **is_left_out && !is_empty(id));
        Stats {
            databases: (self.databases.len() - strays.count()) as u64,
            shelved_databases: shelved.count() as u64,
            segments: self.segments.len() as u64,
            live_bytes: self.files.live_bytes,
            allocated_bytes: self.files.allocated_bytes(),
            allocated_share: self.files.allocated_bytes() as f64 / self.config.files_bytes_max as f64,
            unsynced_bytes: self.files.unsynced_bytes,
            cache_bytes: self.files.cache_bytes,
            fill: self.files.fill(),
            waiting_writers: self.wanting.len() as u64,
            short_segments: self.short.len() as u64,
            ..self.counts
        }
    }

    /// Says how much more the file system can take, in case that is less than the limit leaves.
    pub fn set_disk_free(&mut self, free_bytes: u64) {
        self.files.set_disk_free(free_bytes);
    }

    pub fn request(&mut self, now: Duration, peer: &P, message: ToLog) {
        let ToLog { tag, segment: id, request } = message;
        let sender = Address { peer: peer.clone(), tag };
        let reply = match request {
            // Their answers name the disk, which may be an old copy of that one. Both are sent again.
            Request::Open { .. } | Request::Seal { .. } if self.stamps.disk().is_none() => None,
            Request::Open { database, term, first, recovering_to } => {
                if !self.segments.contains_key(&id) {
                    let handle = Handle(self.rng.random());
                    self.segment_entry(now, id, database, term).grant = Some(Grant {
                        handle,
                        sealed: false,
                        writer: sender.clone(),
                        next: first,
                        synced: first.previous(),
                        recovering_to,
                        unsynced_bytes: 0,
                        queued_bytes: None,
                        want: None,
                    });
                }
                if self.files.is_cramped() && self.files.fill() >= SLOW_FROM
                    || self.oldest_frames.iter().flatten().any(|since| *since + OVERDUE_AFTER <= now)
                {
                    self.reply(sender.clone(), id, Reply::Cramped);
                }
                Some(self.opened(now, id))
            }
            Request::Append { handle, position, commit, records } => {
                if self.hear_writer(now, id, handle, &sender) {
                    self.hear_commit(id, commit);
                    self.append_all(now, id, position, records)
                } else {
                    Some(Reply::Rejected)
                }
            }
            Request::Probe { handle, position } => {
                if self.hear_writer(now, id, handle, &sender) {
                    self.fate(now, id, position)
                } else {
                    Some(Reply::Rejected)
                }
            }
            Request::Commit { handle, commit } => {
                if self.hear_writer(now, id, handle, &sender) {
                    self.hear_commit(id, commit);
                }
                None
            }
            Request::Confirm { handle, nonce } => {
                let open = self.hear_writer(now, id, handle, &sender);
                Some(if open { Reply::Confirmed { nonce } } else { Reply::Rejected })
            }
            Request::Want { handle, bytes } => {
                let open = self.hear_writer(now, id, handle, &sender);
                Some(if open { self.want(now, id, bytes) } else { Reply::Rejected })
            }
            Request::Hurry => {
                self.stamps.hurried_until = now + HURRY_LASTS;
                None
            }
            Request::Closed { end } => {
                self.close(id, end);
                None
            }
            Request::Seal { handle, nonce } => Some(Reply::Sealed { nonce, answer: self.seal(id, handle) }),
            Request::Read { from, until, bytes_max, nonce } => {
                return self.read(now, id, sender, from, until, bytes_max, nonce);
            }
        };
        if let Some(reply) = reply {
            self.reply(sender, id, reply);
        }
    }

    /// When [`Self::tick`] next has something to do.
    pub fn deadline(&self) -> Duration {
        let read = self.read_deadlines.first().map(|(deadline, _)| *deadline);
        let grant = (!self.wanting.is_empty()).then_some(self.grant_at);
        [read, grant].into_iter().flatten().fold(self.sweep_at, Duration::min)
    }

    pub fn tick(&mut self, now: Duration) {
        self.expire_reads(now);
        self.counts.is_stalled = self.has_synced_nothing_for(STALLED_AFTER, now);
        if now >= self.grant_at {
            self.grant_at = now + GRANT_EVERY;
            self.grant_wants(now);
        }
        if now >= self.sweep_at {
            self.sweep(now);
        }
    }

    fn disk(&self) -> DiskId {
        self.stamps.disk().expect("the disk has been judged")
    }

    fn opened(&mut self, now: Duration, id: SegmentId) -> Reply {
        let Some(grant) = self.grant_mut(id) else { return Reply::Rejected };
        Reply::Opened {
            handle: grant.handle,
            disk: self.disk(),
            incarnation: self.incarnation,
            allowance_bytes: self.allowance_bytes(now, id),
            record_bytes_max: self.config.record_bytes_max,
        }
    }

    /// Whether `handle` is the segment's, and not sealed. If so, acknowledgements now go to `sender`.
    fn hear_writer(&mut self, now: Duration, id: SegmentId, handle: Handle, sender: &Address<P>) -> bool {
        let Some(segment) = self.segments.get_mut(&id) else { return false };
        let Some(grant) = segment.grant.as_mut().filter(|grant| grant.handle == handle && !grant.sealed)
        else {
            return false;
        };
        if grant.writer != *sender {
            grant.writer = sender.clone();
        }
        segment.heard_at = now;
        true
    }

    fn has_synced_nothing_for(&self, time: Duration, now: Duration) -> bool {
        self.syncing_since.is_some_and(|since| since + time <= now)
    }

    /// Queues a frame for the disk and makes it the segment's record, if there is room.
    fn store(&mut self, now: Duration, frame: Frame, claim: Claim) -> bool {
        let (id, position) = (frame.segment, frame.position);
        let Some(stored) = self.files.append(frame, claim, &mut self.rng) else { return false };
        self.written_at = now;
        self.syncing_since.get_or_insert(now);
        self.oldest_frames[1].get_or_insert(now);
        self.index(id, position, stored);
        true
    }

    fn index(&mut self, id: SegmentId, position: Position, stored: Stored) {
        let segment = self.segments.get_mut(&id).expect("a stored frame's segment is known");
        let (database, bytes) = (segment.database, stored.extent.bytes);
        let replaced = segment.records.insert(position, stored);
        self.database_mut(database).live_bytes += u64::from(bytes);
        self.release(database, replaced);
    }

    fn release(&mut self, database: DatabaseId, records: impl IntoIterator<Item = Stored>) {
        let database = self.databases.get_mut(&database).expect("a segment's database is known");
        for stored in records {
            database.live_bytes -= u64::from(stored.extent.bytes);
            self.files.release(stored);
        }
    }

    fn segment_entry(
        &mut self,
        now: Duration,
        id: SegmentId,
        database: DatabaseId,
        term: Term,
    ) -> &mut Segment<P> {
        self.segments.entry(id).or_insert_with(|| {
            let known = self.databases.entry(database).or_insert_with(|| Database {
                segments: Vec::new(),
                live_bytes: 0,
                uploaded: Uploaded::default(),
                sealed_lineage: None,
                credit: Credit::full(),
                checked_at: now,
                polls: 0,
            });
            known.segments.push(id);
            known.polls = 0;
            self.strays.remove(&database);
            Segment {
                database,
                term,
                grant: None,
                records: Index::default(),
                commit: Position(0),
                closed: false,
                unreadable: Vec::new(),
                due: None,
                is_excused: false,
                given_up: None,
                heard_at: now,
                waiters: Vec::new(),
            }
        })
    }

    fn grant_mut(&mut self, id: SegmentId) -> Option<&mut Grant<P>> {
        self.segments.get_mut(&id)?.grant.as_mut()
    }

    fn database_mut(&mut self, id: DatabaseId) -> &mut Database {
        self.databases.get_mut(&id).expect("a segment's database is known")
    }

    fn reply(&mut self, to: Address<P>, segment: SegmentId, reply: Reply) {
        self.outputs.push(Output::Reply(to.peer, FromLog { tag: to.tag, segment, reply }));
    }
}
