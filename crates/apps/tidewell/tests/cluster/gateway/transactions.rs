//! Whatever befalls a request in the middle of a transaction, the rest doesn't commit without it, and the client is
//! told the truth.

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, Database, Stream, eventually};

use super::{execute, refused, script, second_gateway, until_metric, with_new_token};
use crate::{start, succeeds};

const ABORTED: &str = "TRANSACTION_ABORTED";
const UNKNOWN: &str = "OUTCOME_UNKNOWN";
const OVERDUE: &str = "tidewell_gateway_calls_overdue";
const LOST: &str = "a gateway that carried it was lost";
const CREDIT: &str = "INSERT INTO t VALUES ('credit')";

async fn shop(flags: &[&str]) -> (Cluster, Database) {
    let cluster = start(&[&["--computes", "1"], flags].concat()).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t (v)").await;
    (cluster, shop)
}

async fn debit(database: &Database) -> Stream {
    let mut stream = database.stream();
    stream.rows("BEGIN").await;
    stream.rows("INSERT INTO t VALUES ('debit')").await;
    stream
}

fn with_baton(database: &Database, baton: &Value) -> Stream {
    let mut stream = database.stream();
    stream.baton = baton.clone();
    stream
}

async fn until_none_is_held(cluster: &Cluster) {
    let held = async || cluster.metric("compute-1", "tidewell_compute_held_streams").await;
    eventually("the stream is dropped", async || held().await == Some(0.0)).await;
}

/// The answer's status must be 200.
async fn post(api: &Api, endpoint: &str, body: impl Into<reqwest::Body>) -> Vec<u8> {
    let request = api.request("POST", &format!("/db/shop/{endpoint}")).body(body);
    Api::send(request).await.unwrap().bytes().await.unwrap().into()
}

async fn pipeline(api: &Api, baton: &Value, requests: Value) -> Value {
    let body = json!({"baton": baton, "requests": requests}).to_string();
    serde_json::from_slice(&post(api, "v3/pipeline", body).await).unwrap()
}

/// What the Rust and Python clients send for `COMMIT` and `ROLLBACK`.
fn ending(sql: &str) -> Value {
    let batch = json!({"type": "batch", "batch": {"steps": [{"stmt": {"sql": sql}}]}});
    json!([batch, {"type": "get_autocommit"}, {"type": "close"}])
}

#[tokio::test]
async fn a_transaction_ends_with_any_gateway_that_carried_it_and_with_no_other() {
    let (cluster, near) = shop(&["--gateways", "2"]).await;
    let far = second_gateway(&cluster).database("shop");
    let mut bystander = far.stream();
    bystander.rows("BEGIN").await;
    let mut moved = with_baton(&far, &debit(&near).await.baton);
    moved.rows("SELECT 1").await;

    cluster.kill("gateway-1").await;
    // Had it been waited out, the reason would be its idleness.
    far.run("INSERT INTO t VALUES ('other')").await;
    assert!(refused(moved.execute(CREDIT, &[]).await, 200, ABORTED).contains(LOST));
    refused(moved.execute("COMMIT", &[]).await, 200, ABORTED);
    assert_eq!(bystander.rows("SELECT v FROM t").await, json!([["other"]]));
}

#[tokio::test]
async fn a_transaction_does_not_move_on_from_a_paused_or_stopping_gateway() {
    let (cluster, near) = shop(&["--gateways", "2"]).await;
    let far = second_gateway(&cluster).database("shop");
    let mut moved = with_baton(&far, &debit(&near).await.baton);
    cluster.pause("gateway-1");
    assert!(refused(moved.execute(CREDIT, &[]).await, 200, ABORTED).contains(LOST));
    cluster.resume("gateway-1");

    // A write that waits for the lock keeps the gateway alive after it has stopped listening.
    let mut moved = with_baton(&far, &debit(&near).await.baton);
    let stop = async {
        until_metric(&cluster, OVERDUE, 1.0).await;
        tokio::join!(cluster.terminate("gateway-1"), async {
            eventually("it stops listening", async || {
                cluster.api().request("GET", "/health").send().await.is_err()
            })
            .await;
            refused(moved.execute(CREDIT, &[]).await, 200, ABORTED);
        })
    };
    tokio::join!(near.run("INSERT INTO t VALUES ('other')"), stop);
    assert_eq!(far.rows("SELECT v FROM t").await, json!([["other"]]));
}

