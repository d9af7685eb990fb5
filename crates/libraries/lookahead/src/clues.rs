//! The values that a request will probably look up, as clues for the page server's signposts.
//!
//! They are needed before the schema is known, so they are guessed from the statements alone. A survey hashes an
//! index's keys in the same way.

use tidewell_core::{Clue, mix};
use tidewell_hrana::{Stmt, Value};
use tidewell_sql_text::{Token, tokens};
use tidewell_sqlite_file::KeyPart;

const STATEMENTS_MAX: usize = 8;
const SQL_BYTES_MAX: usize = 4096;
/// A longer value is taken for content and not a key.
const KEY_BYTES_MAX: usize = 256;
pub const KEY_COLUMNS_MAX: usize = 3;

/// Text is hashed without its case, which serves `NOCASE` indexes too.
fn hash(part: KeyPart<'_>) -> Option<u64> {
    let (bytes, fold) = match part {
        KeyPart::Integer(number) => return Some(mix(number as u64 ^ 0x9e37_79b9_7f4a_7c15)),
        KeyPart::Text(bytes) => (bytes, 0x20),
        KeyPart::Blob(bytes) => (bytes, 0),
    };
    let word = |chunk: &[u8]| chunk.iter().fold(0, |word, byte| word << 8 | u64::from(byte | fold));
    (bytes.len() <= KEY_BYTES_MAX)
        .then(|| bytes.chunks(8).fold(bytes.len() as u64, |hash, chunk| mix(hash ^ word(chunk))))
}

/// The clue for a key, whatever the order of its columns. Stored signposts depend on it.
pub fn clue(key: &[KeyPart]) -> Option<Clue> {
    let class = match key {
        [KeyPart::Integer(_)] => 0,
        [_] => 1,
        _ if (2..=KEY_COLUMNS_MAX).contains(&key.len()) => 2,
        _ => return None,
    };
    let sum = key.iter().try_fold(0u64, |sum, part| Some(sum.wrapping_add(hash(*part)?)))?;
    Some(Clue::new(sum, class))
}

fn literal(token: Token<'_>) -> Option<KeyPart<'_>> {
    match token.text.strip_prefix('\'') {
        Some(quoted) => Some(KeyPart::Text(quoted.strip_suffix('\'')?.as_bytes())),
        None => token.text.parse().ok().map(KeyPart::Integer),
    }
}

fn argument(value: &Value) -> Option<KeyPart<'_>> {
    match value {
        Value::Integer(number) => Some(KeyPart::Integer(*number)),
        Value::Text(text) => Some(KeyPart::Text(text.as_bytes())),
        Value::Blob(bytes) => Some(KeyPart::Blob(bytes)),
        Value::Null | Value::Float(_) => None,
    }
}

/// The values that follow an `=` in a statement's conditions.
fn sought(stmt: &Stmt) -> Option<Vec<KeyPart<'_>>> {
    let all: Vec<_> = tokens(stmt.sql.as_deref().filter(|sql| sql.len() <= SQL_BYTES_MAX)?).collect();
    let conditions = all.iter().position(|token| token.is("where"))?;
    let (mut sought, mut highest) = (Vec::new(), 0_usize);
    for (at, token) in all.iter().enumerate() {
        let suffix = all.get(at + 1).filter(|next| next.start == token.end()).map(|next| next.text);
        let by_name = |name: Option<&str>| {
            let bare = |name| str::trim_start_matches(name, [':', '@', '$']);
            let named = stmt.named_args.iter().find(|arg| Some(bare(&arg.name)) == name.map(bare));
            named.map(|arg| &arg.value)
        };
        let value = match token.text {
            "?" => {
                let number =
                    suffix.and_then(|digits| digits.parse().ok()).unwrap_or(highest.saturating_add(1));
                highest = number.max(highest);
                stmt.args.get(usize::wrapping_sub(number, 1)).and_then(argument)
            }
            ":" | "@" => by_name(suffix).and_then(argument),
            name if name.starts_with('$') => {
                let by_number = || stmt.args.get(name[1..].parse::<usize>().ok()?.checked_sub(1)?);
                by_name(Some(name)).or_else(by_number).and_then(argument)
            }
            _ => literal(*token),
        };
        let is_equated = at > conditions + 2 && all[at - 1].is("=") && !all[at - 2].is_any(&["<", ">", "!"]);
        sought.extend(value.filter(|_| is_equated));
    }
    Some(sought)
}

/// The likeliest clues first, each once.
pub fn clues<'a>(statements: impl Iterator<Item = &'a Stmt>) -> Vec<Clue> {
    let mut clues = Vec::new();
    for parts in statements.take(STATEMENTS_MAX).filter_map(sought) {
        for clue in [&parts[..]].into_iter().chain(parts.chunks(1).take(KEY_COLUMNS_MAX)).filter_map(clue) {
            if !clues.contains(&clue) {
                clues.push(clue);
            }
        }
    }
    clues
}

/// Whether a statement is of the kind with which a client sets up or tries a new connection.
pub fn is_preamble(stmt: &Stmt) -> bool {
    let mut words = tokens(stmt.sql.as_deref().filter(|sql| sql.len() <= SQL_BYTES_MAX).unwrap_or_default());
    words
        .next()
        .is_some_and(|first| first.is("pragma") || first.is("select") && !words.any(|word| word.is("from")))
}

#[cfg(test)]
mod tests {
    use tidewell_hrana::NamedArg;

    use super::KeyPart::{Integer, Text};
    use super::*;

    #[test]
    fn finds_the_values_that_conditions_equate() {
        let args = || [Value::from("x"), Value::from(7)];
        let named_args = vec![NamedArg { name: "mail".into(), value: "x".into() }];
        for (stmt, expected) in [
            (Stmt::new("UPDATE t SET a = ? WHERE b = ?").with_args(args()), vec![Integer(7)]),
            (Stmt::new("SELECT 1 FROM t WHERE a=?2 AND b>=?1 LIMIT 3").with_args(args()), vec![Integer(7)]),
            (Stmt::new("SELECT 1 FROM t WHERE a = $1").with_args(args()), vec![Text(b"x")]),
            (Stmt::new("select 1 from t where a == 'y' and b = 5"), vec![Text(b"y"), Integer(5)]),
            (Stmt { named_args, ..Stmt::new("SELECT 1 FROM t WHERE a = :mail") }, vec![Text(b"x")]),
            (Stmt::new(format!("SELECT 1 FROM t WHERE a = ?{} OR b = ?", usize::MAX)), vec![]),
            (Stmt::new("SELECT 1 FROM t WHERE a = ?0 OR b = '"), vec![]),
        ] {
            assert_eq!(sought(&stmt), Some(expected), "{stmt:?}");
        }
        assert!(clues([Stmt::new("INSERT INTO t VALUES (?, ?)").with_args(args())].iter()).is_empty());
    }

    #[test]
    fn a_clue_ignores_case_and_the_order_of_columns() {
        assert_eq!(clue(&[Text(b"Ann"), Integer(1)]), clue(&[Integer(1), Text(b"aNN")]));
        assert_ne!(clue(&[Text(b"Ann")]), clue(&[Text(b"Anne")]));
    }
}
