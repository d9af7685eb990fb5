//! Guesses for an application's next page, made while its user looks at this one.
//!
//! A user may open any row of a list, so most of these are in vain. They begin only when the queries pause, take only spare
//! bandwidth, and end with the next query.

use std::convert::Infallible;
use std::time::Duration;

use tidewell_budget::Reach;
use tidewell_hrana::Value;
use tokio::time::timeout;

use super::Follower;
use super::playbook::Side;
use super::shape::{KEYS_MAX, Query};
use super::{Rank, State, shown};

/// Longer than an application takes between two queries of one page.
const PAUSE: Duration = Duration::from_millis(100);
const LEADS_MAX: usize = 128;

impl State {
    /// Notes where a real query's keys may lead on the next page. The newest are kept.
    pub(super) fn note_leads(&mut self, query: &Query, rows: &[Vec<Value>]) {
        if self.playbook.after(query.shape, Reach::NextPage).next().is_none() {
            return;
        }
        let from = |side: fn(u8) -> Side, values: &[Value]| {
            let lookups =
                self.lookups(query.shape, shown(query.shape, side, values), Reach::NextPage, |_| true);
            lookups.into_iter().map(|(_, lookup)| lookup)
        };
        let of_slots = query.lookups().flat_map(|lookup| from(Side::Slot, &lookup.args));
        let of_rows = rows.iter().take(KEYS_MAX).flat_map(|row| from(Side::Column, row));
        let leads: Vec<_> = of_slots.chain(of_rows).take(LEADS_MAX).collect();
        self.spell.leads.splice(..0, leads);
        self.spell.leads.truncate(LEADS_MAX);
    }
}

impl Follower {
    /// Gives [`Self::follow_keys`] the guesses for a next page, whenever the queries pause.
    pub async fn watch_for_pauses(&self) -> Infallible {
        loop {
            self.has_leads.notified().await;
            while timeout(PAUSE, self.has_leads.notified()).await.is_ok() {}
            self.following(|state| {
                if state.spell.is_answered {
                    for lead in std::mem::take(&mut state.spell.leads) {
                        state.guess(lead, Rank { depth: 1, reach: Reach::NextPage, ..Rank::REAL });
                    }
                    self.has_guesses.notify_one();
                }
            });
        }
    }
}
