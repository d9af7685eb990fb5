//! The last few times that a sync or a round trip took.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The shortest and the longest of a few recent times.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub least: Duration,
    pub most: Duration,
}

#[derive(Clone, Copy, Default)]
pub struct Recent([Duration; 3]);

impl Recent {
    pub fn note(&mut self, took: Duration) {
        self.0 = [took, self.0[0], self.0[1]];
    }

    /// One that is still under way after `so_far` counts too, though a lone stall counts for half.
    pub fn span(&self, so_far: Duration) -> Span {
        let [a, b, c] = self.0;
        Span { least: a.min(b).min(c).max(so_far / 2), most: a.max(b).max(c).max(so_far) }
    }
}
