//! The node's [roster](tidewell_wire::roster) of log nodes, in the file `roster`.
//!
//! A new folder isn't ready until it is *enrolled*: running log nodes on two other machines have its name on disk, or all
//! that run do. A rebuild reads all the machines that it knows of but one, so it comes to know of this one too.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_node::{Node, read_label, write_atomically, write_in_place};
use tidewell_wire::roster::Roster;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

const FILE: &str = "roster";
const ASK_EVERY: Duration = Duration::from_millis(25);
/// A node that answers without the name for this long has a hung disk, and is no more waited for than a dead one.
const WRITE_TIME_MAX: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct StoredRoster {
    is_enrolled: bool,
    roster: Roster,
}

impl Format for StoredRoster {
    const NAME: &'static str = "roster of log nodes";
    const MAGIC: [u8; 4] = *b"TWlr";
    const VERSION: u16 = 1;
}

pub struct RosterFile {
    node: Arc<Node>,
    on_disk: parking_lot::Mutex<StoredRoster>,
    is_enrolled: watch::Sender<bool>,
}

impl RosterFile {
    /// Call it before the node first greets the catalog.
    pub async fn start(node: Arc<Node>) -> io::Result<Arc<Self>> {
        // A folder from before there were rosters has served already.
        let is_enrolled = node.cluster().is_some() || node.args.catalog.is_empty();
        let stored = read_label(&node.args.data_dir.join(FILE))?;
        let stored = stored.unwrap_or(StoredRoster { is_enrolled, roster: Roster::default() });
        let is_enrolled = watch::Sender::new(stored.is_enrolled);
        let file = Arc::new(Self { node, on_disk: stored.clone().into(), is_enrolled });
        if !stored.is_enrolled {
            file.write(stored).await.ok();
            tokio::spawn(file.clone().enrol());
        }
        tokio::spawn(file.clone().follow_fleet());
        Ok(file)
    }

    pub fn is_enrolled(&self) -> bool {
        *self.is_enrolled.borrow()
    }

    pub fn roster(&self) -> Roster {
        self.on_disk.lock().roster.clone()
    }

    async fn write(&self, stored: StoredRoster) -> io::Result<()> {
        let (path, bytes) = (self.node.args.data_dir.join(FILE), stored.encode());
        // A full disk must not keep out the nodes that would relieve it.
        let write = move || write_atomically(&path, &bytes).or_else(|_| write_in_place(&path, &bytes));
        tokio::task::spawn_blocking(write).await??;
        *self.on_disk.lock() = stored;
        Ok(())
    }

    async fn follow_fleet(self: Arc<Self>) {
        let (mut fleets, mut is_enrolled) = (self.node.watch_fleet(), self.is_enrolled.subscribe());
        loop {
            let mut next =
                StoredRoster { is_enrolled: *is_enrolled.borrow_and_update(), roster: self.roster() };
            next.roster.follow(&fleets.borrow_and_update());
            let is_news = next != *self.on_disk.lock();
            if is_news && let Err(error) = self.write(next).await {
                tracing::warn!(%error, "can't write the roster");
                sleep(RETRY_PAUSE).await;
                continue;
            }
            tokio::select! {
                _ = fleets.changed() => {}
                _ = is_enrolled.changed() => {}
            }
        }
    }

    async fn enrol(self: Arc<Self>) {
        let mut fleets = self.node.watch_fleet();
        fleets.wait_for(|fleet| fleet.nodes.contains_key(&self.node.info.name)).await.ok();
        let (began, mut complained) = (Instant::now(), Instant::now());
        let has_it_or_hangs =
            |roster: &Roster| roster.awaits(&self.node.info.name) || began.elapsed() >= WRITE_TIME_MAX;
        while !self.node.do_rosters_show(&self.node.info, has_it_or_hangs).await {
            if complained.elapsed() >= COMPLAIN_EVERY {
                complained = Instant::now();
                tracing::warn!("waiting for two other log machines to put this node on their rosters");
            }
            sleep(ASK_EVERY).await;
        }
        self.is_enrolled.send_replace(true);
        self.node.refresh_fleet();
    }
}
