//! Long polls. All that wait for one database on a gateway share a watch, which finds its tip for them.
//!
//! Between two looks the watch waits for a word from the primary or, while the database sleeps, from the catalog. That
//! word is only a hint, so a lost one costs seconds and nothing else.
//!
//! A new poll needs a look of its own. That wakes the earlier ones only if it finds something new, and they ask the catalog
//! nothing, so the work doesn't grow with the number that wait.
//!
//! Steps that end soon are boxed, so that a wait keeps no room for them.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use tidewell_core::DatabaseId;
use tidewell_wire::budget::Halt;
use tidewell_wire::row::Row;
use tidewell_wire::sync::{AwaitCommit, AwaitRow, WAIT_MAX};
use tokio::sync::{Mutex, MutexGuard, Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{Puller, Tip, foreign_copy};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::sharing::{Shared, Sharing};

/// After it has told of a commit, a watch rests this long for each poll that it told. So a busy database's copies take
/// a fixed share of the gateway, and get more commits in each answer as they grow in number.
const REST_A_POLL: Duration = Duration::from_micros(500);
/// Between two looks for new polls it rests this long for each that waits, so that a crowd's new polls share their looks.
const GATHERING_A_POLL: Duration = Duration::from_micros(50);
const GATHERING_MAX: Duration = Duration::from_millis(200);
/// The answers are also spread out, by this much for each page, and the watch rests until the last has begun.
const TIME_A_PAGE: Duration = Duration::from_micros(20);
const TIME_AN_ANSWER_MAX: Duration = Duration::from_millis(40);
/// So much of that may go at once, after a quiet time.
const BURST: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub type Watches = Sharing<DatabaseId, Watch>;

#[derive(Default)]
pub struct Watch {
    /// The latest look, and its number.
    seen: watch::Sender<Option<(u64, Result<Look>)>>,
    /// Tells of each look that has found something new, and of each that follows a word or its time-out. So a poll's token
    /// is checked every few seconds.
    news: watch::Sender<()>,
    looks_begun: parking_lot::Mutex<u64>,
    look_wanted: Notify,
    busy_until: Mutex<Option<Instant>>,
}

#[derive(Clone)]
struct Look {
    tip: Arc<Tip>,
    halt: Option<Halt>,
}

/// Keeps a poll's watch until its answer has had its turn.
pub struct Poll(Arc<Shared<DatabaseId, Watch>>);

impl Poll {
    pub async fn await_turn(self, pages: u32) {
        let mut busy_until = self.0.await_front().await;
        let earliest = Instant::now() - BURST;
        let turn = busy_until.map_or(earliest, |until| until.max(earliest));
        *busy_until = Some(turn + TIME_AN_ANSWER_MAX.min(TIME_A_PAGE * pages));
    }
}

impl Watch {
    /// Waits in line. Time is booked only at the front, so one that leaves the line delays nobody.
    async fn await_front(&self) -> MutexGuard<'_, Option<Instant>> {
        let busy_until = self.busy_until.lock().await;
        reach(*busy_until).await;
        busy_until
    }
}

/// A timer would round a time that has passed up to its next tick.
async fn reach(time: Option<Instant>) {
    if let Some(time) = time.filter(|time| *time > Instant::now()) {
        sleep_until(time).await;
    }
}

