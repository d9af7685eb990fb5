//! A push has the effects of the server's triggers, once.

use super::*;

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
async fn a_total_is_compared_beside_a_column_that_holds_the_time() {
    let db = shop_with("DELETE", "SELECT 1").await;
    let mut stream = db.stream();
    stream
        .script(
            "ALTER TABLE log ADD day; CREATE TRIGGER u AFTER INSERT ON sales BEGIN
        UPDATE log SET n = n + new.n, day = date('now'); END",
        )
        .await;
    let sale = |n| [change("UPDATE log SET n = ?, day = ? WHERE id IS ?", &[n, 0, 1]), add("sales", [2, 1])];
    db.push((0, 9), &sale(7)).await.unwrap_err();
    db.push((0, 9), &sale(1)).await.unwrap();
    assert_eq!(db.all("log").await, "1|1|0");
}

#[tokio::test]
async fn an_effect_that_a_trigger_had_only_in_the_copy_is_no_direct_write() {
    let update = |id| change("UPDATE sales SET n = ? WHERE id IS ?", &[1, id]);
    for (event, cause) in [
        ("DELETE", change("DELETE FROM sales WHERE id IS ?", &[2])),
        ("UPDATE", update(2)),
        ("UPDATE", update(1)),
    ] {
        let db = shop_with(event, "UPDATE log SET n = n - old.n WHERE old.n < 100").await;
        for changes in [[cause.clone(), set_total(-5)], [set_total(-5), cause]] {
            assert!(db.push((0, 9), &changes).await.unwrap_err().contains("no such effect"));
        }
    }
}

#[tokio::test]
async fn effects_are_checked_after_a_change_of_schema() {
    let db = shop_with("INSERT", "UPDATE log SET n = n + new.n").await;
    let sale = change("INSERT INTO sales(id, n, note) VALUES (?,?,?)", &[2, 1, 0]);
    let changes = |n| [Stmt::new("ALTER TABLE sales ADD COLUMN note"), set_total(n), sale.clone()];
    db.push((0, 9), &changes(1)).await.unwrap_err();
    db.push((0, 9), &changes(101)).await.unwrap();
}

#[tokio::test]
async fn what_a_trigger_does_to_a_new_row_is_kept_though_it_is_sent_first() {
    let db = shop_with("INSERT", "UPDATE sales SET n = 2 * n WHERE id = new.id").await;
    let changes = [change("UPDATE sales SET n = ? WHERE id IS ?", &[6, 2]), upsert("sales", "n", [2, 3])];
    db.push((0, 9), &changes).await.unwrap();
    assert_eq!(db.all("sales").await, "1|200;2|6");
}

#[tokio::test]
async fn a_direct_write_to_what_a_trigger_writes_needs_its_own_effects() {
    let db = shop_with("INSERT", "UPDATE log SET n = n + new.n").await;
    db.stream()
        .script(&format!(
            "{NOTES}; CREATE TRIGGER u AFTER UPDATE ON log BEGIN INSERT INTO notes VALUES (new.n); END"
        ))
        .await;
    let changes = [set_total(101), note(101), add("sales", [2, 1]), set_total(0), note(0)];
    db.push((0, 9), &changes[..4]).await.unwrap_err();
    db.push((0, 9), &changes).await.unwrap();
    assert_eq!(db.all("notes").await, "101;0");
}

#[tokio::test]
async fn effects_are_checked_in_a_table_without_rowids_and_in_one_that_is_cleared() {
    let set = |n| vec![change("UPDATE sums SET n = ? WHERE id IS ?", &[n, 1])];
    let delete = |id| change("DELETE FROM sums WHERE id IS ?", &[id]);
    let replace = |n| vec![delete(1), upsert("sums", "n", [1, n])];
    for kind in ["WITHOUT ROWID", ""] {
        for (effect, stale, fresh) in [
            ("UPDATE sums SET n = n + 1 WHERE id = 1", set(1), set(6)),
            ("DELETE FROM sums", vec![delete(1)], vec![delete(1), delete(2)]),
            ("REPLACE INTO sums SELECT 1, sum(n) FROM sums", replace(5), replace(10)),
        ] {
            let db = shop_with("DELETE", effect).await;
            db.stream()
                .script(&format!(
                    "CREATE TABLE sums (id PRIMARY KEY, n) {kind}; INSERT INTO sums VALUES (1, 5), (2, 5)"
                ))
                .await;
            let cause = vec![change("DELETE FROM sales WHERE id IS ?", &[1])];
            db.push((0, 9), &[cause.clone(), stale].concat()).await.expect_err(effect);
            db.push((0, 9), &[cause, fresh].concat()).await.expect(effect);
        }
    }
}

