//! A log node: the shipped state machine, recovery and reads, on a simulated disk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use tidewell_catalog_state::Op;
use tidewell_core::{DatabaseId, DiskId, NodeName, Position, SegmentId, Term, Timestamp};
use tidewell_log_state::{Batch, DiskOp, DiskRead, LogNode, Output, StampTask, Stamps, frame};
use tidewell_wire::catalog::Applied;
use tidewell_wire::log::{CopySegment, FromLog, Reply, Request, ToLog, Until};
use tidewell_wire::row::Row;

use super::Host;
use crate::basics::NodeId;
use crate::disk::Disk;
use crate::env::{CATALOG, Env, Io};
use crate::marks::Mark;
use crate::message::{Asker, Message, Question};

const HEARD_OF_A_KIND_MAX: usize = 6;
const STAMP_AGAIN_AFTER: Duration = Duration::from_millis(250);
const UPKEEP_EVERY: Duration = Duration::from_millis(200);

pub struct LogHost {
    pub disk: Disk,
    /// A copy of the disk from some time ago.
    pub backup: Option<Disk>,
    /// Every segment that it has been asked to open or copy.
    pub touched: BTreeSet<(DatabaseId, SegmentId, Term)>,
    /// The latest `Open`s and other requests, for the network to repeat.
    pub heard: Vec<(NodeId, ToLog)>,
    /// The disk has gone back since it got its id.
    pub is_old: bool,
    process: Option<Process>,
}

struct Process {
    state: LogNode<NodeId>,
    writing: Option<Batch>,
    /// Reads that wait for the disk, so that trims and rewrites can overtake them.
    reading: Vec<(NodeId, DiskRead)>,
    copies: BTreeMap<SegmentId, Copying>,
    alarm: Option<Duration>,
    /// The task that it last began, unless it is time to begin it again.
    stamping: Option<StampTask>,
}

struct Copying {
    request: CopySegment,
    next: Position,
    /// Holders asked for `next` so far, itself first.
    asked: usize,
    is_for_catalog: bool,
}

impl LogHost {
    pub fn new(env: &mut Env) -> Self {
        Self {
            disk: Disk::empty(&mut env.rng),
            backup: None,
            touched: BTreeSet::new(),
            heard: Vec::new(),
            is_old: false,
            process: None,
        }
    }

    /// The id under which its process sends heartbeats, once that has been judged.
    pub fn judged_disk(&self) -> Option<DiskId> {
        self.process.as_ref()?.state.stamps.disk()
    }

    pub fn is_idle(&self) -> bool {
        self.disk.files.is_empty()
            && self
                .process
                .as_ref()
                .is_some_and(|process| process.state.stats().segments == 0 && process.stamping.is_none())
    }

    /// Loses power: some of the batch under way is durable, one operation is torn, and the rest is lost.
    pub fn crash(&mut self, env: &mut Env, id: NodeId) {
        let Some(batch) = self.process.take().and_then(|process| process.writing) else { return };
        let (whole, rest) = batch.ops.split_at(env.rng.random_range(0..=batch.ops.len()));
        whole.iter().for_each(|op| complete(&mut self.disk, env, id, op));
        if let Some(op @ DiskOp::Write { .. }) = rest.first() {
            self.disk.apply(op, || env.rng.random_bool(0.7));
            env.mark(Mark::TornWrite, true);
        }
    }
}

fn complete(disk: &mut Disk, env: &mut Env, id: NodeId, op: &DiskOp) {
    disk.apply(op, || true);
    match op {
        DiskOp::Write { frames, .. } => frames.iter().for_each(|frame| env.oracle.synced(frame, id)),
        DiskOp::Create { reuse, .. } => {
            assert!(disk.allocated_bytes() <= env.weather.log.files_bytes_max, "a log passed its limit");
            env.mark(Mark::FileRecycled, reuse.is_some());
        }
        DiskOp::Truncate { .. } | DiskOp::Remove { .. } => {}
    }
}

impl Host for LogHost {
    fn start(&mut self, io: &mut Io<'_>) {
        let (config, incarnation) = (io.env.weather.log.clone(), io.node.info.incarnation);
        let mut state = LogNode::new(
            config,
            Stamps::unjudged(self.disk.id, self.disk.stamp),
            incarnation,
            io.env.rng.random(),
        );
        for (file, bytes) in &self.disk.files {
            let scan = frame::scan(&Bytes::copy_from_slice(bytes), file.salt).expect("there is one version");
            io.env.mark(Mark::BadFrameAtRecovery, scan.skipped > 0);
            scan.frames.iter().for_each(|(_, frame)| io.env.oracle.synced(frame, io.id));
            state.recover(*file, bytes.len() as u64, &scan);
        }
        let (reading, copies) = Default::default();
        self.process
            .insert(Process { state, writing: None, reading, copies, alarm: None, stamping: None })
            .carry_out(io);
        io.after(UPKEEP_EVERY, Message::Tick);
    }

