//! Version 3 of a manifest, from before chains were placed and the table was packed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewell_core::{Format, PageNo, PageSize, TreeShape};

use crate::{Crown, Outline, Pack};

#[derive(Serialize, Deserialize)]
pub struct OutlineV3 {
    page_size: PageSize,
    page_count: u32,
    shape: Option<(u16, [u8; 2], u16, u16, u16)>,
    packs: Vec<Pack>,
    sheets: BTreeMap<u32, (u16, u32, u32)>,
    roots: Vec<PageNo>,
    upper: Vec<PageNo>,
    wide: Vec<PageNo>,
    stretches: Vec<(PageNo, PageNo, PageNo)>,
    learned: Vec<PageNo>,
    images: u64,
}

impl Format for OutlineV3 {
    const NAME: &'static str = Outline::NAME;
    const MAGIC: [u8; 4] = Outline::MAGIC;
    const VERSION: u16 = 3;
}

impl From<OutlineV3> for Outline {
    fn from(old: OutlineV3) -> Self {
        let OutlineV3 { page_size, page_count, packs, sheets, roots, upper, wide, learned, images, .. } = old;
        let shape = old.shape.map(|shape| TreeShape {
            first_page_header_offset: shape.0,
            interior_kinds: shape.1,
            count_offset: shape.2,
            last_child_offset: shape.3,
            pointers_offset: shape.4,
            overflow: None,
        });
        let crown = Crown { roots, upper, wide, sequels: Vec::new(), learned };
        Self { page_size, page_count, shape, packs, sheets, crown, images }
    }
}
