//! Whether a statement that is still to come may write to the main database.
//!
//! Temporary objects need no lock, and nor does a statement that finds nothing to do. SQLite's own program tells, for as
//! long as the schema will be as it is now. After a change to a temporary object there are only names to go by.
//!
//! No program shows the writes of the [`optimizers`]. Few requests or schemas name one, and only for those is SQLite asked
//! about each statement, in a second reading.

use tidewell_engine::Connection;
use tidewell_hrana::{Error, Value};
use tidewell_sql_text::optimizers::{self, Reach};
use tidewell_sql_text::{Kind, TableName, Token, Tokens, tokens};

use crate::session::replay::{is_circumstantial, names_no_table};

/// Is shown a transaction's statements in order, up to its first write.
pub(super) struct Judge<'a> {
    pub connection: &'a mut Connection,
    /// Absent in the first reading.
    optimizers: Option<Reach>,
    /// That has passed a statement which could use a view or a trigger.
    has_doubt: bool,
    /// A statement has named one.
    has_name: bool,
    /// The lock is held, or is about to be taken anyway.
    is_locking: bool,
    /// One of them may have created, altered or dropped a temporary object.
    has_new_temps: bool,
    /// Or created a trigger, which can write anywhere.
    has_new_trigger: bool,
    /// Or broken a temporary table's deferred key, so that a commit fails and leaves the transaction open.
    pub may_break_keys: bool,
}

impl<'a> Judge<'a> {
    pub fn new(connection: &'a mut Connection) -> Self {
        let is_locking = connection.file().holds_write_lock();
        Self {
            connection,
            optimizers: None,
            has_doubt: false,
            has_name: false,
            is_locking,
            has_new_temps: false,
            has_new_trigger: false,
            may_break_keys: false,
        }
    }

    /// One that must be shown the same statements again, if this one may have missed a write.
    pub fn second(mut self) -> Result<Option<Self>, Error> {
        if !self.has_doubt {
            return Ok(None);
        }
        let reach = self.look(Connection::optimizers)?;
        Ok((self.has_name || reach != Reach::None)
            .then(|| Self { optimizers: Some(reach), ..Self::new(self.connection) }))
    }

    /// Takes in a statement that may run before the next.
    pub fn pass(&mut self, kind: Kind, sql: &str) {
        self.is_locking |= kind.needs_lock() && !self.has_temps();
        self.has_name |= optimizers::are_named_in(sql);
        self.may_break_keys |= kind.may_write() && self.has_temps();
        if kind == Kind::Other && (self.has_temps() || Subject::of(kind, sql).is_some_and(|it| it.in_temp)) {
            self.has_new_temps = true;
            self.has_new_trigger |= tokens(sql).take(3).any(|word| word.is("TRIGGER"));
        }
    }

    fn has_temps(&self) -> bool {
        self.has_new_temps || self.connection.hooks().policy.touched_temp.get()
    }

    pub fn may_write(&mut self, kind: Kind, sql: &str) -> Result<bool, Error> {
        Ok(self.may_write_openly(kind, sql)? || self.may_optimize(kind, sql)?)
    }

    fn may_optimize(&mut self, kind: Kind, sql: &str) -> Result<bool, Error> {
        if !matches!(kind, Kind::Query | Kind::Insert | Kind::UpdateOrDelete | Kind::Other)
            || names_no_table(sql)
        {
            return Ok(false);
        }
        if self.is_locking {
            return Ok(true);
        }
        self.has_doubt = true;
        match self.optimizers {
            None => Ok(false),
            Some(reach) if self.has_new_temps => {
                Ok(reach != Reach::None || self.has_name || optimizers::are_named_in(sql))
            }
            Some(reach) => match self.look(|it| optimizes(it, sql, reach)) {
                Err(error) if !is_circumstantial(&error) => Ok(false),
                found => found,
            },
        }
    }