#[tokio::test]
async fn effects_are_checked_across_the_pieces_of_a_large_push() {
    for (total, turn, stored) in [(1, 0, "1|100"), (1, 1, "1|100"), (101, 0, "1|101"), (101, 1, "1|101")] {
        let db = shop_with("INSERT", "UPDATE log SET n = n + new.n").await;
        let (mut stream, mut changes) = (db.stream(), [add("sales", [2, 1]), set_total(total)]);
        changes.rotate_left(turn);
        for (change, joint) in changes.into_iter().zip([4, 0]) {
            let StreamRequest::Batch { mut batch } = push_of((0, 9), &[change]) else { unreachable!() };
            batch.steps[joint].stmt = Stmt::new(tidewell_hrana::push::JOINT);
            stream.request(StreamRequest::Batch { batch }).await.unwrap();
        }
        assert_eq!(db.all("log").await, stored);
    }
}

#[tokio::test]
async fn an_upsert_that_updates_has_the_effects_that_come_before_an_insert() {
    let db = shop_with("DELETE", "SELECT 1").await;
    db.stream().ok("CREATE TRIGGER u BEFORE INSERT ON sales BEGIN UPDATE log SET n = n + 1; END").await;
    db.push((0, 9), &[set_total(1), upsert("sales", "n", [1, 5])]).await.unwrap();
    assert_eq!([db.all("sales").await, db.all("log").await], ["1|5", "1|1"]);
}

/// An update that fired nothing, and a direct insert, have these bytes too.
#[tokio::test]
#[should_panic(expected = "the stale effect is stored")]
async fn a_row_that_a_trigger_inserted_only_in_the_copy_is_not_stored() {
    let db = shop_with("UPDATE", "INSERT INTO log (n) SELECT new.n WHERE old.n < 100").await;
    let changes = [change("UPDATE sales SET n = ? WHERE id IS ?", &[7, 1]), upsert("log", "n", [2, 7])];
    db.push((0, 9), &changes).await.expect_err("the stale effect is stored");
}

#[tokio::test]
async fn a_lone_deletion_fires_its_trigger_on_the_server() {
    let db = shop_with("DELETE", "INSERT INTO log (n) VALUES (old.n)").await;
    db.push((0, 1), &[change("DELETE FROM sales WHERE id IS ?", &[1])]).await.unwrap();
    assert_eq!([db.all("sales").await, db.all("log").await], ["", "1|0;2|100"]);
}

