//! What a database is likely to cost its next node. Its row alone says that, so a new leader knows it too.

use tidewell_wire::balance::{HEAVY_LOAD, SMALL_DATABASE_BYTES, work_of};
use tidewell_wire::fleet::Role;
use tidewell_wire::row::{Row, Usage};

use crate::Entry;

/// A shorter wake's work is spread over this, since a burst is no rate.
const WAKE_S_MIN: f64 = 30.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outlook {
    /// If it turns out to be heavy, it is cheap to move.
    Small,
    /// It may turn out to be heavy, and would then be dear to move.
    Large,
    /// It has had this load, in its present wake or in all of them.
    Heavy(f64),
}

impl Outlook {
    pub fn of(entry: &Entry, role: Role) -> Self {
        let load = |usage: &Usage| {
            let [on_compute, on_pages, _] = work_of(usage);
            // Older releases didn't count the time awake.
            let awake_s = (usage.awake_ms as f64 / 1e3).max(usage.active_us as f64 / 1e6);
            let work = if role == Role::Page { on_pages } else { on_compute };
            work / awake_s.max(WAKE_S_MIN * usage.wakes.max(1) as f64)
        };
        let usages = entry.meters.iter().map(|(_, usage)| usage).chain([&entry.row.usage]);
        match usages.map(load).fold(0.0, f64::max) {
            load @ HEAVY_LOAD.. => Self::Heavy(load),
            _ if is_large(&entry.row) => Self::Large,
            _ => Self::Small,
        }
    }
}

pub fn is_large(row: &Row) -> bool {
    u64::from(row.page_count) * row.page_size.bytes() as u64 > SMALL_DATABASE_BYTES
}

/// What the databases that were lately placed on a node, or on all of a role, may come to cost.
#[derive(Clone, Copy, Default)]
pub struct Arrivals {
    pub load: f64,
    pub large: f64,
}

impl From<Outlook> for Arrivals {
    fn from(outlook: Outlook) -> Self {
        match outlook {
            Outlook::Small => Self::default(),
            Outlook::Large => Self { load: 0.0, large: 1.0 },
            Outlook::Heavy(load) => Self { load, large: 0.0 },
        }
    }
}

impl Arrivals {
    pub fn add(&mut self, outlook: Outlook) {
        let Self { load, large } = outlook.into();
        (self.load, self.large) = (self.load + load, self.large + large);
    }

    pub fn fade(&mut self, factor: f64) {
        (self.load, self.large) = (self.load * factor, self.large * factor);
    }
}