    fn handle(&mut self, io: &mut Io<'_>, from: NodeId, message: Message) {
        let (process, now) = (self.process.as_mut().expect("it is up"), io.env.now);
        match message {
            Message::ToLog(message) => {
                if let Request::Open { database, term, .. } = message.request {
                    self.touched.insert((database, message.segment, term));
                }
                let is_open = |heard: &ToLog| matches!(heard.request, Request::Open { .. });
                let mut alike =
                    (0..self.heard.len()).filter(|at| is_open(&self.heard[*at].1) == is_open(&message));
                if let (Some(oldest), Some(_)) = (alike.next(), alike.nth(HEARD_OF_A_KIND_MAX - 2)) {
                    self.heard.remove(oldest);
                }
                self.heard.push((from, message.clone()));
                process.state.request(now, &from, message);
            }
            Message::Trim(database, uploaded) => process.state.trim(now, database, uploaded),
            Message::Answer(call, answer) => {
                if let Ok(Applied { row, .. }) = *answer {
                    // This catalog is never rebuilt, so a row that it lacks has been dropped.
                    let dropped = Row::tombstone(call.database, Timestamp(0));
                    let concern = process.state.row_read(now, call.database, row.as_ref().or(Some(&dropped)));
                    if let Some(page_server) = row.and_then(|row| row.page_server).filter(|_| concern.upload)
                    {
                        io.send_to(&page_server, Message::Upload(call.database));
                    }
                    if concern.abandoned {
                        io.send(CATALOG, Message::Abandoned(call.database));
                    }
                    if let Some(term) = concern.dead_wake {
                        io.ask(
                            call.database,
                            Asker::Host,
                            Question::Apply(Op::EndWake(call.database, term).into()),
                        );
                    }
                    for request in concern.copies {
                        io.env.mark(Mark::SegmentMended, true);
                        process.copy(io, request, false);
                    }
                }
            }
            Message::Copy(request) => {
                self.touched.insert((request.database, request.segment.id, request.segment.term));
                process.copy(io, *request, true);
            }
            Message::FromLog(FromLog {
                segment, reply: Reply::Records { from: first, records, .. }, ..
            }) => {
                process.take_copy(io, segment, first, records, from == io.id);
            }
            Message::Synced => {
                let batch = process.writing.take().expect("a batch was under way");
                batch.ops.iter().for_each(|op| complete(&mut self.disk, io.env, io.id, op));
                process.state.synced(now, &batch);
            }
            Message::Stamped(asker, task, recorded) if asker == io.node.info.incarnation => match task {
                StampTask::Ask(_) => process.state.stamps.judge(recorded, DiskId(io.env.rng.random())),
                _ => process.state.stamps.done(task),
            },
            Message::StampSynced(task) => {
                match task {
                    StampTask::Sync(stamp) => self.disk.stamp = stamp,
                    StampTask::Relabel(id) => {
                        assert!(std::mem::take(&mut self.is_old), "a sound disk is taken for an old one");
                        io.env.mark(Mark::OldDiskFound, true);
                        self.disk.id = id;
                    }
                    StampTask::Ask(_) | StampTask::Tell(..) => {}
                }
                process.state.stamps.done(task);
            }
            Message::Healthy(asker) if asker == io.node.info.incarnation => {
                process.state.forget_nameless_damage()
            }
            Message::StampAgain => {
                process.stamping.take_if(|task| matches!(task, StampTask::Ask(_) | StampTask::Tell(..)));
            }
            Message::Alarm(READ_DONE) => {
                let (peer, read) = process.reading.remove(0);
                let (reply, damage) = read.run(|file, offset, bytes| self.disk.read(file, offset, bytes));
                io.env.mark(Mark::BadFrameAtRead, damage.is_some_and(|damage| process.state.damaged(damage)));
                io.send(peer, Message::FromLog(reply));
            }
            Message::Alarm(_) if process.alarm.take_if(|at| *at <= now).is_some() => process.state.tick(now),
            Message::Tick => {
                process.rewrite(io, &self.disk);
                if process.state.has_nameless_damage() {
                    io.send(CATALOG, Message::AskHealth(io.process()));
                }
                if io.env.mishap(0.3) {
                    self.backup = Some(self.disk.clone());
                }
                io.after(UPKEEP_EVERY, Message::Tick);
            }
            _ => {}
        }
        process.carry_out(io);
    }
}

const STATE_DUE: u64 = 0;
const READ_DONE: u64 = 1;

