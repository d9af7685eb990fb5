//! What a rebuild holds back if it can't prove its backup whole, until an operator accepts its report.
//!
//! Objects are held by a pin on every database, of a branch that doesn't exist and may use anything from before the
//! rebuild. Tokens are suspended by raising each epoch to the era's first, with a key that remembers the old one. So a
//! hold is in force for just as long as any of those keys is left, and a later rebuild finds it in its backup.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Timestamp};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::rebuild::{
    Acceptance, Hold, OldTokens, RebuildReport, Recovery, first_token_epoch, next_first_epoch,
};
use tidewell_wire::row::Pin;
use tidewell_wire::team::Team;

use super::ids;
use crate::ledger::{self, StoredTeam};
use crate::op::{Machine, Verdict, require};
use crate::table::{collect, collect_from, decode, load};
use crate::version::is_0_3;
use crate::{Table, TableMut, keys, read};

const HOLDER: DatabaseId = DatabaseId(Pin::HOLD.0);
/// How many databases one command frees, of their tokens and of their pins.
const FREED_AT_ONCE: usize = 1024;
const ORPHANS_NAMED_MAX: usize = 100;

#[derive(Serialize, Deserialize)]
struct StoredReport(RebuildReport);

impl Format for StoredReport {
    const NAME: &'static str = "rebuild's report";
    const MAGIC: [u8; 4] = *b"TWrr";
    const VERSION: u16 = 1;
}

#[derive(Default, Serialize, Deserialize)]
struct Recoveries(Vec<Recovery>);

impl Format for Recoveries {
    const NAME: &'static str = "list of recoveries";
    const MAGIC: [u8; 4] = *b"TWry";
    const VERSION: u16 = 1;
}

#[derive(Serialize, Deserialize)]
struct Suspension {
    /// Absent for a database's tokens.
    team: Option<String>,
    was: u32,
    is: u32,
}

impl Format for Suspension {
    const NAME: &'static str = "suspension of tokens";
    const MAGIC: [u8; 4] = *b"TWsu";
    const VERSION: u16 = 1;
}

fn first_keys(table: &impl Table, prefix: &[u8], limit: usize) -> Vec<Vec<u8>> {
    collect_from(table, prefix, prefix, limit, |key, _| key.to_vec())
}

/// The latest rebuild's.
pub fn report(table: &impl Table) -> Option<RebuildReport> {
    load(table, keys::REBUILD).map(|StoredReport(report)| report)
}

pub fn record_report(table: &mut impl TableMut, report: RebuildReport) {
    table.put(keys::REBUILD, &StoredReport(report).encode());
}

pub fn is_in_force(table: &impl Table) -> bool {
    [keys::SUSPENSIONS, &keys::ancestors_of(HOLDER)]
        .iter()
        .any(|prefix| !first_keys(table, prefix, 1).is_empty())
}

pub fn hold(table: &impl Table) -> Hold {
    let orphans = collect(table, keys::ORPHANS, |key, _| keys::last_id(key));
    let orphans = orphans.into_iter().filter_map(|id| read::row(table, id)).filter(|row| !row.deleted);
    Hold {
        suspends_tokens: !first_keys(table, keys::SUSPENSIONS, 1).is_empty(),
        keeps_objects: !first_keys(table, &keys::ancestors_of(HOLDER), 1).is_empty(),
        orphans: orphans.map(|row| row.name).take(ORPHANS_NAMED_MAX).collect(),
    }
}

/// Whether the database may be a branch, and no rebuild has found of what.
pub fn is_orphan(table: &impl Table, id: DatabaseId) -> bool {
    table.get(&keys::with_id(keys::ORPHANS, id)).is_some()
}

pub fn set_orphan(table: &mut impl TableMut, id: DatabaseId, is_orphan: bool) {
    let key = keys::with_id(keys::ORPHANS, id);
    if is_orphan { table.put(&key, &[]) } else { table.delete(&key) }
}

pub fn keep_objects(table: &mut impl TableMut, now: Timestamp) {
    for id in ids(table) {
        Machine::new(table, now).pin_ancestor(HOLDER, id, Pin::UNPLACED);
    }
}

fn timed_first_epoch(table: &impl Table) -> Option<u32> {
    table.get(keys::FIRST_EPOCH).map(|bytes| u32::from_be_bytes(bytes.try_into().expect("it is a u32")))
}

/// No token from before the last rebuild has an epoch this high, even one of a catalog that the backup never knew.
pub fn first_epoch(table: &impl Table, era: u64) -> u32 {
    timed_first_epoch(table).unwrap_or(0).max(first_token_epoch(era))
}

