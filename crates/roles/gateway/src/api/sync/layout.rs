//! How pages lie in an answer.

use std::ops::Range;

use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint};
use tidewell_transfer::LocalCopy;

use super::PAGE_BYTES;

pub const FRAME_BYTES: usize = 24 + PAGE_BYTES;
/// Padding is pages from this number on, which are far past any database's end. SQLite never reads or checkpoints them.
/// A page that came twice in one commit would overwrite its earlier frame, and the client's count would be wrong.
pub const FIRST_PADDING_PAGE: u32 = 1 << 30;

/// Adds padding as these frames, counted from 0. `page_count` is 0 unless each is a commit.
pub fn pad(bytes: &mut Vec<u8>, frames: Range<u32>, page_count: u32) {
    for frame in frames {
        Layout::Frames.append(bytes, FIRST_PADDING_PAGE + frame, page_count, &[0; PAGE_BYTES], |_| {});
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Layout {
    /// An embedded replica's first file.
    File,
    /// Its WAL frames.
    Frames,
    /// The protobuf messages of Turso's sync, each after its length.
    Messages,
}

impl Layout {
    pub fn bytes_of(self, page: u32) -> usize {
        match self {
            Self::File => PAGE_BYTES,
            Self::Frames => FRAME_BYTES,
            // A length of two bytes, two keys, the page's number, and the page after another such length.
            Self::Messages => 2 + 2 + encoded_len_varint(u64::from(page) - 1) + 2 + PAGE_BYTES,
        }
    }

    /// `page_count` is 0 but for a commit's last page. `present` turns the stored image into the copy's.
    pub fn append(
        self,
        bytes: &mut Vec<u8>,
        page: u32,
        page_count: u32,
        image: &[u8],
        present: impl FnOnce(&mut [u8]),
    ) {
        match self {
            Self::File => {}
            // The client fills in the salt and the checksum.
            Self::Frames => {
                bytes.extend_from_slice([page, page_count, 0, 0, 0, 0].map(u32::to_be_bytes).as_flattened())
            }
            Self::Messages => {
                encode_varint(self.bytes_of(page) as u64 - 2, bytes);
                encode_key(1, WireType::Varint, bytes);
                encode_varint(u64::from(page) - 1, bytes);
                encode_key(2, WireType::LengthDelimited, bytes);
                encode_varint(PAGE_BYTES as u64, bytes);
            }
        }
        let start = bytes.len();
        bytes.extend_from_slice(image);
        present(&mut bytes[start..]);
    }

    /// The only page of a copy that has nothing in it.
    pub fn empty_copy(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.append(&mut bytes, 1, 1, &LocalCopy::empty(), |_| {});
        bytes
    }
}
