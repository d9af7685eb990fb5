//! Binds a node's name to its disk: a disk has one name for life, a name has one running disk, and a retired disk never serves.
//!
//! `--name` names only a folder that the catalog hasn't recorded yet. The leader ignores a process whose name another
//! still holds, or whose disk it knows under another name. What that process then does is decided here.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;
use std::time::{Duration, Instant};

use anyhow::ensure;
use serde::{Deserialize, Serialize};
use tidewell_core::{DiskId, Format, NodeName};
use tidewell_wire::fleet::{HEARTBEAT_INTERVAL, IsLogNeeded, NodeInfo, Role};

use crate::{Node, NodeArgs, disk, read_label, refuse, start_again};

const FILE: &str = "name";
/// Holds a name that the folder was refused. It would otherwise win that as soon as its holder restarts.
const TAKEN: &str = "name-taken";
/// Heartbeats over several seconds. A holder that has stopped is found dead long before.
const REFUSALS_MAX: u32 = 24;
const REFUSED_TIME_MIN: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct NameLabel(NodeName);

impl Format for NameLabel {
    const NAME: &'static str = "node's name";
    const MAGIC: [u8; 4] = *b"TWnm";
    const VERSION: u16 = 1;
}

/// Gives the node's name, and whether its folder has recorded that.
pub fn load(args: &NodeArgs) -> anyhow::Result<(NodeName, bool)> {
    if let Some(NameLabel(name)) = read_label(&args.data_dir.join(FILE))? {
        if name.as_str() != args.name {
            tracing::warn!(%name, given = args.name, "the node keeps the name that its folder has");
        }
        return Ok((name, true));
    }
    let taken = args.data_dir.join(TAKEN);
    ensure!(
        read_label(&taken)?.is_none_or(|NameLabel(name)| name.as_str() != args.name),
        "another node was running as {}, so give this one another --name. If it is to replace that node, stop \
         that one and remove {}",
        args.name,
        taken.display()
    );
    Ok((args.name.as_str().into(), false))
}

/// What the leader's answers have shown of this process's right to its name.
#[derive(Default)]
pub struct Title {
    is_recorded: bool,
    refusals: u32,
    refused_since: Option<Instant>,
    /// Decided by the first answer. A node that is retired while it runs stays so.
    began_retired: Option<bool>,
}

impl Title {
    /// Takes in the fleet after an answer to a heartbeat.
    pub async fn review(&mut self, node: &Arc<Node>, is_ignored: bool) {
        let (own, fleet) = (node.present_info(), node.leaders_fleet());
        let listed = fleet.nodes.get(&own.name);
        let is_retired = listed.is_some_and(|it| it.retired_disks.contains(&own.disk));
        let is_unlisted = is_ignored && listed.is_none_or(|it| it.info.disk != own.disk);
        let mut others = fleet.nodes.values().filter(|it| it.info.name != own.name && !it.is_retired());
        // The release before ignores the folder's name, so the disk may have served under another since.
        if (is_unlisted || self.began_retired.unwrap_or(is_retired))
            && let Some(other) = others.find(|it| it.info.disk == own.disk)
        {
            tracing::warn!(name = %other.info.name, "the node takes the name that the catalog has for its disk");
            if node.record(FILE, &NameLabel(other.info.name.clone())).await {
                or_refuse(start_again());
            }
            return;
        }
        if is_ignored {
            if let Some(holder) = listed.filter(|it| it.has_replaced(&own)) {
                if own.role == Role::Catalog {
                    // It ends, or it would go on asking for its replacement's seat.
                    start_anew(node).await;
                } else if self.refusals.is_multiple_of(REFUSALS_MAX) {
                    let replacement = &holder.info.address;
                    tracing::error!(
                        replacement,
                        "this node's disk is retired and replaced, so it gets no work"
                    );
                }
                self.refusals += 1;
            } else if let Some(holder) = listed.filter(|it| it.alive) {
                self.give_way(node, &holder.info).await;
            }
            return;
        }
        // The members have ignored its greetings too.
        if std::mem::take(&mut self.refusals) > 0 {
            node.allegiance.greet_again();
        }
        if listed.is_some() && *self.began_retired.get_or_insert(is_retired) {
            start_anew(node).await;
        } else if listed.is_some_and(|it| it.info == own) && !node.has_named_folder && !self.is_recorded {
            self.is_recorded = true;
            // No heartbeat waits for the disk.
            let node = node.clone();
            tokio::spawn(async move { node.record(FILE, &NameLabel(own.name)).await });
        }
    }

    /// Counts a refusal. News of the fleet brings heartbeats forward, so their number alone says nothing of the time.
    fn has_waited_in_vain(&mut self, now: Instant) -> bool {
        if self.refusals == 0 {
            self.refused_since = Some(now);
        }
        self.refusals += 1;
        self.refusals.is_multiple_of(REFUSALS_MAX)
            && self.refused_since.is_none_or(|since| now - since >= REFUSED_TIME_MIN)
    }

    async fn give_way(&mut self, node: &Node, NodeInfo { name, address, .. }: &NodeInfo) {
        if self.has_waited_in_vain(Instant::now()) {
            let clash =
                format!("{name} is running at {address}, so this node at {} gets no work", node.info.address);
            if node.has_named_folder {
                // It has served under this name, and may have commits that the other lacks.
                return tracing::error!("{clash} until that one stops");
            }
            node.record(TAKEN, &NameLabel(name.clone())).await;
            refuse(format_args!("{clash}. Give it another --name"));
        }
    }
}

/// For a process that has started on a retired disk.
async fn start_anew(node: &Node) {
    let folder = &node.args.data_dir;
    match node.info.role {
        Role::Catalog => refuse(format_args!(
            "this node's disk is retired, so it is no longer a member. To join as a new one, empty the data folder {}",
            folder.display()
        )),
        Role::Store => {}
        // A database may yet need its records, and finds them by the disk's id.
        Role::Log if !node.reports() || node.vitals().databases > 0 => {}
        Role::Log if node.has_an_alert.load(Acquire) => {}
        // A take-over needs the id even for an empty segment, which a restart forgets.
        Role::Log if may_be_needed(node).await => {}
        Role::Log | Role::Page | Role::Compute | Role::Gateway => {
            tracing::warn!("this node's disk is retired, so it is starting again as a new one");
            or_refuse(
                disk::relabel(folder, DiskId::random()).map_err(Into::into).and_then(|()| start_again()),
            );
        }
    }
}

async fn may_be_needed(node: &Node) -> bool {
    let question = IsLogNeeded(node.info.name.clone());
    node.catalog.call_within(4 * HEARTBEAT_INTERVAL, &question).await.unwrap_or(true)
}

fn or_refuse(outcome: anyhow::Result<Infallible>) -> ! {
    let Err(error) = outcome;
    refuse(format_args!("{error:#}"))
}

#[test]
fn a_burst_of_heartbeats_gives_no_name_up() {
    let gives_up = |gap: Duration| {
        let (mut title, start) = (Title::default(), Instant::now());
        (0..REFUSALS_MAX).any(|beat| title.has_waited_in_vain(start + gap * beat))
    };
    assert_eq!([HEARTBEAT_INTERVAL / 10, HEARTBEAT_INTERVAL].map(gives_up), [false, true]);
}
