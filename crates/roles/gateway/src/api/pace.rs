//! Paces each team's management calls by what they cost the catalog.
//!
//! A fixed rate would be too low for a quick catalog, and too high for a busy one. So a team has a *window* of commands. A
//! call takes as many as it will set off, and holds them for twice as long as the catalog takes over its first. A flood
//! therefore waits at its own gateway, and slows down as the catalog does. The queue that other teams meet stays short.

use std::time::Duration;

use axum::http::Method;
use tidewell_core::TeamId;
use tidewell_shares::{Permit, Shares};
use tokio::time::{Instant, sleep, timeout};

use crate::auth::Grant;
use crate::failure::{Failure, Result};

const TEAM_WINDOW: usize = 512;
const WINDOW: usize = 4 * TEAM_WINDOW;
const WAIT_MAX: Duration = Duration::from_secs(5);
/// A call that has waited longer has met an election or a cut, which says nothing of the catalog's load.
const HELD_MAX: Duration = Duration::from_secs(1);
/// Reading so many rows costs about as much as a command.
const ROWS_A_COMMAND: usize = 4;

pub struct Pace(Shares);

impl Default for Pace {
    fn default() -> Self {
        Self(Shares::new(WINDOW, TEAM_WINDOW))
    }
}

/// About how many commands a call sets off, with its audit entries and what page servers do about it later.
pub fn cost(method: &Method, route: &str, limit: Option<usize>) -> usize {
    match (method.as_str(), route) {
        ("GET", "databases" | "deleted" | "audit" | "teams") => {
            1 + limit.unwrap_or(100).min(1000) / ROWS_A_COMMAND
        }
        ("GET" | "HEAD", _) => 1,
        ("POST", "databases/{name}/tokens") => 2,
        ("DELETE", "databases/{name}" | "deleted/{id}") => 10,
        _ => 4,
    }
}

impl Pace {
    /// Runs a call's first work with the catalog, in its team's turn.
    pub async fn run<T>(&self, grant: &Grant, cost: usize, work: impl Future<Output = T>) -> Result<T> {
        let refusal = |_| {
            Failure::overloaded("the team is making more management calls than the catalog can take", 2000)
        };
        let share = self.0.of(TeamId::of(grant.owner()));
        let turn = timeout(WAIT_MAX, share.take(cost)).await.map_err(refusal)?;
        let (turn, mut work) = (scopeguard::guard((turn, Instant::now()), rest), std::pin::pin!(work));
        if let Ok(done) = timeout(HELD_MAX / 2, &mut work).await {
            return Ok(done);
        }
        drop(turn);
        Ok(work.await)
    }
}

fn rest((turn, began): (Permit, Instant)) {
    let rest = sleep(began.elapsed());
    tokio::spawn(async move {
        rest.await;
        drop(turn);
    });
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::sync::Mutex;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_waits_behind_itself_and_is_then_refused() {
        let (pace, catalog) = (Pace::default(), Mutex::new(0));
        // Gives how many calls the catalog has served before this one.
        let call = async |team: &str| {
            let serve = async {
                let mut served = catalog.lock().await;
                sleep(Duration::from_millis(1)).await;
                *served += 1;
                *served
            };
            pace.run(&Grant::for_team(team, 1, 0), 4, serve).await
        };
        let other = async {
            sleep(Duration::from_millis(1)).await;
            call("blue").await
        };
        let (flood, other) = tokio::join!(join_all((0..8000).map(|_| call("red"))), other);
        assert!(other.unwrap() <= TEAM_WINDOW / 4 + 2);
        let refused = Vec::from_iter(flood.into_iter().filter_map(Result::err));
        assert!((1..4000).contains(&refused.len()) && refused.iter().all(|failure| failure.status == 429));
    }
}
