//! A push fires the server's triggers once, and leaves to the server what they write.

use super::*;

const OWNED: &str = "belongs to the server";
const COUNTS: &str = "CREATE TRIGGER i AFTER INSERT ON sales BEGIN UPDATE log SET n = n + 1; END;
    CREATE TRIGGER d AFTER DELETE ON sales BEGIN UPDATE log SET n = n - 1; END";
const AUDITS: &str = "CREATE TRIGGER i AFTER INSERT ON sales BEGIN INSERT INTO log (n) VALUES ('new'); END;
    CREATE TRIGGER u AFTER UPDATE OF n ON sales BEGIN INSERT INTO log (n) VALUES ('set'); END";

async fn shop_with(triggers: &str) -> TestDb {
    TestDb::new(&format!(
        "CREATE TABLE sales (id PRIMARY KEY, n, at); INSERT INTO sales VALUES (1, 100, 5);
        CREATE TABLE log (id INTEGER PRIMARY KEY, n); INSERT INTO log VALUES (1, 0); {triggers}"
    ))
    .await
}

fn save(row: [i64; 3]) -> Stmt {
    let update = "UPDATE SET id = excluded.id,n = excluded.n,at = excluded.at";
    change(&format!("INSERT INTO sales(id, n, at) VALUES (?,?,?) ON CONFLICT(id) DO {update}"), &row)
}

fn delete(table: &str, id: i64) -> Stmt {
    change(&format!("DELETE FROM {table} WHERE id IS ?"), &[id])
}

fn set(table: &str, column: &str, value: i64) -> Stmt {
    change(&format!("UPDATE {table} SET {column} = ? WHERE id IS ?"), &[value, 1])
}

#[tokio::test]
async fn each_change_fires_its_triggers_once() {
    let db = shop_with(&format!(
        "{COUNTS}; CREATE VIRTUAL TABLE words USING fts5(n);
        CREATE TRIGGER w AFTER INSERT ON sales BEGIN INSERT INTO words VALUES (new.n); END"
    ))
    .await;
    db.push((0, 9), &[save([2, 7, 0]), save([3, 8, 0]), delete("sales", 1)]).await.unwrap();
    assert_eq!([db.all("log").await, db.all("words('7')").await], ["1|1", "7"]);
}

#[tokio::test]
async fn a_push_writes_nothing_that_a_trigger_writes() {
    let through_a_view = "CREATE VIEW v AS SELECT n FROM log;
        CREATE TRIGGER v INSTEAD OF INSERT ON v BEGIN INSERT INTO log (n) VALUES (new.n); END";
    let reaches_the_view = format!(
        "{through_a_view}; CREATE TRIGGER t AFTER DELETE ON sales BEGIN INSERT INTO v VALUES (1); END"
    );
    for (triggers, direct, is_refused) in [
        (COUNTS, set("log", "n", 9), true),
        (COUNTS, upsert("log", "n", [1, 9]), true),
        (COUNTS, upsert("log", "n", [2, 9]), false),
        (AUDITS, upsert("log", "n", [9, 9]), true),
        (AUDITS, set("log", "n", 9), false),
        (AUDITS, delete("log", 1), false),
        (through_a_view, upsert("log", "n", [9, 9]), false),
        (&reaches_the_view, upsert("log", "n", [9, 9]), true),
    ] {
        let db = shop_with(triggers).await;
        let before = db.position();
        let pushed = db.push((0, 9), &[save([2, 2, 0]), direct.clone()]).await;
        assert_eq!(pushed.is_err_and(|it| it.contains(OWNED)), is_refused, "{triggers}: {direct:?}");
        assert_eq!(db.position() == before, is_refused);
    }
}

