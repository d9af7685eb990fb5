//! Vector indexes. The cluster's tests compare the functions with libSQL's.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tidewell_core::{PageNo, PageSize};
use tidewell_engine::MemoryStorage;
use tidewell_hrana::{Stmt, code};
use tidewell_streams::Session;

use crate::cold::cold;
use crate::host::{Client, Tally, TestDb, execute, numbers};

const SMALL: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, v F32_BLOB(2), kind);
    CREATE INDEX i ON t (libsql_vector_idx(v));
    INSERT INTO t VALUES (1, vector('[1,0]'), 'a'), (2, '[1,1]', 'b'), (3, NULL, 'a'), (4, vector('[0,0]'), 'a'),
        (5, vector('[-1,0]'), 'b'), (6, vector('[0,5]'), 'a');";

/// Text of a vector whose coordinates lie within 1 of `centre`.
fn draw(random: &mut StdRng, dimensions: usize, centre: f32) -> String {
    format!("'{:?}'", (0..dimensions).map(|_| centre + random.random_range(-1.0..1.0)).collect::<Vec<_>>())
}

/// Adds rows to `t`, whose keys are the SQL `key` of their numbers `column1`.
async fn fill(stream: &mut Session, key: &str, make: &str, rows: usize, mut next: impl FnMut() -> String) {
    let values: Vec<_> = (1..=rows).map(|row| format!("({row}, {})", next())).collect();
    stream
        .ok(&format!(
            "REPLACE INTO t (id, v) SELECT {key}, {make}(column2) FROM (VALUES {})",
            values.join(",")
        ))
        .await;
}

async fn message(stream: &mut Session, sql: &str) -> String {
    stream.run(Stmt::new(sql)).await.expect_err(sql).message
}

#[tokio::test]
async fn rows_come_nearest_first_and_as_many_as_were_asked_for() {
    let mut stream = TestDb::new(SMALL).await.stream();
    stream
        .script(
            "CREATE INDEX some ON t (libsql_vector_idx(v, 'METRIC=L2', 'alpha=1.1')) WHERE kind = 'a' -- why",
        )
        .await;
    for (call, expected) in [
        ("'i', '[1,0.1]', 2", "1;2"),
        ("'main.I', vector('[1,0.1]'), 3.0", "1;2;6"),
        ("'i', '[1,0.1]', 9223372036854775807", "1;2;6;5;4"),
        ("'i', '[1,0.1]', 0", ""),
        ("'some', '[0.1,0]', 9", "4;1;6"),
    ] {
        let sql = format!("SELECT * FROM vector_top_k({call}) WHERE rowid = id");
        assert_eq!(stream.ok(&sql).await, expected, "{call}");
        assert_eq!(
            stream.ok(&format!("INSERT INTO t (kind) {sql} RETURNING kind")).await,
            expected,
            "{call}"
        );
    }
    assert_eq!(stream.ok("SELECT count(*) FROM vector_top_k('i', '[0,0]', 4)").await, "4");
    let each = "SELECT t.id, near.id FROM t, vector_top_k('i', t.v, 1) AS near WHERE t.id IN (1, 5)";
    assert_eq!(stream.ok(each).await, "1|1;5|5");
}

#[tokio::test]
async fn a_join_keeps_the_order_whatever_the_statistics_say() {
    let mut stream = TestDb::new(SMALL).await.stream();
    for change in
        ["SELECT 1", "CREATE INDEX kinds ON t (kind)", "DELETE FROM t WHERE id NOT IN (1, 6); ANALYZE"]
    {
        stream.script(change).await;
        for from in
            ["t JOIN vector_top_k('i', '[0.1,1]', 3) AS k", "vector_top_k('i', '[0.1,1]', 3) AS k JOIN t"]
        {
            let sql = format!("SELECT t.id FROM {from} ON k.rowid = t.rowid WHERE kind = 'a'");
            assert_eq!(stream.ok(&sql).await, "6;1", "{change}: {sql}");
        }
    }
}

