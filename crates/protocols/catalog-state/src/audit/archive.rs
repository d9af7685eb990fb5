//! The calls that a full queue may not drop, which move to the store in *pieces*.
//!
//! The leader stores a piece, and only then has the table exchange its entries for a key that names it. A queue's pieces
//! follow each other in time. Nothing reads an object that the table doesn't name, so a deposed leader's does no harm.

use serde::{Deserialize, Serialize};
use tidewell_core::{Format, Timestamp};
use tidewell_wire::audit::{AuditEntry, CallId, CallKind, ReadAudit};

use super::{AUDIT_QUEUE_LENGTH, CLUSTER, Extent, KEPT_MS, StoredEntry, forget};
use crate::records::PAGE_MAX;
use crate::table::{collect, collect_from, decode, has_any, keys_between, load};
use crate::verdict::{Verdict, require};
use crate::{Table, TableMut, keys};

const PIECE_LENGTH: usize = 1000;

/// One that has pieces, or needs one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongQueue {
    pub(super) team: String,
    pub(super) kind: CallKind,
}

impl Format for LongQueue {
    const NAME: &'static str = "long audit queue";
    const MAGIC: [u8; 4] = *b"TWal";
    const VERSION: u16 = 1;
}

/// What the table knows of a piece.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceName {
    pub key: String,
    first: CallId,
}

impl Format for PieceName {
    const NAME: &'static str = "name of a piece of the audit log";
    const MAGIC: [u8; 4] = *b"TWan";
    const VERSION: u16 = 1;
}

#[derive(Serialize, Deserialize)]
pub struct AuditPiece {
    pub key: String,
    entries: Vec<AuditEntry>,
}

impl Format for AuditPiece {
    const NAME: &'static str = "piece of the audit log";
    const MAGIC: [u8; 4] = *b"TWap";
    const VERSION: u16 = 1;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Archiving {
    Stored { key: String, calls: Vec<CallId> },
    DeletedBefore(Timestamp),
}

pub fn long_queues(table: &impl Table) -> Vec<LongQueue> {
    collect(table, keys::LONG_AUDIT_QUEUES, |_, queue| decode(queue))
}

/// Earlier calls may be forgotten.
pub fn kept_from(now: Timestamp) -> Timestamp {
    Timestamp(now.0.saturating_sub(KEPT_MS))
}

/// The time of the last call in a piece, by its key.
pub fn end_of(key: &str) -> Option<Timestamp> {
    key.rsplit_once('-')?.1.parse().ok().map(Timestamp)
}

impl LongQueue {
    pub fn folder(&self) -> String {
        format!("catalog/audit/{}-{}/", self.kind as u8, self.team)
    }

    pub(super) fn list(&self, table: &mut impl TableMut) {
        table.put(&keys::long_audit_queue(&self.team, self.kind), &self.encode());
    }

    fn pieces(&self) -> Vec<u8> {
        keys::audit_pieces(&self.team, self.kind)
    }

    fn extent(&self, table: &impl Table) -> Extent {
        load(table, &keys::audit_queue(&self.team, self.kind)).unwrap_or_default()
    }

    /// The calls of the next piece, if one is due. A call that was recorded after a later one had moved stays behind.
    fn next_calls(&self, table: &impl Table) -> Option<Vec<CallId>> {
        let (queue, pieces) = (keys::audit_queue(&self.team, self.kind), self.pieces());
        let Extent { start, length } = self.extent(table);
        if length < AUDIT_QUEUE_LENGTH + PIECE_LENGTH as u64 {
            return None;
        }
        let calls = |prefix: &[u8], from: &[u8], limit| {
            collect_from(table, prefix, from, limit, |key, _| keys::last_call(key))
        };
        let from = match calls(&pieces, &keys::with_call(&pieces, start), usize::MAX).pop() {
            Some(moved) => keys::after(keys::with_call(&queue, moved)),
            None => keys::with_call(&queue, start),
        };
        Some(calls(&queue, &from, PIECE_LENGTH)).filter(|calls| calls.len() == PIECE_LENGTH)
    }

