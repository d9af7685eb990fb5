//! Teams' [migrations](tidewell_wire::migrations). A team runs one at a time, and keeps its latest few.
//!
//! Each is stored under a *slot*: `NAME/ROUND/REACH`, or only its name if it was started before the cluster's version 10.

use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_wire::catalog::Refusal;
use tidewell_wire::migrations::{
    Migration, MigrationChange, Newcomers, ReadMigrations, ReadNewcomers, Selection, State,
};
use tidewell_wire::row::Row;

use crate::table::{collect, collect_from, keys_between, load};
use crate::verdict::{Verdict, require};
use crate::version::is_0_3;
use crate::{Table, TableMut, keys, records};

/// For each reach, so that a job with a narrow token pushes out only its own.
const KEPT_MAX: usize = 20;
/// Past this, the reach that has the most gives one up.
const KEPT_IN_ALL_MAX: usize = 3 * KEPT_MAX;
const NEWCOMERS_A_PAGE: usize = 1000;
/// Later commands delete any that are left.
const NEWCOMERS_DELETED_MAX: usize = 4096;

/// What each creation reads, and so is stored apart from the scripts.
#[derive(Default, Serialize, Deserialize)]
struct Overview {
    round: u64,
    /// Slots, the oldest first. Only the last can be running.
    names: Vec<String>,
    running: Option<Selection>,
    newcomers: std::ops::Range<u64>,
}

impl Format for Overview {
    const NAME: &'static str = "overview of a team's migrations";
    const MAGIC: [u8; 4] = *b"TWmo";
    const VERSION: u16 = 1;
}

#[derive(Serialize, Deserialize)]
struct Stored(Migration);

impl Format for Stored {
    const NAME: &'static str = "migration";
    const MAGIC: [u8; 4] = *b"TWmi";
    const VERSION: u16 = 1;
}

fn key_of(team: &Option<String>) -> &str {
    team.as_deref().unwrap_or_default()
}

fn overview(table: &impl Table, team: &str) -> Overview {
    load(table, &keys::migrations(team)).unwrap_or_default()
}

fn name_in(slot: &str) -> &str {
    slot.split_once('/').map_or(slot, |(name, _)| name)
}

fn reach_in(slot: &str) -> &str {
    slot.splitn(3, '/').nth(2).unwrap_or_default()
}

fn migration(table: &impl Table, team: &str, slot: &str) -> Option<Migration> {
    load(table, &keys::migration(team, slot)).map(|Stored(migration)| migration)
}

fn latest(table: &impl Table, team: &str) -> Option<Migration> {
    migration(table, team, overview(table, team).names.last()?)
}

pub fn round(table: &impl Table, team: &Option<String>) -> u64 {
    overview(table, key_of(team)).round
}

pub fn migrations(
    table: &impl Table,
    ReadMigrations { team, name }: &ReadMigrations,
) -> (u64, Vec<Migration>) {
    let Overview { round, names: slots, .. } = overview(table, key_of(team));
    let wanted = slots.iter().filter(|slot| name.as_ref().is_none_or(|name| name == name_in(slot)));
    (round, wanted.filter_map(|slot| migration(table, key_of(team), slot)).collect())
}

pub fn running_migrations(table: &impl Table) -> Vec<(Option<String>, String, u64)> {
    let teams = collect(table, keys::MIGRATING, |key, _| {
        String::from_utf8_lossy(&key[keys::MIGRATING.len()..]).into_owned()
    });
    teams
        .iter()
        .filter_map(|team| latest(table, team))
        .map(|it| (it.selection.team, it.name, it.mark))
        .collect()
}

pub fn newcomers(table: &impl Table, ReadNewcomers { team, from }: &ReadNewcomers) -> Newcomers {
    let Overview { running, newcomers, .. } = overview(table, key_of(team));
    let from = keys::newcomer(key_of(team), Some(newcomers.start.max(*from)));
    let found =
        collect_from(table, &keys::newcomer(key_of(team), None), &from, NEWCOMERS_A_PAGE, |key, id| {
            (u64::from_be_bytes(*key.last_chunk().expect("it ends with a number")), keys::last_id(id))
        });
    let selected = |id| {
        let entry = records::entry(table, id).filter(|entry| entry.name().is_some())?;
        running.as_ref()?.covers(&entry.row).then_some(entry.row)
    };
    Newcomers {
        page: found.into_iter().map(|(number, id)| (number, selected(id))).collect(),
        end: newcomers.end,
    }
}

/// Has a running migration visit the database, even if it has passed its name. Unless the database
/// [inherits the script](inherits_script), the migration can't end before that.
pub(crate) fn note_newcomer(table: &mut impl TableMut, row: &Row, inherits_script: bool) {
    let team = key_of(&row.team);
    let mut overview = overview(table, team);
    if overview.running.as_ref().is_some_and(|selection| selection.covers(row)) {
        table.put(&keys::newcomer(team, Some(overview.newcomers.end)), &row.id.0.to_be_bytes());
        overview.newcomers.end += 1;
        table.put(&keys::migrations(team), &overview.encode());
        if !inherits_script && is_0_3(table) {
            table.put(&keys::round_owed(team), &[]);
        }
    }
}