impl Puller<'_> {
    /// A tip from after this call: the first that `is_news`, or the last within `patience`.
    pub(super) async fn await_tip(
        self,
        row: &Row,
        patience: Duration,
        is_news: impl Fn(&Tip) -> bool,
    ) -> Result<(Arc<Tip>, Poll)> {
        let require_readable = async |row: &Row, halt| {
            Box::pin(self.gateway.require_readable_under(self.grant, row, async { Ok(halt) })).await
        };
        // The first look tells of any halt.
        require_readable(row, None).await?;
        let (gateway, deadline) = (self.gateway, Instant::now() + patience);
        let (watch, is_new) = gateway.copies.watches.join(row.id, Watch::default);
        let (mut looks, earlier) = (watch.seen.subscribe(), *watch.looks_begun.lock());
        let mut news = watch.news.subscribe();
        let mut resolved = row.version;
        match is_new {
            true => gateway.node.network.executor().spawn(keep(
                Arc::clone(&gateway.gateway),
                watch.clone(),
                row.clone().into(),
            )),
            false => watch.look_wanted.notify_one(),
        }
        let look =
            looks.wait_for(|look| look.as_ref().is_some_and(|(number, _)| *number > earlier)).map(drop);
        let late = |_| Failure::unavailable("the database's newest commit wasn't found in time");
        timeout_at(deadline + gateway.hold_time(), look).await.map_err(late)?;
        loop {
            news.mark_unchanged();
            let Look { tip, halt } = looks.borrow().clone().expect("there has been a look").1?;
            // A watch follows an id, but a request reaches only the database that has its name.
            let id_by_name = async || gateway.routes.row(self.to).await.map(|row| row.id);
            if tip.row.version > resolved && Box::pin(id_by_name()).await? != tip.row.id {
                return Err(foreign_copy());
            }
            resolved = tip.row.version;
            require_readable(&tip.row, halt).await?;
            let next = timeout_at(deadline, gateway.leaving.run_until_cancelled(news.changed()));
            if is_news(&tip) || !matches!(next.await, Ok(Some(_))) {
                return Ok((tip, Poll(watch)));
            }
        }
    }
}

/// Runs until no poll is left.
async fn keep(gateway: Arc<Gateway>, mut watch: Arc<Shared<DatabaseId, Watch>>, row: Box<Row>) {
    let mut word = std::pin::pin!(Fuse::terminated());
    let (mut version, mut told) = (0, None);
    loop {
        let number = {
            let mut begun = watch.looks_begun.lock();
            *begun += 1;
            *begun
        };
        let look = async {
            let tip = gateway.tip(gateway.reread(&row).await?).await?;
            Ok(Look { halt: gateway.halt(&tip.row).await?, tip: tip.into() })
        };
        let look = Box::pin(look).await;
        let looked = Instant::now();
        let others = watch.seen.receiver_count().saturating_sub(1) as u32;
        watch.seen.send_replace(Some((number, look.clone())));
        if !matches!(look, Ok(Look { halt: None, .. })) {
            watch.news.send_replace(());
        }
        if let Ok(Look { tip, .. }) = look {
            let has_moved = told.replace(tip.newest) != Some(tip.newest);
            if std::mem::replace(&mut version, tip.row.version) != version
                || has_moved
                || word.is_terminated()
            {
                watch.news.send_replace(());
                word.set(await_word(&gateway, tip).fuse());
            }
            if has_moved && others > 0 {
                sleep(REST_A_POLL * others).await;
            }
            tokio::select! {
                biased;
                () = &mut word => {}
                () = async {
                    watch.look_wanted.notified().await;
                    reach(Some(looked + GATHERING_MAX.min(GATHERING_A_POLL * others))).await;
                } => {}
            }
        }
        drop(watch.await_front().await);
        let Err(wanted) = Arc::try_unwrap(watch) else { return };
        watch = wanted;
    }
}

async fn await_word(gateway: &Gateway, tip: Arc<Tip>) {
    let Row { id: database, version, ref owner, .. } = tip.row;
    let asked = async {
        match owner {
            Some(owner) => {
                let next = AwaitCommit(database, tip.newest.next());
                matches!(gateway.peers.call(&owner.process.node, &next).await, Ok(Ok(())))
            }
            None => gateway.node.catalog.call(&AwaitRow { database, version }).await.is_ok(),
        }
    };
    if timeout(WAIT_MAX + Duration::from_secs(1), asked).await == Ok(false) {
        sleep(RETRY_PAUSE).await;
    }
}

#[tokio::test(start_paused = true)]
async fn polls_that_hang_up_give_their_turns_back() {
    let watches = Watches::default();
    let (watch, _) = watches.join(DatabaseId(1), Watch::default);
    let turn = || Poll(watch.clone()).await_turn(2000);
    let crowd = futures::future::join_all((0..2000).map(|_| turn()));
    timeout(Duration::from_secs(1), crowd).await.expect_err("live polls are spread out");
    timeout(2 * TIME_AN_ANSWER_MAX, turn()).await.expect("nobody is ahead");
}
