//! Sees to it that no copy pushes or pulls while its [mark](tidewell_hrana::push) is missing. The primary writes them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewell_hrana::push::{CREATE_MARKS, MARKS_TABLE, Mark, READ_MARK, UNMARKED, WRITE_MARK};
use tidewell_hrana::{Batch, Stmt, code};
use tidewell_wire::catalog::Command;
use tidewell_wire::row::Row;
use tidewell_wire::sync::OwedMark;
use tidewell_wire::team::ReadTeam;
use tidewell_wire::trash::ListNamesakes;
use tokio::time::timeout;

use crate::auth::Grant;
use crate::body::Charge;
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::routing::Destination;

const LISTED_AT_ONCE: u32 = 100;
/// Of more copies than these, a reset bars only the latest, and leaves [`UNMARKED`] to stand for the others.
const CLIENTS_MAX: usize = 250_000;
/// What a mark takes in a page, beside its client's name.
const MARK_OVERHEAD_BYTES: u64 = 20;
/// How long a first download waits for a look at the namesakes.
const LOOK_TIME_MAX: Duration = Duration::from_secs(5);

impl Gateway {
    /// What a branch's reset owes: for each copy that has pushed to it, a mark that none of its pushes can pass.
    pub(in crate::api) async fn marks_that_bar(&self, branch: &Row, parent: &Row) -> Result<Vec<OwedMark>> {
        let Some(mut marks) = self.clients(branch, &|_| true).await? else {
            return Ok(vec![OwedMark::unknown()]);
        };
        if marks.len() > OwedMark::IN_A_ROW_MAX {
            self.require_room(branch, parent, &marks).await?;
            // It stands for the others, until they are barred too.
            marks.push(OwedMark::unknown());
        }
        Ok(OwedMark::for_a_row(&marks)
            .into_iter()
            .map(|mark| OwedMark { generation: Mark::BAR.generation, ..mark })
            .collect())
    }

    /// Marks that a row can't hold can't wait for a limit to be raised, since the old branch may be erased first.
    async fn require_room(&self, branch: &Row, parent: &Row, marks: &[OwedMark]) -> Result<()> {
        // Each is in a table and in its index, whose pages may be half empty.
        let bytes: u64 = marks.iter().map(|it| 3 * (it.client.len() as u64 + MARK_OVERHEAD_BYTES)).sum();
        let parent = self.confirmed_tip(parent.clone()).await?;
        let size_bytes = u64::from(parent.page_count) * parent.row.page_size.bytes() as u64 + bytes;
        let team = match &branch.team {
            Some(team) => self.node.catalog.call(&ReadTeam(team.clone())).await?,
            None => None,
        };
        let cure = if branch.settings.limits.size_bytes.is_some_and(|limit| limit < size_bytes) {
            format!("Raise its size limit to {size_bytes} bytes")
        } else if team.and_then(|it| it.storage_room()).is_some_and(|room| room < bytes) {
            format!("Make room for {bytes} bytes in its team's quota")
        } else {
            return Ok(());
        };
        let why = "the branch wasn't reset, since it would have no room to bar its local copies' old writes";
        Err(Failure::conflict("CONFLICT", format_args!("{why}. {cure}")))
    }

    /// Bars the copies that a reset's row had no room for, while the `old` branch is still in the trash.
    pub(in crate::api) async fn bar_the_rest(self: &Arc<Self>, old: &Row, new: &Row) -> Result<()> {
        if new.extras.owed_marks.len() < OwedMark::IN_A_ROW_MAX {
            return Ok(());
        }
        let all = self.clients(&self.reread(old).await?, &|_| true).await?.unwrap_or_default();
        let bar = |it: &OwedMark| {
            Stmt::new(WRITE_MARK).with_args([
                it.client.as_str().into(),
                Mark::BAR.generation.into(),
                Mark::BAR.change.into(),
            ])
        };
        let bars = all.chunks(OwedMark::IN_A_ROW_MAX).map(|marks| {
            Batch::transaction(
                "BEGIN IMMEDIATE",
                [Stmt::new(CREATE_MARKS)].into_iter().chain(marks.iter().map(bar)),
            )
        });
        let lift =
            Stmt::new(format!("DELETE FROM {MARKS_TABLE} WHERE client_id = ?")).with_args([UNMARKED.into()]);
        // Too few means that the old branch can't be read any more.
        let are_all = (OwedMark::IN_A_ROW_MAX..CLIENTS_MAX).contains(&all.len());
        let lift = (are_all && all.iter().all(|it| it.client != UNMARKED)).then(|| Batch::chain([lift]));
        // Marks that were still owed would put that one back.
        self.settle_marks(&self.reread(new).await?).await?;
        for batch in bars.chain(lift) {
            let (_, result) =
                Box::pin(self.run_batch(&Grant::Admin, new, batch, &mut Charge::default())).await?;
            result.whole().map_err(Failure::of_statement)?;
        }
        Ok(())
    }