#[tokio::test]
async fn a_client_that_hangs_up_before_its_answer_loses_its_transaction() {
    let (cluster, shop) = shop(&[]).await;
    let (mut holder, mut stream) = (debit(&shop).await, shop.stream());
    stream.rows("BEGIN").await;
    tokio::select! {
        answer = stream.execute(CREDIT, &[]) => panic!("{answer:?}"),
        () = until_metric(&cluster, OVERDUE, 1.0) => {}
    }
    until_metric(&cluster, OVERDUE, 0.0).await;
    holder.rows("ROLLBACK").await;
    until_none_is_held(&cluster).await;
    refused(stream.execute("COMMIT", &[]).await, 200, ABORTED);
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 0);
}

#[tokio::test]
async fn a_client_that_missed_an_answer_can_only_roll_back() {
    let (cluster, shop) = shop(&[]).await;
    for closes in [false, true] {
        let mut stream = debit(&shop).await;
        with_baton(&shop, &stream.baton).rows(CREDIT).await;
        if closes {
            let answer = pipeline(&cluster.api(), &stream.baton, ending("ROLLBACK")).await;
            assert_eq!(answer["baton"], Value::Null);
            // Or the client would go on to its next transaction without a BEGIN.
            let [batch, autocommit] = [0, 1].map(|index| &answer["results"][index]["response"]);
            assert_eq!(batch["result"]["step_errors"], json!([null]));
            assert_eq!(autocommit["is_autocommit"], true);
        } else {
            assert!(refused(stream.execute(CREDIT, &[]).await, 200, UNKNOWN).contains("already been used"));
            refused(stream.execute("COMMIT", &[]).await, 200, ABORTED);
        }
        until_none_is_held(&cluster).await;
    }
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 0);
}

#[tokio::test]
async fn a_commit_that_is_sent_again_is_never_called_rolled_back() {
    let (mut cluster, shop) = shop(&[]).await;
    let mut stream = debit(&shop).await;
    let committed = stream.baton.clone();
    stream.rows("COMMIT").await;
    refused(with_baton(&shop, &committed).execute(CREDIT, &[]).await, 200, UNKNOWN);

    for event in ["nothing", "a suspend", "a crash"] {
        let mut lost = debit(&shop).await;
        match event {
            "nothing" => _ = with_baton(&shop, &lost.baton).rows("ROLLBACK").await,
            "a suspend" => cluster.api().suspend("shop").await,
            _ => cluster.restart("compute-1").await,
        }
        debit(&shop).await.rows("COMMIT").await;
        refused(lost.execute("COMMIT", &[]).await, 200, ABORTED);

        let mut again = with_baton(&shop, &committed);
        refused(again.send(vec![execute(CREDIT), execute("/* ; */ end")]).await, 200, UNKNOWN);
        again.send(vec![json!({"type": "get_autocommit"})]).await.unwrap();
        refused(again.execute("COMMIT", &[]).await, 200, UNKNOWN);
        again.rows("ROLLBACK").await;
        again.rows("SELECT 1").await;
    }
    assert_eq!(shop.rows("SELECT v, count(*) FROM t GROUP BY v").await, json!([["debit", 4]]));
}

