//! The few statements whose names the engine must know. SQLite has accepted their syntax already.

use super::tokens::{Tokens, tokens};

pub struct TableName {
    pub schema: Option<String>,
    pub name: String,
}

impl TableName {
    pub fn parse(tokens: &mut Tokens<'_>) -> Option<Self> {
        let first = tokens.next()?.name();
        Some(match tokens.accept(".") {
            true => Self { schema: Some(first), name: tokens.next()?.name() },
            false => Self { schema: None, name: first },
        })
    }
}

pub enum TableChange {
    Drop(TableName),
    Rename(TableName, String),
}

impl TableChange {
    pub fn parse(statement: &str) -> Option<Self> {
        let mut tokens = tokens(statement);
        let verb = tokens.find(|token| !token.is(";"))?;
        tokens.accept("TABLE").then_some(())?;
        if verb.is("DROP") {
            let mut ahead = tokens.clone();
            let has_condition = ahead.accept("IF") && ahead.accept("EXISTS");
            return TableName::parse(if has_condition { &mut ahead } else { &mut tokens }).map(Self::Drop);
        }
        let table = TableName::parse(&mut tokens)?;
        (verb.is("ALTER") && tokens.accept("RENAME") && tokens.accept("TO")).then_some(())?;
        Some(Self::Rename(table, tokens.next()?.name()))
    }
}

pub enum SavepointStep {
    Begin(String),
    Release(String),
    RollBackTo(String),
}

impl SavepointStep {
    pub fn parse(statement: &str) -> Option<Self> {
        let mut tokens = tokens(statement).filter(|token| !token.is(";"));
        let (verb, name) = (tokens.next()?, tokens.last()?.name());
        Some(match () {
            () if verb.is("SAVEPOINT") => Self::Begin(name),
            () if verb.is("RELEASE") => Self::Release(name),
            () => Self::RollBackTo(name),
        })
    }
}

/// Whether a PRAGMA gives `foreign_keys` a value.
pub fn sets_foreign_keys(pragma: &str) -> bool {
    let mut tokens = tokens(pragma);
    tokens.any(|token| token.name().eq_ignore_ascii_case("foreign_keys"))
        && tokens.next().is_some_and(|token| token.is_any(&["=", "("]))
}
