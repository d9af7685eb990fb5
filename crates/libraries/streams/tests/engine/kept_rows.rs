//! A drop whose action would reach a row is refused, unless it is part of a tool's whole rebuild.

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
const NO_ACTIONS: [&str; 3] = ["NO ACTION", "RESTRICT", "NO ACTION DEFERRABLE INITIALLY DEFERRED"];
const WHOLE: &str = "al300,bo450 1";

fn schema(action: &str) -> String {
    format!(
        "CREATE TABLE member (id INTEGER PRIMARY KEY, name TEXT, role);
        CREATE TABLE fee (id INTEGER PRIMARY KEY, member REFERENCES member ON DELETE {action}, pence);
        CREATE TABLE note (fee PRIMARY KEY REFERENCES fee ON DELETE CASCADE);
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
    let shouting = "INSERT INTO new (name, id, role)
        SELECT upper(name), CAST(m.id AS DECIMAL(10, 0)) AS id, 7 FROM member AS m";
    for script in [
        format!("{NEW}; {shouting}; {SWAP}"),
        format!("{NEW} | {shouting}; SELECT * FROM new; {SWAP}; INSERT INTO member (name) VALUES ('Cy')"),
        format!("{NEW}; {COPY}; {SWAP}; {NEW}; {shouting}; {SWAP}"),
        format!(
            "{NEW}; {COPY}; {SWAP}; {NEW_FEE}; INSERT INTO new_fee SELECT * FROM fee; DROP TABLE fee; ALTER TABLE new_fee RENAME TO fee"
        ),
        format!(
            "{NEW}; {COPY}; {SWAP}; CREATE TABLE price (pence); INSERT INTO price SELECT DISTINCT pence FROM fee;
            INSERT INTO price VALUES (0); CREATE VIRTUAL TABLE search USING fts5 (pence);
            INSERT INTO search (rowid, pence) SELECT id, pence FROM fee; INSERT INTO search (search) VALUES ('optimize')"
        ),
        format!("SAVEPOINT s; {NEW}; {COPY}; {SWAP}; ROLLBACK TO s; INSERT INTO fee VALUES (9, NULL, 0)"),
    ] {
        for action in ["CASCADE", "SET NULL", "NO ACTION"] {
            assert_eq!(migrate(action, &script).await.as_deref(), Ok(WHOLE), "{action}: {script}");
        }
    }
}

#[tokio::test]
async fn a_rebuild_can_fill_a_full_text_index_whose_rows_cannot_be_counted() {
    for index in ["fts4 (name, content = '')", "fts5 (name, content = '', columnsize = 0)"] {
        let index = index.replace(" = ", "=");
        let script = format!(
            "CREATE VIRTUAL TABLE search USING {index} | {NEW}; {COPY}; {SWAP};
            INSERT INTO search (rowid, name) SELECT id, name FROM member"
        );
        assert_eq!(migrate("CASCADE", &script).await.as_deref(), Ok(WHOLE), "{index}");
    }
}

#[tokio::test]
async fn any_other_drop_whose_action_would_reach_a_row_is_refused() {
    let seed = "VALUES (1, 'Al', 'user'), (2, 'Bo', 'user')";
    let refill = "INSERT INTO member SELECT * FROM new";
    for script in [
        format!("{AFRESH}; {OTHERS}"),
        format!("{AFRESH}; INSERT INTO member {seed}"),
        format!("{NEW}; {COPY} | {AFRESH}; {refill}"),
        format!("{NEW}; {COPY}; {AFRESH}; {refill}"),
        format!(
            "{NEW}; {COPY} | {AFRESH}; {refill} WHERE id = 1; INSERT INTO member VALUES (2, 'Bo', 'user')"
        ),
        format!("{NEW}; INSERT INTO new {seed}; {SWAP}"),
        format!("{NEW}; INSERT INTO new (name, role) SELECT name, role FROM member; {SWAP}"),
        format!("{NEW}; INSERT INTO new SELECT 3 - id, name, role FROM member; {SWAP}"),
        format!("{NEW}; INSERT INTO new SELECT CAST(id AS INT) % 2 + abs(1), name, role FROM member; {SWAP}"),
        format!("{NEW}; {COPY}; UPDATE new SET id = -id; UPDATE new SET id = 3 + id; {SWAP}"),
        format!("{NEW}; INSERT INTO new VALUES (2, 'Cy', 'user') | {COPY} WHERE id = 1; {SWAP}"),
        format!(
            "{}; INSERT INTO new VALUES (2, 'Cy', 'user'); {COPY}; {SWAP}",
            NEW.replace("KEY", "KEY ON CONFLICT IGNORE")
        ),
        format!(
            "{NEW}; CREATE TEMP TABLE member AS SELECT 3 - id AS id, name, role FROM member; {COPY};
            DROP TABLE main.member; ALTER TABLE new RENAME TO member"
        ),
        format!("{NEW}; SAVEPOINT s; {COPY}; ROLLBACK TO s; {SWAP}"),
        format!("{NEW}; {COPY}; DROP TABLE member"),
        format!(
            "{NEW}; {COPY}; DROP TABLE member; ALTER TABLE new ALTER COLUMN name TO name; ALTER TABLE new RENAME TO member"
        ),
        format!(
            "{NEW}; {COPY}; DROP TABLE member; SAVEPOINT s; ALTER TABLE new RENAME TO member; ROLLBACK TO s;
            CREATE TABLE member (id INTEGER PRIMARY KEY, name, role); {OTHERS}"
        ),
    ] {
        for action in ["CASCADE", "SET NULL", "SET DEFAULT"] {
            let refusal = migrate(action, &script).await.expect_err(&script);
            let cures = ["foreign_keys = OFF before BEGIN", "DELETE FROM member"];
            assert!(cures.iter().all(|cure| refusal.contains(cure)), "{action}: {script}: {refusal}");
        }
    }
}

#[tokio::test]
async fn a_key_with_no_action_gives_its_children_to_no_other_parents() {
    let renamed = AFRESH.replace("name TEXT, role", "called, rank");
    for script in [
        format!("{AFRESH}; {OTHERS}"),
        format!("{NEW}; {COPY}; {AFRESH}; {OTHERS}"),
        format!("{NEW}; INSERT INTO new (name) SELECT name FROM member ORDER BY id DESC; {SWAP}"),
        format!("{AFRESH}; {OTHERS}; {NEW}; {COPY}; {SWAP}"),
        format!("{AFRESH}; ALTER TABLE member RENAME TO m; {}", OTHERS.replace("member", "m")),
        format!("{AFRESH}; SAVEPOINT s; DELETE FROM fee; {OTHERS}; ROLLBACK TO s; {OTHERS}"),
        format!("{renamed}; INSERT INTO member VALUES (1, 'Cy', 'user'), (2, 'Di', 'user')"),
        format!("{NEW}; INSERT INTO new SELECT 3 - id, name, role FROM member; {SWAP}"),
        format!(
            "{NEW}; {COPY}; DROP TABLE member; UPDATE new SET id = -id; UPDATE new SET id = 3 + id;
            ALTER TABLE new RENAME TO member"
        ),
    ] {
        for action in NO_ACTIONS {
            let refusal = migrate(action, &script).await.expect_err(&script);
            assert!(refusal.contains("other parents"), "{action}: {script}: {refusal}");
        }
    }
    let orphan = "PRAGMA foreign_keys = OFF; INSERT INTO fee VALUES (9, 99, 0); PRAGMA foreign_keys = ON";
    for before in ["", orphan] {
        for removal in ["DELETE FROM member", "UPDATE member SET id = -id"] {
            let others = "INSERT INTO member VALUES (1, 'Cy', 'user'), (2, 'Di', 'user')";
            let script = format!("{before} | {NEW}; {COPY}; {SWAP}; {removal}; {others}");
            migrate("NO ACTION", &script).await.expect_err(&script);
        }
    }
}

#[tokio::test]
async fn a_key_with_no_action_lets_the_same_parents_return_or_the_children_go() {
    let back = format!("{AFRESH}; INSERT INTO member SELECT * FROM new");
    for (script, rows) in [
        (format!("{NEW}; {COPY}; {back}; {OTHERS}; UPDATE member SET role = 0"), WHOLE),
        (format!("{NEW}; {COPY} | {back} WHERE id = 1; DELETE FROM fee WHERE id = 2"), "al300 1"),
        (format!("{AFRESH}; DELETE FROM fee; {OTHERS}; INSERT INTO fee VALUES (1, 2, 5)"), "di5 0"),
    ] {
        for action in NO_ACTIONS {
            assert_eq!(migrate(action, &script).await.as_deref(), Ok(rows), "{action}: {script}");
        }
    }
}

#[tokio::test]
async fn saved_rows_are_not_put_back_beside_the_kept_ones() {
    let rebuild = format!(
        "CREATE TABLE fees AS SELECT * FROM fee; CREATE TABLE notes AS SELECT * FROM note; {NEW}; {COPY}; {SWAP}"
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
async fn children_that_could_be_put_back_twice_stop_a_rebuild() {
    for (columns, index, is_safe) in [
        ("", "", false),
        ("", "CREATE UNIQUE INDEX one ON tag (fee)", false),
        ("NOT NULL", "CREATE INDEX one ON tag (fee)", false),
        ("NOT NULL", "CREATE UNIQUE INDEX one ON tag (fee) WHERE fee > 1", false),
        ("NOT NULL", "CREATE UNIQUE INDEX one ON tag (fee, nullif(fee, 1))", false),
        ("NOT NULL", "CREATE UNIQUE INDEX one ON tag (fee)", true),
    ] {
        let script = format!(
            "CREATE TABLE tag (fee {columns} REFERENCES fee ON DELETE CASCADE); {index}; INSERT INTO tag VALUES (1) |
            {NEW}; {COPY}; {SWAP}"
        );
        match migrate("CASCADE", &script).await {
            Ok(rows) => assert!(is_safe && rows == WHOLE, "{script}"),
            Err(refusal) => assert!(!is_safe && refusal.contains("tag has no primary key"), "{refusal}"),
        }
    }
}

#[tokio::test]
async fn alembic_and_knex_rebuild_a_table_whose_children_have_no_key() {
    let tags = "CREATE TABLE tag (member REFERENCES member ON DELETE CASCADE, word); INSERT INTO tag VALUES (2, 'x')";
    for name in ["_alembic_tmp_member", "_knex_temp_alter123"] {
        let rebuild = format!("{NEW} | {COPY}; {SWAP}").replace("new", name);
        let script =
            format!("{tags}; {rebuild}; UPDATE fee SET pence = 1 WHERE member IN (SELECT member FROM tag)");
        assert_eq!(migrate("CASCADE", &script).await.as_deref(), Ok("al300,bo1 1"));
        for script in [
            format!("{tags}; {rebuild}; INSERT INTO tag VALUES (2, 'x')"),
            format!("{tags}; CREATE TABLE saved AS SELECT * FROM tag; {rebuild}"),
        ] {
            migrate("CASCADE", &script).await.expect_err(&script);
        }
    }
}

#[tokio::test]
async fn a_child_that_loses_its_foreign_key_is_no_saved_copy_of_itself() {
    let rebuild = format!("{NEW} | {COPY}; {SWAP}").replace("new", "_alembic_tmp_member");
    let script = format!(
        "CREATE TABLE tag (member REFERENCES member ON DELETE CASCADE, word); INSERT INTO tag VALUES (2, 'x');
        {rebuild}; CREATE TABLE _alembic_tmp_tag (member, word); INSERT INTO _alembic_tmp_tag SELECT * FROM tag;
        DROP TABLE tag; ALTER TABLE _alembic_tmp_tag RENAME TO tag"
    );
    assert_eq!(migrate("CASCADE", &script).await.as_deref(), Ok(WHOLE));
}

#[tokio::test]
async fn children_that_were_saved_without_their_keys_stop_a_rebuild() {
    for (save, is_safe) in [
        ("CREATE TABLE fees AS SELECT member, pence FROM fee", false),
        ("CREATE TEMP TABLE fees AS SELECT member, pence FROM fee", false),
        ("CREATE TABLE fees AS SELECT member, pence FROM fee WHERE pence > 300", false),
        ("CREATE TABLE fees AS SELECT * FROM fee", true),
        ("CREATE TABLE fees AS SELECT member FROM fee", true),
        ("CREATE TABLE fees AS SELECT member, pence + 1 AS pence FROM fee", true),
    ] {
        match migrate("CASCADE", &format!("{save} | {NEW}; {COPY}; {SWAP}")).await {
            Ok(rows) => assert!(is_safe && rows == WHOLE, "{save}"),
            Err(refusal) => assert!(!is_safe && refusal.contains("fees holds"), "{refusal}"),
        }
    }
}

/// A program may put them back with new values in the other columns.
#[tokio::test]
async fn children_that_were_saved_without_some_columns_stop_a_rebuild() {
    let remarks = "CREATE TABLE remark (id INTEGER PRIMARY KEY, member REFERENCES member ON DELETE CASCADE, author, body,
            changed_at, made DEFAULT CURRENT_TIME, unused, size AS (length(body)));
        INSERT INTO remark (member, author, body, changed_at) VALUES (1, 'Cy', 'x', 5), (1, 'Cy', 'y', 6)";
    for columns in ["member, author, body, changed_at", "member, author, body"] {
        for (key, name) in [("", "_alembic_tmp_member"), ("", "new"), (", PRIMARY KEY (member, body)", "new")]
        {
            let script = format!(
                "{remarks}; CREATE TABLE other ({columns}{key}); INSERT INTO other SELECT {columns} FROM remark; {}",
                format!("{NEW} | {COPY}; {SWAP}").replace("new", name)
            );
            let refusal = migrate("CASCADE", &script).await.expect_err(&script);
            assert!(refusal.contains("other holds"), "{script}: {refusal}");
        }
    }
}

#[tokio::test]
async fn a_rebuild_in_another_order_is_refused_if_an_action_would_reach_a_row() {
    for script in [
        format!("{NEW}; {COPY}; UPDATE new SET role = id, name = upper(name) WHERE id > 0; {SWAP}"),
        format!("{NEW}; {COPY} | {SWAP}; UPDATE member SET role = 'changed'"),
        format!(
            "CREATE TEMP TABLE saved AS SELECT * FROM member; {AFRESH}; INSERT INTO member SELECT id, upper(name), 0 FROM saved"
        ),
        format!(
            "{NEW}; {COPY} | {AFRESH}; INSERT INTO member VALUES (0, 'nobody', 0); INSERT INTO member SELECT * FROM new;
            {OTHERS}"
        ),
        format!("{NEW}; {COPY} WHERE id = 1; {SWAP}; INSERT INTO member VALUES (2, 'Bo', 'user')"),
        format!("{NEW}; {COPY}; ALTER TABLE new RENAME role TO kind | {SWAP}"),
        format!("SAVEPOINT s; {AFRESH}; {OTHERS}; ROLLBACK TO s; INSERT INTO fee VALUES (9, NULL, 0)"),
    ] {
        for action in ["CASCADE", "SET NULL"] {
            let refusal = migrate(action, &script).await.expect_err(&script);
            assert!(refusal.contains("follows no rebuild's copy"), "{action}: {script}: {refusal}");
        }
    }
}

#[tokio::test]
async fn children_that_a_later_transaction_puts_back_with_their_keys_are_not_doubled() {
    let script = |verb| {
        format!(
            "{NEW}; {COPY}; {SWAP}; COMMIT; BEGIN; {verb} INTO fee VALUES (1, 1, 300), (2, 2, 450); {verb} INTO note VALUES (1)"
        )
    };
    assert!(migrate("CASCADE", &script("INSERT")).await.unwrap_err().contains("UNIQUE"));
    for script in ["INSERT OR IGNORE", "REPLACE"].map(script) {
        assert_eq!(migrate("CASCADE", &script).await, Ok(in_sqlite(&script)));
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
    ] {
        assert_eq!(migrate("CASCADE", &script).await, Ok(in_sqlite(&script)), "{script}");
    }
    let script =
        format!("PRAGMA foreign_keys = OFF | {NEW}; {COPY}; {AFRESH}; INSERT INTO member SELECT * FROM new");
    assert_eq!(migrate("CASCADE", &script).await.as_deref(), Ok(WHOLE));
}
