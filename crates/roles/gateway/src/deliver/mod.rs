//! Delivers one request, and decides after each failed attempt whether another is safe.
//!
//! | the attempt | outside a transaction | inside one |
//! | --- | --- | --- |
//! | was never sent, or met `NotHere` | is held, and sent again | the same; a new owner says that it was aborted |
//! | was refused as unavailable | is held, and sent again | fails |
//! | was refused because the store is down | fails | fails |
//! | was sent and not answered | is sent once more, to run only if it writes nothing, or if the log shows that the first copy never commits | fails, outcome unknown |
//!
//! The request itself may be what ended its compute, so it is never left unanswered more than twice.
//! Once any attempt has gone unanswered, every failure is `OUTCOME_UNKNOWN`: the first copy may yet commit.
//! A replica commits nothing, so nothing that it leaves unanswered is in doubt: only its transaction is lost.

pub mod second_try;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::Either;
use tidewell_core::activity::{Cost, RequestId};
use tidewell_core::{DatabaseId, NodeName, Position};
use tidewell_hrana::{Manner, code};
use tidewell_net::{CallError, Link};
use tidewell_wire::baton::Baton;
use tidewell_wire::catalog::Spread;
use tidewell_wire::compute::{ComputeError, Endpoint, Sql, Standpoint, Target, Token};
use tidewell_wire::version::Version;
use tidewell_wire::{Call, Message};
use tokio::time::{timeout, timeout_at};

use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::routes::{Flight, Route};
use crate::routing::{Backoff, Destination, Meant, Pending};

/// A first request that takes longer than this is a slow query, not a slow wake, and gives up its turn.
const TURN_TIME_MAX: Duration = Duration::from_secs(5);
/// The most computes that one request may cost.
const UNANSWERED_MAX: u32 = 2;

/// Something to ask of a database's compute, wherever that is.
pub trait Errand: Sync {
    type Answer: Message + Sync;
    type Call: Call<Reply = Result<Self::Answer, ComputeError>> + Sync;

    /// `resent` says that an earlier copy may have run. [`SqlOnce`](tidewell_wire::compute::SqlOnce) says what the standpoint is.
    fn call(&self, target: Target, resent: bool, standpoint: Option<Standpoint>) -> Self::Call;

    fn send(link: &Link, call: &Self::Call) -> Pending<Self::Call> {
        Box::pin(link.call(call))
    }

    /// A committed position that an answer tells of, if its call heeds standpoints.
    fn position(_answer: &Self::Answer) -> Position {
        Position::default()
    }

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

    /// What an answer's SQL took.
    fn cost(_answer: &Self::Answer) -> Cost {
        Cost::default()
    }

    /// How long it is worth holding, if less than usual.
    fn hold_time_max(&self) -> Duration {
        Duration::MAX
    }
}

/// Why an attempt has no answer.
pub(crate) enum Miss {
    /// The route was out of date. Nothing ran.
    Moved,
    /// Nothing ran.
    Unsent(Failure),
    /// Nothing committed.
    Refused(Failure),
    /// Nothing committed, and another attempt would fare no better.
    Hopeless(Failure),
    Unanswered(Doubt),
}

/// Whether an earlier copy may have run.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Doubt {
    None,
    /// It was sent to this database, from this standpoint.
    Traceable(DatabaseId, Standpoint),
    Lasting,
}

pub(crate) type Attempt<T> = Result<(T, NodeName), Miss>;

