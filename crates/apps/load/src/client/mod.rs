//! Clients, and the statements and results that they share.

pub mod admin;
pub mod hrana;
pub mod http;
pub mod interface;
pub mod orm;
pub mod postgres;

use std::borrow::Cow;

use anyhow::{Result, bail};

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Value {
    Null,
    Integer(i64),
    Text(String),
    Blob(Vec<u8>),
}

impl From<u64> for Value {
    fn from(number: u64) -> Self {
        Self::Integer(number as i64)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

/// One statement. Its parameters are written `?1`, `?2`, ...
#[derive(Clone)]
pub struct Statement {
    pub sql: Cow<'static, str>,
    pub args: Vec<Value>,
}

impl Statement {
    pub fn new(sql: impl Into<Cow<'static, str>>, args: impl Into<Vec<Value>>) -> Self {
        Self { sql: sql.into(), args: args.into() }
    }
}

#[derive(Default)]
pub struct Outcome {
    pub rows: Vec<Vec<Value>>,
    pub changed: u64,
}

/// The answer to one transaction.
#[derive(Default)]
pub struct Answer {
    /// One for each statement.
    pub outcomes: Vec<Outcome>,
    pub position: u64,
    /// Earlier attempts that may have committed too.
    pub unknown_attempts: u64,
    /// Earlier attempts that conflicted with other transactions.
    pub conflicts: u64,
}

impl Answer {
    pub fn expect_rows(&self, statement: usize, expected: &[Vec<Value>]) -> Result<()> {
        let rows = &self.outcomes[statement].rows;
        if rows != expected {
            bail!(
                "wrong answer: got {:.120}, expected {:.120}",
                format!("{rows:?}"),
                format!("{expected:?}")
            );
        }
        Ok(())
    }

    pub fn expect_changed(&self, statement: usize, expected: u64) -> Result<()> {
        match self.outcomes[statement].changed {
            changed if changed == expected => Ok(()),
            changed => bail!("wrong answer: {changed} rows changed, expected {expected}"),
        }
    }

    /// The single integer that a statement selected.
    pub fn number(&self, statement: usize) -> Result<u64> {
        match self.outcomes[statement].rows.concat().as_slice() {
            [Value::Integer(number)] => Ok(*number as u64),
            other => bail!("wrong answer: got {other:?}, expected one integer"),
        }
    }
}

/// How a transaction that is sent a statement at a time begins.
#[derive(Clone, Copy)]
pub struct Opening {
    pub sql: &'static str,
    /// It shares the first statement's round trip.
    pub is_joined: bool,
}

impl Opening {
    /// The statements of each round trip before the `COMMIT`.
    fn round_trips<'a>(self, statements: &'a [Statement]) -> impl Iterator<Item = Cow<'a, [Statement]>> {
        let (joined, rest) = statements.split_at(self.is_joined.into());
        let first = [&[Statement::new(self.sql, [])], joined].concat();
        [first.into()].into_iter().chain(rest.chunks(1).map(Cow::from))
    }
}

/// One client's way to one database.
pub trait Session: Send + 'static {
    /// Runs the statements as one transaction, in one round trip.
    fn run(&mut self, statements: &[Statement]) -> impl Future<Output = Result<Answer>> + Send;

    /// Runs them as one transaction, with a round trip for each, and for BEGIN and COMMIT. After a
    /// conflict it tries again.
    fn run_stepwise(&mut self, statements: &[Statement]) -> impl Future<Output = Result<Answer>> + Send;
}
