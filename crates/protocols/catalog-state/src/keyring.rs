//! Teams' [keyrings](tidewell_wire::keyring). The revoked serials are stored apart, since every wake reads them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewell_core::{Format, Timestamp};
use tidewell_wire::catalog::Refusal;
use tidewell_wire::keyring::{
    DEFAULT_GROUP, Key, KeyChange, Keyring, Kind, Purpose, Reach, ReadKeyringUnder, Revocations, Terms,
};
use tidewell_wire::rebuild::{SERIALS_IN_AN_EPOCH, first_token_epoch};
use tidewell_wire::row::Row;
use tidewell_wire::team::Team;

use crate::hold::unsuspended_epoch;
use crate::secrets::{self, has_ended};
use crate::table::{has_any, load};
use crate::verdict::{Verdict, require};
use crate::version::is_0_3;
use crate::{Table, TableMut, keys, records};

#[derive(Default, Serialize, Deserialize)]
struct StoredKeyring(Keyring);

impl Format for StoredKeyring {
    const NAME: &'static str = "team's keyring";
    const MAGIC: [u8; 4] = *b"TWkr";
    const VERSION: u16 = 1;
}

#[derive(Default, Serialize, Deserialize)]
struct Revoked(Vec<Range<u64>>);

impl Format for Revoked {
    const NAME: &'static str = "list of revoked serials";
    const MAGIC: [u8; 4] = *b"TWks";
    const VERSION: u16 = 1;
}

/// It lacks the keys that have expired, or that a revocation of all the team's tokens has ended.
pub fn keyring(table: &impl Table, now: Timestamp, team: &str) -> Option<(Team, Keyring)> {
    let team = records::team(table, team)?;
    let StoredKeyring(mut ring) = load(table, &keys::keyring(&team.name)).unwrap_or_default();
    // Before version 8 every key was kept under such an epoch, and a replay must do the same.
    let keeps_all = !is_0_3(table) && team.token_epoch.is_multiple_of(first_token_epoch(1));
    let first = if keeps_all { 0 } else { unsuspended_epoch(table, &team) };
    ring.keys.retain(|key| match &key.purpose {
        Purpose::Group => true,
        Purpose::Token(terms) if terms.expires.is_some_and(|expires| expires <= now) => false,
        _ => key.epoch >= first,
    });
    if is_0_3(table) {
        let groups = ring.keys.iter().filter(|key| key.kind() == Kind::Group);
        let groups = Vec::from_iter(groups.map(|group| group.name.clone()));
        ring.keys.retain(|key| group_of(key).is_none_or(|group| groups.contains(group)));
    }
    Some((team, ring))
}

/// The group that a named token is for.
fn group_of(key: &Key) -> Option<&String> {
    if let Purpose::Token(Terms { reach: Reach::Group(group), .. }) = &key.purpose {
        Some(group)
    } else {
        None
    }
}

pub fn revocations(table: &impl Table, team: &str) -> Option<(u64, Revocations)> {
    let Revoked(serials) = load(table, &keys::revoked(team)).unwrap_or_default();
    records::team(table, team).map(|team| (team.id, Revocations { epoch: team.token_epoch, serials }))
}

/// The ids of the teams whose [`revocations`] differ between two tables, which differ only under these keys.
pub fn revoked_between<'a>(
    before: &impl Table,
    after: &impl Table,
    changed: impl Iterator<Item = &'a [u8]>,
) -> impl Iterator<Item = u64> {
    let both =
        changed.filter_map(keys::revoking).map(|team| [revocations(before, team), revocations(after, team)]);
    both.filter(|[before, after]| before != after).flatten().flatten().map(|(id, _)| id)
}

fn save(table: &mut impl TableMut, team: &str, ring: Keyring) {
    let live = || ring.keys.iter().map(|key| key.serial);
    let gaps = [0].into_iter().chain(live().map(|serial| serial + 1)).zip(live().chain([ring.next_serial]));
    let revoked = gaps.map(|(start, end)| start..end).filter(|gap| !gap.is_empty());
    table.put(&keys::revoked(team), &Revoked(revoked.collect()).encode());
    table.put(&keys::keyring(team), &StoredKeyring(ring).encode());
}

