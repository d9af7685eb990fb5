//! `ALTER COLUMN` either leaves a sound database or changes nothing.

use std::time::Duration;

use tidewell_hrana::{Stmt, code};

use crate::host::{Client, TestDb, numbers};

const SCHEMA: &str = "
    CREATE TABLE p (id INTEGER PRIMARY KEY, k TEXT UNIQUE);
    CREATE TABLE \"a table\" (id INTEGER PRIMARY KEY, `n` text DEFAULT (1 + 2), v DECIMAL(9, 2), u TEXT UNIQUE, CHECK (id > 0));
    CREATE TABLE w (k TEXT PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE child (k REFERENCES p (k) ON UPDATE SET NULL);
    CREATE INDEX by_n ON \"a table\" (n);
    CREATE TRIGGER never AFTER UPDATE ON \"a table\" BEGIN SELECT RAISE(ABORT, 'a trigger fired'); END;
    INSERT INTO p VALUES (1, '1');
    INSERT INTO child VALUES ('1');
    INSERT INTO \"a table\" VALUES (1, '10', NULL, 'x'), (2, '9', 5, 'X');
    ALTER TABLE \"a table\" ADD late DEFAULT 'old';";

#[tokio::test]
async fn rows_and_indexes_follow_the_new_definition() {
    let db = TestDb::new(SCHEMA).await;
    let (mut stream, position) = (db.stream(), db.position());
    stream
        .ok("ALTER TABLE `a table` ALTER COLUMN \"n\" TO \"n\" integer NOT NULL DEFAULT 7; -- comment")
        .await;
    assert_eq!(db.position(), position + 1);
    stream
        .script(
            "BEGIN; ALTER TABLE main.[a table] ALTER COLUMN late TO late DEFAULT 'new';
             ALTER TABLE [a table] ALTER COLUMN u TO u TEXT UNIQUE COLLATE RTRIM;
             INSERT INTO [a table] (id) VALUES (3); COMMIT",
        )
        .await;
    assert_eq!(
        db.stream().ok("SELECT n, typeof(n), late FROM [a table] ORDER BY n").await,
        "7|integer|new;9|integer|old;10|integer|old"
    );
    assert_eq!(db.stream().fails("INSERT INTO [a table] (n) VALUES (NULL)").await, code::SQLITE_CONSTRAINT);
    assert_eq!(
        crate::differential::plain_answer(&db.plain().0, "PRAGMA integrity_check"),
        Ok(vec![vec!["ok".into()]])
    );
}

#[tokio::test]
async fn stored_values_follow_a_generated_columns_new_expression() {
    let db = TestDb::new(
        "CREATE TABLE g (s AS (n * 2) STORED, n INTEGER PRIMARY KEY, v AS (n + 1), w AS (v * 10) STORED);
        CREATE INDEX by_s ON g (s); CREATE INDEX by_v ON g (v, w); INSERT INTO g VALUES (5)",
    )
    .await;
    let mut stream = db.stream();
    stream.ok("ALTER TABLE g ALTER COLUMN s TO s TEXT AS (n * 3) STORED").await;
    assert_eq!(stream.ok("SELECT typeof(s), n FROM g WHERE s = '15'").await, "text|5");
    stream.ok("ALTER TABLE g ALTER COLUMN v TO v AS (n + 2)").await;
    assert_eq!(stream.ok("SELECT * FROM g").await, "15|5|7|70");
    assert_eq!(stream.ok("PRAGMA integrity_check").await, "ok");
}

#[tokio::test]
async fn a_value_is_converted_as_a_copy_converts_it_unless_that_loses_something() {
    let types = ["REAL", "TEXT", "INTEGER", "NUMERIC", "BLOB"];
    let values = "5.0 -7 2.5 1e15 1e18 1e300 9e999 0.1+0.2 9007199254740993 9223372036854775807 '3.0' '3' '2.5' '007'
        '1e3' '1.0e+18' '-0' '12345678901234567890123' '9007199254740993' '0x10' '1x' '' 'x' x'31' NULL char(32,49)";
    let mut stream = TestDb::new("").await.stream();
    for (old, new) in types.into_iter().flat_map(|old| types.map(|new| (old, new))) {
        for value in values.split_whitespace() {
            stream
                .script(&format!(
                    "BEGIN; CREATE TABLE t (c {old}); CREATE INDEX by_c ON t (c); CREATE TABLE copy (c {new});
                    INSERT INTO t VALUES ({value}); INSERT INTO copy SELECT +c FROM t"
                ))
                .await;
            let copied = stream.ok("SELECT c, typeof(c) FROM copy").await;
            let survives = "SELECT iif(typeof(t.c) = 'text', CAST(copy.c AS TEXT) = +t.c,
                iif(typeof(copy.c) = 'text', copy.c + 0, +copy.c) IS +t.c) FROM t, copy";
            let survives = stream.ok(survives).await == "1";
            let altered = stream.run(Stmt::new(format!("ALTER TABLE t ALTER COLUMN c TO c {new}"))).await;
            assert_eq!(altered.is_ok(), survives, "{value}, {old} to {new}: {altered:?}");
            match altered {
                Ok(_) => assert_eq!(stream.ok("SELECT c, typeof(c) FROM t").await, copied, "{old} to {new}"),
                Err(error) => assert!(error.message.contains("would become"), "{error}"),
            }
            stream.ok("ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn a_change_that_does_not_fit_changes_nothing() {
    let db = TestDb::new(SCHEMA).await;
    let position = db.position();
    for change in [
        "[a table] ALTER COLUMN v TO v NOT NULL",
        "[a table] ALTER COLUMN v TO v NOT NULL ON CONFLICT IGNORE",
        "[a table] ALTER COLUMN v TO v CHECK (v > 5)",
        "[a table] ALTER COLUMN v TO v REFERENCES p (id)",
        "[a table] ALTER COLUMN v TO v UNIQUE",
        "[a table] ALTER COLUMN v TO v DECIMAL NOT NULL",
        "[a table] ALTER COLUMN v TO v DECIMAL CHECK (v > 5)",
        "[a table] ALTER COLUMN v TO v DECIMAL REFERENCES p (id)",
        "[a table] ALTER COLUMN v TO v DECIMAL COLLATE unknown",
        "[a table] ALTER COLUMN v TO v DECIMAL CHECK (unknown(v))",
        "[a table] ALTER COLUMN v TO v DECIMAL DEFAULT (id)",
        "[a table] ALTER COLUMN v TO v AS (id + 1)",
        "[a table] ALTER COLUMN v TO v, extra",
        "[a table] ALTER COLUMN v TO v) WITHOUT ROWID --",
        "[a table] ALTER COLUMN v TO v DEFAULT",
        "[a table] ALTER COLUMN v TO renamed",
        "[a table] ALTER COLUMN u TO u TEXT",
        "[a table] ALTER COLUMN u TO u TEXT UNIQUE COLLATE NOCASE",
        "[a table] ALTER COLUMN id TO id TEXT PRIMARY KEY",
        "[a table] ALTER COLUMN id TO id INTEGER PRIMARY KEY AUTOINCREMENT",
        "[a table] ALTER COLUMN missing TO missing",
        "w ALTER COLUMN k TO k TEXT PRIMARY KEY DESC",
        "missing ALTER COLUMN v TO v",
        "sqlite_schema ALTER COLUMN sql TO sql",
    ] {
        let mut stream = db.stream();
        stream.fails(&format!("ALTER TABLE {change}")).await;
        stream.script("BEGIN; CREATE TABLE earlier (x)").await;
        stream.fails(&format!("ALTER TABLE {change}")).await;
        stream.script("SELECT * FROM earlier, [a table]; ROLLBACK").await;
        assert_eq!(
            (db.position(), stream.ok("PRAGMA integrity_check").await.as_str()),
            (position, "ok"),
            "{change}"
        );
    }
}

#[tokio::test]
async fn it_rolls_back_with_its_transaction() {
    let db = TestDb::new(SCHEMA).await;
    let mut stream = db.stream();
    stream.script("BEGIN; CREATE TABLE x (a); ALTER TABLE [a table] ALTER n TO n INT NOT NULL; ROLLBACK; CREATE TABLE x (b)").await;
    assert_eq!(
        stream.ok("INSERT INTO [a table] (n) VALUES (NULL), (1) RETURNING typeof(n)").await,
        "null;text"
    );
}

#[tokio::test]
async fn a_parents_children_are_left_alone() {
    let mut stream = TestDb::new(SCHEMA).await.stream();
    stream.ok("ALTER TABLE p ALTER COLUMN k TO k INTEGER UNIQUE").await;
    assert_eq!(stream.ok("SELECT typeof(p.k), child.k FROM p, child").await, "integer|1");
}

#[tokio::test]
async fn what_would_meddle_with_it_is_named() {
    for (name, create) in [
        ("pragma_integrity_check", "CREATE VIRTUAL TABLE pragma_integrity_check USING fts5 (a)"),
        ("meddler", "CREATE TEMP TRIGGER meddler AFTER UPDATE ON p BEGIN DELETE FROM child; END"),
    ] {
        let mut stream = TestDb::new(SCHEMA).await.stream();
        stream.ok(create).await;
        let error =
            stream.run(Stmt::new("ALTER TABLE p ALTER COLUMN k TO k INTEGER UNIQUE")).await.unwrap_err();
        assert!(error.message.contains(name), "{error}");
    }
}

/// Runs a change that must fail with these words and leave the database as it was.
async fn assert_refused(db: &TestDb, prelude: &str, change: &str, words: &str) {
    let (mut stream, position) = (db.stream(), db.position());
    stream.script(prelude).await;
    let error = stream.run(Stmt::new(format!("ALTER TABLE {change}"))).await.expect_err(change);
    assert!(error.message.contains(words), "{change}: {error}");
    assert_eq!(db.position(), position);
}

#[tokio::test]
async fn it_breaks_no_foreign_key_even_while_they_are_off() {
    let db = TestDb::new(
        "CREATE TABLE p (code TEXT COLLATE NOCASE UNIQUE, n INTEGER UNIQUE, k TEXT, g AS (typeof(k)) UNIQUE, e TEXT);
        CREATE UNIQUE INDEX by_e ON p (e COLLATE BINARY); CREATE TABLE loose (k UNIQUE);
        CREATE TABLE c (code REFERENCES p (code), n TEXT REFERENCES p (n), g REFERENCES p (g), e REFERENCES p (e),
            k TEXT REFERENCES loose (k));
        INSERT INTO p VALUES ('abc', 1, '5', 'e'); INSERT INTO loose VALUES ('7');
        INSERT INTO c VALUES ('ABC', '01', 'text', 'e', '7')",
    )
    .await;
    for prelude in ["", "PRAGMA foreign_keys = OFF"] {
        for change in [
            "p ALTER code TO code TEXT UNIQUE",
            "p ALTER n TO n TEXT UNIQUE",
            "p ALTER k TO k INTEGER",
            "p ALTER g TO g AS (k) UNIQUE",
            "c ALTER k TO k INTEGER REFERENCES loose (k)",
        ] {
            assert_refused(&db, prelude, change, "FOREIGN KEY constraint failed").await;
        }
        assert_refused(&db, prelude, "p ALTER e TO e TEXT COLLATE NOCASE", "foreign key mismatch").await;
    }
    // drizzle-kit drops every index first.
    db.stream().script("DROP INDEX by_e; ALTER TABLE p ALTER e TO e BLOB NOT NULL").await;
}

#[tokio::test]
async fn it_changes_no_value_behind_a_full_text_index() {
    for index in [
        "CREATE VIRTUAL TABLE f USING fts5 (v, content = t, content_rowid = id)",
        "CREATE VIRTUAL TABLE f USING fts5 (g, content = 'T')",
        "CREATE VIRTUAL TABLE f USING fts5 (v, Cont = t)",
        "CREATE VIRTUAL TABLE f USING fts4 (content=\"t\")",
        "CREATE VIEW a AS SELECT * FROM t; CREATE VIEW b AS SELECT id, v AS w FROM a;
        CREATE VIRTUAL TABLE f USING fts5 (w, content = b, content_rowid = id)",
        "CREATE VIRTUAL TABLE f USING fts5 (w, content = '');
        CREATE TRIGGER i AFTER INSERT ON t BEGIN INSERT INTO f (rowid, w) VALUES (new.id, new.v); END",
    ] {
        let db = TestDb::new(&format!(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, v INTEGER, g AS (v || 'x')); {index}; INSERT INTO t VALUES (1, 7)"
        ))
        .await;
        assert_refused(&db, "", "t ALTER v TO v REAL", "full-text index f").await;
        db.stream().ok("ALTER TABLE t ALTER v TO v INTEGER NOT NULL DEFAULT 1").await;
        db.stream().script("DROP TABLE f; ALTER TABLE t ALTER v TO v REAL").await;
    }
    let db = TestDb::new(
        "CREATE TABLE t (v TEXT, price INTEGER); INSERT INTO t VALUES ('word', 7);
        CREATE VIRTUAL TABLE f USING fts5 (v, content = t); INSERT INTO f (f) VALUES ('rebuild')",
    )
    .await;
    let changes = "ALTER TABLE t ALTER price TO price REAL; ALTER TABLE t ALTER v TO v COLLATE NOCASE";
    db.stream().script(&format!("{changes}; INSERT INTO f (f, rank) VALUES ('integrity-check', 1)")).await;
}

#[tokio::test]
async fn a_change_that_no_row_feels_writes_only_the_schema() {
    let db = TestDb::new(&format!(
        "CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER DEFAULT 0); CREATE INDEX by_n ON t (n);
        {} INSERT INTO t SELECT hex(randomblob(16)), i % 7 FROM n",
        numbers(5000)
    ))
    .await;
    let before = db.storage.file();
    for definition in ["INTEGER DEFAULT 5", "BIGINT NOT NULL", "INT CHECK (n < 7)", "INT DEFAULT (random())"]
    {
        db.stream().ok(&format!("ALTER TABLE t ALTER n TO n {definition}")).await;
        assert!(db.storage.file()[4096..] == before[4096..], "{definition}");
    }
    // With nothing to check, it reads no row either.
    db.conditions.lock().latency = Some(Duration::from_millis(1));
    db.stream().ok("ALTER TABLE t ALTER n TO n BIGINT DEFAULT (random())").await;
    assert!(db.conditions.lock().arrivals.len() <= 1);
}

#[tokio::test]
async fn rows_older_than_the_column_keep_its_old_default() {
    for (columns, options) in
        [("k PRIMARY KEY", ""), ("k PRIMARY KEY", "WITHOUT ROWID"), ("k, rowid, oid, _rowid_", "")]
    {
        for (old, value) in
            [("", "NULL"), ("DEFAULT 5", "5"), ("REAL DEFAULT 5", "5.0"), ("TEXT DEFAULT 5", "'5'")]
        {
            let db = TestDb::new(&format!(
                "CREATE TABLE t ({columns}) {options}; INSERT INTO t (k) VALUES (1), (2), (3);
                ALTER TABLE t ADD late {old}; CREATE INDEX by_late ON t (late); UPDATE t SET late = 'set' WHERE k = 1;
                CREATE TABLE copy ({columns}, late {old}) {options}; INSERT INTO copy SELECT * FROM t"
            ))
            .await;
            for table in ["t", "copy"] {
                let mut stream = db.stream();
                stream.ok(&format!("ALTER TABLE {table} ALTER late TO late DEFAULT 'new'")).await;
                stream.ok(&format!("INSERT INTO {table} (k) VALUES (4)")).await;
                let values = stream.ok(&format!("SELECT quote(late) FROM {table} ORDER BY k")).await;
                assert_eq!(values, format!("'set';{value};{value};'new'"), "{table} {options}");
                assert_eq!(stream.ok("PRAGMA integrity_check").await, "ok");
            }
        }
    }
}

#[tokio::test]
async fn a_new_default_keeps_no_writer_waiting_for_the_store() {
    let db = TestDb::new(&format!(
        "CREATE TABLE t (n DEFAULT 0, body); CREATE TABLE other (n);
        {} INSERT INTO t SELECT i, zeroblob(1000) FROM n",
        numbers(500)
    ))
    .await;
    db.conditions.lock().fails_locks = true;
    db.conditions.lock().latency = Some(Duration::from_millis(1));
    db.stream().fails("ALTER TABLE t ALTER n TO n DEFAULT 1").await;
    assert!(
        db.conditions.lock().arrivals.len() > 125,
        "the rows were not read before the lock was asked for"
    );
}

#[tokio::test]
async fn rowids_counters_views_and_triggers_stay_as_they_were() {
    let db = TestDb::new(
        "CREATE TABLE t (id INTEGER PRIMARY KEY AUTOINCREMENT, v TEXT DEFAULT 'autoincrement'); CREATE TABLE log (v);
        CREATE TABLE bare (v TEXT); INSERT INTO bare (rowid, v) VALUES (7, '1'), (90, '2');
        CREATE TABLE w (k TEXT PRIMARY KEY, v) WITHOUT ROWID; INSERT INTO w VALUES ('10', '1'), ('9', 'b'), ('x', 'c');
        CREATE TABLE s (v ANY) STRICT; INSERT INTO s VALUES (1);
        INSERT INTO t VALUES (3, '1'), (50, '2'); DELETE FROM t WHERE id = 50; CREATE VIEW seen AS SELECT v FROM t;
        CREATE TRIGGER logs AFTER UPDATE ON t BEGIN INSERT INTO log VALUES (new.v); END",
    )
    .await;
    // This stream stays on a connection that has prepared the statement under the old definition.
    let (mut other, insert) = (db.stream(), "INSERT INTO t DEFAULT VALUES RETURNING id, v");
    other.script(&format!("CREATE TEMP TABLE own (x); BEGIN; {insert}; ROLLBACK")).await;
    assert_refused(&db, "", "t ALTER id TO id INTEGER PRIMARY KEY", "AUTOINCREMENT").await;
    assert_refused(&db, "", "w ALTER k TO k INTEGER PRIMARY KEY", "rebuild the table").await;
    assert_refused(&db, "", "s ALTER v TO v BLOB", "non-BLOB").await;
    db.stream()
        .script(
            "ALTER TABLE t ALTER v TO v INTEGER DEFAULT 8; ALTER TABLE bare ALTER v TO v INTEGER;
            ALTER TABLE w ALTER v TO v INTEGER; ALTER TABLE s ALTER v TO v TEXT",
        )
        .await;
    assert_eq!(other.ok(insert).await, "51|8");
    assert_eq!(other.ok("SELECT rowid, typeof(v) FROM bare").await, "7|integer;90|integer");
    assert_eq!(other.ok("SELECT k, typeof(v) FROM w").await, "10|integer;9|text;x|text");
    other.ok("UPDATE t SET v = 4 WHERE id = 3").await;
    assert_eq!(other.ok("SELECT * FROM seen UNION ALL SELECT * FROM log").await, "4;8;4");
    assert_eq!(other.ok("PRAGMA integrity_check").await, "ok");
}

#[tokio::test(start_paused = true)]
async fn a_busy_writer_does_not_starve_it() {
    let rows = format!("{} INSERT INTO t SELECT i, zeroblob(1000) FROM n", numbers(500));
    let db = TestDb::new(&format!("CREATE TABLE t (n, body); CREATE TABLE other (n); {rows}")).await;
    let (mut writer, mut stream) = (db.stream(), db.stream());
    let writes = async {
        for _ in 0..100 {
            writer.script("BEGIN IMMEDIATE; INSERT INTO other VALUES (1)").await;
            tokio::time::sleep(Duration::from_millis(10)).await;
            writer.script("COMMIT; BEGIN IMMEDIATE; INSERT INTO other VALUES (1)").await;
            tokio::time::sleep(Duration::from_millis(10)).await;
            writer.ok("COMMIT").await;
        }
    };
    tokio::select! {
        biased;
        () = writes => panic!("it never had its turn"),
        _ = stream.ok("ALTER TABLE t ALTER n TO n DEFAULT 1") => {}
    }
}

#[tokio::test]
async fn a_number_ends_where_sqlite_ends_it() {
    for number in ["0.", "-1.", "1_0.", ".5", "1.e+3", "0x1e"] {
        let mut stream = TestDb::new(
            "CREATE TABLE t (code TEXT, price); CREATE INDEX by_code ON t (code);
            INSERT INTO t VALUES ('B', 1), ('C', 1), ('D', 1), ('a', -1)",
        )
        .await
        .stream();
        stream
            .ok(&format!("ALTER TABLE t ALTER COLUMN code TO code TEXT DEFAULT {number} COLLATE NOCASE"))
            .await;
        assert_eq!(stream.ok("PRAGMA integrity_check").await, "ok", "{number}");
        let check = format!("ALTER TABLE t ALTER COLUMN price TO price DEFAULT {number} CHECK (price >= 0)");
        assert_eq!(stream.fails(&check).await, code::SQLITE_CONSTRAINT);
    }
}

#[tokio::test]
async fn an_old_orphan_neither_excuses_a_new_one_nor_stops_a_change() {
    for (key, options) in [("", ""), ("PRIMARY KEY", "WITHOUT ROWID")] {
        let mut stream = TestDb::new(&format!(
            "PRAGMA foreign_keys = OFF; CREATE TABLE p (k TEXT COLLATE NOCASE UNIQUE); INSERT INTO p VALUES ('a'), ('b');
            CREATE TABLE c (id {key}, k TEXT REFERENCES p (k)) {options}; INSERT INTO c VALUES (1, 'A'), (2, 'b '), (3, '9')"
        ))
        .await
        .stream();
        let trade = "ALTER TABLE p ALTER COLUMN k TO k TEXT COLLATE RTRIM UNIQUE";
        assert_eq!(stream.fails(trade).await, code::SQLITE_CONSTRAINT);
        stream.ok("ALTER TABLE c ALTER COLUMN k TO k INTEGER REFERENCES p (k)").await;
    }
}

#[tokio::test]
async fn a_definition_that_is_not_utf8_is_left_as_it_is() {
    let db =
        TestDb::new("CREATE TABLE t (n); INSERT INTO t VALUES (1); ALTER TABLE t ADD place DEFAULT 'cafe'")
            .await;
    let mut file = db.storage.file().to_vec();
    let at = file.windows(6).position(|bytes| bytes == b"'cafe'").unwrap();
    file[at + 4] = 0xe9;
    db.storage.load(&file.into());
    let error = db.stream().run(Stmt::new("ALTER TABLE t ALTER COLUMN n TO n NOT NULL")).await.unwrap_err();
    assert!(error.message.contains("UTF-8"), "{error}");
    assert_eq!(db.stream().ok("SELECT hex(place) FROM t").await, "636166E9");
}

#[tokio::test]
async fn it_changes_no_choice_of_rows_for_a_full_text_index() {
    let posts =
        "CREATE TABLE t (id INTEGER PRIMARY KEY, state TEXT, body); INSERT INTO t VALUES (1, 'LIVE', 'a')";
    let trigger = |when| {
        format!(
            "CREATE VIRTUAL TABLE f USING fts5 (state, content = '');
            CREATE TRIGGER d AFTER DELETE ON t {when} BEGIN INSERT INTO f (f, rowid, state) VALUES ('delete', old.id, old.state); END"
        )
    };
    let view = "CREATE VIEW live AS SELECT id, body FROM t WHERE state = 'live';
        CREATE VIRTUAL TABLE f USING fts5 (body, content = live, content_rowid = id)";
    let change = "t ALTER state TO state TEXT COLLATE NOCASE";
    for index in [view, &trigger("WHEN old.state = 'live'")] {
        assert_refused(&TestDb::new(&format!("{posts}; {index}")).await, "", change, "full-text index f")
            .await;
    }
    TestDb::new(&format!("{posts}; {}; ALTER TABLE {change}", trigger(""))).await;
}

#[tokio::test]
async fn a_view_can_compare_a_column_without_naming_it() {
    for (choice, table) in [("NATURAL JOIN shown", "t"), ("WHERE 'LIVE' IN shown", "shown")] {
        let db = TestDb::new(&format!(
            "CREATE TABLE t (id INTEGER PRIMARY KEY, state TEXT, body); INSERT INTO t VALUES (1, 'LIVE', 'a');
            CREATE TABLE shown (state TEXT); INSERT INTO shown VALUES ('live');
            CREATE VIEW live AS SELECT id, body FROM t {choice};
            CREATE VIRTUAL TABLE f USING fts5 (body, content = live, content_rowid = id)"
        ))
        .await;
        let change = format!("{table} ALTER state TO state TEXT COLLATE NOCASE");
        assert_refused(&db, "", &change, "full-text index f").await;
    }
}

/// The first views are looked at again for each of the others, unless their words are mapped.
#[tokio::test]
async fn the_search_through_many_views_is_not_much_dearer_than_making_them() {
    let views = |table| {
        String::from_iter((0..700).map(|at| format!("CREATE VIEW {table}{at} AS SELECT a FROM {table};")))
    };
    let script = format!(
        "BEGIN; CREATE TABLE t (a INTEGER); CREATE TABLE u (a); INSERT INTO t VALUES (1); {} {}
        CREATE VIRTUAL TABLE words USING fts5(a, content=u); COMMIT",
        views("u"),
        views("t")
    );
    let cpu = || std::time::Duration::from(nix::time::ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap());
    let began = cpu();
    let db = TestDb::new(&script).await;
    let created = cpu();
    db.stream().ok("ALTER TABLE t ALTER COLUMN a TO a TEXT").await;
    let (creating, altering) = (created - began, cpu() - created);
    assert!(
        altering < 10 * creating,
        "it took {altering:?} of CPU time, and creating the views {creating:?}"
    );
}
