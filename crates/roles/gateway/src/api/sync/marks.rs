//! Sees to it that no copy pushes or pulls while its [mark](tidewell_hrana::push) is missing. The primary writes them.

use std::sync::Arc;

use tidewell_engine::{KeyPart, key_parts};
use tidewell_hrana::push::{MARKS_TABLE, READ_MARK};
use tidewell_hrana::{Batch, Stmt, code};
use tidewell_wire::row::Row;
use tidewell_wire::sync::OwedMark;
use tidewell_wire::trash::{ListTrash, Trashed};
use tidewell_wire::version::Version;

use crate::auth::Grant;
use crate::body::Charge;
use crate::failure::Result;
use crate::gateway::Gateway;
use crate::routing::Destination;

const LISTED_AT_ONCE: u32 = 100;

impl Gateway {
    /// What a branch's reset owes: for each copy that has pushed to it, a mark that none of its pushes can pass.
    pub(in crate::api) async fn marks_that_bar(&self, branch: Row) -> Result<Vec<OwedMark>> {
        if !self.node.versions().may_use(Version::RELEASE_0_3) {
            return Ok(Vec::new());
        }
        let marks = self.clients(&branch, &|_| true).await?;
        Ok(marks.into_iter().map(|mark| OwedMark { generation: i64::MAX, ..mark }).collect())
    }

    /// Fails if the client has pushed to a database that had this name, and is now in the trash.
    pub async fn refuse_former_copy(&self, to: Destination<'_>, client: &str) -> Result<()> {
        let row = self.routes.row(to).await?;
        let (team, name) = (row.team.clone(), row.own_name().to_owned());
        let mut list = ListTrash { team, name: Some(name.clone()), after: None, limit: LISTED_AT_ONCE };
        loop {
            let former = self.node.catalog.call(&list).await?;
            for Trashed { row: former, .. } in former.iter().filter(|it| it.row.team == row.team) {
                if !self.clients(former, &|it| it == client).await?.is_empty() {
                    return Err(super::foreign_copy());
                }
            }
            let Some(last) = former.get(LISTED_AT_ONCE as usize - 1) else { return Ok(()) };
            list.after = Some((name.clone(), last.row.id));
        }
    }

    /// The latest of the wanted copies that have pushed to a database, as many as a row may hold. It wakes nothing.
    async fn clients(&self, row: &Row, is_wanted: &(dyn Fn(&str) -> bool + Sync)) -> Result<Vec<OwedMark>> {
        let read = |row: Row| async move {
            let (tip, mut roots) = (self.confirmed_tip(row).await?, Vec::new());
            let (source, mut marks) = (self.source(&tip.row).await?, tip.row.extras.owed_marks.clone());
            marks.retain(|mark| is_wanted(&mark.client));
            let Some(tables) = source.tables(tip.newest).await? else { return Ok(marks) };
            tables.schema(|row| roots.extend((row.name == MARKS_TABLE).then_some(row.root))).await?;
            let note = |record: &[u8]| {
                if let Some(Some(KeyPart::Text(client))) = key_parts(record).next() {
                    marks.extend(
                        OwedMark::new(&String::from_utf8_lossy(client), 0, 0)
                            .filter(|it| is_wanted(&it.client)),
                    );
                }
                if marks.len() > 2 * OwedMark::IN_A_ROW_MAX {
                    marks = OwedMark::for_a_row(&marks);
                }
            };
            tables.records(roots, note).await?;
            Ok(OwedMark::for_a_row(&marks))
        };
        match self.patiently(row, read).await {
            // A reset or a deletion is a way out of damage.
            Err(failure) if failure.code == code::DAMAGED => Ok(Vec::new()),
            marks => marks,
        }
    }

    /// Has the marks that are owed written, which wakes the database.
    pub(in crate::api) async fn settle_marks(self: &Arc<Self>, row: &Row) -> Result<()> {
        if !row.extras.owed_marks.is_empty() {
            let read = Batch::chain([Stmt::new(READ_MARK).with_args(["".into()])]);
            Box::pin(self.run_batch(&Grant::Admin, row, read, &mut Charge::default())).await?;
        }
        Ok(())
    }
}
