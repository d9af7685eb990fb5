//! Takes the [steps](tidewell_catalog_state::zones) by which zones come to bind.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewell_catalog_state::zones::{self, Step};
use tidewell_catalog_state::{Op, read};
use tidewell_core::{DatabaseId, SegmentId};
use tidewell_wire::fleet::Role;
use tidewell_wire::version::Version;
use tokio::time::sleep;

use super::Leader;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const ROWS_AT_ONCE: usize = 256;

#[derive(Default)]
struct Obstacles {
    has_marks: bool,
    loose: BTreeMap<DatabaseId, Vec<SegmentId>>,
}

impl Leader {
    pub(super) async fn bind_zones(self: Arc<Self>) {
        let next_step = || self.member.state.read(zones::next_step);
        loop {
            let step = next_step().filter(|_| self.member.node.versions().may_use(Version::RELEASE_0_4));
            let may_take = match step {
                None => false,
                Some(Step::Require { .. }) => !self.obstacles().await.has_marks,
                Some(Step::Bind { .. }) => {
                    // Later segments keep the rule, though their rows forget that as they close.
                    let mut loose = self.obstacles().await.loose;
                    while !loose.is_empty() && next_step() == step {
                        sleep(LOOK_EVERY).await;
                        self.drop_uploaded(&mut loose).await;
                    }
                    loose.is_empty()
                }
            };
            let is_taken = match step.filter(|_| may_take) {
                Some(step) => {
                    self.member.proposer.propose(Op::Zones(step)).await.is_ok_and(|it| it.verdict.is_ok())
                }
                None => false,
            };
            if !is_taken {
                sleep(LOOK_EVERY).await;
            }
        }
    }

    /// Looks at every row that has a segment.
    async fn obstacles(&self) -> Obstacles {
        let (state, mut found) = (&self.member.state, Obstacles::default());
        let nodes = state.read(read::nodes).into_iter().map(|record| record.state.info);
        for node in nodes.filter(|node| node.role == Role::Log) {
            let mut after = None;
            while let Some(last) = state.read(|table| {
                let entries = read::entries_on(table, &node.name, after, ROWS_AT_ONCE);
                for row in entries.iter().map(|entry| &entry.row) {
                    let loose = zones::loose_segments(table, row);
                    found.loose.extend((!loose.is_empty()).then_some((row.id, loose)));
                    found.has_marks |= row.extras.unsettled.is_some();
                }
                entries.last().map(|entry| entry.row.id)
            }) {
                after = Some(last);
                tokio::task::yield_now().await;
            }
        }
        found
    }

    async fn drop_uploaded(&self, loose: &mut BTreeMap<DatabaseId, Vec<SegmentId>>) {
        while let Some((id, segments)) = loose.first_key_value() {
            let row = self.member.state.read(|table| read::row(table, *id));
            if row.is_some_and(|row| row.segments.iter().any(|listed| segments.contains(&listed.id))) {
                return;
            }
            loose.pop_first();
            tokio::task::consume_budget().await;
        }
    }
}
