//! A query taken apart into its *shape*, which all its runs share, and the values of one run.
//!
//! Arguments and literals are treated alike, since some clients bind their keys and others write them out. An `IN` list
//! of any length is one *slot*, so a shape is always run for one key at a time. A write has a shape too, and an insert's is
//! that of its first row.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use data_encoding::HEXLOWER_PERMISSIVE;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use tidewell_core::{checksum, mix};
use tidewell_hrana::{Stmt, Value};
use tidewell_sql_text::{Kind, Token, tokens};

const SQL_BYTES_MAX: usize = 16 << 10;
const SLOTS_MAX: usize = 32;
/// Each named parameter is sought among all the others.
const NAMES_MAX: usize = 256;
/// Of one list, or one column of an answer.
pub const KEYS_MAX: usize = 48;
/// A longer value is taken for content and not a key.
const KEY_BYTES_MAX: usize = 256;
/// The same in a write, most of whose text is content.
const WRITTEN_KEY_BYTES_MAX: usize = 64;
/// Each guess has a copy of its values, which no budget counts.
const LOOKUP_BYTES_MAX: usize = 512;
/// Whole numbers from zero to this are taken for limits, flags and the like, which say nothing of any user.
pub const PLAIN_NUMBER_MAX: i64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShapeId(u32);

/// Where a value stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Equated,
    Listed,
    Other,
}

pub struct Slot {
    pub role: Role,
    /// At least one.
    pub values: Vec<Value>,
}

pub struct Query {
    pub shape: ShapeId,
    /// With a `?` for each slot, and no comments.
    pub sql: Arc<str>,
    pub slots: Vec<Slot>,
    pub writes: bool,
}

/// A shape, with one value for each slot.
#[derive(Clone)]
pub struct Lookup {
    pub shape: ShapeId,
    pub sql: Arc<str>,
    pub args: Vec<Value>,
}

impl ShapeId {
    pub fn of(sql: &str) -> Self {
        Self(checksum(sql.as_bytes()))
    }
}

/// JavaScript's clients send a whole number as a real, and one from a URL may be text.
pub fn whole_number(value: &Value) -> Option<i64> {
    match value {
        Value::Integer(number) => Some(*number),
        Value::Float(number) => (number.fract() == 0.0).then_some(*number as i64),
        Value::Text(text) => text.parse().ok(),
        Value::Null | Value::Blob(_) => None,
    }
}

fn hash(value: &Value) -> Option<u64> {
    let bytes = match (whole_number(value), value) {
        (Some(number), _) => return Some(mix(number as u64)),
        (None, Value::Text(text)) => text.as_bytes(),
        (None, Value::Blob(bytes)) => bytes,
        _ => return None,
    };
    (1..=KEY_BYTES_MAX).contains(&bytes.len()).then(|| FxBuildHasher.hash_one(bytes))
}

/// Stands for a value that could be a key. Zero and one can't, since nearly every answer has them.
pub fn key_hash(value: &Value) -> Option<u64> {
    hash(value).filter(|_| !matches!(whole_number(value), Some(0 | 1)))
}

/// The value, unless it is too long to be worth keeping.
pub fn if_short(value: &Value) -> Value {
    if bytes(value) <= KEY_BYTES_MAX { value.clone() } else { Value::Null }
}

fn bytes(value: &Value) -> usize {
    match value {
        Value::Text(text) => text.len(),
        Value::Blob(bytes) => bytes.len(),
        _ => 0,
    }
}

fn identity<'a>(shape: ShapeId, values: impl Iterator<Item = &'a Value>) -> u64 {
    values.fold(shape.0.into(), |sum, value| mix(sum).wrapping_add(hash(value).unwrap_or_default()))
}

impl Lookup {
    pub fn identity(&self) -> u64 {
        identity(self.shape, self.args.iter())
    }

    pub fn kind(&self) -> Kind {
        Kind::of(&self.sql)
    }
}

