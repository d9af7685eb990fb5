//! The promises. Hosts report what a client could see, and each report is checked at once against all before it.
//!
//! The oracle remembers who made each record. A record is *seen* once it is acknowledged, or read
//! by a follower.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;

use bytes::Bytes;
use tidewell_core::{DatabaseId, Generation, Position, Record, SegmentId, Term};
use tidewell_log_state::frame::Frame;

use crate::basics::NodeId;
use crate::witnesses::Witnesses;

/// Names a record.
pub type Serial = u32;

struct Made {
    database: DatabaseId,
    term: Term,
    position: Position,
    /// A bit for each log node that has synced it.
    synced_on: u32,
}

#[derive(Default)]
pub struct History {
    seen: BTreeMap<Position, Serial>,
    /// The first and last position seen of each term's own records.
    spans: BTreeMap<Term, (Position, Position)>,
    /// Each term that has served: its writer's claim, and the position that it found.
    served: BTreeMap<Term, (u64, Position)>,
    /// The claim of the writer that has made each term's records.
    makers: BTreeMap<Term, u64>,
    /// The terms of wakes that the catalog has answered and forgotten.
    pub forgotten: BTreeSet<Term>,
    /// The keys of the heads that are in the store, by who wrote them.
    pub heads: BTreeSet<(Generation, String)>,
    /// Its deletion has been reported done.
    pub deleted: bool,
    /// Since healing, it has committed a new record and then answered a read.
    pub recovered: bool,
}

impl History {
    pub fn end(&self) -> Position {
        self.seen.last_key_value().map_or(Position(0), |(position, _)| *position)
    }

    /// Whether a writer of `term` has a successor that clients may have used, or has lost its database.
    pub fn is_zombie(&self, term: Term) -> bool {
        self.deleted || self.served.last_key_value().is_some_and(|(latest, _)| *latest > term)
    }
}

#[derive(Default)]
pub struct Oracle {
    made: Vec<Made>,
    serials: HashMap<Bytes, Serial>,
    pub histories: BTreeMap<DatabaseId, History>,
    /// The bits of each zone's nodes, if every commit must be in two zones.
    pub zones: Vec<u32>,
    /// The first record that must.
    zones_from: Option<Serial>,
    pub witnesses: Witnesses,
    /// From each segment's latest receipt to the lowest end that a take-over has told of.
    bounds: BTreeMap<SegmentId, RangeInclusive<Position>>,
}

impl Oracle {
    pub fn history(&mut self, database: DatabaseId) -> &mut History {
        self.histories.entry(database).or_default()
    }

    pub fn make(&mut self, record: &Record, claim: u64) -> (Serial, Bytes) {
        let (serial, bytes) = (self.made.len() as Serial, record.encode());
        let Record { database, term, position, .. } = *record;
        // Even uncommitted ones count, since a restarted catalog takes one term's records for one history.
        let maker = *self.history(database).makers.entry(term).or_insert(claim);
        assert_eq!(maker, claim, "two writers made records in one term: {term} of {database}");
        self.serials.insert(bytes.clone(), serial);
        self.made.push(Made { database, term, position, synced_on: 0 });
        (serial, bytes)
    }

    /// Every compute has heard of three zones.
    pub fn bind_zones(&mut self) {
        self.zones_from.get_or_insert(self.made.len() as Serial);
    }

    pub fn identify(&self, record: &Bytes) -> Serial {
        *self.serials.get(record).expect("bytes that no writer made were stored or served")
    }

    pub fn synced(&mut self, frame: &Frame, node: NodeId) {
        self.witnesses.synced(frame.segment, node, frame.position);
        let serial = self.identify(&frame.record);
        self.made[serial as usize].synced_on |= 1 << node;
    }

    /// The log nodes that have synced the record.
    pub fn holders(&self, serial: Serial) -> Vec<NodeId> {
        let synced_on = self.made[serial as usize].synced_on;
        (0..u32::BITS as NodeId).filter(|node| synced_on >> node & 1 == 1).collect()
    }

    /// A writer starts to serve, at `position`.
    pub fn serving(&mut self, database: DatabaseId, term: Term, claim: u64, position: Position) {
        let history = self.history(database);
        let other = history.served.insert(term, (claim, position));
        assert!(other.is_none(), "two writers in one term: {term} of {database}");
        for (made_in, span) in &history.spans {
            check_order(*made_in, *span, term, position);
        }
    }

    /// Someone is shown this record as the database's at `position`.
    pub fn seen(&mut self, database: DatabaseId, position: Position, serial: Serial) {
        let made = &self.made[serial as usize];
        assert_eq!((made.database, made.position), (database, position), "a record is out of place");
        assert!(made.synced_on.count_ones() >= 2, "a commit is not on two disks: {position} of {database}");
        let is_spread = self.zones_from.is_none_or(|first| serial < first)
            || self.zones.iter().all(|zone| made.synced_on & !zone != 0);
        assert!(is_spread, "a commit is in one zone only: {position} of {database}");
        let history = self.histories.entry(database).or_default();
        if let Some(earlier) = history.seen.insert(position, serial) {
            assert_eq!(earlier, serial, "two records were seen at one position: {position} of {database}");
            return;
        }
        let span = history.spans.entry(made.term).or_insert((position, position));
        *span = (span.0.min(position), span.1.max(position));
        for (term, (_, found)) in &history.served {
            check_order(made.term, *span, *term, *found);
        }
    }

    /// A receipt or a take-over says that the segment's last commit lies here. If they disagree, a loss is reported.
    pub fn bound(&mut self, segment: SegmentId, range: RangeInclusive<Position>) {
        let known = self.bounds.entry(segment).or_insert(range.clone());
        *known = *known.start().max(range.start())..=*known.end().min(range.end());
        assert!(!known.is_empty(), "a receipt is past a take-over's end: {known:?} of {segment}");
    }

    /// The database has gone idle, with everything up to `position` in the store.
    pub fn idle_at(&mut self, database: DatabaseId, position: Position) {
        let history = self.history(database);
        let end = history.served.values().map(|(_, found)| *found).fold(history.end(), Position::max);
        assert!(position >= end, "a commit is lost: {end} of {database} isn't in the store");
    }
}

/// A term finds every commit of earlier terms, and none of its own or later ones.
fn check_order(made_in: Term, (first, last): (Position, Position), term: Term, found: Position) {
    if made_in < term {
        assert!(
            last <= found,
            "a commit is lost: term {made_in} reached {last}, and term {term} found {found}"
        );
    } else {
        assert!(first > found, "history forked: term {term} found {found}, and term {made_in} made {first}");
    }
}
