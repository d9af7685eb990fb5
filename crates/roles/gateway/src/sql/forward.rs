//! Sends a JSON pipeline or cursor to its compute as bytes, and fetches the answer's parts as the client reads.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{Stream, TryStreamExt};
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use tidewell_core::activity::Cost;
use tidewell_core::activity::RequestId;
use tidewell_core::{NodeName, Position};
use tidewell_hrana::{Manner, PipelineRequest, StreamRequest, to_json};
use tidewell_net::Link;
use tidewell_wire::baton::Baton;
use tidewell_wire::compute::{
    Abandon, ComputeError, Endpoint, Sql, SqlAnswer, SqlMore, SqlOnce, Standpoint, Target,
};
use tidewell_wire::version::Version;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::stranded;
use super::translate::no_room_for_answer;
use crate::body::{Charge, Payer, SMALL_BYTES};
use crate::deliver::{Errand, trivial_query};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::meter::Till;
use crate::routing::{Destination, Pending};

/// The position may never come, and the client can fall back on the primary.
const MIN_POSITION_HOLD_TIME: Duration = Duration::from_secs(5);

/// After this, a departed client's stream is left to the compute's own time-outs.
const ABANDONED_WAIT_MAX: Duration = Duration::from_secs(60);
/// By then, a writer that waits has had the transaction aborted anyway.
const GIVE_UP_TIME_MAX: Duration = Duration::from_secs(10);

pub struct Query<'a> {
    pub id: RequestId,
    pub to: Destination<'a>,
    pub endpoint: Endpoint,
    pub manner: Manner,
    pub body: Bytes,
    pub min_position: Option<Position>,
    pub sender: Sender<'a>,
    /// Present if the client gets the answer in another form, which is then counted in its place.
    pub till: Option<&'a Till>,
}

#[derive(Clone, Copy)]
pub enum Sender<'a> {
    /// Its request is dropped if it hangs up.
    Http,
    /// The token is cancelled when the socket closes.
    Socket(&'a CancellationToken),
    /// It is closing a stream on a client's behalf.
    Gateway,
}

struct Forwarding<'a> {
    gateway: &'a Arc<Gateway>,
    query: &'a Query<'a>,
    id: u64,
    /// Parsed only for a replica, or after a failure.
    baton: OnceLock<Option<Baton>>,
}

/// A status-200 answer. Dropping it before its end cancels the rest.
pub struct Answer {
    pub position: Position,
    first: Option<Bytes>,
    rest: Option<Rest>,
    /// All the parts of one that starts before its compute has answered.
    early: Option<Mutex<BoxStream<'static, Result<Bytes>>>>,
    /// Who pays for the parts of one that is passed on as it is, and what the first has cost.
    passing: Option<Box<(Payer, Charge)>>,
}

struct Rest {
    gateway: Arc<Gateway>,
    compute: NodeName,
    token: u64,
}

impl Gateway {
    /// On a stream that has a baton, a failure becomes an answer whose statements have failed.
    pub async fn forward(self: &Arc<Self>, query: &Query<'_>) -> Result<Answer> {
        super::first_push::refuse_wide_token(query.to, &query.body)?;
        let started = Instant::now();
        let errand = Forwarding::new(self, query);
        // The client has gone, and can't know whether this ran. Its next request may be the start of another try.
        let unheard = scopeguard::guard((), |()| {
            errand.baton().inspect(|baton| self.give_up(query.to, baton));
            self.metrics.abandoned_requests.inc();
            self.note_if_slow((query.id, started), query.to, Err("abandoned"));
        });
        let outcome = self.deliver(query.to, &errand).await;
        ScopeGuard::into_inner(unheard);
        self.metrics.sql_seconds.observe(started.elapsed().as_secs_f64());
        let account = outcome.as_ref().map(|(answer, compute)| (compute, &answer.spent));
        self.note_if_slow((query.id, started), query.to, account.map_err(|failure| &*failure.code));
        match outcome {
            Ok((SqlAnswer { position, body, more, .. }, compute)) => {
                let rest = more.map(|token| Rest { gateway: self.clone(), compute, token });
                Ok(Answer { position, first: Some(body), rest, early: None, passing: None })
            }
            Err(failure) => {
                query.till.inspect(|till| till.set_waived(true));
                Box::pin(stranded::answer_or_renew(self, query, failure)).await
            }
        }
    }

