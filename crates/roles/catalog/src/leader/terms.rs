//! Keeps a term from its writer while the catalog could forget it unnoticed, and give it out again or go back below it.
//!
//! A catalog that lacks a command which the [witnesses](crate::raft) know of is rebuilt, into later terms. One that lacks
//! only others [skips terms](tidewell_catalog_state::terms). For that to be enough, three things must be witnessed:
//!
//! - a fence, before any wake that follows it, or the next fence would skip to the same term;
//! - each run of a row's terms, before the next begins, so that no more are forgotten than are skipped;
//! - a take-over, before it hears of its term, or the writer that it has replaced could go on in an earlier one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidewell_catalog_state::{read, terms};
use tidewell_core::{DatabaseId, Term};
use tidewell_wire::catalog::{Answer, CatalogError, Change, Command};
use tidewell_wire::fleet::{NodeState, Progress};
use tidewell_wire::notes::Mark;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::Leader;
use crate::leader::witnesses::witnesses;

/// Just under the time after which a sender gives up on one copy of a call.
const WAIT_MAX: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// The backup can't stand in for a slow note, since a restarted catalog passes over a store that is down.
const NOTE_PATIENCE: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Witnessed {
    /// Zero until this leader has had its first index witnessed, and with it every fence.
    through: watch::Sender<u64>,
    wanted: Notify,
    /// An index at which each row had that term, and when that was. Later copies of a call wait for the same one, or none
    /// would outlast a slow sync.
    asked: Mutex<HashMap<(DatabaseId, Term), (u64, Instant)>>,
}

impl Leader {
    /// Waits until the command's term may be given out, if it is a wake.
    pub async fn prepare_wake(&self, command: &Command) -> Answer<()> {
        let (Command::Switch(wake) | Command::AnchoredSwitch(wake, _) | Command::HandOver { wake, .. }) =
            command
        else {
            return Ok(());
        };
        let Change::Wake { segment, .. } = &wake.change else { return Ok(()) };
        self.prepare_term(wake.database, segment.term).await
    }

    pub async fn prepare_term(&self, database: DatabaseId, term: Term) -> Answer<()> {
        let follows_fence =
            *self.witnessed.through.borrow() == 0 && self.member.state.read(terms::fences) > 0;
        match terms::ends_a_run(term) {
            true => self.until_term_is_witnessed(database).await,
            false if follows_fence => self.until_witnessed(1).await,
            false => true,
        }
        .then_some(())
        .ok_or_else(|| CatalogError::Unavailable("no two log machines take the catalog's notes".into()))
    }

    /// Waits until a `RaiseTerm` may be answered. A refused one may be a copy of one that has applied.
    pub async fn confirm_take_over(&self, database: DatabaseId) -> Answer<()> {
        let is_witnessed = self.until_term_is_witnessed(database).await;
        // `Unavailable` would promise that nothing was done.
        is_witnessed.then_some(()).ok_or(CatalogError::NotLeader { leader_address: None })
    }

    /// Waits for a note of the command that gave the row its present term, and of all before it.
    async fn until_term_is_witnessed(&self, database: DatabaseId) -> bool {
        let state = &self.member.state;
        let row = state.read(|table| read::row(table, database).filter(|_| read::is_0_4(table)));
        let Some(term) = row.map(|row| row.term) else { return true };
        let now = (state.applied_index(), Instant::now());
        let (index, _) = *self.witnessed.asked.lock().entry((database, term)).or_insert(now);
        self.until_witnessed(index).await
    }

    async fn until_witnessed(&self, index: u64) -> bool {
        let mut through = self.witnessed.through.subscribe();
        if *through.borrow() >= index || !self.member.state.read(read::is_0_4) {
            return true;
        }
        self.witnessed.wanted.notify_one();
        timeout(WAIT_MAX, through.wait_for(|through| *through >= index)).await.is_ok()
    }

    /// One note serves all who wait, so a storm of take-overs costs the log nodes few syncs.
    pub(super) async fn call_witnesses(self: Arc<Self>) {
        if self.member.state.read(terms::fences) > 0 {
            self.witnessed.wanted.notify_one();
        }
        loop {
            self.witnessed.wanted.notified().await;
            let index = self.member.state.applied_index();
            self.until_noted(index, || (2, witnesses(&self))).await;
            self.witnessed.through.send_replace(index);
            self.witnessed.asked.lock().retain(|_, (_, at)| at.elapsed() < 2 * NOTE_PATIENCE);
        }
    }

    /// Returns once so many machines of the `keepers` have noted that the catalog has come this far. A slow try goes on
    /// beside later ones, which may find other nodes alive.
    pub(super) async fn until_noted(&self, index: u64, keepers: impl Fn() -> (usize, Vec<NodeState>)) {
        let note = Mark::Heard.at(Progress { era: self.era, index });
        let mut tries = FuturesUnordered::new();
        loop {
            let ((enough, logs), notes, node) = (keepers(), vec![note.clone()], &self.member.node);
            tries.push(async move { node.leave_notes_within(NOTE_PATIENCE, enough, &logs, notes).await });
            match timeout(WAIT_MAX, tries.next()).await {
                Ok(Some(true)) => return,
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }
}
