//! No push undoes a restore or a reset.

use super::*;

/// Each has pushed a change, and hasn't pulled since.
async fn pushers(api: &Api) -> Vec<Replica> {
    let mut replicas = Replica::of_kinds(api, "shop", &["turso"]).await;
    for replica in &mut replicas {
        replica.does(&["UPDATE prices SET n = n - 1", "push"]).await;
    }
    assert_eq!(api.database("shop").rows(ALL).await, json!([[1, 98]]));
    replicas
}

#[tokio::test]
async fn a_push_undoes_no_restore_even_if_the_primary_goes_before_it_has_written_the_marks() {
    let (mut cluster, api, shop) = open_shop().await;
    let before = shop.run(PRICES).await;
    let size_bytes = api.show("shop").await["size_bytes"].clone();
    for limit in [Value::Null, size_bytes] {
        let mut replicas = pushers(&api).await;
        // That leaves no room for the marks' table.
        api.call("PATCH", "databases/shop", json!({"size_limit_bytes": limit})).await.unwrap();
        api.post("databases/shop/restore", json!({"position": before})).await;
        if !limit.is_null() {
            shop.script("SELECT * FROM turso_sync_last_change_id").await.unwrap_err();
            replicas[0].fails("push", "SQLITE_FULL").await;
            cluster.restart(&api.compute_of("shop").await).await;
            api.wait_until_healthy().await;
            api.suspend("shop").await;
            api.call("PATCH", "databases/shop", json!({"size_limit_bytes": null})).await.unwrap();
            replicas[0].does(&["pull"]).await;
        }
        for replica in &mut replicas {
            replica.does(&["sync"]).await;
            replica.catches_up(ALL, &json!([[1, 100]])).await;
        }
    }
}

async fn add_marks(shop: &Database, count: u32) {
    shop.run(CREATE_MARKS).await;
    shop.run(&format!(
        "INSERT INTO {MARKS_TABLE} SELECT 'copy-' || value, 0, 1 FROM generate_series(1, {count})"
    ))
    .await;
}

async fn limit_size(api: &Api, bytes: Value) {
    api.call("PATCH", "databases/shop", json!({"size_limit_bytes": bytes})).await.unwrap();
}

/// Gives the restore's position. A size limit keeps it from writing its 9,000 marks.
async fn cut_a_restore_short(api: &Api, shop: &Database) -> Option<u64> {
    let before = shop.run(PRICES).await;
    let size_bytes = api.show("shop").await["size_bytes"].clone();
    add_marks(shop, 9000).await;
    limit_size(api, size_bytes).await;
    api.post("databases/shop/restore", json!({"position": before})).await["position"].as_u64()
}

async fn a_copy_finds_every_mark(api: &Api, shop: &Database) {
    Replica::of_python(api, "turso").await.does(&["pull"]).await;
    assert_eq!(
        shop.value(&format!("SELECT count(pull_gen) FROM {MARKS_TABLE}")).await,
        9000,
        "a mark is lost"
    );
}

#[tokio::test]
async fn a_restore_that_is_cut_short_carries_any_number_of_marks() {
    let (_cluster, api, shop) = open_shop().await;
    cut_a_restore_short(&api, &shop).await;
    limit_size(&api, Value::Null).await;
    a_copy_finds_every_mark(&api, &shop).await;
}

#[tokio::test]
async fn a_restore_carries_marks_that_no_query_can_read() {
    let (_cluster, api, shop) = open_shop().await;
    let before = shop.run(PRICES).await;
    add_marks(&shop, 9000).await;
    shop.run(&format!("ALTER TABLE {MARKS_TABLE} RENAME change_id TO other")).await;
    api.post("databases/shop/restore", json!({"position": before})).await;
    a_copy_finds_every_mark(&api, &shop).await;
}

/// Showing an awake database would have them written, as a pull does. Plain SQL doesn't.
#[tokio::test]
async fn the_next_primary_writes_them_before_any_copy_comes() {
    let (_cluster, api, shop) = open_shop().await;
    cut_a_restore_short(&api, &shop).await;
    api.suspend("shop").await;
    limit_size(&api, Value::Null).await;
    eventually("the marks", async || shop.script(&format!("SELECT * FROM {MARKS_TABLE}")).await.is_ok())
        .await;
    assert_eq!(shop.value(&format!("SELECT count(pull_gen) FROM {MARKS_TABLE}")).await, 9000);
}

#[tokio::test]
async fn no_copy_without_a_mark_pushes_if_a_size_limit_has_kept_them_out_for_the_whole_history_window() {
    let (_cluster, api, shop) = open_shop().await;
    let mut early = Replica::of_python(&api, "turso").await;
    early.does(&["CREATE TABLE early (n)", "push"]).await;
    shop.run(&format!("INSERT INTO {MARKS_TABLE} VALUES ('app/phone', 0, 1)")).await;
    expire(&api, &shop, cut_a_restore_short(&api, &shop).await).await;
    limit_size(&api, Value::Null).await;
    // The restore has brought its mark back, and its later one may be among those lost.
    early.does(&["INSERT INTO notes VALUES (2, 'early')"]).await;
    early.fails("push", "pull_gen").await;
    let generation = format!("SELECT pull_gen FROM {MARKS_TABLE} WHERE client_id = 'app/phone'");
    assert_eq!(shop.value(&generation).await, i64::MAX, "a copy with a slash in its name isn't barred");
    let mut replica = Replica::of_python(&api, "turso").await;
    replica.does(&["INSERT INTO notes VALUES (1, 'mine')"]).await;
    replica.fails("push", "could not keep every copy's mark").await;
    shop.run(&format!("DELETE FROM {MARKS_TABLE} WHERE client_id = '{UNMARKED}'")).await;
    replica.does(&["push"]).await;
    assert_eq!(shop.value(COUNT).await, 1);
}

