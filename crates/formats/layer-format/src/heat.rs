//! Which parts of which trees sessions read, and so what is worth fetching before one asks. No I/O.
//!
//! A new user reads other pages than earlier ones did, but in the same trees and about as far from their right edges,
//! where new rows land. So a tree is cut into *bands* by distance from that edge. A statement waits for the store unless it
//! finds all of its groups, so it counts for the farthest band that it reaches.

use serde::{Deserialize, Serialize};
use tidewell_core::PageNo;

/// Where each band ends, as a share of its tree's bytes.
const BAND_ENDS: [f32; BANDS] =
    [0.001, 0.004, 0.016, 0.04, 0.08, 0.125, 0.19, 0.25, 0.33, 0.42, 0.5, 0.625, 0.75, 1.0];
pub const BANDS: usize = 14;
/// What is left of the heat after each session.
const FADE: f32 = 0.9;
/// The guess that stands for a database without sessions weighs as much as this many.
const PRIOR_SESSIONS: f32 = 0.3;
/// Its waits for a table, and for an index. A query that reads a table uses only one of that table's indexes.
const PRIOR_TABLE_WAITS: f32 = 0.14;
const PRIOR_INDEX_WAITS: f32 = 0.07;
/// The next session may reach a little farther than this one: the share of a wait that goes to each band from its own on.
const SPREAD: [f32; 3] = [0.6, 0.27, 0.1];
/// How likely a table is to be read evenly all over, and an index, before any session has shown it.
const EVEN_TABLE_ODDS: f32 = 1.0;
const EVEN_INDEX_ODDS: f32 = 9.0;
/// A tree's reads are taken to reach as far as this share of its heat does.
const REACH_SHARE: f32 = 0.85;
/// What is left of one wait of a first page after about 55 sessions.
const USED_WAITS_MIN: f32 = 0.003;
/// Wakes that count for less than this don't show that a tree is unused.
const TELLING_SESSIONS_MIN: f32 = 0.9;
const TREES_MAX: usize = 512;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heat {
    sessions: f32,
    /// By root, the waits in each band.
    trees: Vec<(PageNo, [f32; BANDS])>,
}

/// What ranking needs to know of a tree.
#[derive(Clone, Copy, Debug)]
pub struct Tree {
    pub root: PageNo,
    /// Its keys are given out in order, so that recent rows lie together.
    pub grows_right: bool,
}

impl Tree {
    /// The band of a group that starts this far from the right edge.
    pub fn band(share: f32) -> usize {
        BAND_ENDS.partition_point(|&end| end <= share).min(BANDS - 1)
    }

    /// How likely it is that reads fall anywhere, though these have been seen. Three look-ups of random keys often all fall
    /// in an index's nearer half, and a session that finds only that half on disk waits half of the time.
    ///
    /// The other belief is that they stay within some distance of the edge, of which each order of size is as likely.
    fn chance_of_even_reads(&self, seen: &[f32; BANDS]) -> f32 {
        let (reads, mut nearer) = (seen.iter().sum::<f32>().max(f32::EPSILON), 0.0);
        let last = seen.iter().position(|heat| {
            nearer += heat;
            nearer >= REACH_SHARE * reads
        });
        let reach = BAND_ENDS[last.unwrap_or(BANDS - 1)];
        let near_edge = (reach.powf(-reads) - 1.0) / (reads * -BAND_ENDS[0].ln());
        let even = if self.grows_right { EVEN_TABLE_ODDS } else { EVEN_INDEX_ODDS };
        even / (even + near_edge)
    }

    /// The share of waits in a band, if nothing else is known.
    fn prior(&self, band: usize) -> f32 {
        let within = |share: f32| if self.grows_right { share.powf(0.6) } else { share };
        within(BAND_ENDS[band]) - band.checked_sub(1).map_or(0.0, |before| within(BAND_ENDS[before]))
    }
}

impl Heat {
    pub fn stored_bytes(&self) -> usize {
        16 + self.trees.len() * (8 + BANDS * size_of::<f32>())
    }

    /// Takes in the waits of a wake that counts for this share of a session, each with its tree, its band and its weight.
    pub fn add_session(&mut self, share: f32, waits: impl Iterator<Item = (Tree, usize, f32)>) {
        let fade = FADE.powf(share);
        self.sessions = self.sessions * fade + share;
        self.trees.iter_mut().flat_map(|(_, bands)| bands).for_each(|heat| *heat *= fade);
        for (tree, band, weight) in waits.map(|(tree, band, weight)| (tree, band, weight * share)) {
            let at = self.trees.iter().position(|&(root, _)| root == tree.root).unwrap_or_else(|| {
                self.trees.push((tree.root, [0.0; BANDS]));
                self.trees.len() - 1
            });
            let (bands, anywhere) = (&mut self.trees[at].1, 1.0 - SPREAD.iter().sum::<f32>());
            (band..).zip(SPREAD).for_each(|(band, share)| bands[band.min(BANDS - 1)] += weight * share);
            (0..BANDS).for_each(|band| bands[band] += weight * anywhere * tree.prior(band));
        }
        let total = |(_, bands): &(PageNo, [f32; BANDS])| bands.iter().sum::<f32>();
        self.trees.sort_by(|a, b| total(b).total_cmp(&total(a)));
        self.trees.truncate(TREES_MAX);
    }

    /// Whether it has taken in no session's waits yet.
    pub fn is_a_guess(&self) -> bool {
        self.trees.is_empty()
    }

