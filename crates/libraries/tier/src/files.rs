//! The tier's two files: `ranges` holds sectors, and `index` a record for each slot.
//!
//! `ranges` is read and written past the kernel's cache. A sync of a log on the same file system would otherwise wait
//! for all of its dirty pages.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nix::fcntl::{FallocateFlags, OFlag, fallocate};
use tidewell_direct_io::read_each;

use crate::entry::{Entry, PAYLOAD_BYTES, RECORD_BYTES, SECTOR_BYTES};
use crate::index::Slot;
use crate::size::Disk;

/// The most that one call moves, and so the most of the tier's writes that a log's write can find ahead of it.
pub const SECTORS_AT_ONCE: usize = 256;
/// Fewer reads than this don't pay for a batch.
const BATCH_READS_MIN: usize = 2;

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; (SECTORS_AT_ONCE + 1) * SECTOR_BYTES]);
}

pub struct Files {
    ranges: File,
    index: File,
}

fn place(sector: u32) -> u64 {
    u64::from(sector) * SECTOR_BYTES as u64
}

/// Visits the sectors a few at a time, with the first one's number and aligned memory for them.
fn in_steps(sectors: Range<u32>, mut step: impl FnMut(u32, &mut [u8]) -> io::Result<()>) -> io::Result<()> {
    BUFFER.with_borrow_mut(|buffer| {
        let start = buffer.as_ptr().align_offset(SECTOR_BYTES);
        sectors.clone().step_by(SECTORS_AT_ONCE).try_for_each(|first| {
            let count = SECTORS_AT_ONCE.min((sectors.end - first) as usize);
            step(first, &mut buffer[start..][..count * SECTOR_BYTES])
        })
    })
}

/// Those that hold a range of the entry's object.
fn sectors_of(entry: &Entry, range: &Range<u32>) -> Range<u32> {
    let (start, end) = (range.start - entry.offset, range.end - entry.offset);
    entry.sector + start / PAYLOAD_BYTES..entry.sector + end.div_ceil(PAYLOAD_BYTES)
}

/// Checks some of those sectors, from the one of this number on, and appends what they have of the range.
fn unpack(
    entry: &Entry,
    range: &Range<u32>,
    (first, sectors): (u32, &[u8]),
    bytes: &mut Vec<u8>,
) -> io::Result<()> {
    let (start, end) = (range.start - entry.offset, range.end - entry.offset);
    for (number, sector) in (first..).zip(sectors.chunks(SECTOR_BYTES)) {
        let payload = entry.payload(number, sector).ok_or(io::ErrorKind::InvalidData)?;
        let at = (number - entry.sector) * PAYLOAD_BYTES;
        bytes.extend(&payload[start.saturating_sub(at) as usize..PAYLOAD_BYTES.min(end - at) as usize]);
    }
    Ok(())
}

impl Files {
    pub fn open(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let open = |name, flags: OFlag| {
            let mut options = File::options();
            options.read(true).write(true).create(true).mode(0o600).custom_flags(flags.bits());
            options.open(folder.join(name))
        };
        Ok(Self { index: open("index", OFlag::empty())?, ranges: open("ranges", OFlag::O_DIRECT)? })
    }

    /// What each slot holds, and how many sectors there are.
    pub fn load(&self, slots_max: usize) -> io::Result<(Vec<Option<Entry>>, u32)> {
        let (mut records, mut record) = (BufReader::with_capacity(1 << 20, &self.index), [0; RECORD_BYTES]);
        let mut slots = Vec::new();
        while slots.len() < slots_max && records.read_exact(&mut record).is_ok() {
            slots.push(Entry::from_record(&record));
        }
        // What can't be read now mustn't come back after a purge.
        self.index.set_len((slots.len() * RECORD_BYTES) as u64)?;
        let sectors = self.ranges.metadata()?.len().div_ceil(SECTOR_BYTES as u64);
        Ok((slots, sectors.try_into().unwrap_or(u32::MAX)))
    }

