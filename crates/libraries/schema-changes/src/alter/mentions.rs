//! Which definitions may rest on which, going by the words in them. It keeps to a statement's memory and time.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_engine::Connection;
use tidewell_hrana::Error;
use tidewell_sql_text::tokens;
use tidewell_sqlite::{Charge, SqliteError, sys};

/// What a word takes beside its letters, in its set and in [`Mentions::spread`].
const WORD_BYTES: usize = 64;
const TOKENS_A_STEP: usize = 1024;

pub(super) type Words = BTreeSet<String>;

/// Pays for all the words that it has given out.
pub(super) struct Mentions<'a> {
    connection: &'a Connection,
    bytes: usize,
    memory: Charge,
}

/// A definition, with its name if others can refer to it.
pub(super) type Item = (Option<String>, Words);

impl<'a> Mentions<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self { connection, bytes: 0, memory: Charge::default() }
    }

    /// Every word of `sql`, without quotes and in lower case. Whatever it refers to is among them, or else `*` is: a
    /// natural join and `IN table` use columns without naming them.
    pub fn words(&mut self, sql: &str) -> Result<Words, Error> {
        let (mut words, mut follows_in) = (Words::new(), false);
        for (at, token) in tokens(sql).enumerate() {
            if at % TOKENS_A_STEP == 0 {
                self.go_on()?;
            }
            if token.is("NATURAL") || follows_in && !token.is("(") {
                words.insert("*".into());
            }
            follows_in = token.is("IN");
            if words.insert(token.name().to_ascii_lowercase()) {
                self.bytes += WORD_BYTES + token.text.len();
                self.memory.set(self.bytes).map_err(|error| self.connection.explain(error))?;
            }
        }
        Ok(words)
    }

    /// The items that `is_start`, and all that mention one of those, however indirectly.
    pub fn spread<'i>(
        &self,
        items: &'i [Item],
        is_start: impl Fn(&Item) -> bool,
    ) -> Result<Vec<&'i Item>, Error> {
        let mut users =
            BTreeMap::from_iter(items.iter().filter_map(|(name, _)| Some((name.as_ref()?, Vec::new()))));
        let mut waiting = Vec::new();
        for (at, item) in items.iter().enumerate() {
            self.go_on()?;
            item.1.iter().for_each(|word| _ = users.entry(word).and_modify(|users| users.push(at)));
            waiting.extend(is_start(item).then_some(at));
        }
        let mut reached = BTreeSet::new();
        while let Some(at) = waiting.pop() {
            if reached.insert(at) {
                self.go_on()?;
                waiting.extend(items[at].0.as_ref().and_then(|name| users.remove(name)).unwrap_or_default());
            }
        }
        Ok(reached.into_iter().map(|at| &items[at]).collect())
    }

    fn go_on(&self) -> Result<(), Error> {
        if self.connection.hooks().may_go_on() {
            return Ok(());
        }
        let message = "interrupted".into();
        Err(self.connection.explain(SqliteError {
            extended_code: sys::SQLITE_INTERRUPT,
            message,
            has_offset: false,
        }))
    }
}