impl Gateway {
    /// Gives the answer, and the compute that it came from.
    pub async fn deliver<E: Errand>(
        self: &Arc<Self>,
        to: Destination<'_>,
        errand: &E,
    ) -> Result<(E::Answer, NodeName)> {
        let first = match self.routes.cached(to) {
            Some(route) => match self.try_route(to, errand, &route, Doubt::None).await {
                Ok(answer) => return Ok(answer),
                Err(miss) => Some(miss),
            },
            None => None,
        };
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
        let (mut unanswered, mut doubt) = (0, Doubt::None);
        let mut miss = first.filter(|miss| !matches!(miss, Miss::Moved));
        let failure = loop {
            let mut earlier = None;
            if let Some(miss) = miss {
                let (failure, again) = match miss {
                    Miss::Moved => (ComputeError::NotHere.into(), true),
                    Miss::Unsent(failure) => (failure, true),
                    Miss::Refused(failure) => (failure, !in_transaction()),
                    Miss::Hopeless(failure) => (failure, false),
                    Miss::Unanswered(_) if to.replica && in_transaction() => {
                        let message =
                            "the transaction's replica stopped answering; send ROLLBACK, and run it again";
                        (Failure::conflict(code::TRANSACTION_ABORTED, message), false)
                    }
                    Miss::Unanswered(left) => {
                        (unanswered, doubt) = (unanswered + 1, if to.replica { Doubt::None } else { left });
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
                Ok(Ok(Either::Left(flight))) => self.try_flight(to, errand, &flight, doubt).await,
                Ok(Ok(Either::Right(route))) => self.try_route(to, errand, &route, doubt).await,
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
        Err(if doubt != Doubt::None {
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
        doubt: Doubt,
    ) -> Attempt<E::Answer> {
        if to.replica && route.computes.should_spread() {
            self.spread(to, route.clone());
        }
        self.node.network.executor().note_request(route.tenancy.database.0 as u64);
        let seat = route.computes.seat();
        let compute = self.holder(to, errand).unwrap_or(seat.compute());
        // Boxed, or each of the futures around it would move it twice more.
        match Box::pin(self.attempt(compute, errand, route, || route.target(to), doubt)).await {
            Ok(answer) => Ok(answer),
            missed => Box::pin(self.judge_route(to, errand, route, missed)).await,
        }
    }

    /// Forgets a route, unless the miss was no fault of it.
    async fn judge_route<E: Errand>(
        &self,
        to: Destination<'_>,
        errand: &E,
        route: &Arc<Route>,
        mut attempt: Attempt<E::Answer>,
    ) -> Attempt<E::Answer> {
        if self.is_superseded(to, errand, route, &attempt).await {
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
        doubt: Doubt,
    ) -> Attempt<E::Answer> {
        let (placement, route) = flight.found();
        if let Some(holder) = self.holder(to, errand).filter(|holder| **holder != placement.compute) {
            match self.attempt(holder, errand, route, || route.target(to), doubt).await {
                Err(Miss::Moved | Miss::Unsent(_)) => {}
                attempt if self.is_superseded(to, errand, route, &attempt).await => {
                    flight.land();
                    return Err(Miss::Moved);
                }
                attempt => return attempt,
            }
        }
        let mut attempt = std::pin::pin!(self.try_placement(to, errand, flight.found(), doubt));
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
            flight.time(&E::cost(answer));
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

    pub(crate) async fn attempt<E: Errand>(
        &self,
        compute: &NodeName,
        errand: &E,
        route: &Route,
        target: impl Fn() -> Target,
        doubt: Doubt,
    ) -> Attempt<E::Answer> {
        loop {
            let (target, database) = (target(), route.tenancy.database);
            let is_bound =
                doubt == Doubt::None && !target.replica && self.node.versions().may_use(Version::RELEASE_0_4);
            let bound = is_bound.then(|| route.outlook.get());
            let call = match doubt {
                Doubt::None => errand.call(target, false, bound),
                Doubt::Traceable(first, from) if first == database => errand.call(target, true, Some(from)),
                // The name has passed to another database since, as by a reset.
                Doubt::Traceable(..) | Doubt::Lasting => errand.call(target, true, None),
            };
            let abandon = |reply| errand.abandoned(compute, &call, reply);
            return match self.peers.call_or_bequeath(compute, |link| E::send(link, &call), abandon).await {
                Ok(Ok(answer)) => {
                    bound.inspect(|from| route.outlook.note_answer(*from, E::position(&answer)));
                    Ok((answer, compute.clone()))
                }
                Ok(Err(ComputeError::Passed(standpoint))) => {
                    route.outlook.set(standpoint);
                    continue;
                }
                Ok(Err(ComputeError::NotHere)) => Err(Miss::Moved),
                Ok(Err(error @ ComputeError::StoreDown)) => Err(Miss::Hopeless(error.into())),
                Ok(Err(error)) => Err(Miss::Refused(error.into())),
                Err(CallError::Lost) => Err(Miss::Unanswered(
                    bound.map_or(Doubt::Lasting, |from| Doubt::Traceable(database, from)),
                )),
                Err(
                    CallError::Refused | CallError::NotSent | CallError::Unsupported | CallError::Forbidden,
                ) => Err(Miss::Unsent(Failure::unavailable(format_args!("{compute} can't be reached")))),
            };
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
            if let Ok(Ok(_)) = gateway.peers.call(&compute, &trivial_query(target)).await {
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

/// A query whose only effect is to wake its target.
pub fn trivial_query(target: Target) -> Sql {
    let body = br#"{"requests":[{"type":"execute","stmt":{"sql":"SELECT 1"}},{"type":"close"}]}"#;
    Sql {
        id: rand::random(),
        request: RequestId::default(),
        target,
        endpoint: Endpoint::Pipeline,
        manner: Manner::default(),
        body: Bytes::from_static(body),
        read_only: true,
        token: Token::Admin,
        resent: false,
        min_position: None,
    }
}
