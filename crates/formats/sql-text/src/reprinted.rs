//! What libSQL's driver changes in a text, which it parses and prints again before it sends it.
//!
//! Where it first sends the original to be described, that is refused. Otherwise only the result can give it away.

use std::iter;

use tidewell_hrana::{Error, code};

use super::tokens::{Token, Tokens, tokens};
use crate::kind::statements;

const AFTER_LIMIT: [&str; 4] = [")", ";", "ON", "RETURNING"];

pub fn check_reprinting(text: &str) -> Result<(), Error> {
    if statements(text).nth(1).is_some() {
        let message = "the SQL text holds more than one statement, and this client would run only the first. Send \
            them one by one, or as a script";
        return Err(Error::new(code::SQL_MANY_STATEMENTS, message));
    }
    if has_words(text, &["IS", "NOT", "DISTINCT", "FROM", "NOT"]) {
        let message =
            "this client would send `IS NOT DISTINCT FROM NOT x` as `IS NOT x`. Put `NOT x` in brackets";
        return Err(Error::new(code::SQL_INPUT_ERROR, message));
    }
    refuse_in_limit(text, |token, _| token.is(","))
}

/// `LIMIT skip, -1` arrives with a negative offset, which skips nothing, and which no program has a reason to write.
pub fn check_reprinted(text: &str) -> Result<(), Error> {
    refuse_in_limit(text, |token, mut rest| {
        token.is("OFFSET")
            && rest.accept("-")
            && rest.next().is_some_and(|number| number.name().parse::<u64>().is_ok())
            && rest.next().is_none_or(|next| next.is_any(&AFTER_LIMIT))
    })
}

fn has_words(sql: &str, words: &[&str]) -> bool {
    let mut rest = tokens(sql);
    let mut suffixes = iter::from_fn(|| Some(rest.clone()).filter(|_| rest.next().is_some()));
    suffixes.any(|mut suffix| words.iter().all(|word| suffix.accept(word)))
}

/// `is_swapped` is given each token of a `LIMIT` clause, with those that follow it.
fn refuse_in_limit(sql: &str, is_swapped: impl Fn(Token<'_>, Tokens<'_>) -> bool) -> Result<(), Error> {
    // The depth of each `LIMIT` whose clause hasn't ended.
    let (mut limits, mut depth, mut tokens) = (Vec::new(), 0, tokens(sql));
    while let Some(token) = tokens.next() {
        let is_in_limit = limits.last() == Some(&depth);
        if token.is_any(&[":", "@", "#"]) {
            // A parameter's name may be a keyword.
            tokens.next();
        } else if token.is("LIMIT") && !is_in_limit {
            limits.push(depth);
        } else if is_in_limit && is_swapped(token, tokens.clone()) {
            let message = "this client would swap the two numbers of `LIMIT skip, count`. Write `LIMIT count OFFSET skip`";
            return Err(Error::new(code::SQL_INPUT_ERROR, message));
        } else if is_in_limit && token.is_any(&AFTER_LIMIT) {
            limits.pop();
        }
        depth += token.nesting();
    }
    Ok(())
}
