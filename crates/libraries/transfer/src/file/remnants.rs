//! Removes what SQLite's own tables keep of deleted rows: words in full-text indexes, cells in R-Trees, and the planner's
//! samples.
//!
//! An index drops a deleted row's words, and their order, only when its segments are next merged. So each is merged.
//!
//! FTS5 drops them only in a merge into its highest level. `optimize` does nothing to a lone segment, and merges segments
//! of one level just into the next. So a row is added and deleted again, which leaves small segments in the lowest level.
//! A segment of one page would join them there, so it is first swollen by a larger row.
//!
//! FTS3 and FTS4 merge no lone segment either, and may be unable to delete a row. So such a segment is listed twice, and
//! merged with itself.
//!
//! An index whose tokenizer is absent can't be opened. A merge splits no text, so a twin with the usual one stands in.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;
use std::sync::Arc;

use tidewell_engine::Access;
use tidewell_hrana::{self as hrana, Value, code};
use tidewell_layer_writer::Spool;
use tidewell_sql_text::{quoted, tokens};
use tidewell_streams::Database;

use super::{SchemaRow, spooled, take_varint};
use crate::Error;

const TWIN: &str = "tidewell_twin_of_an_index";
const SAMPLES: &str = "sqlite_stat4";
/// Any other failure is of a table that can't be used here, and so has had nothing deleted here.
pub const SHORTAGES: [&str; 5] =
    [code::UNAVAILABLE, code::OVERLOADED, code::SQLITE_NOMEM, code::SQLITE_FULL, code::SQLITE_INTERRUPT];
/// The words in each passing row. The larger ones fill a page of the usual size, and one of the greatest.
const PASSING_WORDS: [u32; 5] = [1, 3000, 1, 30_000, 1];
const PASSING_ROWID: i64 = i64::MAX - 0x7469_6465;

fn has_module(row: &SchemaRow, modules: &[&str]) -> bool {
    row.module().is_some_and(|module| modules.contains(&&*module))
}

pub fn is_r_tree(row: &SchemaRow) -> bool {
    has_module(row, &["rtree", "rtree_i32"])
}

fn is_text_index(row: &SchemaRow) -> bool {
    has_module(row, &["fts3", "fts4", "fts5"])
}

/// The value of a full-text index's option about what it stores, in lower case. FTS5 takes any start of a name, for the
/// first option that has it.
pub fn index_option(definition: &str, name: &str) -> Option<String> {
    const NAMES: [&str; 6] = [
        "content",
        "contentless_delete",
        "contentless_unindexed",
        "content_rowid",
        "columnsize",
        "matchinfo",
    ];
    let meant = |start: &str| NAMES.into_iter().find(|it| it.starts_with(&start.to_ascii_lowercase()));
    let from = |first| tokens(definition).skip(first);
    let mut triples = from(0).zip(from(1)).zip(from(2));
    let (_, value) = triples.find(|((option, sign), _)| sign.is("=") && meant(option.text) == Some(name))?;
    Some(value.name().to_ascii_lowercase())
}

pub fn may_have_remnants(schema: &[SchemaRow]) -> bool {
    schema.iter().any(|row| row.name == SAMPLES || is_text_index(row) || is_r_tree(row))
}