/// The copy's row has 3 in `at`, where the server's has 5.
#[tokio::test]
async fn an_upserts_value_is_left_out_only_if_the_trigger_would_overwrite_it() {
    for (when, effect, row) in [
        ("", "at = at + 1 WHERE id = new.id", None),
        ("", "at = 5 WHERE id = new.id", Some("1|7|5")),
        ("", "at = 3 WHERE id = new.id", Some("1|7|3")),
        ("WHEN new.at = old.at", "at = 9 WHERE id = new.id", None),
        ("", "at = 9 WHERE id != new.id", None),
    ] {
        let trigger = format!(
            "CREATE TRIGGER t AFTER UPDATE OF n ON sales {when} BEGIN UPDATE sales SET {effect}; END"
        );
        let db = shop_with(&trigger).await;
        assert!(db.push((0, 9), &[save([1, 100, 3])]).await.unwrap_err().contains(OWNED));
        let pushed = db.push((0, 9), &[save([1, 7, 3])]).await;
        assert_eq!(pushed.is_err_and(|it| it.contains(OWNED)), row.is_none(), "{trigger}");
        assert_eq!(db.all("sales").await, row.unwrap_or("1|100|5"), "{trigger}");
    }
}

#[tokio::test]
async fn an_upsert_fires_the_triggers_of_only_those_columns_that_it_changes() {
    let db = shop_with(AUDITS).await;
    db.push((0, 9), &[save([1, 100, 6]), save([1, 100, 6]), save([1, 7, 6])]).await.unwrap();
    assert_eq!([db.all("sales").await, db.all("log").await], ["1|7|6", "1|0;2|set"]);
}

/// A later generation shows that the copy has pulled, and so may have replayed an upsert.
#[tokio::test]
async fn a_deletion_and_an_insert_of_one_key_are_stored_only_if_their_triggers_leave_no_doubt() {
    let child = format!("{AUDITS}; CREATE TABLE lines (of REFERENCES sales ON DELETE CASCADE)");
    let guard = "CREATE TRIGGER g BEFORE DELETE ON sales BEGIN SELECT RAISE(ABORT, 'no'); END";
    let all = format!(
        "{AUDITS}; CREATE TRIGGER d AFTER DELETE ON sales BEGIN INSERT INTO log (n) VALUES ('gone'); END"
    );
    for (triggers, generation, log) in [
        (AUDITS, 0, Some("1|0;2|new")),
        (AUDITS, 1, None),
        (guard, 0, None),
        (guard, 1, None),
        (COUNTS, 0, None),
        (COUNTS, 1, None),
        (&child, 1, None),
        (&all, 0, None),
    ] {
        for is_in_pieces in [false, true] {
            let (db, changes) = (shop_with(triggers).await, [delete("sales", 1), save([1, 7, 5])]);
            if is_in_pieces {
                let mut stream = db.stream();
                for (change, joint) in changes.into_iter().zip([4, 0]) {
                    let StreamRequest::Batch { mut batch } = push_of((generation, 9), &[change]) else {
                        unreachable!()
                    };
                    batch.steps[joint].stmt = Stmt::new(tidewell_hrana::push::JOINT);
                    stream.request(StreamRequest::Batch { batch }).await.unwrap();
                }
            } else {
                let pushed = db.push((generation, 9), &changes).await;
                assert_eq!(
                    pushed.is_err_and(|it| it.contains("by UPDATE") || it == "no"),
                    log.is_none(),
                    "{triggers}"
                );
            }
            let due = log.map_or(["1|100|5", "1|0"], |log| ["1|7|5", log]);
            assert_eq!([db.all("sales").await, db.all("log").await], due, "{triggers}");
        }
    }
}

/// As an update, the pair would leave 0, where two statements leave 50 and a `REPLACE` leaves -50.
#[tokio::test]
async fn triggers_that_write_one_column_do_not_make_a_deletion_and_an_insert_an_update() {
    let db = shop_with(
        "CREATE TRIGGER i AFTER INSERT ON sales BEGIN UPDATE log SET n = n - new.n; END;
        CREATE TRIGGER d AFTER DELETE ON sales BEGIN UPDATE log SET n = n + old.n; END;
        CREATE TRIGGER u AFTER UPDATE OF at ON sales BEGIN UPDATE log SET n = n + old.n; END",
    )
    .await;
    assert!(
        db.push((1, 9), &[delete("sales", 1), save([1, 50, 5])]).await.unwrap_err().contains("by UPDATE")
    );
    assert_eq!([db.all("sales").await, db.all("log").await], ["1|100|5", "1|0"]);
    // An upsert that no pull has followed comes with no deletion.
    db.push((1, 9), &[save([1, 100, 6])]).await.unwrap();
    assert_eq!([db.all("sales").await, db.all("log").await], ["1|100|6", "1|100"]);
}

