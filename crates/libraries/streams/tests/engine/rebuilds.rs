//! No `DROP TABLE` deletes, changes or orphans another table's rows: a rebuild keeps them, and anything else is refused.

use tidewell_hrana::{Stmt, StreamRequest, code};
use tidewell_streams::Session;

use crate::host::{Client, TestDb};

const ACTIONS: [&str; 6] =
    ["CASCADE", "SET NULL", "SET DEFAULT", "RESTRICT", "NO ACTION", "CASCADE DEFERRABLE INITIALLY DEFERRED"];
/// These change no row, so only the commit judges a drop.
const PLAIN: [&str; 3] = ["RESTRICT", "NO ACTION", "NO ACTION DEFERRABLE INITIALLY DEFERRED"];
const ACTING: [&str; 4] = ["CASCADE", "SET NULL", "SET DEFAULT", "CASCADE DEFERRABLE INITIALLY DEFERRED"];
const DEFERRED: &str = "DEFERRABLE INITIALLY DEFERRED";
const COPY: &str = "CREATE TABLE copy (id INTEGER PRIMARY KEY); INSERT INTO copy SELECT id FROM p";
const SWAP: &str = "DROP TABLE p; ALTER TABLE copy RENAME TO p";

async fn family(action: &str) -> TestDb {
    TestDb::new(&format!(
        "CREATE TABLE p (id INTEGER PRIMARY KEY, old); INSERT INTO p (id) VALUES (1), (2);
        CREATE TABLE child (id INTEGER PRIMARY KEY, p REFERENCES P ON DELETE {action});
        CREATE TABLE grandchild (child PRIMARY KEY REFERENCES child ON DELETE CASCADE);
        INSERT INTO child VALUES (1, 1), (2, 2), (3, NULL); INSERT INTO grandchild VALUES (1)"
    ))
    .await
}

async fn assert_whole(db: &TestDb, context: &str) {
    let mut stream = db.stream();
    let rows = "SELECT group_concat(p), (SELECT count(*) FROM grandchild), (SELECT count(*) FROM pragma_foreign_key_check)
        FROM child";
    assert_eq!(stream.ok(rows).await, "1,2|1|0", "{context}");
}

async fn assert_refused(stream: &mut Session, sql: &str) {
    let error = stream.run(Stmt::new(sql)).await.expect_err(sql);
    assert_eq!(error.extended_code.as_deref(), Some("SQLITE_CONSTRAINT_FOREIGNKEY"), "{sql}: {error}");
    assert!(error.message.contains("within one transaction"), "{error}");
}

/// The script must fail at a drop, and the stream's transaction is then committed.
async fn assert_drop_refused(stream: &mut Session, script: &str) {
    let error = stream
        .request(StreamRequest::Sequence { sql: Some(script.into()), sql_id: None })
        .await
        .expect_err(script);
    assert!(error.message.contains("follows no rebuild's copy"), "{script}: {error}");
    stream.ok("COMMIT").await;
}

fn pairs<'a>(actions: &'a [&str], scripts: &'a [String]) -> impl Iterator<Item = (&'a str, &'a String)> {
    actions.iter().flat_map(|action| scripts.iter().map(move |script| (*action, script)))
}

/// Gives each statement a stream of its own.
async fn one_by_one(db: &TestDb, script: &str) {
    for sql in script.split(';') {
        db.stream().ok(sql).await;
    }
}

