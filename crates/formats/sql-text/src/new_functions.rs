//! The functions that a definition may call only from some version of the cluster on.
//!
//! A schema is a stored format: a release that lacks one of its functions can't write that table, and may not read it. So a new
//! function is listed here under the newest version. A test in `tidewell-sql-functions` fails until it is.

use crate::tokens::tokens;

/// By the version that adds them. That of a release never changes.
pub const NEW_FUNCTIONS: [(u16, &str); 1] = [(
    9,
    "bitxor cot django_date_extract django_date_trunc django_datetime_cast_date django_datetime_cast_time
     django_datetime_extract django_datetime_trunc django_format_dtdelta django_time_diff django_time_extract
     django_time_trunc django_timestamp_diff lpad rand repeat reverse rpad sha224",
)];

/// After these, a name and a bracket are a table and its columns.
const BEFORE_A_TABLE: [&str; 8] = ["TABLE", "VIEW", "EXISTS", "REFERENCES", "INTO", "WITH", "RECURSIVE", "."];

/// A function that a definition calls, and that some release of the cluster's version lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TooNew {
    pub version: u16,
    name: &'static str,
}

impl std::fmt::Display for TooNew {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "a definition can't call {}() until the cluster's upgrade is final, since the older release lacks it",
            self.name
        )
    }
}

/// The newest such function in a statement, if that stores a definition.
pub fn too_new(statement: &str, cluster_version: u16) -> Option<TooNew> {
    let newer = NEW_FUNCTIONS.iter().filter(|(version, _)| *version > cluster_version);
    let newer =
        Vec::from_iter(newer.flat_map(|&(version, names)| {
            names.split_whitespace().map(move |name| TooNew { version, name })
        }));
    if newer.is_empty() {
        return None;
    }
    let mut words = tokens(statement).skip_while(|word| word.is(";"));
    let mut before = words.next().filter(|verb| verb.is_any(&["CREATE", "ALTER"]))?;
    let mut last = words.next().filter(|word| !word.is_any(&["TEMP", "TEMPORARY"]))?;
    let is_table = before.is("CREATE") && last.is("TABLE");
    let (mut is_in_indexs_head, mut found) = (last.is_any(&["UNIQUE", "INDEX"]), None::<TooNew>);
    let mut has_columns = false;
    for word in words {
        // Only the rows of `CREATE TABLE ... AS SELECT` are stored.
        if is_table && !has_columns && word.is("AS") {
            return None;
        }
        if word.is("(") {
            let is_called = |it: &&TooNew| last.name().eq_ignore_ascii_case(it.name);
            let call = newer
                .iter()
                .find(is_called)
                .filter(|_| !is_in_indexs_head && !before.is_any(&BEFORE_A_TABLE));
            found = found.into_iter().chain(call.copied()).max_by_key(|it| it.version);
            (is_in_indexs_head, has_columns) = (false, true);
        }
        (before, last) = (last, word);
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_call_is_too_new_until_its_version() {
        for sql in [
            "CREATE TABLE t (x, y AS (lpad(x, 5, '0')))",
            "; create table t (x CHECK (\"REVERSE\" /* */ (x) > ''))",
            "CREATE UNIQUE INDEX i ON t ([reverse](x))",
            "CREATE VIEW v AS SELECT * FROM t JOIN u ON cot(x)",
            "CREATE TRIGGER r AFTER INSERT ON t BEGIN SELECT 1; SELECT rand(); END",
            "ALTER TABLE t ALTER COLUMN x TO x DEFAULT (sha224('a'))",
        ] {
            assert_eq!((too_new(sql, 8).map(|it| it.version), too_new(sql, 9)), (Some(9), None), "{sql}");
        }
    }

    #[test]
    fn a_namesake_or_a_call_that_is_not_stored_passes() {
        for sql in [
            "CREATE TABLE repeat (reverse DEFAULT 'cot(1)' REFERENCES rand (x), y AS (md5(reverse)))",
            "CREATE INDEX i ON repeat (reverse)",
            "CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO repeat (x) VALUES (1); END",
            "CREATE TABLE t AS SELECT reverse('ab')",
            "CREATE TEMP VIEW v AS SELECT rand()",
            "INSERT INTO t VALUES (rand())",
        ] {
            assert_eq!(too_new(sql, 8), None, "{sql}");
        }
    }
}
