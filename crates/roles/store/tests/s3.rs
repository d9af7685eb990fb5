//! The store as the `object_store` crate sees it.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use serde_json::{Value, json};
use tidewell_store::{Faults, Keys, Store};
use tokio::net::TcpListener;

struct Fixture {
    url: String,
    s3: AmazonS3,
    dir: tempfile::TempDir,
}

fn client(url: &str, secret_key: &str) -> AmazonS3 {
    AmazonS3Builder::new()
        .with_endpoint(url)
        .with_allow_http(true)
        .with_bucket_name("bucket")
        .with_access_key_id("id")
        .with_secret_access_key(secret_key)
        .with_retry(RetryConfig { max_retries: 0, ..Default::default() })
        .build()
        .unwrap()
}

impl Fixture {
    async fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let keys = Keys { access_key: "id".into(), secret_key: "secret".into() };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(Store::open(dir.path(), keys, Faults::default(), None).unwrap().serve(listener));
        Self { s3: client(&url, "secret"), url, dir }
    }

    async fn set_faults(&self, faults: Value) -> reqwest::Response {
        reqwest::Client::new().put(format!("{}/_faults", self.url)).json(&faults).send().await.unwrap()
    }

    async fn stats(&self) -> Value {
        reqwest::get(format!("{}/_stats", self.url)).await.unwrap().json().await.unwrap()
    }

    async fn put(&self, key: &str, bytes: &Bytes) -> Result<(), Error> {
        self.s3.put(&key.into(), bytes.clone().into()).await.map(drop)
    }

    async fn get(&self, key: &str) -> Result<Bytes, Error> {
        self.s3.get(&key.into()).await?.bytes().await
    }
}

fn noise(length: usize) -> Bytes {
    rand::random_iter().take(length).collect::<Vec<u8>>().into()
}

#[tokio::test]
async fn objects_of_every_size_read_back_whole_and_by_range() {
    let store = Fixture::start().await;
    for size in [0, 100, 32 << 10, (32 << 10) + 1, 3_000_001] {
        let (key, bytes) = (format!("a b/ü&<{size}>+"), noise(size));
        store.put(&key, &bytes).await.unwrap();
        assert_eq!(store.get(&key).await.unwrap(), bytes);
        let path = Path::from(key);
        assert_eq!(store.s3.head(&path).await.unwrap().size, size as u64);
        assert!(store.s3.get_range(&path, size as u64..size as u64 + 1).await.is_err());
        if size > 0 {
            assert_eq!(store.s3.get_range(&path, 7..size as u64 + 9).await.unwrap(), bytes[7..]);
            let suffix = GetOptions { range: Some(GetRange::Suffix(9)), ..Default::default() };
            let tail = store.s3.get_opts(&path, suffix).await.unwrap().bytes().await.unwrap();
            assert_eq!(tail, bytes[size - 9..]);
        }
    }
    assert!(matches!(store.get("absent").await, Err(Error::NotFound { .. })));
    let listed: Vec<_> = store.s3.list(Some(&"a b".into())).try_collect().await.unwrap();
    assert_eq!(listed.len(), 5);
    for object in listed {
        store.s3.delete(&object.location).await.unwrap();
    }
    assert_eq!(store.stats().await["objects"], 0);
}

#[tokio::test]
async fn copies_share_bytes_and_outlive_their_source() {
    let store = Fixture::start().await;
    let bytes = noise(100_000);
    store.put("source", &bytes).await.unwrap();
    let keys: Vec<Path> = (0..2500).map(|n| format!("copies/{}/{n:04}", n % 3).into()).collect();
    let source = Path::from("source");
    let copies = stream::iter(&keys).map(|key| store.s3.copy(&source, key)).buffer_unordered(64);
    copies.try_collect::<()>().await.unwrap();
    store.s3.delete(&source).await.unwrap();
    assert_eq!(store.get("copies/1/2497").await.unwrap(), bytes);
    let stats = store.stats().await;
    assert_eq!(
        [&stats["objects"], &stats["stored_bytes"], &stats["disk_bytes"]],
        [2500, 250_000_000, 100_000]
    );

    let listed: Vec<_> = store.s3.list(None).map_ok(|object| object.location).try_collect().await.unwrap();
    assert!(listed.is_sorted() && listed.len() == keys.len());
    let folders = store.s3.list_with_delimiter(Some(&"copies".into())).await.unwrap();
    assert_eq!(folders.common_prefixes, ["copies/0", "copies/1", "copies/2"].map(Path::from));

    store.s3.delete_stream(stream::iter(keys).map(Ok).boxed()).try_collect::<Vec<_>>().await.unwrap();
    // Files go after the answer, and before the next change.
    store.put("next", &Bytes::new()).await.unwrap();
    assert_eq!(store.stats().await["disk_bytes"], 0);
    assert_eq!(std::fs::read_dir(store.dir.path().join("blobs")).unwrap().count(), 0);
}

