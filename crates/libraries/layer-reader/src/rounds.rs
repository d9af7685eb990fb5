//! How many rounds of the store a first page takes in series. No I/O.
//!
//! The heat says how often a session reads what the disk lacks of each tree, but most of those reads overlap, since keys are
//! followed ahead. A compute's *chains* say which can't: each lists the trees that one line of guesses goes through.

use tidewell_core::PageNo;

/// What follows a first page gives a tree less heat than this, and a first page's least read gives it more.
const FIRST_PAGE_WAITS_MIN: f32 = 0.35;

/// How often a session is expected to wait for a tree.
pub struct TreeWaits {
    pub root: PageNo,
    /// If the disk had none of it.
    pub all: f32,
    pub left: f32,
}

/// Nothing foresees a read of a tree that is in no chain, so that adds to the longest.
pub fn in_series(trees: &[TreeWaits], chains: &[Vec<PageNo>]) -> f32 {
    let read = Vec::from_iter(trees.iter().filter(|tree| tree.all >= FIRST_PAGE_WAITS_MIN));
    let chance = |root: &PageNo| read.iter().find(|it| it.root == *root).map_or(0.0, |it| it.left / it.all);
    let longest = chains.iter().map(|chain| chain.iter().map(chance).sum()).fold(0.0, f32::max);
    let unforeseen = read.iter().filter(|tree| !chains.iter().any(|chain| chain.contains(&tree.root)));
    longest + unforeseen.map(|tree| tree.left / tree.all.min(1.0)).sum::<f32>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_that_are_foreseen_side_by_side_share_their_rounds() {
        let trees =
            [(2, 1.0, 1.0), (3, 2.0, 2.0), (4, 0.5, 0.5), (5, 1.0, 0.5), (6, 1.0, 0.0), (7, 0.3, 0.3)]
                .map(|(root, all, left)| TreeWaits { root: PageNo(root), all, left });
        let rounds = |chains: &[&[u32]]| {
            let chain = |roots: &&[u32]| roots.iter().copied().map(PageNo).collect();
            in_series(&trees, &Vec::from_iter(chains.iter().map(chain)))
        };
        assert_eq!(rounds(&[]), 4.5);
        assert_eq!(rounds(&[&[3, 4, 5, 6, 7]]), 3.5);
        assert_eq!(rounds(&[&[3], &[4], &[5, 6]]), 2.0);
    }
}
