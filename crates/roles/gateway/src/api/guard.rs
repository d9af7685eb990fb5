//! The one way by which a call's commands reach the catalog.
//!
//! A call checks a token and looks a name up, and sends its command later. So each command that acts for a caller has a
//! [guard](tidewell_wire::guard), by which the catalog checks both again.

use tidewell_node::Delivered;
use tidewell_wire::catalog::{Applied, CatalogError, Command, Refusal};
use tidewell_wire::row::Row;

use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Meant;

/// How many resets in a row one call follows.
const SUCCESSORS_MAX: usize = 8;

fn lacks_guard(command: &Command) -> bool {
    use Command::*;
    matches!(
        command,
        Create { .. }
            | CreateBranch { .. }
            | Delete { .. }
            | Trash { .. }
            | Erase { .. }
            | Undelete { .. }
            | Configure { .. }
            | SetExpiry { .. }
            | Rename { .. }
            | RevokeTokens { .. }
            | ChangeKeyring { .. }
    )
}

impl Gateway {
    /// A guard's refusal is a failure, so that no caller takes its lack of a row for a finished deletion.
    pub(super) async fn send_command(&self, command: &Command) -> Result<Delivered<Applied>> {
        assert!(!lacks_guard(command), "a call's command has no guard");
        let delivered = self.node.catalog.propose(command).await;
        let delivered = delivered.map_err(|error| match error {
            CatalogError::NotLeader { .. } => Failure::outcome_unknown("the catalog didn't answer the call"),
            refusal => refusal.into(),
        })?;
        match delivered.answer.verdict {
            Err(Refusal::Moved | Refusal::TokenEnded) if delivered.may_be_repeat => {
                Err(Failure::outcome_unknown("the database or the token changed before the catalog answered"))
            }
            Err(refusal @ (Refusal::Moved | Refusal::TokenEnded)) => Err(refusal.into()),
            _ => Ok(delivered),
        }
    }

    /// Makes a change again on the row that has taken this one's place meanwhile, unless the caller meant an id.
    pub(super) async fn or_on_successor<T, F: Future<Output = Result<T>>>(
        &self,
        grant: &Grant,
        meant: Meant,
        mut row: Row,
        change: impl Fn(Row) -> F,
    ) -> Result<T> {
        for _ in 0..SUCCESSORS_MAX {
            match change(row.clone()).await {
                Err(failure) if failure == Refusal::Moved.into() => {}
                outcome => return outcome,
            }
            match self.lookup(grant, &row.full_name(), meant).await {
                Ok(next) if next.token_id() == row.token_id() => row = next,
                _ => break,
            }
        }
        Err(Refusal::Moved.into())
    }
}
