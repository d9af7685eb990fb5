//! What Raft replicates, and the one path by which every change reaches the table.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewell_core::{
    ClusterId, DatabaseId, DiskId, Format, Generation, NodeName, SegmentId, Term, Timestamp,
};
use tidewell_wire::catalog::{Applied, Command, Refusal};
use tidewell_wire::fleet::NodeInfo;
use tidewell_wire::log::BlindEnd;
use tidewell_wire::row::{PinPurpose, Process, Row, Segment, Unsettled};
use tidewell_wire::version::ClusterVersion;

use crate::archive::{Archiving, LongQueue};
use crate::version::is_0_3;
use crate::{
    Backup, Entry, TableMut, audit, crashes, entry, identity, keys, ledger, migrations, quota, read,
};

/// A node's command, or one of the leader's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    Command(Command),
    /// Gives a row that needs a page server this one, if its generation is still `generation`.
    Assign {
        database: DatabaseId,
        generation: Generation,
        page_server: NodeName,
    },
    /// Ends a deletion that had to wait until `sealed` could take no more commits.
    Bury {
        database: DatabaseId,
        sealed: SegmentId,
    },
    /// `holder` has synced all of a closed segment that isn't uploaded.
    Copied {
        database: DatabaseId,
        segment: SegmentId,
        holder: Process,
    },
    /// Also deletes a row whose time in the trash is up, trashes one that has expired, and ends a halt.
    ExpirePins {
        database: DatabaseId,
    },
    /// Every node that had the database as of the row's `version` has dropped it from its caches.
    Evicted {
        database: DatabaseId,
        version: u64,
    },
    /// Records the leader's view of a node, for the next leader to start from.
    Node {
        info: NodeInfo,
        alive: bool,
    },
    /// Records how far the backup reaches. The first one founds the catalog, once the store holds its marker.
    BackedUp(Backup),
    /// Adds keys and values from a backup, to a catalog that isn't founded yet.
    Load(Vec<(Vec<u8>, Vec<u8>)>),
    /// Gives the cluster its id, unless it has one.
    Identify(ClusterId),
    /// Unfounds a catalog that is still in `era`, and removes some of an unfounded one's keys.
    Clear {
        era: Option<u64>,
    },
    /// From now on, a database counts against its team's quota for its size, if that is more than it stores.
    CountSizes,
    /// Gives a database that a rebuild found without a name the name, team and settings of its `Create`.
    Christen(Box<Row>),
    /// Raises each part of the cluster's version that is lower.
    RaiseVersion(ClusterVersion),
    /// A `BackedUp` that also records the last changes that the backup must hold.
    Saved(Backup, crate::backup::Musts),
    /// A log disk has synced this stamp.
    Stamp {
        disk: DiskId,
        stamp: Timestamp,
    },
    /// A restarted catalog may have forgotten changes to the nodes, and to the rows whose segments it has sealed. Each
    /// passes any version and generation that a node can have heard of, and rolls over to its segment, if it has one.
    Fenced(Vec<(DatabaseId, Option<Segment>)>),
    /// Blind take-overs of an earlier release, which kept their ends on the computes' disks.
    BlindEnds(Vec<(DatabaseId, SegmentId, BlindEnd)>),
    /// Notes the time of an eviction in the row.
    Evicting(DatabaseId),
    /// The store has taken some old hours of usage, or has erased them.
    UsageMoved(crate::hours::Moved),
    /// Lets the take-over of this open segment do without a member that has been given up.
    GiveUp {
        database: DatabaseId,
        segment: SegmentId,
        node: NodeName,
    },
    /// Records which secrets the keys from before version 8 may rest on, unless that is known.
    FirstSecrets(Vec<tidewell_wire::signed::Fingerprint>),
    /// Drops the hours of usage that an earlier release left of an erased database.
    ForgetUsage(DatabaseId),
    /// Uses up the term of a wake that was never recorded, so that log nodes can forget its segment.
    EndWake(DatabaseId, Term),
    /// The leader has stored or deleted pieces of the audit log.
    Archive(LongQueue, Archiving),
    /// As `Fenced`, and marks the rows that must wait for silent log nodes.
    FencedInPart(Vec<(DatabaseId, Option<Segment>)>, Vec<(DatabaseId, Unsettled)>),
    /// Fences such a row at last, or else renews its mark.
    Settle(DatabaseId, Box<Result<Option<Segment>, Unsettled>>),
    /// Records the death of a log node whose drain had ended.
    Left(NodeInfo),
    /// It may already be this late, so a deletion's time in the trash counts from no sooner.
    TrashFrom(Timestamp),
    /// As `GiveUp`, for both of the members beside an anchor.
    GiveUpTwo {
        database: DatabaseId,
        segment: SegmentId,
        nodes: [NodeName; 2],
    },
    /// Takes the next step towards the promise of two zones.
    Zones(crate::zones::Step),
    /// The backup has this [arrival](read::arrival) of a log node, which may now take work.
    Admit(NodeName, u64),
    House(DatabaseId, crate::Housing),
}

