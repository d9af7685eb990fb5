//! `CREATE INDEX name ON table (libsql_vector_idx(column, 'option', ...)) [WHERE ...]`.

use std::borrow::Cow;
use std::ops::Range;

use tidewell_sql_text::{TableName, Token, quoted, tokens};
use tidewell_sqlite::{
    Charge, Handle, Nested, SqliteError, VECTOR_INDEX_FUNCTION as FUNCTION, refusal, vector_of,
};
use tidewell_vector::{Format, Layout, Sample};

use super::go_on;

const TOKENS_MAX: usize = 4096;

pub struct VectorIndex<'a> {
    sql: &'a str,
    schema: Option<String>,
    pub(super) table: String,
    pub(super) column: Token<'a>,
    options: Vec<Token<'a>>,
    /// All between the parentheses after the table's name.
    term: Range<usize>,
}

impl<'a> VectorIndex<'a> {
    /// `None` for any other statement, and an error for one that uses the function in any other way.
    pub fn parse(sql: &'a str) -> Option<Result<Self, &'static str>> {
        let mut rest = tokens(sql);
        rest.accept("CREATE").then_some(())?;
        let is_unique = rest.accept("UNIQUE");
        rest.accept("INDEX").then_some(())?;
        let mut ahead = rest.clone();
        if ["IF", "NOT", "EXISTS"].iter().all(|word| ahead.accept(word)) {
            rest = ahead;
        }
        let schema = TableName::parse(&mut rest)?.schema;
        rest.accept("ON").then_some(())?;
        let table = rest.next()?.name();
        let (start, mut depth) = (rest.next().filter(|it| it.is("("))?.end(), 1);
        let end = loop {
            let token = rest.next()?;
            depth += i32::from(token.is("(")) - i32::from(token.is(")"));
            if depth == 0 {
                break token.start;
            }
        };
        let inside = tokens(&sql[start..end]);
        let mut pairs = inside.clone().zip(inside.clone().skip(1));
        pairs.any(|(name, next)| next.is("(") && is_function(&name)).then_some(())?;
        let inside = inside.take(TOKENS_MAX + 1).map(|token| Token { start: start + token.start, ..token });
        let inside = Vec::from_iter(inside);
        Some(match is_unique {
            true => Err("it can't be UNIQUE"),
            false if inside.len() > TOKENS_MAX => Err("it has too many arguments"),
            false => arguments(&inside).map(|(column, options)| Self {
                sql,
                schema,
                table,
                column,
                options,
                term: start..end,
            }),
        })
    }

    /// Whether it has Tidewell's option, so that its tree holds codes. libSQL leaves the tree of its own indexes empty.
    pub fn is_own(&self) -> bool {
        self.own_option().is_some()
    }

    pub(super) fn own_option(&self) -> Option<String> {
        self.options.last().map(Token::name).filter(|option| Format::is_option(option))
    }

    /// The statement without that option, as libSQL takes it.
    pub fn portable(&self) -> String {
        self.ending_with(None)
    }

    pub(super) fn expression(&self) -> &str {
        &self.sql[self.term.clone()]
    }

    /// What a row must meet to be in it.
    pub(super) fn condition(&self) -> String {
        let rest = &self.sql[self.term.end + 1..];
        let mut words = tokens(rest).take_while(|token| !token.is(";"));
        words
            .next()
            .zip(words.last())
            .map_or("1".into(), |(first, last)| format!("({})", &rest[first.end()..last.end()]))
    }

    fn in_format(&self, format: &Format) -> String {
        self.ending_with(Some(&format!("'{}'", format.to_option())))
    }

    fn libsqls_options(&self) -> impl Iterator<Item = &Token<'a>> {
        self.options.iter().filter(|option| !Format::is_option(&option.name()))
    }

    fn ending_with(&self, last: Option<&str>) -> String {
        let options = self.libsqls_options().map(|option| option.text).chain(last);
        let arguments: Vec<_> = [self.column.text].into_iter().chain(options).collect();
        let (before, after) = (&self.sql[..self.term.start], &self.sql[self.term.end..]);
        format!("{before}{FUNCTION}({}){after}", arguments.join(", "))
    }
}

fn is_function(token: &Token<'_>) -> bool {
    token.name().eq_ignore_ascii_case(FUNCTION)
}