/// Whether a row that is being created has the script if this round turns out to be the last. That holds for a branch of
/// a selected database's present, since it began in this round.
pub(crate) fn inherits_script(table: &impl Table, new: &Row) -> bool {
    let (Some(_), Some((parent, _))) = (new.extras.round, new.extras.parent) else { return false };
    overview(table, key_of(&new.team)).running.is_some_and(|selection| {
        records::entry(table, parent).is_some_and(|it| it.name().is_some() && selection.covers(&it.row))
    })
}

pub(crate) fn require_round(table: &impl Table, new: &Row) -> Verdict {
    let is_current = new.extras.round.is_none_or(|began| began == round(table, &new.team));
    is_current.then_some(()).ok_or(Refusal::SourceMigrated)
}

impl Overview {
    /// Gives `new` the last slot, in place of those that it replaces or pushes out.
    fn start(&mut self, table: &mut impl TableMut, team: &str, new: &Migration, reach: Option<&str>) {
        let has_its_selection =
            |slot: &str| migration(table, team, slot).is_some_and(|old| old.selection == new.selection);
        // The whole team's reach is the empty one.
        let may_replace = |reach: &str, slot: &str| reach.is_empty() || reach == reach_in(slot);
        let is_replaced = |slot: &mut String| {
            name_in(slot) == new.name
                && reach.is_none_or(|reach| may_replace(reach, slot) && has_its_selection(slot))
        };
        let mut dropped = Vec::from_iter(self.names.extract_if(.., is_replaced));
        self.names
            .push(reach.map_or(new.name.clone(), |reach| format!("{}/{}/{reach}", new.name, self.round)));
        let alike = |slot| self.names.iter().filter(|it| reach_in(it) == reach_in(slot)).count();
        let counts = self.names.iter().map(|slot| alike(slot)).enumerate();
        let (oldest, most) = counts.rev().max_by_key(|(_, count)| *count).expect("one has just been added");
        if most > KEPT_MAX || self.names.len() > KEPT_IN_ALL_MAX {
            dropped.push(self.names.remove(oldest));
        }
        dropped.iter().for_each(|slot| table.delete(&keys::migration(team, slot)));
        (self.round, self.running) = (self.round + 1, Some(new.selection.clone()));
        table.put(&keys::migrating(team), &[]);
    }
}

pub(crate) fn change(table: &mut impl TableMut, team: &Option<String>, change: MigrationChange) -> Verdict {
    if team.as_ref().is_some_and(|team| records::team(table, team).is_none()) {
        return Err(Refusal::NotFound);
    }
    let team = key_of(team);
    let (mut overview, latest) = (overview(table, team), latest(table, team));
    let has_mark = |mark| latest.as_ref().is_some_and(|latest| latest.mark == mark);
    let reach =
        if let MigrationChange::StartWithin { reach, .. } = &change { Some(reach.clone()) } else { None };
    let changed = match change {
        MigrationChange::Advance { mark, .. } if has_mark(mark) => return Ok(()),
        MigrationChange::Start { round, migration }
        | MigrationChange::StartWithin { round, migration, .. } => {
            if has_mark(migration.mark) {
                return Ok(());
            }
            require(round == overview.round)?;
            if let Some(Migration { name, state: State::Running, .. }) = latest {
                return Err(Refusal::Conflict(format!(
                    "the migration `{name}` is still running, and a team runs one at a time"
                )));
            }
            overview.start(table, team, &migration, reach.as_deref());
            *migration
        }
        MigrationChange::Advance { seen, mark, state, progress, ends_round } => {
            let running = latest.filter(|it| it.mark == seen && it.state == State::Running);
            let running = running.ok_or(Refusal::Superseded)?;
            require(state != State::Done || table.get(&keys::round_owed(team)).is_none())?;
            if ends_round || state != State::Running {
                table.delete(&keys::round_owed(team));
            }
            overview.round += u64::from(ends_round);
            Migration { mark, state, progress, ..running }
        }
    };
    if changed.state != State::Running {
        (overview.running, overview.newcomers.start) = (None, overview.newcomers.end);
        table.delete(&keys::migrating(team));
    }
    let [first, kept] = [0, overview.newcomers.start].map(|number| keys::newcomer(team, Some(number)));
    keys_between(table, &first, &kept, NEWCOMERS_DELETED_MAX).iter().for_each(|key| table.delete(key));
    table.put(&keys::migrations(team), &overview.encode());
    let slot = overview.names.last().expect("it is the latest");
    table.put(&keys::migration(team, slot), &Stored(changed).encode());
    Ok(())
}

/// Stops all that run, in a table that may lack their stops. Gives each one's team and name.
pub fn stop_migrations(table: &mut impl TableMut) -> Vec<(Option<String>, String)> {
    let running = running_migrations(table);
    let stop = |(team, name, seen): (Option<String>, String, u64)| {
        let progress = latest(table, key_of(&team)).expect("it is running").progress;
        let state = State::Stopped("the catalog was rebuilt from a backup that may lack its stop".into());
        let stop = MigrationChange::Advance { seen, mark: !seen, state, progress, ends_round: false };
        change(table, &team, stop).ok().map(|()| (team, name))
    };
    running.into_iter().filter_map(stop).collect()
}

pub(crate) fn forget_team(table: &mut impl TableMut, team: &str) {
    collect(table, &keys::migrations(team), |key, _| key.to_vec()).iter().for_each(|key| table.delete(key));
    table.delete(&keys::migrating(team));
}