impl From<Command> for Op {
    fn from(command: Command) -> Self {
        Self::Command(command)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    pub applied: Applied,
    pub rows: Vec<RowChange>,
    /// The node whose record changed.
    pub node: Option<crate::NodeRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RowChange {
    pub before: Option<Entry>,
    pub after: Option<Entry>,
}

pub(crate) type Verdict = Result<(), Refusal>;

pub(crate) fn require(condition: bool) -> Verdict {
    if condition { Ok(()) } else { Err(Refusal::Superseded) }
}

/// Applies one op. `now` is the leader's clock when it proposed the op, so that every member uses the same.
pub fn apply(table: &mut impl TableMut, now: Timestamp, op: Op) -> Outcome {
    let mut machine = Machine::new(table, now);
    let verdict = machine.run(op);
    machine.renew_allowances();
    Outcome { applied: Applied { verdict, row: machine.row }, rows: machine.rows, node: machine.node }
}

/// One op in progress.
pub(crate) struct Machine<'a, T> {
    pub table: &'a mut T,
    pub now: Timestamp,
    /// The row to answer with.
    pub row: Option<Row>,
    rows: Vec<RowChange>,
    pub node: Option<crate::NodeRecord>,
    /// The row that it creates, if that [inherits a migration's script](migrations::inherits_script).
    pub inherits_script: Option<DatabaseId>,
    /// The teams whose rows' allowances it has yet to renew.
    pub stale_teams: BTreeSet<String>,
}

impl<'a, T: TableMut> Machine<'a, T> {
    pub fn new(table: &'a mut T, now: Timestamp) -> Self {
        Self {
            table,
            now,
            row: None,
            rows: Vec::new(),
            node: None,
            inherits_script: None,
            stale_teams: BTreeSet::new(),
        }
    }

    fn run(&mut self, op: Op) -> Verdict {
        match op {
            Op::Command(command) => self.command(command),
            Op::Assign { database, generation, page_server } => self.edit(database, |machine, entry| {
                require(entry.row.generation == generation)?;
                entry.row.page_server = None;
                if entry.needs_page_server(machine.now) {
                    entry.serve_pages_from(page_server);
                }
                Ok(())
            }),
            Op::Bury { database, sealed } => self.edit(database, |machine, entry| {
                let was_deleted = entry.row.deleted;
                entry.bury_after(sealed)?;
                if !was_deleted {
                    machine.have_trimmed(entry);
                }
                machine.drop_spent_pins(entry);
                Ok(())
            }),
            Op::Fenced(fenced) => self.fence(fenced, Vec::new()),
            Op::FencedInPart(fenced, unsettled) => self.fence(fenced, unsettled),
            Op::Settle(database, ruling) => self.settle_segments(database, *ruling),
            Op::GiveUp { database, segment, node } => self.give_up(database, segment, node, None),
            Op::GiveUpTwo { database, segment, nodes: [one, other] } => {
                self.give_up(database, segment, one, Some(other))
            }
            Op::Zones(step) => crate::zones::take(self.table, step),
            Op::Copied { database, segment, holder } => {
                self.edit(database, |_, entry| entry.add_copy(segment, holder))
            }
            Op::ExpirePins { database }
                if read::trashed(self.table, database).is_some_and(|it| it.until <= self.now) =>
            {
                self.expire_trash(database)
            }
            Op::ExpirePins { database } => self.lapse(database),
            Op::Evicted { database, version } => self.edit(database, |_, entry| {
                require(entry.row.version == version && !entry.is_awake())?;
                entry.visited.clear();
                Ok(())
            }),
            Op::Evicting(database) => self.edit(database, |machine, entry| {
                entry.note_eviction(machine.now);
                Ok(())
            }),
            Op::House(database, housing) => self.edit(database, |_, entry| entry.house(housing)),
            Op::Node { info, alive } => {
                self.record_node(info, alive);
                Ok(())
            }
            Op::TrashFrom(time) => {
                crate::trash::count_from(self.table, time);
                Ok(())
            }
            Op::Left(info) => {
                self.record_leaving(info);
                Ok(())
            }
            Op::Admit(node, arrival) => self.admit(&node, arrival),
            Op::Stamp { disk, stamp } => {
                crate::stamps::record(self.table, disk, stamp);
                Ok(())
            }
            Op::BlindEnds(ends) => {
                for (database, segment, end) in ends {
                    crate::ends::note_late(self.table, database, segment, end);
                }
                Ok(())
            }
            Op::CountSizes => {
                require(read::backup(self.table).is_some())?;
                quota::count_sizes(self.table);
                Ok(())
            }
            Op::BackedUp(backup) => {
                require(read::backup(self.table).is_none_or(|old| old.through < backup.through))?;
                self.table.put(keys::BACKUP, &backup.encode());
                Ok(())
            }
            Op::Saved(backup, musts) => {
                self.run(Op::BackedUp(backup)).map(|()| self.table.put(keys::MUSTS, &musts.encode()))
            }
            Op::Load(pairs) => {
                require(read::backup(self.table).is_none())?;
                pairs.iter().for_each(|(key, value)| self.table.put(key, value));
                Ok(())
            }
            Op::Christen(row) => self.christen_untouched(*row),
            Op::RaiseVersion(to) => {
                require(read::backup(self.table).is_some())?;
                crate::version::raise(self.table, to);
                Ok(())
            }
            Op::UsageMoved(moved) => crate::hours::record_move(self.table, moved),
            Op::FirstSecrets(secrets) => crate::secrets::note_first(self.table, secrets),
            Op::EndWake(database, term) => self.edit(database, |_, entry| entry.end_wake(term)),
            Op::Archive(queue, change) => queue.apply(self.table, change),
            Op::ForgetUsage(database) => crate::hours::forget_erased(self.table, database),
            Op::Identify(cluster) => identity::identify(self.table, cluster),
            Op::Clear { era } => identity::clear(self.table, era),
        }
    }