    fn may_write_openly(&mut self, kind: Kind, sql: &str) -> Result<bool, Error> {
        let is_known = |verb: Token| verb.is_any(&["CREATE", "DROP", "ALTER", "ANALYZE", "REINDEX"]);
        let may_do_nothing = match kind {
            Kind::Insert | Kind::UpdateOrDelete => false,
            Kind::Other if tokens(sql).next().is_some_and(is_known) => {
                tokens(sql).take(4).any(|word| word.is("IF"))
            }
            _ => return Ok(kind != Kind::Other && kind.may_write()),
        };
        // A lock that is held already needs no more reason than that.
        if self.connection.file().holds_write_lock() {
            return Ok(true);
        }
        match Subject::of(kind, sql) {
            Some(Subject { in_temp: true, is_new: true, .. }) => Ok(false),
            Some(Subject { in_temp, is_new: false, name }) if self.has_new_temps => {
                let find = "SELECT 1 FROM temp.sqlite_schema WHERE type = 'trigger'
                    UNION ALL SELECT 1 FROM main.sqlite_schema WHERE name = ? COLLATE NOCASE LIMIT 1";
                let name = if in_temp { Value::Null } else { name.as_str().into() };
                Ok(self.has_new_trigger || self.look(|it| Ok(!it.run_own(find, &[name])?.is_empty()))?)
            }
            _ if !may_do_nothing && !self.has_temps() => Ok(true),
            _ => match self.look(|connection| begins_to_write(connection, sql)) {
                // It will fail so again, unless it lacks a temporary table that is still to come.
                Err(error) if !is_circumstantial(&error) => Ok(self.has_new_temps),
                found => found,
            },
        }
    }

    /// Asks about the schema. The transaction keeps the snapshot, since the answer is good for no other.
    fn look<T>(&mut self, ask: impl FnOnce(&mut Connection) -> Result<T, Error>) -> Result<T, Error> {
        self.connection.begin_statement()?;
        let found = ask(self.connection);
        self.connection.file().bind();
        self.connection.end_statement();
        found
    }
}

fn begins_to_write(connection: &Connection, sql: &str) -> Result<bool, Error> {
    connection.has_instruction(sql, |name, operands| (name, operands) == ("Transaction", [0, 1]))
}

fn optimizes(connection: &Connection, sql: &str, reach: Reach) -> Result<bool, Error> {
    let optimizes = &connection.hooks().policy.optimizes;
    optimizes.set(false);
    let is_explain = connection.examine(sql)?.1.is_explain();
    let reads_an_index = || connection.has_instruction(sql, |name, _| name == "VOpen");
    Ok(!is_explain && (optimizes.get() || reach == Reach::Hidden && reads_an_index()?))
}

/// What a statement changes. For an index or a trigger that doesn't say that it is temporary, that is its table.
struct Subject {
    name: String,
    /// The statement says so.
    in_temp: bool,
    /// The statement creates it.
    is_new: bool,
}

impl Subject {
    fn of(kind: Kind, sql: &str) -> Option<Self> {
        let mut words = tokens(sql);
        if kind != Kind::Other {
            words.find(|word| word.is_any(&["INTO", "UPDATE", "DELETE"]))?;
            _ = words.accept("FROM") || words.accept("OR") && words.next().is_some();
            return Self::named(&mut words, false);
        }
        let is_new = words.accept("CREATE");
        let says_temp = is_new && (words.accept("TEMP") || words.accept("TEMPORARY"));
        let object = words.find(|word| word.is_any(&["TABLE", "VIEW", "INDEX", "TRIGGER"]))?;
        _ = words.accept("IF") && words.any(|word| word.is("EXISTS"));
        let mut subject = Self::named(&mut words, is_new)?;
        subject.in_temp |= says_temp;
        if is_new && !subject.in_temp && object.is_any(&["INDEX", "TRIGGER"]) {
            words.find(|word| word.is("ON"))?;
            return Self::named(&mut words, false);
        }
        Some(subject)
    }

    fn named(words: &mut Tokens<'_>, is_new: bool) -> Option<Self> {
        let TableName { schema, name } = TableName::parse(words)?;
        Some(Self { name, in_temp: schema.is_some_and(|it| it.eq_ignore_ascii_case("temp")), is_new })
    }
}
