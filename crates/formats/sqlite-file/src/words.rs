//! Big-endian integers, and the pages that hold little else: those of the free list and of overflow chains.

#[inline]
pub fn u16_at(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(at..)?.first_chunk()?).into())
}

#[inline]
pub fn u32_at(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(at..)?.first_chunk()?))
}

/// A trunk page of the free list: the next trunk, and its own leaves.
pub fn free_trunk(page: &[u8]) -> Option<(u32, impl ExactSizeIterator<Item = u32>)> {
    let leaves = page.get(8..)?.as_chunks().0.get(..u32_at(page, 4)? as usize)?;
    Some((u32_at(page, 0)?, leaves.iter().copied().map(u32::from_be_bytes)))
}

/// The page after this one in a chain of overflow pages. Zero ends the chain.
pub fn next_overflow(page: &[u8]) -> u32 {
    u32_at(page, 0).unwrap_or_default()
}
