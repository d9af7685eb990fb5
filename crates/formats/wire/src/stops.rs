//! The *stops* of a database's embedded replicas: which position each generation and count of frames stands for.
//!
//! Every replica passes through the same stops, so a frame's number fixes its bytes. A generation starts at the count 0, and
//! its other stops have even counts. Its end has an odd one, which no stop that the catalog has forgotten can have had.
//! journal/decisions/clients/stops.md has the argument.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Position, Timestamp};

use crate::answer::Answer;
use crate::row::{History, Row};

/// libSQL 0.9.10 takes no frame once its WAL has 4,120. Only a generation of one commit is longer than this.
pub const FRAMES_A_GENERATION_MAX: u32 = 4000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    pub generation: u32,
    pub frames: u32,
    pub position: Position,
    pub page_count: u32,
    /// A replica with no frames of this generation may have been given this position as its first file.
    pub is_exported: bool,
}

impl Stop {
    /// An end has the position of the stop before it, and so has the next generation's start.
    pub fn is_end(&self) -> bool {
        self.frames % 2 == 1
    }
}

impl Format for Stop {
    const NAME: &'static str = "stop of embedded replicas";
    const MAGIC: [u8; 4] = *b"TWst";
    const VERSION: u16 = 1;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopList {
    pub history: History,
    /// The first that it ever had. Earlier generations are numbered by formula.
    pub origin: Stop,
    pub last: Stop,
    /// Where the last generation starts.
    pub start: Position,
    /// The catalog's latest fence as that generation began.
    pub fence: Timestamp,
    /// A replica at the start of this generation, or of an earlier one, may hold anything.
    pub void_through: u32,
    pub length: u32,
}

impl Format for StopList {
    const NAME: &'static str = "list of stops";
    const MAGIC: [u8; 4] = *b"TWsl";
    const VERSION: u16 = 1;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StopChange {
    /// Sets the row's `stops_since`.
    Adopt,
    /// Begins the history's list, at a tip that was read after `Adopt`.
    Begin(Stop),
    /// Adds a stop that this many pages lead to, if the last is at `from`. It ends the generation first if it must.
    Append { from: Position, to: Position, pages: u32, page_count: u32 },
    /// Ends this generation at its last stop.
    End { generation: u32 },
    /// Lets replicas pass, without frames, every generation that ends before this position.
    Void { before: Position },
    /// Sets a stop's `is_exported`.
    Export { generation: u32, frames: u32 },
}

/// Asks for the stops that lie ahead of a replica. The answer is absent if the database is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadStops {
    pub database: DatabaseId,
    pub generation: u32,
    pub frames: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StopsAhead {
    pub row: Row,
    /// When the catalog last fenced what it may have forgotten.
    pub fence: Timestamp,
    /// Absent if the row's history has none.
    pub list: Option<StopList>,
    /// Those of the generation from that count on, and its end in any case.
    pub stops: Vec<Stop>,
}

/// Answered once log nodes on two machines have noted how far the catalog has come. It can then forget none of that
/// without being rebuilt. Gives its latest fence.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitWitnesses;

crate::calls! {
    0x01e4: ReadStops => Answer<Option<StopsAhead>>, from [Gateway];
    0x01e5: AwaitWitnesses => Answer<Timestamp>, from [Gateway];
}
