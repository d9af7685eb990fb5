//! Removes what SQLite's own tables keep of deleted rows: their words in full-text indexes, and the planner's samples.
//!
//! An index drops a deleted row's words only when its segments are next merged. Merging takes long and rewrites its
//! tables, so it is done only to an index that stores a word which no row has.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::Arc;

use tidewell_engine::{Access, Database, quoted, tokens};
use tidewell_hrana::{self as hrana, Value, code};
use tidewell_layer_writer::Spool;

use super::{SchemaRow, spooled, take_varint, u16_at};
use crate::Error;

/// An index with more is merged without a look.
const WORDS_MAX: usize = 4 << 20;
const SAMPLES: &str = "sqlite_stat4";
/// Any other failure is of a table that can't be used here, and so has had nothing deleted here.
const SHORTAGES: [&str; 5] =
    [code::UNAVAILABLE, code::OVERLOADED, code::SQLITE_NOMEM, code::SQLITE_FULL, code::SQLITE_INTERRUPT];

#[derive(Clone, Copy, PartialEq)]
enum Module {
    Fts5,
    /// Or FTS3.
    Fts4,
}

fn module_of(row: &SchemaRow) -> Option<Module> {
    let name = tokens(&row.sql).skip_while(|token| !token.is("USING")).nth(1)?.name();
    match &*name.to_ascii_lowercase() {
        _ if row.kind != "table" || row.root != 0 => None,
        "fts5" => Some(Module::Fts5),
        "fts3" | "fts4" => Some(Module::Fts4),
        _ => None,
    }
}

pub fn may_have_remnants(schema: &[SchemaRow]) -> bool {
    schema.iter().any(|row| row.name == SAMPLES || module_of(row).is_some())
}

/// It blocks its thread whenever it reads or writes a page.
pub async fn remove_remnants(spool: Arc<Spool>, schema: &[SchemaRow], temp_dir: &Path) -> Result<(), Error> {
    let (database, time_max) = spooled::open(spool, temp_dir);
    let run = async |sql: String| spooled::run(&database, &[&sql], Access::ReadWrite, drop).await;
    let all = async {
        for row in schema {
            let outcome = match module_of(row) {
                Some(module) if has_dead_word(&database, &row.name, module).await => {
                    // A lone segment is never merged, so an index that has its text is made afresh.
                    let has_text = schema.iter().any(|it| it.name == format!("{}_content", row.name));
                    let command = if has_text { "rebuild" } else { "optimize" };
                    run(format!("INSERT INTO {0} ({0}) VALUES ('{command}')", quoted(&row.name))).await
                }
                None if row.name == SAMPLES => run(format!("DELETE FROM {SAMPLES} WHERE 1")).await,
                _ => Ok(()),
            };
            outcome.or_else(
                |error| if SHORTAGES.contains(&&*error.code) { Err(error.message) } else { Ok(()) },
            )?;
        }
        Ok(())
    };
    let outcome = tokio::time::timeout(time_max, all).await.unwrap_or(Err("that takes too long".into()));
    outcome.map_err(|cause: String| {
        let message =
            format!("the words of deleted rows can't be removed from a full-text index: {cause:.200}");
        tidewell_layer_format::Error::Unavailable(message).into()
    })
}

/// True too if that can't be told.
async fn has_dead_word(database: &Database, table: &str, module: Module) -> bool {
    let own = |suffix| format!("main.{}", quoted(&format!("{table}_{suffix}")));
    let (vocabulary, leaves) = match module {
        // A block's number has its segment, and then six bits that are zero for a leaf.
        Module::Fts5 => (
            format!("fts5vocab (main, {}, row)", quoted(table)),
            format!(
                "SELECT block FROM {} WHERE id BETWEEN 1 << 37 AND 1 << 53 AND (id >> 31) & 63 = 0",
                own("data")
            ),
        ),
        // Higher levels index prefixes.
        Module::Fts4 => (
            format!("fts4aux (main, {})", quoted(table)),
            format!(
                "SELECT root FROM {0} WHERE level < 1024 UNION ALL SELECT block FROM {0}, {1}
                WHERE level < 1024 AND blockid BETWEEN start_block AND leaves_end_block",
                own("segdir"),
                own("segments")
            ),
        ),
    };
    let (hasher, mut live, mut has_dead) = (RandomState::new(), HashSet::new(), false);
    let note = |row: Vec<Value>| {
        let word = row[0].as_text().filter(|_| live.len() < WORDS_MAX);
        live.extend(word.map(|word| hasher.hash_one(word.as_bytes())));
    };
    let words =
        [&format!("CREATE VIRTUAL TABLE temp.words USING {vocabulary}"), "SELECT term FROM temp.words"];
    let listed: Result<(), hrana::Error> = spooled::run(database, &words, Access::ReadWrite, note).await;
    let look = |row: Vec<Value>| {
        let Value::Blob(leaf) = &row[0] else { return };
        let check = |word: &[u8]| has_dead |= !live.contains(&hasher.hash_one(word));
        let read = if module == Module::Fts5 { fts5_words(leaf, check) } else { fts4_words(leaf, check) };
        has_dead |= read.is_none();
    };
    listed.is_err() || spooled::run(database, &[&leaves], Access::ReadOnly, look).await.is_err() || has_dead
}

/// A leaf ends in the offsets of its words. Each word but the first shares a prefix with the one before.
fn fts5_words(leaf: &[u8], mut visit: impl FnMut(&[u8])) -> Option<()> {
    let (mut offsets, mut at, mut word) = (leaf.get(u16_at(leaf, 2)?..)?, 0usize, Vec::new());
    while !offsets.is_empty() {
        let is_first = at == 0;
        at = at.checked_add(take_varint(&mut offsets)? as usize)?;
        let mut entry = leaf.get(at..)?;
        word.truncate(if is_first { 0 } else { take_varint(&mut entry)? as usize });
        let length = take_varint(&mut entry)? as usize;
        word.extend_from_slice(entry.get(..length)?);
        // Other first bytes are of the indexes of prefixes.
        word.strip_prefix(b"0").into_iter().for_each(&mut visit);
    }
    Some(())
}

/// A node starts with its height, which for a leaf is zero, and so is also its first word's shared prefix.
fn fts4_words(mut node: &[u8], mut visit: impl FnMut(&[u8])) -> Option<()> {
    fn take_length(bytes: &mut &[u8]) -> Option<usize> {
        let last = bytes.iter().take(5).position(|byte| *byte < 0x80)?;
        Some(bytes.split_off(..=last)?.iter().rfold(0, |sum, byte| sum << 7 | usize::from(byte & 0x7f)))
    }
    let (is_leaf, mut word) = (node.first() == Some(&0), Vec::new());
    while is_leaf && !node.is_empty() {
        word.truncate(take_length(&mut node)?);
        let length = take_length(&mut node)?;
        word.extend_from_slice(node.split_off(..length)?);
        visit(&word);
        let rows_bytes = take_length(&mut node)?;
        node.split_off(..rows_bytes)?;
    }
    Some(())
}
