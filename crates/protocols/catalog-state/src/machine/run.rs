//! Sorts the ops and the commands.

use tidewell_core::{Format, Timestamp};
use tidewell_wire::catalog::{Applied, Command};
use tidewell_wire::row::PinPurpose;

use crate::machine::Machine;
use crate::op::{Op, Outcome};
use crate::verdict::{Verdict, require};
use crate::version::is_0_3;
use crate::{TableMut, audit, crashes, identity, keys, ledger, migrations, quota, read};

/// Applies one op. `now` is the leader's clock when it proposed the op, so that every member uses the same.
pub fn apply(table: &mut impl TableMut, now: Timestamp, op: Op) -> Outcome {
    let mut machine = Machine::new(table, now);
    let verdict = machine.run(op);
    machine.renew_allowances();
    Outcome { applied: Applied { verdict, row: machine.row }, rows: machine.rows, node: machine.node }
}

impl<T: TableMut> Machine<'_, T> {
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
            Op::RenewAllowances(team) => self.go_on_renewing(&team),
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
                ledger::count_sizes(self.table);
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
            Command::CountSent { run, number, sent } => {
                self.count_used(run, number, sent.into_iter().map(Into::into).collect())
            }
            Command::CountUsed { run, number, used } => self.count_used(run, number, used),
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
}
