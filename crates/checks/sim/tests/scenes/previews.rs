//! A branch's reset, beside clients that use it and nodes that don't hear of it.

use std::cell::Cell;

use serde_json::{Value, json};
use tidewell_testkit::eventually;

use crate::{api, play};

#[test]
fn no_compute_answers_for_a_branch_as_it_was_before_its_reset() {
    play(async |scene| {
        let (lab, near) = (&scene.lab, api(&scene.lab, 0));
        near.create("main").await.run("CREATE TABLE t AS SELECT 0 AS n").await;
        near.post("databases", json!({"name": "preview", "from": {"database": "main"}})).await;
        let mut clients = Vec::new();
        for round in 1..=3 {
            let token = near.post("databases/preview/tokens", json!({"access": "read_write"})).await;
            clients.push(api(lab, 1).with_token(token["token"].as_str().unwrap()).database("preview"));
            clients[0].run("UPDATE t SET n = -1").await;
            clients[0].replica(None).run("SELECT n FROM t").await;
            near.database("main").run("UPDATE t SET n = n + 1").await;
            near.suspend("main").await;
            let compute = lab.named(&near.compute_of("preview").await).unwrap();
            if round == 2 {
                lab.pause(compute);
            }
            near.post("databases/preview/reset", Value::Null).await;
            lab.resume(compute);
            for client in &clients {
                assert_eq!(client.replica(None).value("SELECT n FROM t").await, round);
                assert_eq!(client.value("SELECT n FROM t").await, round);
            }
            scene.heal().await;
        }
        near.call("PUT", "databases/preview/expiry", json!({"expires_in_s": 2})).await.unwrap();
        eventually("it expires", async || {
            clients[0].script("SELECT 1").await.is_err_and(|it| it.status == 404)
        })
        .await;
        assert_eq!(near.get("deleted").await["deleted"].as_array().unwrap().len(), 4);
        let calls = near.get("audit").await["calls"].take();
        let expiries = calls.as_array().unwrap().iter().filter(|call| call["by"] == "expiry");
        assert_eq!(Vec::from_iter(expiries.map(|call| &call["path"])), ["/api/v1/databases/preview"]);
        scene.conclude().await;
    });
}

#[test]
fn a_request_that_meets_a_reset_waits_for_it() {
    play(async |scene| {
        let (near, far, is_done) = (api(&scene.lab, 0), api(&scene.lab, 1), Cell::new(false));
        near.create("main").await.run("CREATE TABLE t AS SELECT 7 AS n").await;
        near.post("databases", json!({"name": "preview", "from": {"database": "main"}})).await;
        let read = async {
            while !is_done.get() {
                assert_eq!(far.database("preview").value("SELECT n FROM t").await, 7);
            }
        };
        let reset = async {
            for _ in 0..3 {
                near.database("preview").run("SELECT n FROM t").await;
                near.post("databases/preview/reset", Value::Null).await;
            }
            is_done.set(true);
        };
        tokio::join!(read, reset);
        scene.conclude().await;
    });
}

#[test]
fn a_parent_that_is_reset_and_then_renamed_is_still_found() {
    play(async |scene| {
        let api = api(&scene.lab, 0);
        api.create("main").await;
        for (name, parent) in [("staging", "main"), ("preview", "staging")] {
            api.post("databases", json!({"name": name, "from": {"database": parent}})).await;
        }
        api.post("databases/staging/reset", Value::Null).await;
        api.post("databases/staging/rename", json!({"name": "next"})).await;
        assert_eq!(api.show("preview").await["parent"]["name"], "next");
    });
}
