//! The authorizer: what users' SQL may do, and notes on what it did to the connection.
//!
//! Which functions and modules exist at all is for `tidewell_sqlite` to say.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ffi::c_int;

use tidewell_sql_text::pragmas::{self, Effect};
use tidewell_sql_text::{Table, optimizers};
use tidewell_sqlite::{Charge, SqliteError, sys};

/// One call of these may take the product of two lengths.
const SLOW_FUNCTIONS: [&[u8]; 7] =
    [b"like", b"glob", b"regexp", b"match", b"snippet", b"json_patch", b"jsonb_patch"];
/// As PRAGMAs, and as tables.
const INTEGRITY_CHECKS: [&[u8]; 4] =
    [b"integrity_check", b"quick_check", b"pragma_integrity_check", b"pragma_quick_check"];

pub const READ_COLUMNS_MAX: usize = 1024;

pub fn digest_of_name(name: impl AsRef<[u8]>) -> u64 {
    tidewell_claims::digest(name.as_ref().to_ascii_lowercase())
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mode {
    #[default]
    User,
    /// Preparing must have no effect.
    Describe,
    /// VACUUM attaches a nameless temporary database.
    Vacuum,
    /// The statement is the engine's own.
    Trusted,
}

/// A change that a statement would make.
pub struct Write {
    /// `SQLITE_INSERT`, `SQLITE_UPDATE` or `SQLITE_DELETE`.
    pub action: c_int,
    pub table: Table,
    /// The one that an update sets.
    pub column: Option<String>,
    _memory: Charge,
}

impl Write {
    pub fn stores(&self) -> bool {
        stores(self.action, self.table.1.as_bytes())
    }
}

/// Whether an action puts values into a table other than the schema's.
fn stores(action: c_int, table: &[u8]) -> bool {
    let is_schema = [&b"sqlite_master"[..], b"sqlite_temp_master"].contains(&table);
    matches!(action, sys::SQLITE_INSERT | sys::SQLITE_UPDATE) && !is_schema
}

#[derive(Default)]
pub struct Policy {
    pub mode: Cell<Mode>,
    /// Why something was denied.
    pub denial: Cell<Option<&'static str>>,
    /// The PRAGMA whose value answers the one just prepared.
    pub echo: Cell<Option<&'static str>>,
    /// Whether the statement just prepared has one of [`SLOW_FUNCTIONS`].
    pub matches_patterns: Cell<bool>,
    /// Whether it may check the database's integrity, through a view or a trigger too.
    pub checks_integrity: Cell<bool>,
    /// Whether it may use one of the [`optimizers`], in the same ways.
    pub optimizes: Cell<bool>,
    /// Whether it may insert or update a row, through a trigger or an action too.
    pub stores: Cell<bool>,
    /// The settings that may have changed.
    pub touched_settings: RefCell<BTreeSet<&'static str>>,
    /// One of them may have changed since the connection last looked.
    pub has_new_setting: Cell<bool>,
    /// Whether the temporary database may have been written. No other stream may then have the connection.
    pub touched_temp: Cell<bool>,
    /// While present, gathers the changes that statements being prepared would make, through triggers and actions too.
    pub written: RefCell<Option<Result<Vec<Write>, SqliteError>>>,
    /// While present, gathers the digests of the tables and columns that they would read.
    pub read: RefCell<Option<BTreeSet<(u64, u64)>>>,
}

impl Policy {
    /// Notes that a setting may have changed.
    pub fn touch(&self, setting: &'static str) {
        self.touched_settings.borrow_mut().insert(setting);
        self.has_new_setting.set(true);
    }

    /// Takes the arguments of SQLite's authorizer, and gives its verdict.
    pub fn authorize(
        &self,
        action: c_int,
        first: Option<&[u8]>,
        second: Option<&[u8]>,
        schema: Option<&[u8]>,
    ) -> c_int {
        let mode = self.mode.get();
        let is_temp = schema.is_some_and(|schema| schema.eq_ignore_ascii_case(b"temp"));
        let deny = |why| {
            self.denial.set(Some(why));
            sys::SQLITE_DENY
        };
        if let (sys::SQLITE_INSERT | sys::SQLITE_UPDATE | sys::SQLITE_DELETE, Some(table)) = (action, first)
            && let Some(gathered) = &mut *self.written.borrow_mut()
            && let Ok(written) = gathered
        {
            let mut _memory = Charge::default();
            if let Err(refusal) =
                _memory.set(2 * size_of::<Write>() + table.len() + second.map_or(0, <[u8]>::len))
            {
                *gathered = Err(refusal);
                return sys::SQLITE_DENY;
            }
            let name = String::from_utf8_lossy(table).to_ascii_lowercase();
            let column = second.map(|name| String::from_utf8_lossy(name).into_owned());
            written.push(Write {
                action,
                table: (if is_temp { "temp" } else { "main" }, name),
                column,
                _memory,
            });
        }
        if let (sys::SQLITE_READ, Some(table), Some(column)) = (action, first, second)
            && let Some(read) = self.read.borrow_mut().as_mut().filter(|read| read.len() < READ_COLUMNS_MAX)
        {
            read.insert((digest_of_name(table), digest_of_name(column)));
        }
        if first.is_some_and(|table| stores(action, table)) {
            self.stores.set(true);
        }
        if let (sys::SQLITE_PRAGMA | sys::SQLITE_READ, Some(name)) = (action, first)
            && INTEGRITY_CHECKS.iter().any(|check| name.eq_ignore_ascii_case(check))
        {
            self.checks_integrity.set(true);
        }
        let is = |given: Option<&[u8]>, name: &str| {
            given.is_some_and(|it| it.eq_ignore_ascii_case(name.as_bytes()))
        };
        if action == sys::SQLITE_FUNCTION && is(second, optimizers::FUNCTION)
            || action == sys::SQLITE_READ && is(first, optimizers::TABLE)
        {
            self.optimizes.set(true);
        }
        match action {
            _ if mode == Mode::Trusted => {}
            sys::SQLITE_ATTACH if mode == Mode::Vacuum && first == Some(b"") => {}
            sys::SQLITE_ATTACH if mode == Mode::Vacuum => {
                return deny("not authorized: VACUUM INTO can't reach files; export the database instead");
            }
            sys::SQLITE_ATTACH | sys::SQLITE_DETACH => {
                return deny(
                    "not authorized: ATTACH and DETACH are not supported; a stream has one database",
                );
            }
            sys::SQLITE_FUNCTION if second.is_some_and(|name| SLOW_FUNCTIONS.contains(&name)) => {
                self.matches_patterns.set(true)
            }
            sys::SQLITE_INSERT if is_temp => self.touched_temp.set(true),
            sys::SQLITE_PRAGMA if second.is_some() => {
                let name = String::from_utf8_lossy(first.unwrap_or_default());
                let value = String::from_utf8_lossy(second.unwrap_or_default());
                if let Some(why) = pragmas::refusal(&name, &value) {
                    return deny(why);
                }
                match pragmas::effect(&name) {
                    Effect::Setting(setting) if mode != Mode::Describe => self.touch(setting),
                    Effect::Allowed if is_temp && pragmas::may_write(&name, true) => {
                        self.touched_temp.set(true)
                    }
                    Effect::Allowed => {}
                    Effect::Echoed(name) => {
                        self.echo.set(Some(name));
                        return sys::SQLITE_IGNORE;
                    }
                    Effect::Setting(_) | Effect::Ignored => return sys::SQLITE_IGNORE,
                }
            }
            _ => {}
        }
        sys::SQLITE_OK
    }
}
