//! Once every database is deleted, nothing of any may stay in the store, on a page server's disk or in the totals.

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStore;
use object_store::aws::AmazonS3Builder;
use parking_lot::Mutex;
use serde_json::{Value, json};

use super::{LISTEN_PORT, Lab, STORE, STORE_ACCESS_KEY};
use crate::promise::Promise;
use crate::{PATIENCE, patiently, sleep_ms};

const EXAMPLES_MAX: usize = 20;

impl Lab {
    /// Deletes every database, and waits for what they leave to go.
    pub async fn require_no_leftovers(&self) {
        self.session.record.note("delete everything, and wait for the store to empty".into());
        if self.machines.skews_clocks() {
            // Work that fell due by a clock which was ahead would otherwise wait for minutes.
            self.start_clocks_ahead(super::SKEW_S_MAX);
            self.stop();
            self.heal().await;
        }
        let left = Mutex::new(String::from("no answer"));
        let gone = patiently(|| async {
            sleep_ms(500).await;
            let client = &self.session.client;
            let names = client.list("", 1000).await.ok()?;
            let trash = client.call("GET", "deleted?limit=1000", Value::Null).await.ok()?["deleted"].take();
            let trash =
                trash.as_array()?.iter().filter_map(|it| Some(format!("deleted/{}", it["id"].as_str()?)));
            let paths: Vec<_> =
                names.iter().map(|name| format!("databases/{name}?erase=true")).chain(trash).collect();
            join_all(paths.iter().map(|path| client.call("DELETE", path, Value::Null))).await;
            let totals = client.call("GET", "account", Value::Null).await.ok()?["totals"].take();
            let keys = self.some_database_keys().await.ok()?;
            *left.lock() =
                format!("{} databases, the totals {totals}, and keys such as {keys:?}", names.len());
            let nothing = json!({"databases": 0, "stored_bytes": 0, "awake": 0});
            (paths.is_empty() && keys.is_empty() && totals == nothing).then_some(())?;
            let unwiped = self.unwiped_tiers();
            *left.lock() = format!("bytes on the disks of {}", self.names(&unwiped));
            unwiped.is_empty().then_some(())
        });
        if gone.await.is_none() {
            let evidence =
                format!("{PATIENCE:?} after every database was deleted, there are {}", left.lock());
            self.session.record.broken(0, Promise::Leftovers, evidence);
        }
    }

    /// The store's bucket, past the proxies.
    pub fn bucket(&self) -> impl ObjectStore + use<> {
        let builder = AmazonS3Builder::new()
            .with_endpoint(self.nodes[STORE].url(LISTEN_PORT))
            .with_allow_http(true)
            .with_bucket_name("tidewell")
            .with_access_key_id(STORE_ACCESS_KEY)
            .with_secret_access_key(&self.store_secret_key);
        builder.build().expect("the store's settings are whole")
    }

    async fn some_database_keys(&self) -> object_store::Result<Vec<String>> {
        let objects = self.bucket().list(Some(&"db".into())).take(EXAMPLES_MAX);
        objects.map_ok(|object| object.location.to_string()).try_collect().await
    }
}
