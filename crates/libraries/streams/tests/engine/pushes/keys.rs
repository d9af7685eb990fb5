//! What a push does to the children of the rows that it deletes or moves.

use super::*;

fn delete(table: &str, id: i64) -> Stmt {
    change(&format!("DELETE FROM {table} WHERE id IS ?"), &[id])
}

/// Gives the refusal of a push, which must have changed nothing.
async fn refused(db: &TestDb, changes: &[Stmt]) -> String {
    let before = db.position();
    let refusal = db.push((0, 9), changes).await.expect_err(&format!("{changes:?} was stored"));
    assert_eq!(db.position(), before);
    refusal
}

#[tokio::test]
async fn a_child_is_moved_before_its_parent_goes_or_not_at_all() {
    let db = TestDb::new(FAMILY).await;
    let adopt = change("UPDATE \"orders\" SET \"user\" = ? WHERE \"id\" = ?", &[2, 2]);
    let save = || upsert("orders", "user", [1, 2]);
    for later in [vec![adopt.clone()], vec![save()], vec![delete("orders", 1), save()]] {
        let refusal = refused(&db, &[&[delete_user(1)], &later[..]].concat()).await;
        assert!(refusal.contains("of orders"), "{refusal}");
    }
    db.push((0, 9), &[adopt, delete_user(1)]).await.unwrap();
    assert_eq!([db.all("orders").await, db.all("lines").await], ["2|2", "1|Null"]);
}

#[tokio::test]
async fn a_new_child_of_a_deleted_parent_is_refused() {
    let changes = [delete("orders", 1), upsert("lines", "of", [2, 1])];
    assert!(refused(&TestDb::new(FAMILY).await, &changes).await.contains("FOREIGN KEY"));
}

/// A copy with its keys on sends each action as a change, and one with them off still has the old reference.
#[tokio::test]
async fn an_action_fires_its_triggers_once_and_no_upsert_undoes_it() {
    let clear = Stmt::new("UPDATE lines SET of = ? WHERE id IS ?").with_args([Value::Null, 1.into()]);
    for (later, count) in [(clear, "1"), (upsert("lines", "of", [1, 1]), "2")] {
        let db = TestDb::new(&format!(
            "{FAMILY}; CREATE TABLE log (id); CREATE TRIGGER t AFTER UPDATE ON lines BEGIN INSERT INTO log VALUES (1); END"
        ))
        .await;
        db.push((0, 9), &[delete("orders", 1), later]).await.unwrap();
        assert_eq!(db.all("lines").await, "1|Null");
        assert_eq!(db.stream().ok("SELECT count(*) FROM log").await, count);
    }
}

#[tokio::test]
async fn nothing_goes_by_rowid_where_a_cascade_or_a_trigger_removes_or_keeps_rows() {
    for schema in [
        "CREATE TABLE notes (n REFERENCES users ON DELETE CASCADE)",
        "CREATE TABLE notes (n); CREATE TRIGGER t AFTER UPDATE ON users BEGIN DELETE FROM notes; END",
        "CREATE TABLE notes (n); CREATE TRIGGER t BEFORE INSERT ON notes WHEN new.n = 9 BEGIN SELECT RAISE(IGNORE); END",
    ] {
        let db = TestDb::new(&format!("{FAMILY}; {schema}")).await;
        assert!(refused(&db, &[note(1), delete_note(1)]).await.contains("needs a primary key"), "{schema}");
        db.push((0, 9), &[note(1)]).await.unwrap();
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
    for changes in [
        vec![rename(1, 5)],
        vec![rename(1, 5), point(1, 5)],
        vec![upsert("users", "name", [1, 5])],
        vec![rename(1, 5), add("users", [7, 1])],
        vec![rename(2, 5), rename(1, 2)],
        vec![delete_user(2), rename(1, 2)],
    ] {
        let db = TestDb::new(&format!(
            "{FAMILY}; CREATE TABLE pets (id PRIMARY KEY, of REFERENCES users (name) ON DELETE CASCADE ON UPDATE CASCADE);
            INSERT INTO pets VALUES (1, 1), (2, 2)"
        ))
        .await;
        assert!(refused(&db, &changes).await.contains("ON UPDATE"), "{changes:?}");
        db.push((0, 9), &[point(1, 5), rename(1, 5)]).await.unwrap();
        assert_eq!(db.all("pets").await, "1|5;2|2");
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
async fn a_key_is_used_again_only_once_the_copy_has_deleted_its_children() {
    let db = TestDb::new(FAMILY).await;
    let clear = Stmt::new("UPDATE lines SET of = ? WHERE id IS ?").with_args([Value::Null, 1.into()]);
    let own_actions = [delete_user(1), delete("orders", 1), clear, delete("orders", 2)];
    let reuse = [upsert("users", "name", [1, 7]), upsert("orders", "user", [2, 1])];
    for count in 1..4 {
        for between in [vec![], vec![add("users", [8, 8])]] {
            let refusal = refused(&db, &[&own_actions[..count], &between, &reuse].concat()).await;
            assert!(refusal.contains("has children"), "{refusal}");
        }
    }
    db.push((0, 9), &[&own_actions[..], &reuse].concat()).await.unwrap();
    assert_eq!([db.all("orders").await, db.all("lines").await], ["2|1", "1|Null"]);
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
    assert!(refused(&db, &changes).await.contains("has children"));
}

#[tokio::test]
async fn a_cascade_leaves_no_wrong_count() {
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
    assert!(refused(&db, &changes).await.contains("has children"));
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
