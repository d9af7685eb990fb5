//! Rewrites definitions for a copy of Turso's sync, whose pushes must hold only its program's own writes.
//!
//! Each text keeps its length, so no page changes its layout.

use std::ops::Range;

use super::tokens::{Token, tokens};

const IDLE_STATEMENT: &str = "SELECT 0";
const READS_OF_STATE: [&str; 4] = ["FROM", "changes", "total_changes", "last_insert_rowid"];
/// A local query of a virtual table then fails, and its message has as much of this name as there is room for.
const MISSING_TABLE: &str = "_only_on_the_server";

/// The parts of a `CREATE TRIGGER` on a table.
pub struct Trigger {
    /// Empty if it has no `WHEN`.
    condition: Range<usize>,
    statements: Vec<(Range<usize>, Role)>,
    is_of_inserts: bool,
}

#[derive(PartialEq)]
enum Role {
    Writes,
    /// It has `RAISE(IGNORE)`.
    Skips,
    Checks,
    /// It follows a write, and may look for that one's effect.
    ChecksAWrite,
}

impl Trigger {
    /// `None` for one on a view. Muting that would make a write to the view vanish.
    pub fn parse(sql: &str) -> Option<Self> {
        let all = Vec::from_iter(tokens(sql));
        let on = all.iter().position(|it| it.is("ON"))?;
        if all[..on].windows(2).any(|it| it[0].is("INSTEAD") && it[1].is("OF")) {
            return None;
        }
        // A table or a column may be named `begin`, but no statement follows it then.
        let verbs = ["INSERT", "REPLACE", "UPDATE", "DELETE", "SELECT", "VALUES", "WITH"];
        let begin = (on..all.len() - 1).find(|&at| all[at].is("BEGIN") && all[at + 1].is_any(&verbs))?;
        let span = |part: &[Token<'_>]| Some(part.first()?.start..part.last()?.end());
        let when = (on..begin).find(|&at| all[at].is("WHEN")).unwrap_or(begin);
        let mut has_written = false;
        let statement = |part: &[Token<'_>]| {
            let role = if part.first()?.is_any(&verbs[..4]) {
                has_written = true;
                Role::Writes
            } else if part.windows(3).any(|it| it[0].is("RAISE") && it[2].is("IGNORE")) {
                Role::Skips
            } else if has_written && part.iter().any(|it| it.is_any(&READS_OF_STATE)) {
                Role::ChecksAWrite
            } else {
                Role::Checks
            };
            Some((span(part)?, role)).filter(|_| !part[0].is("END"))
        };
        Some(Self {
            is_of_inserts: all[..on].iter().any(|it| it.is("INSERT")),
            condition: span(&all[when..begin]).unwrap_or_default(),
            statements: all[begin + 1..].split(|it| it.is(";")).filter_map(statement).collect(),
        })
    }

    pub fn writes(&self) -> bool {
        self.statements.iter().any(|it| it.1 == Role::Writes)
    }

    /// Whether every trigger of its table must be muted. A change that a copy skipped would fire no write on the server.
    /// And a pull replays an upsert as a deletion and an insert, so skipping that insert would delete the row.
    pub fn needs_muting(&self) -> bool {
        self.writes() || self.is_of_inserts && self.statements.iter().any(|it| it.1 == Role::Skips)
    }

    /// Leaves only what raises errors, in the text that was parsed.
    pub fn mute(&self, sql: &mut [u8]) {
        for (statement, _) in self.statements.iter().filter(|it| it.1 != Role::Checks) {
            overwrite(&mut sql[statement.clone()], IDLE_STATEMENT.as_bytes());
        }
        if self.statements.iter().all(|it| it.1 != Role::Checks) {
            sql[self.condition.clone()].fill(b' ');
        }
    }
}

/// Turns the `bytes` of a `CREATE VIRTUAL TABLE`, which read as `sql`, into those of a view that can't be read.
pub fn hide_virtual_table(sql: &str, bytes: &mut [u8]) -> Option<()> {
    let name = tokens(sql).nth(3)?;
    let view = [b"CREATE VIEW ", &bytes[name.start..name.end()], b" AS SELECT*FROM "].concat();
    (view.len() < bytes.len()).then(|| overwrite(bytes, &[&view, MISSING_TABLE.as_bytes()].concat()))
}

fn overwrite(bytes: &mut [u8], text: &[u8]) {
    let padded = text.iter().copied().chain(std::iter::repeat(b' '));
    bytes.iter_mut().zip(padded).for_each(|(byte, new)| *byte = new);
}
