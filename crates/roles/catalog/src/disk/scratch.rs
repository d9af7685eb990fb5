//! The table that a rebuild works on. It is in a file, so that its size costs no memory.
//!
//! The file has no name and is never synced, since a rebuild that is cut short starts again from the backup.

use std::io;
use std::ops::ControlFlow;
use std::path::Path;

use redb::{Database, ReadableDatabase};
use tidewell_catalog_state::{Table, TableMut};

use super::checked::CheckedFile;
use super::paced::PacedFile;
use super::state::{STATE, write};
use super::table::{FileTable, Layers};
use super::{OrIo, Pairs};

const CACHE_BYTES: usize = 64 << 20;
const RECENT_KEYS_MAX: usize = 65_536;

type Blocks<'a> = redb::Table<'a, &'static [u8], &'static [u8]>;

pub struct Scratch {
    layers: Layers,
    database: Database,
}

fn change(database: &Database, change: impl FnOnce(&mut Blocks) -> io::Result<()>) -> io::Result<FileTable> {
    write(database, |transaction| Ok(change(&mut transaction.open_table(STATE)?)?))?;
    database.begin_read().or_io()?.open_table(STATE).or_io()
}

impl Scratch {
    pub fn new(folder: &Path) -> io::Result<Self> {
        let file = CheckedFile::new(PacedFile::unnamed(&folder.join("rebuild.redb"))?);
        let database = Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(file).or_io()?;
        Ok(Self { layers: Layers::new(change(&database, |_| Ok(()))?, 0), database })
    }

    /// Takes the blocks of a base as they are. All must come before any read or change.
    pub fn add_blocks(&mut self, blocks: &Pairs) {
        self.flush(|table| {
            blocks.iter().try_for_each(|(from, block)| table.insert(&from[..], &block[..]).map(drop).or_io())
        });
    }

    /// Every key and value in order, `count` at a time.
    pub fn chunks(&self, count: usize) -> impl Iterator<Item = Vec<(Vec<u8>, Vec<u8>)>> {
        let mut next = Some(Vec::new());
        std::iter::from_fn(move || {
            let mut pairs = Vec::with_capacity(count);
            self.scan(&next.take()?, |key, value| {
                if pairs.len() == count {
                    next = Some(key.to_vec());
                    return ControlFlow::Break(());
                }
                pairs.push((key.to_vec(), value.to_vec()));
                ControlFlow::Continue(())
            });
            Some(pairs).filter(|pairs| !pairs.is_empty())
        })
    }

    fn flush_if_full(&mut self) {
        if self.layers.recent.len() >= RECENT_KEYS_MAX {
            let changes = self.layers.start_flush();
            let edits = super::blocks::repack(&self.layers.file, &changes);
            self.flush(|table| super::blocks::write(table, &edits?));
        }
    }

    /// A failure stops the member, as with any [`Table`]. It must not pass for damage to the backup.
    fn flush(&mut self, write: impl FnOnce(&mut Blocks) -> io::Result<()>) {
        match change(&self.database, write) {
            Ok(file) => drop(self.layers.flushed(file)),
            Err(error) => panic!("this catalog member's disk can't take the rebuild's table: {error}"),
        }
    }
}

impl Table for Scratch {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.layers.get(key)
    }

    fn scan(&self, from: &[u8], visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>) {
        self.layers.scan(from, visit);
    }
}

impl TableMut for Scratch {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.layers.put(key, value);
        self.flush_if_full();
    }

    fn delete(&mut self, key: &[u8]) {
        self.layers.delete(key);
        self.flush_if_full();
    }
}

#[test]
fn it_agrees_with_a_map_through_flushes_and_leaves_no_file() {
    let folder = tempfile::tempdir().unwrap();
    let (mut table, mut model) =
        (Scratch::new(folder.path()).unwrap(), tidewell_catalog_state::MemoryTable::new());
    for step in 0..3 * RECENT_KEYS_MAX as u32 {
        let key = (step * 7 % 100_003).to_be_bytes();
        assert_eq!(table.get(&key), Table::get(&model, &key));
        if step % 5 == 0 {
            table.delete(&key);
            model.delete(&key);
        } else {
            table.put(&key, &step.to_be_bytes());
            model.put(&key, &step.to_be_bytes());
        }
        assert!(table.layers.recent.len() < RECENT_KEYS_MAX);
    }
    assert!(table.chunks(1000).flatten().eq(model));
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}
