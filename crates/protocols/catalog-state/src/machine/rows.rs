//! A row's life: creation, terms and segments, heads, replicas and deletion.

use tidewell_core::{
    DatabaseId, Generation, HeadRef, NodeName, ObjectRef, Position, SegmentId, Term, Timestamp,
};
use tidewell_wire::catalog::{Change, Premises, Refusal, Switch};
use tidewell_wire::keyring::DEFAULT_GROUP;
use tidewell_wire::log::BlindEnd;
use tidewell_wire::rebuild::{LEAP, lineage};
use tidewell_wire::row::{Owner, Process, Replica, Row, Segment, Settings, Usage};

use crate::entry::Grave;
use crate::machine::Machine;
use crate::verdict::{Verdict, require};
use crate::version::is_0_3;
use crate::{Entry, TableMut, keyring, ledger, names, read, spent, terms};

/// How soon a head falls due again when its page server's clock is behind the leader's.
const REVISIT_MS: u64 = 2000;

impl<T: TableMut> Machine<'_, T> {
    pub fn create(&mut self, row: Row, branch_of: Option<(DatabaseId, Position)>) -> Verdict {
        let intended = read::entry(self.table, row.id);
        if let Some(existing) = intended.as_ref().filter(|existing| !existing.is_intended()) {
            require(existing.grave.is_none())?;
            self.row = Some(existing.row.clone());
            return Ok(());
        }
        let version = intended.as_ref().map_or(1, |intended| intended.row.version + 1);
        require(spent::admit(self.table, self.now, row.id))?;
        crate::migrations::require_round(self.table, &row)?;
        self.inherits_script = crate::migrations::inherits_script(self.table, &row).then_some(row.id);
        let Row {
            id,
            name,
            team,
            settings,
            page_size,
            page_count,
            head,
            token_epoch,
            extras,
            generation,
            ..
        } = row;
        let mut row = Row { version, team, settings, page_size, page_count, head, ..Row::new(id, name) };
        // A term and a generation are always of one lineage.
        (row.generation, row.term) = (generation, Term(lineage(generation.0) * LEAP));
        terms::allow_for_fences(self.table, &mut row);
        row.extras.group = extras.group.filter(|group| group != DEFAULT_GROUP);
        (row.extras.awaits_upload, row.extras.replaces) = (extras.awaits_upload, extras.replaces);
        (row.extras.parent, row.extras.expires_at) = (extras.parent, extras.expires_at);
        row.extras.made_at = is_0_3(self.table).then_some(self.now);
        row.extras.has_only_muted_copies = crate::version::is_0_4(self.table);
        row.extras.owed_marks = extras.owed_marks;
        crate::budgets::admit(self.table, &mut row, branch_of.is_some())?;
        row.position = row.uploaded();
        row.page_count = row.head.as_ref().map_or(row.page_count, |head| head.page_count);
        let last_page_server = intended.as_ref().and_then(|it| it.last_page_server.clone());
        let mut entry = Entry { last_page_server, ..Entry::new(row) };

        if let Some(old) = extras.resets {
            // The old branch must not go unless the new one can follow. The pins go with its tombstone otherwise.
            let pinned =
                branch_of.map_or(Ok(()), |(parent, position)| self.pin_ancestors(id, parent, position));
            pinned.and_then(|()| self.reset(old, &mut entry)).inspect_err(|_| self.row = None)?;
            self.save(intended, Some(entry));
            return Ok(());
        }
        let admitted = if let Some(awaiting) = extras.replaces {
            self.take_place_of(awaiting, token_epoch, &mut entry)
        } else {
            names::available(self.table, &entry.row, &entry.row.name).and_then(|name| {
                entry.row.name = name;
                keyring::require_group(self.table, &entry.row)?;
                ledger::admit_database(self.table, &entry)
            })
        };
        if admitted.is_err() {
            // The sender will now delete the row's objects, so a late copy of its command must fail too.
            spent::spend(self.table, self.now, id);
            return admitted;
        }
        if let Some((parent, position)) = branch_of {
            self.pin_ancestors(id, parent, position).inspect_err(|_| self.row = None)?;
        }
        self.save(intended, Some(entry));
        Ok(())
    }

    /// Erases a database that awaits an upload, and gives `new` its name, settings and tokens. Those must still be of `epoch`.
    fn take_place_of(&mut self, awaiting: DatabaseId, epoch: u32, new: &mut Entry) -> Verdict {
        let verdict = self.edit(awaiting, |machine, old| {
            old.require_live().and(old.require_untrashed())?;
            if !old.row.extras.awaits_upload
                || old.row.token_epoch != epoch
                || old.is_awake()
                || old.row.position > Position(0)
            {
                return Err(Refusal::Conflict("the database's tokens were revoked during the upload".into()));
            }
            if old.row.settings.limits != new.row.settings.limits {
                return Err(Refusal::Conflict(
                    "the database's blocks or size limit changed during the upload".into(),
                ));
            }
            if let Some(team) = old.row.team.as_ref().and_then(|team| read::team(machine.table, team)) {
                crate::quota::admit(machine.table, &team, new)?;
            }
            if is_0_3(machine.table) {
                machine.succeed(&mut old.row, &mut new.row);
            } else {
                (new.row.name, new.row.settings, new.row.token_epoch) =
                    (old.row.name.clone(), old.row.settings.clone(), epoch);
            }
            old.delete();
            Ok(())
        });
        self.row = None;
        verdict
    }

    pub fn intend(&mut self, id: DatabaseId, lasts_ms: u64, page_server: Option<NodeName>) -> Verdict {
        let before = read::entry(self.table, id);
        require(before.as_ref().is_none_or(Entry::is_intended) && spent::admit(self.table, self.now, id))?;
        let mut entry = Entry::new(Row { version: 1, deleted: true, ..Row::new(id, String::new()) });
        entry.grave = Some(Grave::Intended(Timestamp(self.now.0.saturating_add(lasts_ms))));
        entry.last_page_server = page_server.or_else(|| before.as_ref()?.last_page_server.clone());
        self.save(before, Some(entry));
        Ok(())
    }

    pub fn purge(&mut self, id: DatabaseId, generation: Generation, again_ms: u64) -> Verdict {
        let Some(entry) = read::entry(self.table, id) else {
            // An id that was never spent may be a database that a rebuilt catalog has lost, whose objects must stay.
            if generation == Generation(0) && spent::is_spent(self.table, id) {
                let mut entry = Entry::new(Row::tombstone(id, self.now));
                entry.grave = Some(Grave::Swept(Timestamp(self.now.0.saturating_add(again_ms))));
                self.save(None, Some(entry));
            }
            return Ok(());
        };
        if !entry.row.deleted || entry.row.generation != generation || entry.pinned {
            self.row = Some(entry.row);
            return Err(Refusal::Superseded);
        }
        if !matches!(entry.grave, Some(Grave::Swept(_))) {
            self.unpin_ancestors(id);
            return self.edit(id, |machine, entry| {
                entry.grave = Some(Grave::Swept(Timestamp(machine.now.0.saturating_add(again_ms))));
                (entry.row.head, entry.row.page_server) = (None, None);
                Ok(())
            });
        }
        if entry.row.page_server.is_none() {
            // A copy of the first command.
            self.row = Some(entry.row);
            return Ok(());
        }
        spent::spend(self.table, self.now, id);
        self.save(Some(entry), None);
        Ok(())
    }

    pub fn delete(&mut self, id: DatabaseId) -> Verdict {
        self.edit(id, |machine, entry| {
            if entry.require_live().is_ok() {
                entry.require_unprotected()?;
                if entry.is_trashed() && !entry.pinned {
                    // Or they would count against the quota again, for the few seconds that they last.
                    entry.row.head.iter_mut().for_each(|head| head.stored_bytes = 0);
                }
                entry.delete();
                machine.have_trimmed(entry);
            }
            machine.drop_spent_pins(entry);
            Ok(())
        })
    }

    pub fn give_up(
        &mut self,
        database: DatabaseId,
        segment: SegmentId,
        one: NodeName,
        other: Option<NodeName>,
    ) -> Verdict {
        self.edit(database, |_, entry| {
            require(entry.row.open_segment().is_some_and(|open| open.id == segment))?;
            entry.row.extras.given_up = Some((segment, one));
            entry.row.extras.also_given_up = other.map(|node| (segment, node));
            Ok(())
        })
    }

    pub fn switch_row(
        &mut self,
        Switch { database, term, change }: Switch,
        anchors: Vec<NodeName>,
    ) -> Verdict {
        self.edit(database, |machine, entry| {
            crate::zones::admit(machine.table, &change, &anchors)?;
            machine.switch(entry, term, change)?;
            if !anchors.is_empty() {
                entry.row.extras.anchors = entry.row.open_segment().map(|open| (open.id, anchors));
            }
            Ok(())
        })
    }

    /// Each half keeps its own checks, and the wake's fail unless the suspend has applied.
    pub fn hand_over(&mut self, suspend: Switch, wake: Switch, anchors: Vec<NodeName>) -> Verdict {
        let is_stopped = read::entry(self.table, suspend.database).is_some_and(|entry| entry.is_stopped());
        self.switch_row(suspend, Vec::new()).ok();
        require(!is_stopped)?;
        self.switch_row(wake, anchors)
    }

    fn switch(&mut self, entry: &mut Entry, term: Term, change: Change) -> Verdict {
        entry.require_live()?;
        require(entry.row.term == term)?;
        match change {
            Change::Wake { owner, segment, page_server } => {
                require(entry.row.owner.is_none() && segment.first == entry.row.position.next())?;
                entry.require_untrashed()?;
                entry.require_whole()?;
                ledger::admit_wake(self.table, entry)?;
                terms::begin_next(&mut entry.row);
                entry.row.owner = Some(owner);
                entry.open(segment)?;
                entry.serve_pages_from(page_server);
            }
            Change::Roll { replaces, segment } => entry.roll(replaces, segment)?,
            Change::Rewind { replaces, segment, end } => {
                let members = entry.row.open_segment().into_iter().flat_map(|open| &open.members);
                let nodes = members.map(|member| member.node.clone()).collect();
                entry.roll_blindly(replaces, segment, end)?;
                crate::ends::note(self.table, entry.row.id, replaces, BlindEnd { end, nodes });
            }
            Change::Suspend { replaces, end, page_count, usage } => {
                require(end >= entry.row.uploaded())?;
                entry.close(replaces, end)?;
                entry.meter(entry.row.owner.as_ref().expect("an open segment has an owner").claim, usage)?;
                entry.row.owner = None;
                entry.row.page_count = page_count;
                self.drop_spent_pins(entry);
            }
        }
        Ok(())
    }

    /// Gives the head to record, now that the window or the pins may differ from those that it was made under.
    pub fn recheck(&self, entry: &Entry, mut head: HeadRef, premises: &Premises) -> Result<HeadRef, Refusal> {
        let row = &entry.row;
        let pins = if entry.pinned { read::pins(self.table, row.id) } else { Vec::new() };
        let present = Premises::new(&row.settings, &pins);
        require(premises.history_ms >= present.history_ms || head.floor <= row.floor())?;
        if premises.keep_more_than(&present) {
            head.due = Some(HeadRef::DUE_AT_ONCE);
        }
        Ok(head)
    }

    pub fn swap_head(
        &mut self,
        entry: &mut Entry,
        generation: Generation,
        replaces: Option<ObjectRef>,
        mut head: HeadRef,
        kept: &[Position],
    ) -> Verdict {
        // Any time but zero was still to come by the page server's clock, so it has finished for now.
        if head.due.is_some_and(|due| HeadRef::DUE_AT_ONCE < due && due <= self.now) {
            head.due = Some(Timestamp(self.now.0 + REVISIT_MS));
        }
        let row = &mut entry.row;
        require(row.generation == generation)?;
        if row.head.as_ref() == Some(&head) {
            return Ok(());
        }
        // The page server of a tombstone deletes what the head named when it was buried.
        require(!row.deleted)?;
        require(row.head.as_ref().map(|head| &head.object) == replaces.as_ref())?;
        require(head.floor <= head.position && head.position >= row.uploaded())?;
        require(row.open_segment().is_some() || head.position <= row.position)?;
        if entry.pinned {
            self.require_pins_kept(row.id, head.floor, kept)?;
            entry.held_back = true;
        }
        if head.position >= row.position {
            row.page_count = head.page_count;
        }
        row.head = Some(head);
        self.drop_spent_pins(entry);
        Ok(())
    }

    pub fn add_replica(
        &mut self,
        entry: &mut Entry,
        version: u64,
        replica: Replica,
        page_server: NodeName,
    ) -> Verdict {
        entry.require_live()?;
        if !entry.row.replicas.contains(&replica) {
            entry.require_untrashed()?;
            entry.require_whole()?;
            require(version > entry.replica_left)?;
            ledger::admit_wake(self.table, entry)?;
            // A compute runs one replica of a database, so an earlier registration of its own is a leftover.
            if let Some(old) = entry.row.replicas.iter().find(|old| old.process.node == replica.process.node)
            {
                entry.remove_replica(old.claim, Usage::default());
            }
            entry.note_visit(Some(replica.process.node.clone()));
            entry.row.replicas.push(replica);
            entry.serve_pages_from(page_server);
        }
        Ok(())
    }
}

