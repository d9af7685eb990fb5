//! A transaction that drops a parent is a rebuild, which keeps the children, or gets SQLite's rows, or is refused.

use tidewell_hrana::{StreamRequest, code};

use crate::host::{Client, TestDb};

const NEW: &str = "CREATE TABLE new (id INTEGER PRIMARY KEY, name TEXT, role)";
const SWAP: &str = "DROP TABLE member; ALTER TABLE new RENAME TO member";
const AFRESH: &str = "DROP TABLE member; CREATE TABLE member (id INTEGER PRIMARY KEY, name TEXT, role)";
const COPY: &str = "INSERT INTO new SELECT * FROM member";
const OTHERS: &str = "INSERT INTO member (name, role) VALUES ('Cy', 'user'), ('Di', 'user')";
const NEW_FEE: &str =
    "CREATE TABLE new_fee (id INTEGER PRIMARY KEY, member REFERENCES member ON DELETE CASCADE, pence)";
const ROWS: &str =
    "SELECT coalesce(group_concat(lower(name) || pence), '') || ' ' || (SELECT count(*) FROM note)
    FROM fee JOIN member ON member.id = fee.member";
const WHOLE: &str = "al300,bo450 1";

fn schema(action: &str) -> String {
    format!(
        "CREATE TABLE member (id INTEGER PRIMARY KEY, name TEXT, role);
        CREATE TABLE fee (id INTEGER PRIMARY KEY, member REFERENCES member ON DELETE {action}, pence);
        CREATE TABLE note (fee REFERENCES fee ON DELETE CASCADE);
        INSERT INTO member VALUES (1, 'Al', 'user'), (2, 'Bo', 'user');
        INSERT INTO fee VALUES (1, 1, 300), (2, 2, 450); INSERT INTO note VALUES (1)"
    )
}

/// Gives the rows afterwards, or the refusal's message. `|` in the script stands where its transaction begins.
async fn migrate(action: &str, script: &str) -> Result<String, String> {
    let db = TestDb::new(&schema(action)).await;
    let (before, within) = script.split_once('|').unwrap_or(("", script));
    let sql = Some(format!("{before}; BEGIN; {within}; COMMIT"));
    let outcome = db.stream().request(StreamRequest::Sequence { sql, sql_id: None }).await;
    let rows = db.stream().ok(ROWS).await;
    outcome.map(|_| rows.clone()).map_err(|error| {
        assert_eq!((&*error.code, &*rows), (code::SQLITE_CONSTRAINT, WHOLE), "{script}: {error}");
        error.message
    })
}

#[tokio::test]
async fn a_rebuild_keeps_its_children_whatever_it_does_to_its_other_columns() {
    let shouting =
        "INSERT INTO new (name, id, role) SELECT upper(name), CAST(m.id AS INTEGER), 7 FROM member AS m";
    for script in [
        format!("{NEW}; {shouting}; {SWAP}"),
        format!("{NEW} | {shouting}; {SWAP}; INSERT INTO member (name) VALUES ('Cy')"),
        format!("{NEW}; {COPY}; UPDATE new SET role = id, name = upper(name) WHERE id > 0; {SWAP}"),
        format!("{NEW}; {COPY} | {SWAP}; UPDATE member SET role = 'changed'"),
        format!("{NEW}; {COPY}; {SWAP}; {NEW}; {shouting}; {SWAP}"),
        format!(
            "CREATE TEMP TABLE saved AS SELECT * FROM member; {AFRESH}; INSERT INTO member SELECT id, upper(name), 0 FROM saved"
        ),
        format!(
            "{NEW}; {COPY} | {AFRESH}; INSERT INTO member VALUES (0, 'nobody', 0); INSERT INTO member SELECT * FROM new;
            {OTHERS}"
        ),
        format!("{NEW}; {COPY} WHERE id = 1; {SWAP}; INSERT INTO member VALUES (2, 'Bo', 'user')"),
        format!("{NEW}; {COPY}; ALTER TABLE new RENAME role TO kind | {SWAP}"),
        format!(
            "{NEW}; {COPY}; {SWAP}; {NEW_FEE}; INSERT INTO new_fee SELECT * FROM fee; DROP TABLE fee; ALTER TABLE new_fee RENAME TO fee"
        ),
        format!(
            "{NEW}; {COPY}; {SWAP}; CREATE TABLE price (pence); INSERT INTO price SELECT DISTINCT pence FROM fee;
            INSERT INTO price VALUES (0); CREATE VIRTUAL TABLE search USING fts5 (pence);
            INSERT INTO search (rowid, pence) SELECT id, pence FROM fee; INSERT INTO search (search) VALUES ('optimize')"
        ),
        format!("SAVEPOINT s; {AFRESH}; {OTHERS}; ROLLBACK TO s; INSERT INTO fee VALUES (9, NULL, 0)"),
    ] {
        for action in ["CASCADE", "SET NULL", "NO ACTION"] {
            assert_eq!(migrate(action, &script).await.as_deref(), Ok(WHOLE), "{action}: {script}");
        }
    }
}