/// The server has the sales (1, 100, 5) and (2, 200, 6).
#[tokio::test]
async fn a_deletion_that_may_be_a_replaces_is_stored_only_if_no_trigger_can_tell() {
    let early = "CREATE TRIGGER b INSERT ON sales BEGIN UPDATE log SET n = (SELECT count(*) FROM sales); END";
    let soft =
        "CREATE TRIGGER d BEFORE DELETE ON sales BEGIN UPDATE log SET n = 9; SELECT RAISE(IGNORE); END";
    let (gone, other) = (|id| delete("sales", id), || upsert("other", "n", [1, 1]));
    for (triggers, index, changes, is_refused) in [
        (COUNTS, "(n)", vec![gone(1), save([3, 100, 0])], true),
        (COUNTS, "(n)", vec![gone(1), gone(2), save([3, 100, 0])], true),
        (COUNTS, "(n)", vec![gone(1), gone(2), save([1, 7, 0])], true),
        (COUNTS, "(n)", vec![gone(2), set("sales", "n", 200)], true),
        (COUNTS, "(n)", vec![gone(2), set("sales", "id", 2)], true),
        (COUNTS, "(n)", vec![gone(1), delete("other", 1), save([3, 100, 0])], true),
        (COUNTS, "(n % 1000)", vec![gone(1), save([3, 1100, 0])], true),
        (early, "(n)", vec![gone(1), save([3, 100, 0])], true),
        (early, "(n)", vec![gone(1), save([1, 7, 0])], true),
        (COUNTS, "(n) WHERE at > 0", vec![gone(1), save([3, 100, 0])], false),
        (COUNTS, "(n)", vec![gone(1), save([3, 7, 0]), save([4, 100, 0])], false),
        (COUNTS, "(n)", vec![gone(1), other(), save([3, 100, 0])], false),
        (AUDITS, "(n)", vec![gone(1), save([3, 100, 0])], false),
        (soft, "(n)", vec![gone(1), save([3, 7, 0])], false),
    ] {
        let schema = format!(
            "INSERT INTO sales VALUES (2, 200, 6); CREATE TABLE other (id PRIMARY KEY, n);
            CREATE UNIQUE INDEX one ON sales {index}; {triggers}"
        );
        let (db, model) = (shop_with(&schema).await, shop_with(&schema).await);
        let pushed = db.push((0, 9), &changes).await;
        assert_eq!(
            pushed.as_ref().is_err_and(|it| it.contains("REPLACE")),
            is_refused,
            "{changes:?}: {pushed:?}"
        );
        for change in changes.iter().filter(|_| !is_refused) {
            model.stream().run(change.clone()).await.unwrap();
        }
        for table in ["sales", "log"] {
            assert_eq!(db.all(table).await, model.all(table).await, "{changes:?}");
        }
    }
}

#[tokio::test]
async fn a_replayed_upsert_brings_back_no_stale_count() {
    let db = shop_with(COUNTS).await;
    let changes = [save([2, 2, 0]), delete("log", 1), upsert("log", "n", [1, 0])];
    assert!(db.push((1, 9), &changes).await.unwrap_err().contains("by UPDATE"));
    assert_eq!(db.all("log").await, "1|0");
}

#[tokio::test]
async fn a_trigger_that_raises_an_error_refuses_a_push() {
    let db =
        shop_with("CREATE TRIGGER g AFTER UPDATE ON sales BEGIN SELECT RAISE(FAIL, 'too few'); END").await;
    assert!(db.push((0, 9), &[save([2, 2, 0]), set("sales", "n", 0)]).await.unwrap_err().contains("too few"));
    assert_eq!(db.all("sales").await, "1|100|5");
}

