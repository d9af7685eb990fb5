//! Spares the entries of databases that are awake. Their computes hold the pages that they use, so the tier sees no read of
//! those until a compute has lost one, and a commit then waits for it.
//!
//! Together they may keep half of what isn't protected. Each may keep up to one *level*, so that a small one keeps everything
//! whatever the large ones fetch. The hand counts what they have as it goes round, and each round sets the next one's level.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use tidewell_core::DatabaseId;

/// In sectors, for the present round.
#[derive(Default)]
struct Tally {
    met: u64,
    spared: u64,
}

#[derive(Default)]
pub struct Awake {
    /// Each with how many have named it.
    databases: HashMap<DatabaseId, (u32, Tally)>,
    /// Of all databases.
    met: u64,
    level: u64,
}

impl Awake {
    pub fn add(&mut self, database: DatabaseId) {
        self.databases.entry(database).or_default().0 += 1;
    }

    pub fn remove(&mut self, database: DatabaseId) {
        if let Entry::Occupied(mut entry) = self.databases.entry(database) {
            entry.get_mut().0 -= 1;
            (entry.get().0 == 0).then(|| entry.remove());
        }
    }

    /// Counts unprotected sectors that the hand has come to. Gives whether they stay, although they are `due` to go.
    pub fn spares(&mut self, database: DatabaseId, sectors: u64, is_due: bool) -> bool {
        self.met += sectors;
        let Some((_, tally)) = self.databases.get_mut(&database) else { return false };
        let is_spared = is_due && tally.spared + sectors <= self.level;
        tally.met += sectors;
        tally.spared += if is_spared { sectors } else { 0 };
        is_spared
    }

    pub fn end_round(&mut self) {
        let tallies = self.databases.values_mut().map(|(_, tally)| std::mem::take(tally).met);
        let mut held = Vec::from_iter(tallies.filter(|sectors| *sectors > 0));
        held.sort_unstable();
        let mut room = std::mem::take(&mut self.met) / 2;
        self.level = room;
        for (sectors, sharers) in held.iter().zip((1..=held.len() as u64).rev()) {
            self.level = room / sharers;
            room -= self.level.min(*sectors);
            if *sectors > self.level {
                break;
            }
        }
    }
}
