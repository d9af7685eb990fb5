//! Sums usage a page at a time, and keeps a team's ids between the pages.
//!
//! Pages go by id, so that a rename or a deletion meanwhile leaves nothing out and counts nothing twice. The table has a team's
//! databases only by name. So a listing's first page gathers and sorts the ids, and its others use that list or a later one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_catalog_state::{hours, read};
use tidewell_core::{DatabaseId, Timestamp};
use tidewell_wire::catalog::Answer;
use tidewell_wire::team::{Payers, Sum, SumUsage};
use tokio::time::Instant;

use super::Leader;

const KEPT: Duration = Duration::from_secs(60);

type Ids = Arc<[DatabaseId]>;

/// By team, with when the gathering began.
#[derive(Default)]
pub struct Listings(Mutex<HashMap<String, (Instant, Ids)>>);

impl Listings {
    fn ids(&self, team: &str, is_first: bool, gather: impl FnOnce() -> Vec<DatabaseId>) -> Ids {
        if let Some((_, ids)) = self.0.lock().get(team).filter(|_| !is_first) {
            return ids.clone();
        }
        let (began, ids) = (Instant::now(), Ids::from(gather()));
        let mut all = self.0.lock();
        all.retain(|_, (began, _)| began.elapsed() < KEPT);
        if all.get(team).is_none_or(|(other, _)| *other <= began) {
            all.insert(team.into(), (began, ids.clone()));
        }
        ids
    }
}

impl Leader {
    pub async fn sum_usage(&self, request: SumUsage) -> Answer<(Vec<Sum>, Option<Payers>)> {
        let state = &self.member.state;
        self.member.barrier.pass().await?;
        let owned = match &request.of {
            Payers::Databases { team: Some(team), after } => {
                self.listings.ids(team, after.is_none(), || state.read(|table| read::owned(table, team)))
            }
            _ => Ids::default(),
        };
        Ok(state.read(|table| hours::sums(table, Timestamp::now(), request, &owned)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_first_page_gathers_and_no_list_replaces_a_later_one() {
        let (listings, ids) = (Listings::default(), |count| Vec::from_iter((0..count).map(DatabaseId)));
        let later_page = || listings.ids("red", false, || panic!("it gathered again")).len();
        assert_eq!((listings.ids("red", true, || ids(1)).len(), later_page()), (1, 1));
        assert_eq!(listings.ids("blue", false, || ids(7)).len(), 7);
        let overtaken = || {
            std::thread::sleep(Duration::from_millis(1));
            listings.ids("red", true, || ids(3));
            ids(2)
        };
        assert_eq!((listings.ids("red", true, overtaken).len(), later_page()), (2, 3));
    }
}
