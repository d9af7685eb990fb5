//! A database's history and the objects that it owns. This alone decides what may be deleted. No I/O.
//!
//! An object is needed while the head uses it, or while an epoch that used it is kept. An epoch is kept while it
//! reaches the floor or holds a pinned position. An object that stops being needed is listed as garbage, and may be
//! deleted once a head that lists it so has been recorded and the grace time has passed.
//!
//! Every head repeats the ledger, and a day of a busy database's history takes megabytes to list. So epochs are moved
//! to *volumes* of their own, with the objects that they were the last to use, and come back when they start to expire.
//!
//! If a head's ledger is damaged, the next head starts a new one, and *carries* the old as its first volume. Like any
//! damaged volume, that keeps all that it may list until it can be read again, or until all of it has expired.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::{Format, HotSet, Position, Signposts, Timestamp};

use crate::{Epoch, Extent, Manifest, ObjectId, Point, signposts};

/// Less garbage than this isn't worth waking an idle database for. It goes at the next visit.
const GARBAGE_WORTH_A_VISIT_BYTES: u64 = 8 << 20;
/// The number of the first epoch after a carried ledger, whose own numbers are unknown.
const FIRST_AFTER_CARRIED: u64 = 1 << 32;

/// What must be kept.
#[derive(Clone, Debug)]
pub struct Retention {
    pub now: Timestamp,
    pub history_ms: u64,
    /// How long an object outlives the last head that needed it, for reads that are under way.
    pub grace_ms: u64,
    /// The oldest position that an open snapshot reads. The floor stays at or below it.
    pub hold: Option<Position>,
    /// The pinned positions, read after the previous head was recorded. With `None`, no history expires.
    pub pins: Option<Vec<Position>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    /// Oldest first.
    past: Vec<Past>,
    epochs_closed: u64,
    objects: BTreeMap<ObjectId, Owned>,
    garbage: Vec<Garbage>,
    /// Oldest first.
    volumes: Vec<Volume>,
    /// Epochs below this number have been in a volume, and stay here once they are back.
    next_to_bind: u64,
}

/// An object that holds a ledger of some consecutive epochs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Volume {
    pub extent: Extent,
    /// Where its first epoch starts.
    pub start: Point,
    /// The first and last epochs' numbers, and the times until which they were the latest.
    numbers: (u64, u64),
    until: (Timestamp, Timestamp),
    needed_bytes: u64,
}

impl Volume {
    /// Whether it is an earlier head's whole ledger, which lies at that head's end.
    pub fn is_carried(&self) -> bool {
        self.extent.offset > 0
    }

