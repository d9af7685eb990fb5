//! Sees that each database that merits a foothold has homes, and that those know of it.
//!
//! A row is housed when it is made, and when it goes to sleep without a foothold. One *pass* over all rows finds the rest.
//! It is made after an election, an upgrade, and a page server's return or departure, and never otherwise.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewell_catalog_state::leader::housing;
use tidewell_catalog_state::{Entry, Op, read};
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::catalog::{Answer, CatalogError};
use tidewell_wire::fleet::{NodeState, Role};
use tidewell_wire::version::Version;
use tokio::time::sleep;

use super::{Desk, Leader};

const ROWS_A_ROUND: usize = 256;
const ROWS_A_PRESSED_ROUND: usize = 16;
const ROUND_PAUSE: Duration = Duration::from_millis(200);
/// A younger branch reads its parent's foothold. Most are deleted before they would need their own.
const BRANCH_AGE_MS_MIN: u64 = 10 * 60 * 1000;

#[derive(Default)]
pub struct Footholds {
    /// The rows to house, each with the last eviction that had been followed by a wake.
    unhoused: BTreeMap<DatabaseId, Option<Timestamp>>,
    departed: BTreeSet<NodeName>,
    /// Why there is to be another pass. It sends these servers their rows again.
    changed: BTreeSet<NodeName>,
}

impl Footholds {
    pub fn new(nodes: impl Iterator<Item = NodeState>) -> Self {
        let changed = nodes.filter(|it| it.info.role == Role::Page).map(|it| it.info.name).collect();
        Self { changed, ..Self::default() }
    }

    pub fn note_node(&mut self, node: &NodeState) {
        if node.takes_work() {
            self.departed.remove(&node.info.name);
        }
        if node.info.role == Role::Page && (node.takes_work() || node.is_retired()) {
            self.changed.insert(node.info.name.clone());
        }
    }

    pub fn note_row(&mut self, before: Option<&Entry>, after: &Entry) {
        let was = |test: fn(&Entry) -> bool| before.is_some_and(test);
        let is_due = match after.row.extras.has_foothold {
            true => before.is_some_and(|it| it.row.extras.home != after.row.extras.home),
            false if after.is_awake() => false,
            false => after.row.extras.evicted_at.is_none() || was(Entry::is_awake) || was(Entry::is_trashed),
        };
        if is_due {
            self.add(after);
        }
    }

    fn add(&mut self, entry: &Entry) {
        let (id, extras) = (entry.row.id, &entry.row.extras);
        let is_young_branch =
            || extras.parent.is_some() && id.time().0 + BRANCH_AGE_MS_MIN > Timestamp::now().0;
        if entry.merits_foothold() && (extras.has_foothold || !is_young_branch()) {
            self.unhoused.insert(id, extras.evicted_at);
        }
    }
}

impl Leader {
    pub fn keeps_footholds(&self) -> bool {
        self.member.node.versions().may_use(Version::RELEASE_0_4)
    }

    pub fn note_departure(&self, name: NodeName) {
        let Desk { fleet, footholds, .. } = &mut *self.desk.lock();
        if fleet.peer(&name).is_some_and(|it| !it.takes_work()) && footholds.departed.insert(name.clone()) {
            footholds.changed.insert(name);
        }
    }

    /// Does nothing if the row has been evicted since that eviction.
    pub(super) async fn house(&self, id: DatabaseId, evicted_at: Option<Timestamp>) -> Answer<()> {
        let entry = self.member.state.read(|table| read::entry(table, id));
        let entry = entry.filter(|it| it.merits_foothold() && it.row.extras.evicted_at == evicted_at);
        let housing = entry.and_then(|entry| {
            let Desk { fleet, footholds, .. } = &*self.desk.lock();
            housing(&entry, fleet, &footholds.departed)
        });
        let Some(housing) = housing else { return Ok(()) };
        let applied = self.member.proposer.propose(Op::House(id, housing)).await?;
        applied.verdict.map_err(|refusal| CatalogError::Unavailable(refusal.to_string()))
    }

    pub(super) async fn tend_footholds(self: Arc<Self>) {
        let (mut reminded, mut after) = (BTreeSet::new(), None);
        loop {
            sleep(ROUND_PAUSE).await;
            let rows = {
                let desk = &mut *self.desk.lock();
                if !self.keeps_footholds() {
                    // The first pass finds these.
                    desk.footholds.unhoused.clear();
                    continue;
                }
                if after.is_none() {
                    reminded = std::mem::take(&mut desk.footholds.changed);
                }
                let most = if self.is_pressed(desk) { ROWS_A_PRESSED_ROUND } else { ROWS_A_ROUND };
                let unhoused = &mut desk.footholds.unhoused;
                Vec::from_iter(std::iter::from_fn(|| unhoused.pop_first()).take(most))
            };
            let outcomes = join_all(rows.iter().map(|&(id, evicted_at)| self.house(id, evicted_at))).await;
            for ((id, evicted_at), _) in rows.into_iter().zip(outcomes).filter(|it| it.1.is_err()) {
                self.desk.lock().footholds.unhoused.entry(id).or_insert(evicted_at);
            }
            if !reminded.is_empty() && self.desk.lock().footholds.unhoused.len() < ROWS_A_ROUND {
                after = self.pass_some(&reminded, after);
            }
        }
    }

    /// Gives the last row that it has looked at, unless that was the last of all.
    fn pass_some(
        self: &Arc<Self>,
        reminded: &BTreeSet<NodeName>,
        after: Option<DatabaseId>,
    ) -> Option<DatabaseId> {
        let entries = self.member.state.read(|table| read::entries(table, after, ROWS_A_ROUND));
        let desk = &mut *self.desk.lock();
        for entry in
            entries.iter().filter(|it| it.row.extras.has_foothold || it.row.extras.evicted_at.is_none())
        {
            desk.footholds.add(entry);
            for home in entry.homes().filter(|home| entry.row.extras.has_foothold && reminded.contains(*home))
            {
                desk.outboxes.entry(home.clone()).or_default().waiting.insert(entry.row.id);
            }
        }
        entries.get(ROWS_A_ROUND - 1).map(|last| last.row.id)
    }
}