#[tokio::test]
async fn kept_rows_are_not_given_to_other_parents() {
    let parked = "CREATE TABLE parked AS SELECT * FROM fee; DROP TABLE note; DROP TABLE fee";
    for script in [
        format!("{AFRESH}; {OTHERS}"),
        "DROP TABLE member; CREATE TABLE member (id INTEGER PRIMARY KEY, email); INSERT INTO member (id) VALUES (1), (2)"
            .to_owned(),
        format!("CREATE TABLE archive AS SELECT * FROM member; {AFRESH}; {OTHERS}"),
        format!("{NEW}; INSERT INTO new (name, role) SELECT name, role FROM member ORDER BY name DESC; {SWAP}"),
        format!("{NEW}; INSERT INTO new SELECT 3 - id, name, role FROM member; {SWAP}"),
        format!("{NEW}; {COPY}; UPDATE new SET id = -id; UPDATE new SET role = role, id = 3 + id; {SWAP}"),
        format!("{NEW}; {COPY} WHERE id = 1; {SWAP}; INSERT INTO member (name) VALUES ('Cy')"),
        format!("{NEW}; INSERT INTO new VALUES (2, 'Cy', 'user') | {COPY} WHERE id = 1; {SWAP}"),
        format!("{NEW}; {COPY}; DROP TABLE member; SAVEPOINT s; ALTER TABLE new RENAME TO member; DELETE FROM note;
            ROLLBACK TO s; CREATE TABLE member (id INTEGER PRIMARY KEY, name, role); {OTHERS}"),
        format!("{AFRESH}; {OTHERS}; {NEW}; {COPY}; {SWAP}"),
        format!("{AFRESH}; {OTHERS}; ALTER TABLE member RENAME name TO called"),
        format!("{AFRESH}; {OTHERS}; ALTER TABLE member RENAME TO person"),
        format!("{AFRESH}; {parked}; {OTHERS}; {NEW_FEE}; INSERT INTO new_fee SELECT * FROM parked"),
    ] {
        for action in ["CASCADE", "SET NULL", "NO ACTION"] {
            let refusal = migrate(action, &script).await.expect_err(&script);
            assert!(refusal.contains("before the drop"), "{action}: {script}: {refusal}");
        }
    }
}

#[tokio::test]
async fn saved_rows_are_not_put_back_beside_the_kept_ones() {
    let rebuild = format!(
        "CREATE TABLE fees AS SELECT NULL, member, pence FROM fee; CREATE TABLE notes AS SELECT * FROM note |
        {NEW}; {COPY}; {SWAP}"
    );
    let trigger =
        "CREATE TRIGGER t AFTER UPDATE ON member BEGIN INSERT INTO fee VALUES (NULL, new.id, 5); END";
    for (action, rest) in [
        ("CASCADE", "INSERT INTO fee SELECT * FROM fees".to_owned()),
        ("SET NULL", "DELETE FROM fee WHERE member IS NULL; INSERT INTO fee SELECT * FROM fees".to_owned()),
        ("CASCADE", "INSERT INTO note SELECT * FROM notes".to_owned()),
        ("CASCADE", "ALTER TABLE fee RENAME TO due; INSERT INTO due VALUES (NULL, 1, 300)".to_owned()),
        ("CASCADE", format!("{trigger}; UPDATE member SET role = 0")),
        (
            "CASCADE",
            format!(
                "{NEW_FEE}; INSERT INTO new_fee SELECT * FROM fee; INSERT INTO new_fee SELECT * FROM fees"
            ),
        ),
    ] {
        let refusal = migrate(action, &format!("{rebuild}; {rest}")).await.expect_err(&rest);
        assert!(refusal.contains("could double them"), "{rest}: {refusal}");
    }
}

#[tokio::test]
async fn a_migration_that_saves_every_child_gets_sqlites_rows() {
    let (fees, notes) =
        ("CREATE TABLE fees AS SELECT * FROM fee", "CREATE TABLE notes AS SELECT * FROM note");
    let (put_fees, put_notes) =
        ("INSERT INTO fee SELECT * FROM fees", "INSERT INTO note SELECT * FROM notes");
    let rebuild = format!("{NEW}; {COPY}; {SWAP}");
    for rest in [
        format!("{put_fees}; {put_notes}"),
        format!("PRAGMA defer_foreign_keys = ON; {put_notes}; {put_fees}"),
        "INSERT OR IGNORE INTO fee SELECT id, member, pence + 1 FROM fees WHERE id = 2".to_owned(),
    ] {
        let script = format!("{fees}; {notes}; {rebuild}; {rest}");
        assert_eq!(migrate("CASCADE", &script).await, Ok(in_sqlite(&script)), "{rest}");
    }
    // A late cascade would delete rows that are unsaved, or back already.
    for script in [
        format!("{fees}; {rebuild}; {put_fees}"),
        format!("{fees}; {notes}; {rebuild}; DELETE FROM note; {put_notes}; {put_fees}"),
        format!("{fees} WHERE pence > 400; {notes}; {rebuild}; {put_fees}"),
        format!(
            "CREATE TABLE sums AS SELECT member, sum(pence) AS due FROM fee GROUP BY 1; {notes}; {rebuild};
            INSERT INTO fee (member, pence) SELECT member, -due FROM sums"
        ),
    ] {
        assert!(migrate("CASCADE", &script).await.expect_err(&script).contains("could double them"));
    }
}

#[tokio::test]
async fn a_reseed_with_the_same_values_is_refused_if_sqlite_would_run_an_action() {
    for seed in [
        "VALUES (1, 'Al', 'user'), (2, 'Bo', 'user')",
        "VALUES (1, 'Al', 'user'); INSERT INTO member VALUES (2, 'Bo', 'user')",
        "SELECT 1, 'Al', 'user' UNION ALL SELECT 2, 'Bo', 'user'",
        "VALUES (1, 'Al', 'user'); INSERT INTO member SELECT * FROM new WHERE id = 2",
    ] {
        let script = format!("{NEW}; {COPY} | {AFRESH}; INSERT INTO member {seed}");
        for action in ["CASCADE", "SET NULL"] {
            assert!(migrate(action, &script).await.expect_err(seed).contains("before the drop"));
        }
        assert_eq!(migrate("NO ACTION", &script).await.as_deref(), Ok(WHOLE), "{seed}");
    }
}

/// An open bug. A rebuild from an earlier copy sends the same statements.
#[tokio::test]
#[should_panic(expected = "the children have stayed")]
async fn a_reseed_from_a_table_with_the_same_values_gets_sqlites_rows_or_a_refusal() {
    let script = format!("{NEW}; {COPY}; COMMIT; BEGIN; {AFRESH}; INSERT INTO member SELECT * FROM new");
    reseed(&script).await;
}

/// An open bug. Only an `INSERT` into the dropped table's name is taken for a seed.
#[tokio::test]
#[should_panic(expected = "the children have stayed")]
async fn a_reseed_of_a_new_table_that_is_then_renamed_gets_sqlites_rows_or_a_refusal() {
    reseed(&format!("{NEW}; INSERT INTO new VALUES (1, 'Al', 'user'), (2, 'Bo', 'user'); {SWAP}")).await;
}

/// An open bug. Only the first parents to return are judged by where they come from.
#[tokio::test]
#[should_panic(expected = "the children have stayed")]
async fn a_reseed_that_follows_a_partial_copy_gets_sqlites_rows_or_a_refusal() {
    let fill =
        "INSERT INTO member SELECT * FROM new WHERE id = 1; INSERT INTO member VALUES (2, 'Bo', 'user')";
    reseed(&format!("{NEW}; {COPY}; COMMIT; BEGIN; {AFRESH}; {fill}")).await;
}

async fn reseed(script: &str) {
    let rows = migrate("CASCADE", script).await;
    assert!(rows.is_err() || rows == Ok(in_sqlite(script)), "the children have stayed");
}

const SAVE: &str =
    "CREATE TABLE fees AS SELECT member, pence FROM fee; CREATE TEMP TABLE notes AS SELECT * FROM note";
const PUT_BACK: &str = "INSERT INTO fee (member, pence) SELECT * FROM fees";

#[tokio::test]
async fn children_that_a_later_transaction_puts_back_are_not_doubled() {
    let rebuilt = format!("{SAVE}; BEGIN; {NEW}; {COPY}; {SWAP}; COMMIT");
    for rest in [
        format!("| {PUT_BACK}"),
        format!("; {PUT_BACK} |"),
        "| INSERT INTO fee SELECT NULL, f.member, pence FROM fees f".to_owned(),
        "| INSERT INTO note SELECT * FROM notes".to_owned(),
    ] {
        let refusal = migrate("CASCADE", &format!("{rebuilt} {rest}")).await.expect_err(&rest);
        assert!(refusal.contains("would double them"), "{rest}: {refusal}");
    }
    for (action, script, rows) in [
        ("CASCADE", format!("{rebuilt} | DELETE FROM fee; {PUT_BACK}"), "al300,bo450 0"),
        ("CASCADE", format!("{rebuilt} | {PUT_BACK} WHERE true"), "al300,bo450,al300,bo450 1"),
        (
            "CASCADE",
            format!("{rebuilt} | UPDATE fees SET pence = 300; {PUT_BACK}"),
            "al300,bo450,al300,bo300 1",
        ),
        ("CASCADE", format!("{SAVE} | {PUT_BACK}"), "al300,bo450,al300,bo450 1"),
        ("NO ACTION", format!("{rebuilt} | {PUT_BACK}"), "al300,bo450,al300,bo450 1"),
    ] {
        assert_eq!(migrate(action, &script).await.as_deref(), Ok(rows), "{script}");
    }
}

#[tokio::test]
async fn a_copy_that_doubles_only_some_rows_or_none_is_not_refused() {
    let rebuilt = format!("{SAVE}; BEGIN; {NEW}; {COPY}; {SWAP}; COMMIT");
    let namesake = format!("{rebuilt} | CREATE TEMP TABLE fee AS SELECT member, pence FROM fee");
    let put_back = "INSERT INTO main.fee (member, pence) SELECT * FROM temp.fee";
    let scripts = [
        format!("{rebuilt} | UPDATE fees SET member = 1, pence = 300; {PUT_BACK}"),
        format!("{namesake}; DELETE FROM main.fee; {put_back}"),
    ];
    assert_eq!(
        [migrate("CASCADE", &scripts[0]).await.as_deref(), migrate("CASCADE", &scripts[1]).await.as_deref()],
        [Ok("al300,bo450,al300,al300 1"), Ok("al300,bo450 0")]
    );
    for insert in [put_back, "INSERT INTO main.fee SELECT NULL, * FROM fee"] {
        let refusal = migrate("CASCADE", &format!("{namesake}; {insert}")).await.expect_err(insert);
        assert!(refusal.contains("would double them"), "{refusal}");
    }
}

/// An open bug. An application's own inserts are the same statements.
#[tokio::test]
#[should_panic(expected = "the children are doubled")]
async fn children_that_a_later_transaction_puts_back_one_by_one_are_not_doubled() {
    let script =
        format!("{NEW}; {COPY}; {SWAP}; COMMIT; BEGIN; INSERT INTO fee (member, pence) VALUES (1, 300)");
    let rows = migrate("CASCADE", &script).await;
    assert!(rows.is_err() || rows == Ok(in_sqlite(&script)), "the children are doubled");
}

fn in_sqlite(script: &str) -> String {
    let plain = rusqlite::Connection::open_in_memory().unwrap();
    plain.execute_batch(&format!("{}; BEGIN; {script}; COMMIT", schema("CASCADE"))).unwrap();
    plain.query_row(ROWS, [], |row| row.get(0)).unwrap()
}

#[tokio::test]
async fn the_way_that_each_refusal_names_gives_sqlites_rows() {
    for script in [
        format!(
            "CREATE TABLE fees AS SELECT * FROM fee; {NEW}; {COPY}; {SWAP}; DELETE FROM fee;
            INSERT INTO fee SELECT * FROM fees WHERE id = 1; INSERT INTO fee SELECT * FROM fees WHERE id = 2"
        ),
        format!("DELETE FROM member; {AFRESH}; {OTHERS}; INSERT INTO fee VALUES (1, 2, 5)"),
        format!("{AFRESH}; {OTHERS}; DELETE FROM fee; INSERT INTO fee VALUES (1, 2, 5)"),
        format!(
            "{AFRESH}; DROP TABLE note; DROP TABLE fee; {}; CREATE TABLE note (x); {OTHERS};
            INSERT INTO fee VALUES (1, 2, 5)",
            NEW_FEE.replace("new_fee", "fee")
        ),
    ] {
        assert_eq!(migrate("CASCADE", &script).await, Ok(in_sqlite(&script)), "{script}");
    }
}