impl Process {
    fn carry_out(&mut self, io: &mut Io<'_>) {
        for output in self.state.outputs() {
            match output {
                Output::Reply(peer, message) => {
                    note(io.env, &message.reply, self.state.stats().segments);
                    io.send(peer, Message::FromLog(message));
                }
                Output::Read(peer, read) => {
                    io.env.mark(Mark::ReadFromDisk, true);
                    self.reading.push((peer, read));
                    io.after(io.env.weather.sync_time, Message::Alarm(READ_DONE));
                }
                Output::Poll(databases) => {
                    for database in databases {
                        io.ask(database, Asker::Host, Question::ReadRow);
                    }
                }
            }
        }
        if self.writing.is_none() {
            self.writing = self.state.take_batch().inspect(|_| io.sync());
        }
        if self.writing.is_none() {
            for (id, copying) in self.copies.extract_if(.., |_, copying| copying.is_complete()) {
                if copying.is_for_catalog {
                    io.send(CATALOG, Message::Copied(copying.request.database, id, io.process()));
                }
            }
        }
        self.stamp(io);
        let deadline = self.state.deadline();
        if self.alarm.is_none_or(|alarm| deadline < alarm) {
            self.alarm = Some(deadline);
            io.timer(deadline, Message::Alarm(STATE_DUE));
        }
    }

    fn stamp(&mut self, io: &mut Io<'_>) {
        let task = self.state.stamps.task(io.env.timestamp());
        match task.filter(|_| task != std::mem::replace(&mut self.stamping, task)) {
            Some(task @ (StampTask::Sync(_) | StampTask::Relabel(_))) => {
                io.after(io.env.weather.sync_time, Message::StampSynced(task))
            }
            Some(task) => {
                io.send(CATALOG, Message::Stamp(io.node.info.incarnation, task));
                io.timer(io.env.now + STAMP_AGAIN_AFTER, Message::StampAgain);
            }
            None => self.stamping = task,
        }
    }

    fn rewrite(&mut self, io: &mut Io<'_>, disk: &Disk) {
        let Some((file, bytes)) = self.state.sparse_file() else { return };
        if self.state.rewrite_cached(io.env.now, file, 1000) != Ok(false) || !self.state.needs(file) {
            return;
        }
        let scan = frame::scan(&disk.read(file, 0, bytes), file.salt).expect("there is one version");
        if self.state.rewrite(io.env.now, file, &scan.frames).is_ok() {
            self.state.rewritten(file);
            io.env.mark(Mark::FileRewritten, true);
        }
    }

    fn copy(&mut self, io: &mut Io<'_>, request: CopySegment, is_for_catalog: bool) {
        let (id, next) = (request.segment.id, request.segment.first.max(request.uploaded.next()));
        let copying = self.copies.entry(id).or_insert(Copying { request, next, asked: 0, is_for_catalog });
        copying.is_for_catalog |= is_for_catalog;
        copying.ask(io);
    }

    fn take_copy(
        &mut self,
        io: &mut Io<'_>,
        id: SegmentId,
        from: Position,
        mut records: Vec<Bytes>,
        is_own: bool,
    ) {
        let Some(copying) = self.copies.get_mut(&id).filter(|copying| copying.next == from) else { return };
        let CopySegment { database, segment, .. } = &copying.request;
        let count = records.len() as u64;
        if count > 0 {
            (copying.next, copying.asked) = (Position(from.0 + count), 0);
        }
        if is_own {
            records.clear();
        }
        let full = count > 0 && self.state.store_copy(io.env.now, *database, segment, from, records).is_err();
        if full || copying.asked > segment.holders().count() {
            self.copies.remove(&id);
        } else {
            copying.ask(io);
        }
    }
}

impl Copying {
    fn is_complete(&self) -> bool {
        Some(self.next) > self.request.segment.end
    }

    fn ask(&mut self, io: &mut Io<'_>) {
        let segment = &self.request.segment;
        let holders: Vec<&NodeName> = [&io.node.info.name].into_iter().chain(segment.holders()).collect();
        if let Some(end) = segment.end.filter(|_| !self.is_complete()) {
            let request =
                Request::Read { from: self.next, until: Until::End(end), bytes_max: 1000, nonce: 0 };
            io.send_to(
                holders[self.asked % holders.len()],
                Message::ToLog(ToLog { tag: 0, segment: segment.id, request }),
            );
            self.asked += 1;
        }
    }
}

fn note(env: &mut Env, reply: &Reply, segments: u64) {
    match reply {
        Reply::Behind { .. } => env.mark(Mark::AppendOutOfOrder, true),
        Reply::Busy { .. } => env.mark(Mark::AppendBusy, true),
        Reply::Rejected => env.mark(Mark::ZombieMeetsForgetfulNode, segments == 0),
        Reply::Sealed { answer, .. } => {
            env.mark(Mark::UntrustedSealAnswer, !answer.trusted);
            env.mark(Mark::SealAnswerWithGap, answer.held.len() > 1);
        }
        _ => {}
    }
}
