//! What a client that forgets its baton must not lose with it.

use super::serverless::Driver;
use super::*;

#[tokio::test]
async fn settings_outlive_a_lost_baton_and_temporary_tables_are_missed() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let driver = Driver::after(&api, &["PRAGMA case_sensitive_like = ON", "BEGIN", DEBIT]).await;
    let mut driver = driver.forgetting().held_back_with(UNKNOWN).await;
    assert!(running(&api).await.is_empty(), "the lost transaction has kept its lock");
    for sql in ["ROLLBACK", "PRAGMA case_sensitive_like = OFF"] {
        assert_eq!(driver.exec(sql).await, OK);
        driver = driver.forgetting();
        assert_eq!(driver.exec("INSERT INTO t VALUES ('a' LIKE 'A')").await, OK);
    }
    let mut driver = Driver::after(&api, &["CREATE TEMP TABLE t (v)"]).await.forgetting();
    assert_eq!(driver.exec("DELETE FROM t").await, "STREAM_EXPIRED");
    assert_eq!(stored(&shop).await, "0,1");
}

#[tokio::test]
async fn a_lost_transactions_writes_fail_after_a_drain_a_take_over_and_a_restart_of_the_catalog() {
    let mut cluster = start(&["--computes", "3"]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (v)").await;
    for event in ["drain", "take-over", "catalog"] {
        let driver = Driver::after(&api, &["BEGIN ", DEBIT]).await.forgetting();
        let compute = api.compute_of("shop").await;
        match event {
            "drain" => {
                api.post(&format!("nodes/{compute}/drain"), Value::Null).await;
                eventually("it has left", async || api.show("shop").await["compute"] != *compute).await;
            }
            "take-over" => cluster.kill(&compute).await,
            _ => {
                api.suspend("shop").await;
                let members = cluster.names("catalog");
                for member in &members {
                    cluster.kill(member).await;
                }
                for member in &members {
                    cluster.restart(member).await;
                }
            }
        }
        eventually("it serves", async || shop.script("SELECT 1").await.is_ok()).await;
        driver.held_back_with(UNKNOWN).await;
    }
    assert_eq!(stored(&shop).await, "");
}

async fn cancel_the_holder(api: &Api) {
    let holder = running(api).await.into_iter().find(|it| it["holds_lock"] == true).unwrap();
    let path = format!("databases/shop/running/{}", holder["id"].as_str().unwrap());
    api.call("DELETE", &path, Value::Null).await.unwrap();
}

/// HAProxy passes on a client's hang-up only when it has something to send it.
#[tokio::test]
async fn a_waiting_begin_sends_spaces_so_that_a_proxy_finds_out_if_its_client_has_gone() {
    let (cluster, _) = shop(&["--node-option", "gateway=--public-url=https://db.example.com"]).await;
    let api = cluster.api();
    let begin = async || {
        let requests = json!([{"type": "sequence", "sql": "BEGIN IMMEDIATE"}, {"type": "get_autocommit"}]);
        let request = api.request("POST", "/db/shop/v3/pipeline").json(&json!({"requests": requests}));
        Api::send(request.header("sec-fetch-mode", "cors").header("x-forwarded-host", "db.example.com")).await
    };
    let mut holder = Driver::after(&api, &[]).await;
    let holder = tokio::spawn(async move { holder.exec(&format!("BEGIN IMMEDIATE; {ENDLESS}")).await });
    eventually("it has the lock", async || running(&api).await.iter().any(|it| it["holds_lock"] == true))
        .await;

    let (patient, mut gone) = (begin().await.unwrap(), begin().await.unwrap());
    for _ in 0..2 {
        assert_eq!(
            gone.chunk().await.unwrap().unwrap().trim_ascii(),
            b"",
            "nothing was sent while it waited"
        );
    }
    drop(gone);
    cancel_the_holder(&api).await;
    assert_ne!(holder.await.unwrap(), OK);
    let answer: Value = patient.json().await.unwrap();
    assert_eq!(codes(&answer["results"]), [OK; 2]);
    assert!(answer["base_url"].as_str().unwrap().contains("in-transaction-"), "{answer}");
    cancel_the_holder(&api).await;
    eventually("none waits", async || running(&api).await.iter().all(|it| it["holds_lock"] == true)).await;
    until_the_lock_is_free(&api).await;
}

#[tokio::test]
async fn a_begin_gives_up_its_turn_if_another_left_after_about_as_long_a_wait() {
    gives_up_its_turn(None).await;
}

#[tokio::test]
async fn so_does_one_on_a_stream_that_has_been_used_and_it_keeps_its_settings() {
    let setting = gives_up_its_turn(Some("PRAGMA recursive_triggers = ON")).await;
    assert_eq!(setting, "1");
}

/// An open bug. Its stream needs its connection, so its `BEGIN` can't be sent twice.
#[tokio::test]
#[should_panic(expected = "it has kept its turn")]
async fn so_does_one_on_a_stream_with_a_temporary_table() {
    gives_up_its_turn(Some("CREATE TEMP TABLE own (x)")).await;
}

/// The second client stands for one whose hang-up a proxy has not yet passed on. Gives its `recursive_triggers`.
async fn gives_up_its_turn(earlier: Option<&str>) -> Value {
    let (cluster, _) = shop(&["--node-option", "gateway=--public-url=https://db.example.com"]).await;
    let api = cluster.api();
    let send = async |baton: &Value, sql: &str| {
        let requests = json!([{"type": "sequence", "sql": sql}, {"type": "get_autocommit"}]);
        let body = format!(r#"{{"baton":{baton},"requests":{requests}}}"#);
        let request = api.request("POST", "/db/shop/v3/pipeline").body(body).header("sec-fetch-mode", "cors");
        Api::send(request.header("x-forwarded-host", "db.example.com")).await.unwrap()
    };
    let baton = match earlier {
        Some(sql) => send(&Value::Null, sql).await.json::<Value>().await.unwrap()["baton"].take(),
        None => Value::Null,
    };
    let begin = async || send(&Value::Null, "BEGIN IMMEDIATE").await;
    let mut holder = Driver::after(&api, &[]).await;
    tokio::spawn(async move { holder.exec(&format!("BEGIN IMMEDIATE; {ENDLESS}")).await });
    eventually("it has the lock", async || running(&api).await.iter().any(|it| it["holds_lock"] == true))
        .await;
    // Their waits cover any that the next can have.
    for gone in futures::future::join_all((0..30).map(|_| begin())).await {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        drop(gone);
    }
    let doubtful = send(&baton, "BEGIN IMMEDIATE").await;
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    let mut next = Driver::after(&api, &[]).await;
    let next = tokio::spawn(async move { next.exec("INSERT INTO t VALUES (1)").await });
    eventually("both wait", async || {
        running(&api).await.iter().any(|it| it.to_string().contains("INSERT INTO t"))
    })
    .await;
    cancel_the_holder(&api).await;
    let answer: Value = doubtful.json().await.unwrap();
    assert_eq!(codes(&answer["results"]), [OK; 2]);
    let sql = "SELECT count(*), (SELECT * FROM pragma_recursive_triggers) FROM t";
    let count = json!([{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]);
    let request = api
        .request("POST", "/db/shop/v3/pipeline")
        .json(&json!({"baton": answer["baton"], "requests": count}));
    let seen: Value = Api::send(request).await.unwrap().json().await.unwrap();
    assert_eq!(seen["results"][0]["response"]["result"]["rows"][0][0]["value"], "1", "it has kept its turn");
    assert_eq!(next.await.unwrap(), OK);
    seen["results"][0]["response"]["result"]["rows"][0][1]["value"].clone()
}

/// An open bug. A client whose answer was lost beyond a proxy looks like one that pauses.
#[tokio::test]
#[should_panic(expected = "the first try has kept the lock")]
async fn a_begin_whose_answer_was_lost_frees_its_lock_when_its_client_comes_back() {
    let (cluster, _) = shop(&[]).await;
    let api = cluster.api();
    Driver::after(&api, &["BEGIN IMMEDIATE"]).await;
    Driver::after(&api, &["SELECT 1"]).await;
    assert!(running(&api).await.is_empty(), "the first try has kept the lock");
}

/// An open bug. Nothing of the stream is left in the client, and to refuse each PRAGMA would stop sound programs.
#[tokio::test]
#[should_panic(expected = "it has written under query_only")]
async fn settings_outlive_a_lost_baton_though_the_gateway_knows_no_url() {
    let (cluster, _) = shop(&[]).await;
    let mut driver = Driver::after(&cluster.api(), &[]).await;
    driver.forwarded_host = Some("db.example.com");
    assert_eq!(driver.exec("PRAGMA query_only = ON").await, OK);
    assert_ne!(driver.forgetting().exec(CREDIT).await, OK, "it has written under query_only");
}
