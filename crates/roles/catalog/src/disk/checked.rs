//! The state's file, whose pages must stay as they were.
//!
//! Redb checks its checksums only as it opens the file, and a damaged page of its index can lead to an older block that
//! is sound in itself. So each page's checksum is kept from that first read, or from its last write, at 8 bytes a page.

use std::io;

use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};
use tidewell_core::fingerprint;

const PAGE_BYTES: usize = 4096;

#[derive(Debug)]
pub struct CheckedFile<F> {
    file: F,
    checksums: Mutex<Vec<Option<u32>>>,
}

/// The number of each page in these bytes, and its checksum if all of it is there. Only redb's header is less.
fn pages(offset: u64, bytes: &[u8]) -> Vec<(usize, Option<u32>)> {
    let (start, end) = (offset as usize, offset as usize + bytes.len());
    let whole = |page: usize| bytes.get((page * PAGE_BYTES).checked_sub(start)?..)?.get(..PAGE_BYTES);
    (start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(|page| (page, whole(page).map(fingerprint))).collect()
}

fn slot(checksums: &mut Vec<Option<u32>>, page: usize) -> &mut Option<u32> {
    checksums.resize(checksums.len().max(page + 1), None);
    &mut checksums[page]
}

impl<F> CheckedFile<F> {
    pub fn new(file: F) -> Self {
        Self { file, checksums: Mutex::default() }
    }
}

impl<F: StorageBackend> StorageBackend for CheckedFile<F> {
    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)?;
        let (read, mut checksums) = (pages(offset, out), self.checksums.lock());
        for (page, sum) in read.into_iter().filter_map(|(page, sum)| Some((page, sum?))) {
            if *slot(&mut checksums, page).get_or_insert(sum) != sum {
                return Err(
                    io::Error::other(format!("page {page} of state.redb has changed by itself")).into()
                );
            }
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.checksums.lock().truncate(length as usize / PAGE_BYTES);
        self.file.set_len(length)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.file.write(offset, data)?;
        let (written, mut checksums) = (pages(offset, data), self.checksums.lock());
        written.into_iter().for_each(|(page, sum)| *slot(&mut checksums, page) = sum);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use redb::backends::InMemoryBackend;
    use tidewell_core::checksum;

    use super::*;

    #[test]
    fn a_page_that_goes_back_is_noticed_though_only_a_value_that_ends_in_its_checksum_differs() {
        let [old, new] = [b"old", b"new"].map(|value| {
            let mut page = [&b"key"[..], value, &checksum(value).to_le_bytes()].concat();
            page.resize(PAGE_BYTES, 0);
            page
        });
        let (checked, out) = (CheckedFile::new(InMemoryBackend::new()), &mut [0; PAGE_BYTES]);
        checked.set_len(PAGE_BYTES as u64).unwrap();
        checked.write(0, &new).unwrap();
        checked.read(0, out).unwrap();
        checked.file.write(0, &old).unwrap();
        assert!(checked.read(0, out).is_err());
    }
}