impl Query {
    /// `None` unless it is a query of modest size, with all its arguments, or such a write that `may_write`.
    pub fn of(text: &str, stmt: &Stmt, may_write: bool) -> Option<Self> {
        let verb = tokens(text).next().filter(|_| text.len() <= SQL_BYTES_MAX)?;
        let writes = verb.is_any(&["INSERT", "REPLACE", "UPDATE", "DELETE"]);
        (verb.is_any(&["SELECT", "WITH"]) || writes && may_write).then_some(())?;
        let all: Vec<_> = tokens(text).take_while(|token| !token.is(";")).collect();
        let (mut sql, mut slots) = (String::with_capacity(text.len()), Vec::<Slot>::new());
        let (mut parameters, mut at) = (Parameters { stmt, names: Vec::new(), highest: 0 }, 0);
        let (first_row, later_rows) = if writes { rows_of(&all) } else { Default::default() };
        while let Some(token) = all.get(at) {
            let before = |back: usize, words: &[&str]| at >= back && all[at - back].is_any(words);
            let list = slots.last_mut().filter(|slot| slot.role == Role::Listed && sql.ends_with("(?,"));
            let role = if list.is_some() || before(1, &["("]) && before(2, &["IN"]) {
                Role::Listed
            } else if first_row.contains(&at) || before(1, &["=", "IS"]) && !before(2, &["<", ">", "!"]) {
                Role::Equated
            } else {
                Role::Other
            };
            let is_spaced = at > 0 && all[at - 1].end() < token.start;
            let space = if is_spaced && !before(1, &["("]) && !token.is_any(&[",", ")"]) { " " } else { "" };
            let suffix = all.get(at + 1).filter(|next| next.start == token.end()).map(|next| next.text);
            let (value, length) = match token.text.as_bytes()[0] {
                b'?' | b':' | b'@' | b'$' => parameters
                    .take(token.text, suffix)
                    .map(|(value, length)| (Some(if_short(value)), length))?,
                _ => literal(*token, suffix, role),
            };
            match (if writes { value.map(without_content) } else { value }, list) {
                _ if later_rows.contains(&at) => {}
                (None, _) => sql.extend([space, token.text]),
                (Some(value), Some(list)) => {
                    sql.pop();
                    list.values.extend((list.values.len() < KEYS_MAX).then_some(value));
                }
                (Some(value), None) => {
                    sql.extend([space, "?"]);
                    slots.push(Slot { role, values: vec![value] });
                }
            }
            at += length;
        }
        let lookup_bytes: usize = slots.iter().filter_map(|slot| slot.values.iter().map(bytes).max()).sum();
        (slots.len() <= SLOTS_MAX && lookup_bytes <= LOOKUP_BYTES_MAX).then(|| Self {
            shape: ShapeId::of(&sql),
            sql: sql.into(),
            slots,
            writes,
        })
    }

    /// The slots that may hold keys, with their numbers.
    pub fn keyed(&self) -> impl Iterator<Item = (usize, &Slot)> {
        self.slots.iter().enumerate().filter(|(_, slot)| slot.role != Role::Other)
    }

    /// The same for all runs that seek the same keys, whatever time or limit they give.
    pub fn identity(&self) -> u64 {
        identity(self.shape, self.keyed().flat_map(|(_, slot)| &slot.values))
    }

    /// One for each value of its longest list.
    pub fn lookups(&self) -> impl Iterator<Item = Lookup> {
        (0..self.slots.iter().map(|slot| slot.values.len()).max().unwrap_or(1)).map(|index| {
            let args = self.slots.iter().map(|slot| slot.values[index % slot.values.len()].clone());
            Lookup { shape: self.shape, sql: self.sql.clone(), args: args.collect() }
        })
    }
}

