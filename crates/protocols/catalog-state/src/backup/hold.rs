//! Puts a rebuild's [hold](crate::hold) on objects and tokens.

use tidewell_core::{Format, Timestamp};
use tidewell_wire::row::Pin;

use crate::machine::Machine;
use crate::records::{StoredTeam, ids};
use crate::table::{collect, decode, load};
use crate::{TableMut, keys, read};

pub use crate::hold::*;

pub fn keep_objects(table: &mut impl TableMut, now: Timestamp) {
    for id in ids(table) {
        Machine::new(table, now).pin_ancestor(HOLDER, id, Pin::UNPLACED);
    }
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
