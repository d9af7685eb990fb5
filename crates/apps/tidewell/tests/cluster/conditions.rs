//! A batch's conditions, as the Hrana specification has them.

use serde_json::{Value, json};
use tidewell_testkit::Api;

use crate::start;

#[tokio::test]
async fn a_skipped_step_has_neither_succeeded_nor_failed() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    let after = |kind: &str, step: u32| json!({"type": kind, "step": step});
    let under = |condition: Value| json!({"condition": condition, "stmt": {"sql": "SELECT 1"}});
    let batch = json!({"steps": [
        {"stmt": {"sql": "SELECT nothing_here"}},
        under(after("ok", 0)),
        under(after("error", 0)),
        under(after("error", 1)),
        under(after("ok", 1)),
        under(json!({"type": "not", "cond": after("error", 1)})),
        under(after("error", 2)),
    ]});
    let post = async |endpoint: &str, body: Value| {
        let request = api.request("POST", &format!("/db/shop/v3/{endpoint}")).json(&body);
        Api::send(request).await.unwrap().text().await.unwrap()
    };

    let answer = post("pipeline", json!({"requests": [{"type": "batch", "batch": batch}]})).await;
    let answer: Value = serde_json::from_str(&answer).unwrap();
    let results = &answer["results"][0]["response"]["result"]["step_results"];
    assert_eq!((0..7).filter(|&step| !results[step].is_null()).collect::<Vec<_>>(), [2, 5]);

    let entries = post("cursor", json!({"batch": batch})).await;
    let entries = entries.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let begun = entries.filter(|entry| entry["type"] == "step_begin").map(|entry| entry["step"].clone());
    assert_eq!(begun.collect::<Vec<_>>(), [2, 5]);
}
