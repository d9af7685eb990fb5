//! Tidewell's own client on the stand-in.

use std::sync::Arc;

use bytes::Bytes;
use serde_json::Value;
use tidewell_store::{Faults, Keys, Store};
use tidewell_store_client::{Bucket, CheckError, Client, Urgency};
use tokio::net::TcpListener;

struct Fixture {
    client: Client,
    url: String,
    _dir: tempfile::TempDir,
}

impl Fixture {
    async fn start(faults: Faults) -> Self {
        let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let url = format!("http://{}", listener.local_addr().unwrap());
        let keys = Keys { access_key: "id".into(), secret_key: "secret".into() };
        let store: Arc<Store> = Store::open(dir.path(), keys, faults, None).unwrap();
        tokio::spawn(store.serve(listener));
        let urls = std::slice::from_ref(&url);
        let bucket = Bucket {
            urls,
            name: "b",
            region: "r",
            allows_plain_http: false,
            style: Default::default(),
            keys: tidewell_store_client::fixed_keys("id", "secret"),
        };
        Self { client: Client::connect(&bucket).unwrap(), url, _dir: dir }
    }

    async fn total(&self, name: &str) -> u64 {
        let stats: Value = reqwest::get(format!("{}/_stats", self.url)).await.unwrap().json().await.unwrap();
        stats[name].as_u64().unwrap()
    }
}

#[tokio::test]
async fn the_check_names_the_call_that_a_store_lacks() {
    let named = async |lacked: &str| {
        let store = Fixture::start(Faults { lacks: Some(lacked.into()), ..Faults::default() }).await;
        let outcome = store.client.check_calls("check/").await;
        assert!(
            matches!(outcome, Err(CheckError::Lacks { call, .. }) if call == lacked),
            "{lacked}: {outcome:?}"
        );
    };
    let whole = ["GetObject", "PutObject", "CopyObject", "ListObjectsV2", "DeleteObjects"];
    let parts = ["CreateMultipartUpload", "UploadPart", "CompleteMultipartUpload", "AbortMultipartUpload"];
    futures::future::join_all(whole.into_iter().chain(parts).map(named)).await;
}

#[tokio::test]
async fn the_check_passes_a_flaky_store_and_leaves_nothing_and_an_outage_is_no_lack() {
    let store = Fixture::start(Faults { error_rate: 0.1, ..Faults::default() }).await;
    for _ in 0..10 {
        store.client.check_calls("check/").await.unwrap();
    }
    assert_eq!(store.total("objects").await, 0);
    let store = Fixture::start(Faults { put_error_rate: 1.0, ..Faults::default() }).await;
    assert!(matches!(store.client.check_calls("check/").await, Err(CheckError::Failed { .. })));
}

#[tokio::test]
async fn the_check_passes_a_store_whose_listings_have_short_pages() {
    let store = Fixture::start(Faults { listed_keys_max: Some(1), ..Faults::default() }).await;
    store.client.check_calls("check/").await.unwrap();
}

#[tokio::test]
async fn odd_keys_and_long_listings_survive_errors() {
    let Fixture { client, _dir, .. } =
        &Fixture::start(Faults { error_rate: 0.05, ..Faults::default() }).await;
    let source = "a b/ü&<?>+%20=";
    client.put(source, vec!["one ".into(), Bytes::new(), "two".into()]).await.unwrap();
    let keys: Vec<_> = (0..2100).map(|n| format!("{source}s/{n:04}")).collect();
    for some in keys.chunks(50) {
        futures::future::try_join_all(some.iter().map(|key| client.copy(source, key))).await.unwrap();
    }
    assert!(client.list(&format!("{source}s/")).await.unwrap() == keys);
    assert_eq!(client.get(&keys[7], Urgency::Awaited).await.unwrap(), "one two");
    client.delete(&keys).await.unwrap();
    assert_eq!(client.list("a b/").await.unwrap(), [source]);
}

#[tokio::test]
async fn hedged_reads_of_large_ranges_keep_their_connections() {
    let store = Fixture::start(Faults { latency_ms: [5, 40], ..Faults::default() }).await;
    store.client.put("key", vec![vec![7; 1 << 20].into()]).await.unwrap();
    // Whether a read is hedged depends on how busy the machine is.
    let mut reads = 0;
    while store.total("get").await < reads + 15 {
        store.client.get_range("key", 9..600_000, Urgency::Awaited).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        reads += 1;
        assert!(reads < 1000, "reads are never hedged");
    }
    let connections = store.total("connections").await;
    assert!(connections <= 6, "15 hedges on {connections} connections");
}