#[tokio::test]
async fn a_push_undoes_no_reset() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("parent").await.run(PRICES).await;
    api.post("databases", json!({"name": "shop", "from": {"database": "parent"}})).await;
    let mut replicas = Vec::new();
    for _ in 0..2 {
        replicas.extend(pushers(&api).await);
        api.post("databases/shop/reset", Value::Null).await;
        for replica in &mut replicas {
            replica.fails("push", "pull_gen").await;
            replica.fails("pull", "START_AFRESH").await;
        }
        assert_eq!(api.database("shop").rows(ALL).await, json!([[1, 100]]));
        assert_eq!(api.get("databases/shop/diff").await["changes"], json!([]));
    }
}

#[tokio::test]
async fn a_reset_bars_any_number_of_copies() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("parent").await.run(PRICES).await;
    api.post("databases", json!({"name": "shop", "from": {"database": "parent"}})).await;
    let (shop, mut replicas) = (api.database("shop"), pushers(&api).await);
    add_marks(&shop, 4097).await;
    let old = api.show("shop").await["id"].clone();
    limit_size(&api, json!(65_536)).await;
    let refusal = api.call("POST", "databases/shop/reset", Value::Null).await.unwrap_err();
    assert_eq!(api.show("shop").await["id"], old, "{refusal:?}");
    limit_size(&api, json!(1 << 20)).await;
    api.post("databases/shop/reset", Value::Null).await;
    api.call("DELETE", &format!("deleted/{}", old.as_str().unwrap()), Value::Null).await.unwrap();
    for replica in &mut replicas {
        replica.fails("push", "pull_gen").await;
    }
    assert_eq!(shop.rows(ALL).await, json!([[1, 100]]));
    pushers(&api).await;
}

#[tokio::test]
async fn no_copy_without_a_mark_pushes_if_an_outage_has_cut_a_reset_short() {
    let mut cluster = start(&["--node-option", "gateway=--hold-ms=5000"]).await;
    let api = cluster.api();
    api.create("parent").await.run(PRICES).await;
    api.post("databases", json!({"name": "shop", "from": {"database": "parent"}})).await;
    let (shop, mut replicas) = (api.database("shop"), pushers(&api).await);
    add_marks(&shop, 4097).await;
    let old = api.show("shop").await["id"].clone();
    for name in ["parent", "shop"] {
        api.evict(name).await;
    }
    for node in cluster.names("compute") {
        cluster.kill(&node).await;
    }
    api.call("POST", "databases/shop/reset", Value::Null).await.unwrap_err();
    for node in cluster.names("compute") {
        cluster.restart(&node).await;
    }
    api.wait_until_healthy().await;
    api.call("DELETE", &format!("deleted/{}", old.as_str().unwrap()), Value::Null).await.unwrap();
    for replica in &mut replicas {
        replica.fails("push", "could not keep every copy's mark").await;
    }
    assert_eq!(shop.rows(ALL).await, json!([[1, 100]]));
}

async fn lose_the_head(cluster: &Cluster, api: &Api) {
    api.evict("shop").await;
    let key = api.show("shop").await["head"]["object"]["key"].clone();
    cluster.store().bucket().delete(&key.as_str().unwrap().into()).await.unwrap();
}

async fn no_copy_pushes_and_no_table_shows_until_one_tries(api: &Api, replicas: &mut [Replica]) {
    let shop = api.database("shop");
    assert_eq!(shop.rows(ALL).await, json!([[1, 100]]));
    api.show("shop").await;
    shop.script(&format!("SELECT * FROM {MARKS_TABLE}")).await.unwrap_err();
    for replica in replicas {
        replica.fails("push", "could not keep every copy's mark").await;
    }
    assert_eq!(shop.rows(ALL).await, json!([[1, 100]]));
}

#[tokio::test]
async fn a_push_undoes_no_reset_of_a_damaged_branch() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("parent").await.run(PRICES).await;
    api.post("databases", json!({"name": "shop", "from": {"database": "parent"}})).await;
    let mut replicas = pushers(&api).await;
    lose_the_head(&cluster, &api).await;
    api.post("databases/shop/reset", Value::Null).await;
    no_copy_pushes_and_no_table_shows_until_one_tries(&api, &mut replicas).await;
}

#[tokio::test]
async fn a_push_undoes_no_restore_from_a_damaged_schema() {
    let (cluster, api, shop) = open_shop().await;
    let before = shop.run(PRICES).await;
    api.evict("shop").await;
    let mut replicas = pushers(&api).await;
    // A schema that outgrows the head has pages in a pack of its own.
    let noise = shop.value("SELECT hex(randomblob(125000))").await;
    let view = |n| format!("CREATE VIEW wide_{n} AS SELECT '{}';", noise.as_str().unwrap());
    let bucket = cluster.store().bucket();
    api.evict("shop").await;
    let earlier = crate::catalog::keys(&bucket, "db").await;
    shop.run(&format!("BEGIN; {} COMMIT", String::from_iter((0..40).map(view)))).await;
    api.evict("shop").await;
    let head = api.show("shop").await["head"]["object"]["key"].clone();
    for key in crate::catalog::keys(&bucket, "db").await {
        if !earlier.contains(&key) && head != key.as_ref() {
            bucket.delete(&key).await.unwrap();
        }
    }
    assert_eq!(shop.script(ALL).await.unwrap_err().code, "DAMAGED");
    api.post("databases/shop/restore", json!({"position": before})).await;
    no_copy_pushes_and_no_table_shows_until_one_tries(&api, &mut replicas).await;
}
