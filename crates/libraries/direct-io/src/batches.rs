//! Batches of reads or writes. Each call blocks its thread until the disk has done them all.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use vmm_sys_util::aio::{IOCB_CMD_PREAD, IOCB_CMD_PWRITE, IoContext, IoControlBlock, IoEvent};

/// Every offset, and the length of every read, is a multiple of this.
pub const SECTOR_BYTES: usize = 4096;
/// The most that is under way at once for one thread, and so the most that one read or write may move.
pub const BATCH_BYTES_MAX: usize = 1 << 20;
/// A log's sync on the same disk waits behind all requests that are under way, and more would hardly speed the disk up.
const REQUESTS_AT_ONCE: usize = 16;

/// An offset in the file, and a length.
type Span = (u64, usize);

struct Batches {
    context: IoContext,
    memory: Vec<u8>,
}

thread_local! {
    static BATCHES: RefCell<Option<Batches>> = const { RefCell::new(None) };
}

/// Gives each span's bytes to `take`, in order. A read that comes back short has failed.
pub fn read_each(file: &File, mut spans: &[Span], mut take: impl FnMut(io::Result<&[u8]>)) {
    while let Some(batch) = split_off_batch(&mut spans, |span| span.1) {
        let read = with_batches(|batches| {
            let outcomes = batches.run(file, IOCB_CMD_PREAD, batch);
            let mut rest = &*batches.buffer();
            for (outcome, &(_, length)) in outcomes.into_iter().zip(batch) {
                let bytes = rest.split_off(..length).expect("a batch fits the buffer");
                take(outcome.map(|()| bytes));
            }
            Ok(())
        });
        if let Err(error) = read {
            batch.iter().for_each(|_| take(Err(io::Error::new(error.kind(), error.to_string()))));
        }
    }
}

/// Writes each piece at its offset, with zeros up to the end of its last sector. After an error, any of them may be torn.
pub fn write_all(file: &File, mut pieces: &[(u64, &[u8])]) -> io::Result<()> {
    let padded = |(_, bytes): &(u64, &[u8])| bytes.len().next_multiple_of(SECTOR_BYTES);
    while let Some(batch) = split_off_batch(&mut pieces, padded) {
        with_batches(|batches| {
            let (mut rest, mut spans) = (batches.buffer(), Vec::<Span>::new());
            for piece @ &(offset, bytes) in batch {
                let place = rest.split_off_mut(..padded(piece)).expect("a batch fits the buffer");
                place[..bytes.len()].copy_from_slice(bytes);
                place[bytes.len()..].fill(0);
                match spans.last_mut() {
                    Some((start, length)) if *start + *length as u64 == offset => *length += place.len(),
                    _ => spans.push((offset, place.len())),
                }
            }
            batches.run(file, IOCB_CMD_PWRITE, &spans).into_iter().collect()
        })?;
    }
    Ok(())
}

fn split_off_batch<'a, T>(items: &mut &'a [T], length: impl Fn(&T) -> usize) -> Option<&'a [T]> {
    let fits =
        |item: &T| (1..=BATCH_BYTES_MAX).contains(&length(item)) && length(item).is_multiple_of(SECTOR_BYTES);
    assert!(fits(items.first()?), "a read or write is of whole sectors, and fits a batch");
    let mut bytes = 0;
    let has_room = |item: &&T| {
        bytes += length(item);
        fits(item) && bytes <= BATCH_BYTES_MAX
    };
    items.split_off(..items.iter().take_while(has_room).count())
}

fn with_batches(work: impl FnOnce(&mut Batches) -> io::Result<()>) -> io::Result<()> {
    BATCHES.with_borrow_mut(|batches| match batches {
        Some(batches) => work(batches),
        None => {
            let context = IoContext::new(REQUESTS_AT_ONCE as u32)?;
            work(batches.insert(Batches { context, memory: vec![0; BATCH_BYTES_MAX + SECTOR_BYTES] }))
        }
    })
}

impl Batches {
    fn buffer(&mut self) -> &mut [u8] {
        let start = self.memory.as_ptr().align_offset(SECTOR_BYTES);
        &mut self.memory[start..][..BATCH_BYTES_MAX]
    }

    /// The spans lie end to end in the buffer. This returns only when the kernel has finished with that.
    fn run(&mut self, file: &File, command: u32, spans: &[Span]) -> Vec<io::Result<()>> {
        let mut address = self.buffer().as_mut_ptr().expose_provenance() as u64;
        let request = |(index, &(offset, length)): (usize, &Span)| {
            address += length as u64;
            IoControlBlock {
                aio_data: index as u64,
                aio_lio_opcode: command as u16,
                aio_fildes: file.as_raw_fd() as u32,
                aio_buf: address - length as u64,
                aio_nbytes: length as u64,
                aio_offset: offset as i64,
                ..IoControlBlock::default()
            }
        };
        let mut requests = Vec::from_iter(spans.iter().enumerate().map(request));
        let requests = Vec::from_iter(&mut requests);
        let mut outcomes = Vec::from_iter(spans.iter().map(|_| Ok(())));
        let (mut next, mut under_way, mut events) = (0, 0, [IoEvent::default(); REQUESTS_AT_ONCE]);
        while next < requests.len() || under_way > 0 {
            if under_way == 0 {
                match self.context.submit(&requests[next..requests.len().min(next + REQUESTS_AT_ONCE)]) {
                    Ok(count) => (next, under_way) = (next + count, count),
                    Err(error) => (outcomes[next], next) = (Err(error), next + 1),
                }
                continue;
            }
            let count = match self.context.get_events(under_way as _, &mut events[..under_way], None) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                count => count.expect("the context and the events are sound"),
            };
            for &IoEvent { data, res, .. } in &events[..count] {
                outcomes[data as usize] = match res {
                    ..0 => Err(io::Error::from_raw_os_error(-res as i32)),
                    moved if moved as usize == spans[data as usize].1 => Ok(()),
                    _ => Err(io::ErrorKind::UnexpectedEof.into()),
                };
            }
            under_way -= count;
        }
        outcomes
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::OpenOptionsExt;

    use super::*;

    #[test]
    fn pieces_come_back_in_order_and_only_the_read_past_the_end_fails() {
        let folder = tempfile::tempdir().unwrap();
        let (path, direct) = (folder.path().join("file"), nix::fcntl::OFlag::O_DIRECT.bits());
        let file =
            File::options().read(true).write(true).create_new(true).custom_flags(direct).open(&path).unwrap();
        let place = |number: u64| (number + number / 3) * SECTOR_BYTES as u64;
        let texts = Vec::from_iter((0..700).map(|number: u64| number.to_string()));
        write_all(&file, &Vec::from_iter((0..).map(place).zip(texts.iter().map(String::as_bytes)))).unwrap();

        let numbers = [5000].into_iter().chain((0..700).rev());
        let mut found = Vec::new();
        read_each(&file, &Vec::from_iter(numbers.map(|number| (place(number), SECTOR_BYTES))), |bytes| {
            found.push(
                bytes.ok().map(|bytes| String::from_utf8_lossy(bytes).trim_end_matches('\0').to_owned()),
            );
        });
        assert!(found.into_iter().eq([None].into_iter().chain(texts.into_iter().rev().map(Some))));
        assert!(write_all(&File::open(path).unwrap(), &[(0, b"refused")]).is_err());
    }
}
