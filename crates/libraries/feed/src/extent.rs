//! How many bytes a table's changes can take as a shape's messages.

use crate::table::{Column, Row, Table};
use crate::value::escaped_bytes;

/// The most bytes that any shape's messages take for some changes.
#[derive(Default)]
pub struct Extent {
    pub messages: usize,
    /// What whole rows add to those.
    pub old_values: usize,
    /// The largest value that is copied on its way there.
    pub copied: usize,
}

impl Extent {
    pub fn add(&mut self, table: &Table, [before, after]: [Option<&Row<'_>>; 2]) {
        let mut bytes_of = |row: &Row<'_>| {
            let mut bytes = table.framing_bytes;
            for (number, value) in row.values.iter().enumerate().filter(|it| it.1.bytes() > 0) {
                let (is_plain, is_key) = (is_text(&table.columns[number]), table.key.contains(&number));
                let once = value.as_str().map_or(2 * value.bytes(), |text| escaped_bytes(text.as_bytes()));
                // A second round of escapes, as in a key or in JSON's text, doubles what the first has added, and adds as much.
                let twice = if value.as_str().is_some() { 3 * once - 2 * value.bytes() } else { once };
                bytes += if is_plain { once } else { twice } + usize::from(is_key) * twice;
                if is_key || !is_plain || value.as_str().is_none() {
                    self.copied = self.copied.max(twice);
                }
            }
            bytes
        };
        let (message, old) =
            (after.or(before).map_or(0, &mut bytes_of), after.and(before).map_or(0, bytes_of));
        if after.is_some_and(|row| is_known_by_values(table, row)) {
            self.messages += message + old;
        } else {
            // A row that leaves a shape is sent as it was.
            self.messages += message.max(old);
            self.old_values += message.min(old);
        }
    }
}

/// Without a key in its columns, a client may know a row only by all of them. So any change makes it another row.
pub fn is_known_by_values(table: &Table, row: &Row<'_>) -> bool {
    table.rowid_as_key(row).is_some()
}

/// Any other column may hold numbers and texts side by side, which only the type `json` keeps apart.
pub fn is_text(column: &Column) -> bool {
    column.affinity == "TEXT"
}
