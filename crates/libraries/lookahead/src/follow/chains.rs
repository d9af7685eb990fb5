//! The trees that a first page's guesses go through one after another. By those a page server can tell how many rounds of
//! the store the page will take, as soon as it has begun.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewell_budget::Reach;
use tidewell_core::PageNo;
use tidewell_hrana::Stmt;
use tidewell_sql_text::Kind;

use super::playbook::{Playbook, Side};
use super::shape::{Lookup, ShapeId};
use super::{Follower, State};
use crate::{QueryHints, Rig};

/// A preamble may seek a key or two, which lead nowhere.
const LOOKUPS_BEFORE_A_PAGE: u8 = 2;

/// The query with which a wake's first page began, once that is known.
#[derive(Default)]
pub(super) struct Opening {
    lookup: Option<Lookup>,
    passed_over: u8,
}

/// A query, and those whose answers it waits for.
struct Step {
    shape: ShapeId,
    sql: Arc<str>,
    after: Vec<ShapeId>,
}

impl Opening {
    pub fn is_known(&self) -> bool {
        self.lookup.is_some()
    }
}

impl State {
    /// Takes the running query for the opening, if rules follow from it or no other is likely to come.
    pub(super) fn note_opening(&mut self) {
        let Some(lookup) = self.spell.running.first().filter(|_| !self.opening.is_known()) else { return };
        let has_rules = self.playbook.after(lookup.shape, Reach::ThisPage).next().is_some();
        if has_rules || self.opening.passed_over == LOOKUPS_BEFORE_A_PAGE {
            self.opening.lookup = Some(lookup.clone());
        }
        self.opening.passed_over += u8::from(!lookup.args.is_empty());
    }
}

impl Follower {
    /// Returns once the first page has begun, or at once if nothing follows from any query.
    pub async fn until_opening(&self) {
        while !self.following(|state| state.opening.is_known() || state.playbook.is_empty()) {
            self.has_opened.notified().await;
        }
    }

    /// Lists of roots, in at most so many chains of at most so many trees.
    pub async fn chains(&self, (chains_max, trees_max): (usize, usize)) -> Option<Vec<Vec<PageNo>>> {
        let steps = self.following(|state| Some(steps(&state.playbook, state.opening.lookup.as_ref()?)));
        let Some(mut steps) = steps else { return Some(Vec::new()) };
        steps.truncate(chains_max);
        let explain = |rig: &mut Rig| {
            let roots = |Step { shape, sql, .. }: &Step| {
                let hints = rig.within_statement(|it| QueryHints::of(&it.connection, sql, &Stmt::default()));
                Some((*shape, Vec::from_iter(hints?.roots())))
            };
            BTreeMap::from_iter(steps.iter().filter_map(roots))
        };
        let roots = Rig::lend_timed(&self.database, &mut Duration::default(), explain).await?;
        let chain = |step: &Step| {
            let trees = step.after.iter().chain([&step.shape]).filter_map(|shape| roots.get(shape));
            trees.flatten().copied().take(trees_max).collect()
        };
        Some(steps.iter().map(chain).collect())
    }
}

/// Each query leaves by the earliest of its rules. One that leads to itself may do so any number of times, so it is left
/// out, and its trees count as unforeseen.
fn steps(playbook: &Playbook, opening: &Lookup) -> Vec<Step> {
    let mut open =
        VecDeque::from([Step { shape: opening.shape, sql: opening.sql.clone(), after: Vec::new() }]);
    let mut steps = Vec::<Step>::new();
    while let Some(step) = open.pop_front() {
        if Kind::of(&step.sql) != Kind::Query || steps.iter().any(|it| it.shape == step.shape) {
            continue;
        }
        for (rule, sql) in playbook.after(step.shape, Reach::ThisPage) {
            let mut next = Step { shape: rule.to, sql: sql.clone(), after: step.after.clone() };
            if let Side::Column(_) = rule.from.side {
                next.after.push(step.shape);
                open.push_back(next);
            } else {
                open.push_front(next);
            }
        }
        steps.push(step);
    }
    steps.retain(|step| playbook.after(step.shape, Reach::ThisPage).all(|(rule, _)| rule.to != step.shape));
    steps
}