impl Entry {
    pub(crate) fn require_live(&self) -> Verdict {
        if self.row.deleted || self.deleting { Err(Refusal::NotFound) } else { Ok(()) }
    }

    /// Gives the row a page server, unless it has one.
    pub(crate) fn serve_pages_from(&mut self, node: NodeName) {
        if self.row.page_server.is_none() {
            self.row.generation = self.row.generation.next();
            self.row.page_server = Some(node.clone());
            let left = self.last_page_server.replace(node.clone());
            self.note_visit(left.filter(|left| *left != node));
        }
    }

    /// Has a page server look at the head again. A swap that is under way replaces this mark, and
    /// [`Machine::recheck`] then sets it again.
    pub(crate) fn make_due(&mut self) {
        if let Some(head) = &mut self.row.head {
            head.due = Some(HeadRef::DUE_AT_ONCE);
        }
    }

    pub(crate) fn configure(&mut self, version: u64, settings: Settings) -> Verdict {
        self.require_live()?;
        self.require_untrashed()?;
        if version < self.configured {
            return require(self.row.settings == settings);
        }
        // Even one that changes nothing counts, or an earlier one that is still on its way could follow it.
        self.row.version += 1;
        self.configured = self.row.version;
        if settings.history_ms < self.row.settings.history_ms {
            self.make_due();
        }
        self.row.settings = settings;
        Ok(())
    }

