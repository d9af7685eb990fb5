//! libSQL's vector functions, and `vector_top_k`.

mod functions;
mod table;

pub use functions::VECTOR_INDEX_FUNCTION;
pub(super) use functions::register as register_functions;
use rusqlite::types::ValueRef;
pub(super) use table::register as register_table;
use tidewell_vector::{Kind, Vector};

use crate::codes::{SqliteError, refusal};

/// Text is float32.
pub fn vector_of(value: ValueRef<'_>) -> Result<Vector<'_>, SqliteError> {
    let got = match value {
        ValueRef::Blob(blob) => return Ok(Vector::from_blob(blob)?),
        ValueRef::Text(text) => return Ok(Vector::from_text(text, Kind::F32)?),
        ValueRef::Null => "NULL",
        ValueRef::Integer(_) => "INTEGER",
        ValueRef::Real(_) => "FLOAT",
    };
    Err(refusal(format!("vector: unexpected value type: got {got}, expected TEXT or BLOB")))
}
