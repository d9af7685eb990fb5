//! Tells what a dump's bytes that aren't UTF-8 mean.
//!
//! sqlite3 writes a stored text's bytes as they are, and those must be kept. But an editor may also have saved the whole
//! file in another encoding, and to keep those would spoil its text. An editor converts every string, so the evidence
//! is the others: at least half of those that aren't ASCII must be UTF-8. One alone could be so by chance.
//!
//! That is known only at a dump's end. Its one transaction lets the strings be run until then.

use anyhow::{Result, ensure};
use tidewell_sql_text::tokens;

/// The first line of what sqlite3's `.recover` writes.
pub const RECOVERY_OPENING: &str = ".dbconfig defensive off";
/// And that of its `.dump`.
const DUMP_OPENING: &str = "PRAGMA foreign_keys=OFF;";

pub fn is_marked_utf16(start: &[u8]) -> bool {
    start.starts_with(&[0xff, 0xfe]) || start.starts_with(&[0xfe, 0xff])
}

#[derive(Default)]
pub struct StoredBytes {
    opens_as_dump: bool,
    pub is_in_dumps_transaction: bool,
    /// How many strings that aren't ASCII are UTF-8, and how many aren't.
    sound: usize,
    unsound: usize,
    /// The first line with one of the latter, until they have been judged.
    first_line: Option<usize>,
}

impl StoredBytes {
    pub fn note_first_line(&mut self, line: &[u8]) {
        self.opens_as_dump = [DUMP_OPENING, RECOVERY_OPENING].map(str::as_bytes).contains(&line.trim_ascii());
    }

    /// Fails unless bytes on `line` that aren't UTF-8 could be stored ones.
    pub fn admit(&mut self, line: usize, in_string: bool) -> Result<()> {
        ensure!(
            in_string && self.is_in_dumps_transaction,
            "line {line} is not UTF-8: save the file as UTF-8, or convert it with iconv"
        );
        self.first_line.get_or_insert(line);
        Ok(())
    }

    pub fn count(&mut self, string: &[u8]) {
        if !string.is_ascii() {
            *if str::from_utf8(string).is_ok() { &mut self.sound } else { &mut self.unsound } += 1;
        }
    }

    /// Due before a statement runs.
    pub fn note_statement(&mut self, sql: &str) -> Result<()> {
        match tokens(sql).next() {
            Some(verb) if verb.is("BEGIN") => self.is_in_dumps_transaction = self.opens_as_dump,
            Some(verb) if verb.is_any(&["COMMIT", "END", "ROLLBACK"]) => {
                self.is_in_dumps_transaction = false;
                self.judge()?;
            }
            _ => {}
        }
        Ok(())
    }

    fn judge(&mut self) -> Result<()> {
        let Some(line) = self.first_line.take() else { return Ok(()) };
        ensure!(
            self.sound >= self.unsound,
            "line {line} is not UTF-8, like most of this dump's text beyond ASCII. If the file was saved in another \
            encoding, convert it with iconv. If the database stored those bytes, keep them by importing its file, \
            which `sqlite3 FILE < DUMP` makes again"
        );
        eprintln!(
            "note: line {line} has a string that is not UTF-8. Such strings keep their bytes, as in sqlite3"
        );
        Ok(())
    }
}
