//! Tells whether a migration has moved a table's columns. Turso's sync keeps an unpushed write by its columns' places, and
//! a pull replays it into whichever columns have those places then.

use tidewell_sql_text::{Token, tokens};

/// Whether some place holds another column after the change from one `CREATE TABLE` to the other. A column that has only
/// a new name, and the same type, is taken to be the same one.
pub fn have_moved(old: &str, new: &str) -> bool {
    let (old, new) = (columns(old), columns(new));
    let has = |all: &[Column], column: &Column| all.iter().any(|it| it.name == column.name);
    old.iter()
        .zip(&new)
        .any(|(was, is)| was.name != is.name && (has(&new, was) || has(&old, is) || was.kind != is.kind))
}

struct Column {
    name: String,
    /// The first word after its name, if any.
    kind: Option<String>,
}

fn columns(sql: &str) -> Vec<Column> {
    let (all, mut depth) = (Vec::from_iter(tokens(sql).skip_while(|it| !it.is("(")).skip(1)), 0);
    let parts = all.split(|token| {
        depth += token.nesting();
        depth < 0 || depth == 0 && token.is(",")
    });
    let column = |part: &[Token<'_>]| {
        let name =
            part.first().filter(|it| !it.is_any(&["CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"]))?;
        Some(Column {
            name: name.name().to_ascii_lowercase(),
            kind: part.get(1).map(|it| it.text.to_ascii_lowercase()),
        })
    };
    parts.map_while(column).collect()
}

#[test]
fn only_a_place_that_holds_another_column_counts() {
    let moved = |new| {
        have_moved("CREATE TABLE t (id PRIMARY KEY, a TEXT, b DECIMAL(5, 2), CHECK (b > 0)) STRICT", new)
    };
    for same in ["(id, \"A\" TEXT, b, c)", "(id, a TEXT) WITHOUT ROWID", "(id, z TEXT, b DECIMAL(5, 2))"] {
        assert!(!moved(same), "{same}");
    }
    for other in ["(id, b DECIMAL(5, 2))", "(id, b, a)", "(id, z TEXT, a TEXT, b)", "(id, a, c TEXT)"] {
        assert!(moved(other), "{other}");
    }
}
