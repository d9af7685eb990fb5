//! Pushes, in the form in which Turso's sync sends them.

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
async fn a_push_fires_no_trigger_and_the_next_statement_does() {
    let db = TestDb::new(
        "CREATE TABLE sales (id PRIMARY KEY, n); CREATE TABLE notes (n);
        CREATE TRIGGER sold AFTER INSERT ON sales BEGIN INSERT INTO notes VALUES (new.n); END",
    )
    .await;
    for sale in [1, 3] {
        db.stream().run(add("sales", [sale, sale])).await.unwrap();
        db.push((sale, 2), &[add("sales", [sale + 1, sale + 1]), note(sale + 1)]).await.unwrap();
    }
    db.push((9, 1), &[add("sales", [1, 1])]).await.unwrap_err();
    db.stream().run(add("sales", [5, 5])).await.unwrap();
    assert_eq!(db.all("notes").await, "1;2;3;4;5");
}

#[tokio::test]
async fn a_keys_action_reaches_only_children_whose_parent_is_gone_at_the_end_of_a_push() {
    let rekey = |old, new| change("UPDATE \"users\" SET \"id\" = ? WHERE \"id\" IS ?", &[new, old]);
    let adopt = change("UPDATE \"orders\" SET \"user\" = ? WHERE \"id\" = ?", &[2, 2]);
    for (changes, orders, lines) in [
        (vec![delete_user(1), add("users", [1, 7])], "1|1;2|1", "1|1"),
        (vec![delete_user(1), adopt], "2|2", "1|Null"),
        (vec![rekey(1, 5), rekey(5, 6), add("users", [5, 5])], "1|6;2|6", "1|1"),
        (vec![delete_user(1), add("users", [1, 7]), rekey(1, 5)], "1|5;2|5", "1|1"),
        (vec![rekey(1, 5), delete_user(5)], "", "1|Null"),
    ] {
        let db = TestDb::new(FAMILY).await;
        db.push((0, 9), &changes).await.unwrap();
        assert_eq!([db.all("orders").await, db.all("lines").await], [orders, lines], "{changes:?}");
        db.stream().ok("DELETE FROM users").await;
        assert_eq!(db.all("orders").await, "");
    }
}

