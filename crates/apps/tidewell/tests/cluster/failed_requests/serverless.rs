//! A client that forgets its baton, sending what `@tursodatabase/serverless` sends.

use super::*;

const NO_URL: &str = "PUBLIC_URL_NEEDED";
const SETTING: &str = "PRAGMA recursive_triggers = ON";

pub(super) struct Driver {
    api: Api,
    url: String,
    baton: Value,
    /// As a proxy adds it.
    pub forwarded_host: Option<&'static str>,
    /// Version 1.1 never asks whether a transaction is open.
    is_old: bool,
    /// The latest answer's.
    results: Value,
}

impl Driver {
    fn new(api: &Api) -> Self {
        let url = format!("{}/db/shop/", api.url);
        Self {
            api: api.clone(),
            url,
            baton: Value::Null,
            forwarded_host: None,
            is_old: false,
            results: Value::Null,
        }
    }

    /// Each statement must succeed.
    pub async fn after(api: &Api, statements: &[&str]) -> Self {
        let mut driver = Self::new(api);
        for sql in statements {
            assert_eq!(driver.exec(sql).await, OK, "{sql}");
        }
        driver
    }

    /// A mark would come before them.
    fn url_without_counts(&self) -> String {
        self.url.split("settings-counts.").next().unwrap().into()
    }

    /// As after a time-out.
    pub fn forgetting(self) -> Self {
        Self { baton: Value::Null, ..self }
    }

    /// Gives the first code. Every request goes to the gateway, whichever host its URL names.
    async fn send(&mut self, first: Value) -> String {
        let path = &self.url[self.url.find("/db/shop/").unwrap()..];
        let mut request = self.api.request("POST", &format!("{path}v3/pipeline"));
        request = request.header("connection", "keep-alive");
        // A later version must be known by its form alone, as in a runtime that sends no such header.
        if self.is_old {
            request = request.header("sec-fetch-mode", "cors");
        }
        if let Some(host) = self.forwarded_host {
            request = request.header("x-forwarded-host", host);
        }
        let requests = [first, json!({"type": "get_autocommit"})];
        let body = json!({"baton": self.baton, "requests": requests[..if self.is_old { 1 } else { 2 }]});
        let mut answer: Value = Api::send(request.json(&body)).await.unwrap().json().await.unwrap();
        (self.baton, self.results) = (answer["baton"].take(), answer["results"].take());
        answer["base_url"].as_str().inspect(|url| self.url = url.to_string());
        codes(&self.results).remove(0)
    }

    pub async fn exec(&mut self, sql: &str) -> String {
        self.send(json!({"type": "sequence", "sql": sql})).await
    }

    /// `batch([sql], "write")`, as the driver wraps it when it knows of no transaction.
    async fn atomic(&mut self, sql: &str) -> String {
        let step =
            |sql, after: u32| json!({"stmt": {"sql": sql}, "condition": {"type": "ok", "step": after}});
        let begin = json!({"stmt": {"sql": "BEGIN IMMEDIATE", "want_rows": false}});
        self.send(json!({"type": "batch", "batch": {"steps": [begin, step(sql, 0), step("COMMIT", 1)]}}))
            .await
    }

    fn message(&self) -> &str {
        self.results[0]["error"]["message"].as_str().unwrap()
    }

    /// It may read, but every kind of write gets `code`, even after another loss.
    pub async fn held_back_with(mut self, code: &str) -> Self {
        for _ in 0..2 {
            assert_eq!(self.exec("SELECT * FROM t").await, OK);
            assert_eq!(self.exec(CREDIT).await, code);
            assert_eq!(self.exec("SAVEPOINT nested").await, code);
            assert_eq!(self.atomic(CREDIT).await, code);
        }
        self = self.forgetting();
        assert_eq!(self.exec(CREDIT).await, UNKNOWN);
        self
    }
}

