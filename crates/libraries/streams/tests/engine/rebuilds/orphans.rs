//! Rows that were orphans already neither stop a rebuild nor hide a new violation.

use super::*;

#[tokio::test]
async fn orphans_from_before_do_not_stop_a_rebuild() {
    let mut stream = family("CASCADE").await.stream();
    stream
        .script("PRAGMA foreign_keys = OFF; INSERT INTO child VALUES (9, 9); PRAGMA foreign_keys = ON")
        .await;
    stream.script(&format!("BEGIN; {COPY}; {SWAP}; COMMIT")).await;
    assert_eq!(stream.ok("SELECT count(*) FROM child").await, "4");
}

#[tokio::test]
async fn filling_a_dropped_table_again_hides_no_deferred_violation() {
    let (orphan, drop) =
        ("INSERT INTO child VALUES (9, 99)", "CREATE TABLE saved AS SELECT id FROM p; DROP TABLE p");
    let (create, other) = ("CREATE TABLE p (id INTEGER PRIMARY KEY)", "INSERT INTO grandchild VALUES (99)");
    let in_temp = "CREATE TEMP TABLE a (id PRIMARY KEY); CREATE TEMP TABLE b (a REFERENCES a); INSERT INTO b VALUES (1)";
    for steps in
        [[in_temp, drop, create], [other, drop, create], [drop, create, other], [orphan, drop, create]]
    {
        let db = family("NO ACTION").await;
        let mut stream = db.stream();
        let steps = steps.join("; ");
        stream
            .script(&format!(
                "BEGIN; PRAGMA defer_foreign_keys = ON; {steps}; INSERT INTO p SELECT * FROM saved"
            ))
            .await;
        assert_eq!(stream.fails("COMMIT").await, code::SQLITE_CONSTRAINT, "{steps}");
        stream.ok("ROLLBACK").await;
        assert_whole(&db, &steps).await;
    }
}

#[tokio::test]
async fn a_statement_that_mends_the_orphans_of_a_drop_hides_none_of_its_own() {
    let (plain, refill) = ("CREATE TABLE p (id INTEGER PRIMARY KEY, q)", "INSERT INTO p SELECT * FROM saved");
    let on =
        |event: &str, action: &str| format!("{plain}; CREATE TRIGGER g BEFORE {event} BEGIN {action}; END");
    for timing in ["", "DEFERRABLE INITIALLY DEFERRED"] {
        for (set_up, statement) in [
            (on("INSERT ON p WHEN new.id = 1", "INSERT INTO d VALUES (99)"), refill),
            (on("INSERT ON p WHEN new.id = 1", "DELETE FROM q"), refill),
            (on("DELETE ON c WHEN old.p = 1", "INSERT INTO d VALUES (99)"), "DELETE FROM c"),
            (format!("CREATE TABLE p (id INTEGER PRIMARY KEY, q REFERENCES q {timing})"), refill),
        ] {
            let db = TestDb::new(&format!(
                "{plain}; CREATE TABLE c (p REFERENCES p {timing});
                CREATE TABLE q (id INTEGER PRIMARY KEY); CREATE TABLE d (q REFERENCES q {timing});
                INSERT INTO p VALUES (1, 99), (2, 1); INSERT INTO c VALUES (1), (2);
                INSERT INTO q VALUES (1); INSERT INTO d VALUES (1)"
            ))
            .await;
            let mut stream = db.stream();
            stream
                .script(&format!("BEGIN; CREATE TABLE saved AS SELECT * FROM p; DROP TABLE p; {set_up}"))
                .await;
            // The statement may fail by itself. The drop's orphans then stop the commit.
            stream.run(Stmt::new(statement)).await.ok();
            assert_eq!(stream.fails("COMMIT").await, code::SQLITE_CONSTRAINT, "{timing} {set_up}");
        }
    }
}

#[tokio::test]
async fn old_orphans_of_another_key_do_not_stop_a_table_from_being_filled_again() {
    let columns = "(id INTEGER PRIMARY KEY, q REFERENCES q)";
    let db = TestDb::new(&format!(
        "PRAGMA foreign_keys = OFF; CREATE TABLE p {columns}; CREATE TABLE c (p REFERENCES p);
        CREATE TABLE q (id INTEGER PRIMARY KEY); CREATE TABLE d (q REFERENCES q);
        INSERT INTO q VALUES (1); INSERT INTO d VALUES (99); INSERT INTO p VALUES (1, 1); INSERT INTO c VALUES (1)"
    ))
    .await;
    db.stream()
        .script(&format!("BEGIN; DROP TABLE p; CREATE TABLE p {columns}; INSERT INTO p VALUES (1, 1); END"))
        .await;
}

