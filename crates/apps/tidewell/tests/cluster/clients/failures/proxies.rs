//! Clients behind a proxy, which hides from the gateway what becomes of their connections.

use tokio::net::TcpListener;

use super::*;

const FORWARDED: &str = "X-Forwarded-For: 127.0.0.1\r\n";

/// The proxy adds `headers` to each request.
async fn behind_a_proxy(name: &str, headers: &'static str, has_public_url: bool) -> (Cluster, Tenant) {
    let client = clients().await.into_iter().find(|client| client.0 == name).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let public_url = format!("gateway=--public-url=http://{}", listener.local_addr().unwrap());
    let flags = ["--node-option", &public_url];
    let cluster = start(if has_public_url { &flags } else { &[] }).await;
    let tenant =
        Tenant::start(cluster.api(), Network::serve(listener, &cluster.api(), headers), client).await;
    (cluster, tenant)
}

#[tokio::test]
async fn serverless_commits_nothing_after_a_lost_statement_whether_or_not_it_holds_the_lock() {
    let (_cluster, mut tenant) = behind_a_proxy("serverless", FORWARDED, true).await;
    for is_concurrent in [false, true] {
        let setting = json!({"concurrent_transactions": is_concurrent});
        tenant.admin.call("PATCH", "databases/serverless", setting).await.unwrap();
        let before = tenant.transfers("its start").await;
        assert_eq!(tenant.reach("statement", HARMLESS).await, None);
        tenant.network.loses_one.store(true, Relaxed);
        tenant.order("").await;
        assert_eq!(tenant.transfers("a lost statement").await, before);
        tenant.goes_on("a lost statement", false).await;
    }
}

#[tokio::test]
async fn without_a_public_url_the_serverless_drivers_are_told_of_it_at_their_begin() {
    let cluster = start(&[]).await;
    let (_, near) =
        Network::serve(TcpListener::bind("127.0.0.1:0").await.unwrap(), &cluster.api(), FORWARDED);
    for (name, scheme, dir, line) in clients().await.into_iter().filter(|it| it.3.contains("serverless")) {
        cluster.api().import(name, sqlite_file(SCHEMA)).await.unwrap();
        let mut application = Application::on_existing(&near, name, scheme, dir, line).await;
        application.say(&format!("statement {HARMLESS}")).await;
        let said = application.hear().await.unwrap();
        assert!(said.contains("Give the gateways --public-url"), "{name}: {said}");
    }
}

async fn retries_after_a_lost_rollback(client: &str) {
    let (_cluster, mut tenant) = behind_a_proxy(client, FORWARDED, true).await;
    assert_eq!(tenant.reach("rollback", HARMLESS).await, None);
    tenant.network.loses_all.store(true, Relaxed);
    tenant.order("").await;
    tenant.network.loses_all.store(false, Relaxed);
    assert_eq!(tenant.order(&format!("none {HARMLESS}")).await, "ok");
    assert_eq!(tenant.transfers("a lost ROLLBACK and a retry").await, 2);
}

/// An open bug: the gateway gets just what a program that debits twice would send.
#[tokio::test]
#[should_panic(expected = "half a transfer has committed after a lost ROLLBACK and a retry")]
async fn pythons_retry_starts_afresh_after_a_lost_rollback() {
    retries_after_a_lost_rollback("python").await;
}

#[tokio::test]
async fn the_python_packages_retry_starts_afresh_after_a_lost_rollback() {
    retries_after_a_lost_rollback("python-tidewell").await;
}

/// The proxy changes no header, like HAProxy by default.
async fn python_pauses_through_a_purge(has_public_url: bool) {
    let (_cluster, mut tenant) = behind_a_proxy("python", "", has_public_url).await;
    assert_eq!(tenant.reach("commit", HARMLESS).await, None);
    tenant.network.purge.notify_waiters();
    tenant.settles(10).await;
    let outcome = tenant.order("").await;
    assert!(!outcome.contains("TRANSACTION_ABORTED"), "the purge has aborted it: {outcome}");
    assert_eq!((outcome.as_str(), tenant.transfers("a purge").await), ("ok", 2));
}

/// Why docs/deploy.md asks for `--public-url`: such a proxy's connection is taken for the client's own.
#[tokio::test]
#[should_panic(expected = "the purge has aborted it")]
async fn pythons_transaction_outlives_a_proxys_idle_connection() {
    python_pauses_through_a_purge(false).await;
}

#[tokio::test]
async fn with_a_public_url_pythons_transaction_outlives_a_proxys_idle_connection() {
    python_pauses_through_a_purge(true).await;
}

/// A defect that docs/clients.md lists: the gateway closes a socket that looks idle, and the client doesn't send its request again.
#[tokio::test]
#[should_panic(expected = "closed with code 1001: the gateway is stopping")]
async fn a_stopping_gateway_answers_a_write_that_is_on_its_way_down_a_socket() {
    let (cluster, mut tenant) = behind_a_proxy("libsql-websocket", FORWARDED, true).await;
    let network = tenant.network.clone();
    let gate = network.gate.lock().await;
    let (outcome, ()) = tokio::join!(tenant.order("write INSERT INTO hits VALUES (1)"), async {
        network.delayed.notified().await;
        timeout(Duration::from_secs(20), cluster.terminate("gateway-1")).await.ok();
        drop(gate);
    });
    assert_eq!(outcome, "ok");
}
