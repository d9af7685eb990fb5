//! Goes on with the renewals of [allowances](tidewell_catalog_state::budgets) that were too many for one op.

use std::sync::Arc;
use std::time::Duration;

use tidewell_catalog_state::{Op, budgets};
use tidewell_core::Timestamp;
use tokio::time::{Instant, sleep};

use super::Leader;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A halt is urgent. Shares change again and again as a budget runs out, so an op for them rests this many times its length.
const REST_AFTER_SHARES: u32 = 4;

impl Leader {
    /// One op is under way at a time, so other commands pass between them. Teams take turns.
    pub(super) async fn renew_allowances(self: Arc<Self>) {
        let next = |last: &str| self.member.state.read(|table| budgets::renewing_after(table, last));
        let mut last = String::new();
        loop {
            if let Some(team) = next(&last).or_else(|| next("")) {
                let tab = self.member.state.read(|table| budgets::tab(table, Timestamp::now(), &team));
                let began = Instant::now();
                last.clone_from(&team);
                if self.member.proposer.propose(Op::RenewAllowances(team)).await.is_ok() {
                    if budgets::halt_of(&tab).is_none() {
                        sleep(LOOK_EVERY.min(began.elapsed() * REST_AFTER_SHARES)).await;
                    }
                    continue;
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