#[tokio::test]
async fn a_conditional_put_creates_only_once() {
    let store = Fixture::start().await;
    let marker = Path::from("marker");
    let create = |bytes: &'static str| store.s3.put_opts(&marker, bytes.into(), PutMode::Create.into());
    create("first").await.unwrap();
    assert!(matches!(create("second").await, Err(Error::AlreadyExists { .. })));
    assert_eq!(store.get("marker").await.unwrap(), "first");
}

#[tokio::test]
async fn wrong_credentials_are_refused() {
    let store = Fixture::start().await;
    store.put("key", &noise(10)).await.unwrap();
    let refused = client(&store.url, "guess").get(&"key".into()).await;
    assert!(matches!(refused, Err(Error::PermissionDenied { .. })));
    assert_eq!(reqwest::get(format!("{}/bucket/key", store.url)).await.unwrap().status(), 403);
}

#[tokio::test]
async fn only_puts_failed_by_the_general_error_rate_may_land() {
    let store = Fixture::start().await;
    for (faults, landed) in
        [(json!({"put_error_rate": 1}), 0..=0), (json!({"put_error_rate": 0, "error_rate": 1}), 1..=59)]
    {
        store.set_faults(faults).await;
        for n in 0..60 {
            store.put(&format!("key-{n}"), &noise(50_000)).await.unwrap_err();
        }
        assert!(landed.contains(&store.stats().await["objects"].as_u64().unwrap()));
    }
    for bad in [json!({"error_rate": 2}), json!({"latency_ms": [9, 1]}), json!({"eror_rate": 0})] {
        assert_eq!(store.set_faults(bad).await.status(), 400);
    }
}

#[tokio::test]
async fn caps_slow_requests_until_they_are_lifted() {
    let store = Fixture::start().await;
    let bytes = noise(1_000_000);
    store.set_faults(json!({"latency_ms": [100, 100], "request_bytes_per_s": 5e6})).await;
    let started = Instant::now();
    store.put("key", &bytes).await.unwrap();
    store.get("key").await.unwrap();
    assert!(started.elapsed() > Duration::from_millis(590));

    store.set_faults(json!({"get_bytes_per_s": 1})).await;
    tokio::time::timeout(Duration::from_millis(300), store.get("key")).await.unwrap_err();
    let lift = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        store.set_faults(json!({"get_bytes_per_s": null})).await
    };
    assert_eq!(tokio::join!(store.get("key"), lift).0.unwrap(), bytes);
    // The request that was abandoned sent nothing.
    let sent = store.stats().await["bytes_out"].as_u64().unwrap();
    assert!((1_500_000..=2_000_000).contains(&sent), "{sent}");
}

#[tokio::test]
async fn parts_join_in_order_if_every_real_store_would_take_them() {
    const PART: usize = 5 << 20;
    let store = Fixture::start().await;
    let join = async |sizes: &[usize]| {
        let parts: Vec<_> = sizes.iter().map(|&size| noise(size)).collect();
        let mut upload = store.s3.put_multipart(&"joined".into()).await.unwrap();
        futures::future::try_join_all(parts.iter().map(|part| upload.put_part(part.clone().into()))).await?;
        upload.complete().await?;
        assert!(store.get("joined").await.unwrap() == parts.concat());
        Ok::<_, Error>(())
    };
    for sizes in [&[][..], &[10], &[100_000], &[PART, PART], &[PART, PART, 7]] {
        join(sizes).await.unwrap();
    }
    for sizes in [&[PART - 1, 7][..], &[PART, PART + 1, 7], &[PART, PART + 1]] {
        join(sizes).await.unwrap_err();
    }
    store.put(&format!("a/{}", "b".repeat(256)), &noise(1)).await.unwrap_err();
}

#[tokio::test]
async fn requests_beyond_the_rate_are_told_to_slow_down() {
    let store = Fixture::start().await;
    store.set_faults(json!({"profile": "s3", "reads_per_s": 0})).await;
    store.put("key", &noise(10)).await.unwrap();
    assert!(store.get("key").await.unwrap_err().to_string().contains("SlowDown"));
    let faults = store.set_faults(json!({"latency_ms": [0, 0], "reads_per_s": null})).await;
    assert_eq!(faults.json::<Value>().await.unwrap()["profile"], "flat");
    store.get("key").await.unwrap();
    let stats = store.stats().await;
    assert_eq!([&stats["connections"], &stats["slow_down"]], [1, 1]);
}
