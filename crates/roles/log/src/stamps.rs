//! Carries out the tasks of [`Stamps`]: the stamp's file, the disk's label, and the calls to the catalog.
//!
//! No commit waits for any of this.

use std::sync::Arc;
use std::time::Duration;

use tidewell_core::{DiskId, Timestamp};
use tidewell_log_state::{StampTask, Stamps};
use tidewell_node::Node;
use tidewell_node::metrics::Counter;
use tidewell_wire::fleet::Role;
use tidewell_wire::log::{ReadStamp, RecordStamp};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::server::Server;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
const GAP_MIN: Duration = Duration::from_millis(250);
const GAP_MAX: Duration = Duration::from_secs(1);
const GAP_FOR_EACH_NODE: Duration = Duration::from_millis(25);
/// How many times shorter the gap is while commits lack their third copy.
const HURRY_FACTOR: u32 = 10;

pub struct Stamper {
    found: Timestamp,
    old_disks: Counter,
    recorded: Counter,
}

impl Stamper {
    pub fn open(node: &Node, found: Timestamp) -> (Self, Stamps) {
        let old_disks = node.metrics.counter("log_old_disks", "Starts on a disk that had gone back");
        let recorded = node.metrics.counter("log_stamps", "Stamps of the disk that the catalog has recorded");
        let stamps = match node.args.catalog.is_empty() {
            true => Stamps::trusted(node.info.disk),
            false => Stamps::unjudged(node.info.disk, found),
        };
        (Self { found, old_disks, recorded }, stamps)
    }

    /// Has the disk judged, and then stamps it after writes, for ever.
    pub async fn run(self, server: Arc<Server>) {
        let (node, mut syncs) = (&server.node, server.watch_syncs());
        let (mut fleets, mut is_on_tick) = (node.watch_fleet(), false);
        loop {
            let era = fleets.borrow().version.era;
            syncs.mark_unchanged();
            let (task, disk) =
                server.apply(|state, _| (state.stamps.task(Timestamp::now()), state.stamps.disk()));
            if disk.is_some() {
                node.vouch_for_disk();
            }
            let Some(task) = task else {
                is_on_tick = false;
                tokio::select! {
                    _ = syncs.changed() => {}
                    // The backup that a catalog is rebuilt from may lack the last stamp.
                    _ = fleets.wait_for(|fleet| fleet.version.era != era) => server.apply(|state, _| state.stamps.renew()),
                }
                continue;
            };
            if let Err(error) = self.carry_out(&server, task, is_on_tick).await {
                tracing::warn!(%error, ?task, "can't check or stamp the disk yet");
                sleep(RETRY_PAUSE).await;
            } else if matches!(task, StampTask::Tell(..)) {
                is_on_tick = rest(&server).await;
            }
        }
    }

    async fn carry_out(&self, server: &Arc<Server>, task: StampTask, is_on_tick: bool) -> anyhow::Result<()> {
        let node = server.node.clone();
        match task {
            StampTask::Ask(disk) => {
                let recorded = node.catalog.call(&ReadStamp(disk)).await?;
                server.apply(|state, _| state.stamps.judge(recorded, DiskId::random()));
            }
            StampTask::Relabel(new) => {
                let (old, stamp) = (node.info.disk, self.found);
                spawn_blocking(move || node.relabel(new)).await??;
                self.old_disks.inc();
                tracing::error!(%old, %new, %stamp, "this disk has gone back to an older state, and now counts as a replacement");
            }
            StampTask::Sync(stamp) => {
                let server = server.clone();
                spawn_blocking(move || server.stamp_file.raise(stamp)).await??;
            }
            StampTask::Tell(disk, stamp) => {
                node.catalog.call(&RecordStamp { disk, stamp, is_on_tick }).await?;
                self.recorded.inc();
            }
        }
        server.apply(|state, _| state.stamps.done(task));
        Ok(())
    }
}

/// Spares the disk and the catalog after a stamp. A first write after that is stamped at once.
///
/// Unless it is hurried, it lasts until the next *tick*, which is a multiple of the gap on the cluster's clock. Busy nodes'
/// stamps then share one entry of the catalog's log. Gives whether it did.
async fn rest(server: &Arc<Server>) -> bool {
    let fleet = server.node.fleet();
    let log_nodes = fleet.nodes.values().filter(|node| node.info.role == Role::Log && node.alive).count();
    let gap = (GAP_FOR_EACH_NODE * log_nodes as u32).clamp(GAP_MIN, GAP_MAX);
    let until_tick = gap - Duration::from_millis(Timestamp::now().0 % gap.as_millis() as u64);
    let hurried = async {
        let shortest = sleep(gap / HURRY_FACTOR);
        server.until_stamps_are_hurried().await;
        shortest.await;
    };
    timeout(until_tick, hurried).await.is_err() && !server.are_stamps_hurried()
}