    /// The piece to store next, and what is to be applied once it is stored.
    pub fn next_piece(&self, table: &impl Table, nonce: u64) -> Option<(AuditPiece, Archiving)> {
        let calls = self.next_calls(table)?;
        let key = format!("{}{nonce:016x}-{}", self.folder(), calls.last()?.0.0);
        let entry = |id: &CallId| Some(load::<StoredEntry>(table, &keys::audit(CLUSTER, Some(*id)))?.0);
        let piece = AuditPiece { key: key.clone(), entries: calls.iter().map(entry).collect::<Option<_>>()? };
        Some((piece, Archiving::Stored { key, calls }))
    }

    fn pieces_before(&self, table: &impl Table, time: Timestamp, limit: usize) -> Vec<Vec<u8>> {
        keys_between(table, &self.pieces(), &keys::with_call(&self.pieces(), (time, 0)), limit)
    }

    pub fn has_piece_before(&self, table: &impl Table, time: Timestamp) -> bool {
        !self.pieces_before(table, time, 1).is_empty()
    }

    pub(crate) fn apply(&self, table: &mut impl TableMut, change: Archiving) -> Verdict {
        match change {
            Archiving::Stored { key, calls } => {
                require(self.next_calls(table).as_ref() == Some(&calls))?;
                let (first, last) = (calls[0], calls[PIECE_LENGTH - 1]);
                table.put(&keys::with_call(&self.pieces(), last), &PieceName { key, first }.encode());
                calls.into_iter().for_each(|id| forget(table, CLUSTER, id, &[self.kind]));
                let extent = Extent { start: last, ..self.extent(table) };
                table.put(&keys::audit_queue(&self.team, self.kind), &extent.encode());
            }
            Archiving::DeletedBefore(time) => {
                self.pieces_before(table, time, PAGE_MAX).iter().for_each(|key| table.delete(key));
                if !has_any(table, &self.pieces()) && self.extent(table).length <= AUDIT_QUEUE_LENGTH {
                    table.delete(&keys::long_audit_queue(&self.team, self.kind));
                }
            }
        }
        Ok(())
    }
}

/// A page of a log, which is whole once it wants no more pieces.
pub struct Reading {
    pub entries: Vec<AuditEntry>,
    after: CallId,
    limit: usize,
    /// The earliest is last.
    pieces: Vec<PieceName>,
}

impl Reading {
    pub fn new(table: &impl Table, now: Timestamp, read: &ReadAudit) -> Self {
        let limit = PAGE_MAX.min(read.limit as usize);
        let next_of = |queue: LongQueue| {
            let from = keys::after(keys::with_call(&queue.pieces(), read.after.max((kept_from(now), 0))));
            collect_from(table, &queue.pieces(), &from, 1 + limit.div_ceil(PIECE_LENGTH), |_, name| {
                decode(name)
            })
        };
        let is_meant = |queue: &LongQueue| read.team.as_ref().is_none_or(|team| *team == queue.team);
        let mut pieces: Vec<PieceName> =
            long_queues(table).into_iter().filter(is_meant).flat_map(next_of).collect();
        pieces.sort_by_key(|piece| std::cmp::Reverse(piece.first));
        Self { entries: super::audit(table, read), after: read.after, limit, pieces }
    }

    pub fn next_wanted(&mut self) -> Option<PieceName> {
        let last = self.entries.last().filter(|_| self.entries.len() >= self.limit);
        self.pieces.pop().filter(|piece| last.is_none_or(|last| piece.first <= last.id))
    }

    pub fn add(&mut self, piece: AuditPiece) {
        self.entries.extend(piece.entries.into_iter().filter(|entry| entry.id > self.after));
        // A late copy of a record may have put a call back into the table.
        self.entries.sort_by_key(|entry| (entry.id, entry.status.is_none()));
        self.entries.dedup_by_key(|entry| entry.id);
        self.entries.truncate(self.limit);
    }
}
