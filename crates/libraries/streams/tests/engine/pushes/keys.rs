//! What a push does to the children of the rows that it deletes or moves.

use super::*;

#[tokio::test]
async fn a_keys_action_reaches_only_children_whose_parent_is_gone_at_the_end_of_a_push() {
    let adopt = change("UPDATE \"orders\" SET \"user\" = ? WHERE \"id\" = ?", &[2, 2]);
    let keep = |id| change("UPDATE orders SET user = ? WHERE id IS ?", &[1, id]);
    for (changes, orders, lines) in [
        (vec![delete_user(1), add("users", [1, 7]), keep(1), keep(2)], "1|1;2|1", "1|1"),
        (vec![delete_user(1), adopt], "2|2", "1|Null"),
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
async fn a_key_changes_only_if_no_child_would_have_to_follow() {
    let rename = |id, name| change("UPDATE users SET name = ? WHERE id IS ?", &[name, id]);
    let point = |id, of| change("UPDATE pets SET of = ? WHERE id IS ?", &[of, id]);
    for (changes, cure, pets) in [
        (vec![rename(1, 5)], vec![point(1, 5)], "1|5;2|2"),
        (vec![upsert("users", "name", [1, 5])], vec![point(1, 5)], "1|5;2|2"),
        (vec![rename(1, 5), add("users", [7, 1])], vec![point(1, 5)], "1|5;2|2"),
        (vec![rename(2, 5), rename(1, 2)], vec![point(2, 5), point(1, 2)], "1|2;2|5"),
        (vec![delete_user(2), rename(1, 2)], vec![point(1, 2)], "1|2"),
    ] {
        let db = TestDb::new(&format!(
            "{FAMILY}; CREATE TABLE pets (id PRIMARY KEY, of REFERENCES users (name) ON DELETE CASCADE ON UPDATE CASCADE);
            INSERT INTO pets VALUES (1, 1), (2, 2)"
        ))
        .await;
        assert!(db.push((0, 9), &changes).await.unwrap_err().contains("ON UPDATE"), "{changes:?}");
        db.push((0, 9), &[&changes[..], &cure].concat()).await.unwrap();
        assert_eq!(db.all("pets").await, pets, "{changes:?}");
    }
}

#[tokio::test]
async fn a_child_that_may_be_meant_for_either_holder_of_a_key_is_refused() {
    let rename = |id, name| change("UPDATE users SET name = ? WHERE id IS ?", &[name, id]);
    let point = |id, of| change("UPDATE pets SET owner = ? WHERE id IS ?", &[of, id]);
    for (key, changes) in [
        ("name", vec![delete_user(2), point(2, 2), rename(1, 2)]),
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
async fn a_row_that_takes_a_deleted_ones_key_gets_none_of_its_children() {
    let db = TestDb::new(FAMILY).await;
    let delete = |id| change("DELETE FROM orders WHERE id IS ?", &[id]);
    let changes = [
        delete_user(1),
        upsert("users", "name", [1, 7]),
        upsert("orders", "user", [4, 1]),
        delete(1),
        delete(2),
    ];
    for count in 2..5 {
        let refusal =
            db.push((0, 9), &changes[..count]).await.expect_err("the new user has the old one's orders");
        assert!(refusal.contains("has children"), "{refusal}");
    }
    db.push((0, 9), &changes).await.unwrap();
    assert_eq!(db.all("orders").await, "4|1");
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

/// Release 0.3.0 let a cascade change the keys of a copy's rows, and left this note.
#[tokio::test]
async fn a_write_under_a_key_that_an_older_release_has_changed_is_refused() {
    let db = TestDb::new(FAMILY).await;
    db.push((0, 1), &[add("users", [5, 5])]).await.unwrap();
    db.stream().ok("INSERT INTO turso_sync_last_change_id VALUES ('me/moved/', NULL, '[0,[]]')").await;
    assert!(db.push((0, 9), &[delete_user(9)]).await.unwrap_err().contains("an earlier push"));
    db.push((1, 9), &[delete_user(9)]).await.unwrap();
}

/// A pull turns an upsert into this.
#[tokio::test]
async fn a_row_that_comes_back_with_another_unique_value_loses_no_children() {
    let db = TestDb::new(&format!(
        "{FAMILY}; CREATE TABLE pets (id PRIMARY KEY, of REFERENCES users (name) ON DELETE CASCADE ON UPDATE CASCADE);
        INSERT INTO pets VALUES (1, 2)"
    ))
    .await;
    let changes = [
        delete_user(2),
        upsert("users", "name", [2, 7]),
        change("UPDATE pets SET of = ? WHERE id IS ?", &[7, 1]),
    ];
    assert!(db.push((0, 9), &changes[..2]).await.unwrap_err().contains("has children"));
    db.push((0, 9), &changes).await.unwrap();
    assert_eq!(db.all("pets").await, "1|7");
}

#[tokio::test]
async fn a_late_cascade_leaves_no_wrong_count() {
    let db = TestDb::new(
        "CREATE TABLE tags (id PRIMARY KEY, n); INSERT INTO tags VALUES (1, 0), (2, 1);
        CREATE TABLE posts (id PRIMARY KEY, tag REFERENCES tags ON DELETE CASCADE); INSERT INTO posts VALUES (3, 2);
        CREATE TRIGGER gone AFTER DELETE ON posts BEGIN UPDATE tags SET n = n - 1 WHERE id = old.tag; END",
    )
    .await;
    let changes = [
        change("DELETE FROM tags WHERE id IS ?", &[2]),
        change("UPDATE tags SET id = ? WHERE id IS ?", &[2, 1]),
    ];
    assert!(db.push((0, 9), &changes).await.unwrap_err().contains("wrong parent"));
}

/// These bytes also come from a copy that has deleted a user and added another, who must get none of those orders.
#[tokio::test]
#[should_panic(expected = "has children")]
async fn an_upsert_that_a_pull_has_replayed_is_stored() {
    let db = TestDb::new(&format!("{FAMILY}; INSERT INTO orders VALUES (9, 2)")).await;
    db.push((1, 2), &[delete_user(2), upsert("users", "name", [2, 7])]).await.unwrap();
}

/// A replayed upsert has these bytes too.
#[tokio::test]
async fn a_key_that_was_used_again_before_a_pull_gets_no_children() {
    let (db, changes) = (TestDb::new(FAMILY).await, [delete_user(1), upsert("users", "name", [1, 7])]);
    db.push((1, 2), &changes).await.expect_err("the new user has the old one's orders");
}