    /// Leaves the term and segments as a rival would that won this wake, and suspended with no commit.
    pub(crate) fn end_wake(&mut self, term: Term) -> Verdict {
        self.require_live()?;
        self.require_whole()?;
        require(self.row.owner.is_none() && self.row.next_term() == term)?;
        terms::begin_next(&mut self.row);
        Ok(())
    }

    pub(crate) fn raise_term(&mut self, term: Term, owner: Owner) -> Verdict {
        self.require_live()?;
        require(self.row.term == term && self.row.open_segment().is_some())?;
        terms::begin_next(&mut self.row);
        self.row.owner = Some(Owner { taking_over: true, ..owner });
        Ok(())
    }

    /// The head may already be past the old segment's end: the new one repeats its tail.
    pub(crate) fn roll(&mut self, replaces: SegmentId, segment: Segment) -> Verdict {
        self.close(replaces, segment.first.previous())?;
        self.open(segment)
    }

    fn open(&mut self, segment: Segment) -> Verdict {
        let row = &mut self.row;
        require(segment.term == row.term && segment.end.is_none() && segment.first == row.position.next())?;
        require(row.segments.iter().all(|old| old.id != segment.id))?;
        let owner = row.owner.as_mut().expect("only an owner opens a segment");
        owner.taking_over = false;
        let left =
            self.last_compute.replace(owner.process.node.clone()).filter(|left| *left != owner.process.node);
        row.segments.push(segment);
        self.note_visit(left);
        Ok(())
    }

