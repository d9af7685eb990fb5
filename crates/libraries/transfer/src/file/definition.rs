//! Turns an index's definition into the query that gives its entries.

use tidewell_sql_text::{Token, quoted, tokens};

/// One of an entry's fields, as SQLite lists it.
pub enum Field {
    Rowid,
    Column(String),
    /// Its text is in the definition, at this field's place.
    Expression,
}

/// `definition` has been loaded by SQLite, and is empty for an index that a constraint implies.
pub fn entries_query(table: &str, definition: &str, fields: impl Iterator<Item = Field>) -> String {
    let text = |tokens: &[Token]| match tokens {
        [first, .., last] | [first @ last] => &definition[first.start..last.end()],
        [] => "",
    };
    let mut rest = tokens(definition).skip_while(|token| !token.is("(")).skip(1);
    let (mut terms, mut term, mut depth) = (Vec::new(), Vec::new(), 1);
    while depth > 0
        && let Some(token) = rest.next()
    {
        depth += token.nesting();
        if depth == 0 || depth == 1 && token.is(",") {
            term.pop_if(|last: &mut Token| last.is_any(&["ASC", "DESC"]));
            terms.push(text(&std::mem::take(&mut term)));
        } else {
            term.push(token);
        }
    }
    let condition = text(&rest.collect::<Vec<_>>());
    let fields = fields.enumerate().map(|(at, field)| match field {
        Field::Rowid => "_rowid_".to_owned(),
        Field::Column(name) => quoted(&name),
        Field::Expression => terms.get(at).copied().unwrap_or_default().to_owned(),
    });
    format!("SELECT {} FROM {} NOT INDEXED {condition}", fields.collect::<Vec<_>>().join(", "), quoted(table))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_and_the_condition_are_cut_out_whole() {
        let definition =
            "CREATE INDEX \"a(\" ON t (a, substr(b, 1, ',)') COLLATE NOCASE DESC, -c) WHERE (a) -- why";
        let fields = [Field::Column("a".into()), Field::Expression, Field::Expression, Field::Rowid];
        assert_eq!(
            entries_query("t", definition, fields.into_iter()),
            "SELECT \"a\", substr(b, 1, ',)') COLLATE NOCASE, -c, _rowid_ FROM \"t\" NOT INDEXED WHERE (a)"
        );
    }
}