#[tokio::test]
async fn a_pushed_rebuild_keeps_the_children() {
    let db = TestDb::new(FAMILY).await;
    let rebuild = [
        Stmt::new("CREATE TABLE IF NOT EXISTS new (id PRIMARY KEY, name)"),
        add("new", [1, 1]),
        add("new", [2, 2]),
        Stmt::new("DROP table users"),
        Stmt::new("ALTER TABLE new RENAME TO users"),
    ];
    db.push((0, 9), &rebuild).await.unwrap();
    assert_eq!(db.all("orders").await, "1|1;2|1");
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
    assert_eq!([db.all("notes").await, db.all("turso_sync_last_change_id").await], ["", "me|1|9"]);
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

/// These are also the bytes of a deletion with its effect.
#[tokio::test]
#[should_panic(expected = "the effect is lost")]
async fn a_direct_write_hides_no_effect_that_a_client_has_lost() {
    let trigger = "CREATE TRIGGER t AFTER DELETE ON users BEGIN INSERT INTO notes VALUES (random()); END";
    let db = TestDb::new(&format!("{FAMILY}; {NOTES}; {trigger}")).await;
    let deletion = || change("DELETE FROM users WHERE id = ?", &[2]);
    if db.push((0, 3), &[deletion(), note(1)]).await.is_ok() {
        assert_ne!(db.all("notes").await, "1", "the effect is lost");
    }
}

fn upsert(table: &str, column: &str, row: [i64; 2]) -> Stmt {
    let update = format!("UPDATE SET id = excluded.id, {column} = excluded.{column}");
    change(&format!("INSERT INTO {table}(id, {column}) VALUES (?,?) ON CONFLICT(id) DO {update}"), &row)
}

#[tokio::test]
async fn children_follow_their_own_parent_when_its_key_is_used_again() {
    let rename = |id, name| change("UPDATE users SET name = ? WHERE id IS ?", &[name, id]);
    for (changes, pets) in [
        (vec![rename(1, 5), add("users", [7, 1])], "1|5;2|2"),
        (vec![rename(2, 5), rename(1, 2)], "1|2;2|5"),
        (vec![rename(1, 5), rename(2, 1), rename(1, 2)], "1|2;2|1"),
        (vec![delete_user(2), rename(1, 2)], "1|2"),
        (vec![upsert("users", "name", [1, 5])], "1|5;2|2"),
    ] {
        let db = TestDb::new(&format!(
            "{FAMILY}; CREATE TABLE pets (id, of REFERENCES users (name) ON DELETE CASCADE ON UPDATE CASCADE);
            INSERT INTO pets VALUES (1, 1), (2, 2)"
        ))
        .await;
        db.push((0, 9), &changes).await.unwrap();
        assert_eq!(db.all("pets").await, pets, "{changes:?}");
    }
}

#[tokio::test]
async fn a_child_that_may_be_meant_for_either_holder_of_a_key_is_refused() {
    let rename = |id, name| change("UPDATE users SET name = ? WHERE id IS ?", &[name, id]);
    let point = |id, of| change("UPDATE pets SET owner = ? WHERE id IS ?", &[of, id]);
    for (key, changes) in [
        ("name", vec![delete_user(2), point(1, 2), rename(1, 2)]),
        ("name", vec![point(2, 5), point(1, 2), rename(2, 5), rename(1, 2)]),
        ("id", vec![delete_user(2), upsert("users", "name", [2, 7]), point(1, 1)]),
    ] {
        let db = TestDb::new(&format!(
            "CREATE TABLE users (id INTEGER PRIMARY KEY, name UNIQUE); INSERT INTO users VALUES (1, 1), (2, 2);
            CREATE TABLE pets (id PRIMARY KEY, owner REFERENCES users ({key}) ON DELETE CASCADE ON UPDATE CASCADE);
            INSERT INTO pets VALUES (1, 1), (2, 2)"
        ))
        .await;
        assert!(db.push((0, 9), &changes).await.is_err(), "{changes:?}");
        assert_eq!(db.all("pets").await, "1|1;2|2");
    }
}

/// A `REPLACE` has this form too.
#[tokio::test]
#[should_panic(expected = "the new user has the old one's orders")]
async fn a_row_that_takes_a_deleted_ones_key_gets_none_of_its_children() {
    let db = TestDb::new(FAMILY).await;
    db.push((0, 9), &[delete_user(1), upsert("users", "name", [1, 7])]).await.unwrap();
    assert_eq!(db.all("orders").await, "", "the new user has the old one's orders");
}

#[tokio::test]
async fn saving_a_row_that_another_client_has_deleted_holds_up_no_push() {
    let save = change("UPDATE users SET id = ?, name = ? WHERE id IS ?", &[3, 4, 3]);
    TestDb::new(FAMILY).await.push((0, 1), &[save]).await.unwrap();
}

async fn shop_with(event: &str, effect: &str) -> TestDb {
    TestDb::new(&format!(
        "CREATE TABLE sales (id PRIMARY KEY, n); CREATE TABLE log (id INTEGER PRIMARY KEY, n);
        CREATE VIRTUAL TABLE words USING fts5(n); INSERT INTO log VALUES (1, 0);
        CREATE TRIGGER t AFTER {event} ON sales BEGIN {effect}; END; INSERT INTO sales VALUES (1, 100)"
    ))
    .await
}

fn set_total(n: i64) -> Stmt {
    change("UPDATE log SET n = ? WHERE id IS ?", &[n, 1])
}

#[tokio::test]
async fn triggers_fire_on_the_server_if_a_push_has_none_of_their_effects() {
    let db = shop_with("INSERT", "INSERT INTO words VALUES (new.n)").await;
    db.push((0, 1), &[add("sales", [2, 7])]).await.unwrap();
    assert_eq!(db.all("words('7')").await, "7");
}

#[tokio::test]
async fn effects_that_a_copy_worked_out_from_stale_rows_are_refused() {
    let log = |id| upsert("log", "n", [id, 1]);
    for (effect, stale, fresh, rows) in [
        ("UPDATE log SET n = n + new.n", set_total(1), set_total(101), "1|101"),
        ("INSERT INTO log (n) VALUES (new.n)", log(2), log(3), "1|0;2|100;3|1"),
        ("INSERT INTO log (n) VALUES (max(random(), 0) + 999.0)", log(2), log(3), "1|0;3|1"),
    ] {
        for turn in [0, 1] {
            let db = shop_with("INSERT", effect).await;
            let [stale, fresh] = [&stale, &fresh].map(|effect| {
                let mut changes = [add("sales", [2, 1]), effect.clone()];
                changes.rotate_left(turn);
                changes
            });
            assert!(db.push((0, 9), &stale).await.unwrap_err().contains("lacks some effects"));
            db.push((0, 9), &fresh).await.unwrap();
            assert_eq!(db.all("log WHERE n < 999").await, rows);
        }
    }
}

#[tokio::test]
async fn a_push_may_write_directly_to_what_its_triggers_write() {
    let db = shop_with("INSERT", "UPDATE log SET n = n + new.n").await;
    db.push((0, 9), &[set_total(5), set_total(6), add("sales", [2, 1]), set_total(9)]).await.unwrap();
    assert_eq!(db.all("log").await, "1|9");
}

#[tokio::test]
#[should_panic(expected = "the total is stale")]
async fn a_stale_total_is_refused_if_its_trigger_reads_the_clock_too() {
    let db = shop_with("INSERT", "UPDATE log SET n = n + new.n WHERE unixepoch() > 0").await;
    db.push((0, 9), &[set_total(1), add("sales", [2, 1])]).await.expect_err("the total is stale");
}

#[tokio::test]
async fn each_deletion_needs_its_effects_unless_it_is_part_of_a_replace() {
    let db = shop_with("DELETE", "INSERT INTO log VALUES (old.n, 0)").await;
    let (delete, sale) =
        (|id| change("DELETE FROM sales WHERE id = ?", &[id]), |row| upsert("sales", "n", row));
    let lossy = [sale([2, 7]), delete(2), upsert("log", "n", [7, 0]), delete(1), sale([3, 3])];
    assert!(db.push((0, 9), &lossy).await.unwrap_err().contains("lacks some effects"));
    db.push((0, 9), &[delete(1), sale([1, 3])]).await.unwrap();
    assert_eq!(db.all("log").await, "1|0");
}

#[tokio::test]
async fn an_upsert_fires_the_triggers_of_only_those_columns_that_it_changes() {
    for (column, rows) in [("id", "1|0"), ("n", "1|1")] {
        let db = shop_with(&format!("UPDATE OF {column}"), "UPDATE log SET n = n + 1").await;
        db.push((0, 1), &[upsert("sales", "n", [1, 5])]).await.unwrap();
        assert_eq!(db.all("log").await, rows);
    }
}

#[tokio::test]
async fn a_reused_id_is_refused_until_the_push_deals_with_its_children() {
    for (cure, orders) in [
        (change("DELETE FROM orders WHERE id IS ?", &[1]), ""),
        (change("UPDATE orders SET user = ? WHERE id IS ?", &[2, 1]), "1|2"),
    ] {
        let db = TestDb::new(
            "CREATE TABLE users (id INTEGER PRIMARY KEY, name); INSERT INTO users VALUES (1, 1), (2, 2);
            CREATE TABLE orders (id PRIMARY KEY, user REFERENCES users ON DELETE CASCADE);
            INSERT INTO orders VALUES (1, 2)",
        )
        .await;
        let changes = [delete_user(2), upsert("users", "name", [2, 7]), cure];
        assert!(db.push((0, 9), &changes[..2]).await.unwrap_err().contains("has children"));
        db.push((0, 9), &changes).await.unwrap();
        assert_eq!(db.all("orders").await, orders);
    }
}
