//! Splitting a script into statements, and telling their kinds apart.

use std::iter;

use tidewell_hrana::{Error, code};

use super::pragmas;
use super::tokens::{Token, Tokens, tokens};

/// Each statement's text, up to its semicolon. Empty ones are left out.
pub fn statements(script: &str) -> impl Iterator<Item = &str> {
    let mut tokens = tokens(script);
    iter::from_fn(move || {
        let (mut head, mut first) = (tokens.clone(), tokens.next()?);
        while first.is(";") {
            (head, first) = (tokens.clone(), tokens.next()?);
        }
        if memchr::memchr(b';', &script.as_bytes()[first.end()..]).is_none() {
            tokens = self::tokens("");
        }
        // A trigger's body has semicolons of its own, and none of its statements begins with END.
        let mut in_body = is_trigger(&mut head);
        let mut previous = first;
        for token in &mut tokens {
            if token.is(";") && !in_body {
                return Some(&script[first.start..token.start]);
            }
            in_body &= !(previous.is(";") && token.is("END"));
            previous = token;
        }
        Some(&script[first.start..])
    })
}

pub fn only_statement(text: &str) -> Result<&str, Error> {
    let mut statements = statements(text);
    let first = statements.next().ok_or_else(no_statement)?;
    match statements.next() {
        Some(_) => Err(Error::new(code::SQL_MANY_STATEMENTS, "the SQL text holds more than one statement")),
        None => Ok(first),
    }
}

pub fn no_statement() -> Error {
    Error::new(code::SQL_NO_STATEMENT, "the SQL text holds no statement")
}

/// Whether `text` is a `BEGIN`, deferred or immediate, and nothing else.
pub fn is_plain_begin(text: &str) -> bool {
    let mut tokens = tokens(text);
    tokens.accept("BEGIN") && {
        _ = tokens.accept("DEFERRED") || tokens.accept("IMMEDIATE");
        ends_a_begin(tokens)
    }
}

fn ends_a_begin(mut tokens: Tokens<'_>) -> bool {
    tokens.accept("TRANSACTION");
    tokens.all(|token| token.is(";"))
}

/// Due after `EXPLAIN`.
fn skip_query_plan(tokens: &mut Tokens<'_>) {
    _ = tokens.accept("QUERY") && tokens.accept("PLAN");
}