#[tokio::test]
async fn mistakes_are_named_and_change_nothing() {
    let mut stream = TestDb::new(SMALL).await.stream();
    stream
        .script(
            "CREATE TABLE pair (a, b, v FLOAT32(2), PRIMARY KEY (a, b)) WITHOUT ROWID; CREATE INDEX plain ON t (kind);
             CREATE TABLE odd (v F32_BLOB(3), bits F1BIT_BLOB(3), none F32_BLOB(0)); INSERT INTO odd (v) VALUES ('[1]')",
        )
        .await;
    let before = stream.ok("SELECT sql FROM sqlite_schema UNION ALL SELECT count(*) FROM t").await;
    for (sql, cause) in [
        (
            "INSERT INTO t (v) VALUES ('[1,2]'), ('[1,2,3]')",
            "vector index(insert): dimensions are different: 3 != 2",
        ),
        (
            "UPDATE t SET v = vector64('[1,2]')",
            "vector index(insert): vector type differs from column type: 2 != 1",
        ),
        ("INSERT INTO t (v) VALUES (7)", "got INTEGER, expected TEXT or BLOB"),
        ("CREATE INDEX j ON odd (libsql_vector_idx(v))", "dimensions are different: 1 != 3"),
        ("CREATE INDEX j ON odd (libsql_vector_idx(bits, 'metric=l2'))", "not supported for float1bit"),
        ("CREATE INDEX j ON odd (libsql_vector_idx(none))", "non-zero dimension"),
        ("CREATE INDEX j ON t (libsql_vector_idx(kind))", "unexpected vector column type"),
        ("CREATE INDEX j ON t (libsql_vector_idx(\"w\"))", "no such table column: t.w"),
        (
            "CREATE INDEX j ON t (libsql_vector_idx(v, 'metric=dot'))",
            "parameter 'metric=dot': invalid parameter",
        ),
        ("CREATE INDEX IF NOT EXISTS j ON t (libsql_vector_idx(w))", "no such table column: t.w"),
        ("CREATE INDEX j ON t (libsql_vector_idx(v, 1))", "must be strings"),
        ("CREATE INDEX j ON t (libsql_vector_idx(vector(v)))", "must be a column"),
        ("CREATE INDEX j ON t (libsql_vector_idx())", "must be a column"),
        ("CREATE INDEX j ON t (kind, libsql_vector_idx(v))", "exactly one column"),
        ("CREATE INDEX j ON t (libsql_vector_idx(v), abs(id))", "exactly one column"),
        ("CREATE INDEX j ON t (libsql_vector_idx(v) COLLATE NOCASE)", "collation"),
        ("CREATE UNIQUE INDEX j ON t (libsql_vector_idx(v))", "UNIQUE"),
        ("CREATE INDEX j ON pair (libsql_vector_idx(v))", "composite primary key"),
        (
            "SELECT * FROM vector_top_k('i', '[1]', 1)",
            "vector index(search): dimensions are different: 1 != 2",
        ),
        (
            "SELECT * FROM vector_top_k('i', vector8('[1,2]'), 1)",
            "(search): vector type differs from column type: 4 != 1",
        ),
        (
            "SELECT * FROM vector_top_k('j', '[1,2]', 1)",
            "failed to parse vector index parameters: j is not an index",
        ),
        ("SELECT * FROM vector_top_k('plain', '[1,2]', 1)", "plain is not a vector index"),
        ("SELECT * FROM vector_top_k(1, '[1,2]', 1)", "must be a string"),
        ("SELECT * FROM vector_top_k('i', '[1,2]')", "got 2 parameters"),
        ("SELECT * FROM vector_top_k('i', '[1,2]', -1)", "negative"),
        ("SELECT * FROM vector_top_k('i', '[1,2]', 1.5)", "float value"),
        ("SELECT * FROM vector_top_k('i', '[1,2]', '1')", "unexpected type"),
    ] {
        let message = message(&mut stream, sql).await;
        assert!(message.contains(cause), "{sql}: {message}");
    }
    assert_eq!(stream.ok("SELECT sql FROM sqlite_schema UNION ALL SELECT count(*) FROM t").await, before);
}

