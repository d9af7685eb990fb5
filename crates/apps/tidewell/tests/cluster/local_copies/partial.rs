//! A partial copy waits for ever for a page that it is refused.

use super::*;

#[tokio::test]
async fn a_first_answer_has_the_statistics() {
    let shop = Shop::open().await;
    shop.add(777, "'equal'").await;
    shop.database.run("CREATE INDEX by_text ON notes (text); ANALYZE").await;
    let copy = shop.partial_copy().await;
    assert!(holds(&copy, "777 777") && !holds(&copy, "equal"));
}

#[tokio::test]
async fn a_partial_copy_gets_every_page_once_before_its_first_position_expires() {
    let shop = Shop::open().await;
    shop.add(20, "hex(randomblob(1500))").await;
    let mut copies = [shop.partial_copy().await];
    shop.commit(1).await;
    copies[0].pull(&shop.client, "shop").await.unwrap();
    assert!(copies[0].pages_received < 5);
    shop.configure(json!({"history_ms": 0})).await;
    shop.catch_up(&mut copies).await;
    assert_eq!(shop.catch_up(&mut copies).await, 0);
}

#[tokio::test]
async fn a_fetch_outlasts_an_outage_that_fails_a_pull() {
    let shop = Shop::with(&["--node-option", "gateway=--hold-ms=5000"]).await;
    let mut fetch = fetch_of(&shop.partial_copy().await, 2);
    shop.api.evict("shop").await;
    let store = shop.cluster.store();
    store.set_faults(json!({"error_rate": 1})).await;
    let outage = async {
        let [_, copy] = LocalCopy::both();
        for _ in 0..2 {
            assert_eq!(refusal(&copy, &shop.client).await, "UNAVAILABLE");
        }
        store.set_faults(json!({"error_rate": 0})).await;
    };
    tokio::join!(fetch.pull(&shop.client, "shop"), outage).0.unwrap();
}
