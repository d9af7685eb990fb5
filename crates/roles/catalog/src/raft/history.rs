//! Tells one Raft log from another in the same cluster.
//!
//! A rebuild on empty folders starts a new log, a new *history*. A disk from an earlier one may come back later, and
//! Raft would take two entries with one term and index for the same entry. So each history has a number, which is the top
//! half of its terms. An earlier history's member then wins no vote, and sets its files aside at the restart gate.
//! So does one from before a rebuild within the same history, which the gate knows by its era.

use std::path::Path;
use std::{fs, io};

use openraft::entry::RaftEntry;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use tidewell_store_client::Client;

use super::counter;
use crate::disk::LogStore;
use crate::entries::{Entry, LogId, Seat, Vote};
use crate::retry::insist;

const FOLDER: &str = "catalog/history/";
/// While this folder exists, the files beside it are due to be set aside.
const MOVING: &str = "moving-aside";
const TERM_BITS: u32 = 32;

pub fn of(entry: LogId) -> u64 {
    of_term(entry.leader_id.term)
}

pub fn of_term(term: u64) -> u64 {
    term >> TERM_BITS
}

/// Takes the next number, by an empty object. A cluster's first history is 0, and has none.
pub async fn draw(store: &Client) -> u64 {
    insist("number the catalog's history", || counter::raise(store, FOLDER)).await
}

/// Writes a history's first entry, as member 1. Raft's own `initialize` always starts at term 0.
pub async fn begin(log: &mut LogStore, number: u64, seats: impl Iterator<Item = Seat>) -> anyhow::Result<()> {
    let vote = Vote::new(number << TERM_BITS, 1);
    let members = (1..).zip(seats).collect::<std::collections::BTreeMap<u64, _>>().into();
    log.save_vote(&vote).await?;
    Ok(log.blocking_append([Entry::new_membership(LogId::new(vote.leader_id, 0), members)]).await?)
}

/// Starts the process again, to [`set_aside`] its files and go on with an empty disk.
pub fn start_afresh(folder: &Path) -> anyhow::Result<std::convert::Infallible> {
    tracing::warn!("the catalog has gone another way than this folder; moving its files to before-rebuild/");
    fs::create_dir_all(folder.join(MOVING))?;
    fs::File::open(folder)?.sync_all()?;
    tidewell_node::start_again()
}

/// Due before the files are opened. A crash at any step leaves the rest to the next start.
pub fn set_aside(folder: &Path) -> io::Result<()> {
    let aside = folder.join("before-rebuild");
    if folder.join(MOVING).exists() {
        fs::create_dir_all(&aside)?;
        for name in ["raft.log", "state.redb"].into_iter().filter(|name| folder.join(name).exists()) {
            fs::rename(folder.join(name), aside.join(name))?;
        }
        fs::File::open(folder)?.sync_all()?;
        fs::remove_dir(folder.join(MOVING))?;
        fs::File::open(folder)?.sync_all()?;
    }
    Ok(())
}

#[test]
fn a_move_that_a_crash_cut_short_is_finished() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    fs::write(path("state.redb"), "old").unwrap();
    fs::create_dir(path(MOVING)).unwrap();
    set_aside(folder.path()).unwrap();
    assert_eq!(fs::read(path("before-rebuild/state.redb")).unwrap(), b"old");
    fs::write(path("state.redb"), "new").unwrap();
    set_aside(folder.path()).unwrap();
    assert!(path("state.redb").exists());
}