#[tokio::test]
async fn a_rebuild_in_a_transaction_keeps_the_rows_that_refer_to_it() {
    let rebuilds = [
        format!("BEGIN; {COPY}; {SWAP}; COMMIT"),
        format!(
            "BEGIN IMMEDIATE; {COPY}; DROP TABLE IF EXISTS main.\"P\"; ALTER TABLE copy RENAME TO p; END"
        ),
        format!("BEGIN; SAVEPOINT a; {COPY}; DROP TABLE p; RELEASE a; ALTER TABLE copy RENAME TO p; COMMIT"),
        format!(
            "SAVEPOINT a; SAVEPOINT a; {COPY}; DROP TABLE p; RELEASE a; ALTER TABLE copy RENAME TO p; RELEASE a"
        ),
        // Prisma's, in which the second PRAGMA comes too late.
        format!("BEGIN; PRAGMA defer_foreign_keys = ON; PRAGMA foreign_keys = OFF; {COPY}; {SWAP}; COMMIT"),
        // Django's.
        format!("PRAGMA foreign_keys = OFF; BEGIN; {COPY}; {SWAP}; COMMIT; PRAGMA foreign_keys = ON"),
    ];
    let others = [
        format!("{COPY}; BEGIN; {SWAP}; COMMIT"),
        "BEGIN; CREATE TEMP TABLE saved AS SELECT id FROM p; DROP TABLE p; CREATE TABLE p (id INTEGER PRIMARY KEY);
        INSERT INTO p SELECT * FROM saved; DROP TABLE saved; COMMIT"
            .to_owned(),
        format!(
            "BEGIN; {COPY}; CREATE TABLE c2 (id INTEGER PRIMARY KEY, p REFERENCES p); INSERT INTO c2 SELECT * FROM child;
            DROP TABLE child; ALTER TABLE c2 RENAME TO child; {SWAP}; COMMIT"
        ),
    ];
    // The last gives the child a key with no action before it drops the parent.
    for (action, script) in pairs(&ACTING, &others[..2]) {
        let db = family(action).await;
        assert_drop_refused(&mut db.stream(), script).await;
        assert_whole(&db, script).await;
    }
    for (action, rebuild) in
        pairs(&ACTIONS, &rebuilds).chain(pairs(&PLAIN, &others)).chain(pairs(&ACTING, &others[2..]))
    {
        let db = family(action).await;
        let mut stream = db.stream();
        stream.script(rebuild).await;
        assert_whole(&db, rebuild).await;
        assert_eq!(stream.ok("SELECT * FROM p").await, "1;2");
        assert_eq!(stream.fails("INSERT INTO child VALUES (9, 9)").await, code::SQLITE_CONSTRAINT);
    }
}

#[tokio::test]
async fn a_table_that_refers_to_itself_keeps_its_rows() {
    let columns = "(id INTEGER PRIMARY KEY, up REFERENCES p ON DELETE CASCADE)";
    let mut stream =
        TestDb::new(&format!("CREATE TABLE p {columns}; INSERT INTO p VALUES (1, NULL), (2, 1)"))
            .await
            .stream();
    stream
        .script(&format!("BEGIN; CREATE TABLE copy {columns}; INSERT INTO copy SELECT * FROM p; {SWAP}; END"))
        .await;
    assert_eq!(stream.ok("SELECT id FROM p").await, "1;2");
    stream.ok("DROP TABLE p").await;
}

#[tokio::test]
async fn any_other_drop_on_its_own_is_refused() {
    let copy = COPY.replace("copy", "__new_p");
    for script in [
        COPY.replace("copy", "_alembic_tmp_p"),
        format!("PRAGMA foreign_keys = OFF; {COPY}"),
        format!("{copy} WHERE id = 1"),
        format!("{copy}; UPDATE __new_p SET id = id"),
        format!("{copy}; INSERT INTO p (id) VALUES (3)"),
        format!("{copy}; CREATE TABLE other (x)"),
        format!("{copy}; VACUUM"),
    ] {
        for action in ACTIONS {
            let db = family(action).await;
            one_by_one(&db, &script).await;
            assert_refused(&mut db.stream(), "DROP TABLE p").await;
            assert_refused(&mut db.stream(), "; /* c */ drop table if exists 'main' . [P];").await;
            assert_whole(&db, action).await;
        }
    }
}

