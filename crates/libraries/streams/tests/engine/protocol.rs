//! The protocol's requests, one by one.

use tidewell_engine::Access;
use tidewell_hrana::*;
use tokio::sync::mpsc;

use crate::host::{Client, TestDb, batch, numbers};

#[tokio::test]
async fn a_text_holds_exactly_one_statement() {
    let db = TestDb::new("CREATE TABLE t (n UNIQUE)").await;
    let mut stream = db.stream();
    stream.ok("CREATE TRIGGER r AFTER INSERT ON t BEGIN SELECT CASE 1 WHEN 1 THEN ';' END; SELECT 2; END; -- done").await;
    assert_eq!(stream.ok("\u{feff}; SELECT 'a;''b' AS [c;d] /* ; */ ;;").await, "a;'b");
    for (sql, code) in [
        (" ; -- nothing", code::SQL_NO_STATEMENT),
        ("INSERT INTO t VALUES (1); SELECT 1", code::SQL_MANY_STATEMENTS),
        ("PRAGMA foreign_keys = 0; SELECT 1", code::SQL_MANY_STATEMENTS),
        ("DELETE FROM t\0 WHERE 0", code::SQL_PARSE_ERROR),
        ("SELEC 1", code::SQL_PARSE_ERROR),
        ("SELECT 'open", code::SQL_PARSE_ERROR),
        ("SELECT * FROM missing", code::SQLITE_UNKNOWN),
    ] {
        assert_eq!(stream.fails(sql).await, code, "{sql}");
    }
    assert_eq!(
        stream.ok("SELECT count(*), foreign_keys FROM pragma_foreign_keys LEFT JOIN t WHERE n IS NULL").await,
        "1|1"
    );
    let error = stream.run(Stmt::new("INSERT INTO t VALUES (1), (1)")).await.unwrap_err();
    assert_eq!(error.to_string(), "SQLITE_CONSTRAINT: UNIQUE constraint failed: t.n");
    assert_eq!(error.extended_code.unwrap(), "SQLITE_CONSTRAINT_UNIQUE");
}

#[tokio::test]
async fn arguments_are_bound_by_position_or_name() {
    let mut stream = TestDb::new("").await.stream();
    let values =
        vec![Value::Null, i64::MIN.into(), f64::INFINITY.into(), "".into(), "a\0b".into(), Vec::new().into()];
    assert_eq!(
        stream.run(Stmt::new("SELECT ?, ?, ?3, :a, @b, $c").with_args(values.clone())).await.unwrap().rows,
        [values]
    );
    let named = |sql: &str, names: &[&str]| Stmt {
        named_args: names
            .iter()
            .map(|name| NamedArg { name: (*name).into(), value: (*name).into() })
            .collect(),
        ..Stmt::new(sql)
    };
    let rows = stream.run(named("SELECT :a, @b, $c", &["c", "@b", "a"])).await.unwrap().rows;
    assert_eq!(rows, [["a", "@b", "c"].map(Value::from)]);
    for stmt in [
        Stmt::new("SELECT ?"),
        Stmt::new("SELECT 1").with_args([1.into()]),
        Stmt::new("SELECT ?3").with_args([1.into()]),
        named("SELECT :a, :b", &["a"]),
        named("SELECT :a", &["a", "b"]),
        named("SELECT :a", &["@a"]),
    ] {
        assert_eq!(stream.run(stmt.clone()).await.unwrap_err().code, code::ARGS_INVALID, "{stmt:?}");
    }
    let mixed = named("SELECT ?, :a", &["a"]).with_args([1.into()]);
    assert_eq!(stream.run(mixed).await.unwrap_err().code, code::ARGS_BOTH_POSITIONAL_AND_NAMED);
}

#[tokio::test]
async fn a_statement_whose_named_arguments_are_missing_is_told_the_cure() {
    let db = TestDb::new("CREATE TABLE t (a)").await;
    for (parameter, is_told) in [(":a", true), ("?", false), ("?1", false)] {
        let error =
            db.stream().run(Stmt::new(format!("INSERT INTO t VALUES ({parameter})"))).await.unwrap_err();
        assert_eq!(error.message.contains("positional"), is_told, "{error:?}");
    }
}

#[tokio::test]
async fn results_count_only_their_own_statement() {
    let db = TestDb::new("CREATE TABLE t (id INTEGER PRIMARY KEY, v VARCHAR(9))").await;
    let mut stream = db.stream();
    for (sql, affected, rowid) in [
        ("WITH x AS (SELECT 1) INSERT INTO t (v) VALUES ('a'), ('b') RETURNING id", 2, Some(2)),
        ("SELECT * FROM t", 0, None),
        ("CREATE TABLE u AS SELECT * FROM t", 0, None),
        ("UPDATE t SET v = 'c' WHERE id = 1", 1, None),
    ] {
        let result = stream.run(Stmt::new(sql)).await.unwrap();
        assert_eq!((result.affected_row_count, result.last_insert_rowid), (affected, rowid), "{sql}");
    }
    db.stream().ok("ALTER TABLE t ADD w").await;
    let result = stream.run(Stmt { want_rows: Some(false), ..Stmt::new("SELECT * FROM t") }).await.unwrap();
    assert_eq!(
        (result.rows.len(), result.cols.len(), result.cols[1].decltype.as_deref()),
        (0, 3, Some("VARCHAR(9)"))
    );
}

