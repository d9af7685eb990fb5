//! Keeps a setting or a temporary object from ending unused with its stream, which many clients close after each statement.
//!
//! Such an object is refused, and so is a PRAGMA if later statements would silently do something else without it.
//! But `drizzle-kit push`
//! turns foreign keys off in just that way. So that one succeeds, and its token is *noted*: no key's action changes a row
//! under that token, except on a stream that has itself turned keys on.
//!
//! A lone `foreign_keys = ON` ends no note, since it may be another program's. Only a tool's whole sequence takes back
//! the note that it made. Any other lasts until [`CURE`]. See journal/decisions/sql/requests-for-protection.md.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CStr;

use parking_lot::Mutex;
use tidewell_budget::fiber;
use tidewell_engine::{Access, Connection};
use tidewell_hrana::{Condition, Dialect, Error, Step, StreamRequest, code};
use tidewell_schema_changes::rebuild;
use tidewell_sql_text::pragmas::{self, Assignment};
use tidewell_sql_text::{self as sql, Kind, TableChange, Work, tokens};

use super::Database;
use super::hiding::{self, Left};
use super::request::Request;

/// The settings that change what statements store or answer, and that outlast a transaction in SQLite.
const REFUSED: [&str; 9] = [
    "case_sensitive_like",
    "count_changes",
    "full_column_names",
    "ignore_check_constraints",
    "legacy_alter_table",
    "query_only",
    "recursive_triggers",
    "reverse_unordered_selects",
    "short_column_names",
];

/// The PRAGMA that ends its token's note, or with the value `everyone` those of all tokens.
const CURE: &str = "tidewell_allow_cascades";

const ACTION_REFUSED: &CStr =
    c"this statement would run a foreign key's action, such as a cascade. Its token has sent PRAGMA foreign_keys = OFF, \
    which had no effect, since its client closed the stream right after it. Send PRAGMA foreign_keys = OFF or PRAGMA \
    foreign_keys = ON in one script with the statement. If no program with this token counts on keys being off, send \
    PRAGMA tidewell_allow_cascades once";

/// The notes that a tool's sequence could still take back, by client. They are forgotten with the awake database.
#[derive(Default)]
pub(crate) struct Notes {
    pushes: Mutex<BTreeMap<u64, Push>>,
    /// Held while a note changes, so that no `OFF` relies on one that is about to end.
    turn: tokio::sync::Mutex<()>,
}

/// How far a client has got since the `OFF` that made its note.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Push {
    Begun,
    /// It has rebuilt a table, and its only changes of schema since then are new indexes.
    Rebuilt,
}

#[derive(Clone, Copy)]
enum Wish {
    Off,
    On,
    Cure,
    CureAll,
}

impl Wish {
    async fn grant(self, database: &Database) -> Result<(), Error> {
        let (Notes { pushes, turn }, storage) = (database.notes(), database.storage());
        let (_turn, client) = (turn.lock().await, storage.client());
        let push = pushes.lock().remove(&client);
        match self {
            Self::Off if !storage.client_has_keys_off() => {
                storage.note_keys_off(true).await?;
                pushes.lock().insert(client, Push::Begun);
                Ok(())
            }
            Self::On if push == Some(Push::Rebuilt) => storage.note_keys_off(false).await,
            Self::On => {
                pushes.lock().extend(push.map(|push| (client, push)));
                Ok(())
            }
            Self::Off => Ok(()),
            Self::Cure => storage.note_keys_off(false).await,
            Self::CureAll => storage.end_all_notes().await.map(|()| pushes.lock().clear()),
        }
    }
}

/// Due after a statement that may have changed the schema has succeeded.
pub(super) fn follow_schema(database: &Database, sql: &str) {
    let has_rebuilt = TableChange::parse(sql).is_some_and(|change| rebuild::has_ended(database, &change));
    let mut words = tokens(sql).filter(|word| !word.is("UNIQUE"));
    let is_index = ["CREATE", "INDEX"].iter().all(|wanted| words.next().is_some_and(|word| word.is(wanted)));
    let mut pushes = database.notes().pushes.lock();
    if !is_index
        && !pushes.is_empty()
        && let Some(push) = pushes.get_mut(&database.storage().client())
    {
        *push = if has_rebuilt { Push::Rebuilt } else { Push::Begun };
    }
}

