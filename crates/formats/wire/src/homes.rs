//! Homes and residents: which page server keeps a database on its disk, and how far it has got with that.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, NodeName, Timestamp};

use crate::Notice;
use crate::answer::Answer;
use crate::callers::{Callers, callers};
use crate::page::PageError;
use crate::row::Row;

/// Asks the catalog for a database's home, or for a server to become that if its own takes no work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindHome(pub DatabaseId);

/// Has a page server become a database's home, and begin to copy its used trees.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Warm(pub DatabaseId);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum WarmError {
    #[error(
        "its pages take {bytes} bytes, and its page server's disk has {room} for the team's warmed databases"
    )]
    NoRoom { bytes: u64, room: u64 },
    #[error("the team has warmed too much on this page server lately")]
    TooMuch { retry_after_ms: u32 },
    #[error(transparent)]
    Pages(#[from] PageError),
}

/// The answer is absent unless the database is one of the server's residents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadResidency(pub DatabaseId);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Residency {
    /// What its used trees take in the store.
    pub bytes: u64,
    pub lacking_bytes: u64,
    /// Why the last try to copy the rest failed.
    pub failure: Option<PageError>,
}

/// From a database's home to a neighbour, which answers whether it will copy the database and then become its home.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub row: Row,
    pub terms: Terms,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub motive: Motive,
    /// The database's recent wakes, and those of all that are at home with the sender.
    pub wakes: f64,
    pub all_wakes: f64,
    pub bytes: u64,
    pub warmed_at: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Motive {
    /// The sender has been drained for long.
    Leaving,
    /// Its disk has no room for the database.
    Full,
    /// It may have more than its share of wakes.
    Busy,
}

/// A database has been deleted, so its page servers needn't keep it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Dismiss(pub DatabaseId);

impl Notice for Dismiss {
    const METHOD: u16 = 0x0353;
    const CALLERS: Callers = callers!([Catalog]);
}

/// Tells the catalog that a page server has been out of service for so long that its databases need other homes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Departed(pub NodeName);

/// Has a database housed, and dropped by every node but its homes. The answer is those of them that are alive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AgeElsewhere(pub DatabaseId);

/// Has one of a database's homes bring its foothold up to date, and drop all else of it. The answer is false if the copy is
/// still under way after a moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Age(pub DatabaseId);

crate::calls! {
    0x0132: Departed => Answer<()>, from [Page];
    0x0133: AgeElsewhere => Answer<Vec<NodeName>>, from [Gateway];
    0x0354: Age => Result<bool, PageError>, from [Gateway];
    0x0129: FindHome => Answer<Option<NodeName>>, from [Gateway];
    0x0350: Warm => Result<(), WarmError>, from [Gateway];
    0x0351: ReadResidency => Option<Residency>, from [Gateway];
    0x0352: Offer => bool, from [Page];
}