#[tokio::test]
async fn describing_runs_nothing() {
    let db = TestDb::new("CREATE TABLE t (n)").await;
    let mut stream = db.stream();
    let mut describe = async |sql: &str| match stream
        .request(StreamRequest::Describe { sql: Some(sql.into()), sql_id: None })
        .await
    {
        Ok(StreamResponse::Describe { result }) => result,
        other => panic!("{other:?}"),
    };
    let insert = describe("INSERT INTO t VALUES (?2 + :a) RETURNING n; SELECT 1").await;
    assert_eq!(
        insert.params.iter().map(|param| param.name.as_deref()).collect::<Vec<_>>(),
        [None, Some("?2"), Some(":a")]
    );
    assert!(!insert.is_readonly && insert.cols.len() == 1);
    assert!(describe("EXPLAIN SELECT 1").await.is_explain);
    describe("BEGIN READONLY").await;
    describe("PRAGMA foreign_keys = OFF").await;
    assert_eq!((stream.ok("PRAGMA foreign_keys").await.as_str(), db.position()), ("1", 1));
}

#[tokio::test]
async fn a_batch_follows_its_conditions() {
    let db = TestDb::new("CREATE TABLE t (n UNIQUE)").await;
    for (second, succeeded, rows) in [(1, "yy--y", "0"), (2, "yyyy-", "2")] {
        let inserts = [1, second].map(|n| Stmt::new("INSERT INTO t VALUES (?)").with_args([n.into()]));
        let mut stream = db.stream();
        let response =
            stream.request(StreamRequest::Batch { batch: Batch::transaction("BEGIN", inserts) }).await;
        let Ok(StreamResponse::Batch { result }) = response else { panic!("{response:?}") };
        assert_eq!(
            result.step_results.iter().map(|step| if step.is_some() { 'y' } else { '-' }).collect::<String>(),
            succeeded
        );
        assert_eq!(stream.commit_marks().iter().map(|mark| mark.step).eq([3]), second == 2);
        assert_eq!(stream.ok("SELECT count(*) FROM t").await, rows);
    }
}

#[tokio::test]
async fn a_cursor_streams_reads_and_holds_back_writes() {
    let schema = "CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (p REFERENCES p DEFERRABLE INITIALLY DEFERRED)";
    let db = TestDb::with(schema, |config| config.response_bytes_max = 1 << 20).await;
    let doomed = format!("{} INSERT INTO c SELECT i FROM n RETURNING p", numbers(5000));
    let batch = batch(&[&doomed, &format!("{} SELECT i FROM n", numbers(100_000))]);
    let (sender, mut receiver) = mpsc::channel(1);
    let mut stream = db.stream();
    let run = async { stream.cursor(&batch, Access::ReadWrite, &{ sender }).await.unwrap() };
    let read = async {
        let mut entries = Vec::new();
        while let Some(chunk) = receiver.recv().await {
            entries.extend(chunk.entries);
        }
        entries
    };
    let (last, first) = tokio::join!(run, read);
    let entries = [first, last].concat();
    assert!(matches!(
        entries[..2],
        [CursorEntry::StepError { step: 0, .. }, CursorEntry::StepBegin { step: 1, .. }]
    ));
    assert!(
        entries[2..100_002]
            .iter()
            .cloned()
            .eq((1..=100_000).map(|i| CursorEntry::Row { row: vec![i.into()] }))
    );
    assert!(matches!(entries[100_002..], [CursorEntry::StepEnd { .. }]));

    // A reader that leaves ends the queries, but not the transaction.
    stream.script("BEGIN; INSERT INTO p VALUES (1)").await;
    let endless = crate::host::batch(&[format!("{} SELECT i FROM n", numbers(u64::MAX / 2)).as_str(); 2]);
    let (unread, _) = mpsc::channel(1);
    stream.cursor(&endless, Access::ReadWrite, &unread).await.unwrap();
    stream.ok("COMMIT").await;
    assert_eq!(stream.ok("SELECT count(*) FROM p").await, "1");
}

#[tokio::test]
async fn sqlites_extensions_are_there() {
    let mut stream = TestDb::new("").await.stream();
    assert_eq!(
        stream.ok("SELECT '{\"a\":[7]}' ->> '$.a[0]', sqrt(16), floor(-1.5), ceil(2), log(2, 8)").await,
        "7|Float(4.0)|Float(-2.0)|2|Float(3.0)"
    );
}
