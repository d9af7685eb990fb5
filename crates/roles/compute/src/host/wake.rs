//! Brings a database to this compute: a wake, a take-over or a new replica.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{Stream, StreamExt};
use tidewell_core::{Position, Record, Timestamp};
use tidewell_hrana::Stmt;
use tidewell_log_client::{End, Followed, Writer};
use tidewell_node::ask_or_outwait;
use tidewell_wire::catalog::{Placement, Refusal, RowsChanged};
use tidewell_wire::compute::{ComputeError, Target};
use tidewell_wire::fleet::{NodeState, Role};
use tidewell_wire::names::ReadOusted;
use tidewell_wire::page::{Clues, Description, Prepare};
use tidewell_wire::row::{Row, Usage};
use tokio::time::{Instant, sleep, timeout};

use crate::batches::Batches;
use crate::claim::{Claim, Key};
use crate::context::Context;
use crate::database::Side;
use crate::failure;
use crate::ownership::Ownership;
use crate::pages::{Cache, Pages, Paging, Snapshot, server};
use crate::primary::Primary;
use crate::replica::Replica;

const HOPE_LASTS: Duration = Duration::from_millis(250);
const LOOK_FOR_LOSS_EVERY: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
const LAST_RECORD_TIME_MAX: Duration = Duration::from_secs(25);

/// Starts a primary's term: at once, unless it must wait for the store anyway.
pub fn begin(context: &Context, cache: &Cache, batches: &Arc<Batches>, placement: &Placement) -> Writer {
    let row = &placement.row;
    let is_cold = row.head.is_some()
        && row.open_segment().is_none()
        && !cache.holds(Key { database: row.id, replica: false });
    let mut prepared = prepare(context, placement, is_cold);
    let writer = context.log.writer(row.clone(), placement.page_server.clone(), None);
    if is_cold {
        batches.begin_later(writer.clone());
        let (batches, writer) = (batches.clone(), writer.clone());
        context.spawn(async move {
            tokio::select! {
                _ = prepared.next() => batches.hurry(&writer),
                _ = writer.serving() => {}
            }
        });
    } else {
        writer.begin();
    }
    writer
}

fn prepare(
    context: &Context,
    placement: &Placement,
    wants_answer: bool,
) -> impl Stream + Send + Unpin + use<> {
    context.page_link(&placement.page_server).stream(&Prepare { row: placement.row.clone(), wants_answer })
}

/// Tells the page server what a request seeks, if it is one that may wake its database.
pub fn send_clues<'a>(context: &Context, target: &Target, statements: impl Iterator<Item = &'a Stmt>) {
    let Some(placement) = &target.placement else { return };
    let Some(head) = &placement.row.head else { return };
    let mut is_preamble = None;
    let note = |stmt: &&Stmt| {
        is_preamble = Some(is_preamble.unwrap_or(true) && tidewell_lookahead::is_preamble(stmt))
    };
    let clues = tidewell_lookahead::clues(statements.inspect(note));
    let is_preamble = is_preamble.unwrap_or(false);
    if is_preamble || head.signposts.is_some() && !clues.is_empty() {
        let Row { id: database, page_size, ref team, .. } = placement.row;
        let notice =
            Clues { database, team: team.clone(), head: head.clone(), clues, page_size, is_preamble };
        context.page_link(&placement.page_server).notify(&notice);
    }
}

/// Waits until the database can be served: by `writer`, or else as a replica.
pub async fn finish(
    context: &Arc<Context>,
    paging: &Arc<Paging>,
    ownership: Arc<Ownership>,
    writer: Option<Writer>,
    placement: &Placement,
) -> Result<Side, ComputeError> {
    match writer {
        Some(writer) => primary(context, paging, ownership, writer, placement).await.map(Side::Primary),
        None => replica(context, paging, ownership, placement.clone()).await.map(Side::Replica),
    }
}

