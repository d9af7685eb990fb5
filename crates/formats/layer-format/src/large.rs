//! A transaction too large for the log: blocks of page images in page order, and a manifest that lists them.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, PageNo, PinId};

use crate::Extent;

#[derive(Serialize, Deserialize)]
pub struct LargeManifest {
    pub database: DatabaseId,
    pub pin: PinId,
    /// Each block's first and last page.
    pub blocks: Vec<(PageNo, PageNo, Extent)>,
}

impl Format for LargeManifest {
    const NAME: &'static str = "manifest of a large transaction";
    const MAGIC: [u8; 4] = *b"TWmf";
    const VERSION: u16 = 1;
}

impl LargeManifest {
    /// No upload has this pin.
    const IN_LOG: PinId = PinId(u128::MAX);

    /// For blocks that are in [an epoch's log](crate::Pointer).
    pub fn in_log(database: DatabaseId, ranges: &[(PageNo, PageNo)], pieces: &[Extent]) -> Self {
        let blocks = ranges.iter().zip(pieces).map(|(&(first, last), &piece)| (first, last, piece)).collect();
        Self { database, pin: Self::IN_LOG, blocks }
    }

    /// The pin under which its compute has uploaded its blocks, unless they are in a log.
    pub fn upload(&self) -> Option<PinId> {
        Some(self.pin).filter(|&pin| pin != Self::IN_LOG)
    }

    pub fn key(&self, extent: &Extent) -> String {
        extent.object.key_under(self.database, self.upload())
    }
}
