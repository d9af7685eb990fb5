//! Times that lie outside a database's life, or at the edge of a span.

use serde_json::{Value, json};
use tidewell_faults::sleep_ms;

use crate::{api, play};

#[test]
fn history_begins_when_its_database_did() {
    play(async |scene| {
        let (api, record) = (api(&scene.lab, 0), &scene.lab.session.record);
        let moment = async || {
            sleep_ms(1000).await;
            (record.timestamp(record.now()).to_string(), sleep_ms(1000).await).0
        };
        api.create("main").await.run("CREATE TABLE t AS SELECT 'seed' AS x").await;
        api.post("databases", json!({"name": "preview", "from": {"database": "main"}})).await;
        api.database("preview").run("UPDATE t SET x = 'own'").await;
        let before = moment().await;
        api.post("databases/preview/reset", Value::Null).await;
        api.post("databases", json!({"name": "copy", "from": {"database": "main", "copy": true}})).await;
        api.create("empty").await;
        api.create("written").await.run("CREATE TABLE t (x)").await;
        let after = moment().await;
        api.database("preview").run("UPDATE t SET x = 'later'").await;
        for name in ["preview", "copy", "empty", "written"] {
            for (method, path, body) in [
                ("GET", format!("databases/{name}/commit?timestamp={before}"), Value::Null),
                (
                    "POST",
                    "databases".into(),
                    json!({"name": "then", "from": {"database": name, "timestamp": before}}),
                ),
                ("POST", format!("databases/{name}/restore"), json!({"timestamp": before})),
            ] {
                assert_eq!(
                    api.call(method, &path, body).await.unwrap_err().code,
                    "OUTSIDE_HISTORY",
                    "{path}"
                );
            }
        }
        api.post("databases/preview/restore", json!({"timestamp": after})).await;
        assert_eq!(api.database("preview").value("SELECT x FROM t").await, "seed");
    });
}

#[test]
fn a_restore_to_a_time_that_is_still_to_come_is_refused() {
    play(async |scene| {
        let (api, record) = (api(&scene.lab, 0), &scene.lab.session.record);
        api.create("shop").await.run("CREATE TABLE t (x)").await;
        let in_seconds = |seconds: u64| json!({"timestamp": record.timestamp(record.now() + seconds * 1_000_000).to_string()});
        let failure = api.call("POST", "databases/shop/restore", in_seconds(1800)).await.unwrap_err();
        assert!(failure.code == "OUTSIDE_HISTORY" && failure.message.contains("future"), "{failure:?}");
        api.post("databases/shop/restore", in_seconds(1)).await;
    });
}

#[test]
fn two_spans_of_usage_that_meet_on_the_hour_share_none() {
    play(async |scene| {
        let api = api(&scene.lab, 0);
        api.create("shop").await.run("CREATE TABLE t (x)").await;
        api.suspend("shop").await;
        let hours =
            async |span: String| api.get(&format!("usage?database=shop&{span}")).await["hours"].take();
        let first = hours(String::new()).await[0]["hour"].as_str().unwrap().to_owned();
        assert_eq!(hours(format!("to={first}")).await, json!([]));
        assert_eq!(hours(format!("from={first}&to={first}")).await, json!([]));
        assert_eq!(hours(format!("from={first}")).await[0]["hour"], first);
    });
}
