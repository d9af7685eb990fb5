//! Embedded replicas that can't go on from their count of frames.

use super::*;

/// Returns once the stop that the replicas have now, and the next, have left the history.
async fn outlive_the_window(api: &Api, shop: &Database, follower: &mut Replica) {
    let passed = shop.run(&add_notes(1, 20)).await;
    follower.does(&["sync"]).await;
    api.call("PATCH", "databases/shop", json!({"history_ms": 0})).await.unwrap();
    eventually("the history expires", async || {
        shop.run(&add_notes(1, 20)).await;
        follower.does(&["sync"]).await;
        api.evict("shop").await;
        api.show("shop").await["oldest_position"].as_u64() > Some(passed)
    })
    .await;
}

/// Gives a replica with the files that `replica` would leave if it were killed in its next pull, before it saved its count.
async fn killed_in_a_pull(mut replica: Replica, revived: Replica) -> Replica {
    let (from, to) = (replica.folder.path().to_owned(), revived.folder.path());
    let keep = |name: &str| _ = std::fs::copy(from.join(name), to.join(name)).unwrap();
    keep("local.db-info");
    replica.does(&["sync"]).await;
    ["local.db", "local.db-wal"].into_iter().for_each(keep);
    revived
}

async fn replicas<const N: usize>(api: &Api, kind: &str) -> [Replica; N] {
    join_all((0..N).map(|_| Replica::of_python(api, kind))).await.try_into().ok().unwrap()
}

#[tokio::test]
async fn an_older_client_with_a_nearly_full_wal_returns_after_the_window() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(&add_notes(300, 3000)).await;
    let [mut late, mut follower] = replicas(&api, "experimental").await;
    late.does(&["sync"]).await;
    while late.folder.path().join("local.db-wal").metadata().unwrap().len() < 3700 * 4120 {
        shop.run("UPDATE notes SET text = hex(randomblob(1500)) WHERE id <= 40").await;
        late.does(&["sync"]).await;
    }
    outlive_the_window(&api, &shop, &mut follower).await;
    all_catch_up(&mut [late, follower], &api, NOTES).await;
}

async fn return_after_the_window(ballast: &str) {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(ballast).await;
    let [mut replica, revived, mut follower] = replicas(&api, "libsql").await;
    replica.does(&["sync"]).await;
    shop.run(&add_notes(1, 20)).await;
    let revived = killed_in_a_pull(replica, revived).await;
    outlive_the_window(&api, &shop, &mut follower).await;
    all_catch_up(&mut [revived, follower], &api, NOTES).await;
}

#[tokio::test]
async fn a_replica_that_died_before_it_saved_its_count_returns_after_the_window() {
    return_after_the_window(&add_notes(20, 3000)).await;
}

#[tokio::test]
#[should_panic(expected = "WAL frame insert conflict")]
async fn so_does_one_of_a_large_database() {
    return_after_the_window(LARGER_THAN_THE_OLD_WAL).await;
}

#[tokio::test]
async fn another_replicas_late_return_hides_no_local_write() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(&add_notes(20, 3000)).await;
    let [mut late, mut follower] = replicas(&api, "libsql").await;
    late.does(&["sync"]).await;
    outlive_the_window(&api, &shop, &mut follower).await;
    follower.does(&[LOCAL_SCRIPT]).await;
    late.does(&["sync"]).await;
    follower.fails("sync", "WAL frame insert conflict").await;
}

/// It appends the same frames again, until its WAL is full.
#[tokio::test]
#[should_panic(expected = "the file has half of a commit")]
async fn an_older_client_that_is_killed_in_a_pull_keeps_a_whole_file() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run("CREATE TABLE a AS SELECT 10 AS n; CREATE TABLE b AS SELECT 10 AS n, '' AS pad").await;
    let [mut replica, revived, mut follower] = replicas(&api, "experimental").await;
    replica.does(&["sync"]).await;
    for sql in [
        "UPDATE a SET n = 11",
        "BEGIN; UPDATE a SET n = 12; UPDATE b SET n = 12, pad = zeroblob(9000000); COMMIT",
    ] {
        shop.run(sql).await;
        follower.does(&["sync"]).await;
    }
    let mut revived = killed_in_a_pull(replica, revived).await;
    revived.ask("sync").await;
    let rows = revived.ask("SELECT a.n, b.n FROM a, b").await;
    assert_eq!(rows, json!([[12, 12]]), "the file has half of a commit");
}
