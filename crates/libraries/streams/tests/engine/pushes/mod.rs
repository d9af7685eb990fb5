//! Pushes, in the form in which Turso's sync sends them.

mod forms;
mod keys;
mod random;
mod triggers;

use tidewell_core::Position;
use tidewell_engine::Access;
use tidewell_hrana::{Batch, BatchResult, Condition, Step, Stmt, StreamRequest, StreamResponse, Value};

use crate::host::{Client, TestDb};

const FAMILY: &str = "CREATE TABLE users (id PRIMARY KEY, name UNIQUE);
    CREATE TABLE orders (id PRIMARY KEY, user REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE lines (id PRIMARY KEY, of REFERENCES orders ON DELETE SET NULL);
    INSERT INTO users VALUES (1, 1), (2, 2), (3, 3); INSERT INTO orders VALUES (1, 1), (2, 1), (3, 3);
    INSERT INTO lines VALUES (1, 1); DELETE FROM users WHERE id = 3";
const NOTES: &str = "CREATE TABLE notes (n)";

fn change(sql: &str, args: &[i64]) -> Stmt {
    Stmt::new(sql).with_args(args.iter().copied().map(Value::from))
}

fn add(table: &str, row: [i64; 2]) -> Stmt {
    change(&format!("INSERT INTO \"{table}\" VALUES (?,?)"), &row)
}

fn delete_user(id: i64) -> Stmt {
    change("DELETE FROM \"users\" WHERE \"id\" IS ?", &[id])
}

fn note(n: i64) -> Stmt {
    change("INSERT INTO \"notes\"(\"n\") VALUES (?)", &[n])
}

fn delete_note(rowid: i64) -> Stmt {
    change("DELETE FROM \"notes\" WHERE \"rowid\" = ?", &[rowid])
}

fn push_of((generation, last): (i64, i64), changes: &[Stmt]) -> StreamRequest {
    let create = "CREATE TABLE IF NOT EXISTS turso_sync_last_change_id \
        (client_id TEXT PRIMARY KEY, pull_gen INTEGER, change_id INTEGER)";
    let mark = "INSERT INTO turso_sync_last_change_id(client_id, pull_gen, change_id) VALUES (?, ?, ?) \
        ON CONFLICT(client_id) DO UPDATE SET pull_gen=excluded.pull_gen, change_id=excluded.change_id";
    let end = [Stmt::new(mark).with_args(["me".into(), generation.into(), last.into()]), Stmt::new("COMMIT")];
    let condition = Some(Condition::Not { cond: Condition::IsAutocommit.into() });
    let mut steps = vec![Step { condition: None, stmt: Stmt::new("BEGIN IMMEDIATE") }];
    let rest = [&[Stmt::new(create)], changes, &end].concat();
    steps.extend(rest.into_iter().map(|stmt| Step { condition: condition.clone(), stmt }));
    StreamRequest::Batch { batch: Batch { steps } }
}

impl TestDb {
    async fn read_mark(&self) {
        let read = Stmt::new("SELECT pull_gen, change_id FROM turso_sync_last_change_id WHERE client_id = ?");
        let batch = Batch::chain([read.with_args(["me".into()])]);
        self.stream().request(StreamRequest::Batch { batch }).await.unwrap();
    }

    /// Gives the error of its `COMMIT`, which no client ignores.
    async fn send(&self, mark: (i64, i64), changes: &[Stmt]) -> Result<(), String> {
        let mut stream = self.stream();
        let answer = stream.request(push_of(mark, changes)).await.unwrap();
        assert!(!stream.holds_connection());
        let StreamResponse::Batch { result: BatchResult { mut step_errors, .. } } = answer else {
            panic!("{answer:?}")
        };
        step_errors.pop().unwrap().map_or(Ok(()), |error| Err(error.message))
    }

    async fn push(&self, mark: (i64, i64), changes: &[Stmt]) -> Result<(), String> {
        self.read_mark().await;
        self.send(mark, changes).await
    }

    async fn all(&self, table: &str) -> String {
        self.stream().ok(&format!("SELECT * FROM {table}")).await
    }

    fn moved(&self) -> Self {
        Self::on(self.storage.clone(), |_| {})
    }
}

#[tokio::test]
async fn a_push_that_fails_stores_nothing_and_says_so_at_its_commit() {
    let db = TestDb::new(FAMILY).await;
    let (before, add_column) = (db.position(), |it| Stmt::new(format!("ALTER TABLE users ADD COLUMN {it}")));
    for (bad, cause) in [
        (add("users", [6, 1]), "UNIQUE"),
        (add("orders", [6, 9]), "FOREIGN KEY"),
        (add_column("age NOT NULL"), "NOT NULL"),
    ] {
        assert!(db.push((0, 9), &[add("users", [5, 5]), bad]).await.unwrap_err().contains(cause));
    }
    db.stream().pipeline(&[push_of((0, 9), &[add("users", [5, 5])])], Access::ReadOnly).await.unwrap();
    assert_eq!(db.position(), before);
    db.push((0, 9), &[add_column("name"), add("orders", [5, 5]), add("users", [5, 5])]).await.unwrap();
    assert_eq!(db.all("orders").await, "1|1;2|1;5|5");
}

#[tokio::test]
async fn a_push_goes_by_rowid_only_where_the_copys_rowids_are_the_servers() {
    let db = TestDb::new(NOTES).await;
    db.push((0, 4), &[note(1), note(2), note(3), delete_note(2)]).await.unwrap();
    // Another client's row has the rowid that the copy gave its own.
    db.stream().run(note(4)).await.unwrap();
    for changes in [vec![note(5), delete_note(4)], vec![note(5), note(6), delete_note(5)]] {
        assert!(db.push((0, 9), &changes).await.unwrap_err().contains("primary key"));
    }
    db.push((0, 9), &[note(5)]).await.unwrap();
    let db = db.moved();
    assert!(db.push((0, 11), &[delete_note(4)]).await.unwrap_err().contains("primary key"));
    assert_eq!(db.all("notes").await, "1;3;4;5");

    db.push((1, 2), &[delete_note(1), note(6)]).await.unwrap();
    db.push((1, 9), &[3, 4, 5, 6].map(delete_note)).await.unwrap();
    assert_eq!(
        [db.all("notes").await, db.all("turso_sync_last_change_id WHERE pull_gen NOTNULL").await],
        ["", "me|1|9"]
    );
}

/// The copy has pulled three rows, and deletes the second after the server has run `script`.
async fn delete_the_second_row_after(script: &str) {
    let db = TestDb::new(&format!("{NOTES}; INSERT INTO notes VALUES (1), (2), (3); {script}")).await;
    db.push((0, 1), &[delete_note(2)]).await.unwrap();
    assert_eq!(db.all("notes WHERE n > 1").await, "3", "another row was deleted");
}

#[tokio::test]
async fn a_vacuum_gives_no_rowid_to_another_row() {
    delete_the_second_row_after("DELETE FROM notes WHERE n = 1; VACUUM").await;
}

#[tokio::test]
#[should_panic(expected = "another row was deleted")]
async fn a_push_spares_a_row_that_has_taken_a_deleted_ones_rowid() {
    delete_the_second_row_after("DELETE FROM notes WHERE n > 1; INSERT INTO notes VALUES (3)").await;
}

#[tokio::test]
async fn changes_that_a_client_has_garbled_are_refused() {
    let db = TestDb::new("CREATE TABLE t (id PRIMARY KEY, a, b, c); INSERT INTO t VALUES (1, 1, 1, 1)").await;
    let set = |column: &str, id| change(&format!("UPDATE t SET {column} = ? WHERE id = ?"), &[2, id]);
    let scratch = |name: &str| {
        [format!("CREATE TABLE IF NOT EXISTS {name} (n)"), format!("DROP table {name}")].map(Stmt::new)
    };
    let drop_b = || Stmt::new("ALTER TABLE t DROP COLUMN b");
    for (changes, cause) in [
        (&scratch("t")[..], "a temporary one"),
        (&[set("id", 2)], "the old one"),
        (&[set("c", 1), drop_b()], "the wrong columns"),
    ] {
        assert!(db.push((0, 9), changes).await.unwrap_err().contains(cause));
    }
    db.push((0, 9), &[&scratch("u")[..], &[set("id", 1), set("a", 2), drop_b(), set("c", 2)]].concat())
        .await
        .unwrap();
    assert_eq!(db.all("t").await, "2|2|2");
}

#[tokio::test]
async fn a_client_whose_mark_no_restore_could_carry_pushes_nothing() {
    let db = TestDb::new(NOTES).await;
    for (bytes, notes) in [(129, ""), (128, "1")] {
        let StreamRequest::Batch { mut batch } = push_of((0, 1), &[note(1)]) else { unreachable!() };
        batch.steps[3].stmt.args[0] = "x".repeat(bytes).into();
        db.stream().request(StreamRequest::Batch { batch }).await.unwrap();
        assert_eq!(db.all("notes").await, notes);
    }
}

#[tokio::test]
async fn nothing_at_or_below_a_mark_runs_again() {
    let db = TestDb::new(NOTES).await;
    db.push((1, 1), &[note(1)]).await.unwrap();
    db.send((1, 1), &[note(1)]).await.unwrap();
    db.send((0, 7), &[note(9)]).await.unwrap_err();
    // A retry with more in it, from a client that read its mark before the first try committed.
    for db in [&db, &db.moved()] {
        assert!(db.send((1, 3), &[note(1), note(2)]).await.unwrap_err().contains("push again"));
    }
    db.push((1, 3), &[note(2)]).await.unwrap();
    // A client reads once for several batches, and may write equal rows.
    db.send((1, 5), &[note(3)]).await.unwrap();
    db.push((1, 7), &[note(3)]).await.unwrap();
    assert_eq!(db.all("notes").await, "1;2;3;3");
}

#[tokio::test]
async fn a_retry_that_waits_for_the_lock_is_not_excused_by_a_later_read() {
    let db = TestDb::new(NOTES).await;
    db.push((0, 1), &[note(1)]).await.unwrap();
    let (mut holder, changes) = (db.stream(), [note(1), note(2)]);
    holder.ok("BEGIN IMMEDIATE").await;
    let mut retry = Box::pin(db.send((0, 3), &changes));
    assert!(futures::poll!(&mut retry).is_pending());
    db.read_mark().await;
    holder.ok("COMMIT").await;
    assert!(retry.await.unwrap_err().contains("push again"));
}

/// Pushes twice while a pull is on its way, and gives the position of that pull.
async fn push_beside_a_pull(db: &TestDb) -> Position {
    db.push((0, 1), &[note(1)]).await.unwrap();
    let pulled = Position(db.position());
    db.push((0, 3), &[note(2)]).await.unwrap();
    db.push((0, 5), &[note(3)]).await.unwrap();
    pulled
}

#[tokio::test]
async fn what_a_slow_pull_made_the_copy_record_again_is_skipped() {
    let db = TestDb::new(NOTES).await;
    db.database.note_pull(push_beside_a_pull(&db).await);
    db.push((1, 3), &[2, 3, 4].map(note)).await.unwrap();
    db.push((2, 3), &[2, 3, 4].map(note)).await.unwrap();
    assert_eq!(db.all("notes").await, "1;2;3;4");
    db.database.note_pull(Position(db.position()));
    db.push((3, 3), &[2, 3, 4].map(note)).await.unwrap();
    assert_eq!(db.all("notes").await, "1;2;3;4;2;3;4");
}

/// A pull doesn't name its client, so these are also the requests of a copy that has pulled, and written equal rows.
#[tokio::test]
#[should_panic(expected = "the push ran twice")]
async fn that_is_skipped_after_another_copy_has_pulled_too() {
    let db = TestDb::new(NOTES).await;
    push_beside_a_pull(&db).await;
    db.database.note_pull(Position(db.position()));
    db.push((1, 2), &[2, 3].map(note)).await.unwrap();
    assert_eq!(db.all("notes").await, "1;2;3", "the push ran twice");
}

/// The upsert is also what a copy sends for a row whose id it was given, and for its replayed `REPLACE`.
#[tokio::test]
#[should_panic(expected = "the other client's row is gone")]
async fn an_insert_that_took_the_next_id_spares_another_clients_row() {
    let db = TestDb::new("CREATE TABLE t (id INTEGER PRIMARY KEY, n); INSERT INTO t (n) VALUES (7)").await;
    let insert =
        "INSERT INTO t(id, n) VALUES (?,?) ON CONFLICT(id) DO UPDATE SET id = excluded.id,n = excluded.n";
    db.push((0, 1), &[change(insert, &[1, 8])]).await.ok();
    assert_eq!(db.all("t WHERE n = 7").await, "1|7", "the other client's row is gone");
}

fn upsert(table: &str, column: &str, row: [i64; 2]) -> Stmt {
    let update = format!("UPDATE SET id = excluded.id, {column} = excluded.{column}");
    change(&format!("INSERT INTO {table}(id, {column}) VALUES (?,?) ON CONFLICT(id) DO {update}"), &row)
}

#[tokio::test]
async fn saving_a_row_that_another_client_has_deleted_holds_up_no_push() {
    let save = change("UPDATE users SET id = ?, name = ? WHERE id IS ?", &[3, 4, 3]);
    TestDb::new(FAMILY).await.push((0, 1), &[save]).await.unwrap();
}

#[tokio::test]
async fn a_push_is_stored_though_its_database_has_moved_since_it_read_its_mark() {
    let mut db = TestDb::new(NOTES).await;
    for (mark, changes) in [(1, &[1][..]), (4, &[2, 3]), (7, &[2, 3]), (11, &[3, 2, 3])] {
        db.read_mark().await;
        db = db.moved();
        db.send((0, mark), &Vec::from_iter(changes.iter().copied().map(note))).await.unwrap();
    }
    // These are retries from the last mark but one, and from the one before.
    for changes in [&[3, 2, 3, 4].map(note)[..], &[2, 3, 3, 2, 3, 4].map(note)] {
        assert!(db.moved().send((0, 99), changes).await.unwrap_err().contains("push again"));
    }
    assert_eq!(db.all("notes").await, "1;2;3;2;3;3;2;3");
}

/// A retry has these bytes too.
#[tokio::test]
#[should_panic(expected = "push again")]
async fn that_holds_for_one_which_writes_all_of_the_last_again_and_then_more() {
    let db = TestDb::new(NOTES).await;
    db.push((0, 1), &[note(1)]).await.unwrap();
    db.read_mark().await;
    db.moved().send((0, 5), &[1, 2, 3].map(note)).await.unwrap();
}