#[tokio::test]
async fn an_index_follows_transactions_and_changes_of_schema() {
    let db = TestDb::new(SMALL).await;
    let (mut writer, mut reader) = (db.stream(), db.stream());
    let nearest = "SELECT id FROM vector_top_k('i', '[1,0.1]', 2)";
    writer.script("BEGIN; DELETE FROM t WHERE id = 1; UPDATE t SET v = '[9,1]' WHERE id = 5").await;
    reader.script("BEGIN").await;
    assert_eq!((writer.ok(nearest).await, reader.ok(nearest).await), ("5;2".into(), "1;2".into()));
    writer.script("SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; COMMIT").await;
    assert_eq!(reader.ok(nearest).await, "1;2");
    reader.script("COMMIT").await;

    let sql = reader.ok("SELECT sql FROM sqlite_schema WHERE name = 'i'").await;
    assert_eq!(sql, "CREATE INDEX i ON t (libsql_vector_idx(v, 'tidewell=1 F32_BLOB(2) cosine'))");
    for change in [
        &*format!("DROP INDEX i; {sql}"),
        "ALTER TABLE t RENAME v TO \"a b\"; ALTER TABLE t RENAME TO [u'1]",
        "CREATE INDEX IF NOT EXISTS i ON [u'1] (libsql_vector_idx(v))",
        "ALTER TABLE [u'1] ALTER COLUMN kind TO kind TEXT; VACUUM; REINDEX",
        "CREATE INDEX IF NOT EXISTS main.i ON [u'1] (LIBSQL_VECTOR_IDX(`a b`) ASC)",
    ] {
        writer.script(change).await;
        assert_eq!(reader.ok(nearest).await, "5;2", "{change}");
        assert_eq!(reader.ok("PRAGMA integrity_check").await, "ok");
    }
    assert_eq!(
        reader.ok("SELECT sql LIKE '%tidewell%tidewell%' FROM sqlite_schema WHERE name = 'i'").await,
        "0"
    );
    reader.script(&SMALL.replace("CREATE TABLE", "CREATE TEMP TABLE")).await;
    assert_eq!(reader.ok("SELECT id FROM vector_top_k('temp.i', '[1,0.1]', 2)").await, "1;2");
    writer.script(&SMALL.replace("kind", "_rowid_").replace("INDEX i", "INDEX j")).await;
    assert_eq!(writer.ok("SELECT id FROM vector_top_k('j', '[1,0.1]', 2)").await, "1;2");
}

#[tokio::test]
async fn a_concurrent_transaction_commits_only_if_its_search_would_answer_the_same() {
    for (vector, commits) in [("[-1,-1]", true), ("[1,0.1]", false)] {
        let db = TestDb::new(SMALL).await;
        let mut stream = db.stream();
        stream.script("BEGIN CONCURRENT").await;
        assert_eq!(stream.ok("SELECT id FROM vector_top_k('i', '[1,0.1]', 2)").await, "1;2");
        stream.ok("UPDATE t SET v = '[0,-1]' WHERE id = 3").await;
        db.stream().ok(&format!("INSERT INTO t (v) VALUES ('{vector}')")).await;
        assert_eq!(stream.run(Stmt::new("COMMIT")).await.is_ok(), commits, "{vector}");
        assert_eq!(db.stream().ok("PRAGMA integrity_check").await, "ok");
    }
}