/// It blocks its thread whenever it reads or writes a page.
pub async fn remove_remnants(spool: Arc<Spool>, schema: &[SchemaRow], temp_dir: &Path) -> Result<(), Error> {
    let (database, time_max) = spooled::open(spool, temp_dir);
    let all = async {
        for row in schema {
            let outcome = match &*row.name {
                SAMPLES => {
                    let empty = format!("DELETE FROM {SAMPLES} WHERE 1");
                    spooled::run(&database, &[&empty], Access::ReadWrite, drop).await
                }
                _ if is_text_index(row) => merge_somehow(&database, row).await,
                _ if is_r_tree(row) => erase_cells(&database, row).await,
                _ => continue,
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
            format!("deleted rows can't be removed from a full-text index or an R-Tree: {cause:.200}");
        tidewell_layer_format::Error::Unavailable(message).into()
    })
}

/// The engine reads each node as zeroes past its last cell, and writes no page that would stay the same.
async fn erase_cells(database: &Database, tree: &SchemaRow) -> Result<(), hrana::Error> {
    let update = format!("UPDATE {} SET data = data", quoted(&format!("{}_node", tree.name)));
    spooled::run(database, &[&update], Access::ReadWrite, drop).await
}

async fn merge(database: &Database, index: &SchemaRow) -> Result<(), hrana::Error> {
    if has_module(index, &["fts5"]) {
        merge_fts5(database, index).await
    } else {
        merge_fts4(database, index).await
    }
}

async fn merge_somehow(database: &Database, index: &SchemaRow) -> Result<(), hrana::Error> {
    match merge(database, index).await {
        Err(error)
            if error.message.contains("tokenizer")
                && let Some(twin) = twin_of(index) =>
        {
            let parts: &[&str] = if has_module(index, &["fts5"]) {
                &["data", "idx", "config"]
            } else {
                &["segdir", "segments"]
            };
            let write = async |sql: &str| spooled::run(database, &[sql], Access::ReadWrite, drop).await;
            let copy = async |from: &SchemaRow, to: &SchemaRow| {
                for part in parts {
                    let [from, to] = [from, to].map(|it| quoted(&format!("{}_{part}", it.name)));
                    write(&format!("DELETE FROM {to}")).await?;
                    write(&format!("INSERT INTO {to} SELECT * FROM {from}")).await?;
                }
                Ok(())
            };
            write(&twin.sql).await?;
            let merged = async {
                copy(index, &twin).await?;
                merge(database, &twin).await?;
                copy(&twin, index).await
            };
            merged.await.and(write(&format!("DROP TABLE {TWIN}")).await)
        }
        outcome => outcome,
    }
}

/// The same index with another name, and without its argument `tokenize`.
fn twin_of(index: &SchemaRow) -> Option<SchemaRow> {
    let all = Vec::from_iter(tokens(&index.sql).skip_while(|token| !token.is("USING")));
    let at = all
        .windows(3)
        .position(|it| it[0].is_any(&["(", ","]) && it[1].is("tokenize") && !it[2].is_any(&[",", ")"]))?
        + 1;
    let end = all[at..].iter().find(|token| token.is_any(&[",", ")"]))?;
    let (before, after) = (&index.sql[all[0].start..all[at].start], &index.sql[end.start..]);
    let mut twin = index.clone();
    (twin.name, twin.sql) = (TWIN.into(), format!("CREATE VIRTUAL TABLE {TWIN} {before}{after}"));
    Some(twin)
}

fn optimize(index: &SchemaRow) -> String {
    format!("INSERT INTO {0} ({0}) VALUES ('optimize')", quoted(&index.name))
}

async fn merge_fts4(database: &Database, index: &SchemaRow) -> Result<(), hrana::Error> {
    let [directory, blocks] = ["segdir", "segments"].map(|part| quoted(&format!("{}_{part}", index.name)));
    let optimize = optimize(index);
    let double = format!(
        "INSERT INTO {directory} SELECT level, idx + 1, start_block, leaves_end_block, end_block, root FROM {directory}"
    );
    // A small segment's root is its only leaf.
    let leaves = format!(
        "SELECT ifnull(block, root) FROM {directory} LEFT JOIN {blocks} ON blockid BETWEEN start_block AND leaves_end_block
        ORDER BY level, idx, blockid"
    );
    let hash_of = async |statements: &[&str]| {
        let mut hasher = DefaultHasher::new();
        let take = |row: Vec<Value>| {
            if let [Value::Blob(leaf)] = &row[..] {
                leaf.hash(&mut hasher);
            }
        };
        spooled::run(database, statements, Access::ReadWrite, take).await.map(|()| hasher.finish())
    };
    // A merge moves every block, so it is kept only if it drops something.
    if hash_of(&[&optimize, &leaves]).await?
        != hash_of(&["BEGIN", &double, &optimize, &leaves, "ROLLBACK"]).await?
    {
        hash_of(&["BEGIN", &double, &optimize, "COMMIT"]).await?;
    }
    Ok(())
}

async fn merge_fts5(database: &Database, index: &SchemaRow) -> Result<(), hrana::Error> {
    let write = async |statements: &[&str]| spooled::run(database, statements, Access::ReadWrite, drop).await;
    let read = async |sql: String| {
        let mut values = Vec::new();
        spooled::run(database, &[&sql], Access::ReadOnly, |row| values.extend(row)).await.map(|()| values)
    };
    let table = quoted(&index.name);
    let optimize = optimize(index);
    write(&[&optimize]).await?;
    let option = |name| index_option(&index.sql, name);
    // Such an index notes a deletion by its rowid alone.
    if option("contentless_delete").is_some_and(|it| it == "1") {
        return Ok(());
    }
    let has_text = option("content").is_none();
    let structure = format!("SELECT block FROM {} WHERE id = 10", quoted(&format!("{}_data", index.name)));
    // A secure deletion leaves no segment, and takes long for a large row.
    let config = quoted(&format!("{}_config", index.name));
    let secure = read(format!("SELECT v FROM {config} WHERE k = 'secure-delete'")).await?;
    let set_secure = |to| format!("INSERT INTO {table} ({table}, rank) VALUES ('secure-delete', {to})");
    let [begin, commit] = match secure[..] {
        [Value::Integer(was)] => {
            [vec!["BEGIN".into(), set_secure(0)], vec![set_secure(was), "COMMIT".into()]]
        }
        _ => [vec!["BEGIN".into()], vec!["COMMIT".into()]],
    };
    for count in PASSING_WORDS {
        match &read(structure.clone()).await?[..] {
            [Value::Blob(structure)] if may_keep_deletions(structure, has_text) == Some(true) => {}
            _ => break,
        }
        let name = index.name.replace('\'', "''");
        let columns = read(format!("SELECT name FROM temp.pragma_table_info('{name}')")).await?;
        let columns: Vec<_> = columns.iter().filter_map(Value::as_text).map(quoted).collect();
        let text: Vec<_> = (0..count).map(passing_word).collect();
        let source = format!("(SELECT '{}' AS passing)", text.join(" "));
        let row = format!("{PASSING_ROWID}{} FROM {source}", ", passing".repeat(columns.len()));
        let columns = columns.join(", ");
        let insert = format!("INSERT INTO {table} (rowid, {columns}) SELECT {row}");
        let delete = match has_text {
            true => format!("DELETE FROM {table} WHERE rowid = {PASSING_ROWID}"),
            false => format!("INSERT INTO {table} ({table}, rowid, {columns}) SELECT 'delete', {row}"),
        };
        let statements = begin.iter().chain([&insert, &delete, &optimize]).chain(&commit);
        write(&statements.map(String::as_str).collect::<Vec<_>>()).await?;
    }
    Ok(())
}

/// The number in digits and again in letters, so that words differ even for a tokenizer that drops either.
fn passing_word(number: u32) -> String {
    let digits = format!("{number:05}");
    digits.chars().chain(digits.bytes().map(|digit| char::from(digit - b'0' + b'a'))).collect()
}

/// Reads FTS5's record of its levels: a cookie, the numbers of levels, segments and writes, and then for each level the
/// number of segments in a merge, and of all. An index with no text can be told to delete a row in its very first segment.
fn may_keep_deletions(structure: &[u8], has_text: bool) -> Option<bool> {
    let mut rest = structure.get(4..)?;
    let mut next = || take_varint(&mut rest);
    let (levels, segments, _) = (next()?, next()?, next()?);
    for _ in 1..levels {
        if (next()?, next()?) != (0, 0) {
            return Some(true);
        }
    }
    Some(segments > 0 && levels == 1 && !has_text)
}