pub(crate) fn change(table: &mut impl TableMut, now: Timestamp, team: &str, change: KeyChange) -> Verdict {
    let (_, mut ring) = keyring(table, now, team).ok_or(Refusal::NotFound)?;
    let renumbered = match change {
        KeyChange::Add(key) | KeyChange::AddUnder { key, .. }
            if ring.keys.iter().any(|known| known.id == key.id) =>
        {
            None
        }
        KeyChange::Add(key) => admit(table, team, &ring, &key).map(|()| Some(*key))?,
        KeyChange::AddUnder { key, secret, accepted } => {
            secrets::make_way(table, team, &mut ring, &key, &accepted);
            admit(table, team, &ring, &key)?;
            secrets::note(table, team, &ring, &key, secret);
            Some(*key)
        }
        KeyChange::Remove { id } => {
            let removed = ring.keys.extract_if(.., |key| key.id == id).next();
            if let Some(Key { name, purpose: Purpose::Group, .. }) = removed {
                if name == DEFAULT_GROUP {
                    return Err(Refusal::Conflict(format!("every team keeps the group `{name}`")));
                } else if has_any(table, &keys::in_group(team, &name, "")) {
                    return Err(Refusal::Conflict(format!(
                        "the group `{name}` still has databases: delete them first"
                    )));
                }
                // They would otherwise open a later group of the name.
                ring.keys.retain(|key| group_of(key) != Some(&name));
            }
            None
        }
        KeyChange::Rotate { serial } => ring.keys.extract_if(.., |key| key.serial == serial).next(),
    };
    if let Some(key) = renumbered {
        ring.keys.push(Key { serial: ring.next_serial, ..key });
        ring.next_serial += 1;
    }
    save(table, team, ring);
    Ok(())
}

fn admit(table: &impl Table, team: &str, ring: &Keyring, key: &Key) -> Verdict {
    let Revoked(revoked) = load(table, &keys::revoked(team)).unwrap_or_default();
    require(revoked.last().is_none_or(|last| last.end <= key.serial))?;
    if let Some(group) = group_of(key).filter(|_| is_0_3(table)) {
        // A later serial is that of another group than the sender saw.
        require(ring.find(Kind::Group, group).is_some_and(|group| group.serial < key.serial))?;
    }
    let (kind, most) = (key.kind(), key.kind().count_max());
    if ring.find(kind, &key.name).is_some() {
        Err(Refusal::NameTaken)
    } else if ring.is_full(kind) {
        Err(Refusal::Quota(format!("a team can have at most {most} {}s", kind.noun())))
    } else {
        Ok(())
    }
}

pub(crate) fn require_group(table: &impl Table, row: &Row) -> Verdict {
    let Some(group) = &row.extras.group else { return Ok(()) };
    match row.team.as_ref().and_then(|team| load(table, &keys::keyring(team))) {
        Some(StoredKeyring(ring)) if ring.find(Kind::Group, group).is_some() => Ok(()),
        _ => Err(Refusal::Conflict(format!("there is no group named `{group}`: create it first"))),
    }
}

/// Revokes every serial that a lost catalog may have given out since this table's backup. Nobody could list such a token,
/// or revoke it singly.
pub(crate) fn pass_lost_serials(table: &mut impl TableMut, team: &str, first_epoch: u32) {
    let StoredKeyring(ring) = load(table, &keys::keyring(team)).unwrap_or_default();
    save(
        table,
        team,
        Keyring { next_serial: ring.next_serial.max(u64::from(first_epoch) * SERIALS_IN_AN_EPOCH), ..ring },
    );
}

pub fn keyring_under(
    table: &impl Table,
    now: Timestamp,
    ReadKeyringUnder { team, accepted }: &ReadKeyringUnder,
) -> Option<(Team, Keyring)> {
    let ((team, mut ring), has_ended) = (keyring(table, now, team)?, has_ended(table, team, accepted));
    ring.keys.retain(|key| !has_ended(key));
    Some((team, ring))
}
