//! What a statement or a script means to the transaction that it is sent in.

use tidewell_hrana::Verb;

use crate::kind::{Kind, only_statement, statements};
use crate::tokens::tokens;

/// What a text of one statement means to a transaction. Any other text counts as a write.
pub fn verb(text: &str) -> Verb {
    match only_statement(text).map(Kind::of) {
        Ok(Kind::Query | Kind::Pragma { may_write: false }) => Verb::Read,
        Ok(Kind::Commit) => Verb::Commit,
        Ok(Kind::Rollback) => Verb::Rollback,
        Ok(Kind::Savepoint) if tokens(text).accept("SAVEPOINT") => Verb::Savepoint,
        Ok(kind) if kind != Kind::Savepoint && kind.may_begin() => Verb::Begin,
        _ => Verb::Write,
    }
}

/// The same for a script that has failed, or never ran.
pub fn script_verb(script: &str) -> Verb {
    let mut verbs = statements(script).map(verb);
    match (verbs.next(), verbs.next()) {
        (Some(only), None) => only,
        (Some(Verb::Begin), _) => Verb::Begin,
        _ => Verb::Write,
    }
}

/// Whether any statement of a script could begin a transaction.
pub fn may_begin(script: &str) -> bool {
    statements(script).any(|sql| Kind::of(sql).may_begin())
}

/// Whether a text is `BEGIN IMMEDIATE` or `BEGIN EXCLUSIVE`, and nothing else.
pub fn begins_with_lock(text: &str) -> bool {
    only_statement(text).is_ok_and(|sql| Kind::of(sql) == Kind::BeginWrite)
}

/// Whether any statement of a script could commit the transaction that it is sent in.
pub fn may_commit(script: &str) -> bool {
    statements(script).any(|sql| Kind::of(sql) == Kind::Commit || tokens(sql).accept("RELEASE"))
}