/// The column and the options in an index's list of terms.
fn arguments<'a>(mut terms: &[Token<'a>]) -> Result<(Token<'a>, Vec<Token<'a>>), &'static str> {
    const ONE_COLUMN: &str = "must contain exactly one column wrapped into the libsql_vector_idx function";
    const NO_COLUMN: &str = "libsql_vector_idx first argument must be a column token";
    if terms.iter().any(|token| token.is("COLLATE")) {
        return Err("collation in expression is forbidden");
    }
    if let [rest @ .., order] = terms
        && order.is_any(&["ASC", "DESC"])
    {
        terms = rest;
    }
    while let [open, inside @ .., close] = terms
        && open.is("(")
        && close.is(")")
    {
        terms = inside;
    }
    let [name, _, arguments @ .., last] = terms else { return Err(ONE_COLUMN) };
    let is_closed_early = arguments.iter().find(|it| it.is_any(&["(", ")"])).is_some_and(|it| it.is(")"));
    if !is_function(name) || !last.is(")") || is_closed_early {
        return Err(ONE_COLUMN);
    }
    let mut arguments = arguments.split(|token| token.is(","));
    let column = match arguments.next() {
        Some([column]) if !column.text.starts_with(|first: char| first == '\'' || first.is_ascii_digit()) => {
            column
        }
        _ => return Err(NO_COLUMN),
    };
    let option = |argument: &[Token<'a>]| match argument {
        [option] if option.text.starts_with(['\'', '"']) => Ok(*option),
        _ => Err("all arguments after first must be strings"),
    };
    Ok((*column, arguments.map(option).collect::<Result<_, _>>()?))
}

/// Checks a statement that creates a vector index, and adds the option with its [`Format`], unless it has one that fits. Others stay as they are.
///
/// It runs no statement, since a transaction that has read can't wait its turn to write.
pub fn complete<'a>(handle: &Handle, sql: &'a str) -> Result<Cow<'a, str>, SqliteError> {
    let Some(index) = VectorIndex::parse(sql) else { return Ok(sql.into()) };
    let index = index.map_err(|cause| refusal(format!("vector index: {cause}")))?;
    let completed = layout(handle, &index).map(|layout| {
        let given = index.own_option().and_then(|option| Format::from_option(&option).ok());
        index.in_format(&given.filter(|format| format.layout == layout).unwrap_or(layout.into()))
    });
    completed.map(Cow::from).or_else(|error| {
        // With `IF NOT EXISTS`, SQLite doesn't look at the terms of an index that exists. Only then does it take this one.
        let idle = format!("{}(SELECT 1){}", &sql[..index.term.start], &sql[index.term.end..]);
        Nested::prepare(handle, &idle).map(|_| idle.into()).map_err(|_| error)
    })
}

/// If the statement creates a vector index that could have clusters, the work that reads its table's rows and gives the
/// statement with the format that suits them.
///
/// SQLite must have accepted the statement, since its condition is run.
pub fn fitting(handle: &Handle, sql: &str) -> Option<impl FnOnce() -> Result<Option<String>, SqliteError>> {
    let index = VectorIndex::parse(sql)?.ok()?;
    let mut sample = layout(handle, &index).ok().and_then(Sample::new).filter(|_| !index.is_own())?;
    Some(move || {
        let (column, table, mut charge) = (index.column.text, quoted(&index.table), Charge::default());
        let all = format!(
            "SELECT {column} FROM main.{table} NOT INDEXED WHERE {column} NOTNULL AND {}",
            index.condition()
        );
        if !Nested::prepare(handle, &format!("{all} LIMIT 1 OFFSET {}", Sample::ROWS_MIN - 1))?.step()? {
            return Ok(None);
        }
        charge.set(sample.bytes())?;
        let mut rows = Nested::prepare(handle, &all)?;
        while rows.step()? {
            sample.offer(|| vector_of(rows.value(0)?))?;
        }
        Ok(Some(index.in_format(&sample.choose(|| go_on(handle))?)))
    })
}

fn layout(handle: &Handle, index: &VectorIndex<'_>) -> Result<Layout, SqliteError> {
    let (schema, table) = (index.schema.as_deref(), &index.table);
    let declared = handle.declared_type(schema, table, &index.column.name())?;
    let options: Vec<_> = index.libsqls_options().map(Token::name).collect();
    let layout = Layout::new(&declared, options.iter().map(String::as_str))?;
    if handle.key_columns(schema, table)? > 1 {
        return Err(refusal("vector index: unsupported for tables without ROWID and composite primary key"));
    }
    Ok(layout)
}
