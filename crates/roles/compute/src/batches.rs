//! Holds back wakes and suspends that nobody waits for yet, so that they go to the log nodes and the catalog together.
//!
//! A packet, a thread's wake-up and a Raft entry each cost several times what one database adds to them. A cold
//! database can answer nothing until its head has come from the store, so its term needn't start before that.
//!
//! A database that has begun to suspend serves nothing until the catalog has recorded that. So suspends also wait for a
//! sign that it can.

use std::sync::Arc;
use std::time::Duration;

use tidewell_log_client::{Batcher, Writer};
use tidewell_node::Node;
use tidewell_wire::catalog::{ReadRows, ShowCommit};
use tidewell_wire::page::Prepare;
use tidewell_wire::version::Version;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

/// Commits may wait behind a batch's work, and a larger one would save little more.
const DATABASES_MAX: usize = 16;
/// An idle database may stay for one part in this many longer than it was asked to.
const OVERSTAY_PARTS: u32 = 32;
const OVERSTAY_MAX: Duration = Duration::from_secs(1);
/// Suspends begin for this long after the catalog has shown that it can commit.
const SIGN_LASTS: Duration = Duration::from_millis(100);

pub struct Batches {
    wakes: Batcher<Writer>,
    suspends: Batcher<oneshot::Sender<()>>,
}

impl Batches {
    pub fn start(node: &Arc<Node>) -> Arc<Self> {
        let begun = node.metrics.counter("compute_wake_batches", "Batches in which cold wakes have begun");
        let batches =
            Arc::new(Self { wakes: Batcher::new(DATABASES_MAX), suspends: Batcher::new(DATABASES_MAX) });
        let (of_wakes, of_suspends) = (batches.clone(), batches.clone());
        node.network.executor().spawn(async move {
            loop {
                let writers = of_wakes.wakes.next().await;
                begun.inc();
                writers.iter().for_each(Writer::begin);
            }
        });
        let own = node.clone();
        node.network.executor().spawn(async move {
            let mut answered = None::<Instant>;
            loop {
                let turns = of_suspends.suspends.next().await;
                while answered.is_none_or(|at| at.elapsed() > SIGN_LASTS) {
                    let sign = match own.versions().may_use(Version::RELEASE_0_5) {
                        true => own.catalog.call(&ShowCommit).await,
                        false => own.catalog.call(&ReadRows(Vec::new())).await.map(drop),
                    };
                    match sign {
                        Ok(()) => answered = Some(Instant::now()),
                        Err(_) => sleep(SIGN_LASTS).await,
                    }
                }
                turns.into_iter().for_each(|turn| _ = turn.send(()));
            }
        });
        batches
    }

    pub fn begin_later(&self, writer: Writer) {
        self.wakes.push(writer, Prepare::ANSWER_WITHIN);
    }

    /// If that writer is still held back, it begins now, and so do all that are with it.
    pub fn hurry(&self, writer: &Writer) {
        self.wakes.hurry(|held| held == writer);
    }

    /// For a database that has been idle for all of its `stay`. No turn comes while the catalog can't commit.
    pub fn turn_to_suspend(&self, stay: Duration) -> oneshot::Receiver<()> {
        let (turn, comes) = oneshot::channel();
        self.suspends.push(turn, OVERSTAY_MAX.min(stay / OVERSTAY_PARTS));
        comes
    }
}