#[tokio::test]
async fn a_trigger_that_a_push_creates_counts_from_then_on() {
    let trigger = Stmt::new("CREATE TRIGGER t AFTER INSERT ON sales BEGIN UPDATE log SET n = n + 1; END");
    let changes = [set("log", "n", 5), trigger, save([2, 2, 0]), set("log", "n", 6)];
    let db = shop_with("").await;
    assert!(db.push((0, 9), &changes).await.unwrap_err().contains(OWNED));
    db.push((0, 9), &changes[..3]).await.unwrap();
    assert_eq!(db.all("log").await, "1|6");
}

#[tokio::test]
async fn triggers_and_cascades_set_each_other_off_as_for_an_ordinary_client() {
    let db = shop_with(&format!(
        "{FAMILY}; CREATE TRIGGER s AFTER INSERT ON sales BEGIN DELETE FROM users WHERE id = new.n; END;
        INSERT INTO orders VALUES (9, 2);
        CREATE TRIGGER u AFTER DELETE ON users BEGIN INSERT INTO log (n) SELECT count(*) FROM orders; END"
    ))
    .await;
    db.push((0, 2), &[save([2, 2, 0])]).await.unwrap();
    db.push((0, 4), &[delete_user(1)]).await.unwrap();
    assert_eq!([db.all("orders").await, db.all("log").await], ["", "1|0;2|2;3|0"]);
}

#[tokio::test]
async fn a_parent_that_a_trigger_keeps_keeps_its_children() {
    let db = shop_with(
        "INSERT INTO sales VALUES (2, 0, 0); CREATE TABLE lines (id PRIMARY KEY, of REFERENCES sales ON DELETE CASCADE);
        INSERT INTO lines VALUES (1, 2), (2, 1), (3, 2);
        CREATE TRIGGER t BEFORE DELETE ON sales WHEN old.n BEGIN
            UPDATE sales SET at = 9 WHERE id = old.id; SELECT RAISE(IGNORE); END",
    )
    .await;
    let reuses_the_key = [delete("sales", 1), upsert("lines", "of", [4, 2]), save([1, 7, 9])];
    assert!(db.push((0, 9), &reuses_the_key).await.unwrap_err().contains("may have kept"));
    // A copy with its keys on sends its own cascade.
    let cascades = [delete("sales", 1), delete("lines", 1), delete("lines", 2)];
    assert!(db.push((0, 9), &cascades).await.unwrap_err().contains("a trigger keeps"));
    db.push((0, 9), &[delete("sales", 1), delete("sales", 2), delete("lines", 1)]).await.unwrap();
    assert_eq!([db.all("sales").await, db.all("lines").await], ["1|100|9", "2|1"]);
}

/// Its program has created the trigger, or it is from release 0.3.0.
#[tokio::test]
async fn a_copy_whose_triggers_run_deletes_nothing_twice() {
    let db = shop_with(
        "INSERT INTO log VALUES (2, 0), (3, 0), (4, 0);
        CREATE TRIGGER t AFTER INSERT ON sales BEGIN DELETE FROM log WHERE id = (SELECT min(id) FROM log); END",
    )
    .await;
    for generation in 0..3 {
        assert!(
            db.push((generation, 9), &[delete("log", 4), save([9, 2, 0])])
                .await
                .unwrap_err()
                .contains("twice")
        );
        db.push((generation, 2), &[set("sales", "n", generation)]).await.unwrap();
    }
    db.push((2, 4), &[delete("log", 4)]).await.unwrap();
    db.push((2, 6), &[save([9, 2, 0])]).await.unwrap();
    assert_eq!(db.all("log").await, "2|0;3|0");
}

