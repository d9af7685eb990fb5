//! The OpenAPI description and the example alert rules stay true to the running cluster.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::future::join_all;
use object_store::ObjectStore;
use serde_json::{Value, json};
use tidewell_testkit::eventually;

use super::refused;
use crate::start;

#[tokio::test]
async fn every_described_call_exists_needs_a_token_and_is_in_the_manual() {
    let cluster = start(&[]).await;
    let stranger = cluster.api().with_token("");
    let description = stranger.get("openapi.json").await;
    let manual = concat!(
        include_str!("../../../../../../docs/api.md"),
        include_str!("../../../../../../docs/tokens.md")
    );
    let mut ids = BTreeSet::new();
    for (path, operations) in description["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let (method, path) = (method.to_uppercase(), path.strip_prefix("/api/v1/").unwrap());
            refused(
                stranger.call(&method, &path.replace("{name}", "a"), Value::Null).await,
                401,
                "AUTH_JWT_MISSING",
            );
            assert!(
                manual
                    .contains(&format!("`{method} {}", path.replace("{name}", "NAME").replace("{id}", "ID"))),
                "{method} {path}"
            );
            assert!(ids.insert(operation["operationId"].to_string()));
        }
    }
    assert!(ids.len() >= 24, "{ids:?}");
    for reference in description.to_string().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(description["components"]["schemas"][name].is_object(), "{name} is not described");
    }
}

#[tokio::test]
async fn every_metric_in_the_alert_rules_exists() {
    let cluster = start(&[]).await;
    refused(cluster.api().database("absent").script("SELECT 1").await, 404, "NOT_FOUND");
    let rules = include_str!("../../../../../../deploy/alerts.yml");
    let words = rules.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    // A sound cluster has no series of that one. `links` checks it.
    for metric in words.filter(|word| word.starts_with("tidewell_") && *word != "tidewell_bad_link") {
        let node = format!("{}-1", metric.split('_').nth(1).unwrap());
        assert!(cluster.metric(&node, metric).await.is_some(), "{node} has no {metric}");
    }
}

#[tokio::test]
async fn an_erasure_that_the_store_refuses_is_counted_and_then_finishes() {
    let cluster = start(&[]).await;
    let (api, store, pages) = (cluster.api(), cluster.store(), cluster.names("page"));
    api.post("databases", json!({"name": "shop"})).await;
    api.database("shop").run("CREATE TABLE t (x)").await;
    api.evict("shop").await;
    let id = api.show("shop").await["id"].take();
    let is_counted = async || {
        let counts =
            join_all(pages.iter().map(|name| cluster.metric(name, "tidewell_page_erasure_failures_total")))
                .await;
        counts.into_iter().any(|count| count.unwrap() > 0.0)
    };
    assert!(!is_counted().await);
    store.set_faults(json!({"lacks": "DeleteObjects"})).await;
    api.erase("shop").await;
    eventually("it is counted", async || is_counted().await).await;
    store.set_faults(json!({"lacks": null})).await;
    let objects = format!("db/{}", id.as_str().unwrap()).into();
    eventually("it finishes", async || store.bucket().list(Some(&objects)).next().await.is_none()).await;
}
