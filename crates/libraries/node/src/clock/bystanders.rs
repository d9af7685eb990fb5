//! The clocks of the other machines, as a catalog member has seen them.
//!
//! They decide between members whose own clocks leave the median open, as two that disagree do. The store has no
//! say, since nothing shows that it doesn't share a member's machine.

use std::collections::HashMap;

/// Two clocks agree if they are this close. It allows for a message's way.
pub(crate) const AGREEMENT_MS: u64 = 2000;

/// Each is kept as its lead over the steady clock, so that a step of the member's own clock loses their backing at once.
#[derive(Default)]
pub(crate) struct Bystanders {
    pub machines: HashMap<String, i64>,
}

impl Bystanders {
    pub fn backing(&self, lead_ms: i64) -> u32 {
        self.machines.values().filter(|other| other.abs_diff(lead_ms) <= AGREEMENT_MS).count() as u32
    }
}