#[tokio::test]
async fn a_lost_baton_stops_writes_until_the_program_ends_its_transaction_or_begins_another() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    for (cure, code) in [("ROLLBACK", OK), ("COMMIT", UNKNOWN), ("BEGIN; COMMIT", OK)] {
        let driver = Driver::after(&api, &["BEGIN", DEBIT]).await.forgetting();
        let mut driver = driver.held_back_with(UNKNOWN).await;
        assert_eq!(driver.results[1]["response"]["is_autocommit"], false);
        assert!(running(&api).await.is_empty(), "the lost transaction has kept its lock");
        assert_eq!(driver.exec(cure).await, code);
        assert_eq!(driver.url_without_counts(), shop.url());
        assert_eq!(driver.exec("INSERT INTO t VALUES ('later')").await, OK);
    }
    assert_eq!(stored(&shop).await, "later,later,later");
}

#[tokio::test]
async fn the_rollback_of_a_lost_transaction_frees_its_lock_and_spares_another_clients() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let mut other = Driver::after(&api, &["BEGIN "]).await;
    assert_eq!(Driver::after(&api, &["BEGIN ", DEBIT]).await.forgetting().exec("ROLLBACK").await, OK);
    assert!(running(&api).await.iter().all(|stream| stream["holds_lock"] != true));
    assert_eq!([other.exec(CREDIT).await, other.exec("COMMIT").await], [OK; 2]);
    assert_eq!(stored(&shop).await, "credit");
}

#[tokio::test]
async fn an_older_driver_that_loses_its_baton_is_held_back_too() {
    let (cluster, shop) = shop(&[]).await;
    let mut driver = Driver { is_old: true, ..Driver::new(&cluster.api()) };
    assert_eq!([driver.exec("BEGIN ").await, driver.exec(DEBIT).await], [OK; 2]);
    let mut driver = driver.forgetting().held_back_with(UNKNOWN).await;
    assert_eq!([driver.exec("ROLLBACK").await, driver.exec(CREDIT).await], [OK; 2]);
    assert_eq!((stored(&shop).await, driver.url_without_counts()), ("credit".into(), shop.url()));
}

#[tokio::test]
async fn the_refusals_outlast_a_suspend_an_outage_and_a_failed_begin_and_reach_no_other_client() {
    let (mut cluster, shop) = shop(&["--node-option", "gateway=--hold-ms=1000"]).await;
    let api = cluster.api();
    let mut driver = Driver::after(&api, &["BEGIN", DEBIT]).await.forgetting().held_back_with(UNKNOWN).await;
    api.suspend("shop").await;
    assert_eq!(driver.exec(CREDIT).await, UNKNOWN);
    cluster.kill("compute-1").await;
    assert_ne!(driver.atomic(CREDIT).await, OK);
    assert_ne!(driver.exec("BEGIN").await, OK);
    cluster.restart("compute-1").await;
    eventually("it is taken over", async || shop.script("SELECT 1").await.is_ok()).await;
    Driver::after(&api, &["INSERT INTO t VALUES ('other')"]).await;
    driver.held_back_with(UNKNOWN).await;
    assert_eq!(stored(&shop).await, "other");
}

#[tokio::test]
async fn a_stream_that_was_opened_for_a_transaction_writes_nothing_behind_its_rollback() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let lost = async |before| {
        let mut driver = Driver::after(&api, before).await.forgetting();
        assert_eq!(driver.exec("ROLLBACK").await, OK);
        driver
    };
    let mut refused = Driver::after(&api, &["BEGIN ", ORPHAN]).await;
    assert_eq!([refused.exec("COMMIT").await, refused.exec("ROLLBACK").await], [CONSTRAINT, OK]);
    for driver in [
        refused,
        Driver::after(&api, &["BEGIN ", DEBIT, "ROLLBACK"]).await,
        Driver::after(&api, &["BEGIN IMMEDIATE", SETTING, DEBIT, "ROLLBACK", "ROLLBACK"]).await,
        lost(&["BEGIN ", DEBIT]).await,
    ] {
        let mut driver = driver.held_back_with(ABORTED).await;
        // A second transaction shows that the stream is a connection's.
        for sql in ["BEGIN ", "ROLLBACK", "INSERT INTO t VALUES ('later')"] {
            assert_eq!(driver.exec(sql).await, OK, "{sql}");
        }
    }
    assert_eq!(stored(&shop).await, "later,later,later,later");
}