#[tokio::test]
async fn a_transaction_that_leaves_orphans_does_not_commit() {
    let scripts = [
        "DROP TABLE p".to_owned(),
        format!("{COPY} WHERE id = 1; {SWAP}"),
        format!("{COPY}; ALTER TABLE copy RENAME id TO k; ALTER TABLE copy ADD x; DROP TABLE p; CREATE TABLE p (k)"),
        format!("{COPY} WHERE id = 1; {SWAP}; ALTER TABLE p RENAME TO elsewhere"),
        format!("{COPY}; DROP TABLE p; SAVEPOINT b; ALTER TABLE copy RENAME TO p; ROLLBACK TO b"),
        // The references follow the old table to its new name.
        "ALTER TABLE p RENAME TO old; CREATE TABLE p (id INTEGER PRIMARY KEY); INSERT INTO p SELECT id FROM old;
        DROP TABLE old"
            .to_owned(),
    ];
    for (action, script) in pairs(&ACTING, &scripts[..4]) {
        let db = family(action).await;
        assert_drop_refused(&mut db.stream(), &format!("BEGIN; {script}")).await;
        assert_whole(&db, script).await;
    }
    // The last two begin as a whole rebuild does.
    for (action, script) in pairs(&PLAIN, &scripts).chain(pairs(&ACTING, &scripts[4..])) {
        let db = family(action).await;
        let (mut stream, position) = (db.stream(), db.position());
        for (begin, commit) in [
            ("BEGIN", "COMMIT"),
            ("SAVEPOINT a", "RELEASE SAVEPOINT \"A\""),
            ("SAVEPOINT a; SAVEPOINT c; SAVEPOINT a; ROLLBACK TO c", "RELEASE a"),
        ] {
            stream.script(&format!("{begin}; {script}")).await;
            assert_refused(&mut stream, commit).await;
            assert_refused(&mut stream, "END").await;
            stream.script("ROLLBACK; BEGIN; COMMIT").await;
        }
        assert_eq!(db.position(), position, "{script}");
    }
}

#[tokio::test]
async fn each_refusal_has_its_way_forward() {
    for (action, script) in [
        ("CASCADE", "DELETE FROM p; DROP TABLE p"),
        ("CASCADE", "DROP TABLE grandchild; DROP TABLE child; DROP TABLE p"),
        ("NO ACTION", "BEGIN; DROP TABLE p; DROP TABLE grandchild; DROP TABLE child; COMMIT"),
    ] {
        let mut stream = family(action).await.stream();
        stream.script(script).await;
        assert_eq!(stream.ok("SELECT * FROM pragma_foreign_key_check").await, "", "{script}");
    }
    let db = family("CASCADE").await;
    one_by_one(&db, &format!("{COPY}; ALTER TABLE p RENAME TO old; ALTER TABLE copy RENAME TO p")).await;
    assert_refused(&mut db.stream(), "DROP TABLE old").await;
    let swap = "PRAGMA foreign_keys = OFF;
        BEGIN; DROP TABLE old; ALTER TABLE p RENAME TO old; ALTER TABLE old RENAME TO p; COMMIT";
    db.stream().script(swap).await;
    assert_whole(&db, swap).await;
}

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
async fn a_tools_rebuild_goes_through_on_separate_streams() {
    for (action, name) in ACTIONS.iter().flat_map(|action| [(action, "__new_p"), (action, "new__p")]) {
        let db = family(action).await;
        let script = format!("{COPY}; INSERT INTO child VALUES (4, NULL); {SWAP}; {COPY}; {SWAP}");
        one_by_one(&db, &script.replace("copy", name)).await;
        assert_whole(&db, name).await;
    }
}

#[tokio::test]
async fn only_its_copy_takes_the_place_of_a_table_that_was_dropped_on_its_own() {
    let db = family("CASCADE").await;
    let copy = COPY.replace("copy", "__new_p");
    one_by_one(&db, &format!("CREATE TABLE other (id INTEGER PRIMARY KEY); {copy}; DROP TABLE p")).await;
    let refuses = async |db: &TestDb, sql| {
        let error = db.stream().run(Stmt::new(sql)).await.expect_err(sql);
        assert!(error.message.contains("RENAME TO"), "{error}");
    };
    refuses(&db, "DELETE FROM __new_p").await;
    let elsewhere = TestDb::on(db.storage.clone(), |_| {});
    for sql in [
        "CREATE TABLE IF NOT EXISTS p (id INTEGER PRIMARY KEY)",
        "CREATE VIEW main.P AS SELECT 1",
        "ALTER TABLE other RENAME TO p",
        "ALTER TABLE __new_p RENAME TO q",
        "DROP TABLE __new_p",
    ] {
        refuses(&elsewhere, sql).await;
    }
    elsewhere.stream().ok("ALTER TABLE __new_p RENAME TO p").await;
    assert_whole(&elsewhere, "the rebuild").await;
}

