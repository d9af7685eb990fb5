//! Tells every compute of the segments that take-overs have ended on untrusted disks, for its [receipts](crate::receipts).
//!
//! The row no longer says which compute wrote a segment, and after a power cut that one may be the last to return. So
//! the ends stay on disk until all have heard. A repeat does no harm, so who has heard is kept only in memory.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewell_core::{Format, NodeName};
use tidewell_node::{read_label, write_atomically};
use tidewell_wire::fleet::{Fleet, NodeState, Role};
use tidewell_wire::log::{CheckReceipts, UntrustedEnd};
use tokio::time::{sleep, timeout};

use crate::client::Shared;

/// A few megabytes, for a compute that is down for good and wasn't retired.
const ENDS_MAX: usize = 1 << 16;
pub const ENDS_A_CALL_MAX: usize = 4096;
const ANSWER_TIME: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// Oldest first.
#[derive(Default, Serialize, Deserialize)]
struct Untold(VecDeque<UntrustedEnd>);

impl Format for Untold {
    const NAME: &'static str = "list of untold ends";
    const MAGIC: [u8; 4] = *b"TWut";
    const VERSION: u16 = 1;
}

impl Untold {
    async fn save(&self, path: &Path) -> bool {
        let (path, bytes) = (path.to_owned(), self.encode());
        matches!(tokio::task::spawn_blocking(move || write_atomically(&path, &bytes)).await, Ok(Ok(())))
    }
}

/// The computes that run, or may come back with something on their disks. One that is told to end drains itself, so a
/// drain doesn't show that it has left.
pub fn computes(fleet: &Fleet) -> impl Iterator<Item = &NodeState> {
    fleet.nodes.values().filter(|node| node.info.role == Role::Compute && !node.is_removed())
}

impl Shared {
    pub async fn tell_of_untrusted_ends(self: Arc<Self>) {
        let path = self.node.args.data_dir.join("untold");
        let mut untold: Untold = read_label(&path).ok().flatten().unwrap_or_default();
        let (mut heard, mut fleets) = (BTreeMap::<NodeName, usize>::new(), self.node.watch_fleet());
        fleets.wait_for(|fleet| computes(fleet).next().is_some()).await.expect("the node keeps its fleet");
        let mut is_saved = true;
        loop {
            let fleet = fleets.borrow_and_update().clone();
            let others = || computes(&fleet).filter(|node| node.info.name != self.node.info.name);
            heard = others()
                .map(|node| (node.info.name.clone(), heard.get(&node.info.name).copied().unwrap_or(0)))
                .collect();
            let calls = others().zip(heard.values_mut()).filter(|(node, _)| node.alive);
            let has_told = join_all(calls.map(|(node, heard)| self.tell(node, &untold, heard))).await;

            let by_all = heard.values().copied().min().unwrap_or(untold.0.len());
            let dropped = by_all.max(untold.0.len().saturating_sub(ENDS_MAX));
            untold.0.drain(..dropped);
            heard.values_mut().for_each(|heard| *heard = heard.saturating_sub(dropped));
            is_saved = (is_saved && dropped == 0) || untold.save(&path).await;

            sleep(PAUSE).await;
            tokio::select! {
                ends = self.untrusted_ends.next() => {
                    self.check_receipts(&ends);
                    untold.0.extend(ends);
                    // A silent compute holds the next round up for seconds.
                    is_saved = untold.save(&path).await;
                }
                _ = fleets.changed(), if !untold.0.is_empty() => {}
                () = sleep(RETRY_PAUSE), if has_told.contains(&false) || !is_saved => {}
            }
        }
    }

    /// Gives false if the compute has yet to hear of some.
    async fn tell(&self, compute: &NodeState, untold: &Untold, heard: &mut usize) -> bool {
        while *heard < untold.0.len() {
            let check = CheckReceipts(untold.0.range(*heard..).take(ENDS_A_CALL_MAX).cloned().collect());
            let call = self.node.link(&compute.info.name).call(&check);
            let Ok(Ok(())) = timeout(ANSWER_TIME, call).await else { return false };
            *heard += check.0.len();
        }
        true
    }
}

#[test]
fn the_first_version_is_read() {
    let bytes = b"TWut\x01\0\x28\0\0\0\x01\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0\0\0\0\
        \0\0\0\0\xac\x02\x01\x03log\xbd\x95\xd3\xbf";
    let Untold(ends) = Untold::decode(bytes).unwrap();
    let ends = Vec::from_iter(ends.into_iter().map(|it| (it.database.0, it.segment.0, it.end.0, it.nodes)));
    assert_eq!(ends, [(1, 2, 300, vec![NodeName::from("log")])]);
}
