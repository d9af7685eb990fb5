//! Delivers one request, and decides after each failed attempt whether another is safe.
//!
//! | the attempt | outside a transaction | inside one |
//! | --- | --- | --- |
//! | was never sent, or met `NotHere` | is held, and sent again | the same; a new owner says that it was aborted |
//! | was refused as unavailable | is held, and sent again | fails |
//! | was refused because the store is down | fails | fails |
//! | was sent and not answered | is sent once more, to run only if it writes nothing | fails, outcome unknown |
//!
//! The request itself may be what ended its compute, so it is never left unanswered more than twice.
//! Once any attempt has gone unanswered, every failure is `OUTCOME_UNKNOWN`: the first copy may yet commit.
//! A replica commits nothing, so nothing that it leaves unanswered is in doubt: only its transaction is lost.

use std::sync::Arc;
use std::time::Duration;

use futures::future::Either;
use tidewell_core::NodeName;
use tidewell_hrana::code;
use tidewell_net::CallError;
use tidewell_wire::baton::Baton;
use tidewell_wire::catalog::Spread;
use tidewell_wire::compute::{ComputeError, Target};
use tidewell_wire::{Call, Message};
use tokio::time::{timeout, timeout_at};

use super::routes::{Flight, Route};
use super::{Backoff, Destination, Meant, Pending};
use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

/// A first request that takes longer than this is a slow query, not a slow wake, and gives up its turn.
const TURN_TIME_MAX: Duration = Duration::from_secs(5);
/// The most computes that one request may cost.
const UNANSWERED_MAX: u32 = 2;

/// Something to ask of a database's compute, wherever that is.
pub trait Errand: Sync {
    type Answer: Message + Sync;
    type Call: Call<Reply = Result<Self::Answer, ComputeError>> + Sync;

    /// `resent` says that an earlier copy may have run.
    fn call(&self, target: Target, resent: bool) -> Self::Call;

    /// Whether the compute can tell if a second copy is harmless.
    fn can_resend(&self) -> bool;

    fn baton(&self) -> Option<&Baton> {
        None
    }

    /// If not, it fails as not found unless the database is awake.
    fn may_wake(&self) -> bool {
        true
    }

    /// Its client has gone, so it is held no longer.
    fn is_withdrawn(&self) -> bool {
        false
    }

    /// The client went away after `call` was sent.
    fn abandoned(&self, _compute: &NodeName, _call: &Self::Call, _reply: Pending<Self::Call>) {}

    /// The part of an answer's delay that its own SQL caused.
    fn tenants_time(_answer: &Self::Answer) -> Duration {
        Duration::ZERO
    }

    /// How long it is worth holding, if less than usual.
    fn hold_time_max(&self) -> Duration {
        Duration::MAX
    }
}

/// Why an attempt has no answer.
pub(super) enum Miss {
    /// The route was out of date. Nothing ran.
    Moved,
    /// Nothing ran.
    Unsent(Failure),
    /// Nothing committed.
    Refused(Failure),
    /// Nothing committed, and another attempt would fare no better.
    Hopeless(Failure),
    Unanswered,
}

pub(super) type Attempt<T> = Result<(T, NodeName), Miss>;

impl Gateway {
    /// Gives the answer, and the compute that it came from.
    pub async fn deliver<E: Errand>(
        self: &Arc<Self>,
        to: Destination<'_>,
        errand: &E,
    ) -> Result<(E::Answer, NodeName)> {
        let mut first = None;
        if let Some(route) = self.routes.cached(to) {
            match self.try_route(to, errand, &route, false).await {
                Ok(answer) => return Ok(answer),
                Err(miss) => first = Some(miss),
            }
        }
        // Boxed, so that the usual request doesn't carry the rare one's state.
        Box::pin(self.hold(to, errand, first)).await
    }