#[tokio::test]
async fn any_other_stream_writes_after_its_rollback() {
    let (cluster, shop) = shop(&[]).await;
    for before in [&["BEGIN"][..], &["SELECT 1", "BEGIN "], &["BEGIN ", "COMMIT", "BEGIN "]] {
        let driver = Driver::after(&cluster.api(), &[before, &[DEBIT, "ROLLBACK", CREDIT]].concat()).await;
        assert_eq!(driver.url_without_counts(), shop.url());
    }
    assert_eq!(stored(&shop).await, "credit,credit,credit");
}

#[tokio::test]
async fn a_rollback_that_only_the_gateway_answers_holds_writes_back_too() {
    let (mut cluster, shop) = shop(&["--node-option", "gateway=--hold-ms=1000"]).await;
    let mut driver = Driver::after(&cluster.api(), &["BEGIN ", DEBIT]).await;
    cluster.kill("compute-1").await;
    assert_eq!(driver.exec("ROLLBACK").await, OK);
    cluster.restart("compute-1").await;
    eventually("it is taken over", async || shop.script("SELECT 1").await.is_ok()).await;
    driver.held_back_with(ABORTED).await;
    assert_eq!(stored(&shop).await, "");
}

#[tokio::test]
async fn a_commit_that_is_sent_again_without_its_baton_has_an_unknown_outcome() {
    let (cluster, shop) = shop(&[]).await;
    let mut driver = Driver::after(&cluster.api(), &["BEGIN", DEBIT]).await;
    let url = driver.url.clone();
    assert_eq!(driver.exec("COMMIT").await, OK);
    let mut again = Driver { url, ..driver.forgetting() };
    for (sql, code) in [("COMMIT", UNKNOWN), ("COMMIT", UNKNOWN), ("ROLLBACK", OK), (CREDIT, OK)] {
        assert_eq!(again.exec(sql).await, code, "{sql}");
    }
    assert_eq!(stored(&shop).await, "debit,credit");
}

#[tokio::test]
async fn a_gateway_that_knows_no_url_takes_only_transactions_that_end_in_their_request() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let proxied = |api| Driver { forwarded_host: Some("db.example.com"), ..Driver::new(api) };
    let mut driver = proxied(&api);
    for sql in
        ["BEGIN ", "SAVEPOINT a", &format!("BEGIN; {DEBIT}"), &format!("BEGIN; {DEBIT}; COMMIT; BEGIN")]
    {
        assert_eq!(driver.exec(sql).await, NO_URL, "{sql}");
        assert!(driver.message().contains("Give the gateways --public-url"), "{}", driver.message());
    }
    assert_eq!(
        driver.exec(&format!("BEGIN; {DEBIT}; INSERT INTO t VALUES ('bad'); COMMIT")).await,
        CONSTRAINT
    );
    assert_eq!([driver.exec(CREDIT).await, driver.exec("ROLLBACK").await], [ABORTED, OK]);
    assert_eq!(stored(&shop).await, "");

    assert_eq!(driver.exec(&format!("BEGIN; {DEBIT}; COMMIT")).await, OK);
    assert_eq!([driver.atomic(CREDIT).await, driver.exec(CREDIT).await], [OK; 2]);
    assert_eq!(
        (stored(&shop).await, driver.url_without_counts()),
        ("debit,credit,credit".into(), shop.url())
    );
    let reader = with_token(&api, "databases/shop/tokens", json!({"access": "read_only"})).await;
    assert_eq!(proxied(&reader).exec("BEGIN ").await, OK);
}

#[tokio::test]
async fn an_older_driver_begins_no_transaction_that_cannot_be_marked() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    let mut driver = Driver { is_old: true, forwarded_host: Some("db.example.com"), ..Driver::new(&api) };
    assert_eq!([driver.exec("BEGIN ").await, driver.exec(SETTING).await], [NO_URL, OK]);
    assert_eq!(driver.exec("BEGIN IMMEDIATE").await, NO_URL);
    assert_eq!(driver.exec(&format!("BEGIN; {DEBIT}; COMMIT")).await, OK);
    for header in [
        ("sec-fetch-mode", "cors"),
        ("user-agent", "Bun/1.2"),
        ("user-agent", "Deno/2.1"),
        ("cf-worker", "example.com"),
    ] {
        let request = api.request("POST", "/db/shop/v3/cursor").header("via", "1.1 proxy");
        let body = json!({"batch": {"steps": [{"stmt": {"sql": "BEGIN"}}]}});
        let answer = Api::send(request.header(header.0, header.1).json(&body)).await.unwrap();
        assert!(answer.text().await.unwrap().contains(NO_URL), "{header:?}");
    }

    // No driver begins so, and such a client may go on in any form.
    assert_eq!(driver.send(execute("BEGIN")).await, OK);
    assert_eq!([driver.exec(CREDIT).await, driver.exec("COMMIT").await], [OK; 2]);
    assert_eq!(stored(&shop).await, "debit,credit");
}

