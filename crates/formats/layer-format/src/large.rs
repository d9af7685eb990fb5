//! A transaction too large for the log: blocks of page images in page order, and a manifest that lists them.

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, PageNo, PinId};

use crate::{Extent, upload_prefix};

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
    pub fn key(&self, extent: &Extent) -> String {
        format!("{}{}", upload_prefix(self.database, self.pin), extent.object)
    }
}
