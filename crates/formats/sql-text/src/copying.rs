//! Reads the statements with which a migration fills one table from another. SQLite has accepted their syntax already.

use super::ddl::TableName;
use super::tokens::{Token, Tokens, tokens};

/// No column takes more.
const TERM_TOKENS_MAX: usize = 24;

/// An `INSERT INTO t SELECT … FROM u`. Its names are in lower case.
pub struct Copying {
    pub into: String,
    /// Empty if the statement lists none.
    pub columns: Vec<String>,
    pub terms: Vec<Term>,
    /// The first table of the `FROM` clause.
    pub from: String,
    pub from_schema: Option<String>,
    /// Nothing follows that table, and nothing says what a conflict does.
    pub is_bare: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Term {
    /// Every column of [`Copying::from`].
    All,
    /// One of them, perhaps cast.
    Column(String),
    Other,
}

fn lower(token: &Token<'_>) -> String {
    token.name().to_ascii_lowercase()
}

fn table(tokens: &mut Tokens<'_>) -> Option<String> {
    TableName::parse(tokens).map(|table| table.name.to_ascii_lowercase())
}

/// Far quicker than reading the words before `VALUES`, if the statement is short.
fn surely_lacks_select(statement: &[u8]) -> bool {
    const SHORT_BYTES_MAX: usize = 512;
    let is_select = |l: usize| {
        statement.get(l.wrapping_sub(2)..l + 4).is_some_and(|it| it.eq_ignore_ascii_case(b"select"))
    };
    statement.len() <= SHORT_BYTES_MAX && !memchr::memchr2_iter(b'l', b'L', statement).any(is_select)
}

impl Copying {
    pub fn parse(statement: &str) -> Option<Self> {
        if surely_lacks_select(statement.as_bytes()) {
            return None;
        }
        let mut rest = tokens(statement);
        let verb = rest.find(|token| !token.is(";"))?;
        let resolves_conflicts = verb.is("REPLACE") || rest.accept("OR");
        verb.is_any(&["INSERT", "REPLACE"]).then_some(())?;
        rest.find(|token| token.is("INTO"))?;
        // Most inserts end here, at no cost but that of their first words.
        rest.clone().find(|token| token.is_any(&["SELECT", "VALUES"])).filter(|it| it.is("SELECT"))?;
        let into = table(&mut rest)?;
        let mut columns = Vec::new();
        if rest.accept("(") {
            let list = rest.by_ref().take_while(|token| !token.is(")"));
            columns.extend(list.filter(|token| !token.is(",")).map(|token| lower(&token)));
        }
        rest.accept("SELECT").then_some(())?;
        _ = rest.accept("DISTINCT") || rest.accept("ALL");
        let (mut terms, mut depth) = (vec![Vec::new()], 0);
        loop {
            let token = rest.next()?;
            depth += token.nesting();
            let term = terms.last_mut()?;
            match depth {
                0 if token.is("FROM") && !term.last().is_some_and(|it: &Token<'_>| it.is("DISTINCT")) => {
                    break;
                }
                0 if token.is(",") => terms.push(Vec::new()),
                _ if term.len() > TERM_TOKENS_MAX => {}
                _ => term.push(token),
            }
        }
        let TableName { schema: from_schema, name } = TableName::parse(&mut rest)?;
        let from = name.to_ascii_lowercase();
        rest.accept("AS");
        let alias = rest.clone().next().map(|token| lower(&token));
        let is_source = |name: &Token<'_>| lower(name) == from || Some(lower(name)) == alias;
        let terms = terms.iter().map(|term| Term::of(term, &is_source)).collect();
        let is_bare = !resolves_conflicts && rest.clone().skip(1).all(|token| token.is(";"));
        (!rest.any(|token| token.is("UNION"))).then_some(Self {
            into,
            columns,
            terms,
            from,
            from_schema,
            is_bare,
        })
    }
}

/// It may have a size in parentheses, but doesn't close those of its `CAST`.
fn is_type(words: &[Token<'_>]) -> bool {
    words.iter().try_fold(0, |depth, word| Some(depth + word.nesting()).filter(|depth| *depth >= 0)).is_some()
}

impl Term {
    fn of(term: &[Token<'_>], is_source: &dyn Fn(&Token<'_>) -> bool) -> Self {
        match term {
            _ if term.len() > TERM_TOKENS_MAX => Self::Other,
            [star] if star.is("*") => Self::All,
            [name] if !name.text.starts_with('\'') => Self::Column(lower(name)),
            [table, dot, rest @ ..] if dot.is(".") && is_source(table) => Self::of(rest, is_source),
            [value @ .., word, name] if word.is("AS") && !name.is(")") => Self::of(value, is_source),
            [cast, open, inner @ .., close]
                if cast.is("CAST")
                    && open.is("(")
                    && close.is(")")
                    && let Some(at) = inner.iter().rposition(|word| word.is("AS"))
                    && is_type(&inner[at + 1..]) =>
            {
                Self::of(&inner[..at], is_source)
            }
            _ => Self::Other,
        }
    }
}

/// The table that an `INSERT` names.
pub fn inserted_table(insert: &str) -> Option<String> {
    let mut rest = tokens(insert);
    rest.find(|token| token.is("INTO"))?;
    table(&mut rest)
}

#[test]
fn only_a_column_of_the_source_is_taken_for_one() {
    let sql = "INSERT OR IGNORE INTO main.\"B\" (x, [y]) SELECT *, u.*, a.Id, CAST(u.id AS TEXT) AS k, o.id, id + 1, 'id',
        f(id, 2) FROM a AS u JOIN o";
    let Copying { into, columns, terms, from, .. } = Copying::parse(sql).unwrap();
    assert_eq!([into, columns.join(" "), from], ["b", "x y", "a"]);
    let id = || Term::Column("id".into());
    assert_eq!(terms, [Term::All, Term::All, id(), id(), Term::Other, Term::Other, Term::Other, Term::Other]);
    for sql in ["INSERT INTO b VALUES ((SELECT id FROM a))", "INSERT INTO b SELECT id FROM a UNION SELECT 9"]
    {
        assert!(Copying::parse(sql).is_none(), "{sql}");
    }
}
