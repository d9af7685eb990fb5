//! The stand-in store's faults, counters and objects.

use std::path::Path;

use object_store::aws::{AmazonS3, AmazonS3Builder};
use serde_json::Value;

use crate::api::http;

pub struct Store {
    url: String,
    credentials: Value,
    http: reqwest::Client,
}

impl Store {
    pub(crate) fn new(url: String, dir: &Path) -> Self {
        let credentials =
            serde_json::from_slice(&std::fs::read(dir.join("credentials.json")).unwrap()).unwrap();
        Self { url, credentials, http: http() }
    }

    /// Changes the given faults, as in `json!({"put_error_rate": 1})`.
    pub async fn set_faults(&self, faults: Value) {
        let response = self.http.put(format!("{}/_faults", self.url)).json(&faults).send().await.unwrap();
        assert!(response.status().is_success(), "{}", response.text().await.unwrap());
    }

    pub async fn stats(&self) -> Value {
        self.http.get(format!("{}/_stats", self.url)).send().await.unwrap().json().await.unwrap()
    }

    /// One of the totals, such as `bytes_out`.
    pub async fn total(&self, name: &str) -> u64 {
        self.stats().await[name].as_u64().unwrap()
    }

    /// Requests of every kind so far.
    pub async fn requests(&self) -> u64 {
        let stats = self.stats().await;
        ["get", "put", "copy", "list", "delete"].iter().map(|kind| stats[kind].as_u64().unwrap()).sum()
    }

    /// A client of the cluster's bucket, to look at objects or to damage them.
    pub fn bucket(&self) -> AmazonS3 {
        self.bucket_named("tidewell")
    }

    pub fn bucket_named(&self, name: &str) -> AmazonS3 {
        AmazonS3Builder::new()
            .with_endpoint(&self.url)
            .with_allow_http(true)
            .with_bucket_name(name)
            .with_access_key_id(self.credentials["store_access_key"].as_str().unwrap())
            .with_secret_access_key(self.credentials["store_secret_key"].as_str().unwrap())
            .build()
            .unwrap()
    }
}