/// A write transaction gets its entries from SQLite, and a read from the pages.
#[tokio::test]
async fn every_kind_of_index_finds_the_nearest_and_the_same_within_a_write() {
    let (rowids, keyed) = (("INTEGER", "", "column1 * 7919 - 99999"), "WITHOUT ROWID");
    for (column, make, dimensions, centre, metric, (key_type, suffix, key), page_bytes) in [
        ("F32_BLOB", "vector32", 96, 0.0, "cos", rowids, 512),
        ("F32_BLOB", "vector32", 96, 3.0, "cos", rowids, 4096),
        ("FLOAT32", "vector32", 2, 50.0, "l2", rowids, 65536),
        // Its entries overflow their pages.
        ("FLOAT16", "vector16", 1100, 0.0, "l2", rowids, 512),
        ("F64_BLOB", "vector64", 20, 0.0, "l2", ("TEXT COLLATE NOCASE", keyed, "'k' || column1"), 4096),
        ("F8_BLOB", "vector8", 70, 0.0, "cos", ("REAL", keyed, "column1 / 2.0"), 4096),
        ("FB16_BLOB", "vectorb16", 64, 0.0, "cos", ("BLOB", keyed, "CAST(column1 AS BLOB)"), 4096),
        ("F1BIT_BLOB", "vector1bit", 100, 0.0, "cos", rowids, 4096),
    ] {
        let mut stream =
            TestDb::on(MemoryStorage::new(PageSize::try_from(page_bytes).unwrap()), |_| {}).stream();
        stream
            .script(&format!(
                "CREATE TABLE t (id {key_type} PRIMARY KEY, v {column}({dimensions})) {suffix};
                 CREATE INDEX i ON t (libsql_vector_idx(v, 'metric={metric}'))"
            ))
            .await;
        let mut random = StdRng::seed_from_u64(1);
        for rows in [1200, 600] {
            fill(&mut stream, key, make, rows, || draw(&mut random, dimensions, centre)).await;
        }
        let mut found = 0;
        for _ in 0..20 {
            let query = format!("{make}({})", draw(&mut random, dimensions, centre));
            let distance = format!("vector_distance_{metric}(v, {query})");
            let search = format!(
                "SELECT {distance} <= (SELECT {distance} FROM t ORDER BY 1 LIMIT 1 OFFSET 9), t.id
                 FROM vector_top_k('i', {query}, 10) JOIN t USING (id)"
            );
            let rows = stream.ok(&search).await;
            found += rows.split(';').filter(|row| row.starts_with('1')).count();
            assert_eq!(stream.ok(&format!("{search} ORDER BY {distance}")).await, rows);
            stream.script("BEGIN IMMEDIATE; PRAGMA reverse_unordered_selects = ON").await;
            assert_eq!(stream.ok(&search).await, rows);
            stream.script("COMMIT; PRAGMA reverse_unordered_selects = OFF").await;
        }
        assert!(found >= 194, "{column}({dimensions}) around {centre}: {found} of 200");
        let all = format!("vector_top_k('i', {make}({}), 5000)", draw(&mut random, dimensions, centre));
        assert_eq!(stream.ok(&format!("SELECT count(*), count(DISTINCT id) FROM {all}")).await, "1200|1200");
        assert_eq!(stream.ok("PRAGMA integrity_check").await, "ok");
    }
}

/// Its rows lie in groups of 20 around 500 centres, of which this gives one.
async fn large(key_type: &str, suffix: &str) -> (TestDb, String) {
    let table = format!(
        "CREATE TABLE t (id {key_type} PRIMARY KEY, note DEFAULT (zeroblob(700)), v F32_BLOB(128)) {suffix}"
    );
    let (db, mut random) = (TestDb::new(&table).await, StdRng::seed_from_u64(2));
    let centres: Vec<[f32; 128]> =
        (0..500).map(|_| [(); 128].map(|()| random.random_range(-1.0..1.0))).collect();
    let mut around = centres.iter().cycle();
    let mut next = || {
        let vector = around.next().unwrap().map(|value| value + random.random_range(-0.3..0.3));
        format!("'{vector:.2?}'")
    };
    fill(&mut db.stream(), "column1", "vector", 10_000, &mut next).await;
    db.stream().script("CREATE INDEX i ON t (libsql_vector_idx(v)) WHERE length(note) > 0").await;
    (db, next())
}