    async fn hold<E: Errand>(
        self: &Arc<Self>,
        to: Destination<'_>,
        errand: &E,
        first: Option<Miss>,
    ) -> Result<(E::Answer, NodeName)> {
        let mut backoff = Backoff::new(self.hold_time().min(errand.hold_time_max()));
        let mut fleet = self.node.watch_fleet();
        let in_transaction = || errand.baton().is_some_and(Baton::in_transaction);
        let (mut unanswered, mut in_doubt) = (0, false);
        let mut miss = first.filter(|miss| !matches!(miss, Miss::Moved));
        let failure = loop {
            let mut earlier = None;
            if let Some(miss) = miss {
                let (failure, again) = match miss {
                    Miss::Moved => (ComputeError::NotHere.into(), true),
                    Miss::Unsent(failure) => (failure, true),
                    Miss::Refused(failure) => (failure, !in_transaction()),
                    Miss::Hopeless(failure) => (failure, false),
                    Miss::Unanswered if to.replica && in_transaction() => {
                        let message =
                            "the transaction's replica stopped answering; send ROLLBACK, and run it again";
                        (Failure::conflict(code::TRANSACTION_ABORTED, message), false)
                    }
                    Miss::Unanswered => {
                        (unanswered, in_doubt) = (unanswered + 1, !to.replica);
                        let again = errand.can_resend() && !in_transaction() && unanswered < UNANSWERED_MAX;
                        (Failure::unavailable("the database's compute stopped answering"), again)
                    }
                };
                if !(again && failure.is_transient() && backoff.pause_for_news(&mut fleet).await) {
                    break failure;
                }
                self.metrics.retries.inc();
                earlier = Some(failure);
            }
            let find = async {
                // A team's token may have come in unchecked, and must then wake nothing.
                let check = async {
                    if to.grant.rests_on_team() { self.authority.check(to.grant).await } else { Ok(()) }
                };
                let ask = async {
                    Ok(match errand.may_wake() {
                        true => self.routes.find(to).await.map(Either::Left),
                        false => Box::pin(self.routes.find_awake(to)).await.map(Either::Right),
                    })
                };
                tokio::try_join!(check, ask)?.1
            };
            let found = async {
                tokio::select! {
                    biased;
                    found = find => match found {
                        Err(failure @ Failure { awaits_node: true, .. }) => {
                            Box::pin(self.routes.find_in_standstill(to)).await.map(Either::Right).ok_or(failure)
                        }
                        found => found,
                    },
                    route = Box::pin(self.routes.find_without_catalog(to)) => {
                        self.routes.remember(to, route.clone());
                        Ok(Either::Right(route))
                    }
                }
            };
            let attempt = match timeout_at(backoff.deadline, found).await {
                _ if errand.is_withdrawn() => break Failure::unavailable("the request's client has gone"),
                Ok(Ok(Either::Left(flight))) => self.try_flight(to, errand, &flight, in_doubt).await,
                Ok(Ok(Either::Right(route))) => self.try_route(to, errand, &route, in_doubt).await,
                Ok(Err(failure)) => Err(Miss::Unsent(failure)),
                Err(_) => {
                    // The last try was cut short, so the one before it says more.
                    let late = || Failure::unavailable("the database couldn't be reached in time");
                    let standstill =
                        self.node.catalog.last_standstill().map(|it| Failure::unavailable(it.advice));
                    Err(Miss::Unsent(standstill.or(earlier).unwrap_or_else(late)))
                }
            };
            match attempt {
                Ok(answer) => return Ok(answer),
                Err(next) => miss = Some(next),
            }
        };
        Err(if in_doubt {
            Failure::outcome_unknown("the compute didn't answer the request")
        } else {
            failure
        })
    }

    async fn try_route<E: Errand>(
        self: &Arc<Self>,
        to: Destination<'_>,
        errand: &E,
        route: &Arc<Route>,
        resent: bool,
    ) -> Attempt<E::Answer> {
        if to.replica && route.computes.should_spread() {
            self.spread(to, route.clone());
        }
        self.node.network.executor().note_request(route.tenancy.database.0 as u64);
        let seat = route.computes.seat();
        let compute = self.holder(to, errand).unwrap_or(seat.compute());
        let target = route.target(to);
        let mut attempt = self.attempt(compute, errand, errand.call(target, resent)).await;
        if attempt.is_err() && Box::pin(self.is_superseded(to, errand, route, &attempt)).await {
            attempt = Err(Miss::Moved);
        }
        if attempt.as_ref().is_err_and(|miss| !matches!(miss, Miss::Refused(it) if !it.is_transient())) {
            self.routes.forget(to, route);
        }
        attempt
    }

