//! What a push does to the children of the rows that it deletes or moves.

use super::*;

#[tokio::test]
async fn a_keys_action_reaches_only_children_whose_parent_is_gone_at_the_end_of_a_push() {
    let rekey = |old, new| change("UPDATE \"users\" SET \"id\" = ? WHERE \"id\" IS ?", &[new, old]);
    let adopt = change("UPDATE \"orders\" SET \"user\" = ? WHERE \"id\" = ?", &[2, 2]);
    let keep = |id| change("UPDATE orders SET user = ? WHERE id IS ?", &[1, id]);
    for (changes, orders, lines) in [
        (vec![delete_user(1), add("users", [1, 7]), keep(1), keep(2)], "1|1;2|1", "1|1"),
        (vec![delete_user(1), adopt], "2|2", "1|Null"),
        (vec![rekey(1, 5), rekey(5, 6), add("users", [5, 5])], "1|6;2|6", "1|1"),
        (vec![delete_user(1), add("users", [1, 7]), keep(1), keep(2), rekey(1, 5)], "1|5;2|5", "1|1"),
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
async fn children_follow_their_own_parent_when_its_key_is_used_again() {
    let rename = |id, name| change("UPDATE users SET name = ? WHERE id IS ?", &[name, id]);
    for (changes, pets) in [
        (vec![rename(1, 5), add("users", [7, 1])], "1|5;2|2"),
        (vec![rename(2, 5), rename(1, 2)], "1|2;2|5"),
        (vec![rename(1, 5), rename(2, 1), rename(1, 2)], "1|2;2|1"),
        (vec![delete_user(2), rename(1, 2)], "1|2"),
        (
            vec![delete_user(2), change("UPDATE pets SET of = ? WHERE rowid = ?", &[2, 1]), rename(1, 2)],
            "1|2",
        ),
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
async fn a_change_reaches_a_child_whose_key_follows_its_parents() {
    for kind in ["", "WITHOUT ROWID"] {
        let db = TestDb::new(&format!(
            "{FAMILY}; CREATE TABLE members (user REFERENCES users ON UPDATE CASCADE, team, role, PRIMARY KEY (user, team)) {kind};
            INSERT INTO members VALUES (1, 1, 1), (1, 2, 1), (1, 3, 1)"
        ))
        .await;
        let changes = [
            change("UPDATE users SET id = ? WHERE id IS ?", &[5, 1]),
            change("UPDATE members SET role = ? WHERE user IS ? AND team IS ?", &[0, 1, 1]),
            change("DELETE FROM members WHERE user IS ? AND team IS ?", &[1, 2]),
            change("UPDATE members SET user = ?, role = ? WHERE user IS ? AND team IS ?", &[5, 0, 1, 3]),
        ];
        db.push((0, 9), &changes).await.unwrap();
        assert_eq!(db.all("members").await, "5|1|0;5|3|0");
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

#[tokio::test]
async fn a_later_push_reaches_a_child_that_a_cascade_has_moved() {
    let db = TestDb::new(&format!(
        "{FAMILY}; CREATE TABLE roles (user PRIMARY KEY REFERENCES users ON UPDATE CASCADE, role);
        CREATE TABLE rights (n, of REFERENCES roles ON UPDATE CASCADE, PRIMARY KEY (n, of));
        INSERT INTO roles VALUES (1, 1); INSERT INTO rights VALUES (1, 1), (2, 1)"
    ))
    .await;
    let rekey = |old, new| change("UPDATE users SET id = ? WHERE id IS ?", &[new, old]);
    let set_role = |role| change("UPDATE roles SET role = ? WHERE user IS ?", &[role, 1]);
    db.push((0, 1), &[rekey(1, 5)]).await.unwrap();
    db.push((0, 3), &[rekey(5, 6)]).await.unwrap();
    let db = db.moved();
    // This may also end a move of that row by hand, or begin a `REPLACE` under a new parent.
    let delete = change("DELETE FROM rights WHERE n IS ? AND of IS ?", &[2, 1]);
    assert!(
        db.push((0, 7), &[set_role(0), delete]).await.unwrap_err().contains("an earlier push has changed")
    );
    db.push((0, 6), &[set_role(0)]).await.unwrap();
    assert_eq!([db.all("roles").await, db.all("rights").await], ["6|0", "1|6;2|6"], "the write is lost");
    // After a pull, that key is another row's, which some client has deleted.
    db.push((1, 3), &[set_role(9)]).await.unwrap();
    assert_eq!(db.all("roles").await, "6|0");
    assert_eq!(db.all("turso_sync_last_change_id WHERE client_id LIKE '%moved%'").await, "");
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
    let delete = |table, id| change(&format!("DELETE FROM {table} WHERE id IS ?"), &[id]);
    let rekey = |id| change("UPDATE tags SET id = ? WHERE id IS ?", &[id, 1]);
    let mut outcomes = Vec::new();
    for changes in
        [[delete("tags", 2), rekey(2)], [rekey(9), delete("posts", 1)], [delete("tags", 2), rekey(9)]]
    {
        let db = TestDb::new(
            "CREATE TABLE tags (id PRIMARY KEY, n); INSERT INTO tags VALUES (1, 2), (2, 1);
            CREATE TABLE posts (id PRIMARY KEY, tag REFERENCES tags ON DELETE CASCADE ON UPDATE CASCADE);
            INSERT INTO posts VALUES (1, 1), (2, 1), (3, 2);
            CREATE TRIGGER gone AFTER DELETE ON posts BEGIN UPDATE tags SET n = n - 1 WHERE id = old.tag; END",
        )
        .await;
        let pushed = db.push((0, 9), &changes).await.map_err(|it| it.contains("wrong parent"));
        outcomes.push(pushed.and(Ok(db.all("tags").await)));
    }
    assert_eq!(outcomes, [Err(true), Err(true), Ok("9|2".into())]);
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
