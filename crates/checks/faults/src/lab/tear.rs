//! What a disk may make of writes that were under way when its power went: any of their sectors, in any order.

use std::fs::{self, File, Metadata};
use std::io::Result;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use fastrand::Rng;

const SECTOR_BYTES: usize = 512;

/// A file as its process left it, synced or not.
pub struct Written {
    path: PathBuf,
    metadata: Metadata,
    bytes: Vec<u8>,
}

impl Written {
    pub fn under(dir: &Path) -> Vec<Self> {
        let files = super::disk::entries(dir).into_iter().filter(|(_, metadata)| metadata.is_file());
        files
            .filter_map(|(path, metadata)| Some(Self { bytes: fs::read(&path).ok()?, path, metadata }))
            .collect()
    }

    /// The file now holds only what was synced. Gives it some of the sectors that it lacks, and says whether it lacked any.
    pub fn tear(&self, rng: &mut Rng) -> Result<bool> {
        let identity = |metadata: &Metadata| (metadata.ino(), metadata.created().ok());
        let file = File::options().write(true).open(&self.path)?;
        if identity(&file.metadata()?) != identity(&self.metadata) {
            return Ok(false);
        }
        let synced = fs::read(&self.path)?;
        let unit_bytes = rng.choice([SECTOR_BYTES, 4096]).unwrap();
        let units = (0..).step_by(unit_bytes).zip(self.bytes.chunks(unit_bytes));
        let mut lacking: Vec<_> =
            units.filter(|(offset, unit)| synced.get(*offset..offset + unit.len()) != Some(unit)).collect();
        let count = lacking.len();
        if rng.bool() {
            rng.shuffle(&mut lacking);
        }
        // The file may have been grown by one call, which a file system makes whole or not at all.
        let length = if rng.bool() { synced.len() } else { synced.len().max(self.bytes.len()) };
        file.set_len(length as u64)?;
        for (offset, unit) in lacking.into_iter().take(rng.usize(..=count)) {
            let unit = &unit[..unit.len().min(length.saturating_sub(offset))];
            file.write_all_at(unit, offset as u64)?;
        }
        file.sync_all()?;
        Ok(count > 0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_sector_ends_as_it_was_synced_or_as_it_was_written() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("file");
        let sectors = |bytes: &[u8]| bytes.iter().flat_map(|byte| [*byte; SECTOR_BYTES]).collect::<Vec<_>>();
        fs::write(&path, sectors(&[1, 3, 4])).unwrap();
        let written = Written::under(dir.path());
        let outcome = |seed| {
            fs::write(&path, sectors(&[1, 2])).unwrap();
            assert!(written[0].tear(&mut Rng::with_seed(seed)).unwrap());
            fs::read(&path).unwrap()
        };
        let possible = [&[1, 2][..], &[1, 3], &[1, 2, 0], &[1, 3, 0], &[1, 2, 4], &[1, 3, 4]].map(sectors);
        assert_eq!((0..400).map(outcome).collect::<BTreeSet<_>>(), possible.into());

        fs::write(dir.path().join("other"), "other").unwrap();
        fs::rename(dir.path().join("other"), &path).unwrap();
        assert!(!written[0].tear(&mut Rng::new()).unwrap());
    }
}