#[tokio::test]
async fn a_second_save_is_stored_until_a_pull_whatever_the_trigger_reads() {
    for (head, at) in
        [("ON sales", "at + 1"), ("ON sales WHEN new.at = old.at", "old.at + 1"), ("OF n ON sales", "at + 1")]
    {
        let trigger = format!(
            "CREATE TRIGGER t AFTER UPDATE {head} BEGIN UPDATE sales SET at = {at} WHERE id = new.id; END"
        );
        let db = shop_with(&trigger).await;
        db.push((0, 2), &[save([1, 7, 5]), save([1, 8, 5])]).await.unwrap();
        db.moved().push((0, 4), &[save([1, 9, 5])]).await.unwrap();
        assert_eq!(db.all("sales").await, "1|9|8", "{trigger}");
        db.push((0, 6), &[save([1, 9, 5])]).await.unwrap();
        // The copy has pulled, so this value is its program's own.
        assert!(db.push((1, 2), &[save([1, 3, 5])]).await.unwrap_err().contains(OWNED), "{trigger}");
    }
}

#[tokio::test]
async fn an_upsert_that_changes_nothing_fires_no_trigger_of_its_key() {
    let db = shop_with(
        "CREATE TRIGGER g BEFORE UPDATE OF id ON sales BEGIN SELECT RAISE(ABORT, 'no'); END;
        CREATE TRIGGER u AFTER UPDATE ON sales BEGIN UPDATE log SET n = n + 1; END",
    )
    .await;
    db.push((0, 9), &[save([1, 100, 5])]).await.unwrap();
    assert_eq!(db.all("log").await, "1|1");
}

#[tokio::test]
async fn an_upsert_fires_an_inserts_trigger_only_in_the_copy() {
    for (body, is_stored) in [
        ("SELECT RAISE(ABORT, 'a new sale has no time')", true),
        ("SELECT RAISE(IGNORE)", false),
        ("SELECT RAISE(ABORT, 'no') FROM log", false),
        ("UPDATE log SET n = 1", false),
    ] {
        let db = shop_with(&format!("CREATE TRIGGER t BEFORE INSERT ON sales WHEN new.at BEGIN {body}; END"))
            .await;
        let pushed = db.push((0, 9), &[save([1, 7, 5])]).await;
        assert_eq!(pushed.is_err_and(|it| it.contains("by UPDATE")), !is_stored, "{body}");
        let sales = if is_stored { "1|7|5" } else { "1|100|5" };
        assert_eq!([db.all("sales").await, db.all("log").await], [sales, "1|0"], "{body}");
    }
}

/// The program's `OR REPLACE` would have overridden the trigger's clause.
#[tokio::test]
async fn a_conflict_in_a_trigger_is_refused_until_the_trigger_says_on_conflict() {
    let trigger = |insert| format!("CREATE TRIGGER t AFTER INSERT ON sales BEGIN {insert}; END");
    let db = shop_with(&trigger("INSERT OR IGNORE INTO log VALUES (1, 9)")).await;
    assert!(db.push((0, 9), &[save([2, 2, 0])]).await.unwrap_err().contains("ON CONFLICT"));
    db.stream().ok("DROP TRIGGER t").await;
    db.stream().ok(&trigger("INSERT INTO log VALUES (1, 9) ON CONFLICT DO NOTHING")).await;
    db.push((0, 9), &[save([2, 2, 0])]).await.unwrap();
    assert_eq!([db.all("sales").await, db.all("log").await], ["1|100|5;2|2|0", "1|0"]);
}

#[tokio::test]
async fn a_last_column_goes_back_to_its_default_unless_it_may_be_new() {
    let db = shop_with("").await;
    let mut clear = [delete("sales", 1), save([1, 7, 0])];
    clear[1].args[2] = Value::Null;
    for generation in 1..3 {
        assert!(db.push((generation, 9), &clear).await.unwrap_err().contains("puts at back"));
        db.push((generation, 2), &[set("sales", "n", 1)]).await.unwrap();
    }
    db.push((3, 9), &clear).await.unwrap();
    db.stream().ok("ALTER TABLE sales ADD owner TEXT DEFAULT \"nobody\"").await;
    db.stream().ok("UPDATE sales SET owner = 'ann'").await;
    clear[1].args[1] = 8.into();
    assert!(db.push((4, 9), &clear).await.unwrap_err().contains("puts owner back"));
    assert_eq!(db.all("sales").await, "1|7|Null|ann");
}
