//! A page leaves only under a token that is good now, and that could have read those bytes.

use super::*;

#[tokio::test]
async fn a_copy_lacks_the_samples_of_deleted_rows() {
    let shop = Shop::open().await;
    shop.database.run("CREATE INDEX by_text ON notes (text)").await;
    for times in [1, 3000] {
        shop.add(8, &format!("i || {}", repeated("secret", times))).await;
    }
    shop.database.run("ANALYZE; DELETE FROM notes WHERE id > 0").await;
    let mut copies = shop.copies().await;
    assert!(!holds(&copies[0], "secret"));
    shop.database.run("DELETE FROM sqlite_stat4").await;
    shop.add(20, &repeated("secret", 3000)).await;
    shop.catch_up(&mut copies).await;
}

#[tokio::test]
async fn a_new_token_gets_only_the_unchanged_pages_of_an_old_revision() {
    let shop = Shop::open().await;
    shop.add(1, "'secret'").await;
    shop.database.run("CREATE TABLE kept AS SELECT 'public'").await;
    let copy = shop.partial_copy().await;
    shop.database.run("DELETE FROM notes").await;
    shop.commit(5).await;
    let reader = shop.reader().await;
    assert_eq!(refusal(&fetch_of(&copy, 2), &reader).await, "START_AFRESH");
    for (page, client, text) in [(3, &reader, "public"), (2, &shop.client, "secret")] {
        let mut fetch = fetch_of(&copy, page);
        fetch.pull(client, "shop").await.unwrap();
        assert!(holds(&fetch, text));
    }
}

#[tokio::test]
async fn a_small_pull_that_has_waited_for_its_pages_is_checked_again() {
    let shop = Shop::open().await;
    let reader = shop.reader().await;
    shop.api.evict("shop").await;
    let (store, [_, copy]) = (shop.cluster.store(), LocalCopy::both());
    store.set_faults(json!({"get_bytes_per_s": 0})).await;
    let reads = store.total("get").await;
    let revoke = async {
        eventually("the pull's read", async || store.total("get").await > reads).await;
        shop.api.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
        store.set_faults(json!({"get_bytes_per_s": null})).await;
    };
    assert_eq!(tokio::join!(refusal(&copy, &reader), revoke).0, "AUTH_JWT_INVALID");
}

/// Blanking the index would break a copy's searches, and only a commit can merge it.
#[tokio::test]
#[should_panic(expected = "the copy has a deleted word")]
async fn a_copy_lacks_the_deleted_words_of_a_full_text_index() {
    let shop = Shop::open().await;
    shop.database
        .run("CREATE VIRTUAL TABLE f USING fts5(a); INSERT INTO f VALUES ('secret'); DELETE FROM f")
        .await;
    let [mut copy, _] = LocalCopy::both();
    copy.pull(&shop.reader().await, "shop").await.unwrap();
    assert!(!holds(&copy, "secret"), "the copy has a deleted word");
}
