//! Refuses the two forms by which Python's `libsql`, and SQLAlchemy on it, would store what their program never meant.
//!
//! The driver writes its JSON in one way, and a string can't hold these quotes unescaped, so nothing else is parsed.

use memchr::memmem;
use serde::de::DeserializeOwned;
use tidewell_hrana::{Error, code};
use tidewell_sql_text::tokens;

const DESCRIBED: &[u8] = br#"{"type":"describe","sql":"#;
const FLOAT: &[u8] = br#"{"type":"float","value":"#;
/// The driver sends `BEGIN` only before a text that starts with one of these.
const KNOWN_WRITES: [&str; 3] = ["INSERT", "UPDATE", "DELETE"];

/// `is_in_transaction` is asked only if it matters.
pub fn check(body: &[u8], is_in_transaction: impl FnOnce() -> bool) -> Result<(), Error> {
    let refuse = |message| Err(Error::new(code::SQL_INPUT_ERROR, message));
    // The driver has each text described as it was written, just after any `BEGIN` of its own.
    if values_after::<String>(DESCRIBED, body).any(|sql| is_unnoticed_write(&sql)) && !is_in_transaction() {
        return refuse(
            "this client sends no BEGIN before a write that starts with REPLACE, WITH or a comment, so the write would \
            commit at once. Execute BEGIN first and commit afterwards, or use Tidewell's driver, the package `tidewell`",
        );
    }
    if values_after::<f64>(FLOAT, body).any(|float| (2f64.powi(53)..=2f64.powi(63)).contains(&float.abs())) {
        return refuse(
            "this client sends a large integer as a float, which loses digits from 2^53 up. Pass the number as text, \
            as in CAST(? AS INTEGER) or CAST(? AS REAL), or use Tidewell's driver, the package `tidewell`",
        );
    }
    Ok(())
}

fn values_after<'a, T: DeserializeOwned>(key: &'a [u8], json: &'a [u8]) -> impl Iterator<Item = T> {
    memmem::find_iter(json, key).filter_map(|at| {
        T::deserialize(&mut serde_json::Deserializer::from_slice(&json[at + key.len()..])).ok()
    })
}

fn is_unnoticed_write(sql: &str) -> bool {
    let start = sql.trim_start().get(..6).unwrap_or_default();
    if KNOWN_WRITES.iter().any(|verb| start.eq_ignore_ascii_case(verb)) {
        return false;
    }
    let mut rest = tokens(sql).skip_while(|token| token.is(";"));
    let Some(first) = rest.next() else { return false };
    if !first.is("WITH") {
        return first.is("REPLACE") || first.is_any(&KNOWN_WRITES);
    }
    // These words are reserved, except as a parameter's name.
    let mut before = first;
    rest.any(|token| {
        let is_name = std::mem::replace(&mut before, token).is_any(&[":", "@", "#"]);
        !is_name && token.is_any(&["INTO", "UPDATE", "DELETE"])
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe(sql: &str) -> Vec<u8> {
        [DESCRIBED, &serde_json::to_vec(sql).unwrap(), b"}"].concat()
    }

    #[test]
    fn a_write_that_the_driver_takes_for_none_needs_a_transaction() {
        for sql in [
            "replace INTO t VALUES (1)",
            "WITH c AS (SELECT 1) INSERT INTO t SELECT * FROM c",
            "WITH c AS (SELECT 1) DELETE FROM t",
            "-- why\nUPDATE t SET a = 1",
            "/* why */ DELETE FROM t",
            "; DELETE FROM t",
        ] {
            assert!(check(&describe(sql), || false).is_err_and(|it| it.message.contains("BEGIN")), "{sql}");
            assert_eq!(check(&describe(sql), || true), Ok(()), "{sql}");
        }
        for sql in [
            "\n insert INTO t VALUES (1)",
            "WITH c AS (SELECT replace(a, 'DELETE', :update) FROM t) SELECT * FROM c",
            "/* why */ SELECT 1",
            "/* why */ CREATE TRIGGER a AFTER DELETE ON t BEGIN DELETE FROM u; END",
            r#"SELECT '{"type":"float","value":1e16}'"#,
        ] {
            assert_eq!(check(&describe(sql), || false), Ok(()), "{sql}");
        }
    }

    #[test]
    fn a_float_that_may_have_been_an_integer_is_refused() {
        let is_refused = |number: &str| check(&[FLOAT, number.as_bytes(), b"}"].concat(), || true).is_err();
        assert_eq!(["9007199254740992.0", "-1e16", "9.223372036854776e18"].map(is_refused), [true; 3]);
        assert_eq!(["9007199254740991.0", "1.5", "1e19", "null"].map(is_refused), [false; 4]);
    }
}