/// Due before a write is prepared.
pub(super) fn guard(connection: &mut Connection, refuses_actions: bool) {
    if connection.handle().refuse_actions(refuses_actions.then_some(ACTION_REFUSED)) {
        connection.forget_programs();
    }
}

/// SQLite reports the guard's refusal as a failed constraint, which a program might take for its own.
pub(super) fn explain(error: Error) -> Error {
    match error.message.as_bytes() == ACTION_REFUSED.to_bytes() {
        true => Error::new(code::SQL_INPUT_ERROR, error.message),
        false => error,
    }
}

/// They stand among the settings' names. Only a write can use a trigger.
const TEMPORARY_TABLE: &str = "table or view";
const TEMPORARY_TRIGGER: &str = "trigger";

/// Which of those a statement creates.
fn temporary_object(sql: &str) -> Option<&'static str> {
    if hiding::created(sql).is_some() {
        return Some(TEMPORARY_TABLE);
    }
    let mut words = tokens(sql);
    words.accept("CREATE").then_some(())?;
    let is_declared = words.accept("TEMP") || words.accept("TEMPORARY");
    words.accept("TRIGGER").then_some(())?;
    let first = words.find(|word| !word.is_any(&["IF", "NOT", "EXISTS"]))?;
    (is_declared || first.name().eq_ignore_ascii_case("temp") && words.accept("."))
        .then_some(TEMPORARY_TRIGGER)
}

/// The settings that some statements assign, and then run nothing that they could bear on.
#[derive(Default)]
pub(super) struct Unused {
    names: BTreeSet<String>,
    assigned: BTreeSet<String>,
    pub left: Left,
}

impl Unused {
    fn follow(&mut self, script: &str) {
        for sql in sql::statements(script) {
            let kind = Kind::of(sql);
            // It exists already, so this creates nothing.
            if kind == Kind::Other && hiding::created(sql).is_some_and(|name| self.left.has(&name)) {
                continue;
            }
            self.left.follow(sql, kind);
            match (Assignment::parse(sql), kind) {
                (Some(Assignment { name, .. }), _) if pragmas::default(&name).is_some() => {
                    // A script that sets one twice is putting it back. But keys start on.
                    let is_first = self.assigned.insert(name.clone()) || name == "foreign_keys";
                    self.names.remove(&name);
                    self.names.extend((is_first && is_forgettable(sql)).then_some(name));
                }
                // Its argument may be a table, as that of `table_info` is.
                (Some(_), _) => _ = self.names.remove(TEMPORARY_TABLE),
                (_, Kind::Commit | Kind::Rollback) => {}
                (_, Kind::Other) if let Some(object) = temporary_object(sql) => {
                    self.names.insert(object.into());
                }
                (_, Kind::Insert | Kind::UpdateOrDelete | Kind::AlterColumn | Kind::Other) => {
                    self.names.clear()
                }
                _ => self.names.retain(|name| name == "foreign_keys" || name == TEMPORARY_TRIGGER),
            }
        }
    }
}

/// Whether a script would leave a setting unused, or a temporary table behind, that could do harm if its stream closes at once.
pub fn ends_in_forgettable(script: &str) -> bool {
    let mut unused = Unused::default();
    unused.follow(script);
    !unused.names.is_empty() || !unused.left.is_empty()
}

fn is_forgettable(text: &str) -> bool {
    Assignment::parse(text).is_some_and(|it| match &*it.name {
        "foreign_keys" => !it.is_on(),
        name => REFUSED.contains(&name) && pragmas::default(name) != Some(it.is_on().into()),
    })
}