    fn close(&mut self, id: SegmentId, end: Position) -> Verdict {
        let segment = self.row.segments.last_mut().ok_or(Refusal::Superseded)?;
        require(segment.id == id && segment.end.is_none() && end.next() >= segment.first)?;
        segment.end = Some(end);
        self.row.position = end;
        Ok(())
    }

    pub(crate) fn add_copy(&mut self, id: SegmentId, holder: Process) -> Verdict {
        let segment = self.row.segments.iter_mut().find(|segment| segment.id == id && segment.end.is_some());
        let copies = &mut segment.ok_or(Refusal::Superseded)?.copies;
        if !copies.contains(&holder) {
            copies.retain(|copy| copy.node != holder.node);
            copies.push(holder);
        }
        Ok(())
    }

    fn has_claim(&self, claim: u64) -> bool {
        self.row.owner.as_ref().is_some_and(|owner| owner.claim == claim)
            || self.row.replicas.iter().any(|replica| replica.claim == claim)
    }

    /// Adds what is new in a claim's running total. A claim that has ended adds nothing, and never comes back.
    pub(crate) fn meter(&mut self, claim: u64, total: Usage) -> Verdict {
        require(self.has_claim(claim))?;
        let known = self.meters.iter().position(|(known, _)| *known == claim);
        let counted = known.map(|at| self.meters.remove(at).1).unwrap_or_default();
        let new = total.with(counted, u64::saturating_sub);
        self.row.usage = self.row.usage.with(new, u64::saturating_add);
        self.meters.push((claim, total.with(counted, u64::max)));
        self.meters.sort_by_key(|(claim, _)| *claim);
        Ok(())
    }

