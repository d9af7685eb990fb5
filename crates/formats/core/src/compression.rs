//! The compression of records and of stored pages: zstd, where it is worth its cost.

use std::cell::RefCell;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

const LEVEL: i32 = 1;
const SAMPLES: usize = 256;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// `None` unless it saves an eighth. Never inlined, since a fiber may change threads between two calls.
#[inline(never)]
pub fn compress(plain: &[u8]) -> Option<Bytes> {
    if is_noise(plain) {
        return None;
    }
    let packed = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(plain)).expect("the buffer is ample");
    (packed.len() <= plain.len() * 7 / 8).then(|| Bytes::copy_from_slice(&packed))
}

/// `None` if the bytes are malformed, or would come to more than `bytes_max`.
#[inline(never)]
pub fn expand(packed: &[u8], bytes_max: usize) -> Option<Bytes> {
    let length = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten()?;
    let length = usize::try_from(length).ok().filter(|&length| length <= bytes_max)?;
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(packed, length)).ok().map(Bytes::from)
}

/// Whether bytes have neither a skewed alphabet nor repeats. Asking is much quicker than letting zstd find out.
fn is_noise(bytes: &[u8]) -> bool {
    // Of 256 random bytes, 162 differ, give or take 5.
    const DISTINCT_MIN: usize = 148;
    let mut seen = [false; 256];
    let step = (bytes.len() / SAMPLES).max(1);
    bytes.iter().step_by(step).take(SAMPLES).for_each(|&byte| seen[usize::from(byte)] = true);
    seen.iter().filter(|&&seen| seen).count() >= DISTINCT_MIN && !repeats(bytes)
}

fn repeats(bytes: &[u8]) -> bool {
    // Enough for a few pages, which may be alike.
    const TRIED_BYTES: usize = 16 << 10;
    let middle = &bytes[bytes.len().saturating_sub(TRIED_BYTES) / 2..][..bytes.len().min(TRIED_BYTES)];
    lz4_flex::block::compress(middle).len() <= middle.len() / 16 * 15
}
