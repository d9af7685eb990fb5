//! What each tree that a wake has read would cost a session, if it had to come from the store. No I/O.
//!
//! A statement waits once for each tree of which it lacks any group. But keys are followed ahead, so a page waits only for
//! its longest chain of reads. A read counts for as much as it is likely to lengthen the first page's chain.

use std::collections::HashMap;

use tidewell_core::PageNo;
use tidewell_layer_format::{GroupKey, Heat, Tree};

/// A first page has at most about so many statements.
pub(crate) const FIRST_STATEMENTS: usize = 16;
/// It has at least so many. Until it is known to have ended, each further one is less likely to belong to it.
const SURE_STATEMENTS: usize = 8;
const LATER_HEAT: f32 = 0.05;
/// A write holds the lock while it waits, and nothing foresees its pages.
const WRITE_HEAT: f32 = 0.2;
/// What one tree can gain from all that comes after a wake's first page. Otherwise the indexes that are written most
/// would take the room of those that first pages read.
const LATER_HEAT_MAX: f32 = 0.3;
/// The slowest of several requests takes about twice as long as one.
const SEVERAL_GROUPS_WEIGHT: f32 = 2.0;
/// A statement's last tree often ends its chain, and is then fetched beside a longer one.
const LAST_TREE_WEIGHT: f32 = 0.5;
/// All of a page hangs on these, which find its user.
const OPENING_STATEMENTS: usize = 2;
/// What a wake that mostly writes counts for. A job that runs each hour then doesn't make first pages be forgotten.
const LOADER_SHARE: f32 = 0.02;

struct Statement {
    heat: f32,
    writes: bool,
    /// Those that it was the first to need, in that order.
    groups: Vec<GroupKey>,
}

#[derive(Default)]
pub(crate) struct Waits(Vec<Statement>);

impl Waits {
    pub fn statements(&self) -> usize {
        self.0.len()
    }

    pub fn note(&mut self, groups: Vec<GroupKey>, writes: bool, is_later: bool) {
        let is_first = FIRST_STATEMENTS.saturating_sub(self.0.len()) as f32
            / (FIRST_STATEMENTS - SURE_STATEMENTS) as f32;
        let heat = match (writes, is_later) {
            (true, _) => WRITE_HEAT,
            (false, true) => LATER_HEAT,
            (false, false) => is_first.clamp(LATER_HEAT, 1.0),
        };
        self.0.push(Statement { heat, writes, groups });
    }

    /// Takes each group's tree and band.
    pub fn add_to(&self, heat: &mut Heat, places: &HashMap<GroupKey, (Tree, usize)>) {
        let (mut waits, mut later) = (Vec::new(), HashMap::<PageNo, f32>::new());
        for (number, statement) in self.0.iter().enumerate() {
            let mut reaches = Vec::<(Tree, usize, f32)>::new();
            for &(tree, band) in statement.groups.iter().filter_map(|group| places.get(group)) {
                match reaches.iter_mut().find(|reach| reach.0.root == tree.root) {
                    Some(reach) => *reach = (tree, band.max(reach.1), statement.heat * SEVERAL_GROUPS_WEIGHT),
                    None => reaches.push((tree, band, statement.heat)),
                }
            }
            if statement.heat <= WRITE_HEAT {
                for (tree, _, weight) in &mut reaches {
                    let left = later.entry(tree.root).or_insert(LATER_HEAT_MAX);
                    *weight = weight.min(*left);
                    *left -= *weight;
                }
            } else if let Some((tree, _, weight)) =
                reaches.last_mut().filter(|_| number >= OPENING_STATEMENTS)
            {
                // A list that follows its count goes through the same leaves of the index, which are no longer new then.
                let next = self.0.get(number + 1).and_then(|next| places.get(next.groups.first()?));
                let leads_to_rows = !tree.grows_right && next.is_some_and(|(next, _)| next.grows_right);
                *weight *= if leads_to_rows { 1.0 } else { LAST_TREE_WEIGHT };
            }
            waits.extend(reaches);
        }
        let first = &self.0[..self.0.len().min(FIRST_STATEMENTS)];
        let is_loader = 2 * first.iter().filter(|it| it.writes).count() > first.len();
        heat.add_session(if is_loader { LOADER_SHARE } else { 1.0 }, waits.into_iter());
    }
}

#[cfg(test)]
mod tests {
    use tidewell_layer_format::BANDS;

    use super::*;

    const TABLE: u32 = 9;

    fn tree(root: u32) -> Tree {
        Tree { root: PageNo(root), grows_right: root == TABLE }
    }

    /// Each statement reads one group of each of its trees, and says whether it writes.
    fn teach(heat: &mut Heat, statements: impl IntoIterator<Item = (&'static [u32], bool)>) {
        let (mut waits, mut places) = (Waits::default(), HashMap::new());
        for (roots, writes) in statements {
            let mut group = |&root| {
                let group = GroupKey(places.len() as u32);
                places.insert(group, (tree(root), BANDS - 1));
                group
            };
            waits.note(roots.iter().map(&mut group).collect(), writes, false);
        }
        waits.add_to(heat, &places);
    }

    fn worth(heat: &Heat, root: u32) -> f32 {
        heat.worth(tree(root), [1_000_000; BANDS])[0]
    }

    const PAGE: [(&[u32], bool); 9] = {
        let mut page = [(&[2u32, 3] as &[u32], false); 9];
        (page[4].0, page[5].0, page[6].0, page[7].0) = (&[4, 5], &[6], &[8], &[TABLE]);
        page
    };

    #[test]
    fn an_index_that_leads_to_rows_is_worth_more_than_one_that_ends_its_chain() {
        let mut heat = Heat::default();
        teach(&mut heat, PAGE);
        assert!(worth(&heat, 4) > 1.5 * worth(&heat, 6) && worth(&heat, 8) == worth(&heat, 4));
    }

    #[test]
    fn no_number_of_writes_outweighs_a_first_page_in_its_wake_or_in_a_week_of_hourly_jobs() {
        let (mut heat, writes) = (Heat::default(), [(&[7u32] as &[u32], true); 200]);
        teach(&mut heat, PAGE.into_iter().chain(writes));
        assert!(worth(&heat, 6) > worth(&heat, 7));
        (0..7 * 24).for_each(|_| teach(&mut heat, writes));
        assert!(worth(&heat, 4) > worth(&heat, 7) / 2.0 && heat.may_use(tree(6)));
    }
}
