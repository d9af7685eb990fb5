//! How homes move between page servers: slowly, and only once the new one has its copy.
//!
//! Now and then a server offers one of its databases to a neighbour. That takes it if the sender is leaving or has no room
//! for it, or if the sender's databases have lately woken far more than its own. So a new server fills by degrees. A
//! server that has been out of service for long is reported to the catalog, which gives its databases other homes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidewell_core::{DatabaseId, NodeName, Timestamp};
use tidewell_wire::catalog::Command;
use tidewell_wire::fleet::{Fleet, NodeState, Role};
use tidewell_wire::homes::{Departed, Motive, Offer, Terms};
use tidewell_wire::ring::Ring;
use tidewell_wire::row::Row;
use tidewell_wire::version::Version;
use tokio::time::{Instant, sleep, timeout};

use super::foothold::Foothold;
use super::ranking::{FIRST_PAGE_LEVELS, LEVELS, Ranking, Standing};
use super::{Residents, State};
use crate::context::Context;

/// How many offers a server makes in each `--rehome-after-ms`. One that is leaving makes several at a time.
const OFFERS: u32 = 60;
const NEIGHBOURS: usize = 8;
const REPORTS_AT_ONCE: usize = 2;
const ARRIVALS_AT_ONCE: usize = 2;
const CALL_TIME: Duration = Duration::from_secs(5);
/// A resident moves only if its old home would still have this many times the new one's wakes, and so many more.
const IMBALANCE_MIN: f64 = 1.25;
const IMBALANCE_WAKES_MIN: f64 = 8.0;

/// Since when each page server that takes no work has taken none, as far as this process has seen.
#[derive(Default)]
pub(super) struct Absences(BTreeMap<NodeName, Instant>);

impl Absences {
    fn update(&mut self, fleet: &Fleet) {
        let absent = page_servers(fleet).filter(|node| !node.takes_work()).map(|node| &node.info.name);
        self.0 = absent
            .map(|name| (name.clone(), self.0.get(name).copied().unwrap_or_else(Instant::now)))
            .collect();
    }

    pub(super) fn has_left(&self, residents: &Residents, name: &NodeName) -> bool {
        let (fleet, patience) = (
            residents.context.node.fleet(),
            Duration::from_millis(residents.context.options.rehome_after_ms),
        );
        let is_long = self.0.get(name).is_some_and(|since| since.elapsed() >= patience);
        match fleet.nodes.get(name) {
            Some(node) => node.is_retired() || !node.takes_work() && is_long,
            // The row may be from another cluster's backup.
            None => fleet
                .nodes
                .get(&residents.context.node.info.name)
                .is_some_and(|own| own.info == residents.context.node.info),
        }
    }
}

fn page_servers(fleet: &Fleet) -> impl Iterator<Item = &NodeState> {
    fleet.nodes.values().filter(|node| node.info.role == Role::Page)
}

/// Forgets the database if it has been deleted, or another server has come first.
pub(super) async fn become_home(residents: &Residents, row: &Row) -> anyhow::Result<()> {
    let (from, to) = (row.extras.home.clone(), residents.context.node.info.name.clone());
    if from.as_ref() != Some(&to) {
        let applied =
            residents.context.node.catalog.call(&Command::MoveHome { database: row.id, from, to }).await?;
        applied.verdict.inspect_err(|_| residents.forget(&residents.context.tier, row.id))?;
        residents.metrics.homes_taken.inc_by(row.extras.home.is_some().into());
    }
    let state = &mut *residents.state.lock();
    state.arriving.remove(&row.id);
    state.news.outdate(row.id);
    Ok(())
}

pub(super) async fn make_offers(residents: &Residents) -> ! {
    let patience = Duration::from_millis(residents.context.options.rehome_after_ms);
    let mut offered = BTreeMap::<DatabaseId, Instant>::new();
    loop {
        sleep(patience / OFFERS).await;
        offered.retain(|_, until| *until > Instant::now());
        let is_leaving = {
            let absences = &mut residents.state.lock().absences;
            absences.update(&residents.context.node.fleet());
            absences.has_left(residents, &residents.context.node.info.name)
        };
        report_departures(residents).await;
        for neighbour in neighbours(residents, if is_leaving { NEIGHBOURS } else { 1 }) {
            let chosen = choose(&residents.state.lock().ranking, is_leaving, |id| !offered.contains_key(id));
            let Some((id, terms)) = chosen else { break };
            let is_taken =
                timeout(CALL_TIME, offer(residents, id, terms, &neighbour)).await == Ok(Some(true));
            offered.insert(id, Instant::now() + if is_taken { patience } else { patience / 8 });
        }
    }
}

/// A drained server reports itself, once it has handed over its residents. Each report is repeated, for a new leader's sake.
async fn report_departures(residents: &Residents) {
    let (node, fleet) = (&residents.context.node, residents.context.node.fleet());
    let departed: Vec<_> = {
        let State { absences, ranking, .. } = &*residents.state.lock();
        let is_ours_to_report = |it: &&NodeState| match it.info.name == node.info.name {
            true => !ranking.databases.values().any(Standing::is_resident),
            false => !it.alive && !it.is_retired(),
        };
        let gone = page_servers(&fleet).filter(|it| absences.has_left(residents, &it.info.name));
        let gone = gone.filter(is_ours_to_report).map(|it| it.info.name.clone());
        gone.sample(&mut rand::rng(), REPORTS_AT_ONCE)
    };
    for name in departed.into_iter().filter(|_| node.versions().may_use(Version::RELEASE_0_4)) {
        timeout(CALL_TIME, node.catalog.call(&Departed(name))).await.ok();
    }
}