/// Takes the first epoch from the clock. The recovery gets the random `id`.
pub fn time_first_epoch(table: &mut impl TableMut, now: Timestamp, id: u64) {
    let first_epoch = next_first_epoch(timed_first_epoch(table).unwrap_or(0), now);
    table.put(keys::FIRST_EPOCH, &first_epoch.to_be_bytes());
    let all = [recoveries(table), vec![Recovery { first_epoch, id }]].concat();
    table.put(keys::RECOVERIES, &Recoveries(all).encode());
}

pub fn recoveries(table: &impl Table) -> Vec<Recovery> {
    load::<Recoveries>(table, keys::RECOVERIES).unwrap_or_default().0
}

/// The epoch from which a team's tokens work, or will again if they are kept.
pub(crate) fn unsuspended_epoch(table: &impl Table, team: &Team) -> u32 {
    let suspension = load::<Suspension>(table, &keys::suspended_team(&team.name));
    suspension.filter(|it| it.is == team.token_epoch).map_or(team.token_epoch, |it| it.was)
}

pub fn suspend_tokens(table: &mut impl TableMut, now: Timestamp, era: u64) {
    let is = first_epoch(table, era);
    let suspend = |table: &mut _, key: Vec<u8>, team, epoch| {
        let earlier = load::<Suspension>(table, &key).filter(|earlier| earlier.is == epoch);
        let was = earlier.map_or(epoch, |earlier| earlier.was);
        TableMut::put(table, &key, &Suspension { team, was, is }.encode());
        Machine::new(table, now).move_epoch(&key, |_| is);
    };
    for id in ids(table) {
        if let Some(row) = read::row(table, id).filter(|row| !row.deleted) {
            suspend(table, keys::suspended_database(id), None, row.token_epoch);
        }
    }
    for StoredTeam(team) in collect(table, keys::TEAMS, |_, team| decode(team)) {
        if !team.name.is_empty() {
            crate::keyring::pass_lost_serials(table, &team.name, is);
            suspend(table, keys::suspended_team(&team.name), Some(team.name), team.token_epoch);
        }
    }
}

/// For tokens that are revoked.
pub(super) fn forget_suspensions(table: &mut impl TableMut) {
    first_keys(table, keys::SUSPENSIONS, usize::MAX).iter().for_each(|key| table.delete(key));
}

/// Whether a database is in the trash, and held. The backup may lack its undeletion, a lifted expiry or a longer window.
/// Commands from before version 8 held only the first two.
pub(crate) fn holds_in_trash(table: &impl Table, id: DatabaseId) -> bool {
    table.get(&keys::pin(id, Pin::HOLD)).is_some()
        && read::trashed(table, id).zip(report(table)).is_some_and(|(trashed, report)| {
            is_0_3(table)
                || trashed.at <= report.at
                || trashed.row.extras.expires_at.is_some_and(|at| at <= trashed.at)
        })
}

impl<T: TableMut> Machine<'_, T> {
    /// Frees some of what is held. Its sender repeats it until all is.
    pub(crate) fn accept_rebuild(
        &mut self,
        Acceptance { era, tokens, allows_deletion }: Acceptance,
    ) -> Verdict {
        let report = report(self.table).ok_or(Refusal::NotFound)?;
        require(report.era == era && tokens.zip(report.tokens).is_none_or(|(now, before)| now == before))?;
        require(!allows_deletion || hold(self.table).orphans.is_empty())?;
        if let Some(tokens) = tokens {
            record_report(self.table, RebuildReport { tokens: Some(tokens), ..report });
            for key in first_keys(self.table, keys::SUSPENSIONS, FREED_AT_ONCE) {
                if tokens == OldTokens::Keep {
                    self.move_epoch(
                        &key,
                        |(epoch, Suspension { was, is, .. })| if epoch == *is { *was } else { epoch },
                    );
                }
                self.table.delete(&key);
            }
        }
        if allows_deletion {
            for key in first_keys(self.table, &keys::ancestors_of(HOLDER), FREED_AT_ONCE) {
                set_orphan(self.table, keys::last_id(&key), false);
                self.unpin_ancestor(HOLDER, keys::last_id(&key));
            }
        }
        self.row = None;
        Ok(())
    }

    /// Changes the epoch of the database or team whose suspension has this key, if that is still there.
    fn move_epoch(&mut self, key: &[u8], next: impl FnOnce((u32, &Suspension)) -> u32) {
        let suspension: Suspension = load(self.table, key).expect("the key was listed");
        let change = |epoch: &mut u32| {
            *epoch = next((*epoch, &suspension));
            Ok(())
        };
        let moved = match &suspension.team {
            Some(name) => ledger::edit_team(self.table, name, |team| change(&mut team.token_epoch)),
            None => self.edit(keys::last_id(key), |_, entry| change(&mut entry.row.token_epoch)),
        };
        moved.ok();
    }
}
