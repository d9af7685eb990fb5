//! Tells the statements that store no value. They may pass a limit on the size, since a full-text index adds pages to note a
//! deletion.

use tidewell_engine::{Connection, Prepared};
use tidewell_hrana::{Error, Stmt, Value};
use tidewell_sql_text::{Kind, Table, Token, Tokens, deletes_or_drops, tokens};

/// The commands of a full-text index that take entries out, or merge them away.
const COMMANDS: [&str; 4] = ["delete", "delete-all", "merge", "optimize"];

pub fn adds_nothing(
    connection: &Connection,
    prepared: &Prepared,
    text: &str,
    stmt: &Stmt,
) -> Result<bool, Error> {
    match prepared.kind {
        Kind::UpdateOrDelete | Kind::Other => {
            Ok(deletes_or_drops(text) && (!prepared.stores || sets_off_only_removals(connection, text)?))
        }
        Kind::Insert => {
            let mut words = tokens(text);
            let is_plain = words.accept("INSERT") && words.accept("INTO");
            Ok(is_plain && is_command(words, stmt) && sets_off_only_removals(connection, text)?)
        }
        Kind::AlterColumn | Kind::Pragma { may_write: true } => Ok(false),
        _ => Ok(true),
    }
}

/// Whether it stores only into full-text indexes, and its triggers give those only [`COMMANDS`].
fn sets_off_only_removals(connection: &Connection, text: &str) -> Result<bool, Error> {
    let (stored, emptied): (Vec<_>, _) = connection.writes_of(text)?.into_iter().partition(|it| it.stores());
    for write in stored {
        if write.column.is_some() || !is_text_index(connection, &write.table)? {
            return Ok(false);
        }
    }
    let schemas = ["main"].into_iter().chain(connection.hooks().policy.touched_temp.get().then_some("temp"));
    let mut only_removes = true;
    for schema in schemas {
        let triggers =
            format!("SELECT lower(tbl_name), sql FROM {schema}.sqlite_schema WHERE type = 'trigger'");
        connection.for_each_row(&triggers, &[], |row| {
            let [table, sql] = [0, 1].map(|at| row[at].as_text().unwrap_or_default());
            only_removes &= emptied.iter().all(|it| it.table.1 != table) || !inserts_rows_at_a_deletion(sql);
            Ok(())
        })?;
    }
    Ok(only_removes)
}

fn is_text_index(connection: &Connection, (schema, name): &Table) -> Result<bool, Error> {
    let query = format!(
        "SELECT sql FROM {schema}.sqlite_schema WHERE type = 'table' AND rootpage = 0 AND lower(name) = ?"
    );
    let rows = connection.run_own(&query, &[Value::Text(name.as_str().into())])?;
    let mut words = tokens(rows.first().and_then(|row| row[0].as_text()).unwrap_or_default());
    let module = words.find(|word| word.is("USING")).and(words.next());
    Ok(module.is_some_and(|module| module.name().to_ascii_lowercase().starts_with("fts")))
}

fn inserts_rows_at_a_deletion(trigger: &str) -> bool {
    let mut words = tokens(trigger);
    if words.find(|word| word.is_any(&["DELETE", "INSERT", "UPDATE"])).is_some_and(|event| event.is("DELETE"))
    {
        while words.any(|word| word.is("INTO")) {
            if !is_command(words.clone(), &Stmt::default()) {
                return true;
            }
        }
    }
    false
}

/// Whether what follows an `INTO` is `x (x, …) VALUES ('delete', …)` or its `SELECT`, with any of [`COMMANDS`].
fn is_command(words: Tokens<'_>, stmt: &Stmt) -> bool {
    let mut words = words.take_while(|word| !word.is(";"));
    let table = words.by_ref().take(4).take_while(|word| !word.is("(")).last();
    if table
        .zip(words.next())
        .is_none_or(|(table, column)| !table.name().eq_ignore_ascii_case(&column.name()))
    {
        return false;
    }
    let Some(source) = words.find(|word| word.is(")")).and(words.next()) else { return false };
    let has_row = source.is("SELECT") || source.is("VALUES") && words.next().is_some();
    let first: Vec<_> = words.clone().take(3).take_while(|word| !word.is_any(&[",", ")"])).collect();
    let mut depth = 0;
    // A later row could store anything.
    let has_more_rows = words.any(|word| {
        let has_ended = depth < 0;
        depth += word.nesting();
        has_ended || depth == 0 && word.is("UNION")
    });
    let may_be_column = source.is("SELECT") && first.iter().any(|word| word.text.starts_with('"'));
    let is_listed = |text: String| COMMANDS.contains(&&*text) || text.starts_with("merge=");
    has_row
        && !has_more_rows
        && !may_be_column
        && text_of(&first, stmt).is_some_and(|it| is_listed(it.to_ascii_lowercase()))
}

/// The value of a literal, or of a statement's first parameter.
fn text_of(expression: &[Token<'_>], stmt: &Stmt) -> Option<String> {
    let argument = match expression {
        [literal] if literal.text.starts_with(['\'', '"']) => return Some(literal.name()),
        [mark] if mark.is("?") => stmt.args.first(),
        [mark, number] if mark.is("?") => stmt.args.get(number.text.parse::<usize>().ok()?.checked_sub(1)?),
        [first, rest @ ..]
            if rest.len() == usize::from(first.is_any(&[":", "@"]))
                && first.text.starts_with([':', '@', '$']) =>
        {
            let name: String = expression.iter().map(|word| word.text).collect();
            let named =
                |name: &str| stmt.named_args.iter().rfind(|arg| arg.name == name).map(|arg| &arg.value);
            named(&name).or(named(&name[1..])).or(stmt.args.first())
        }
        _ => None,
    };
    argument?.as_text().map(str::to_owned)
}

#[cfg(test)]
mod tests {
    use tidewell_hrana::NamedArg;

    use super::*;

    #[test]
    fn a_command_may_be_bound_in_any_way_but_has_no_second_row() {
        for (value, is_one) in [("optimize", true), ("rebuild", false)] {
            let value = Value::Text(value.into());
            let positional = Stmt { args: vec![value.clone()], ..Stmt::default() };
            let named = Stmt { named_args: vec![NamedArg { name: "c".into(), value }], ..Stmt::default() };
            for (parameter, stmt) in
                [("?", &positional), ("?1", &positional), (":c", &positional), ("@c", &named), ("$c", &named)]
            {
                assert_eq!(
                    is_command(tokens(&format!("x (x) VALUES ({parameter})")), stmt),
                    is_one,
                    "{parameter}"
                );
            }
        }
        for (rest, is_one) in [
            ("main.\"X\" (x, rowid, a) VALUES ('delete', old.id, f(old.a)); END", true),
            ("x (x, rowid) SELECT 'delete', id FROM t", true),
            ("x (x, a) SELECT 'delete', 1 UNION SELECT NULL, 2", false),
            ("x (x, a) VALUES ('delete', 1), (NULL, 2)", false),
            ("x (x, a) VALUES ('delete' || NULL, 1)", false),
            ("x (a) VALUES ('delete')", false),
            ("x (x, a) SELECT \"delete\", a FROM t", false),
            ("x (x) VALUES ('merge=100,2')", true),
        ] {
            assert_eq!(is_command(tokens(rest), &Stmt::default()), is_one, "{rest}");
        }
    }
}
