//! A cursor's baton leaves before its rows, and must be true all the same.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;

use super::*;

fn count_rows(entries: &[Value]) -> usize {
    entries.iter().filter(|entry| entry["type"] == "row").count()
}

#[tokio::test]
async fn a_cursor_that_is_dropped_has_run_all_but_its_last_queries() {
    let (cluster, shop) = shop(&[]).await;
    let mut client = Client::begun(&cluster.api(), "v3").await;
    drop(client.open(steps(&[&large(600), CREDIT, &large(600)])).await);
    assert_eq!(client.run(&["COMMIT"]).await, [OK]);
    assert_eq!(stored(&shop).await, "debit,credit");
}

#[tokio::test]
async fn a_large_cursors_baton_describes_the_stream_after_its_batch() {
    let (cluster, _) = shop(&[]).await;
    for (first, next, outcome) in [
        ("CREATE TEMP TABLE t (v)", "DELETE FROM t", "STREAM_EXPIRED"),
        ("PRAGMA foreign_keys = OFF", ORPHAN, OK),
        (DEBIT, CREDIT, OK),
        ("/* a report */ SELECT 1", CREDIT, OK),
        ("BEGIN", CREDIT, ABORTED),
    ] {
        let mut client = Client::new(&cluster.api(), "v3");
        assert!(count_rows(&client.cursor(steps(&[first, &large(200)])).await) >= 200);
        cluster.api().suspend("shop").await;
        assert_eq!(client.run(&[next]).await, [outcome], "{first}");
    }
}

#[tokio::test]
async fn a_replicas_cursor_shows_nothing_later_than_its_baton() {
    let (cluster, shop) = shop(&[]).await;
    let mut reader = Client::new(&cluster.api(), "replica/v3");
    let unread = reader.open(steps(&[&large(600), "SELECT v FROM t"])).await;
    shop.replica(Some(shop.run(DEBIT).await)).run("SELECT 1").await;
    assert_eq!(count_rows(&entries(unread).await), 600);
}

#[tokio::test]
async fn a_transaction_writes_while_its_large_cursor_is_unread() {
    let (cluster, _) = shop(&[]).await;
    let mut client = Client::begun(&cluster.api(), "v3").await;
    let unread = client.open(steps(&[&large(600)])).await;
    assert_eq!(client.run(&[CREDIT, "COMMIT"]).await, [OK; 2]);
    assert_eq!(count_rows(&entries(unread).await), 600);
}

#[tokio::test]
async fn a_reader_may_pause_while_writers_wait_for_each_other() {
    let (cluster, shop) = shop(&[]).await;
    let (mut reader, mut holder) =
        (Client::new(&cluster.api(), "v3"), Client::begun(&cluster.api(), "v3").await);
    reader.run(&["BEGIN"]).await;
    let unread = reader.open(steps(&[&large(600)])).await;
    tokio::join!(shop.run(CREDIT), async {
        for _ in 0..13 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            holder.run(&["SELECT 1"]).await;
        }
        holder.run(&["COMMIT"]).await;
    });
    assert_eq!(count_rows(&entries(unread).await), 600);
    assert_eq!(reader.run(&["COMMIT"]).await, [OK]);
}

/// Asks as nginx does by default, with a receive buffer that doesn't grow.
async fn ask_without_chunks(api: &Api, sql: &str) -> tokio::net::TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    let mut socket = socket.connect(api.url["http://".len()..].parse().unwrap()).await.unwrap();
    let body = json!({"batch": steps(&[sql])}).to_string();
    let head = format!("Authorization: Bearer {}\r\nContent-Length: {}", api.token, body.len());
    socket
        .write_all(format!("POST /db/shop/v3/cursor HTTP/1.0\r\n{head}\r\n\r\n{body}").as_bytes())
        .await
        .unwrap();
    socket
}

#[tokio::test]
async fn an_answer_that_is_cut_short_never_looks_whole_without_chunks() {
    let (mut cluster, _) = shop(&[]).await;
    let mut whole = Vec::new();
    ask_without_chunks(&cluster.api(), &large(20)).await.read_to_end(&mut whole).await.unwrap();
    assert!(whole.ends_with(b"}\n"));
    for node in ["compute-1", "gateway-1"] {
        let mut socket = ask_without_chunks(&cluster.api(), &large(5000)).await;
        socket.read_exact(&mut [0; 1000]).await.unwrap();
        cluster.kill(node).await;
        let mut rest = Vec::new();
        assert!(socket.read_to_end(&mut rest).await.is_err(), "it ended cleanly without {node}");
        cluster.restart(node).await;
    }
}

#[tokio::test]
async fn a_slow_reader_that_never_pauses_is_not_cut_off() {
    let (cluster, _) = shop(&["--node-option", "gateway=--client-stall-ms=4000"]).await;
    let mut socket = ask_without_chunks(&cluster.api(), &large(300)).await;
    for _ in 0..80 {
        socket.read_exact(&mut [0; 16 << 10]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let mut rest = Vec::new();
    socket.read_to_end(&mut rest).await.unwrap();
    assert!(String::from_utf8_lossy(&rest[rest.len() - 100..]).contains("step_end"));
}