fn is_trigger(tokens: &mut Tokens<'_>) -> bool {
    if tokens.accept("EXPLAIN") {
        skip_query_plan(tokens);
    }
    tokens.accept("CREATE") && {
        _ = tokens.accept("TEMP") || tokens.accept("TEMPORARY");
        tokens.accept("TRIGGER")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// SELECT, VALUES or EXPLAIN.
    Query,
    Insert,
    UpdateOrDelete,
    Begin,
    /// BEGIN IMMEDIATE or EXCLUSIVE.
    BeginWrite,
    /// libSQL's `BEGIN [TRANSACTION] READONLY`.
    BeginReadOnly,
    /// `BEGIN CONCURRENT [TRANSACTION]`.
    BeginConcurrent,
    Commit,
    Rollback,
    /// SAVEPOINT, RELEASE or ROLLBACK TO.
    Savepoint,
    Pragma {
        may_write: bool,
    },
    Vacuum,
    /// libSQL's `ALTER TABLE t ALTER COLUMN c TO definition`.
    AlterColumn,
    Other,
}

/// Takes the tokens after a statement's first up to its verb, which may follow a `WITH` clause.
fn verb<'a>(first: Token<'a>, tokens: &mut Tokens<'a>) -> Token<'a> {
    let mut verb = first;
    if verb.is("WITH") {
        let mut depth = 0;
        for token in tokens {
            if depth == 0 && verb.is(")") && !token.is_any(&["AS", ","]) {
                return token;
            }
            depth += token.nesting();
            verb = token;
        }
    }
    verb
}

pub fn deletes_or_drops(statement: &str) -> bool {
    let mut tokens = tokens(statement);
    tokens.next().is_some_and(|first| verb(first, &mut tokens).is_any(&["DELETE", "DROP"]))
}

impl Kind {
    /// `statement` comes from [`statements`].
    pub fn of(statement: &str) -> Self {
        let mut tokens = tokens(statement);
        let Some(first) = tokens.next() else { return Self::Other };
        if first.is("EXPLAIN") {
            skip_query_plan(&mut tokens);
            // SQLite applies some PRAGMAs while preparing them, explained or not.
            return if tokens.accept("PRAGMA") { Self::Pragma { may_write: false } } else { Self::Query };
        }
        let verb = verb(first, &mut tokens);
        match () {
            () if verb.is_any(&["SELECT", "VALUES"]) => Self::Query,
            () if verb.is_any(&["INSERT", "REPLACE"]) => Self::Insert,
            () if verb.is_any(&["UPDATE", "DELETE"]) => Self::UpdateOrDelete,
            () if verb.is("BEGIN") && (tokens.accept("IMMEDIATE") || tokens.accept("EXCLUSIVE")) => {
                Self::BeginWrite
            }
            () if verb.is("BEGIN") && tokens.accept("CONCURRENT") => {
                if ends_a_begin(tokens) {
                    Self::BeginConcurrent
                } else {
                    Self::Begin
                }
            }
            () if verb.is("BEGIN") => {
                tokens.accept("TRANSACTION");
                let is_readonly = tokens.accept("READONLY") && tokens.all(|token| token.is("TRANSACTION"));
                if is_readonly { Self::BeginReadOnly } else { Self::Begin }
            }
            () if verb.is_any(&["COMMIT", "END"]) => Self::Commit,
            () if verb.is("ROLLBACK") && !tokens.any(|token| token.is("TO")) => Self::Rollback,
            () if verb.is_any(&["ROLLBACK", "SAVEPOINT", "RELEASE"]) => Self::Savepoint,
            () if verb.is("PRAGMA") => {
                let name = tokens
                    .next()
                    .and_then(|name| if tokens.accept(".") { tokens.next() } else { Some(name) });
                let has_argument = tokens.next().is_some();
                Self::Pragma {
                    may_write: name.is_some_and(|name| pragmas::may_write(&name.name(), has_argument)),
                }
            }
            () if verb.is("VACUUM") => Self::Vacuum,
            () if verb.is("ALTER") && crate::alter_column::AlterColumn::parse(statement).is_some() => {
                Self::AlterColumn
            }
            () => Self::Other,
        }
    }

    /// Whether a statement of this kind is sure to need the write lock, temporary tables aside.
    #[inline]
    pub fn needs_lock(self) -> bool {
        matches!(self, Self::Insert | Self::UpdateOrDelete | Self::BeginWrite)
    }

    /// Whether it may open a transaction.
    #[inline]
    pub fn may_begin(self) -> bool {
        matches!(
            self,
            Self::Begin | Self::BeginWrite | Self::BeginReadOnly | Self::BeginConcurrent | Self::Savepoint
        )
    }

    /// Whether a concurrent transaction may run a statement of this kind without the write lock.
    pub fn is_replayable(self) -> bool {
        !matches!(
            self,
            Self::Commit | Self::Pragma { may_write: true } | Self::Vacuum | Self::AlterColumn | Self::Other
        )
    }

    /// Whether it may change what SQLite has parsed, the planner's statistics included.
    #[inline]
    pub fn may_change_schema(self) -> bool {
        self.may_write() && !matches!(self, Self::Insert | Self::UpdateOrDelete)
    }

    /// Whether a statement of this kind could have changed a database, whatever its schema was.
    #[inline]
    pub fn may_write(self) -> bool {
        match self {
            Self::Query
            | Self::Begin
            | Self::BeginWrite
            | Self::BeginReadOnly
            | Self::BeginConcurrent
            | Self::Commit
            | Self::Rollback
            | Self::Savepoint => false,
            Self::Pragma { may_write } => may_write,
            Self::Insert | Self::UpdateOrDelete | Self::Vacuum | Self::AlterColumn | Self::Other => true,
        }
    }
}
