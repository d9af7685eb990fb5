//! A statement without its literals, so that all its runs add up and none of its data is kept.

use tidewell_sql_text::tokens;

/// No more of a statement than this is looked at.
pub const READ_BYTES_MAX: usize = 4096;
const BYTES_MAX: usize = 1000;

/// Values become `?`, and a list of values or of rows becomes its first and `...`. Comments go.
pub fn fingerprint(sql: &str) -> String {
    let read = &sql[..sql.floor_char_boundary(READ_BYTES_MAX)];
    let (mut text, mut end, mut was_value) = (String::new(), 0, false);
    for token in tokens(read).take_while(|token| !token.is(";")) {
        let is_adjacent = token.start == end;
        let is_value = matches!(token.text.as_bytes(), [b'0'..=b'9' | b'\'' | b'?', ..] | [b'.', _, ..]);
        end = token.end();
        if is_adjacent && was_value && is_value {
            continue;
        }
        if is_adjacent && token.text.starts_with('\'') && text.ends_with(['x', 'X']) {
            text.pop();
        } else if !is_adjacent && !text.is_empty() && !text.ends_with('(') && !token.is_any(&[",", ")"])
            || text.ends_with(',')
        {
            text.push(' ');
        }
        was_value = is_value;
        text.push_str(if is_value { "?" } else { token.text });
        for (list, short) in [
            ("?, ?", "?, ..."),
            ("..., ?", "..."),
            ("), (?, ...)", "), ..."),
            ("), (?)", "), ..."),
            ("..., (?, ...)", "..."),
            ("..., (?)", "..."),
        ] {
            if let Some(start) = text.strip_suffix(list).map(str::len) {
                text.replace_range(start.., short);
            }
        }
    }
    if text.len() > BYTES_MAX || read.len() < sql.len() {
        text.truncate(text.floor_char_boundary(BYTES_MAX));
        // Where a long list was cut says nothing.
        text.truncate(text.rfind("), ...").map_or(text.len(), |at| at + 2));
        text.push_str(" ...");
    }
    text
}

#[test]
fn runs_of_one_statement_are_alike_and_keep_no_value() {
    let rows = |count| format!("INSERT INTO t VALUES {}", vec!["(1,'secret')"; count].join(","));
    for (sql, expected) in [
        ("select * from t2 where a='it''s' /* secret */ and b=1.5e-3;", "select * from t2 where a=? and b=?"),
        (
            "SELECT x FROM t WHERE id IN ( 1,2 , ?3 ) OR k = x'00ff'",
            "SELECT x FROM t WHERE id IN (?, ...) OR k = ?",
        ),
        ("UPDATE \"t\"\n  SET a = :a", "UPDATE \"t\" SET a = :a"),
        (&rows(3), "INSERT INTO t VALUES (?, ...), ..."),
        (&rows(9000), "INSERT INTO t VALUES (?, ...), ..."),
    ] {
        assert_eq!(fingerprint(sql), expected);
    }
}
