//! Several stand-in stores behind one client.

use futures::TryStreamExt;
use tidewell_node::{Credentials, StoreArgs};
use tidewell_store::{Faults, Keys, Mirror, Store};
use tidewell_store_client::{Error, Urgency};
use tokio::net::TcpListener;

#[tokio::test]
async fn copies_reach_every_store_and_each_fetches_the_source_once() {
    let (credentials, dir) = (Credentials::generate(), tempfile::tempdir().unwrap());
    let mut listeners = Vec::new();
    for _ in 0..3 {
        listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
    }
    let urls: Vec<_> = listeners.iter().map(|l| format!("http://{}", l.local_addr().unwrap())).collect();
    let args = StoreArgs {
        store_url: urls.clone(),
        store_bucket: Some("b".into()),
        store_region: "r".into(),
        ..StoreArgs::default()
    };
    let s3 = args.connect(&credentials.store.clone().into()).unwrap();
    for (n, listener) in listeners.into_iter().enumerate() {
        let keys = Keys {
            access_key: credentials.store.store_access_key.clone(),
            secret_key: credentials.store.store_secret_key.clone(),
        };
        let mirror = Some(Mirror::new(s3.clone()));
        tokio::spawn(
            Store::open(&dir.path().join(n.to_string()), keys, Faults::default(), mirror)
                .unwrap()
                .serve(listener),
        );
    }

    let folder = |n: u128| format!("db/{n:032x}/");
    let key = |n| format!("{}layer", folder(n));
    s3.put(&key(0), vec![vec![7; 100_000].into()]).await.unwrap();
    futures::future::try_join_all((1..30).map(async |n| s3.copy(&key(0), &key(n)).await)).await.unwrap();
    let mut gets = 0;
    for url in &urls {
        let stats: serde_json::Value =
            reqwest::get(format!("{url}/_stats")).await.unwrap().json().await.unwrap();
        assert!(stats["copy"].as_u64().unwrap() > 0);
        gets += stats["get"].as_u64().unwrap();
    }
    assert_eq!(gets, 4, "two stores each ask for the size, and then for one piece");

    let all: Vec<_> = s3.listing("db/", None).try_collect().await.unwrap();
    let resumed: Vec<_> = s3.listing("db/", Some(all[14].clone())).try_collect().await.unwrap();
    assert_eq!((all.len(), &all[15..]), (30, &resumed[..]));
    assert_eq!(s3.listing("db/00", None).try_collect::<Vec<_>>().await.unwrap(), all);

    for n in 0..30 {
        assert_eq!(s3.get(&key(n), Urgency::Background).await.unwrap(), vec![7; 100_000]);
        let listed = async || s3.list(&folder(n)).await.unwrap().len();
        assert_eq!(listed().await, 1);
        s3.delete(&[key(n)]).await.unwrap();
        assert_eq!(listed().await, 0);
    }
    assert!(matches!(s3.copy(&key(99), &key(1)).await, Err(Error::Missing)));
}
