//! A request that writes a copy's mark runs as a push, or is refused.

use tidewell_hrana::push::{CREATE_MARKS, WRITE_MARK};

use super::*;

fn steps_of(request: StreamRequest) -> Vec<Stmt> {
    let StreamRequest::Batch { batch } = request else { unreachable!() };
    batch.steps.into_iter().map(|it| it.stmt).collect()
}

/// As Turso's sync sends it from release 0.9 on.
fn with_rollback(mark: (i64, i64), changes: &[Stmt]) -> StreamRequest {
    let steps = steps_of(push_of(mark, changes));
    StreamRequest::Batch { batch: Batch::transaction("BEGIN IMMEDIATE", steps[1..steps.len() - 1].to_vec()) }
}

#[tokio::test]
async fn a_push_may_end_with_a_rollback_and_probe_for_columns() {
    let db = TestDb::new(FAMILY).await;
    let add_column = |name| {
        [
            format!("SELECT \"probe\".\"{name}\" FROM (SELECT * FROM users) AS \"probe\" LIMIT 0"),
            format!("ALTER TABLE users ADD {name}"),
        ]
        .map(Stmt::new)
    };
    let send = async |mark, changes: &[Stmt]| {
        db.read_mark().await;
        let answer = db.stream().request(with_rollback(mark, changes)).await.unwrap();
        let StreamResponse::Batch { result } = answer else { panic!("{answer:?}") };
        assert_eq!([result.step_results.len(), result.step_errors.len()], [changes.len() + 5; 2]);
        result.whole().map(drop).map_err(|it| it.message)
    };
    assert!(
        send((0, 2), &[delete_user(1), upsert("users", "name", [1, 7])])
            .await
            .unwrap_err()
            .contains("has children")
    );
    for _ in 0..2 {
        send((0, 1), &[add("orders", [5, 2])]).await.unwrap();
    }
    send((0, 3), &[add_column("name"), add_column("age")].concat()).await.unwrap();
    assert_eq!([db.all("users").await, db.all("orders").await], ["1|1|Null;2|2|Null", "1|1;2|1;5|2"]);
}

#[tokio::test]
async fn any_other_request_that_writes_a_mark_stores_nothing() {
    let db = TestDb::new(&format!("{NOTES}; {CREATE_MARKS}")).await;
    let (before, steps) = (db.position(), steps_of(push_of((0, 1), &[note(1)])));
    let chain = |steps: &[Stmt]| StreamRequest::Batch { batch: Batch::chain(steps.to_vec()) };
    let with = |at: usize, stmt: Stmt| chain(&[&steps[..at], &[stmt], &steps[at + 1..]].concat());
    let mut pipelines = vec![
        vec![chain(&steps[1..4])],
        vec![with(0, Stmt::new("BEGIN"))],
        vec![with(4, Stmt::new("END"))],
        vec![chain(&steps), StreamRequest::GetAutocommit],
        steps.iter().map(|stmt| StreamRequest::Execute { stmt: stmt.clone() }).collect(),
        vec![
            StreamRequest::StoreSql { sql_id: 1, sql: WRITE_MARK.into() },
            with(3, Stmt { sql: None, sql_id: Some(1), ..steps[3].clone() }),
        ],
    ];
    for write in [
        "insert into main.\"TURSO_SYNC_LAST_CHANGE_ID\" values ('me', 0, 1) on conflict do update set change_id = 1",
        "REPLACE INTO [turso_sync_last_change_id] VALUES ('me', 0, 1)",
        "WITH n AS (SELECT 1) UPDATE OR IGNORE /**/ 'turso_sync_last_change_id' SET change_id = 1",
        "CREATE TRIGGER t AFTER INSERT ON notes BEGIN UPDATE turso_sync_last_change_id SET change_id = 1; END",
    ] {
        let sql = Some(format!("INSERT INTO notes VALUES (1); {write}"));
        pipelines
            .extend([vec![with(3, Stmt::new(write))], vec![StreamRequest::Sequence { sql, sql_id: None }]]);
    }
    for requests in pipelines {
        let refusal =
            db.stream().pipeline(&requests, Access::ReadWrite).await.expect_err(&format!("{requests:?}"));
        assert!(refusal.message.contains("is not a push"), "{refusal:?}");
    }
    let mut stream = db.stream();
    stream.request(chain(&steps[..3])).await.unwrap();
    stream.pipeline(&[chain(&steps[3..4])], Access::ReadWrite).await.unwrap_err();
    stream.fails("COMMIT").await;
    assert_eq!(db.position(), before);
}

#[tokio::test]
async fn a_dump_with_marks_loads_and_a_text_may_name_their_table() {
    let db = TestDb::new(&format!(
        "BEGIN; {NOTES}; {CREATE_MARKS}; INSERT INTO turso_sync_last_change_id VALUES('me',0,1); COMMIT;
        REPLACE INTO notes SELECT 'UPDATE turso_sync_last_change_id' FROM turso_sync_last_change_id"
    ))
    .await;
    assert_eq!(db.all("notes").await, "UPDATE turso_sync_last_change_id");
}

#[tokio::test]
async fn a_push_that_closes_its_stream_says_why_it_was_refused() {
    let requests = [push_of((0, 1), &[add("users", [6, 1])]), StreamRequest::Close];
    let answer = TestDb::new(FAMILY).await.stream().pipeline(&requests, Access::ReadWrite).await;
    assert!(format!("{answer:?}").contains("UNIQUE"), "{answer:?}");
}
