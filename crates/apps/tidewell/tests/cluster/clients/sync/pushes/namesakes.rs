//! No push reaches another database that has come to have its own one's name.

use super::*;

const PEM: &str = "-----BEGIN PUBLIC KEY-----
MCowBQYDK2VwAyEAPZWGoHaEFfSqxZ8zeb9I/CWkt+HvciVlT2UuE6a6ZRU=
-----END PUBLIC KEY-----";
/// For red's `shop`, until the year 2286.
const SELF_SIGNED: &str = "eyJhbGciOiJFZERTQSJ9.\
    eyJ0ZWFtIjoicmVkIiwiZGF0YWJhc2UiOiJzaG9wIiwiYSI6InJ3IiwiZXhwIjoxMDAwMDAwMDAwMH0.\
    Y1qVNuIzLvpVjHJJa0XqhRSawYGgc2b_Y1v1wcr04TThVOpI15tjkWd9zE0bd5_lHxP3IXuMbPikH1JZHvEeDA";

async fn open_shop() -> (Cluster, Api, Database) {
    let (cluster, api, shop) = open_teams_shop().await;
    api.post("keys", json!({"name": "login", "public_key": PEM})).await;
    (cluster, api, shop)
}

/// A copy that has pushed a note, and whose token opens any database of the name.
async fn self_signed_copy(api: &Api) -> Replica {
    let mut replica = copy_with(api, SELF_SIGNED).await;
    replica.does(&["INSERT INTO notes VALUES (1, 'mine')", "push"]).await;
    replica
}

#[tokio::test]
async fn a_push_reaches_no_database_that_has_taken_a_renamed_ones_name() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = self_signed_copy(&api).await;
    api.post("databases/shop/rename", json!({"name": "old"})).await;
    api.create("next").await.run(SCHEMA).await;
    api.post("databases/next/rename", json!({"name": "shop"})).await;
    Replica::of_python(&api, "turso").await.does(&["INSERT INTO notes VALUES (2, 'new')", "push"]).await;
    replica.fails("push", "START_AFRESH").await;
    api.call("DELETE", "databases/old", Value::Null).await.unwrap();
    replica.fails("push", "START_AFRESH").await;
    assert_eq!(shop.value(COUNT).await, 1);
}

#[tokio::test]
async fn a_push_reaches_no_database_that_was_made_from_its_own() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = self_signed_copy(&api).await;
    api.post("databases", json!({"name": "earlier", "from": {"database": "shop"}})).await;
    replica.does(&["DELETE FROM notes WHERE id = 1", "push"]).await;
    api.call("DELETE", "databases/shop", Value::Null).await.unwrap();
    api.post("databases/earlier/rename", json!({"name": "shop"})).await;
    replica.fails("push", "another database").await;
    assert_eq!(shop.value(COUNT).await, 1);
}

#[tokio::test]
async fn nor_one_that_was_made_after_a_restore_to_before_the_copys_first_push() {
    let (_cluster, api, shop) = open_shop().await;
    let before = shop.run(PRICES).await;
    let mut replica = self_signed_copy(&api).await;
    api.post("databases/shop/restore", json!({"position": before})).await;
    api.post("databases", json!({"name": "earlier", "from": {"database": "shop"}})).await;
    replica.does(&["INSERT INTO notes VALUES (2, 'bad')", "push"]).await;
    assert_eq!(shop.value(COUNT).await, 1);
    api.call("DELETE", "databases/shop", Value::Null).await.unwrap();
    api.post("databases/earlier/rename", json!({"name": "shop"})).await;
    replica.fails("push", "another database").await;
    assert_eq!(shop.value(COUNT).await, 0);
}

/// Release 0.2.0 wrote marks with no receipt, as Turso does.
#[tokio::test]
#[should_panic(expected = "the old database's write is back")]
async fn nor_one_whose_mark_has_no_receipt() {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = self_signed_copy(&api).await;
    shop.run(&format!("DELETE FROM {MARKS_TABLE} WHERE pull_gen IS NULL")).await;
    api.post("databases", json!({"name": "earlier", "from": {"database": "shop"}})).await;
    replica.does(&["INSERT INTO notes VALUES (2, 'bad')", "push"]).await;
    api.call("DELETE", "databases/shop", Value::Null).await.unwrap();
    api.post("databases/earlier/rename", json!({"name": "shop"})).await;
    replica.ask("push").await;
    assert_eq!(shop.value(COUNT).await, 1, "the old database's write is back");
}

/// Only the catalog and the store can tell it from the earlier database's copy.
#[tokio::test]
#[should_panic(expected = "503")]
async fn a_first_push_needs_no_catalog_even_if_a_namesake_has_been_pushed_to() {
    let (cluster, api, _) = open_shop().await;
    self_signed_copy(&api).await;
    api.call("DELETE", "databases/shop", Value::Null).await.unwrap();
    api.create("shop").await.run(SCHEMA).await;
    let mut replica = Replica::of_python(&api, "turso").await;
    replica.does(&["INSERT INTO notes VALUES (1, 'new')"]).await;
    for node in cluster.names("catalog") {
        cluster.kill(&node).await;
    }
    replica.does(&["push"]).await;
}

#[tokio::test]
async fn a_first_push_needs_no_catalog_unless_a_namesake_has_been_pushed_to() {
    let (cluster, api, shop) = open_shop().await;
    api.call("DELETE", "databases/shop", Value::Null).await.unwrap();
    api.create("shop").await.run(SCHEMA).await;
    let mut replicas = Replica::of_kinds(&api, "shop", &["turso"]).await;
    for (id, replica) in (1..).zip(&mut replicas) {
        replica.does(&[&format!("INSERT INTO notes VALUES ({id}, 'mine')")]).await;
    }
    for node in cluster.names("catalog") {
        cluster.kill(&node).await;
    }
    for replica in &mut replicas {
        replica.does(&["push"]).await;
    }
    assert_eq!(shop.value(COUNT).await, 2);
}

/// The new database has no mark to stop the copy.
async fn push_after_deleting(path: &str) {
    let (_cluster, api, shop) = open_shop().await;
    let mut replica = self_signed_copy(&api).await;
    api.call("DELETE", path, Value::Null).await.unwrap();
    api.create("shop").await.run(SCHEMA).await;
    replica.ask("push").await;
    assert_eq!(shop.value(COUNT).await, 0, "the old database's write is back");
    replica.fails("push", "START_AFRESH").await;
    Replica::of_python(&api, "turso").await.does(&["INSERT INTO notes VALUES (2, 'new')", "push"]).await;
}

#[tokio::test]
async fn a_push_reaches_no_later_database_of_the_name() {
    push_after_deleting("databases/shop").await;
}

/// Nothing is left to tell it from a new copy's first push.
#[tokio::test]
#[should_panic(expected = "the old database's write is back")]
async fn a_push_reaches_no_later_database_of_an_erased_ones_name() {
    push_after_deleting("databases/shop?erase=true").await;
}
