//! What libSQL's driver changes in a text, which it parses and prints again before it sends it.
//!
//! It first sends the original to be described, and that is the one chance to refuse it.

use tidewell_hrana::{Error, code};

use super::{statements, tokens};

pub fn check_reprinting(text: &str) -> Result<(), Error> {
    if statements(text).nth(1).is_some() {
        let message = "the SQL text holds more than one statement, and this client would run only the first. Send \
            them one by one, or as a script";
        return Err(Error::new(code::SQL_MANY_STATEMENTS, message));
    }
    if has_limit_with_comma(text) {
        let message =
            "this client would swap the two numbers of `LIMIT skip, count`. Write `LIMIT count OFFSET skip`";
        return Err(Error::new(code::SQL_INPUT_ERROR, message));
    }
    Ok(())
}

fn has_limit_with_comma(sql: &str) -> bool {
    // The depth of each `LIMIT` whose clause hasn't ended.
    let (mut limits, mut depth, mut tokens) = (Vec::new(), 0, tokens(sql));
    while let Some(token) = tokens.next() {
        let is_in_limit = limits.last() == Some(&depth);
        if token.is_any(&[":", "@", "#"]) {
            // A parameter's name may be a keyword.
            tokens.next();
        } else if token.is("LIMIT") && !is_in_limit {
            limits.push(depth);
        } else if is_in_limit && token.is(",") {
            return true;
        } else if is_in_limit && token.is_any(&[")", ";", "ON", "RETURNING"]) {
            limits.pop();
        }
        depth += token.nesting();
    }
    false
}
