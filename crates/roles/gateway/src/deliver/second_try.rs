//! Sends a wake to a second compute when the first has fallen silent, without waiting for the catalog's verdict.
//!
//! That is safe even for a write. Both copies carry a row that has no owner, and a compute runs such a request only as the
//! writer of that row's next term. A term has one writer, so at most one copy runs.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use tidewell_hrana::code;
use tidewell_wire::catalog::Placement;
use tidewell_wire::compute::Target;
use tokio::time::sleep;

use crate::deliver::{Attempt, Doubt, Errand, Miss};
use crate::gateway::Gateway;
use crate::routing::Destination;
use crate::routing::routes::Route;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// A silence takes longer than this to show.
const FIRST_LOOK_AFTER: Duration = Duration::from_millis(250);
const ASK_GAP_MAX: Duration = Duration::from_secs(2);

impl Gateway {
    /// Tries a placement. If the answer came from another, also gives that one's route.
    pub(crate) async fn try_placement<E: Errand>(
        &self,
        to: Destination<'_>,
        errand: &E,
        (placement, first_route): &(Placement, Arc<Route>),
        doubt: Doubt,
    ) -> (Attempt<E::Answer>, Option<Arc<Route>>) {
        let attempt = async |placement: &Placement, route: &Route| {
            let target = || Target::placed(placement.clone(), to.replica);
            self.attempt(&placement.compute, errand, route, target, doubt).await
        };
        let mut first = pin!(attempt(placement, first_route));
        let (other, route) = tokio::select! {
            biased;
            outcome = &mut first => return (outcome, None),
            other = self.elsewhere(to, placement), if !to.replica && placement.row.owner.is_none() => other,
        };
        self.metrics.retries.inc();
        let outcome = match select(first, Box::pin(attempt(&other, &route))).await {
            Either::Left((sooner, later)) => settle(sooner, later).await,
            Either::Right((sooner, later)) => settle(sooner, later).await,
        };
        let has_moved = outcome.as_ref().is_ok_and(|(_, compute)| *compute == other.compute);
        (outcome, has_moved.then_some(route))
    }

    /// Waits until the compute is silent, and the catalog would now have another wake the database from the same term.
    async fn elsewhere(&self, to: Destination<'_>, first: &Placement) -> (Placement, Arc<Route>) {
        sleep(FIRST_LOOK_AFTER).await;
        let mut gap = LOOK_EVERY;
        loop {
            if self.peers.is_silent(&first.compute) || !self.peers.is_alive(&first.compute) {
                match Box::pin(self.routes.ask(to)).await {
                    Ok(Some((other, _)))
                        if (other.row.id, other.row.term) != (first.row.id, first.row.term) =>
                    {
                        // It has woken, and only a take-over can move it.
                        return std::future::pending().await;
                    }
                    Ok(Some((other, route)))
                        if other.compute != first.compute
                            && other.row.owner.is_none()
                            && other.naming.at == first.naming.at =>
                    {
                        return (other, route);
                    }
                    _ => gap = ASK_GAP_MAX.min(2 * gap),
                }
            }
            sleep(gap).await;
        }
    }
}

/// An answer shows that the other copy will never run. A failure doesn't, and the graver one must be reported.
async fn settle<T>(sooner: Attempt<T>, later: impl Future<Output = Attempt<T>>) -> Attempt<T> {
    let Err(sooner) = sooner else { return sooner };
    let gravity = |miss: &Miss| match miss {
        Miss::Moved => 0,
        Miss::Unsent(_) => 1,
        Miss::Refused(failure) if failure.code != code::OUTCOME_UNKNOWN => 2,
        Miss::Hopeless(_) => 2,
        Miss::Unanswered(Doubt::Traceable(..)) => 3,
        Miss::Unanswered(_) => 4,
        Miss::Refused(_) => 5,
    };
    later.await.map_err(|later| std::cmp::max_by_key(sooner, later, gravity))
}

#[tokio::test]
async fn a_refusal_of_one_copy_promises_nothing_of_the_other() {
    use std::future::ready;

    let refused = || Err::<((), _), _>(Miss::Refused(crate::failure::Failure::unavailable("busy")));
    assert!(settle(refused(), ready(Ok(((), "compute".into())))).await.is_ok());
    let unanswered = || Err(Miss::Unanswered(Doubt::Lasting));
    assert!(matches!(settle(refused(), ready(unanswered())).await, Err(Miss::Unanswered(_))));
    assert!(matches!(settle(unanswered(), ready(refused())).await, Err(Miss::Unanswered(_))));
}