#[tokio::test]
async fn a_rebuild_cannot_trade_an_old_orphan_for_a_new_one() {
    for mend in ["INSERT INTO p VALUES (9)", "DELETE FROM child WHERE p = 9"] {
        let mut stream = family("NO ACTION").await.stream();
        stream
            .script("PRAGMA foreign_keys = OFF; INSERT INTO child VALUES (9, 9); PRAGMA foreign_keys = ON")
            .await;
        stream.script(&format!("BEGIN; {COPY} WHERE id = 1; {SWAP}; {mend}")).await;
        assert_refused(&mut stream, "COMMIT").await;
        stream.script("INSERT INTO p VALUES (2); COMMIT").await;
    }
    let db = family("CASCADE").await;
    db.stream().script("PRAGMA foreign_keys = OFF; INSERT INTO child VALUES (9, 9)").await;
    let trade = format!("{COPY} WHERE id = 1; INSERT INTO copy VALUES (9)");
    one_by_one(&db, &trade.replace("copy", "__new_p")).await;
    assert_refused(&mut db.stream(), "DROP TABLE p").await;
    assert_drop_refused(&mut db.stream(), &format!("BEGIN; {trade}; {SWAP}")).await;
    assert_eq!(db.stream().ok("SELECT group_concat(p) FROM child").await, "1,2,9");
}

#[tokio::test]
async fn a_dropped_tables_violations_go_with_it() {
    for (parent, other) in [("tree", 1), ("p", 1), ("tree", 99)] {
        let deferred = "DEFERRABLE INITIALLY DEFERRED";
        let mut stream = TestDb::new(&format!(
            "CREATE TABLE p (id INTEGER PRIMARY KEY); INSERT INTO p VALUES (1), (2);
            CREATE TABLE tree (id INTEGER PRIMARY KEY, up REFERENCES {parent} {deferred});
            INSERT INTO tree VALUES (1, NULL), (2, 1), (3, 2);
            CREATE TABLE q (id INTEGER PRIMARY KEY); INSERT INTO q VALUES (1); CREATE TABLE d (q REFERENCES q {deferred})"
        ))
        .await
        .stream();
        let drops = format!("DELETE FROM {parent} WHERE id = 1; DROP TABLE p; DROP TABLE tree");
        stream.script(&format!("BEGIN; INSERT INTO d VALUES ({other}); {drops}")).await;
        assert_eq!(stream.run(Stmt::new("COMMIT")).await.is_ok(), other == 1, "{parent}");
    }
}

/// Both keys refer to `p`. One row lacks its `id`, 8, and one its `code`, 9.
async fn with_old_orphans() -> Session {
    let schema = "PRAGMA foreign_keys = OFF; CREATE TABLE p (id INTEGER PRIMARY KEY, code UNIQUE);
        CREATE TABLE c (id REFERENCES p (id), code REFERENCES p (code));
        INSERT INTO p VALUES (1, 8); INSERT INTO c VALUES (1, 8), (8, NULL), (NULL, 9)";
    TestDb::new(schema).await.stream()
}

#[tokio::test]
async fn an_old_orphan_is_known_when_its_key_is_renamed_or_stops_being_primary() {
    for (columns, rename) in [
        ("id INTEGER UNIQUE, code UNIQUE", ""),
        ("id INTEGER UNIQUE, code PRIMARY KEY", ""),
        ("id INTEGER PRIMARY KEY, code UNIQUE", "ALTER TABLE p RENAME code TO tag"),
        ("id INTEGER UNIQUE, code UNIQUE", "ALTER TABLE p RENAME code TO tag; ALTER TABLE p RENAME id TO n"),
    ] {
        let rebuild = format!("BEGIN; CREATE TABLE copy ({columns}); INSERT INTO copy SELECT * FROM p");
        let mut stream = with_old_orphans().await;
        stream.script(&format!("{rebuild}; {SWAP}; {rename}; COMMIT")).await;
        assert_eq!(stream.ok("SELECT count(*) FROM pragma_foreign_key_check").await, "2");

        // The `id` 8 that was missing is no excuse for a missing `code` 8.
        let mut stream = with_old_orphans().await;
        let trade = "UPDATE copy SET code = 9; INSERT INTO copy VALUES (8, 0)";
        stream.script(&format!("{rebuild}; {trade}; {SWAP}; {rename}")).await;
        assert_refused(&mut stream, "COMMIT").await;
    }
}

#[tokio::test]
async fn an_old_orphan_does_not_stop_the_rebuild_of_its_own_table() {
    let child = format!("(p REFERENCES p {DEFERRED})");
    let parents = format!("{COPY}; {SWAP}");
    let childs = format!(
        "CREATE TABLE c2 {child}; INSERT INTO c2 SELECT * FROM c; DROP TABLE c; ALTER TABLE c2 RENAME TO c"
    );
    for [first, second] in [[&parents, &childs], [&childs, &parents]] {
        let db = TestDb::new(&format!(
            "PRAGMA foreign_keys = OFF; CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c {child};
            INSERT INTO p VALUES (1); INSERT INTO c VALUES (1), (9)"
        ))
        .await;
        db.stream().script(&format!("BEGIN; {first}; {second}; COMMIT")).await;
        assert_eq!(db.stream().ok("SELECT * FROM c").await, "1;9");
    }
}
