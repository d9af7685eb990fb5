//! Goes on with the renewals of [allowances](tidewell_catalog_state::budgets) that were too many for one op.

use std::sync::Arc;
use std::time::Duration;

use tidewell_catalog_state::{Op, budgets};

use super::Leader;

const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Leader {
    /// One op is under way at a time, so other commands pass between them. Teams take turns.
    pub(super) async fn renew_allowances(self: Arc<Self>) {
        let next = |last: &str| self.member.state.read(|table| budgets::renewing_after(table, last));
        let mut last = String::new();
        loop {
            if let Some(team) = next(&last).or_else(|| next("")) {
                last.clone_from(&team);
                if self.member.proposer.propose(Op::RenewAllowances(team)).await.is_ok() {
                    continue;
                }
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}
