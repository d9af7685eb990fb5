//! The OpenAPI description and the example alert rules stay true to the running cluster.

use std::collections::BTreeSet;

use serde_json::Value;

use super::refused;
use crate::start;

#[tokio::test]
async fn every_described_call_exists_needs_a_token_and_is_in_the_manual() {
    let cluster = start(&[]).await;
    let stranger = cluster.api().with_token("");
    let description = stranger.get("openapi.json").await;
    let manual = include_str!("../../../../../../docs/api.md");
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
