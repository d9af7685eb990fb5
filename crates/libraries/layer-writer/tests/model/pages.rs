//! Makes up pages, which look like trees.

use super::*;

impl World {
    pub(super) fn page(&mut self, page: usize, page_count: usize) -> Bytes {
        let mut bytes = vec![0; PAGE_BYTES];
        let filled = self.rng.random_range(0..=PAGE_BYTES);
        self.rng.fill(&mut bytes[..filled]);
        let header = SHAPE.kind_offset(PageNo(page as u32));
        bytes[header] = 13;
        if self.rng.random_ratio(1, 25) {
            let cells = self.rng.random_range(0..40usize);
            bytes[header..header + 3].copy_from_slice(&[5, 0, cells as u8]);
            for cell in 0..=cells {
                let at = if cell == cells { header + 3 } else { 200 + cell * 4 };
                let child = self.rng.random_range(1..=page_count as u32);
                bytes[at..at + 4].copy_from_slice(&child.to_be_bytes());
                bytes[header + 7 + cell * 2..][..2].copy_from_slice(&(at as u16).to_be_bytes());
            }
        }
        bytes.into()
    }

    /// A leaf and the chain of its one cell, in random pages.
    pub(super) fn chain(&mut self, page_count: usize) -> Vec<(usize, Bytes)> {
        let length = *[1, 3, 30, 200, 600, 2500].choose(&mut self.rng).unwrap();
        let mut pages = (2..=page_count).sample(&mut self.rng, length + 1);
        pages.shuffle(&mut self.rng);
        let Some(&first) = pages.get(1) else { return Vec::new() };
        let payload = LOCAL_BYTES + (pages.len() - 1) * (PAGE_BYTES - 4);
        let mut leaf = vec![0; PAGE_BYTES];
        leaf[..9].copy_from_slice(&[13, 0, 1, 0, 0, 0, 0, 0, 100]);
        leaf[100..103].copy_from_slice(&[
            (payload >> 14) as u8 | 128,
            (payload >> 7) as u8 | 128,
            payload as u8 & 127,
        ]);
        leaf[103 + LOCAL_BYTES..][..4].copy_from_slice(&(first as u32).to_be_bytes());
        let mut written = vec![(pages[0], leaf.into())];
        for (at, &page) in pages.iter().enumerate().skip(1) {
            let mut bytes = vec![0; PAGE_BYTES];
            bytes[..4].copy_from_slice(&(*pages.get(at + 1).unwrap_or(&0) as u32).to_be_bytes());
            let filled = *[8, PAGE_BYTES].choose(&mut self.rng).unwrap();
            self.rng.fill(&mut bytes[4..filled]);
            written.push((page, bytes.into()));
        }
        written
    }

    /// Deals the contents of a few pages out again among them and the last page, which may be new.
    pub(super) fn rebalance(
        &mut self,
        old: &[Bytes],
        page_count: usize,
        reach: usize,
    ) -> Vec<(usize, Bytes)> {
        let mut pages = (1..=reach.min(old.len())).sample(&mut self.rng, 3);
        let mut bytes: Vec<u8> = pages.iter().flat_map(|page| old[page - 1].to_vec()).collect();
        let by = self.rng.random_range(0..=bytes.len());
        bytes.rotate_left(by);
        bytes.extend_from_within(..);
        pages.extend(self.rng.random_ratio(1, 3).then_some(page_count));
        pages.shuffle(&mut self.rng);
        let dealt = pages.into_iter().zip(bytes.chunks(PAGE_BYTES).map(Bytes::copy_from_slice));
        dealt.filter(|&(page, _)| page <= page_count).collect()
    }
}