    /// The same for an answer that goes to its client as it is. Each part counts against its team until the client has taken it.
    pub async fn pass_on(self: &Arc<Self>, query: Query<'_>) -> Result<Answer> {
        let mut answer = self.forward(&query).await?;
        let start = answer.first.as_deref().unwrap_or_default();
        if start.len() <= SMALL_BYTES && answer.rest.is_none() {
            return Ok(answer);
        }
        let payer = self.bodies.payer(query.to);
        if let Ok(charge) = self.bodies.charge_passing(payer, start.len()) {
            answer.passing = Some((payer, charge).into());
            return Ok(answer);
        }
        // Nobody will get its baton.
        stranded::leading_baton(self, start).inspect(|baton| self.give_up(query.to, baton));
        drop(answer);
        Box::pin(stranded::answer_or_renew(self, &query, no_room_for_answer())).await
    }

    /// Has the baton's transaction rolled back, if it has a live one, without waiting.
    pub fn give_up(self: &Arc<Self>, to: Destination, baton: &Baton) {
        if self.is_live(baton) {
            self.close_later(to, baton.clone().abandoned())();
        }
    }

    /// Something that does the same when it is called, unless the baton has been used by then.
    pub fn closer(self: &Arc<Self>, to: Destination, baton: Baton) -> Option<Box<dyn FnOnce() + Send>> {
        self.is_live(&baton).then(|| Box::new(self.close_later(to, baton)) as _)
    }

    fn is_live(&self, baton: &Baton) -> bool {
        baton.in_transaction() && baton.held_by.as_ref().is_some_and(|it| self.peers.is_alive(&it.node))
    }

    /// Closes a stream whose client is done with it.
    pub async fn close(self: &Arc<Self>, to: Destination<'_>, baton: &Baton) {
        if self.send_close(to, baton).await.is_err_and(|it| stranded::has_say(&it)) {
            self.give_up(to, baton);
        }
    }

    /// This is an ordinary request, so it needs the same authority as the client's own `close`.
    async fn send_close(self: &Arc<Self>, to: Destination<'_>, baton: &Baton) -> Result<()> {
        let ((id, manner), body, sender) = (Default::default(), self.closing(baton), Sender::Gateway);
        let query = &Query {
            id,
            to,
            endpoint: Endpoint::Pipeline,
            manner,
            body,
            min_position: None,
            sender,
            till: None,
        };
        self.deliver(to, &Forwarding::new(self, query)).await.map(drop)
    }

    fn close_later(self: &Arc<Self>, to: Destination, baton: Baton) -> impl FnOnce() + Send + use<> {
        let (gateway, grant, name) = (self.clone(), to.grant.clone(), to.name.to_owned());
        let (meant, replica) = (to.meant, to.replica);
        move || {
            tokio::spawn(timeout(GIVE_UP_TIME_MAX, async move {
                let to = Destination { grant: &grant, name: &name, meant, replica };
                gateway.send_close(to, &baton).await.ok();
            }));
        }
    }

    fn closing(&self, baton: &Baton) -> Bytes {
        to_json(&PipelineRequest {
            baton: Some(self.batons.seal(baton)),
            requests: vec![StreamRequest::Close],
        })
        .into()
    }
}

impl<'a> Forwarding<'a> {
    fn new(gateway: &'a Arc<Gateway>, query: &'a Query<'a>) -> Self {
        Self { gateway, query, id: rand::random(), baton: OnceLock::new() }
    }
}