    fn command(&mut self, command: Command) -> Verdict {
        match command {
            Command::Guarded { guard, command } => {
                self.require_guard(&guard, &command)?;
                self.command(*command)
            }
            Command::Create { row, branch_of } => self.create(*row, branch_of),
            Command::CreateBranch { row, parent, position, loans } => {
                let branch = row.id;
                self.create(*row, Some((parent, position)))?;
                let created = self.row.take();
                self.borrow_only(branch, loans).map(|()| self.row = created)
            }
            Command::Delete { database } => self.delete(database),
            Command::Trash { database, version } => self.trash(database, version),
            Command::TrashAndEvict { database, version } => self.trash_and_evict(database, version),
            Command::Erase { database, version } => self.erase(database, version),
            Command::Undelete { database, trashed_at, name } => {
                self.undelete(database, trashed_at, name, ledger::readmit_database)
            }
            Command::UndeleteAsNew { database, trashed_at, name } => {
                self.undelete(database, trashed_at, name, ledger::admit_database)
            }
            Command::Audit(entry) => {
                audit::record(self.table, self.now, *entry, None);
                Ok(())
            }
            Command::RecordCall { entry, kind } => {
                audit::record(self.table, self.now, *entry, Some(kind));
                Ok(())
            }
            Command::Intend { database, lasts_ms } => self.intend(database, lasts_ms, None),
            Command::BeginBranch { database, lasts_ms, parent, position, page_server } => {
                self.begin_branch(database, lasts_ms, (parent, position), page_server)
            }
            Command::IntendBranch { database, lasts_ms, parent, position } => {
                self.intend(database, lasts_ms, None)?;
                self.pin_ancestors(database, parent, position)
            }
            Command::NoteAbsentees { database, nodes } => self.note_absentees(database, &nodes),
            Command::RecallAbsentee { node, again_ms } => self.recall_absentee(&node, again_ms),
            Command::Purge { database, generation, again_ms } => self.purge(database, generation, again_ms),
            Command::Configure { database, version, settings } => {
                self.edit(database, |_, entry| entry.configure(version, settings))
            }
            Command::RevokeTokens { database, epoch } => self.edit(database, |_, entry| {
                entry.row.token_epoch = entry.row.token_epoch.max(epoch.saturating_add(1));
                Ok(())
            }),
            Command::RaiseTerm { database, term, owner } => {
                self.edit(database, |_, entry| entry.raise_term(term, owner))
            }
            Command::Switch(switch) => self.switch_row(*switch, Vec::new()),
            Command::AnchoredSwitch(switch, anchors) => self.switch_row(*switch, anchors),
            Command::HandOver { suspend, wake, anchors } => self.hand_over(*suspend, *wake, anchors),
            Command::SwapHead { database, generation, replaces, head, premises } => {
                self.edit(database, |machine, entry| {
                    let head = machine.recheck(entry, head, &premises)?;
                    machine.swap_head(entry, generation, replaces, head, &premises.positions)
                })
            }
            Command::SwapHeadUnchecked { database, generation, replaces, head, kept } => self
                .edit(database, |machine, entry| machine.swap_head(entry, generation, replaces, head, &kept)),
            Command::AddReplica { database, version, replica, page_server } => self
                .edit(database, |machine, entry| machine.add_replica(entry, version, replica, page_server)),
            Command::RemoveReplica { database, claim, usage } => self.edit(database, |_, entry| {
                entry.remove_replica(claim, usage);
                Ok(())
            }),
            Command::Meter { database, claim, usage } => {
                self.edit(database, |_, entry| entry.meter(claim, usage))
            }
            Command::Reserve { database, term, page_count } => self.edit(database, |machine, entry| {
                let granted = entry.reserved_page_count;
                quota::reserve(machine.table, entry, term, page_count)?;
                entry.reserved_page_count = page_count.max(granted);
                entry.row.extras.overdraft = None;
                Ok(())
            }),
            Command::Overdraw { database, term, from, page_count } => {
                self.edit(database, |_, entry| quota::overdraw(entry, term, from, page_count))
            }
            Command::ReserveExactly { database, term, page_count } => {
                self.edit(database, |machine, entry| quota::reserve(machine.table, entry, term, page_count))
            }
            Command::GiveBack { database, term, version, page_count } => {
                self.edit(database, |_, entry| quota::give_back(entry, term, version, page_count))
            }
            Command::Settle { database, term, version, page_count } => self.edit(database, |_, entry| {
                quota::give_back(entry, term, version, page_count)?;
                entry.reserved_page_count = page_count;
                Ok(())
            }),
            Command::AcceptRebuild(acceptance) => self.accept_rebuild(acceptance),
            Command::Discount { database } => self.discount(database),
            Command::Crashed { database, crash } => self.edit(database, |machine, entry| {
                crashes::note(machine.table, machine.now, &entry.row, crash)
            }),
            Command::Reinstate { database, since } => self.edit(database, |machine, entry| {
                crashes::reinstate(machine.table, machine.now, &entry.row, since)
            }),
            Command::HandOnLosses { database, .. } => self.edit(database, |_, _| Ok(())),
            Command::Lose { database, version, position } => {
                self.edit(database, |_, entry| entry.lose(version, position))
            }
            Command::AcceptLoss { database, loss } => self.edit(database, |machine, entry| {
                entry.accept_loss(loss)?;
                machine.drop_spent_pins(entry);
                Ok(())
            }),
            Command::NoteKeysOff { database, version, token, is_off } => self.edit(database, |_, entry| {
                require(entry.row.version == version)?;
                let tokens = &mut entry.row.extras.keys_off;
                tokens.retain(|known| *known != token);
                tokens.extend(is_off.then_some(token));
                tokens.drain(..tokens.len().saturating_sub(tidewell_wire::catalog::KEYS_OFF_TOKENS_MAX));
                Ok(())
            }),
            Command::OweMarks { database, version, marks } => self.edit(database, |_, entry| {
                require(entry.row.version == version)?;
                entry.row.extras.owed_marks = marks;
                Ok(())
            }),
            Command::ForgetNamesakes { database, version } => self.forget_namesakes(database, version),
            Command::RaiseFramesFrom { database, history, position } => self.edit(database, |_, entry| {
                require(entry.row.history() == history)?;
                let from = &mut entry.row.extras.frames_from;
                *from = from.filter(|from| from.0 == history).max(Some((history, position)));
                Ok(())
            }),
            Command::ChangeStops { database, history, change } => self.edit(database, |machine, entry| {
                require(entry.row.history() == history)?;
                crate::stops::change(machine.table, machine.now, &mut entry.row, change)
            }),
            Command::MoveHome { database, from, to } => {
                self.edit(database, |_, entry| entry.move_home(from, to))
            }
            Command::NoteLostObject { database, generation, applied } => {
                self.edit(database, |_, entry| entry.note_lost_object(generation, applied))
            }
            Command::NoteSuspect { database, suspect, is_cleared } => {
                self.edit(database, |_, entry| entry.note_suspect(suspect, is_cleared))
            }
            Command::NoteCopier { database, node } => self.edit(database, |_, entry| entry.note_copier(node)),
            Command::Pin(pin) => self.edit(pin.database, |machine, entry| machine.pin(entry, pin)),
            Command::Unpin { database, pin } => self.edit(database, |machine, entry| {
                machine.unpin(entry, pin);
                // Before version 8, a restore was noted only as its gateway let go of its own pin.
                if !is_0_3(machine.table)
                    && read::pins(machine.table, database)
                        .iter()
                        .any(|pin| matches!(pin.purpose, PinPurpose::Restore { .. }))
                {
                    migrations::note_newcomer(machine.table, &entry.row, false);
                }
                Ok(())
            }),
            Command::BorrowOnly { branch, loans } => self.borrow_only(branch, loans),
            Command::Trimmed { database, generation, changes, stored_bytes } => {
                self.trimmed(database, generation, changes, stored_bytes)
            }
            Command::Drain { node, seen, draining } => self.drain(&node, seen, draining),
            Command::Retire { node, disk } => self.edit_node(&node, |record| record.retire(disk)),
            Command::Rename { database, version, name } => self.rename_once(database, version, name),
            Command::ChangeKeyring { team, change } => {
                crate::keyring::change(self.table, self.now, &team, change)
            }
            Command::ChangeMigration { team, change } => migrations::change(self.table, &team, *change),
            Command::SetExpiry { database, version, at } => {
                self.edit(database, |_, entry| entry.set_expiry(version, at))
            }
            Command::SetTerms { team, version, terms } => self.set_terms(&team, version, *terms),
            Command::Allot { database } => self.edit(database, |_, _| Ok(())),
            Command::CountSent { run, number, sent } => self.count_sent(run, number, sent),
            Command::DeleteTeam { name } => ledger::delete_team(self.table, &name),
            Command::CreateTeam { name, id, quota } => ledger::create_team(self.table, name, id, quota),
            Command::ConfigureTeam { name, quota_version, quota } => {
                ledger::edit_team(self.table, &name, |team| {
                    if team.quota_version == quota_version {
                        (team.quota, team.quota_version) = (quota, quota_version + 1);
                    }
                    require(team.quota == quota)
                })
            }
            Command::RevokeTeamTokens { name, epoch } => ledger::edit_team(self.table, &name, |team| {
                team.token_epoch = team.token_epoch.max(epoch.saturating_add(1));
                Ok(())
            }),
        }
    }