    pub(crate) fn remove_replica(&mut self, claim: u64, usage: Usage) {
        if let Some(at) = self.row.replicas.iter().position(|replica| replica.claim == claim) {
            self.meter(claim, usage).expect("the replica is registered");
            self.row.replicas.remove(at);
            self.replica_left = self.row.version;
        }
    }

    fn delete(&mut self) {
        // A trashed row's name may be another's by now, so this must not take it back while it waits for its seal.
        self.grave.take_if(|grave| !matches!(grave, Grave::Trashed { has_name: false, .. }));
        terms::begin_next(&mut self.row);
        match &mut self.row.owner {
            None => self.bury(),
            Some(owner) => {
                // No writer may take the new term for one that it proposed.
                owner.claim = !owner.claim;
                self.deleting = true;
            }
        }
    }

    pub(crate) fn bury_after(&mut self, sealed: SegmentId) -> Verdict {
        if !self.row.deleted {
            require(self.deleting && self.row.open_segment().is_some_and(|open| open.id == sealed))?;
            self.bury();
        }
        Ok(())
    }

    fn bury(&mut self) {
        (self.deleting, self.grave) = (false, None);
        self.row.deleted = true;
        self.row.owner = None;
        self.row.segments.clear();
        self.row.replicas.clear();
    }

    /// Drops what the row no longer needs, after every change.
    pub(crate) fn tidy(&mut self, now: Timestamp) {
        let uploaded = self.row.uploaded();
        self.row
            .segments
            .retain(|segment| segment.end.is_none_or(|end| end >= segment.first && end > uploaded));
        self.tidy_losses();
        if !self.needs_page_server(now) {
            self.row.page_server = None;
        }
        let is_awake = self.is_awake();
        if let Some(Grave::Trashed { has_name, .. }) = &mut self.grave {
            *has_name &= is_awake;
        }
        let meters = std::mem::take(&mut self.meters);
        self.meters = meters.into_iter().filter(|(claim, _)| self.has_claim(*claim)).collect();
    }
}
