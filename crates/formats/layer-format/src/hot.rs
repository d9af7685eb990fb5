//! The object of a hot set: copies of the pages that sessions have read, and the heat of each tree.
//!
//! ```text
//! each part, of 1 MiB but for the last: | part (TWho) | in the first, perhaps a playbook (TWhp) | zeros | seal |
//! ```
//!
//! A copy names the top block of its group's stack. Blocks never change, so the copy is the page in any snapshot whose
//! stack ends in that block, and in any other it is ignored. That holds across writes, restores, branches and copies.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::{Format, FormatError, HotObject, PageNo};

use crate::{Entry, Extent, Heat, ObjectId};

const PART_BYTES: u32 = 1 << 20;
/// More than an envelope and a seal take, and than a page takes beside its image.
const OVERHEAD_BYTES: usize = 64;

/// Where a block is, whoever owns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockId(u64, u32);

impl From<Extent> for BlockId {
    fn from(extent: Extent) -> Self {
        Self(extent.object.nonce, extent.offset)
    }
}

/// A copy of a page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Clipping {
    pub group: u32,
    /// The highest block that says anything of the page, and the highest of all.
    pub source: BlockId,
    pub top: BlockId,
    packed: bool,
    checksum: u32,
    bytes: Bytes,
}

impl Clipping {
    pub fn new(group: u32, source: BlockId, top: BlockId, image: Entry) -> Self {
        let Entry { packed, checksum, bytes, .. } = image.pack().detached();
        Self { group, source, top, packed, checksum, bytes }
    }

    /// The same, now that blocks up to this one are known to say nothing of the page.
    #[must_use]
    pub fn under(self, top: Option<Extent>) -> Self {
        Self { top: top.map_or(self.source, BlockId::from), ..self }
    }

    pub fn image(&self) -> Entry {
        Entry {
            kind: crate::Kind::Image,
            packed: self.packed,
            checksum: self.checksum,
            bytes: self.bytes.clone(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HotPage {
    pub page: PageNo,
    /// Rises with each session that reads it, and fades with each that doesn't.
    pub score: u16,
    /// Absent while the snapshot lacks the page, or if it was too dear to read.
    pub clipping: Option<Clipping>,
}

impl HotPage {
    pub fn stored_bytes(&self) -> usize {
        OVERHEAD_BYTES + self.clipping.as_ref().map_or(0, |clipping| clipping.bytes.len())
    }
}

/// What releases up to 0.2.0 noted of a session's statements.
type Visit = Vec<(Option<u32>, PageNo, Vec<u32>)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HotPart {
    /// Only the first part has this.
    pub heat: Heat,
    /// Passed over when it is read, and written empty.
    visits: Vec<Visit>,
    /// The best first.
    pub pages: Vec<HotPage>,
    #[serde(skip)]
    pub playbook: Option<Playbook>,
}

/// What computes have learned of the database's queries, in a format of their own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Playbook(pub Bytes);

impl Format for Playbook {
    const NAME: &'static str = "hot set's playbook";
    const MAGIC: [u8; 4] = *b"TWhp";
    const VERSION: u16 = 1;
}

impl Format for HotPart {
    const NAME: &'static str = "part of a hot set";
    const MAGIC: [u8; 4] = *b"TWho";
    const VERSION: u16 = 1;
}

impl HotPart {
    pub fn new(heat: Heat, pages: Vec<HotPage>, playbook: Option<Playbook>) -> Self {
        Self { heat, pages, playbook, ..Self::default() }
    }

    pub fn unpadded(bytes: Bytes) -> Result<Self, FormatError> {
        let (part, rest) = Self::decode_first(&bytes)?;
        Ok(Self { playbook: Playbook::decode_first(rest).ok().map(|(playbook, _)| playbook), ..part })
    }

    /// Cuts it into the sealed parts of one object.
    pub fn into_object(mut self, id: ObjectId) -> (HotObject, Bytes) {
        let (mut object, padded) = (Vec::new(), (PART_BYTES - Extent::sealed_length(&[])) as usize);
        loop {
            let playbook = self.playbook.as_ref().map(Playbook::encode).unwrap_or_default();
            let mut room = padded - OVERHEAD_BYTES - playbook.len() - self.heat.stored_bytes();
            let fits =
                |page: &&HotPage| room.checked_sub(page.stored_bytes()).map(|left| room = left).is_some();
            let rest = self.pages.split_off(self.pages.iter().take_while(fits).count());
            let mut part = self.encode_in(PART_BYTES as usize);
            part.extend(playbook);
            assert!(part.len() <= padded, "a part's size was overestimated");
            if !rest.is_empty() {
                part.resize(padded, 0);
            }
            object.extend_from_slice(&Extent::seal(part, id, object.len() as u32).1);
            if rest.is_empty() {
                let ObjectId { generation, nonce } = id;
                return (
                    HotObject { owner: None, generation, nonce, length: object.len() as u32 },
                    object.into(),
                );
            }
            self = Self { pages: rest, ..Self::default() };
        }
    }

    pub fn extents(object: HotObject) -> impl Iterator<Item = Extent> {
        (0..object.length).step_by(PART_BYTES as usize).map(move |offset| Extent {
            owner: object.owner,
            object: object.into(),
            offset,
            length: PART_BYTES.min(object.length - offset),
        })
    }
}

impl From<HotObject> for ObjectId {
    fn from(object: HotObject) -> Self {
        Self { generation: object.generation, nonce: object.nonce }
    }
}

#[test]
fn a_playbook_follows_the_first_part_in_bytes_that_never_change() {
    let id = ObjectId { generation: tidewell_core::Generation(1), nonce: 2 };
    for playbook in [None, Some(Bytes::from("rules"))] {
        let whole = HotPart { playbook: playbook.clone().map(Playbook), ..HotPart::default() };
        let (object, bytes) = whole.into_object(id);
        let stored = b"TWhp\x01\x00\x06\x00\x00\x00\x05rules";
        assert_eq!(bytes.windows(stored.len()).any(|bytes| bytes == stored), playbook.is_some());
        let part = HotPart::extents(object).next().unwrap().unseal(bytes).and_then(HotPart::unpadded);
        assert_eq!(part.unwrap().playbook.map(|it| it.0), playbook);
    }
}

#[cfg(test)]
mod tests {
    use tidewell_core::checksum;

    use super::*;

    #[test]
    fn the_visits_of_earlier_releases_are_passed_over() {
        let empty = HotPart::default().encode();
        let (_, heat) = empty[..empty.len() - 6].split_at(10);
        // One visit of one step, with a clue, a last page and two groups. Then page 9, with a score of 3.
        let payload = [heat, b"\x01\x01\x01\x81\x01\x07\x02\x04\x05", b"\x01\x09\x03\x00"].concat();
        let mut bytes = [&b"TWho\x01\x00"[..], &(payload.len() as u32).to_le_bytes(), &payload].concat();
        bytes.extend(checksum(&bytes).to_le_bytes());
        let pages = HotPart::unpadded(bytes.into()).unwrap().pages;
        assert!(matches!(pages[..], [HotPage { page: PageNo(9), score: 3, clipping: None }]));
    }
}