/// A limit of the client. One that keeps its baton may send the same bytes, and the protocol is owed to it.
#[tokio::test]
#[should_panic(expected = "it may lose its transaction unseen")]
async fn an_older_driver_is_marked_or_refused_in_a_runtime_that_no_header_names() {
    let (cluster, _) = shop(&[]).await;
    let request = cluster.api().request("POST", "/db/shop/v3/pipeline").header("via", "1.1 proxy");
    let body = json!({"requests": [{"type": "sequence", "sql": "BEGIN "}]});
    let answer: Value = Api::send(request.json(&body)).await.unwrap().json().await.unwrap();
    let is_safe = answer["base_url"].is_string() || codes(&answer["results"])[0] == NO_URL;
    assert!(is_safe, "it may lose its transaction unseen");
}

#[tokio::test]
async fn a_client_is_sent_to_the_public_url_only_if_it_came_by_it() {
    let (cluster, shop) = shop(&["--node-option", "gateway=--public-url=https://db.example.com/sql/"]).await;
    let via = |host| Driver { forwarded_host: host, ..Driver::new(&cluster.api()) };
    for (host, root) in
        [(Some("db.example.com"), "https://db.example.com/sql/db/shop/".into()), (None, shop.url())]
    {
        let mut driver = via(host);
        assert_eq!(driver.exec("BEGIN").await, OK);
        assert!(driver.url.starts_with(&format!("{root}in-transaction-")), "{}", driver.url);
    }
    let mut driver = via(Some("internal.example.com"));
    assert_eq!(driver.exec("BEGIN").await, NO_URL);
    assert!(
        driver.message().contains("--public-url, but it came by another address"),
        "{}",
        driver.message()
    );
}

/// An open bug: the request is just what nginx sends by default, whether or not the URL is right.
#[tokio::test]
#[should_panic(expected = "it is sent away with no message")]
async fn a_client_is_told_of_a_wrong_public_url_though_its_proxy_hides_host() {
    let (cluster, _) = shop(&["--node-option", "gateway=--public-url=http://127.0.0.1:1"]).await;
    let requests = json!([{"type": "sequence", "sql": "BEGIN "}, {"type": "get_autocommit"}]);
    let request = cluster.api().request("POST", "/db/shop/v3/pipeline").header("host", "gateways");
    let response = Api::send(request.json(&json!({"requests": requests}))).await.unwrap();
    let answer: Value = response.json().await.unwrap();
    assert_eq!(codes(&answer["results"])[0], NO_URL, "it is sent away with no message");
}

/// hyper reads a large request, and the gateway's own server a small one.
#[tokio::test]
async fn only_such_a_client_gets_a_base_url_whatever_the_size_of_its_request() {
    let (cluster, shop) = shop(&[]).await;
    let api = cluster.api();
    for padding in [0, 100_000] {
        let begin = format!("BEGIN{}", " ".repeat(padding));
        assert_ne!(Driver::after(&api, &[&begin]).await.url, shop.url());
        let request =
            api.request("POST", "/db/shop/v3/pipeline").json(&json!({"requests": [execute(&begin)]}));
        assert_eq!(Api::send(request).await.unwrap().json::<Value>().await.unwrap()["base_url"], Value::Null);
    }
}

#[tokio::test]
async fn counts_that_were_sealed_with_a_retired_secret_dont_stop_their_client() {
    let (cluster, shop) = shop(&[]).await;
    let mut driver =
        Driver { url: format!("{}settings-counts.VFdidAMA/", shop.url()), ..Driver::new(&cluster.api()) };
    assert_eq!(driver.exec(CREDIT).await, OK);
}
