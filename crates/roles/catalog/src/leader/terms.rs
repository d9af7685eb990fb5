//! Keeps a term from its writer while the catalog could forget it unnoticed, and give it out again or go back below it.
//!
//! A catalog that lacks a command which the [witnesses](crate::raft) know of is rebuilt, into later terms. One that lacks
//! only others [skips terms](tidewell_catalog_state::terms). For that to be enough, three things must be witnessed:
//!
//! - a fence, before any wake that follows it, or the next fence would skip to the same term;
//! - each run of a row's terms, before the next begins, so that no more are forgotten than are skipped;
//! - a take-over, before it hears of its term, or the writer that it has replaced could go on in an earlier one.

use std::sync::Arc;
use std::time::Duration;

use tidewell_catalog_state::{read, terms};
use tidewell_core::Term;
use tidewell_wire::catalog::{Answer, CatalogError, Change, Command};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::Leader;
use crate::backup::note_progress;

/// Just under the time after which a sender gives up on one copy of a call.
const WAIT_MAX: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// After this long the backup will do, or slow log disks would stop every take-over. A restarted catalog passes over a
/// store that is down, so notes are better.
const NOTES_PATIENCE: Duration = Duration::from_secs(2);
/// For this long afterwards it will do at once.
const NOTES_SLOW_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Witnessed {
    /// Zero until this leader has had its first index witnessed, and with it every fence.
    through: watch::Sender<u64>,
    wanted: Notify,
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
        self.prepare_term(segment.term).await
    }

    pub async fn prepare_term(&self, term: Term) -> Answer<()> {
        let follows_fence =
            *self.witnessed.through.borrow() == 0 && self.member.state.read(terms::fences) > 0;
        match terms::ends_a_run(term) {
            true => self.until_witnessed(self.member.state.applied_index()).await,
            false if follows_fence => self.until_witnessed(1).await,
            false => true,
        }
        .then_some(())
        .ok_or_else(|| {
            CatalogError::Unavailable(
                "neither two log machines nor the store take the catalog's notes".into(),
            )
        })
    }

    /// Waits until a `RaiseTerm` may be answered. A refused one may be a copy of one that has applied.
    pub async fn confirm_take_over(&self) -> Answer<()> {
        let is_witnessed = self.until_witnessed(self.member.state.applied_index()).await;
        // `Unavailable` would promise that nothing was done.
        is_witnessed.then_some(()).ok_or(CatalogError::NotLeader { leader_address: None })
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
        let mut slow_until = Instant::now();
        loop {
            self.witnessed.wanted.notified().await;
            let (index, are_slow) = (self.member.state.applied_index(), Instant::now() < slow_until);
            let by_notes = async {
                while !note_progress(&self, index).await {
                    sleep(RETRY_PAUSE).await;
                }
            };
            let by_backup = async {
                sleep(if are_slow { Duration::ZERO } else { NOTES_PATIENCE }).await;
                self.member.saved.until_stored(index).await
            };
            tokio::select! {
                biased;
                () = by_notes => slow_until = Instant::now(),
                () = by_backup => if !are_slow {
                    slow_until = Instant::now() + NOTES_SLOW_FOR;
                },
            }
            self.witnessed.through.send_replace(index);
        }
    }
}
