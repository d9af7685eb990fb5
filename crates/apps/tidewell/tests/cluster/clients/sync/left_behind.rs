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

/// Gives a replica that is behind the window, and whose WAL has no room for every page, and one that has kept up.
async fn late_with_a_nearly_full_wal(api: &Api, shop: &Database, kind: &str) -> [Replica; 2] {
    shop.run(&add_notes(300, 3000)).await;
    let [mut late, mut follower] = replicas(api, kind).await;
    late.does(&["sync"]).await;
    while late.folder.path().join("local.db-wal").metadata().unwrap().len() < 3700 * 4120 {
        shop.run("UPDATE notes SET text = hex(randomblob(1500)) WHERE id <= 40").await;
        late.does(&["sync"]).await;
    }
    outlive_the_window(api, shop, &mut follower).await;
    [late, follower]
}

#[tokio::test]
async fn an_older_client_with_a_nearly_full_wal_returns_after_the_window() {
    let (_cluster, api, shop) = open_shop().await;
    all_catch_up(&mut late_with_a_nearly_full_wal(&api, &shop, "experimental").await, &api, NOTES).await;
}

/// Its requests are those of a replica with a write of its own.
#[tokio::test]
#[should_panic(expected = "WAL frame insert conflict")]
async fn a_replica_that_died_before_it_saved_its_count_returns_after_the_window() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(&add_notes(20, 3000)).await;
    let [mut replica, revived, mut follower] = replicas(&api, "libsql").await;
    replica.does(&["sync"]).await;
    shop.run(&add_notes(1, 20)).await;
    let revived = killed_in_a_pull(replica, revived).await;
    outlive_the_window(&api, &shop, &mut follower).await;
    all_catch_up(&mut [revived, follower], &api, NOTES).await;
}

#[tokio::test]
async fn a_late_return_hides_no_local_write() {
    let (_cluster, api, shop) = open_shop().await;
    shop.run(&add_notes(20, 3000)).await;
    let [mut late, mut follower] = replicas(&api, "libsql").await;
    late.does(&["sync", LOCAL_SCRIPT]).await;
    outlive_the_window(&api, &shop, &mut follower).await;
    follower.does(&[LOCAL_SCRIPT]).await;
    for mut replica in [late, follower] {
        replica.fails("sync", "WAL frame insert conflict").await;
    }
}

#[tokio::test]
async fn a_return_with_a_nearly_full_wal_hides_no_local_write_of_another_replica() {
    for commits in [0, 2] {
        let (_cluster, api, shop) = open_shop().await;
        let [mut late, mut follower] = late_with_a_nearly_full_wal(&api, &shop, "libsql").await;
        api.call("PATCH", "databases/shop", json!({"history_ms": 3_600_000})).await.unwrap();
        follower.does(&["sync", LOCAL_SCRIPT]).await;
        for _ in 0..commits {
            shop.run(&add_notes(1, 20)).await;
        }
        late.catches_up(NOTES, &shop.rows(NOTES).await).await;
        follower.fails("sync", "WAL frame insert conflict").await;
        follower.answers("SELECT text FROM notes WHERE id < 0", &json!([["mine"]])).await;
    }
}

/// Its requests are those of an older client, which must checkpoint first.
#[tokio::test]
#[should_panic(expected = "the local write is erased")]
async fn nor_does_it_hide_its_own() {
    let (_cluster, api, shop) = open_shop().await;
    let [mut late, _] = late_with_a_nearly_full_wal(&api, &shop, "libsql").await;
    late.does(&[LOCAL_SCRIPT]).await;
    assert!(late.ask("sync").await.is_string(), "the local write is erased");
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
