//! What outlasts a push is kept beside its client's mark, in rows whose names begin with the client's.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewell_engine::Connection;
use tidewell_hrana::push::{MARKS_TABLE, READ_MARK, WRITE_MARK};
use tidewell_hrana::{Error, Value, from_json, to_json};

pub const WITH_PREFIX: &str = "client_id BETWEEN ?1 AND ?1 || char(0x10ffff)";

pub fn json(note: &impl Serialize) -> String {
    String::from_utf8(to_json(note)).expect("JSON is text")
}

pub fn read<T: DeserializeOwned>(connection: &Connection, name: &str) -> Result<Option<T>, Error> {
    let row = connection.run_own(READ_MARK, &[name.into()])?.pop();
    Ok(row.and_then(|row| from_json(row[1].as_text()?.as_bytes()).ok()))
}

/// It has no generation, so no restore or reset takes it for a mark.
pub fn write(connection: &Connection, name: &str, note: &impl Serialize) -> Result<(), Error> {
    connection.run_own(WRITE_MARK, &[name.into(), Value::Null, json(note).into()]).map(drop)
}

pub fn clear(connection: &Connection, prefix: &str) -> Result<(), Error> {
    connection.run_own(&format!("DELETE FROM {MARKS_TABLE} WHERE {WITH_PREFIX}"), &[prefix.into()]).map(drop)
}