    /// Changes a row, unless `change` refuses. `change` may write to the table only once it can't refuse.
    pub fn edit(&mut self, id: DatabaseId, change: impl FnOnce(&mut Self, &mut Entry) -> Verdict) -> Verdict {
        let before = read::entry(self.table, id).ok_or(Refusal::NotFound)?;
        let mut entry = before.clone();
        let verdict = change(self, &mut entry)
            .and_then(|()| entry.require_settled_since(&before))
            .and_then(|()| crate::terms::require_same_lineage(self.table, &before.row, &entry.row));
        if verdict.is_ok() {
            entry.tidy(self.now);
            if entry.row.extras.rewind != before.row.extras.rewind && is_0_3(self.table) {
                entry.row.extras.had_replicas = entry.replica_left > 0;
                crate::stops::outlast_rewind(self.table, &before.row, &entry.row);
            }
            if !entry.is_awake() {
                self.finish_renaming(&mut entry);
            }
            quota::release(self.table, &before, &mut entry);
            crate::budgets::stamp(self.table, self.now, &before.row, &mut entry);
        }
        if verdict.is_err() || entry == before {
            self.row = Some(before.row);
        } else {
            entry.row.version += u64::from(entry.row != before.row);
            self.save(Some(before), Some(entry));
        }
        verdict
    }

    pub fn save(&mut self, before: Option<Entry>, mut after: Option<Entry>) {
        if let Some(after) = &mut after {
            crate::namesakes::note(self.table, before.as_ref(), after);
            crate::names::note_renaming(self.table, self.now, before.as_ref(), after);
            crate::changes::number(self.table, self.now, before.as_ref(), after);
        }
        entry::store(self.table, before.as_ref(), after.as_ref());
        ledger::account(self.table, self.now, before.as_ref(), after.as_ref());
        self.keep_tab(before.as_ref(), after.as_ref());
        if let Some(after) = &after {
            let is_rewound = before.as_ref().is_some_and(|it| it.row.history() != after.row.history());
            if after.has_come_to_its_name_since(before.as_ref()) || is_rewound && is_0_3(self.table) {
                migrations::note_newcomer(self.table, &after.row, self.inherits_script == Some(after.row.id));
            }
        }
        self.row = after.as_ref().map(|entry| entry.row.clone());
        self.rows.push(RowChange { before, after });
    }
}