/// The tokens of a write's first row of `VALUES`, and those of the others with their commas.
fn rows_of(all: &[Token<'_>]) -> (Range<usize>, Range<usize>) {
    let start = all.iter().position(|token| token.is("VALUES")).map_or(all.len(), |at| at + 1);
    let (mut depth, mut ends) = (0, Vec::new());
    for (at, token) in all.iter().enumerate().skip(start) {
        match token.text {
            "(" => depth += 1,
            ")" if depth > 0 => {
                depth -= 1;
                ends.extend((depth == 0).then_some(at + 1));
            }
            "," => {}
            _ if depth == 0 => break,
            _ => {}
        }
    }
    let [first, last] = [ends.first(), ends.last()].map(|end| *end.unwrap_or(&start));
    (start..first, first..last)
}

fn without_content(value: Value) -> Value {
    if bytes(&value) <= WRITTEN_KEY_BYTES_MAX { value } else { Value::Null }
}

/// Numbers a statement's parameters as SQLite does.
struct Parameters<'a> {
    stmt: &'a Stmt,
    names: Vec<(&'a str, usize)>,
    highest: usize,
}

impl<'a> Parameters<'a> {
    /// The argument of the parameter that begins with `sigil`, and how many tokens that has.
    fn take(&mut self, sigil: &'a str, suffix: Option<&'a str>) -> Option<(&'a Value, usize)> {
        let next = self.highest.checked_add(1)?;
        let (number, length) = if sigil == "?" {
            suffix.and_then(|digits| digits.parse().ok()).map_or((next, 1), |number| (number, 2))
        } else {
            let (name, length) = sigil.strip_prefix('$').map(|name| (name, 1)).or(suffix.zip(Some(2)))?;
            (self.names.len().max(self.stmt.named_args.len()) <= NAMES_MAX).then_some(())?;
            let mut named = self.stmt.named_args.iter();
            if let Some(arg) = named.find(|arg| arg.name.trim_start_matches([':', '@', '$']) == name) {
                return Some((&arg.value, length));
            }
            let number = self.names.iter().find(|known| known.0 == name).map_or(next, |known| known.1);
            self.names.push((name, number));
            (number, length)
        };
        self.highest = self.highest.max(number);
        Some((self.stmt.args.get(number.checked_sub(1)?)?, length))
    }
}

/// The value of the literal that begins with `token`, if one does, and how many tokens to pass.
fn literal(token: Token<'_>, suffix: Option<&str>, role: Role) -> (Option<Value>, usize) {
    let value = match token.text.as_bytes() {
        [b'x' | b'X'] if let Some(digits) = suffix.filter(|next| next.starts_with('\'')) => {
            let blob = HEXLOWER_PERMISSIVE.decode(digits.trim_matches('\'').as_bytes()).map(Value::Blob);
            return (Some(if_short(&blob.unwrap_or_default())), 2);
        }
        [b'\'', ..] => Some(if_short(&Value::Text(token.name()))),
        [b'0'..=b'9', ..] | [b'.', _, ..] => match token.text.parse() {
            // As in `GROUP BY 1`, where a parameter would mean something else.
            Ok(0..=PLAIN_NUMBER_MAX) if role == Role::Other => None,
            Ok(number) => Some(Value::Integer(number)),
            Err(_) => Some(token.text.parse().map(Value::Float).unwrap_or_default()),
        },
        _ => None,
    };
    (value, 1)
}

#[cfg(test)]
mod tests {
    use tidewell_hrana::NamedArg;

    use super::*;

    #[test]
    fn every_way_of_giving_the_values_has_one_shape_that_keeps_none() {
        let start = "SELECT a FROM t WHERE";
        let args = |count| [Value::from("ann"), 7.into(), 900.into()].into_iter().take(count);
        let named = ["o", ":p", "$q"].into_iter().zip(args(3));
        let named_args = named.map(|(name, value)| NamedArg { name: name.into(), value }).collect();
        for stmt in [
            Stmt::new(format!("{start} o = 'ann' /* ann */ AND p IN ( 7 , 900 ) GROUP BY 1;")),
            Stmt::new(format!("{start} o = ? AND p IN (?,?) GROUP BY 1")).with_args(args(3)),
            Stmt::new(format!("{start} o = ?1 AND p IN (?2, 900)\n GROUP BY 1")).with_args(args(2)),
            Stmt::new(format!("{start} o = $1 AND p IN ($2, :x) GROUP BY 1")).with_args(args(3)),
            Stmt { named_args, ..Stmt::new(format!("{start} o = @o AND p IN (:p, $q) GROUP BY 1")) },
        ] {
            let query = Query::of(stmt.sql.as_ref().unwrap(), &stmt, false).unwrap();
            assert_eq!(*query.sql, format!("{start} o = ? AND p IN (?) GROUP BY 1"));
            let lookups: Vec<_> = query.lookups().map(|lookup| lookup.args).collect();
            assert_eq!(lookups, [7, 900].map(|key| [Value::from("ann"), key.into()]), "{stmt:?}");
        }
    }

    #[test]
    #[should_panic(expected = "the shape keeps a value")]
    fn a_shape_keeps_no_negative_number() {
        let query = Query::of("UPDATE t SET balance = -73 WHERE id = 5", &Stmt::default(), true).unwrap();
        assert!(!query.sql.contains("73"), "the shape keeps a value");
    }

    #[test]
    fn an_insert_has_the_shape_of_its_first_row_and_keeps_no_content() {
        let (start, end) =
            ("INSERT INTO t (a, b, c) VALUES (?, lower(?), ?)", "ON CONFLICT DO UPDATE SET c = ?");
        for more in ["", ", (?, lower('bob'), 2), ('x', 'y', (3))"] {
            let sql = format!("INSERT INTO t (a, b, c) VALUES (?, lower('ann'), '{:65}'){more} {end}", 0);
            let args = [7, 8, 9].into_iter().filter(|arg| *arg != 8 || !more.is_empty()).map(Value::from);
            let query = Query::of(&sql, &Stmt::default().with_args(args), true).unwrap();
            assert_eq!(*query.sql, format!("{start} {end}"));
            let lookups: Vec<_> = query.lookups().map(|lookup| lookup.args).collect();
            assert_eq!(lookups, [[7.into(), "ann".into(), Value::Null, 9.into()]]);
            assert_eq!(query.keyed().count(), 4);
        }
    }

    #[test]
    fn what_is_no_whole_query_has_no_shape() {
        let huge = format!("SELECT ?{}, ?", usize::MAX);
        let wide = format!("SELECT {}", vec![format!("'{:200}'", 0); 3].join(","));
        for sql in [&wide, "", "DELETE FROM t", "SELECT ?", "SELECT ?0", "SELECT :", "SELECT $", &huge] {
            assert!(Query::of(sql, &Stmt::default(), false).is_none(), "{sql}");
        }
        let query = Query::of("SELECT x'00ff', x'é', 0x1f, 1e3, 12345, '", &Stmt::default(), false).unwrap();
        assert_eq!(&*query.sql, "SELECT ?, ?, ?, ?, ?, ?");
    }
}
