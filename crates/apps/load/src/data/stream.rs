//! A dataset's SQLite file as a stream, made page by page without SQLite and without a disk.
//!
//! Pages lie where growth would have left them. Those of a table that is appended to are spread over the file in
//! order, and those of an index on a random key are scattered through it.

use std::sync::Arc;

use anyhow::Result;
use futures::{Stream, StreamExt};
use rayon::prelude::*;

use super::{
    dataset::Dataset,
    field::Field::{self, Integer, Null},
    schema::{Layout, Schema},
    tree::{Entries, PAGE_BYTES, Tree},
};

/// SQLite keeps its locks on this page, and never uses it.
const LOCK_PAGE: u32 = (1 << 30) / PAGE_BYTES as u32 + 1;
const NODES_A_PIECE: usize = 256;

pub struct Streamed {
    /// The file as SQLite made it from the schema, with the large trees' roots written in.
    start: Vec<u8>,
    trees: Vec<Tree>,
    /// The tree, level and index of each page after those, in the file's order.
    order: Vec<(u8, u8, u32)>,
    pub bytes: u64,
}

/// Places count pages as if there were no lock page.
fn number(place: u32) -> u32 {
    place + u32::from(place >= LOCK_PAGE)
}

/// A tree that has rows: its name in the schema, its rows, and their entries.
pub type Source = (String, u64, Entries);

fn trees(dataset: Dataset) -> Vec<Source> {
    let Layout { table, related, owner, lookup, .. } = dataset.schema.layout();
    let (rows, chat) = (dataset.rows(), dataset.schema == Schema::Chat);
    let mut trees: Vec<Source> = Vec::new();
    let mut add = |name: String, count, entries| trees.push((name, count, entries));
    fn with(fields: &[Field], out: &mut Vec<Field>, rowid: Option<Field>) -> Option<u64> {
        out.extend_from_slice(fields);
        rowid.map(Field::order)
    }
    let rowid = move |row: u64| if chat { Integer(row + 1) } else { dataset.id(row) };
    let index = |columns: &'static [usize]| -> Entries {
        Box::new(move |row, out| {
            let fields = dataset.fields(row);
            out.extend(columns.iter().map(|&column| fields[column]));
            match dataset.schema {
                Schema::Sensors => with(&[fields[1], fields[0]], out, None),
                _ => with(&[rowid(row)], out, None),
            }
        })
    };
    let large = move |row, out: &mut _| {
        let [id, owner, lookup, related, created, body] = dataset.fields(row);
        let (key, rowid) = match dataset.schema {
            Schema::Sensors => ([owner, id], None),
            _ => ([if chat { id } else { Null }, owner], Some(rowid(row))),
        };
        with(&[key[0], key[1], lookup, related, created, body, Integer(0), Integer(0)], out, rowid)
    };
    let small = move |number, out: &mut _| match dataset.related_fields(number) {
        fields if chat => with(&fields, out, Some(Integer(number + 1))),
        [id, name] => with(&[Null, name], out, Some(id)),
    };
    let history = move |number, out: &mut _| {
        let [id, subject, at] = dataset.history_fields(number);
        with(&[Null, subject, at], out, Some(id))
    };
    let by_subject = move |number, out: &mut _| {
        let [id, subject, _] = dataset.history_fields(number);
        with(&[subject, id], out, None)
    };
    add(table.into(), rows, Box::new(large));
    add(related.into(), dataset.related_rows(), Box::new(small));
    add("history".into(), dataset.history_rows(), Box::new(history));
    add("history_by_subject".into(), dataset.history_rows(), Box::new(by_subject));
    add(format!("{table}_by_{lookup}"), rows, index(&[2]));
    if dataset.schema != Schema::Sensors {
        add(format!("{table}_by_{owner}"), rows, index(&[1, 4]));
    }
    if chat {
        let by_id = move |number, out: &mut _| {
            with(&[dataset.related_fields(number)[0], Integer(number + 1)], out, None)
        };
        add(format!("sqlite_autoindex_{table}_1"), rows, index(&[0]));
        add(format!("sqlite_autoindex_{related}_1"), dataset.related_rows(), Box::new(by_id));
    }
    trees
}

impl Streamed {
    pub fn plan(dataset: Dataset) -> Result<Self> {
        Self::new(&dataset.schema.statements(), trees(dataset))
    }