    /// Fails if the client has pushed to an earlier database of this name.
    pub async fn refuse_former_copy(&self, to: Destination<'_>, client: &str) -> Result<()> {
        if self.has_former_copy(&self.routes.row(to).await?, &|it| it == client).await? {
            return Err(super::foreign_copy());
        }
        Ok(())
    }

    /// Due at a copy's first download. If no namesake was ever pushed to, no push will need the catalog or the store for them.
    pub(super) async fn look_at_namesakes(&self, row: &Row) {
        let look = async {
            if !self.has_former_copy(row, &|_| true).await.unwrap_or(true) {
                self.node
                    .catalog
                    .call(&Command::ForgetNamesakes { database: row.id, version: row.version })
                    .await
                    .ok();
            }
        };
        if row.extras.has_namesakes && row.extras.next_name.is_none() {
            timeout(LOOK_TIME_MAX, Box::pin(look)).await.ok();
        }
    }

    async fn has_former_copy(&self, row: &Row, is_wanted: &(dyn Fn(&str) -> bool + Sync)) -> Result<bool> {
        let (team, name) = (row.team.clone(), row.own_name().to_owned());
        let mut list = ListNamesakes { team, name, after: None, limit: LISTED_AT_ONCE };
        loop {
            let former = self.node.catalog.call(&list).await?;
            for former in former.iter().filter(|it| it.team == row.team && it.id != row.id) {
                if self.clients(former, is_wanted).await?.is_some_and(|it| !it.is_empty()) {
                    return Ok(true);
                }
            }
            let Some(last) = former.get(LISTED_AT_ONCE as usize - 1) else { return Ok(false) };
            list.after = Some(last.id);
        }
    }

    /// The wanted copies that have pushed to a database, the latest last, unless damage hides them. It wakes nothing.
    async fn clients(
        &self,
        row: &Row,
        is_wanted: &(dyn Fn(&str) -> bool + Sync),
    ) -> Result<Option<Vec<OwedMark>>> {
        let read = |row: Row| async move {
            let tip = self.confirmed_tip(row).await?;
            let (source, mut marks) =
                (self.source(&tip.row).await?, VecDeque::from(tip.row.extras.owed_marks.clone()));
            marks.retain(|mark| is_wanted(&mark.client));
            let note = |client: &str, _| {
                marks.extend(OwedMark::new(client, 0, 0).filter(|_| is_wanted(client)));
                marks.drain(..marks.len().saturating_sub(CLIENTS_MAX));
            };
            if let Some(tables) = source.tables(tip.newest).await? {
                tables.marks(note).await?;
            }
            Ok(marks.into())
        };
        match self.patiently(row, read).await {
            // A reset or a deletion is a way out of damage.
            Err(failure) if failure.code == code::DAMAGED => Ok(None),
            marks => marks.map(Some),
        }
    }

    /// Has the marks that are due written, which wakes the database.
    pub(in crate::api) async fn settle_marks(self: &Arc<Self>, row: &Row) -> Result<()> {
        if OwedMark::are_due(&row.extras.owed_marks) {
            let read = Batch::chain([Stmt::new(READ_MARK).with_args(["".into()])]);
            Box::pin(self.run_batch(&Grant::Admin, row, read, &mut Charge::default())).await?;
        }
        Ok(())
    }
}
