//! Tells a connection's owner which rows its triggers and its keys' actions reach.

use std::ffi::c_int;

use rusqlite::types::ValueRef;
use tidewell_hrana::Value;

use super::context::{Context, handle_of};
use super::handle::Handle;
use super::value::value_of;
use crate::codes::SqliteError;
use crate::patches;
use crate::raw::{lossy, sys};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    Trigger,
    Action,
    /// The `ON UPDATE` action for a row that the statement itself has changed.
    NewKey,
}

/// A write that is about to be made. Names are in lower case.
pub struct Effect {
    pub cause: Cause,
    pub table: String,
    /// The row's primary key in the order of the table's columns, or else its rowid.
    pub key: Vec<Value>,
    /// The column that is set, with its old value. Absent if the row is deleted, or leaves its key.
    pub column: Option<(String, Value)>,
}

/// It may not call SQLite. False fails the statement for lack of memory.
pub type Watcher = Box<dyn FnMut(Effect) -> bool + Send>;

fn owned(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => integer.into(),
        ValueRef::Real(real) => real.into(),
        ValueRef::Text(text) => lossy(text).into(),
        ValueRef::Blob(blob) => Value::Blob(blob.to_vec()),
    }
}

impl Effect {
    fn of(cause: c_int, mut values: Vec<Value>) -> Option<Self> {
        let key = values.split_off(3);
        let [table, column, old] = values.try_into().ok()?;
        Some(Self {
            cause: [Cause::Trigger, Cause::Action, Cause::NewKey][cause as usize],
            table: table.as_text()?.to_ascii_lowercase(),
            key,
            column: column.as_text().map(|name| (name.to_ascii_lowercase(), old)),
        })
    }
}

unsafe extern "C" fn reach(
    context: Context,
    cause: c_int,
    count: c_int,
    values: *mut *mut sys::sqlite3_value,
) {
    // SAFETY: SQLite passes a live context of the engine's connection, and so many values that last for the call.
    unsafe {
        let values = std::slice::from_raw_parts(values, count as usize);
        let values = values.iter().map(|&it| value_of(it).map(owned)).collect::<Result<_, SqliteError>>();
        let effect = values.ok().and_then(|values| Effect::of(cause, values));
        let mut watcher = handle_of(context).watcher.borrow_mut();
        if !effect.zip(watcher.as_mut()).is_some_and(|(effect, watch)| watch(effect)) {
            sys::sqlite3_result_error_nomem(context);
        }
    }
}

impl Handle {
    /// No statement may be running.
    pub fn watch_effects(&self, watcher: Option<Watcher>) {
        let callback = watcher.is_some().then_some(reach as patches::Reach);
        self.watcher.replace(watcher);
        // SAFETY: the connection is open, and has one owner.
        unsafe { patches::tidewell_note_effects(self.db, callback) }
    }
}