    /// Appends a range of the entry's object.
    pub fn read(&self, entry: &Entry, range: Range<u32>, bytes: &mut Vec<u8>) -> io::Result<()> {
        in_steps(sectors_of(entry, &range), |first, buffer| {
            self.ranges.read_exact_at(buffer, place(first))?;
            unpack(entry, &range, (first, buffer), bytes)
        })
    }

    /// The same for many short ranges. One that fails in the batch is read again alone, which has the last word.
    pub fn read_together(&self, wanted: &[(Entry, Range<u32>)]) -> Vec<io::Result<Vec<u8>>> {
        let sectors = Vec::from_iter(wanted.iter().map(|(entry, range)| sectors_of(entry, range)));
        let mut batched = Vec::new();
        if wanted.len() >= BATCH_READS_MIN {
            let spans = Vec::from_iter(sectors.iter().map(|it| (place(it.start), it.len() * SECTOR_BYTES)));
            read_each(&self.ranges, &spans, |buffer| {
                let ((entry, range), first) = (&wanted[batched.len()], sectors[batched.len()].start);
                let mut bytes = Vec::with_capacity(range.len());
                batched.push(
                    buffer.and_then(|it| unpack(entry, range, (first, it), &mut bytes)).ok().map(|()| bytes),
                );
            });
        }
        batched.resize(wanted.len(), None);
        let alone = |(entry, range): &(Entry, Range<u32>)| {
            let mut bytes = Vec::with_capacity(range.len());
            self.read(entry, range.clone(), &mut bytes).map(|()| bytes)
        };
        batched
            .into_iter()
            .zip(wanted)
            .map(|(bytes, wanted)| bytes.map_or_else(|| alone(wanted), Ok))
            .collect()
    }

    /// Writes entries that lie end to end. After each write, `pace` is told its length and how long it took.
    pub fn write(&self, run: &[(Entry, Bytes)], mut pace: impl FnMut(u64, Duration)) -> io::Result<()> {
        let (Some((first, _)), Some((last, _))) = (run.first(), run.last()) else { return Ok(()) };
        let mut payloads = run
            .iter()
            .flat_map(|(entry, bytes)| std::iter::repeat(entry).zip(bytes.chunks(PAYLOAD_BYTES as usize)));
        in_steps(first.sector..last.sectors().end, |first, buffer| {
            for ((number, sector), (entry, payload)) in
                (first..).zip(buffer.chunks_mut(SECTOR_BYTES)).zip(&mut payloads)
            {
                entry.fill_sector(number, sector, payload);
            }
            let began = Instant::now();
            self.ranges
                .write_all_at(buffer, place(first))
                .map(|()| pace(buffer.len() as u64, began.elapsed()))
        })
    }

    /// Gives sectors back to the file system, after which they read as zeros.
    pub fn wipe(&self, sectors: Range<u32>) -> io::Result<()> {
        let (start, end) = (place(sectors.start), place(sectors.end).min(self.ranges.metadata()?.len()));
        if start < end {
            let mode = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
            fallocate(&self.ranges, mode, start as i64, (end - start) as i64)?;
        }
        Ok(())
    }

    pub fn sync_ranges(&self) -> io::Result<()> {
        self.ranges.sync_data()
    }

    /// Writes the records of consecutive slots.
    pub fn record(&self, first: Slot, records: &[[u8; RECORD_BYTES]]) -> io::Result<()> {
        self.index.write_all_at(records.as_flattened(), u64::from(first) * RECORD_BYTES as u64)
    }

    /// Durably, and without needing room on the disk.
    pub fn clear(&self, slots: &[Slot]) -> io::Result<()> {
        let count = self.index.metadata()?.len() / RECORD_BYTES as u64;
        slots
            .iter()
            .filter(|&&slot| u64::from(slot) < count)
            .try_for_each(|&slot| self.record(slot, &[[0; RECORD_BYTES]]))?;
        self.sync_index()
    }

    pub fn sync_index(&self) -> io::Result<()> {
        self.index.sync_data()
    }

    /// Asked of the open file, which holds its space even after its folder is deleted.
    pub fn disk(&self) -> io::Result<Disk> {
        Disk::of(&self.ranges)
    }

    pub fn allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.ranges.metadata()?.blocks() * 512)
    }
}