#[tokio::test(start_paused = true)]
async fn a_cold_search_waits_once_for_each_level_of_each_tree() {
    for (key_type, suffix) in [("INTEGER", ""), ("TEXT", "WITHOUT ROWID")] {
        let (db, query) = large(key_type, suffix).await;
        let sql = format!("SELECT id, length(note) FROM vector_top_k('i', {query}, 10) JOIN t USING (id)");
        let (trips, pages, rows) = cold(&db, true, &execute(&sql)).await;
        assert_eq!(rows.matches("(700)").count(), 10, "{rows}");
        let levels = "SELECT count(DISTINCT name || length(path)) FROM dbstat WHERE path != '/'";
        let levels: u32 = db.stream().ok(levels).await.parse().unwrap();
        assert!(
            trips <= levels + 1 && pages < 600,
            "{key_type}: {trips} trips for {pages} pages on {levels} levels"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn rows_that_lie_side_by_side_are_not_taken_for_a_scan() {
    let (db, query) = large("INTEGER", "").await;
    let random = &mut StdRng::seed_from_u64(4);
    fill(&mut db.stream(), "5000 + 3 * column1", "vector", 12, || draw(random, 128, 3.0)).await;
    let pages = async |query| {
        cold(&db, true, &execute(&format!("SELECT * FROM vector_top_k('i', {query}, 10)"))).await.1
    };
    let (scattered, together) = (pages(query).await, pages(draw(random, 128, 3.0)).await);
    assert!(together <= scattered, "{together} pages against {scattered}");
}

#[tokio::test(start_paused = true)]
async fn a_search_is_cancelled_and_limited_like_any_statement() {
    let (db, query) = large("INTEGER", "").await;
    let search = format!("SELECT count(*) FROM vector_top_k('i', {query}, 10)");
    db.conditions.lock().latency = Some(Duration::from_secs(1));
    let cancel = async {
        while db.conditions.lock().arrivals.len() < 20 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        assert!(db.database.monitor().cancel(db.database.monitor().running()[0].id));
    };
    let mut stream = db.stream();
    assert_eq!(tokio::join!(stream.fails(&search), cancel).0, code::SQLITE_INTERRUPT);
    db.conditions.lock().fails_reads = true;
    assert_eq!(stream.fails(&search).await, code::UNAVAILABLE);
    db.conditions.lock().fails_reads = false;
    assert_eq!(stream.ok(&search).await, "10");

    let same =
        TestDb::new(&format!("{SMALL} {} INSERT INTO t (v) SELECT vector('[1,2]') FROM n", numbers(200_000)))
            .await;
    let tight = TestDb::on(same.storage, |config| config.database_memory_bytes_max = 6 << 20);
    let mut stream = tight.stream();
    assert_eq!(stream.fails("SELECT * FROM vector_top_k('i', '[1,2]', 1)").await, code::SQLITE_NOMEM);
    assert_eq!(stream.ok("SELECT count(v) FROM t").await, "200005");
    assert!(tight.database.memory_bytes() < 1 << 20);
}

/// SQLite takes no step while a search scans pages that have arrived, so only the search can see that it must stop.
#[tokio::test]
async fn a_warm_search_that_must_stop_leaves_its_index_unread() {
    let (db, query) = large("INTEGER", "").await;
    let leaves = db.stream().ok("SELECT pageno FROM dbstat WHERE name = 'i' AND pagetype = 'leaf'").await;
    let leaves: BTreeSet<_> = leaves.split(';').map(|page| PageNo(page.parse().unwrap())).collect();
    let root = db.stream().ok("SELECT rootpage FROM sqlite_schema WHERE name = 'i'").await;
    let hurried = TestDb::on(db.storage, |config| {
        (config.statement_time_max, config.statement_time_per_gib) = (Duration::ZERO, Duration::ZERO);
    });
    hurried.conditions.lock().routes = Some(Tally::default());
    let search = format!("SELECT id FROM vector_top_k('i', {query}, 10)");
    assert_eq!(hurried.stream().fails(&search).await, code::SQLITE_INTERRUPT);
    let used = hurried.conditions.lock().routes.take().unwrap().used;
    assert!(used.contains(&PageNo(root.parse().unwrap())), "the search never began");
    let read = leaves.iter().filter(|leaf| used.contains(leaf)).count();
    assert!(read < leaves.len() / 2, "it read {read} of {} leaves", leaves.len());
}

/// SQLite refuses to use an index by name if it has simplified the condition beyond recognition.
#[tokio::test]
async fn a_partial_index_is_searched_within_a_write_whatever_its_condition() {
    for condition in ["id IS NOT NULL AND kind = 'a'", "'a' = kind", "kind = 'a' AND 1"] {
        let mut stream = TestDb::new(SMALL).await.stream();
        stream.ok(&format!("CREATE INDEX some ON t (libsql_vector_idx(v)) WHERE {condition}")).await;
        stream.script("BEGIN; INSERT INTO t VALUES (7, '[9,1]', 'a'), (8, '[9,1]', 'b')").await;
        assert_eq!(stream.ok("SELECT id FROM vector_top_k('some', '[1,0.1]', 3)").await, "7;1;6");
    }
}

/// A file that plain SQLite made, with `from` replaced by `to`.
fn imported(script: &str, from: &[u8], to: &[u8]) -> MemoryStorage {
    let file = tempfile::NamedTempFile::new().unwrap();
    rusqlite::Connection::open(&file).unwrap().execute_batch(script).unwrap();
    let mut bytes = std::fs::read(&file).unwrap();
    for at in 0..bytes.len() {
        if bytes[at..].starts_with(from) {
            bytes[at..][..to.len()].copy_from_slice(to);
        }
    }
    let storage = MemoryStorage::new(PageSize::DEFAULT);
    storage.load(&bytes.into());
    storage
}

#[tokio::test]
async fn a_table_may_have_a_name_in_it_that_is_not_utf8() {
    for (columns, suffix, expected) in [
        ("cafX, id PRIMARY KEY", "WITHOUT ROWID", Ok("7")),
        ("cafX, id", "", Ok("1")),
        ("cafX PRIMARY KEY, id", "WITHOUT ROWID", Err("isn't UTF-8")),
    ] {
        let script = format!(
            "CREATE TABLE t ({columns}, v F32_BLOB(2)) {suffix}; INSERT INTO t VALUES (6, 7, '[1,2]')"
        );
        let mut stream = TestDb::on(imported(&script, b"cafX", b"caf\xe9"), |_| {}).stream();
        stream.ok("CREATE INDEX i ON t (libsql_vector_idx(v))").await;
        let search = "SELECT id FROM vector_top_k('i', '[1,2]', 1)";
        match expected {
            Ok(rows) => assert_eq!(stream.ok(search).await, rows),
            Err(cause) => assert!(message(&mut stream, search).await.contains(cause)),
        }
    }
}

/// SQLite needs memory to hand over a row's text, after the step that read it has succeeded.
#[tokio::test]
async fn a_search_fails_cleanly_wherever_its_memory_runs_out() {
    let script = "PRAGMA encoding = 'UTF-16le'; CREATE TABLE t (v F32_BLOB(2));
        INSERT INTO t VALUES (printf('[1,2%1000000s', ']'))";
    let storage = imported(script, b"", b"");
    TestDb::on(storage.clone(), |_| {}).stream().ok("CREATE INDEX i ON t (libsql_vector_idx(v))").await;
    let mut outcomes = BTreeSet::new();
    for megabytes in 1..16 {
        let tight = TestDb::on(storage.clone(), |config| config.database_memory_bytes_max = megabytes << 20);
        let found = tight.stream().run(Stmt::new("SELECT id FROM vector_top_k('i', '[1,2]', 1)")).await;
        outcomes.insert(found.map(|result| result.rows.len()).map_err(|error| error.code));
    }
    assert_eq!(outcomes, [Ok(1), Err(code::SQLITE_NOMEM.into())].into());
}

/// A search reads these pages without SQLite, and a panic would end every database on the compute.
#[tokio::test]
async fn a_search_of_damaged_pages_ends() {
    let mut random = StdRng::seed_from_u64(3);
    let centres = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(4), 5466);
    let clustered = &*format!("v, 'tidewell=2 F32_BLOB(2) cosine {centres}A'");
    for (key_type, suffix, arguments) in
        [("INTEGER", "", "v"), ("TEXT", "WITHOUT ROWID", "v"), ("INTEGER", "", clustered)]
    {
        let (page_size, search) =
            (PageSize::try_from(512).unwrap(), "SELECT id FROM vector_top_k('i', '[1,0]', 9)");
        let db = TestDb::on(MemoryStorage::new(page_size), |_| {});
        let table = format!("CREATE TABLE t (id {key_type} PRIMARY KEY, v F32_BLOB(2)) {suffix}");
        db.stream().script(&format!("{table}; CREATE INDEX i ON t (libsql_vector_idx({arguments}))")).await;
        fill(&mut db.stream(), "column1", "vector", 600, || draw(&mut random, 2, 0.0)).await;
        let (sound, mut failures) = (db.storage.file(), 0);
        for _ in 0..300 {
            let mut file = sound.to_vec();
            for _ in 0..4 {
                // The first pages are the roots, and the start of each page holds its header.
                let pages = [3, file.len() / 512][random.random_range(0..2)];
                let bytes = [16, 512][random.random_range(0..2)];
                let at = 512 * random.random_range(1..pages) + random.random_range(0..bytes);
                file[at] = [0, 2, 5, 10, 13, 255, random.random()][random.random_range(0..7)];
            }
            let storage = MemoryStorage::new(page_size);
            storage.load(&file.into());
            let found = TestDb::on(storage, |_| {}).stream().run(Stmt::new(search)).await;
            failures += usize::from(found.is_err());
            assert!(
                !found.is_err_and(|error| error.code == code::SQLITE_INTERRUPT),
                "it ran to its time limit"
            );
        }
        assert!(failures > 0, "no damage was met");
    }
}