impl Errand for Forwarding<'_> {
    type Answer = SqlAnswer;
    type Call = SqlOnce;

    fn call(&self, target: Target, resent: bool, standpoint: Option<Standpoint>) -> SqlOnce {
        let Query { id: request, to, endpoint, manner, ref body, min_position, .. } = *self.query;
        let read_only = to.grant.access() == tidewell_wire::keyring::Access::ReadOnly;
        let token = self.gateway.authority.token(to.grant);
        let is_translated = match self.query.till {
            Some(till) => self.gateway.meter.aim(till, target.database, to.grant.owner()),
            // No client gets such an answer.
            None => {
                matches!(self.query.sender, Sender::Gateway)
                    && self.gateway.node.versions().may_use(Version::RELEASE_0_4)
            }
        };
        let sql = Sql {
            id: self.id,
            request,
            target,
            endpoint,
            manner,
            body: body.clone(),
            read_only,
            token,
            resent,
            min_position,
        };
        SqlOnce { sql, standpoint, is_translated }
    }

    /// Until an upgrade is final there are no standpoints or tills, and some computes know only the older call.
    fn send(link: &Link, call: &SqlOnce) -> Pending<SqlOnce> {
        if call.standpoint.is_some() || call.is_translated {
            Box::pin(link.call(call))
        } else {
            Box::pin(link.call(&call.sql))
        }
    }

    fn position(answer: &SqlAnswer) -> Position {
        answer.position
    }

    fn can_resend(&self) -> bool {
        true
    }

    fn baton(&self) -> Option<&Baton> {
        self.baton.get_or_init(|| stranded::baton_in(self.gateway, &self.query.body)).as_ref()
    }

    /// An idle database holds no stream to close.
    fn may_wake(&self) -> bool {
        !matches!(self.query.sender, Sender::Gateway)
    }

    fn is_withdrawn(&self) -> bool {
        matches!(self.query.sender, Sender::Socket(closed) if closed.is_cancelled())
    }

    /// Nobody will get the answer's baton, so a transaction that it leaves open would hold the write lock for nothing.
    fn abandoned(&self, compute: &NodeName, SqlOnce { sql: call, .. }: &SqlOnce, reply: Pending<SqlOnce>) {
        let (gateway, compute) = (self.gateway.clone(), compute.clone());
        drop(gateway.node.link(&compute).call(&Abandon(call.id)));
        let target = Target { placement: None, ..call.target.clone() };
        let like = Sql { read_only: call.read_only, token: call.token.clone(), ..trivial_query(target) };
        tokio::spawn(timeout(ABANDONED_WAIT_MAX, async move {
            let SqlAnswer { position, body, more, .. } = reply.await.ok()?.ok()?;
            let rest = more.map(|token| Rest { gateway: gateway.clone(), compute: compute.clone(), token });
            drop(Answer { position, first: None, rest, early: None, passing: None });
            let baton = stranded::leading_baton(&gateway, &body).filter(|baton| baton.held_by.is_some())?;
            gateway.peers.call(&compute, &Sql { body: gateway.closing(&baton), ..like }).await.ok()
        }));
    }

    fn cost(answer: &SqlAnswer) -> Cost {
        answer.spent.cost
    }

    fn hold_time_max(&self) -> Duration {
        self.query.min_position.map_or(Duration::MAX, |_| MIN_POSITION_HOLD_TIME)
    }
}

impl Answer {
    pub fn whole(position: Position, body: Bytes) -> Self {
        Self { position, first: Some(body), rest: None, early: None, passing: None }
    }

    pub fn early(parts: BoxStream<'static, Result<Bytes>>) -> Self {
        Self {
            position: Position::default(),
            first: None,
            rest: None,
            early: Some(Mutex::new(parts)),
            passing: None,
        }
    }

    /// Whether it starts before its position is known.
    pub fn is_early(&self) -> bool {
        self.early.is_some()
    }

    /// The first part, if it hasn't been taken.
    pub fn start(&self) -> Option<Bytes> {
        self.first.clone()
    }

    pub fn replace_start(&mut self, start: Bytes) {
        self.first = Some(start);
    }

    pub fn is_done(&self) -> bool {
        self.first.is_none() && self.rest.is_none() && self.early.is_none()
    }

    /// The body, if it came in one part.
    pub fn take_whole(&mut self) -> Option<Bytes> {
        if self.rest.is_none() { self.take_first() } else { None }
    }

    fn take_first(&mut self) -> Option<Bytes> {
        let first = self.first.take()?;
        Some(match &mut self.passing {
            Some(passing) => std::mem::take(&mut passing.1).attach(first),
            None => first,
        })
    }

    /// Part of the request has run by now, so no failure here is a refusal.
    pub async fn next_part(&mut self) -> Result<Option<Bytes>> {
        if let Some(first) = self.take_first() {
            return Ok(Some(first));
        }
        if let Some(parts) = &mut self.early {
            return parts.get_mut().try_next().await;
        }
        let Some(rest) = &mut self.rest else { return Ok(None) };
        let more = SqlMore { token: rest.token, cancel: false };
        let part = match rest.gateway.peers.call(&rest.compute, &more).await {
            Ok(Ok(part)) => part,
            // Its token has lapsed, and it has committed nothing.
            Ok(Err(lapse @ ComputeError::Invalid { .. })) => return Err(lapse.into()),
            _ => return Err(Failure::outcome_unknown("the compute stopped in the middle of its answer")),
        };
        let charge =
            self.passing.as_ref().map(|it| rest.gateway.bodies.charge_passing(it.0, part.body.len()));
        match part.more {
            Some(token) => rest.token = token,
            None => self.rest = None,
        }
        Ok(Some(match charge {
            Some(charge) => charge.map_err(|_| no_room_for_answer())?.attach(part.body),
            None => part.body,
        }))
    }

    pub fn into_parts(self) -> impl Stream<Item = Result<Bytes>> {
        futures::stream::try_unfold(self, async |mut answer| {
            Ok(answer.next_part().await?.map(|part| (part, answer)))
        })
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        if let Some(Rest { gateway, compute, token }) = self.rest.take() {
            // The call is queued at once, and its reply is of no use.
            drop(gateway.node.link(&compute).call(&SqlMore { token, cancel: true }));
        }
    }
}
