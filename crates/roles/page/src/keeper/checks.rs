//! When a keeper has [seals](Seals) checked, and what such a check gives way to.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewell_layer_format::{Extent, Result};
use tidewell_layer_reader::Head;
use tidewell_layer_writer::Forecast;

use super::Keeper;
use crate::vouching::{Dropped, Seals};

const LOOK_PAUSE: Duration = Duration::from_millis(100);

impl Keeper<'_> {
    fn seals<'a>(&'a self, head: &'a Head, read_ahead: BTreeSet<Extent>) -> Seals<'a> {
        let Self { station, timeline, .. } = *self;
        Seals { server: &station.server, database: &station.database, timeline, head, read_ahead }
    }

    /// Reads what a head's check will need, while that head is sent.
    pub(super) async fn read_seals_ahead(&self, forecast: Forecast) -> Result<BTreeSet<Extent>> {
        let (end, _awaited) = (forecast.end, self.station.database.verdict.awaited_checks.token());
        let Some(recorded) = &self.timeline.head().filter(|_| end == self.timeline.applied().position) else {
            return Ok(BTreeSet::new());
        };
        let seals = self.seals(recorded, BTreeSet::new());
        tokio::select! {
            biased;
            () = self.until_filling(true) => Ok(BTreeSet::new()),
            read = seals.read_for(forecast) => read,
            () = self.until_records_wait(|| Some(end)) => Ok(BTreeSet::new()),
        }
    }

    /// For a head that is about to be recorded. If no commit has come after it, its database may be quiet from now on.
    pub(super) async fn check_seals(&self, head: &Head, read_ahead: BTreeSet<Extent>) -> Result<()> {
        let (seals, position) = (self.seals(head, read_ahead), head.reference().position);
        let check = async {
            if !head.is_settled() || position != self.timeline.applied().position {
                seals.cover_dropped(Dropped::All).await?;
            } else {
                seals.cover_dropped(Dropped::Crown).await?;
                if !self.cover_unless_filling(&seals).await? {
                    seals.cover_dropped(Dropped::Copies).await?;
                }
            }
            seals.renew_saved_copies().await
        };
        tokio::select! {
            biased;
            checked = check => checked,
            () = self.until_records_wait(|| Some(position)) => Ok(()),
        }
    }

    /// Gives whether the check ended before it was `late`.
    pub(super) async fn check_recorded_seals(&self, late: impl Future<Output = ()>) -> Result<bool> {
        let Some(head) = &self.timeline.head() else { return Ok(true) };
        let seals = self.seals(head, BTreeSet::new());
        let check = async {
            while !self.cover_unless_filling(&seals).await? {
                self.until_filling(false).await;
            }
            Ok(true)
        };
        tokio::select! {
            biased;
            checked = Box::pin(check) => checked,
            () = late => Ok(false),
        }
    }

    /// A writer that waits for its fill makes no commit, but isn't quiet. The check would take the link from that fill, and
    /// read the same groups, which are about to change again.
    async fn cover_unless_filling(&self, seals: &Seals<'_>) -> Result<bool> {
        let position = seals.head.reference().position;
        tokio::select! {
            biased;
            () = self.until_filling(true) => Ok(position <= seals.covered().position),
            covered = Box::pin(seals.cover(position)) => covered.map(|()| true),
        }
    }

    async fn until_filling(&self, is_so: bool) {
        let database = &self.station.database;
        while is_so != (database.is_being_filled() && database.row().open_segment().is_some()) {
            tokio::time::sleep(LOOK_PAUSE).await;
        }
    }
}
