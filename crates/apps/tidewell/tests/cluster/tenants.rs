//! SQL that asks for too much hurts only its own database.

use futures::future::select_all;
use futures::stream::{self, FuturesUnordered, StreamExt};
use reqwest::Body;
use serde_json::json;
use tidewell_testkit::{PATIENCE, eventually};
use tokio::time::timeout;

use crate::start;

const ENDLESS: &str = "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n)";

#[tokio::test]
async fn a_neighbour_keeps_committing_beside_runaway_sql() {
    let cluster = start(&["--computes", "1"]).await;
    let api = cluster.api();
    let (greedy, neighbour) = (api.create("greedy").await, api.create("neighbour").await);
    greedy.run("CREATE TABLE t (v)").await;
    neighbour.run("CREATE TABLE t (v)").await;
    let code_of = async |sql: String| greedy.execute(&sql, &[]).await.expect_err(&sql).code;

    // This one holds its database's write lock until its CPU time is up.
    let runaway = code_of(format!("{ENDLESS} INSERT INTO t SELECT count(*) FROM n"));
    tokio::pin!(runaway);
    let commits = async {
        for _ in 0..50 {
            neighbour.run("INSERT INTO t VALUES (1)").await;
        }
    };
    tokio::select! {
        biased;
        code = &mut runaway => panic!("the neighbour waited for the runaway statement to end with {code}"),
        () = commits => {}
    }
    let wide = vec!["hex(zeroblob(60000000 + v))"; 20].join(", ");
    for (sql, code) in [
        ("SELECT zeroblob(2000000000)".to_owned(), "SQLITE_TOOBIG"),
        (format!("SELECT {wide} FROM (SELECT random() % 2 AS v)"), "SQLITE_NOMEM"),
        (format!("{ENDLESS} SELECT zeroblob(100000) FROM n"), "RESPONSE_TOO_LARGE"),
    ] {
        assert_eq!(code_of(sql).await, code);
    }
    assert_eq!(runaway.await, "SQLITE_INTERRUPT");

    assert_eq!(greedy.run("INSERT INTO t VALUES (1)").await, 2);
    assert_eq!(neighbour.rows("SELECT count(*) FROM t").await, json!([[50]]));
}

/// Nothing can interrupt such a call, and in a constraint nothing announces it either.
#[tokio::test]
async fn a_neighbour_keeps_committing_while_single_calls_hold_every_thread() {
    let cluster = start(&["--computes", "1", "--node-option", "compute=--threads=2"]).await;
    let api = cluster.api();
    let (greedy, neighbour) = (api.create("greedy").await, api.create("neighbour").await);
    let keys = |prefix| {
        format!("(SELECT json_group_object('{prefix}' || i, 1) FROM ({ENDLESS} SELECT i FROM n LIMIT 35000))")
    };
    let patches = vec!["length(json_patch(a, b))"; 100].join(" + ");
    greedy.run("CREATE TABLE t (a, b)").await;
    greedy.run(&format!("INSERT INTO t VALUES ({}, {})", keys("a"), keys("b"))).await;
    greedy.run(&format!("ALTER TABLE t ADD c AS ({patches})")).await;
    neighbour.run("CREATE TABLE t (v)").await;

    let flood = (0..50).map(|_| Box::pin(greedy.execute("SELECT c FROM t", &[])));
    let commits = async {
        for _ in 0..200 {
            neighbour.run("INSERT INTO t VALUES (1)").await;
        }
    };
    tokio::select! {
        (ended, ..) = select_all(flood) => panic!("the neighbour waited for {:?}", ended.err()),
        () = commits => {}
    }
}

#[tokio::test]
async fn a_huge_sort_spills_while_a_neighbour_commits() {
    let cluster = start(&["--computes", "1"]).await;
    let api = cluster.api();
    let (greedy, neighbour) = (api.create("greedy").await, api.create("neighbour").await);
    neighbour.run("CREATE TABLE t (v)").await;
    // Ten times what a sort may hold in memory.
    let rows = format!(
        "{ENDLESS} SELECT printf('%08d', i * 7919 % 20011) || zeroblob(8000) AS k FROM n LIMIT 20010"
    );
    let sort = format!("SELECT substr(k, 1, 8) FROM ({rows}) ORDER BY k LIMIT -1 OFFSET 12344");
    let mut commits = 0;
    tokio::select! {
        key = greedy.value(&sort) => assert_eq!(key, "00012345"),
        () = async { loop { neighbour.run("INSERT INTO t VALUES (1)").await; commits += 1 } } => {}
    }
    assert!(commits > 1, "the neighbour waited for the sort");
}

#[tokio::test]
async fn deleting_a_database_stops_its_sql() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let greedy = api.create("greedy").await;
    greedy.run("CREATE TABLE t (v)").await;
    let script = format!("INSERT INTO t VALUES (1); {ENDLESS} SELECT count(*) FROM n");
    let delete = async {
        eventually("the script runs", async || api.show("greedy").await["position"] == 2).await;
        api.delete("greedy").await;
    };
    let (stopped, ()) = tokio::join!(greedy.script(&script), delete);
    assert_eq!(stopped.unwrap_err().code, "OUTCOME_UNKNOWN");
}

#[tokio::test]
async fn a_request_that_a_delete_cuts_short_is_billed() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    let greedy = api.create("greedy").await;
    let cpu_ms = async |path: &str| api.get(path).await["cpu_ms"].as_f64().unwrap();
    let delete = async {
        eventually("its CPU time shows", async || cpu_ms("databases/greedy/usage").await >= 300.0).await;
        api.delete("greedy").await;
    };
    let script = format!("{ENDLESS} SELECT count(*) FROM n");
    let (stopped, ()) = tokio::join!(greedy.script(&script), delete);
    assert_ne!(stopped.unwrap_err().code, "SQLITE_INTERRUPT", "it was counted only when it had ended");
    let usage = api.get("usage").await;
    let billed: f64 =
        usage["hours"].as_array().unwrap().iter().map(|hour| hour["cpu_ms"].as_f64().unwrap()).sum();
    assert!(billed >= 300.0, "{usage}");
}

#[tokio::test]
async fn stalled_large_requests_leave_room_for_a_neighbours() {
    let cluster = start(&["--node-option", "gateway=--client-stall-ms=600000"]).await;
    let api = cluster.api();
    let (_, neighbour) = (api.create("greedy").await, api.create("neighbour").await);
    let start: &[u8] = vec![b' '; 4 << 20].leak();
    let mut stalled: FuturesUnordered<_> = (0..140)
        .map(|_| {
            let body = stream::iter([Ok::<_, std::io::Error>(start)]).chain(stream::pending());
            api.request("POST", "/db/greedy/v3/pipeline").body(Body::wrap_stream(body)).send()
        })
        .collect();
    // Those that fit are never answered, and the gateway's whole budget would fit all but a dozen.
    for _ in 0..70 {
        let refused = timeout(PATIENCE, stalled.next()).await.expect("the database has no limit of its own");
        assert_eq!(refused.unwrap().unwrap().status(), 429);
    }
    let large = format!("SELECT length('{}') AS n", "x".repeat(20 << 20));
    assert_eq!(neighbour.value(&large).await, 20 << 20);
}
