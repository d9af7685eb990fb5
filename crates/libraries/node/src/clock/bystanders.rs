//! The clocks of the other machines and of the store, as a catalog member has seen them.
//!
//! They decide between members whose own clocks leave the median open, as two that disagree do.

use std::collections::HashMap;

use tidewell_wire::fleet::Backing;

/// Two clocks agree if they are this close. It allows for a message's way, and for the store's whole seconds.
pub(super) const AGREEMENT_MS: u64 = 2000;

/// Each is kept as its lead over the steady clock, so that a step of the member's own clock loses their backing at once.
#[derive(Default)]
pub(super) struct Bystanders {
    pub machines: HashMap<String, i64>,
    pub store: Option<i64>,
}

impl Bystanders {
    pub fn backing(&self, lead_ms: i64) -> Backing {
        let agrees = |other: &&i64| other.abs_diff(lead_ms) <= AGREEMENT_MS;
        Backing {
            machines: self.machines.values().filter(agrees).count() as u32,
            store: self.store.as_ref().filter(agrees).is_some(),
        }
    }
}
