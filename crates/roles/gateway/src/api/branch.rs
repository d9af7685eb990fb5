//! Branches.
//!
//! A page server stores a branch's first head. It reads a template's head once for all of its branches, and keeps each
//! new head for the branch's first wake. So a branch waits for one write to the store, and then for the catalog's backup.

use tidewell_core::{DatabaseId, HeadRef, Loans, NodeName, Position, Timestamp};
use tidewell_layer_reader::Head;
use tidewell_wire::catalog::{Command, PlaceBranch};
use tidewell_wire::page::Branch;
use tidewell_wire::row::Row;

use super::create::{refusal_of_new, with_head};
use super::history::Point;
use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

impl Gateway {
    pub(super) async fn branch(&self, grant: &Grant, mut parent: Row, point: Point, row: Row) -> Result<Row> {
        let turn = self.turn(self.transfers.branches.of(grant.tenant()), "branches").await?;
        let mut row = Row { page_size: parent.page_size, ..row };
        let guard = grant.guard().on(&parent);
        let (intended, position, page_server) = loop {
            let position;
            (parent, position) = self.locate_in_turn(grant, parent, point).await?;
            // A team learns nothing of another's database.
            let may_know = row.team.is_none() || row.team == parent.team;
            row.extras.parent = may_know.then_some((parent.id, position));
            if parent.head.is_none() {
                drop(turn);
                return self.record(grant, row, None).await;
            }
            let (database, lasts_ms) = (row.id, self.options.abandon_ms);
            let server = self.node.catalog.call(&PlaceBranch { database, parent: parent.id }).await?;
            let page_server = server.clone();
            let begin = Command::BeginBranch { database, lasts_ms, parent: parent.id, position, page_server };
            match self.intend_by(database, &guard.over(begin)).await? {
                Ok((intended, pinned)) => {
                    // The pins hold this head's packs. Those of an earlier one may be garbage by now.
                    parent = pinned;
                    break (intended, position, server);
                }
                Err(refusal) => {
                    parent = self.reread(&parent).await?;
                    if !point.has_moved_past(position, &refusal) {
                        return Err(refusal_of_new(refusal));
                    }
                    // So that no late copy of the refused command concerns the branch.
                    row.id = DatabaseId::drawn_at(Timestamp::now());
                }
            }
        };
        let (checked, stored) = tokio::join!(
            Box::pin(self.require_no_known_damage(&parent, position)),
            self.store_first_head(grant, (&parent, position), row.id, page_server)
        );
        let (head, loans) = checked.and(stored)?;
        drop(turn);
        let row = self.record(grant, with_head(row, head), Some((parent.id, position, loans))).await?;
        intended.fulfil();
        Ok(row)
    }

    /// Only looking up a time can take this gateway's memory.
    async fn locate_in_turn(&self, grant: &Grant, row: Row, point: Point) -> Result<(Row, Position)> {
        let _turn = if let Point::Time(_) = point { self.history_turn(grant).await? } else { None };
        self.locate(&self.transfers.store(), row, point).await
    }

    /// The gateway does it itself if the page server fails.
    async fn store_first_head(
        &self,
        grant: &Grant,
        (parent, position): (&Row, Position),
        child: DatabaseId,
        page_server: Option<NodeName>,
    ) -> Result<(HeadRef, Loans)> {
        let head =
            parent.head.clone().ok_or_else(|| Failure::unavailable("the catalog was rebuilt meanwhile"))?;
        let request = Branch { database: parent.id, team: parent.team.clone(), head, position, child };
        if let Some(server) = page_server
            && let Ok(Ok(made)) = self.peers.call(&server, &request).await
        {
            return Ok(made);
        }
        let _turn = self.history_turn(grant).await?;
        let make = async {
            let head = Head::open(&self.transfers.store(), parent.id, &request.head).await?;
            tidewell_layer_writer::branch(&head, position, child).await
        };
        self.read_stored(parent, Box::pin(make)).await
    }
}
