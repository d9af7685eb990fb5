//! The engine's tokenizer, which must find the ends of statements just where SQLite's does.
//!
//! The input is SQL. It is only prepared, never run.

use rusqlite::Batch;
use rusqlite::fallible_iterator::FallibleIterator;
use tidewell_hrana::{StreamRequest, code};

use crate::host::Client;
use crate::{block_on, open, sample};

const SCHEMA: &str = "CREATE TABLE t (a, b)";

pub fn check(input: &[u8]) {
    let sql = String::from_utf8_lossy(input);
    // A PRAGMA acts as it is prepared, and the engine refuses a NUL where SQLite would stop.
    if sql.to_ascii_lowercase().contains("pragma") || sql.contains('\0') {
        return;
    }
    let mut plain = sample::plain(SCHEMA);
    let db = open(&sample::file_of(&mut plain));
    let describe = StreamRequest::Describe { sql: Some(sql.to_string()), sql_id: None };
    let described = block_on(db.stream().request(describe));
    match (Batch::new(&plain, &sql).next(), described) {
        (Ok(None), described) => assert_eq!(described.unwrap_err().code, code::SQL_NO_STATEMENT),
        (Ok(Some(_)), Err(error)) => {
            let is_rightly_refused = [code::SQLITE_AUTH, code::SQLITE_INTERRUPT, code::SQLITE_NOMEM];
            assert!(is_rightly_refused.contains(&&*error.code), "{sql:?}: {error:?}");
        }
        (Ok(Some(_)), Ok(_)) | (Err(_), _) => {}
    }
}
