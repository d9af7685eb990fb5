//! The computes that a database has crashed, and its being set aside for that.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Timestamp};

use crate::answer::Answer;

/// Only a database that has crashed a compute has one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crashes {
    /// The recent ones, oldest first: each one's id, and when it was reported.
    pub recent: Vec<(u64, Timestamp)>,
    /// Since when no compute runs its SQL.
    pub set_aside: Option<Timestamp>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadCrashes(pub DatabaseId);

crate::calls! {
    0x0150: ReadCrashes => Answer<Crashes>, from [Gateway, Compute];
}
