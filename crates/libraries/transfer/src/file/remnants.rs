//! Removes what SQLite's own tables keep of deleted rows: their words in full-text indexes, and the planner's samples.
//!
//! An index drops a deleted row's words, and their order, only when its segments are next merged. So each is merged.

use std::path::Path;
use std::sync::Arc;

use tidewell_engine::{Access, quoted, tokens};
use tidewell_hrana::code;
use tidewell_layer_writer::Spool;

use super::{SchemaRow, spooled};
use crate::Error;

const SAMPLES: &str = "sqlite_stat4";
/// Any other failure is of a table that can't be used here, and so has had nothing deleted here.
const SHORTAGES: [&str; 5] =
    [code::UNAVAILABLE, code::OVERLOADED, code::SQLITE_NOMEM, code::SQLITE_FULL, code::SQLITE_INTERRUPT];

fn is_text_index(row: &SchemaRow) -> bool {
    let module = || tokens(&row.sql).skip_while(|token| !token.is("USING")).nth(1);
    row.kind == "table"
        && row.root == 0
        && module().is_some_and(|it| ["fts3", "fts4", "fts5"].contains(&&*it.name().to_ascii_lowercase()))
}

pub fn may_have_remnants(schema: &[SchemaRow]) -> bool {
    schema.iter().any(|row| row.name == SAMPLES || is_text_index(row))
}

/// It blocks its thread whenever it reads or writes a page.
pub async fn remove_remnants(spool: Arc<Spool>, schema: &[SchemaRow], temp_dir: &Path) -> Result<(), Error> {
    let (database, time_max) = spooled::open(spool, temp_dir);
    let all = async {
        for row in schema {
            let sql = match &*row.name {
                SAMPLES => format!("DELETE FROM {SAMPLES} WHERE 1"),
                name if is_text_index(row) => {
                    format!("INSERT INTO {0} ({0}) VALUES ('optimize')", quoted(name))
                }
                _ => continue,
            };
            let outcome = spooled::run(&database, &[&sql], Access::ReadWrite, drop).await;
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