/// Some of the nearest on the ring, so that a database's compute stays near its home.
fn neighbours(residents: &Residents, count: usize) -> Vec<NodeName> {
    let (fleet, own) = (residents.context.node.fleet(), &residents.context.node.info.name);
    let members = page_servers(&fleet).filter(|node| node.takes_work() || node.info.name == *own);
    let ring = Ring::new(members.map(|node| &node.info)).names();
    let around =
        ring.stretch_of(|name| name == own).into_iter().flat_map(|at| ring.around(at, NEIGHBOURS + 1));
    around.filter(|name| *name != own).cloned().sample(&mut rand::rng(), count)
}

fn choose(
    ranking: &Ranking,
    is_leaving: bool,
    may_go: impl Fn(&DatabaseId) -> bool,
) -> Option<(DatabaseId, Terms)> {
    let free = |has_room| {
        let (all, may_go) = (ranking.databases.iter(), &may_go);
        all.filter(move |(id, it)| {
            (it.levels >= FIRST_PAGE_LEVELS) == has_room && it.may_earn() && may_go(id)
        })
    };
    let best = |has_room| free(has_room).max_by(|a, b| a.1.wakes.total_cmp(&b.1.wakes));
    let ((id, standing), motive) = if is_leaving {
        let residents = ranking.databases.iter().filter(|(id, it)| it.is_resident() && may_go(id));
        (residents.max_by(|a, b| a.1.wakes.total_cmp(&b.1.wakes))?, Motive::Leaving)
    } else {
        let rng = &mut rand::rng();
        let sleepers =
            ranking.databases.iter().filter(|(id, it)| !it.may_earn() && it.weight() >= 1.0 && may_go(id));
        let busy = free(true).chain(sleepers).choose(rng);
        let kinds = [best(false).zip(Some(Motive::Full)), busy.zip(Some(Motive::Busy))];
        kinds.into_iter().flatten().choose(rng)?
    };
    Some((
        *id,
        Terms {
            motive,
            wakes: standing.weight(),
            all_wakes: ranking.all_wakes(),
            bytes: standing.bytes(standing.levels.max(FIRST_PAGE_LEVELS))?,
            warmed_at: standing.warmed_at,
        },
    ))
}

async fn offer(residents: &Residents, id: DatabaseId, terms: Terms, to: &NodeName) -> Option<bool> {
    let Some(row) = residents.context.node.catalog.row(id).await.ok()? else {
        residents.forget(&residents.context.tier, id);
        return None;
    };
    let is_ranked = {
        let state = &mut *residents.state.lock();
        state.check(residents, &row).is_some() && state.ranking.databases.contains_key(&id)
    };
    (is_ranked && row.extras.home.as_ref() == Some(&residents.context.node.info.name)).then_some(())?;
    residents.context.node.link(to).call(&Offer { row, terms }).await.ok()
}

/// Whether the balance of wakes allows a move. No move that it allows invites one back.
fn is_fair(Terms { motive, wakes, all_wakes, .. }: Terms, own_wakes: f64) -> bool {
    let is_far_above = |more: f64, less: f64| more > IMBALANCE_MIN * less + IMBALANCE_WAKES_MIN;
    match motive {
        Motive::Leaving => true,
        Motive::Full => !is_far_above(own_wakes + wakes, all_wakes),
        Motive::Busy => is_far_above(all_wakes - wakes, own_wakes + wakes),
    }
}

pub async fn consider(residents: Arc<Residents>, Offer { row, terms }: Offer) -> bool {
    let (Context { tier, node, .. }, id) = (&*residents.context, row.id);
    let Some(home) = row.extras.home.clone() else { return false };
    let mut standing = Standing::new(&row, 0);
    (standing.wakes, standing.foothold) = (terms.wakes, Foothold::of(&row, false));
    (standing.sizes, standing.warmed_at) = (Some([terms.bytes; LEVELS]), terms.warmed_at);
    let mut trial = {
        let state = residents.state.lock();
        if state.arriving.len() >= ARRIVALS_AT_ONCE || !is_fair(terms, state.ranking.all_wakes()) {
            return false;
        }
        state.ranking.clone()
    };
    trial.databases.insert(id, standing.clone());
    trial.choose(tier.capacity(), Timestamp::now());
    let has_room = match standing.is_candidate() {
        true => trial.databases[&id].is_resident(),
        false => tier.capacity() > 0 && trial.shrinkage == residents.state.lock().ranking.shrinkage,
    };
    let note = Command::NoteCopier { database: id, node: node.info.name.clone() };
    let is_taken = (has_room || terms.motive == Motive::Leaving)
        && node.catalog.call(&note).await.is_ok_and(|applied| applied.verdict.is_ok());
    if is_taken {
        let state = &mut *residents.state.lock();
        state.ranking.databases.insert(id, standing);
        state.arriving.insert(id, home);
        residents.note_news(state, id);
        residents.choose(state, tier);
    }
    is_taken
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn residents_move_to_a_new_server_until_it_is_nearly_level_and_none_moves_back() {
        let busy =
            |all_wakes| Terms { motive: Motive::Busy, wakes: 10.0, all_wakes, bytes: 1, warmed_at: None };
        let moved = (0..).map(|count| 10.0 * f64::from(count)).find(|new| !is_fair(busy(1000.0 - new), *new));
        assert_eq!(moved, Some(440.0));
        assert!(!is_fair(busy(440.0), 560.0));
        assert!(!is_fair(Terms { wakes: 1000.0, ..busy(1000.0) }, 0.0));
    }
}