    /// Whether it has taken in more than a few jobs.
    pub fn has_sessions(&self) -> bool {
        !self.is_a_guess() && self.sessions >= TELLING_SESSIONS_MIN
    }

    /// Whether recent sessions have used a tree. Before the first, any may be, whatever a few jobs have written.
    pub fn may_use(&self, tree: Tree) -> bool {
        let seen = self.trees.iter().find(|&&(root, _)| root == tree.root);
        !self.has_sessions() || seen.is_some_and(|(_, bands)| bands.iter().sum::<f32>() >= USED_WAITS_MIN)
    }

    /// The waits that a session is spared for each MB of each band, given the bands' sizes. It never rises with distance,
    /// since a band is no use without those nearer the edge.
    pub fn worth(&self, tree: Tree, bytes: [u64; BANDS]) -> [f32; BANDS] {
        let seen = self.trees.iter().find(|&&(root, _)| root == tree.root).map_or([0.0; BANDS], |it| it.1);
        let prior = if tree.grows_right { PRIOR_TABLE_WAITS } else { PRIOR_INDEX_WAITS };
        let (all, even) = (seen.iter().sum::<f32>(), tree.chance_of_even_reads(&seen));
        let all_bytes = bytes.iter().sum::<u64>().max(1) as f32;
        // Each pool is some neighbouring bands: their count, waits and MB.
        let mut pools = Vec::<(usize, f32, f32)>::new();
        for band in 0..BANDS {
            let expected = (1.0 - even) * seen[band] + even * all * bytes[band] as f32 / all_bytes;
            let waits = expected + PRIOR_SESSIONS * prior * tree.prior(band);
            let mut pool = (1, waits / (self.sessions + PRIOR_SESSIONS), bytes[band] as f32 / 1e6);
            while let Some(nearer) = pools.pop_if(|nearer| nearer.1 * pool.2 <= pool.1 * nearer.2) {
                pool = (pool.0 + nearer.0, pool.1 + nearer.1, pool.2 + nearer.2);
            }
            pools.push(pool);
        }
        let mut worths =
            pools.into_iter().flat_map(|(count, waits, mb)| std::iter::repeat_n(waits / mb, count));
        [(); BANDS].map(|()| worths.next().expect("each band is in a pool"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    fn worth(heat: &Heat, tree: Tree, mb: u64) -> [f32; BANDS] {
        let mut bytes = [0; BANDS];
        (0..1000).for_each(|group| bytes[Tree::band(group as f32 / 1000.0)] += mb * MB / 1000);
        heat.worth(tree, bytes)
    }

    #[test]
    fn small_trees_and_right_edges_come_first_until_sessions_say_otherwise() {
        let [table, index, idle] = [(2, true), (3, false), (4, false)]
            .map(|(root, grows_right)| Tree { root: PageNo(root), grows_right });
        let mut heat = Heat::default();
        let [rows, keys, unread] = [(table, 100), (index, 20), (idle, 5)].map(|it| worth(&heat, it.0, it.1));
        assert!(rows[0] > unread[0] && unread[BANDS - 1] > keys[0] && keys[BANDS - 1] > rows[BANDS - 1]);

        for _ in 0..3 {
            heat.add_session(1.0, [(table, Tree::band(0.3), 1.0), (index, BANDS - 1, 1.0)].into_iter());
        }
        let [rows, keys, unread] = [(table, 100), (index, 20), (idle, 5)].map(|it| worth(&heat, it.0, it.1));
        assert!(keys[BANDS - 1] > unread[0] && rows[Tree::band(0.45)] > unread[0]);
        assert!(rows[BANDS - 1] < rows[0] / 2.0 && rows.is_sorted_by(|a, b| a >= b));

        // Three reads could have kept to the nearer third by chance.
        let mut after = |sessions| {
            (0..sessions).for_each(|_| heat.add_session(1.0, [(table, Tree::band(0.3), 1.0)].into_iter()));
            [(table, 100), (idle, 5)].map(|it| worth(&heat, it.0, it.1))
        };
        let [rows, _] = after(2);
        assert!(rows[BANDS - 1] < rows[0] / 3.0, "{rows:?}");
        let [rows, unread] = after(17);
        assert!(rows[BANDS - 1] < unread[0], "{rows:?} and {unread:?}");
    }

    #[test]
    fn a_job_that_writes_one_tree_rules_out_no_other_and_a_session_does() {
        let [written, other] = [2, 3].map(|root| Tree { root: PageNo(root), grows_right: true });
        let mut heat = Heat::default();
        for (share, may_use_other) in [(0.02, true), (0.02, true), (1.0, false)] {
            heat.add_session(share, [(written, 0, 0.3)].into_iter());
            assert_eq!([written, other].map(|tree| heat.may_use(tree)), [true, may_use_other]);
        }
    }

    #[test]
    fn an_index_counts_as_read_all_over_until_many_reads_have_kept_to_its_edge() {
        let (mut heat, index) = (Heat::default(), Tree { root: PageNo(2), grows_right: false });
        let mut far_by_near = |sessions: usize| {
            for share in [0.05, 0.3, 0.2].repeat(sessions / 3) {
                heat.add_session(1.0, [(index, Tree::band(share), 1.0)].into_iter());
            }
            let worth = worth(&heat, index, 20);
            worth[BANDS - 1] / worth[0]
        };
        assert!(far_by_near(3) > 0.6);
        assert!(far_by_near(30) < 0.2);
    }
}
