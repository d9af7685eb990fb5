//! The schema that a copy of Turso's sync gets. Its triggers write nothing, and its virtual tables are views that fail.
//!
//! The rows of `sqlite_schema` are rewritten where they lie, on overflow pages too, and each keeps its length.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringBitmap;
use tidewell_sql_text::{Trigger, hide_virtual_table};
use tidewell_sqlite_file::fields;

use crate::file::{Piece, SchemaRow};

/// How a record's header says that a field is the text `table`, or `view`.
const TABLE_TYPE: u8 = 23;
const VIEW_TYPE: u8 = 21;

/// A trigger or a virtual table, as it is stored.
pub struct Definition {
    row: SchemaRow,
    record: Vec<u8>,
    pieces: Vec<Piece>,
}

#[derive(Default)]
pub struct Muting {
    /// By page, the bytes to put at some offsets.
    edits: BTreeMap<u32, Vec<(usize, Vec<u8>)>>,
    pub has_writing_triggers: bool,
}

impl Definition {
    pub fn of(row: &SchemaRow, record: &[u8], pieces: &[Piece]) -> Option<Self> {
        let is_such = row.kind == "trigger" || row.kind == "table" && row.root == 0;
        is_such.then(|| Self { row: row.clone(), record: record.into(), pieces: pieces.into() })
    }

    /// Where its SQL begins in the record, and a text with the same tokens at the same offsets, whatever its bytes are.
    fn sql(&self) -> Option<(usize, String)> {
        let (header_bytes, fields) = fields(&self.record)?;
        let start = header_bytes + fields.take(4).map(|it| it.1 as usize).sum::<usize>();
        let plain = self.record.get(start..)?.iter().map(|&it| if it.is_ascii() { it as char } else { 'x' });
        Some((start, plain.collect()))
    }

    /// The byte that `view` saves goes to the root page's number, which is 0.
    fn as_view(&self) -> Option<Vec<u8>> {
        let ((start, sql), (header_bytes, _)) = (self.sql()?, fields(&self.record)?);
        let mut record = self.record.clone();
        hide_virtual_table(&sql, &mut record[start..])?;
        // Each number in the header ends at a byte below 128. The first is the header's length.
        let ends = Vec::from_iter((0..header_bytes).filter(|&at| record[at] < 0x80));
        let [_, kind, _, _, root, _] = ends[..] else { return None };
        (record[kind] == TABLE_TYPE).then_some(())?;
        record[kind] = VIEW_TYPE;
        record[root] = match record[root] {
            8 => 1,
            width @ 1..=3 => width + 1,
            _ => return None,
        };
        record.insert(start, 0);
        record.splice(header_bytes..header_bytes + "table".len(), *b"view");
        Some(record)
    }
}

impl Muting {
    /// Also gives a virtual table that couldn't be hidden.
    pub fn of(definitions: &[Definition]) -> (Self, Option<&str>) {
        let (triggers, tables): (Vec<_>, Vec<_>) =
            definitions.iter().partition(|it| it.row.kind == "trigger");
        let triggers = Vec::from_iter(triggers.into_iter().filter_map(|it| {
            let (start, sql) = it.sql()?;
            Some((it, it.row.table.to_ascii_lowercase(), start, Trigger::parse(&sql)?))
        }));
        let muted = BTreeSet::from_iter(triggers.iter().filter(|it| it.3.needs_muting()).map(|it| &it.1));
        let (mut muting, mut unhidden) =
            (Self { has_writing_triggers: triggers.iter().any(|it| it.3.writes()), ..Self::default() }, None);
        for (definition, _, start, trigger) in triggers.iter().filter(|it| muted.contains(&it.1)) {
            let mut record = definition.record.clone();
            trigger.mute(&mut record[*start..]);
            muting.rewrite(definition, &record);
        }
        for table in tables {
            match table.as_view() {
                Some(record) => muting.rewrite(table, &record),
                None => unhidden = Some(&*table.row.name),
            }
        }
        (muting, unhidden)
    }

    fn rewrite(&mut self, definition: &Definition, mut record: &[u8]) {
        for piece in &definition.pieces {
            let bytes = record.split_off(..piece.bytes).expect("the record has kept its length");
            self.edits.entry(piece.page).or_default().push((piece.offset, bytes.into()));
        }
    }

    pub fn apply(&self, number: u32, page: &mut [u8]) {
        for (offset, bytes) in self.edits.get(&number).into_iter().flatten() {
            page[*offset..][..bytes.len()].copy_from_slice(bytes);
        }
    }

    /// The pages that the two rewrite differently.
    pub fn differences(&self, other: &Self) -> RoaringBitmap {
        let pages = self.edits.keys().chain(other.edits.keys()).copied();
        pages.filter(|page| self.edits.get(page) != other.edits.get(page)).collect()
    }
}