    async fn try_flight<E: Errand>(
        &self,
        to: Destination<'_>,
        errand: &E,
        flight: &Flight,
        resent: bool,
    ) -> Attempt<E::Answer> {
        let (placement, route) = flight.found();
        if let Some(holder) = self.holder(to, errand).filter(|holder| **holder != placement.compute) {
            let target = route.target(to);
            match self.attempt(holder, errand, errand.call(target, resent)).await {
                Err(Miss::Moved | Miss::Unsent(_)) => {}
                attempt if self.is_superseded(to, errand, route, &attempt).await => {
                    flight.land();
                    return Err(Miss::Moved);
                }
                attempt => return attempt,
            }
        }
        let mut attempt = std::pin::pin!(self.try_placement(to, errand, placement, resent));
        let (attempt, other_route) = match timeout(TURN_TIME_MAX, &mut attempt).await {
            Ok(attempt) => attempt,
            Err(_) => {
                flight.land();
                attempt.await
            }
        };
        if attempt.is_ok() {
            self.routes.remember(to, other_route.unwrap_or_else(|| route.clone()));
        }
        flight.land();
        if let Ok((answer, _)) = &attempt {
            flight.time(E::tenants_time(answer));
        }
        if self.is_superseded(to, errand, route, &attempt).await { Err(Miss::Moved) } else { attempt }
    }

    /// Whether a baton was refused only because the route leads to an earlier database of the same name.
    async fn is_superseded<E: Errand>(
        &self,
        to: Destination<'_>,
        errand: &E,
        route: &Route,
        attempt: &Attempt<E::Answer>,
    ) -> bool {
        let routed = route.tenancy.database;
        matches!(attempt, Err(Miss::Refused(failure)) if failure.code == code::STREAM_EXPIRED)
            && errand.baton().is_some_and(|baton| baton.database != routed)
            && !self.routes.row(to).await.is_ok_and(|row| row.id == routed)
    }

    /// The replica that holds the stream's connection. A primary's streams are all in one place anyway.
    fn holder<'a>(&self, to: Destination, errand: &'a impl Errand) -> Option<&'a NodeName> {
        let baton = if to.replica { errand.baton() } else { None }?;
        Some(&baton.held_by.as_ref()?.node).filter(|node| self.peers.is_alive(node))
    }

    pub(super) async fn attempt<E: Errand>(
        &self,
        compute: &NodeName,
        errand: &E,
        call: E::Call,
    ) -> Attempt<E::Answer> {
        match self
            .peers
            .call_or_bequeath(compute, &call, |reply| errand.abandoned(compute, &call, reply))
            .await
        {
            Ok(Ok(answer)) => Ok((answer, compute.clone())),
            Ok(Err(ComputeError::NotHere)) => Err(Miss::Moved),
            Ok(Err(error @ ComputeError::StoreDown)) => Err(Miss::Hopeless(error.into())),
            Ok(Err(error)) => Err(Miss::Refused(error.into())),
            Err(CallError::Lost) => Err(Miss::Unanswered),
            Err(CallError::Refused | CallError::NotSent | CallError::Unsupported) => {
                Err(Miss::Unsent(Failure::unavailable(format_args!("{compute} can't be reached"))))
            }
        }
    }

    /// Starts one more replica behind the clients' backs, and routes to it once it answers.
    fn spread(self: &Arc<Self>, to: Destination, busy: Arc<Route>) {
        let (gateway, name) = (self.clone(), to.name.to_owned());
        tokio::spawn(async move {
            let (spread, asked) = (Spread(name.clone()), std::time::Instant::now());
            let Ok(Some(placement)) = gateway.node.catalog.call(&spread).await else { return };
            let route = gateway.routes.route(&placement, true, asked);
            let (compute, database) = (placement.compute.clone(), placement.row.id);
            let target = Target::placed(placement, true);
            if route.breadth() <= busy.breadth() {
                return;
            }
            if let Ok(Ok(_)) = gateway.peers.call(&compute, &crate::sql::trivial_query(target)).await {
                gateway.routes.remember(
                    Destination {
                        grant: &Grant::Admin,
                        name: &name,
                        meant: Meant::Exactly(database),
                        replica: true,
                    },
                    route,
                );
            }
        });
    }
}
