//! No `DROP TABLE` deletes, changes or orphans another table's rows: a rebuild keeps them, and anything else is refused.

mod orphans;
mod parents;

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
async fn the_drop_of_a_missing_table_is_no_write() {
    let mut stream = family("CASCADE").await.stream();
    stream.script("BEGIN; DROP TABLE IF EXISTS missing").await;
    assert!(!stream.holds_write_lock());
    stream.script("PRAGMA query_only = ON; DROP TABLE IF EXISTS missing; COMMIT").await;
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
