//! Tells one Raft log from another in the same cluster.
//!
//! A rebuild on empty folders starts a new log, a new *history*. A disk from an earlier one may come back later, and
//! Raft would take two entries with one term and index for the same entry. So each history has a number, which is the top
//! half of its terms. An earlier history's member then wins no vote, and sets its files aside at the restart gate.
//! So does one from before a rebuild within the same history, which the gate knows by its era.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use anyhow::Context;
use openraft::entry::RaftEntry;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use tidewell_store_client::Client;

use super::{Entry, LogId, Seat, Vote};
use crate::backup::insist;
use crate::disk::LogStore;

const FOLDER: &str = "catalog/history/";
const TERM_BITS: u32 = 32;

pub fn of(entry: LogId) -> u64 {
    entry.leader_id.term >> TERM_BITS
}

/// Takes the next number, by an empty object. A cluster's first history is 0, and has none.
pub async fn draw(store: &Client) -> u64 {
    let keys = insist("list the catalog's histories", || store.list(FOLDER)).await;
    let number = 1 + keys.iter().filter_map(|key| key[FOLDER.len()..].parse::<u64>().ok()).max().unwrap_or(0);
    let key = format!("{FOLDER}{number:06}");
    insist("number the catalog's history", || store.put(&key, Vec::new())).await;
    number
}

/// Writes a history's first entry, as member 1. Raft's own `initialize` always starts at term 0.
pub async fn begin(log: &mut LogStore, number: u64, seats: impl Iterator<Item = Seat>) -> anyhow::Result<()> {
    let vote = Vote::new(number << TERM_BITS, 1);
    let members = (1..).zip(seats).collect::<std::collections::BTreeMap<u64, _>>().into();
    log.save_vote(&vote).await?;
    Ok(log.blocking_append([Entry::new_membership(LogId::new(vote.leader_id, 0), members)]).await?)
}

/// Moves this member's files to a subfolder, and starts the process again on what is then an empty disk.
pub fn start_afresh(folder: &Path) -> anyhow::Result<std::convert::Infallible> {
    let aside = folder.join("before-rebuild");
    tracing::warn!(to = %aside.display(), "this folder is from before the catalog was rebuilt; moving its files");
    fs::create_dir_all(&aside)?;
    for name in ["raft.log", "state.redb"] {
        fs::rename(folder.join(name), aside.join(name))?;
    }
    fs::File::open(folder)?.sync_all()?;
    Err(Command::new(env::current_exe()?).args(env::args_os().skip(1)).exec()).context("can't start again")
}
