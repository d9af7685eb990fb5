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
use tidewell_node::read_label;
use tidewell_wire::fleet::{Fleet, NodeState, Role};
use tidewell_wire::log::{CheckReceipts, UntrustedEnd};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::client::Shared;
use crate::reserved::Reserved;

/// A few megabytes, for a compute that is down for good and wasn't retired.
const ENDS_MAX: usize = 1 << 16;
pub const ENDS_A_CALL_MAX: usize = 4096;
const ANSWER_TIME: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(50);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Untold {
    serial: u64,
    /// Oldest first.
    ends: VecDeque<UntrustedEnd>,
}

impl Format for Untold {
    const NAME: &'static str = "list of untold ends";
    const MAGIC: [u8; 4] = *b"TWut";
    const VERSION: u16 = 2;
}

impl Reserved for Untold {
    const STEM: &'static str = "untold";

    fn serial(&self) -> u64 {
        self.serial
    }
}

/// Version 1 had one file, which counts until the first save.
#[derive(Serialize, Deserialize)]
struct UntoldV1(VecDeque<UntrustedEnd>);

impl Format for UntoldV1 {
    const NAME: &'static str = Untold::NAME;
    const MAGIC: [u8; 4] = Untold::MAGIC;
    const VERSION: u16 = 1;
}

impl Untold {
    fn open(folder: &Path) -> Self {
        Self::reserve(folder);
        let first_version = || read_label(&folder.join(Self::STEM)).ok().flatten();
        Self::load(folder)
            .or_else(|| first_version().map(|UntoldV1(ends)| Self { serial: 0, ends }))
            .unwrap_or_default()
    }

    async fn save_next(&mut self, folder: &Path) -> bool {
        let (next, folder) = (Self { serial: self.serial + 1, ..self.clone() }, folder.to_owned());
        let is_saved = matches!(spawn_blocking(move || next.save(&folder)).await, Ok(Ok(())));
        self.serial += u64::from(is_saved);
        is_saved
    }
}

/// The computes that run, or may come back with something on their disks. One that is told to end drains itself, so a
/// drain doesn't show that it has left.
pub fn computes(fleet: &Fleet) -> impl Iterator<Item = &NodeState> {
    fleet.nodes.values().filter(|node| node.info.role == Role::Compute && !node.is_removed())
}

impl Shared {
    pub async fn tell_of_untrusted_ends(self: Arc<Self>) {
        let (folder, owned) = (&self.node.args.data_dir, self.node.args.data_dir.clone());
        let Ok(mut untold) = spawn_blocking(move || Untold::open(&owned)).await else { return };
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

            let by_all = heard.values().copied().min().unwrap_or(untold.ends.len());
            let dropped = by_all.max(untold.ends.len().saturating_sub(ENDS_MAX));
            untold.ends.drain(..dropped);
            heard.values_mut().for_each(|heard| *heard = heard.saturating_sub(dropped));
            is_saved = (is_saved && dropped == 0) || untold.save_next(folder).await;

            sleep(PAUSE).await;
            tokio::select! {
                ends = self.untrusted_ends.next() => {
                    self.check_receipts(&ends);
                    untold.ends.extend(ends);
                    // A silent compute holds the next round up for seconds.
                    is_saved = untold.save_next(folder).await;
                }
                _ = fleets.changed(), if !untold.ends.is_empty() => {}
                () = sleep(RETRY_PAUSE), if has_told.contains(&false) || !is_saved => {}
            }
        }
    }

    /// Gives false if the compute has yet to hear of some.
    async fn tell(&self, compute: &NodeState, untold: &Untold, heard: &mut usize) -> bool {
        while *heard < untold.ends.len() {
            let check = CheckReceipts(untold.ends.range(*heard..).take(ENDS_A_CALL_MAX).cloned().collect());
            let call = self.node.link(&compute.info.name).call(&check);
            let Ok(Ok(())) = timeout(ANSWER_TIME, call).await else { return false };
            *heard += check.0.len();
        }
        true
    }
}

#[test]
fn each_version_is_read_and_the_later_one_counts() {
    let folder = tempfile::tempdir().unwrap();
    let read_with = |name, bytes: &[u8]| {
        std::fs::write(folder.path().join(name), bytes).unwrap();
        let ends = Untold::open(folder.path()).ends.into_iter();
        Vec::from_iter(ends.map(|it| (it.database.0, it.segment.0, it.end.0, it.nodes)))
    };
    let first = b"TWut\x01\0\x28\0\0\0\x01\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0\0\0\0\
        \0\0\0\0\xac\x02\x01\x03log\xbd\x95\xd3\xbf";
    assert_eq!(read_with("untold", first), [(1, 2, 300, vec![NodeName::from("log")])]);
    let second = b"TWut\x02\0\x29\0\0\0\x03\x01\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0\0\0\0\
        \0\0\0\0\xad\x02\x01\x03log\x20\xf9\xd7\xf8";
    assert_eq!(read_with("untold.1", second), [(1, 2, 301, vec![NodeName::from("log")])]);
}
