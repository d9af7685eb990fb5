//! Calls to whichever page server a database's row names, repeated until one answers.

use std::time::Duration;

use tidewell_core::{NodeName, Position};
use tidewell_net::{CallError, Link};
use tidewell_wire::Call;
use tidewell_wire::compute::ComputeError;
use tidewell_wire::page::{Describe, Description, PageError};
use tokio::time::{Instant, sleep};

use crate::claim::Claim;
use crate::failure;

/// How long a read may go without an answer.
const PATIENCE: Duration = Duration::from_secs(25);
const REASON_TIME: Duration = Duration::from_secs(1);
/// Longer than the store should take. The call stays open meanwhile.
const SUSPECT_AFTER: Duration = Duration::from_millis(1500);
const PAUSE_MAX: Duration = Duration::from_millis(500);

pub async fn ask<T, C>(claim: &Claim, request: &C) -> Result<T, PageError>
where
    C: Call<Reply = Result<T, PageError>>,
{
    persist(claim, |link, _| link.call(request)).await
}

/// `call` is told how long the server has, so that it answers with its reason before this gives up.
pub async fn persist<T, F>(claim: &Claim, call: impl Fn(Link, Duration) -> F) -> Result<T, PageError>
where
    F: Future<Output = Result<Result<T, PageError>, CallError>>,
{
    let mut reason = "the page server isn't answering".to_owned();
    let attempts = async {
        let (started, mut rows) = (Instant::now(), claim.watch_row());
        loop {
            let (row, patience) = (claim.row(), (PATIENCE - REASON_TIME).saturating_sub(started.elapsed()));
            let attempt = async {
                match &row.page_server {
                    Some(server) => {
                        match wait_for(claim, server, call(claim.context.page_link(server), patience)).await {
                            Err(PageError::Unavailable(why)) => reason = why,
                            Err(PageError::NotHere) => {}
                            answer => return Some(answer),
                        }
                    }
                    None => reason = "the database has no page server".to_owned(),
                }
                sleep((started.elapsed() / 4).clamp(Duration::from_millis(10), PAUSE_MAX)).await;
                claim.refresh().await;
                None
            };
            let moved = async { drop(rows.wait_for(|new| new.page_server != row.page_server).await) };
            tokio::select! {
                biased;
                answer = attempt => if let Some(answer) = answer { return answer },
                () = moved => {}
            }
        }
    };
    tokio::select! {
        biased;
        answer = attempts => answer,
        () = claim.ended() => Err(PageError::NotHere),
        () = sleep(PATIENCE) => Err(PageError::Unavailable(reason)),
    }
}

/// Gives `NotHere` if the server can't be reached.
async fn wait_for<T>(
    claim: &Claim,
    server: &NodeName,
    reply: impl Future<Output = Result<Result<T, PageError>, CallError>>,
) -> Result<T, PageError> {
    let node = &claim.context.node;
    let worry = async {
        loop {
            sleep(SUSPECT_AFTER).await;
            node.suspect(server);
            claim.refresh().await;
        }
    };
    tokio::select! {
        biased;
        reply = reply => reply.unwrap_or_else(|_| {
            node.suspect(server);
            Err(PageError::NotHere)
        }),
        never = worry => never,
    }
}

pub async fn describe(claim: &Claim, position: Position) -> Result<Description, ComputeError> {
    ask(claim, &Describe { database: claim.database(), position }).await.map_err(refusal)
}

pub fn refusal(error: PageError) -> ComputeError {
    match error {
        PageError::NotHere => ComputeError::NotHere,
        PageError::TooOld { .. } => failure::unavailable(format_args!("the snapshot has expired: {error}")),
        PageError::Unavailable(reason) => failure::unavailable(reason),
        PageError::Damaged(cause) => ComputeError::Damaged(cause),
    }
}