#[tokio::test]
async fn no_fault_in_a_request_gets_an_open_transaction_an_http_error() {
    let (cluster, shop) = shop(&[]).await;
    let admin = cluster.api();
    let token =
        async |name: &str, body| with_new_token(&admin, &format!("databases/{name}/tokens"), body).await;
    admin.create("bank").await;
    let revoked = token("shop", json!({"access": "read_write"})).await;
    admin.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
    let expired = token("shop", json!({"access": "read_write", "expires_in_s": 1})).await;
    eventually("it expires", async || expired.database("shop").script("SELECT 1").await.is_err()).await;
    let foreign = token("bank", json!({"access": "read_write"})).await;

    let step = |stmt: Value| json!({"stmt": stmt});
    let plain = || step(json!({"sql": CREDIT}));
    let large = || step(json!({"sql": format!("{CREDIT} -- {}", "x".repeat(1 << 20))}));
    let malformed = step(json!({"sql": "SELECT ?", "args": [{"type": "integer", "value": "many"}]}));
    let circular = json!({"condition": {"type": "ok", "step": 0}, "stmt": {"sql": CREDIT}});
    let stranger = admin.with_token("guess");
    for (api, path, position, step, code) in [
        (&revoked, "shop", "0", plain(), "AUTH_JWT_INVALID"),
        (&expired, "shop", "0", plain(), "AUTH_JWT_EXPIRED"),
        (&expired, "shop", "0", large(), "AUTH_JWT_EXPIRED"),
        (&stranger, "shop", "0", plain(), "AUTH_JWT_INVALID"),
        (&foreign, "shop", "0", plain(), "FORBIDDEN"),
        (&admin, "absent", "0", plain(), "NOT_FOUND"),
        (&admin, "bank", "0", plain(), "STREAM_EXPIRED"),
        (&admin, "shop", "soon", plain(), "BAD_REQUEST"),
        (&admin, "shop", "0", malformed, "PROTOCOL_ERROR"),
        (&admin, "shop", "0", circular, "PROTOCOL_ERROR"),
    ] {
        let batch = json!({"steps": [step]});
        for (endpoint, rest) in [
            ("pipeline", format!(r#""requests": [{{"type": "batch", "batch": {batch}}}]"#)),
            ("cursor", format!(r#""batch": {batch}"#)),
        ] {
            let mut stream = debit(&shop).await;
            let body = format!(r#"{{"baton": {}, {rest}}}"#, stream.baton);
            let request = api.request("POST", &format!("/db/{path}/v3/{endpoint}")).body(body);
            let response = Api::send(request.header("Tidewell-Min-Position", position)).await.expect(code);
            let text = response.text().await.unwrap();
            assert!(text.contains(code), "{code}: {text}");
            let first: Value = serde_json::from_str(text.lines().next().unwrap()).unwrap();
            // An expired stream has moved to the database that it was sent to.
            let home = admin.database(if code == "STREAM_EXPIRED" { path } else { "shop" });
            refused(with_baton(&home, &first["baton"]).execute("COMMIT", &[]).await, 200, ABORTED);
            stream.rows("ROLLBACK").await;
        }
    }

    // In protobuf: a whole request under a bad token, and a malformed one under a good token.
    for (api, rest, code) in [(&expired, &[][..], "AUTH_JWT_EXPIRED"), (&admin, &[0xff], "PROTOCOL_ERROR")] {
        for endpoint in ["v3-protobuf/pipeline", "v3-protobuf/cursor"] {
            let stream = debit(&shop).await;
            let baton = stream.baton.as_str().unwrap().as_bytes();
            let mut request = vec![0x0a];
            prost::encode_length_delimiter(baton.len(), &mut request).unwrap();
            let answer = post(api, endpoint, [&request, baton, rest].concat()).await;
            assert!(rest.is_empty() || String::from_utf8_lossy(&answer).contains(code));
            // A cursor's first message follows its length.
            let mut field = &answer[..];
            if endpoint.ends_with("cursor") {
                prost::decode_length_delimiter(&mut field).unwrap();
            }
            field = &field[1..];
            let length = prost::decode_length_delimiter(&mut field).unwrap();
            let next = Value::from(str::from_utf8(&field[..length]).unwrap());
            refused(with_baton(&shop, &next).execute("COMMIT", &[]).await, 200, ABORTED);
        }
    }
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 0);
}

#[tokio::test]
async fn a_refusal_on_a_socket_aborts_its_transaction() {
    let (cluster, _) = shop(&[]).await;
    succeeds(&mut script("refusals.js", include_str!("refusals.js"), &cluster).await).await;
}

#[tokio::test]
async fn nothing_that_was_sent_down_a_socket_behind_a_failed_begin_commits() {
    let (cluster, _) = shop(&[]).await;
    succeeds(&mut script("unbegun.js", include_str!("unbegun.js"), &cluster).await).await;
}

#[tokio::test]
async fn a_crowded_socket_goes_on_serving_its_transactions() {
    let (cluster, _) = shop(&[]).await;
    succeeds(&mut script("crowded.js", include_str!("crowded.js"), &cluster).await).await;
}

#[tokio::test]
async fn a_silent_socket_is_pinged() {
    let (cluster, _) = shop(&["--node-option", "gateway=--client-stall-ms=2000"]).await;
    let source = r#"import { once } from "node:events"; import { ready } from "./sockets.js";
        const socket = await ready(), signal = AbortSignal.timeout(30_000);
        for (const _ of [1, 2]) await once(socket, "ping", { signal });
        socket.close();"#;
    succeeds(&mut script("silent.js", source, &cluster).await).await;
}

#[tokio::test]
async fn a_socket_owes_only_a_few_pongs_however_many_streams_wait_for_one() {
    let (cluster, _) = shop(&[]).await;
    let source = r#"import assert from "node:assert/strict"; import { ready } from "./sockets.js";
        const socket = await ready(undefined, ["hrana2"]), pong = socket.pong, owed = [];
        socket.pong = (...frame) => owed.push(frame);
        for (let stream_id = 1; stream_id <= 50; stream_id++) {
          await socket.ask("open_stream", { stream_id });
          socket.tell("sequence", { stream_id, sql: "BEGIN; SELECT 1; COMMIT" });
        }
        assert.equal((await socket.run("SELECT 1")).response.type, "execute");
        assert.ok(owed.length > 0 && owed.length < 30, `it owes ${owed.length} pongs`);
        socket.pong = pong;
        for (const frame of owed) socket.pong(...frame);
        for (let heard = 0; heard < 50; heard++) assert.equal((await socket.hear()).response.type, "sequence");
        socket.close();"#;
    succeeds(&mut script("owed.js", source, &cluster).await).await;
}

/// The compute dies once the first of two transactions is in the log.
#[tokio::test]
async fn a_repeat_on_a_socket_never_answers_for_an_earlier_transaction() {
    let cluster = start(&["--computes", "2"]).await;
    cluster.api().create("shop").await.run("CREATE TABLE t (v)").await;
    let source = r#"import assert from "node:assert/strict"; import { ready } from "./sockets.js";
        import { setTimeout as sleep } from "node:timers/promises";
        const socket = await ready(), signal = (name, pids) => pids.split(" ").forEach((pid) => process.kill(+pid, name));
        for (const sql of ["BEGIN", "INSERT INTO t VALUES ('first')"]) await socket.run(sql);
        signal("SIGSTOP", process.env.LOGS);
        const rest = ["COMMIT", "BEGIN", "INSERT INTO t VALUES ('second')", "COMMIT"];
        for (const sql of rest) socket.tell("execute", { stmt: { sql } });
        await sleep(400), signal("SIGSTOP", process.env.COMPUTE), signal("SIGCONT", process.env.LOGS);
        await sleep(300), signal("SIGKILL", process.env.COMPUTE);
        for (const _ of rest) await socket.hear();
        const { error } = await socket.run("COMMIT /* repeated */");
        const { rows } = (await (await ready()).run("SELECT * FROM t")).response.result;
        assert(error || JSON.stringify(rows).includes("second"), "the repeat has confirmed an absent row");
        process.exit();"#;
    let pid = |name: &String| cluster.node(name).pid.to_string();
    let mut node = script("repeat.js", source, &cluster).await;
    node.env("LOGS", Vec::from_iter(cluster.names("log").iter().map(pid)).join(" "));
    succeeds(node.env("COMPUTE", pid(&cluster.api().compute_of("shop").await))).await;
}
