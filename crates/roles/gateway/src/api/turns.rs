//! Limits how many costly calls of one kind run at once, in all and for one team.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::failure::{Failure, Result};

/// So that one team's slow calls can't hold every turn.
const TEAM_SHARE: usize = 4;

pub struct Turns {
    /// What a refusal calls them.
    kind: &'static str,
    count: usize,
    all: Arc<Semaphore>,
    /// The teams that have any running or waiting.
    teams: Mutex<HashMap<String, Arc<Semaphore>>>,
}

/// Dropping it ends the turn.
#[derive(Default)]
pub struct Turn {
    _permits: Vec<OwnedSemaphorePermit>,
}

impl Turns {
    pub fn new(kind: &'static str, count: usize) -> Self {
        Self { kind, count, all: Semaphore::new(count).into(), teams: Mutex::default() }
    }

    pub async fn take(&self, team: Option<&str>, patience: Duration) -> Result<Turn> {
        let share = team.map(|team| self.share_of(team));
        let limits = futures::stream::iter(share.into_iter().chain([self.all.clone()]));
        match tokio::time::timeout(patience, limits.then(Semaphore::acquire_owned).try_collect()).await {
            Ok(Ok(permits)) => Ok(Turn { _permits: permits }),
            _ => Err(Failure::overloaded(format!("too many {} are running", self.kind), 5000)),
        }
    }

    fn share_of(&self, team: &str) -> Arc<Semaphore> {
        let mut teams = self.teams.lock();
        teams.retain(|_, share| Arc::strong_count(share) > 1);
        teams.entry(team.to_owned()).or_insert_with(|| Semaphore::new(self.count / TEAM_SHARE).into()).clone()
    }
}