async fn primary(
    context: &Arc<Context>,
    paging: &Arc<Paging>,
    ownership: Arc<Ownership>,
    writer: Writer,
    placement: &Placement,
) -> Result<Arc<Primary>, ComputeError> {
    writer.serving().await.map_err(|end| match end {
        End::Suspended | End::Fenced(_) => ComputeError::NotHere,
        End::Refused(Refusal::Damaged(damage)) => ComputeError::Damaged(damage),
        End::Overloaded(_) | End::Refused(_) => failure::overloaded(end),
    })?;
    let (row, position) = (writer.row(), writer.commit_point());
    if row.term != writer.term() {
        // Its position may not be of that row's history.
        return Err(ComputeError::NotHere);
    }
    let claim = Claim::new(context.clone(), ownership, false, writer.claim(), row);
    let Description { page_count, timestamp } = if placement.row.open_segment().is_some() {
        context.metrics.take_overs.inc();
        tokio::select! {
            biased;
            damage = until_lost(&claim) => {
                // The page count may be lost too, and the catalog goes by none until the mark has gone.
                writer.suspend(claim.row().page_count, Usage::default()).await.ok();
                return Err(ComputeError::Damaged(damage));
            }
            described = describe(paging, &claim, position) => described?,
        }
    } else {
        // The wake succeeded in the very term after this row's, so nothing was committed in between.
        assert_eq!(position, placement.row.position, "a wake starts where the row ends");
        Description { page_count: claim.row().page_count, timestamp: Timestamp(0) }
    };
    if claim.row().extras.had_replicas && claim.row().extras.rewind.is_some_and(|it| position <= it.end) {
        Box::pin(outlast_old_replicas(&claim)).await;
    }
    let primary =
        Primary::new(Pages::new(paging, claim, Snapshot { position, page_count }), writer, timestamp);
    primary.start_quota(placement);
    Ok(primary)
}

/// Returns once no replica of an earlier history can answer, so that its positions may be given out again. One may have
/// left the row before the rewind, so the catalog says whom to tell.
async fn outlast_old_replicas(claim: &Claim) {
    let node = &claim.context.node;
    let ousted = loop {
        match node.catalog.call(&ReadOusted(claim.database())).await {
            Ok(ousted) => break ousted,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    };
    let news = &RowsChanged(vec![Row::clone(&claim.row())]);
    let tell = |(compute, left)| ask_or_outwait(left, move || node.link(&compute).call(news));
    join_all(ousted.into_iter().map(tell)).await;
}

/// Returns once the row shows a lost commit.
async fn until_lost(claim: &Claim) -> String {
    loop {
        if let Some(damage) = claim.row().damage() {
            return damage;
        }
        sleep(LOOK_FOR_LOSS_EVERY).await;
        claim.refresh().await;
    }
}

async fn describe(
    paging: &Arc<Paging>,
    claim: &Claim,
    position: Position,
) -> Result<Description, ComputeError> {
    match server::describe(paging, claim, position).await {
        // Unless it starts, it can never be suspended. Its reads meet the damage, as they do after a wake.
        Err(damage @ ComputeError::Damaged(_)) => describe_from_log(claim, position).await.ok_or(damage),
        described => described,
    }
}

/// Describes a committed position without the store: by its record, or by the row if its head is there.
async fn describe_from_log(claim: &Claim, position: Position) -> Option<Description> {
    let mut row = Row::clone(&claim.row());
    if row.history() != claim.history {
        return None;
    }
    if row.uploaded() < position {
        let follower = claim.context.log.follow(row, position.previous());
        follower.want(position);
        if let Followed::Records { records, .. } =
            timeout(LAST_RECORD_TIME_MAX, follower.next()).await.ok()?
        {
            let Record { page_count, timestamp, .. } =
                Record::decode(records.first()?, claim.database(), position).ok()?;
            return Some(Description { page_count, timestamp });
        }
        row = follower.row();
    }
    let head =
        row.head.as_ref().filter(|head| head.position == position && row.history() == claim.history)?;
    Some(Description { page_count: head.page_count, timestamp: Timestamp(0) })
}

async fn replica(
    context: &Arc<Context>,
    paging: &Arc<Paging>,
    ownership: Arc<Ownership>,
    placement: Placement,
) -> Result<Arc<Replica>, ComputeError> {
    drop(prepare(context, &placement, false));
    let registered = Instant::now();
    let claim = Replica::register(context, ownership, placement.row, placement.page_server).await?;
    let replica = Replica::start(paging, claim.clone(), registered).await;
    if replica.is_err() {
        Replica::unregister(context, claim.database(), claim.id, Usage::default()).await;
    }
    replica
}

/// Whether this compute has too few log nodes for a segment. They may be cut only from this one.
pub fn lacks_log_nodes(context: &Context) -> bool {
    let is_usable = |node: &&NodeState| node.info.role == Role::Log && node.takes_work();
    context.node.fleet().nodes.values().filter(is_usable).count() < 3
}

/// Returns if it does.
pub async fn hopeless(context: &Context) {
    loop {
        sleep(HOPE_LASTS).await;
        if lacks_log_nodes(context) {
            return;
        }
    }
}

/// The refusal for a request that has waited long enough for a start.
pub fn held_up(writer: Option<&Writer>) -> ComputeError {
    match writer {
        Some(writer) => {
            failure::unavailable(format_args!("the database can't start yet: {}", writer.waiting_for()))
        }
        None => failure::unavailable(
            "the replica can't start yet: the catalog or its page server isn't answering",
        ),
    }
}