#[tokio::test]
async fn a_trigger_that_only_raises_an_error_refuses_a_push() {
    for (event, forbidden) in [
        ("INSERT", upsert("sales", "n", [2, 1])),
        ("UPDATE", upsert("sales", "n", [1, 1])),
        ("UPDATE", change("UPDATE sales SET n = ? WHERE id IS ?", &[1, 1])),
        ("DELETE", change("DELETE FROM sales WHERE id IS ?", &[1])),
    ] {
        for others in [vec![], vec![note(1), set_total(1)]] {
            let db = shop_with(event, "SELECT RAISE(ABORT, 'closed') FROM log WHERE id = 2").await;
            let trigger =
                "CREATE TRIGGER u AFTER INSERT ON notes BEGIN UPDATE log SET n = 1 WHERE id = 1; END";
            db.stream().script(&format!("{NOTES}; {trigger}; INSERT INTO log VALUES (2, 0)")).await;
            let changes = [others, vec![forbidden.clone()]].concat();
            assert!(db.push((0, 9), &changes).await.expect_err(event).contains("closed"));
            assert_eq!(db.all("sales").await, "1|100");
            db.stream().ok("DELETE FROM log WHERE id = 2").await;
            db.push((0, 9), &changes).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_total_of_a_period_is_compared() {
    for total in [
        "n + iif(date('now') <= (SELECT until FROM period), new.n, 0)",
        "(SELECT sum(n) FROM sales, period WHERE date('now') <= until)",
    ] {
        let db = shop_with("DELETE", "SELECT 1").await;
        db.stream()
            .script(&format!(
                "CREATE TABLE period AS SELECT date('now', '+1 day') AS until; UPDATE log SET n = 100;
                CREATE TRIGGER u AFTER INSERT ON sales BEGIN UPDATE log SET n = {total}; END"
            ))
            .await;
        db.push((0, 9), &[set_total(5), add("sales", [2, 5])]).await.expect_err(total);
        db.push((0, 9), &[set_total(105), add("sales", [2, 5])]).await.unwrap();
    }
}

#[tokio::test]
#[should_panic(expected = "the stale total is stored")]
async fn a_total_that_changes_with_every_tick_of_the_clock_is_compared() {
    let db = shop_with("INSERT", "UPDATE log SET n = n + unixepoch() - new.n").await;
    db.push((0, 9), &[set_total(5), add("sales", [2, 5])]).await.expect_err("the stale total is stored");
}

#[tokio::test]
async fn a_real_in_a_text_may_have_the_digits_of_the_copys_engine() {
    for (text, is_right) in [
        ("[6.666666666666667]", true),
        ("[6.66666666666667]", true),
        ("[6.666666666666666963e-00]", true),
        ("[6.6666666667]", false),
    ] {
        let db = shop_with("INSERT", "INSERT INTO log (n) VALUES (json_array(new.n / 3.0))").await;
        let mut effect = upsert("log", "n", [3, 0]);
        effect.args[1] = text.into();
        assert_eq!(db.push((0, 9), &[effect, add("sales", [2, 20])]).await.is_ok(), is_right, "{text}");
    }
}

#[tokio::test]
async fn an_upsert_may_have_set_a_column_to_its_old_value() {
    for turn in [0, 1] {
        let db = shop_with("UPDATE OF n", "UPDATE log SET n = n + 1").await;
        let [stale, fresh] = [7, 1].map(|total| {
            let mut changes = [upsert("sales", "n", [1, 100]), set_total(total)];
            changes.rotate_left(turn);
            changes
        });
        db.push((0, 9), &stale).await.unwrap_err();
        db.push((0, 9), &fresh).await.unwrap();
        assert_eq!(db.all("log").await, "1|1");
    }
}

#[tokio::test]
#[should_panic(expected = "nothing of this push was stored")]
async fn a_count_of_a_period_that_has_ended_is_checked_as_of_then() {
    for period in
        ["unixepoch(@) / 60", "unixepoch(@)", "0 + strftime('%Y%m%d', @)", "0 + strftime('%Y%W', @)"]
    {
        let now = period.replace('@', "'now'");
        let db = shop_with(
            "INSERT",
            &format!("INSERT INTO log VALUES ({now}, 1) ON CONFLICT DO UPDATE SET n = n + 1"),
        )
        .await;
        let then = db.stream().ok(&format!("SELECT {}", period.replace('@', "'now', '-20 days'"))).await;
        let sale = |id, count| [upsert("log", "n", [then.parse().unwrap(), count]), add("sales", [id, 1])];
        db.push((0, 9), &[sale(2, 1), sale(3, 2), sale(4, 3)].concat()).await.expect(period);
        db.push((0, 19), &sale(5, 3)).await.expect_err(period);
        assert_eq!(db.all(&format!("log WHERE id = {then}")).await, format!("{then}|3"));
    }
}

#[tokio::test]
async fn a_change_that_another_client_has_made_too_may_bring_its_own_time() {
    let (update, delete) = ("UPDATE sales SET n = ? WHERE id IS ?", "DELETE FROM sales WHERE id IS ?");
    for (event, cause) in [("UPDATE", change(update, &[100, 1])), ("DELETE", change(delete, &[2]))] {
        for (value, is_time) in [
            ("unixepoch()", true),
            ("CAST(strftime('%s', 'now') AS INT)", true),
            ("n + unixepoch()", false),
            ("unixepoch('now', '+7 days')", false),
            ("5", false),
            ("NULL", false),
        ] {
            let db = shop_with(event, &format!("UPDATE log SET n = {value} WHERE old.n < 100")).await;
            db.stream().ok("UPDATE log SET n = 4").await;
            assert_eq!(db.push((0, 9), &[cause.clone(), set_total(5)]).await.is_ok(), is_time, "{value}");
        }
    }
}

#[tokio::test]
async fn a_direct_write_may_lie_beside_a_change_whose_own_values_rule_a_trigger_out() {
    for (condition, is_ruled_out) in [
        ("new.n = 1", true),
        ("old.n < 100 AND new.n IN (1, 2)", true),
        ("new.n = 1 AND old.n = 1 OR old.n < 100", false),
        ("old.n BETWEEN -5 AND 0", false),
        ("new.n IN (SELECT id FROM log)", false),
    ] {
        let db = shop_with("DELETE", "SELECT 1").await;
        db.stream()
            .ok(&format!(
                "CREATE TRIGGER u AFTER UPDATE ON sales WHEN {condition} BEGIN UPDATE log SET n = n - 1; END"
            ))
            .await;
        let changes = [change("UPDATE sales SET n = ? WHERE id IS ?", &[7, 1]), set_total(50)];
        assert_eq!(db.push((0, 9), &changes).await.is_ok(), is_ruled_out, "{condition}");
    }
}

#[tokio::test]
async fn a_time_that_a_push_lacks_is_noted_by_the_server() {
    let db = shop_with("UPDATE", "UPDATE log SET n = unixepoch()").await;
    let update = |n| change("UPDATE sales SET n = ? WHERE id = ?", &[n, 1]);
    db.push((0, 9), &[update(1), set_total(5), update(2)]).await.unwrap();
    assert_eq!(db.stream().ok("SELECT sales.n, log.n > 5 FROM sales, log").await, "2|1");
}

#[tokio::test]
#[should_panic(expected = "nothing of this push was stored")]
async fn an_upsert_may_have_tried_to_insert_other_values() {
    let db = shop_with("UPDATE", "UPDATE log SET n = n + 1").await;
    db.stream()
        .ok("CREATE TRIGGER u BEFORE INSERT ON sales WHEN new.n > 100 BEGIN DELETE FROM log; END")
        .await;
    db.push((0, 9), &[upsert("sales", "n", [1, 101]), set_total(1)]).await.unwrap();
    db.push((0, 19), &[upsert("sales", "n", [1, 102])]).await.unwrap();
    assert_eq!(db.all("log").await, "1|2");
}

/// The copy has tried a lower value, so its trigger has done nothing. The push has only the value that was left.
#[tokio::test]
async fn an_upsert_that_updates_fires_no_trigger_for_values_that_it_never_tried_to_insert() {
    let db = shop_with("DELETE", "SELECT 1").await;
    db.stream()
        .ok("CREATE TRIGGER u BEFORE INSERT ON sales WHEN new.n > 100 BEGIN DELETE FROM log; END")
        .await;
    let before = db.all("log").await;
    db.push((0, 9), &[upsert("sales", "n", [1, 101])]).await.ok();
    assert_eq!(db.all("log").await, before, "the trigger has fired only on the server");
}

/// The row may be a refund, which must not be stored twice, or a direct write, which must not be dropped.
#[tokio::test]
#[should_panic(expected = "no such effect")]
async fn a_logged_change_that_another_client_has_made_too_holds_up_no_push() {
    let db = shop_with("UPDATE", "INSERT INTO log (n) SELECT new.n WHERE old.n != new.n").await;
    let changes = [change("UPDATE sales SET n = ? WHERE id IS ?", &[100, 1]), upsert("log", "n", [2, 100])];
    db.push((0, 9), &changes).await.unwrap();
}

/// A copy whose row was stale sends these bytes for a cause and its effect.
#[tokio::test]
#[should_panic(expected = "no such effect")]
async fn a_direct_write_may_lie_beside_a_change_that_could_have_made_it() {
    let db = shop_with("UPDATE", "UPDATE log SET n = n + 1 WHERE old.n < 100").await;
    db.push((0, 9), &[change("UPDATE sales SET n = ? WHERE id IS ?", &[7, 1]), set_total(1)]).await.unwrap();
}

#[tokio::test]
async fn a_stale_effect_passes_neither_for_a_later_one_nor_for_an_equal_real() {
    let now = tidewell_core::Timestamp::now().0 as i64 / 1000;
    let db = shop_with("UPDATE", "UPDATE log SET n = unixepoch() + 900 WHERE n < unixepoch()").await;
    let sell = |n| change("UPDATE sales SET n = ? WHERE id IS ?", &[n, 1]);
    db.push((0, 2), &[sell(1), set_total(now + 900)]).await.unwrap();
    db.push((0, 9), &[sell(2), set_total(now + 901)]).await.unwrap_err();

    let db = TestDb::new(
        "CREATE TABLE users (id PRIMARY KEY, page, day, n); INSERT INTO users VALUES (1, 5, date('now'), 5);
        CREATE TRIGGER counts AFTER UPDATE OF page ON users BEGIN
            UPDATE users SET n = CASE WHEN new.day >= date('now', '-1 hour') THEN new.n + 1 ELSE 1 END WHERE id = new.id; END",
    )
    .await;
    let set = |column, value| change(&format!("UPDATE users SET {column} = ? WHERE id IS ?"), &[value, 1]);
    db.push((0, 9), &[set("page", 9), set("n", 1)]).await.unwrap_err();

    let db = shop_with("INSERT", "INSERT INTO log (n) VALUES ('v1.' || new.n)").await;
    let mut effect = upsert("log", "n", [3, 0]);
    effect.args[1] = "v1.2".into();
    db.push((0, 9), &[effect, add("sales", [2, 20])]).await.unwrap_err();
}

#[tokio::test]
async fn an_upsert_passes_no_trigger_that_would_refuse_its_insert() {
    let db = shop_with("UPDATE", "UPDATE log SET n = n + 1").await;
    db.stream().ok("CREATE TRIGGER u BEFORE INSERT ON sales BEGIN SELECT raise(ABORT, 'taken'); END").await;
    db.push((0, 9), &[upsert("sales", "n", [1, 101]), set_total(1)]).await.unwrap_err();
    assert_eq!(db.all("sales").await, "1|100");
}