    /// Whether all its epochs came before the one of this number.
    pub fn precedes(&self, number: u64) -> bool {
        self.numbers.1 < number
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Past {
    number: u64,
    epoch: Epoch,
    /// Where it stopped being the latest: its own end, or the next one's start if that is later.
    until: Point,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Owned {
    bytes: u64,
    /// The numbers of the first and last closed epochs that used it.
    epochs: Option<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Garbage {
    object: ObjectId,
    bytes: u64,
    after: Timestamp,
}

impl Format for Ledger {
    const NAME: &'static str = "ledger";
    const MAGIC: [u8; 4] = *b"TWlg";
    const VERSION: u16 = 1;
}

impl Ledger {
    pub fn memory_bytes(&self) -> usize {
        let chunks: usize = self.past.iter().map(|past| past.epoch.log.len() + 2).sum();
        (chunks + self.objects.len() + self.garbage.len() + self.volumes.len()) * 96
    }
}

impl Retention {
    /// What was committed by this time is outside the window.
    pub fn cutoff(&self) -> Timestamp {
        Timestamp(self.now.0.saturating_sub(self.history_ms))
    }
}

impl Past {
    fn is_pinned(&self, pins: &[Position]) -> bool {
        let end = self.epoch.end();
        // A restore's own position needs nothing of what it has discarded, unless the next epoch starts only after it.
        let is_in_next = self.until.position == end.position;
        let last = self.epoch.before_restore(end.position).filter(|_| is_in_next).unwrap_or(end);
        pins.iter().any(|pin| (self.epoch.start.position..=last.position).contains(pin))
    }
}

impl Ledger {
    /// The ledger of a copy, which owns just what its first head uses.
    pub fn inherited(epoch: &Epoch, snapshot: &Manifest, signposts: Option<Signposts>) -> Self {
        let mut ledger = Self::default();
        ledger.own_signposts(signposts);
        snapshot.own_packs().for_each(|pack| ledger.own(pack.id, pack.length));
        epoch.extents().for_each(|extent| ledger.own(extent.object, extent.range().end));
        ledger
    }

    /// Makes an [inherited](Self::inherited) ledger stand in for the damaged one at `extent`, of a head that ends at `end`
    /// and needs `stored_bytes`. Any of its objects may serve any of the epochs that are hidden.
    #[must_use]
    pub fn carrying(mut self, extent: Extent, end: Point, stored_bytes: u64) -> Self {
        let (numbers, until) = ((0, FIRST_AFTER_CARRIED - 1), (end.timestamp, end.timestamp));
        self.own(extent.object, extent.range().end);
        self.objects.values_mut().for_each(|owned| owned.epochs = Some(numbers));
        let needed_bytes = stored_bytes.saturating_sub(self.needed_bytes());
        let volumes = vec![Volume { extent, start: Point::default(), numbers, until, needed_bytes }];
        Self { volumes, epochs_closed: FIRST_AFTER_CARRIED, ..self }
    }

    pub fn carried(&self) -> Option<Volume> {
        self.volumes.first().copied().filter(Volume::is_carried)
    }

    /// Gives a carried ledger that has been read after all the numbers that its place as a volume has. Its own volumes
    /// must be unbound.
    pub fn renumber(&mut self) {
        let closed = std::mem::replace(&mut self.epochs_closed, FIRST_AFTER_CARRIED);
        let shift = |number: &mut u64| *number = (*number + FIRST_AFTER_CARRIED).saturating_sub(closed);
        self.past.iter_mut().for_each(|past| shift(&mut past.number));
        for (first, last) in self.objects.values_mut().flat_map(|owned| &mut owned.epochs) {
            shift(first);
            shift(last);
        }
    }

    /// The latest epoch outside the volumes whose start passes a test, with its number.
    pub fn latest(&self, test: impl Fn(&Point) -> bool) -> Option<(u64, &Epoch)> {
        self.past.iter().rfind(|past| test(&past.epoch.start)).map(|past| (past.number, &past.epoch))
    }

    pub fn epochs(&self) -> impl DoubleEndedIterator<Item = &Epoch> {
        self.past.iter().map(|past| &past.epoch)
    }

    pub fn volumes(&self) -> &[Volume] {
        &self.volumes
    }

    /// Moves the latest epochs to a new volume, if they have `entries_min` chunks and snapshots and none is near its
    /// end. `used` are the head's objects. Gives the object to upload.
    pub fn bind(
        &mut self,
        id: ObjectId,
        entries_min: usize,
        used: &BTreeSet<ObjectId>,
        floor: Position,
        retention: &Retention,
    ) -> Option<Bytes> {
        let stays = |Past { number, epoch, .. }: &Past| {
            *number < self.next_to_bind
                || epoch.start.position < floor
                || epoch.start.timestamp <= retention.cutoff()
        };
        let from = self.past.iter().rposition(stays).map_or(0, |last| last + 1);
        let (first, last) = (self.past.get(from)?, self.past.last()?);
        if self.past[from..].iter().map(|past| past.epoch.log.len() + 1).sum::<usize>() < entries_min {
            return None;
        }
        let (start, numbers) = (first.epoch.start, (first.number, last.number));
        let until = (first.until.timestamp, last.until.timestamp);
        // A carried ledger may hold the start of any object's story.
        let are_told = self.carried().is_none();
        let ends_here = |id: &ObjectId, owned: &mut Owned| {
            are_told && !used.contains(id) && owned.epochs.is_some_and(|(_, last)| last >= numbers.0)
        };
        let objects = self.objects.extract_if(.., ends_here).collect();
        let contents = Self { past: self.past.split_off(from), objects, ..Self::default() };
        let (extent, sealed) = Extent::seal(contents.encode(), id, 0);
        self.volumes.push(Volume { extent, start, numbers, until, needed_bytes: contents.needed_bytes() });
        self.own(id, extent.length.into());
        self.next_to_bind = self.epochs_closed;
        Some(sealed)
    }

    /// Takes back the volumes from this one on, whose contents these are.
    pub fn unbind(&mut self, from: usize, contents: &[Arc<Self>]) {
        self.volumes.drain(from..from + contents.len());
        for volume in contents {
            self.past.extend(volume.past.iter().cloned());
            for (&id, told) in &volume.objects {
                let owned = self.objects.entry(id).or_insert(*told);
                owned.bytes = owned.bytes.max(told.bytes);
                let uses = owned.epochs.into_iter().chain(told.epochs);
                owned.epochs = uses.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
            }
            self.garbage.extend(&volume.garbage);
        }
        self.past.sort_by_key(|past| past.number);
    }

    /// Whether holding one of these positions may hold any of the oldest volume.
    pub fn holds_oldest_volume(&self, current: &Epoch, positions: &[Position]) -> bool {
        let Some(volume) = self.volumes.first() else { return false };
        // Epochs overlap, but none of its own ends after a later one does. An earlier one may use its objects.
        let later = self.past.iter().find(|past| past.number > volume.numbers.1);
        let end = later.map_or(current, |past| &past.epoch).end().position;
        positions.iter().any(|&held| held <= end)
    }

    /// Drops the oldest volume unread, if all of it has expired and nothing can hold any of it. Its objects become strays.
    pub fn drop_oldest_volume(&mut self, current: &Epoch, retention: &Retention) -> bool {
        let (Some(volume), Some(pins)) = (self.volumes.first(), &retention.pins) else { return false };
        let is_free = volume.until.1 <= retention.cutoff()
            && !self.holds_oldest_volume(current, pins)
            && !self.holds_oldest_volume(current, retention.hold.as_slice());
        if is_free {
            self.volumes.remove(0);
        }
        is_free
    }

    /// Lets epochs that have been unbound early go into a volume again.
    pub fn rebind(&mut self) {
        assert!(self.volumes.iter().all(Volume::is_carried));
        self.next_to_bind = 0;
    }

    pub fn own(&mut self, object: ObjectId, bytes: u64) {
        self.objects.entry(object).or_insert(Owned { bytes, epochs: None }).bytes = bytes;
    }

    pub fn bytes_of(&self, object: ObjectId) -> Option<u64> {
        Some(self.objects.get(&object)?.bytes)
    }

    /// Gives their object, unless it is an ancestor's.
    pub fn own_signposts(&mut self, signposts: Option<Signposts>) -> Option<ObjectId> {
        let own = signposts.filter(|signposts| signposts.owner.is_none())?;
        self.own(signposts::object(&own), signposts::object_bytes(&own));
        Some(signposts::object(&own))
    }

    /// Gives its object, unless it has none or that is an ancestor's.
    pub fn own_hot_set(&mut self, hot_set: Option<&HotSet>) -> Option<ObjectId> {
        let own = hot_set?.pages.filter(|object| object.owner.is_none())?;
        self.own(own.into(), own.length.into());
        Some(own.into())
    }

    /// Volumes must be unbound.
    pub fn needs(&self, object: ObjectId) -> bool {
        assert!(self.volumes.is_empty());
        self.objects.contains_key(&object)
    }

    /// Whether the object is needed, or is garbage whose time is the ledger's to say. Volumes must be unbound.
    pub fn knows(&self, object: ObjectId) -> bool {
        self.needs(object) || self.garbage.iter().any(|garbage| garbage.object == object)
    }

    /// Volumes must be unbound, here and in the next three.
    pub fn needed(&self) -> impl Iterator<Item = ObjectId> {
        self.objects.keys().copied()
    }

    /// The epochs that only pins keep, and those that lead up to the present with none missing.
    fn pinned_and_unbroken(&self) -> (&[Past], &[Past]) {
        let numbers = (0..self.epochs_closed).rev();
        let unbroken = self.past.iter().rev().zip(numbers).filter(|(past, number)| past.number == *number);
        self.past.split_at(self.past.len() - unbroken.count())
    }

    /// Where the history starts, unless that is in the present epoch.
    pub fn unbroken_from(&self) -> Option<Position> {
        self.pinned_and_unbroken().1.first().map(|past| past.epoch.start.position)
    }

    /// Of two ledgers of one database, the one that keeps the oldest epoch that the other lacks gives less.
    pub fn expired(&self) -> Vec<u64> {
        let (pinned, unbroken) = self.pinned_and_unbroken();
        pinned.iter().map(|past| past.number).chain([self.epochs_closed - unbroken.len() as u64]).collect()
    }

    /// The first epoch that can use all these objects, if it owns them all.
    pub fn first_using<'a>(&'a self, objects: &BTreeSet<ObjectId>, current: &'a Epoch) -> Option<&'a Epoch> {
        let first_use = |id| Some(self.objects.get(id)?.epochs.map_or(u64::MAX, |(first, _)| first));
        let number = objects.iter().try_fold(0, |number, id| Some(first_use(id)?.max(number)))?;
        let past = self.past.iter().find(|past| past.number >= number);
        Some(past.map_or(current, |past| &past.epoch))
    }

    pub fn needed_bytes(&self) -> u64 {
        self.objects
            .values()
            .map(|owned| owned.bytes)
            .chain(self.volumes.iter().map(|volume| volume.needed_bytes))
            .sum()
    }

    /// Makes an epoch history. `packs` are its snapshot's own.
    pub fn close(&mut self, epoch: Epoch, packs: impl Iterator<Item = ObjectId>, until: Point) {
        let number = self.epochs_closed;
        for object in packs.chain(epoch.extents().map(|extent| extent.object)) {
            let owned = self.objects.get_mut(&object).expect("an epoch's objects are owned");
            owned.epochs = Some((owned.epochs.map_or(number, |(first, _)| first), number));
        }
        self.past.push(Past { number, epoch, until });
        self.epochs_closed += 1;
    }

    /// Raises the floor as far as is allowed, and drops the epochs that nothing needs then.
    ///
    /// The catalog refuses the head if a pin that `retention` doesn't list is below the new floor. A late pin *at*
    /// the floor is accepted, and its holder may be reading the previous head. So if this head closes an epoch, that
    /// epoch stays while it ends at the floor, though the next one has the same position.
    pub fn expire(
        &mut self,
        current: &Epoch,
        floor: Position,
        just_closed: bool,
        retention: &Retention,
    ) -> Position {
        let Some(pins) = &retention.pins else { return floor };
        let cutoff = retention.cutoff();
        assert!(
            self.volumes.iter().all(|volume| volume.start.timestamp > cutoff),
            "what may expire is unbound first"
        );
        let epochs = self.epochs().chain([current]);
        let points =
            epochs.flat_map(|epoch| [epoch.start].into_iter().chain(epoch.log.iter().map(|chunk| chunk.0)));
        let expired = points.filter(|point| point.timestamp <= cutoff).map(|point| point.position).max();
        let floor = expired
            .map_or(floor, |expired| retention.hold.map_or(expired, |hold| hold.min(expired)))
            .max(floor);
        let newest = just_closed.then(|| self.epochs_closed - 1);
        self.past.retain(|past| {
            past.until.position > floor
                || past.is_pinned(pins)
                || Some(past.number) == newest && past.epoch.end().position >= floor
        });
        floor
    }

    /// Lists as garbage every object that neither the head nor a kept epoch uses.
    pub fn discard_unused(&mut self, used: &BTreeSet<ObjectId>, after: Timestamp) {
        let (past, volumes) = (&self.past, &self.volumes);
        let bound: BTreeSet<_> = volumes.iter().map(|volume| volume.extent.object).collect();
        let in_history = |(first, last)| {
            past.get(past.partition_point(|past| past.number < first)).is_some_and(|past| past.number <= last)
                || volumes
                    .get(volumes.partition_point(|volume| volume.numbers.1 < first))
                    .is_some_and(|volume| volume.numbers.0 <= last)
        };
        let unused = self.objects.extract_if(.., |id, owned| {
            !used.contains(id) && !bound.contains(id) && !owned.epochs.is_some_and(in_history)
        });
        self.garbage.extend(unused.map(|(object, owned)| Garbage { object, bytes: owned.bytes, after }));
    }

    /// The garbage whose grace ended after `since` and by `now`.
    pub fn deletable(&self, since: Timestamp, now: Timestamp) -> Vec<ObjectId> {
        let ripe = self.garbage.iter().filter(|garbage| since < garbage.after && garbage.after <= now);
        ripe.map(|garbage| garbage.object).collect()
    }

    /// Has all garbage wait until this time. That of a carried ledger has been passed over by the deletions since.
    pub fn defer_garbage(&mut self, until: Timestamp) {
        self.garbage.iter_mut().for_each(|garbage| garbage.after = garbage.after.max(until));
    }

    pub fn forget_deleted(&mut self, through: Timestamp) {
        self.garbage.retain(|garbage| garbage.after > through);
    }

    /// When the first and the last unpinned epochs expire.
    pub fn expiries(&self, retention: &Retention) -> Option<(Timestamp, Timestamp)> {
        let pins = retention.pins.as_deref().unwrap_or_default();
        let times = self.past.iter().filter(|past| !past.is_pinned(pins));
        let bound = self.volumes.iter().flat_map(|volume| [volume.until.0, volume.until.1]);
        let times = times.map(|past| past.until.timestamp).chain(bound);
        let times = times.map(|until| Timestamp(until.0.saturating_add(retention.history_ms)));
        times.clone().min().zip(times.max())
    }

    /// When an idle database next needs a visit, given its [expiries](Self::expiries), if garbage has been deleted up to
    /// `deleted_through`.
    pub fn due(
        &self,
        expiries: Option<(Timestamp, Timestamp)>,
        deleted_through: Timestamp,
        retention: &Retention,
    ) -> Option<Timestamp> {
        let from_now = |ms: u64| Timestamp(retention.now.0.saturating_add(ms));
        // History expires in at most about four visits, however many epochs it has.
        let expiry = expiries.map(|(first, last)| {
            first.max(last.min(from_now(retention.history_ms / 4))).max(from_now(retention.grace_ms))
        });
        let waiting = self.garbage.iter().filter(|garbage| garbage.after > deleted_through);
        let patience = match waiting.clone().map(|garbage| garbage.bytes).sum() {
            GARBAGE_WORTH_A_VISIT_BYTES.. => 0,
            _ => retention.history_ms,
        };
        let deletion = waiting.map(|garbage| Timestamp(garbage.after.0.saturating_add(patience))).max();
        expiry.into_iter().chain(deletion).min()
    }
}

#[test]
fn a_pin_at_a_restore_holds_the_epoch_that_it_ends_only_if_no_other_has_its_position() {
    let point = |position| Point { position: Position(position), ..Point::default() };
    let object = ObjectId::new(tidewell_core::Generation(0));
    let piece =
        |bytes| (point(5), Extent { owner: None, object, offset: 0, length: Extent::sealed_length(bytes) });
    let pointer = crate::Pointer::Restore(Position(2)).encode();
    let closed = Epoch { start: point(1), snapshot: None, log: vec![piece(&[]), piece(&pointer)] };
    // A large transaction that gets past damage starts the next epoch, and the restore before it has none.
    for (next, kept) in [(5, 0), (6, 1)] {
        let mut ledger = Ledger::default();
        ledger.own(object, 100);
        ledger.close(closed.clone(), std::iter::empty(), point(next));
        let pins = Some(vec![Position(5)]);
        let retention = Retention { now: Timestamp(1), history_ms: 0, grace_ms: 0, hold: None, pins };
        ledger.expire(&Epoch { start: point(next), ..Epoch::default() }, Position(0), false, &retention);
        assert_eq!(ledger.epochs().count(), kept);
    }
}