impl Request<'_> {
    /// Due before each statement.
    pub(super) fn check_setting(&mut self, text: &str) -> Result<(), Error> {
        let mut words = tokens(text);
        let Some(verb) = words.find(|word| !word.is(";")) else { return Ok(()) };
        // A client may end with either, and not expect it to fail.
        let reaches_no_table = || {
            verb.is("ROLLBACK")
                || Assignment::parse(text).is_some_and(|it| pragmas::default(&it.name).is_some())
        };
        if let Some(error) = self.hiding.as_deref().filter(|_| !reaches_no_table()) {
            return Err(error.clone());
        }
        if verb.is("CREATE") || verb.is("ALTER") {
            let sql = &text[verb.start..];
            return self.check_hiding(sql).and_then(|()| self.check_temporary_object(sql));
        }
        if verb.is("PRAGMA") && words.accept(CURE) {
            return self.grant(if words.any(|word| word.name().eq_ignore_ascii_case("everyone")) {
                Wish::CureAll
            } else {
                Wish::Cure
            });
        }
        let Some(assignment) = Assignment::parse(text) else { return Ok(()) };
        let name = &assignment.name;
        let is_lost = is_forgettable(text) && self.is_left_unused(name)?;
        if name == "foreign_keys" {
            self.stream.state.wants_keys = assignment.is_on();
            match self.stream.has_live_transaction() {
                false if is_lost => self.grant(Wish::Off)?,
                false
                    if assignment.is_on()
                        && self.stream.database.storage().client_has_keys_off()
                        && self.is_lone() =>
                {
                    self.grant(Wish::On)?
                }
                _ => {}
            }
        } else if is_lost {
            let other_way = if name == "query_only" { ", or use a read-only token" } else { "" };
            let message = format!(
                "PRAGMA {name} would have no effect, since its client closes the stream right after it. Send it in \
                 one script or batch with the statements that need it{other_way}"
            );
            return Err(Error::new(code::SQL_INPUT_ERROR, message));
        }
        Ok(())
    }

    fn check_temporary_object(&mut self, text: &str) -> Result<(), Error> {
        match temporary_object(text) {
            Some(object) if self.is_left_unused(object)? => {
                let message = format!(
                    "this temporary {object} would be gone at once, since its client closes the stream right after it. \
                    Create it in one transaction, script or batch with the statements that need it"
                );
                Err(Error::new(code::SQL_INPUT_ERROR, message))
            }
            _ => Ok(()),
        }
    }

    /// Whether it has one statement, in a script or not.
    fn is_lone(&self) -> bool {
        self.stream.is_single
            || (self.index, self.step) == (0, 0)
                && matches!(&self.work.texts(&self.stream.state.stored_sql)[..], [text] if sql::only_statement(text.sql()).is_ok())
    }

    fn grant(&self, wish: Wish) -> Result<(), Error> {
        if self.access == Access::ReadOnly {
            return Ok(());
        }
        fiber::block_on(wish.grant(&self.stream.database))?
    }

    /// On a WebSocket, `@libsql/client` closes the stream of a `batch` only after the answer, but it always does.
    fn closes_its_stream(&self) -> bool {
        let rolls_back_a_failure = |step: &Step| {
            matches!(step.condition, Some(Condition::Not { .. }))
                && step.stmt.sql.as_deref() == Some("ROLLBACK")
        };
        match self.work {
            Work::Pipeline([.., StreamRequest::Close]) => true,
            Work::Pipeline([StreamRequest::Batch { batch }]) => {
                self.stream.manner.dialect == Dialect::Blind && batch.steps.iter().any(rolls_back_a_failure)
            }
            _ => false,
        }
    }

    /// Whether the request leaves it [unused](Unused), and closes.
    fn is_left_unused(&mut self, setting: &str) -> Result<bool, Error> {
        Ok(self.unused()?.is_some_and(|unused| unused.names.contains(setting)))
    }

    /// `None` if its stream stays open.
    pub(super) fn unused(&mut self) -> Result<Option<&Unused>, Error> {
        if self.unused.is_none() && self.closes_its_stream() {
            let mut unused = Box::<Unused>::default();
            for text in self.work.texts(&self.stream.state.stored_sql) {
                fiber::share_thread()?;
                unused.follow(text.sql());
            }
            self.unused = Some(unused);
        }
        Ok(self.unused.as_deref())
    }
}
