//! Which effects pass for those of the server's triggers, and when those fire in their place.

use super::*;

async fn orders_with(triggers: &[&str]) -> TestDb {
    let triggers = (0..).zip(triggers).map(|(at, it)| format!("CREATE TRIGGER t{at} {it}; END"));
    TestDb::new(&format!(
        "CREATE TABLE orders (id PRIMARY KEY, n, at); CREATE TABLE items (id PRIMARY KEY, of, n, at); {NOTES};
        INSERT INTO orders VALUES (1, 0, NULL), (2, 0, NULL); INSERT INTO items VALUES (1, 1, 0, NULL), (2, 2, 0, NULL); {}",
        Vec::from_iter(triggers).join(";")
    ))
    .await
}

fn set(table: &str, id: i64, column: &str, value: impl Into<Value>) -> Stmt {
    Stmt::new(format!("UPDATE {table} SET {column} = ? WHERE id IS ?")).with_args([value.into(), id.into()])
}

const STAMP: &str = "AFTER UPDATE OF n ON orders BEGIN UPDATE orders SET at = unixepoch() WHERE id = new.id";

#[tokio::test]
async fn a_time_excuses_neither_a_null_nor_the_text_around_it() {
    for (value, stale, fresh) in [
        ("unixepoch()", Value::Null, Value::from(5)),
        ("json_array('a', 'b', time())", r#"["b","10:00:00"]"#.into(), r#"["a","b","10:00:00"]"#.into()),
    ] {
        let trigger = format!(
            "AFTER UPDATE OF n ON items BEGIN UPDATE orders SET at = (SELECT {value}) WHERE id = new.of"
        );
        let db = orders_with(&[&trigger]).await;
        db.push((0, 9), &[set("items", 1, "n", 1), set("orders", 1, "at", stale)]).await.expect_err(value);
        db.push((0, 9), &[set("items", 1, "n", 1), set("orders", 1, "at", fresh)]).await.expect(value);
    }
}

#[tokio::test]
async fn a_row_that_has_left_a_triggers_reach_gets_none_of_its_effects() {
    for (column, value) in [("n", "new.n"), ("at", "unixepoch()")] {
        let trigger = format!(
            "AFTER UPDATE OF n ON orders BEGIN UPDATE items SET {column} = {value} WHERE of = new.id"
        );
        let db = orders_with(&[&trigger]).await;
        let (cause, [kept, moved]) = (set("orders", 1, "n", 7), [1, 2].map(|id| set("items", id, column, 7)));
        for changes in [[&cause, &kept, &moved], [&moved, &kept, &cause]] {
            db.push((0, 9), &changes.map(Stmt::clone)).await.expect_err(value);
        }
        db.push((0, 9), &[cause, kept]).await.unwrap();
    }
}

#[tokio::test]
async fn a_trigger_that_names_one_row_leaves_the_others_to_direct_writes() {
    let db =
        orders_with(&["AFTER UPDATE ON orders BEGIN UPDATE items SET n = new.n WHERE id = new.id"]).await;
    db.push((0, 9), &[set("orders", 1, "n", 7), set("items", 1, "n", 7), set("items", 2, "n", 8)])
        .await
        .unwrap();
}

#[tokio::test]
async fn one_triggers_effect_excuses_no_stale_one_of_another() {
    let close = "AFTER UPDATE OF n ON items WHEN old.n = 5 BEGIN UPDATE items SET of = 0 WHERE id = new.id";
    let db = orders_with(&[&STAMP.replace("orders", "items"), close]).await;
    let changes = [set("items", 1, "of", 0), set("items", 1, "at", 5), set("items", 1, "n", 6)];
    assert!(db.push((0, 9), &changes).await.unwrap_err().contains("no such effect"));
}

#[tokio::test]
async fn a_first_time_is_stored_only_where_the_servers_trigger_sets_one() {
    let db = orders_with(&[&STAMP.replace("BEGIN", "WHEN old.n = 5 BEGIN")]).await;
    let changes = [set("orders", 1, "at", 9), set("orders", 1, "n", 6)];
    db.push((0, 9), &changes).await.unwrap_err();
    db.stream().ok("UPDATE orders SET n = 5").await;
    db.push((0, 9), &changes).await.unwrap();
}

#[tokio::test]
#[should_panic(expected = "the stale time is stored")]
async fn so_is_a_later_one() {
    let db = orders_with(&[&STAMP.replace("BEGIN", "WHEN old.n = 5 BEGIN")]).await;
    db.stream().ok("UPDATE orders SET at = 8").await;
    db.push((0, 9), &[set("orders", 1, "at", 9), set("orders", 1, "n", 6)]).await.ok();
    assert_eq!(db.stream().ok("SELECT at FROM orders WHERE id = 1").await, "8", "the stale time is stored");
}

#[tokio::test]
async fn a_pull_may_have_replayed_an_upsert_and_its_first_time() {
    let db = orders_with(&[STAMP]).await;
    let delete = change("DELETE FROM orders WHERE id IS ?", &[1]);
    db.push((0, 9), &[delete, upsert("orders", "n", [1, 5]), set("orders", 1, "at", 9)]).await.unwrap();
    assert_eq!(db.all("orders WHERE id = 1").await, "1|5|9");
}

/// Firing these on the server stored the wrong rows of the next tests.
#[tokio::test]
#[should_panic(expected = "lacks some effects")]
async fn a_trigger_whose_effects_are_missing_fires_beside_those_of_others() {
    let log = |event| format!("AFTER {event} ON orders BEGIN INSERT INTO notes VALUES (old.id)");
    let (stamp, cause) = (set("orders", 1, "at", 9), set("orders", 1, "n", 6));
    let delete = change("DELETE FROM orders WHERE id IS ?", &[2]);
    for (event, notes) in [("DELETE", "2"), ("UPDATE OF n", "1")] {
        for changes in [[&stamp, &cause, &delete], [&cause, &stamp, &delete]] {
            let db = orders_with(&[STAMP, &log(event)]).await;
            db.push((0, 9), &changes.map(Stmt::clone)).await.unwrap();
            assert_eq!(db.all("notes").await, notes);
        }
    }
}

#[tokio::test]
async fn a_new_row_keeps_its_random_value_or_is_refused() {
    let draw = "AFTER INSERT ON orders BEGIN UPDATE orders SET at = random() WHERE id = new.id";
    let db = orders_with(&[draw, "AFTER INSERT ON orders BEGIN INSERT INTO notes VALUES (new.id)"]).await;
    let changes = [set("orders", 3, "at", 9), upsert("orders", "n", [3, 5])];
    assert!(db.push((0, 9), &changes).await.unwrap_err().contains("lacks some effects"));
}

#[tokio::test]
async fn no_change_is_dropped_because_the_servers_trigger_drew_another_key() {
    let trash = "AFTER DELETE ON orders BEGIN INSERT INTO items (id) VALUES (random())";
    let db = orders_with(&[STAMP, trash]).await;
    let delete = |table, id| change(&format!("DELETE FROM {table} WHERE id IS ?"), &[id]);
    for last in [set("items", 77, "n", 1), delete("items", 77)] {
        let changes = [set("orders", 1, "at", 9), set("orders", 1, "n", 6), delete("orders", 2), last];
        db.push((0, 9), &changes).await.unwrap_err();
        assert!(db.push((0, 9), &changes[2..]).await.unwrap_err().contains("another key"));
    }
    db.push((0, 9), &[delete("items", 77), delete("orders", 2), set("items", 1, "n", 1)]).await.unwrap();
}

#[tokio::test]
async fn a_change_may_miss_its_row_beside_a_trigger_that_has_inserted_nothing() {
    let repeat = "AFTER UPDATE ON items WHEN new.at BEGIN INSERT INTO items (id) VALUES (random())";
    let db = orders_with(&[repeat]).await;
    db.push((0, 9), &[set("items", 1, "n", 1), set("items", 77, "n", 1)]).await.unwrap();
}

/// The copy's trigger has taken the number 2, which is another client's on the server.
#[tokio::test]
#[should_panic(expected = "the other client's row is gone")]
async fn no_change_reaches_another_row_because_the_servers_trigger_took_another_number() {
    let trash = "AFTER DELETE ON orders BEGIN INSERT INTO items (id) SELECT max(id) + 1 FROM items";
    let db = orders_with(&[trash]).await;
    let changes = ["orders", "items"].map(|it| change(&format!("DELETE FROM {it} WHERE id IS ?"), &[2]));
    db.push((0, 9), &changes).await.ok();
    assert!(!db.all("items WHERE id = 2").await.is_empty(), "the other client's row is gone");
}

#[tokio::test]
async fn a_text_with_a_date_in_it_is_no_time() {
    for (value, theirs) in
        [("'closed on ' || date()", "returned on 2027-01-01"), ("printf('closed on %s', date())", "returned")]
    {
        let close = STAMP.replace("unixepoch()", value).replace("BEGIN", "WHEN old.n = 5 BEGIN");
        let db = orders_with(&[&close]).await;
        db.stream().ok(&format!("UPDATE orders SET at = '{theirs}'")).await;
        let changes = [set("orders", 1, "at", "closed on 2027-01-02"), set("orders", 1, "n", 6)];
        db.push((0, 9), &changes).await.expect_err(value);
    }
}

#[tokio::test]
async fn a_trigger_that_keeps_to_its_own_row_has_no_stale_effect_in_another() {
    for (filter, is_own) in [("id = new.id", true), ("id = new.of", false), ("id = new.id + 1", false)] {
        let close =
            format!("AFTER UPDATE OF n ON items WHEN old.n = 5 BEGIN UPDATE items SET of = 0 WHERE {filter}");
        let (stamp, cause, direct) =
            (set("items", 1, "at", 5), set("items", 1, "n", 6), set("items", 2, "of", 0));
        for changes in [[&stamp, &cause, &direct], [&direct, &stamp, &cause]] {
            let db = orders_with(&[&STAMP.replace("orders", "items"), &close]).await;
            assert_eq!(db.push((0, 9), &changes.map(Stmt::clone)).await.is_ok(), is_own, "{filter}");
        }
    }
}

/// The first cause would fire, and the second take the first one's effect for its own.
#[tokio::test]
async fn none_fires_beside_an_effect_that_the_next_cause_could_claim() {
    let db = orders_with(&["AFTER UPDATE ON items BEGIN UPDATE orders SET n = n + 1 WHERE id = 1"]).await;
    let changes = [1, 2].map(|id| [set("items", id, "n", 1), set("orders", 1, "n", id + 1)]);
    db.push((0, 9), &changes.concat()).await.unwrap_err();
}

const DEADLINE: &str =
    "ON orders BEGIN UPDATE orders SET at = iif(new.n < unixepoch(), 'late', 'open') WHERE id = new.id";

#[tokio::test]
#[should_panic(expected = "lacks some effects")]
async fn a_new_rows_trigger_may_compare_with_the_clock() {
    let db = orders_with(&[&format!("AFTER INSERT {DEADLINE}")]).await;
    db.push((0, 9), &[set("orders", 3, "at", "open"), upsert("orders", "n", [3, 5])]).await.unwrap();
    assert_eq!(db.all("orders WHERE id = 3").await, "3|5|late");
}

/// A direct write beside an update whose effect was lost has these bytes too.
#[tokio::test]
#[should_panic(expected = "lacks some effects")]
async fn so_may_that_of_an_older_row() {
    let db = orders_with(&[&format!("AFTER UPDATE OF n {DEADLINE}")]).await;
    db.push((0, 9), &[set("orders", 1, "at", "open"), set("orders", 1, "n", 5)]).await.unwrap();
}

async fn repeat_a_change(time: &str) {
    let stamp = STAMP.replace("unixepoch()", time).replace("BEGIN", "WHEN new.n != old.n BEGIN");
    let db = orders_with(&[&stamp, "AFTER UPDATE OF n ON items BEGIN UPDATE items SET at = new.n"]).await;
    db.stream().ok("UPDATE orders SET n = 1").await;
    db.push((0, 9), &[set("orders", 1, "at", "2027"), set("orders", 1, "n", 1)]).await.unwrap();
}

#[tokio::test]
async fn a_time_may_have_a_suffix_and_the_name_of_another_tables_column() {
    repeat_a_change("strftime('%FT%T', 'now') || 'Z'").await;
}

/// So is the end of a hold that lasts nine hours.
#[tokio::test]
#[should_panic(expected = "no such effect")]
async fn a_time_may_be_of_another_zone() {
    repeat_a_change("datetime('now', '+9 hours')").await;
}

#[tokio::test]
async fn a_refusal_has_the_error_of_a_guard_beside_a_trigger_that_writes() {
    let guard = "BEFORE UPDATE OF n ON orders BEGIN SELECT RAISE(ABORT, 'it is locked')";
    let db = orders_with(&[guard, &STAMP.replace("unixepoch()", "new.n")]).await;
    let changes = [set("orders", 1, "at", 6), set("orders", 1, "n", 6)];
    assert!(db.push((0, 9), &changes).await.unwrap_err().contains("it is locked"));
}
