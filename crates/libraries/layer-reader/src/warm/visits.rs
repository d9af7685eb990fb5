//! Fetches at once the groups that an earlier session went on to read, after it sought the same value as this one.
//!
//! A hot set has the pages of a dozen sessions, and the steps of hundreds. So a user whose pages it has lost still needs
//! one round for a whole page, however large the database is.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use tidewell_core::{Clue, ReadClass};
use tidewell_layer_format::{GroupKey, Step};

use crate::Reader;
use crate::usage::Predictor;

/// About a page's worth.
const STEPS_AHEAD: usize = 16;
/// For one wake, since a value that every session seeks leads nowhere.
const GROUPS_MAX: u32 = 256;

impl Reader {
    /// Nothing comes of a failure, or while the link has nothing to spare.
    pub async fn retrace(mut self, clue: Clue) -> Option<()> {
        let warm_up = self.store.warm_ups().get(self.database)?;
        let first = warm_up.clippings.all_landed().await?;
        let from_clue = |visit: &'_ Vec<Step>| Some(visit.iter().position(|step| step.sought(clue))?..);
        let steps = first.visits.iter().find_map(|visit| Some(&visit[from_clue(visit)?]))?;
        let forgotten = steps.iter().take(STEPS_AHEAD).filter(|step| !warm_up.clippings.has(step.last_page));
        let groups: Vec<_> = forgotten.flat_map(|step| &step.groups).map(|&group| GroupKey(group)).collect();
        self.store = self.store.in_class(ReadClass::Prefetch);
        let fetch = async |group| {
            self.load_rows(group).await.ok()?;
            let is_missing = self.extents(group).any(|it| !self.has_cached(it) && !warm_up.runs.has(it));
            let has_room = || self.store.has_slack() && warm_up.retraced.fetch_add(1, Relaxed) < GROUPS_MAX;
            (is_missing && has_room()).then_some(())?;
            self.prefetch_group(Predictor::Visits, group).await.ok()
        };
        join_all(groups.into_iter().map(fetch).collect::<Vec<_>>()).await;
        Some(())
    }
}