#[tokio::test]
async fn keys_match_as_in_sqlite() {
    for action in ["CASCADE", "NO ACTION"] {
        let mut stream = TestDb::new(&format!(
        "CREATE TABLE p (a TEXT COLLATE NOCASE, b TEXT, PRIMARY KEY (b, a)); INSERT INTO p VALUES ('x', '1');
        CREATE TABLE c (m INTEGER, n, FOREIGN KEY (m, n) REFERENCES p ON DELETE {action}); INSERT INTO c VALUES (1, 'X')"))
    .await
    .stream();
        assert_refused(&mut stream, "DROP TABLE p").await;
        stream
        .script(
            "BEGIN; CREATE TABLE copy (a TEXT, b TEXT, PRIMARY KEY (b, a)); INSERT INTO copy SELECT * FROM p",
        )
        .await;
        if action == "CASCADE" {
            assert_drop_refused(&mut stream, SWAP).await;
            assert_eq!(stream.ok("SELECT * FROM c").await, "1|X");
            continue;
        }
        stream.script(SWAP).await;
        assert_refused(&mut stream, "COMMIT").await;
        stream.script("UPDATE c SET n = 'x'; COMMIT").await;
    }
}

#[tokio::test]
async fn a_temporary_table_is_told_from_the_one_that_it_hides() {
    let db = family("CASCADE").await;
    let mut stream = db.stream();
    stream
        .script(
            "CREATE TEMP TABLE p (id INTEGER PRIMARY KEY); CREATE TEMP TABLE c (p REFERENCES p ON DELETE CASCADE);
            INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)",
        )
        .await;
    assert_refused(&mut stream, "DROP TABLE p").await;
    stream.script("DELETE FROM c; DROP TABLE p").await;
    assert_refused(&mut stream, "DROP TABLE p").await;
    assert_whole(&db, "main").await;
}

#[tokio::test]
async fn a_drop_that_waited_for_the_lock_sees_the_rows_written_meanwhile() {
    for begin in ["", "BEGIN"] {
        let db = family("CASCADE").await;
        let (mut writer, mut dropper) = (db.stream(), db.stream());
        writer.script("DELETE FROM child; BEGIN; INSERT INTO child VALUES (1, 1)").await;
        dropper.script(begin).await;
        let commit = async {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            writer.ok("COMMIT").await
        };
        let (dropped, _) = tokio::join!(dropper.run(Stmt::new("DROP TABLE p")), commit);
        assert_eq!(dropped.unwrap_err().code, code::SQLITE_CONSTRAINT);
        assert_eq!(db.stream().ok("SELECT p FROM child").await, "1");
    }
}

#[tokio::test]
async fn a_rebuild_of_a_table_that_refers_to_itself_fires_none_of_its_triggers() {
    for action in ACTIONS {
        let columns = |own| format!("(id INTEGER PRIMARY KEY, up REFERENCES {own} ON DELETE {action})");
        let db = TestDb::new(&format!(
            "CREATE TABLE p {}; CREATE TABLE files (p);
            INSERT INTO p VALUES (1, NULL), (2, 1), (3, 2); INSERT INTO files VALUES (1), (2), (3);
            CREATE TRIGGER d AFTER DELETE ON p BEGIN DELETE FROM files WHERE p = old.id; END;
            CREATE TRIGGER u AFTER UPDATE ON p BEGIN DELETE FROM files WHERE p = old.id; END",
            columns("p")
        ))
        .await;
        let mut stream = db.stream();
        let copy = format!("CREATE TABLE copy {}; INSERT INTO copy SELECT * FROM p", columns("copy"));
        stream.script(&format!("BEGIN; {copy}; {SWAP}; COMMIT")).await;
        assert_eq!(
            stream.ok("SELECT count(*), (SELECT count(up) FROM p) FROM files").await,
            "3|2",
            "{action}"
        );
    }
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
async fn only_a_new_table_is_taken_for_the_copy() {
    let posts = "CREATE TABLE posts (id INTEGER PRIMARY KEY, author REFERENCES p); INSERT INTO posts VALUES (1, 1), (2, 2)";
    for script in [
        format!("{COPY}; PRAGMA foreign_keys = OFF; ALTER TABLE child ADD title"),
        format!("{COPY}; PRAGMA foreign_keys = OFF; VACUUM"),
        format!("PRAGMA foreign_keys = OFF; {posts}"),
    ] {
        let db = family("CASCADE").await;
        one_by_one(&db, &script.replace("copy", "__new_p").replace("posts", "__new_p")).await;
        assert_refused(&mut db.stream(), "DROP TABLE p").await;
    }
    // The copy of a table that refers to itself is one of its children.
    let columns = "(id INTEGER PRIMARY KEY, old REFERENCES p)";
    let db = family("CASCADE").await;
    let copy = format!("CREATE TABLE copy {columns}; INSERT INTO copy SELECT id, 1 FROM p");
    one_by_one(&db, &format!("{copy}; {SWAP}").replace("copy", "__new_p")).await;
    assert_whole(&db, &copy).await;
}

#[tokio::test]
async fn a_primary_keys_own_collation_finds_its_children() {
    let columns = |collation| format!("(code TEXT, PRIMARY KEY (code COLLATE {collation}))");
    let mut stream = TestDb::new(&format!(
        "CREATE TABLE p {}; CREATE TABLE c (code REFERENCES p); INSERT INTO p VALUES ('eur'); INSERT INTO c VALUES ('EUR')",
        columns("NOCASE")
    ))
    .await
    .stream();
    assert_refused(&mut stream, "DROP TABLE p").await;
    let rebuild = |collation| {
        format!("BEGIN; CREATE TABLE copy {}; INSERT INTO copy SELECT * FROM p; {SWAP}", columns(collation))
    };
    stream.script(&rebuild("BINARY")).await;
    assert_refused(&mut stream, "COMMIT").await;
    stream.script(&format!("ROLLBACK; {}; COMMIT", rebuild("NOCASE"))).await;
}

#[tokio::test]
async fn a_view_or_a_virtual_table_is_no_parent() {
    for stand_in in [
        "CREATE VIEW p AS SELECT * FROM copy",
        "CREATE VIRTUAL TABLE p USING rtree (id, low, high); INSERT INTO p SELECT id, 0, 0 FROM copy",
    ] {
        let db = family("CASCADE").await;
        let mut stream = db.stream();
        stream.script("DROP TABLE grandchild; DROP TABLE child; CREATE TABLE c (p REFERENCES p (id))").await;
        stream.script(&format!("INSERT INTO c VALUES (1); BEGIN; {COPY}; DROP TABLE p; {stand_in}")).await;
        assert_refused(&mut stream, "COMMIT").await;
    }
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

#[tokio::test]
async fn the_drop_of_a_missing_table_is_no_write() {
    let mut stream = family("CASCADE").await.stream();
    stream.script("BEGIN; DROP TABLE IF EXISTS missing").await;
    assert!(!stream.holds_write_lock());
    stream.script("PRAGMA query_only = ON; DROP TABLE IF EXISTS missing; COMMIT").await;
}

#[tokio::test]
async fn the_tables_behind_a_virtual_one_are_parents_like_any() {
    for (module, key) in
        [("fts5 (id, a, b)", "docs_content (id)"), ("rtree (id, a, b)", "docs_rowid (rowid)")]
    {
        let (create, fill) =
            (format!("CREATE VIRTUAL TABLE docs USING {module}"), "INSERT INTO docs VALUES (1, 1, 2)");
        let tags = format!("CREATE TABLE tags (doc REFERENCES {key}); INSERT INTO tags VALUES (1)");
        let mut stream = TestDb::new(&format!("{create}; {fill}; {tags}")).await.stream();
        assert_refused(&mut stream, "DROP TABLE docs").await;
        stream.script(&format!("BEGIN; DROP TABLE docs; {create}; ALTER TABLE docs RENAME TO other")).await;
        assert_refused(&mut stream, "COMMIT").await;
        stream.script(&format!("ALTER TABLE other RENAME TO docs; {fill}; COMMIT")).await;
        assert_eq!(stream.ok("SELECT * FROM tags").await, "1");

        let tags = tags.replace(key, &format!("{key} ON DELETE CASCADE"));
        let mut stream = TestDb::new(&format!("{create}; {fill}; {tags}")).await.stream();
        assert_refused(&mut stream, "DROP TABLE docs").await;
        assert_drop_refused(&mut stream, "BEGIN; DROP TABLE docs").await;
        assert_eq!(stream.ok("SELECT * FROM tags").await, "1");
    }
}

#[tokio::test]
async fn a_child_whose_name_is_not_utf8_keeps_its_rows() {
    let db = TestDb::new(
        "CREATE TABLE parent (id INTEGER PRIMARY KEY); INSERT INTO parent VALUES (1); CREATE TABLE unrelated (x);
        CREATE TABLE cafe (p REFERENCES parent ON DELETE CASCADE); INSERT INTO cafe VALUES (1)",
    )
    .await;
    let mut file = db.storage.file().to_vec();
    while let Some(at) = file.windows(4).position(|bytes| bytes == b"cafe") {
        file[at + 3] = 0xe9;
    }
    db.storage.load(&file.into());
    let error = db.stream().run(Stmt::new("DROP TABLE parent")).await.unwrap_err();
    assert!(error.message.contains("UTF-8"), "{error}");
    db.stream().ok("DROP TABLE unrelated").await;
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
async fn an_ordinary_table_takes_no_others_along_to_its_new_name() {
    let db = TestDb::new(
        "PRAGMA foreign_keys = OFF; CREATE TABLE users (x); CREATE TABLE users_log (id INTEGER PRIMARY KEY);
        CREATE TABLE people_log (id INTEGER PRIMARY KEY); INSERT INTO users_log VALUES (1);
        CREATE TABLE c (a REFERENCES users_log, b REFERENCES people_log); INSERT INTO c VALUES (1, 9)",
    )
    .await;
    let rebuild = format!("{COPY}; {SWAP}").replace(" p", " users_log");
    db.stream().script(&format!("BEGIN; {rebuild}; ALTER TABLE users RENAME TO people; COMMIT")).await;
    assert_eq!(db.stream().ok("SELECT parent FROM pragma_foreign_key_check").await, "people_log");
}

#[tokio::test]
async fn a_table_whose_rows_refer_to_later_ones_can_be_copied_aside_and_back() {
    for (timing, shop) in [("", 1), (DEFERRED, 1), (DEFERRED, 7)] {
        let staff = format!("CREATE TABLE staff (id INTEGER PRIMARY KEY, boss REFERENCES staff {timing})");
        let db = TestDb::new(&format!(
            "{staff}; CREATE TABLE badges (owner REFERENCES staff {timing});
            CREATE TABLE shops (id INTEGER PRIMARY KEY); CREATE TABLE sales (shop REFERENCES shops {DEFERRED});
            INSERT INTO staff VALUES (1, 2), (2, NULL); INSERT INTO badges VALUES (1), (1); INSERT INTO shops VALUES (1)"
        ))
        .await;
        let script = format!(
            "BEGIN; CREATE TEMP TABLE aside AS SELECT * FROM staff; DROP TABLE staff; {staff};
            INSERT INTO staff SELECT id, boss FROM aside; INSERT INTO sales VALUES ({shop}), ({shop})"
        );
        let mut stream = db.stream();
        stream.script(&script).await;
        assert_eq!(stream.run(Stmt::new("COMMIT")).await.is_ok(), shop == 1, "{timing}");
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
