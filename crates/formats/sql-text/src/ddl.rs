//! The few statements whose names the engine must know. SQLite has accepted their syntax already.

use super::tokens::{Tokens, tokens};

/// A schema, and a name in lower case.
pub type Table = (&'static str, String);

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

    /// Skips the words of a condition, if they come first.
    pub fn after(condition: &[&str], mut tokens: Tokens<'_>) -> Option<Self> {
        let mut ahead = tokens.clone();
        let has_condition = condition.iter().all(|word| ahead.accept(word));
        Self::parse(if has_condition { &mut ahead } else { &mut tokens })
    }
}

pub enum TableChange {
    /// Of a table or a view.
    Create(TableName),
    Drop(TableName),
    Rename(TableName, String),
}

impl TableChange {
    pub fn parse(statement: &str) -> Option<Self> {
        let mut tokens = tokens(statement);
        let verb = tokens.find(|token| !token.is(";"))?;
        if verb.is("CREATE") {
            tokens.accept("VIRTUAL");
            (tokens.accept("TABLE") || tokens.accept("VIEW")).then_some(())?;
            return TableName::after(&["IF", "NOT", "EXISTS"], tokens).map(Self::Create);
        }
        tokens.accept("TABLE").then_some(())?;
        if verb.is("DROP") {
            return TableName::after(&["IF", "EXISTS"], tokens).map(Self::Drop);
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