    /// Sorts the indexes and places every page. It takes about 40 bytes of memory for each row.
    pub fn new(schema: &[String], sources: Vec<Source>) -> Result<Self> {
        let blank = tempfile::NamedTempFile::new()?;
        let connection = rusqlite::Connection::open(blank.path())?;
        connection.execute_batch(&format!("BEGIN; {}; COMMIT", schema.join(";")))?;
        let mut start = std::fs::read(blank.path())?;

        let (mut roots, mut planned, mut births) = (Vec::new(), Vec::new(), Vec::new());
        for (which, (name, count, entries)) in (0u8..).zip(sources) {
            let sql = "SELECT rootpage FROM sqlite_schema WHERE name = ?1";
            roots.push(connection.query_row(sql, [name], |row| row.get::<_, u32>(0))?);
            let tree = Tree::plan(count, entries);
            for (level, nodes) in (0u8..).zip(&tree.levels[..tree.levels.len() - 1]) {
                births.extend(
                    nodes.iter().zip(0u32..).map(|(node, at)| (tree.birth(node), (which, level, at))),
                );
            }
            planned.push(tree);
        }
        births.par_sort_unstable();
        let order: Vec<_> = births.into_iter().map(|(_, node)| node).collect();
        let mut place = (start.len() / PAGE_BYTES) as u32 + 1;
        for &(tree, level, index) in &order {
            let node = &mut planned[usize::from(tree)].levels[usize::from(level)][index as usize];
            node.place = place;
            place += 1 + node.overflow_pages;
        }
        for (tree, root) in planned.iter().zip(roots) {
            let mut page = Vec::new();
            tree.write(tree.levels.len() - 1, 0, number, &mut page);
            start[(root as usize - 1) * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(&page);
        }
        let page_count = number(place - 1);
        start[28..32].copy_from_slice(&page_count.to_be_bytes());
        Ok(Self { start, trees: planned, order, bytes: u64::from(page_count) * PAGE_BYTES as u64 })
    }

    /// Makes one page alone. Pages count from 1, and the lock page can't be asked for.
    pub fn page(&self, page: u32) -> Vec<u8> {
        let place = page - u32::from(page > LOCK_PAGE);
        let node = |&(tree, level, index): &(u8, u8, u32)| {
            self.trees[usize::from(tree)].levels[usize::from(level)][index as usize]
        };
        let Some(at) = self.order.partition_point(|entry| node(entry).place <= place).checked_sub(1) else {
            return self.start[(place as usize - 1) * PAGE_BYTES..][..PAGE_BYTES].to_vec();
        };
        let ((tree, level, index), mut pages) = (self.order[at], Vec::new());
        self.trees[usize::from(tree)].write(level.into(), index as usize, number, &mut pages);
        pages[(place - node(&self.order[at]).place) as usize * PAGE_BYTES..][..PAGE_BYTES].to_vec()
    }

    fn piece_count(&self) -> usize {
        1 + self.order.len().div_ceil(NODES_A_PIECE)
    }

    fn piece(&self, piece: usize) -> Vec<u8> {
        let Some(nodes) = piece.checked_sub(1).and_then(|piece| self.order.chunks(NODES_A_PIECE).nth(piece))
        else {
            return self.start.clone();
        };
        let mut bytes = Vec::with_capacity(NODES_A_PIECE * PAGE_BYTES);
        for &(tree, level, index) in nodes {
            let (tree, level, index) = (&self.trees[usize::from(tree)], usize::from(level), index as usize);
            let (node, at) = (tree.levels[level][index], bytes.len());
            tree.write(level, index, number, &mut bytes);
            if let Some(before) = LOCK_PAGE.checked_sub(node.place).filter(|&gap| gap <= node.overflow_pages)
            {
                let at = at + before as usize * PAGE_BYTES;
                bytes.splice(at..at, [0; PAGE_BYTES]);
            }
        }
        bytes
    }

    /// What zstd makes of pieces sampled from the whole file.
    pub fn compression_ratio(&self) -> Result<f64> {
        let (mut plain, mut compressed) = (0, 0);
        for piece in (1..self.piece_count()).step_by(self.piece_count().div_ceil(20)) {
            for block in self.piece(piece).chunks(64 << 10) {
                (plain, compressed) =
                    (plain + block.len(), compressed + zstd::bulk::compress(block, 1)?.len());
            }
        }
        Ok(plain as f64 / compressed as f64)
    }

    pub fn pieces(self: Arc<Self>) -> impl Stream<Item = Result<Vec<u8>, tokio::task::JoinError>> + Send {
        let pieces = futures::stream::iter(0..self.piece_count()).map(move |piece| {
            let file = self.clone();
            tokio::task::spawn_blocking(move || file.piece(piece))
        });
        pieces.buffered(rayon::current_num_threads().min(8))
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;
    use rusqlite::{Connection, types::Value};

    use super::*;
    use crate::data::fill::write_file;

    #[test]
    fn a_streamed_file_is_sound_and_like_the_one_that_sqlite_makes() {
        for &schema in Schema::value_variants() {
            let dataset = Dataset { schema, size_mb: 6, compressibility: 4, amendments: 0 };
            let (folder, file) = (tempfile::tempdir().unwrap(), Streamed::plan(dataset).unwrap());
            let paths = ["streamed", "grown"].map(|name| folder.path().join(name));
            let pieces: Vec<_> = (0..file.piece_count()).map(|piece| file.piece(piece)).collect();
            std::fs::write(&paths[0], pieces.concat()).unwrap();
            write_file(&dataset, &paths[1], None).unwrap();
            let [streamed, grown] = paths.each_ref().map(|path| path.metadata().unwrap().len());
            assert_eq!(streamed, file.bytes);
            assert!(streamed.abs_diff(grown) < grown / 10, "{schema:?}: {streamed} and {grown} bytes");

            let rows = |path, sql: &str| -> Vec<Vec<Value>> {
                let connection = Connection::open(path).unwrap();
                let mut statement = connection.prepare(sql).unwrap();
                let columns = statement.column_count();
                let rows = statement.query_map([], |row| (0..columns).map(|at| row.get(at)).collect());
                rows.unwrap().map(Result::unwrap).collect()
            };
            assert_eq!(rows(&paths[0], "PRAGMA integrity_check"), [[Value::Text("ok".into())]]);
            for table in [schema.layout().table, schema.layout().related, "history"] {
                let sql = format!("SELECT * FROM {table}");
                assert!(rows(&paths[0], &sql) == rows(&paths[1], &sql), "{table} differs");
            }
        }
    }
}
