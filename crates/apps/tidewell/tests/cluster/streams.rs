//! Streams and transactions, as a client sees them across waits, suspends and fail-overs.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewell_core::{DatabaseId, Format};
use tidewell_node::Credentials;
use tidewell_testkit::{Answer, Api, Failure, eventually};
use tidewell_wire::signed::Signer;

fn code(answer: Result<Answer, Failure>) -> (u16, String) {
    let failure = answer.unwrap_err();
    (failure.status, failure.code)
}

fn aborted() -> (u16, String) {
    (200, "TRANSACTION_ABORTED".to_owned())
}

async fn open_cursor(api: &Api, baton: &Value, sql: &[&str]) -> reqwest::Response {
    let steps: Value = sql.iter().map(|sql| json!({"stmt": {"sql": sql}})).collect();
    let body = json!({"baton": baton, "batch": {"steps": steps}});
    Api::send(api.request("POST", "/db/shop/v3/cursor").json(&body)).await.unwrap()
}

/// The baton, and the entries.
async fn cursor(api: &Api, baton: &Value, sql: &[&str]) -> (Value, Vec<Value>) {
    let text = open_cursor(api, baton, sql).await.text().await.unwrap();
    let mut lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    (lines.next().unwrap()["baton"].take(), lines.collect())
}

/// Reads only as far as the baton.
async fn first_line(response: &mut reqwest::Response) -> Value {
    let mut bytes = Vec::new();
    while !bytes.contains(&b'\n') {
        bytes.extend(response.chunk().await.unwrap().unwrap());
    }
    serde_json::from_slice::<Value>(bytes.split(|byte| *byte == b'\n').next().unwrap()).unwrap()["baton"]
        .take()
}

fn numbers(count: u32) -> String {
    format!(
        "WITH RECURSIVE c(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < {count})
         SELECT n, printf('%1000d', n) FROM c"
    )
}

#[tokio::test]
async fn an_idle_stream_keeps_its_state_and_an_open_transaction_stays_failed() {
    let cluster = crate::start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    let mut idle = shop.stream();
    idle.rows("PRAGMA foreign_keys = OFF").await;
    idle.rows("INSERT INTO t (rowid, n) VALUES (41, 0)").await;
    let stored = "SELECT foreign_keys, last_insert_rowid() FROM pragma_foreign_keys";
    idle.send(vec![json!({"type": "store_sql", "sql_id": 7, "sql": stored})]).await.unwrap();

    for by_crash in [false, true] {
        let (mut open, mut temporary) = (shop.stream(), shop.stream());
        temporary.rows("CREATE TEMP TABLE scratch (n)").await;
        open.rows("BEGIN").await;
        open.rows("INSERT INTO t VALUES (1)").await;
        if by_crash {
            cluster.kill(&api.compute_of("shop").await).await;
        } else {
            api.suspend("shop").await;
        }

        let by_id = json!({"type": "execute", "stmt": {"sql_id": 7}});
        assert_eq!(idle.send(vec![by_id]).await.unwrap().rows, json!([[0, 41]]));
        assert!(temporary.execute("SELECT * FROM t", &[]).await.is_err());
        assert_eq!(code(open.execute("INSERT INTO t VALUES (2)", &[]).await), aborted());
        assert_eq!(code(open.execute("SELECT 1", &[]).await), aborted());
        assert_eq!(code(open.execute("COMMIT", &[]).await), aborted());
        assert_eq!(open.rows("SELECT n FROM t").await, json!([[0]]));
    }
}

#[tokio::test]
async fn an_idle_client_lets_its_database_sleep_and_an_open_transaction_does_not() {
    let cluster = crate::start(&["--idle-timeout-ms", "100"]).await;
    let api = cluster.api();
    let (shop, busy) = (api.create("shop").await, api.create("busy").await);
    let (mut idle, mut open) = (shop.stream(), busy.stream());
    open.rows("BEGIN").await;
    open.rows("CREATE TABLE t (n)").await;
    for _ in 0..3 {
        assert_eq!(idle.rows("SELECT 1").await, json!([[1]]));
        eventually("it sleeps", async || api.show("shop").await["state"] == "idle").await;
    }
    assert_eq!(open.execute("COMMIT", &[]).await.unwrap().position, 1);
    let usage = api.get("databases/shop/usage").await;
    assert_eq!((&usage["wakes"], &usage["commits"]), (&json!(3), &json!(0)));
}

#[tokio::test]
async fn writers_take_turns_and_snapshots_hold() {
    let cluster = crate::start(&[]).await;
    let shop = cluster.api().create("shop").await;
    let start = shop.run("CREATE TABLE t (n); INSERT INTO t VALUES (0)").await;
    let mut reader = shop.stream();
    reader.rows("BEGIN").await;
    assert_eq!(reader.rows("SELECT n FROM t").await, json!([[0]]));

    let increments = (0..400).map(|_| shop.execute("UPDATE t SET n = n + 1 RETURNING n", &[]));
    for answer in futures::future::join_all(increments).await {
        let Answer { rows, position } = answer.unwrap();
        assert_eq!(rows, json!([[position - start]]));
    }
    assert_eq!(shop.value("SELECT n FROM t").await, 400);

    // More than a snapshot may hold back in memory, so it has to read its pages from the page server.
    shop.run("CREATE TABLE large (b); INSERT INTO large VALUES (randomblob(20000000))").await;
    let seen = reader.execute("SELECT n, (SELECT count(*) FROM sqlite_schema) FROM t", &[]).await.unwrap();
    assert_eq!((seen.rows, seen.position), (json!([[0, 1]]), start));
    assert_eq!(code(reader.execute("UPDATE t SET n = -1", &[]).await), (200, "SQLITE_BUSY".to_owned()));
}

#[tokio::test]
async fn an_idle_transaction_yields_to_a_writer_and_none_of_it_commits() {
    let cluster = crate::start(&[]).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    let mut idle = shop.stream();
    idle.rows("BEGIN IMMEDIATE").await;
    idle.rows("INSERT INTO t VALUES (1)").await;
    shop.run("INSERT INTO t VALUES (2)").await;
    assert_eq!(code(idle.execute("INSERT INTO t VALUES (3)", &[]).await), aborted());
    idle.rows("ROLLBACK").await;
    assert_eq!(idle.rows("SELECT n FROM t").await, json!([[2]]));
}

#[tokio::test]
async fn transactions_that_queued_through_a_dead_gateway_do_not_keep_the_lock() {
    let cluster = crate::start(&["--gateways", "2", "--computes", "1"]).await;
    let api = cluster.api();
    let (shop, mut holder) = (api.create("shop").await, api.database("shop").stream());
    let doomed = Api::new(&cluster.manifest().gateways[1], &api.token).database("shop");
    doomed.run("CREATE TABLE t (n)").await;
    holder.rows("BEGIN IMMEDIATE").await;
    let queued = futures::future::join_all(
        (0..5).map(async |_| doomed.stream().execute("BEGIN IMMEDIATE", &[]).await),
    );
    let kill = async {
        api.until_statements("shop", "lock", 5).await;
        cluster.kill("gateway-2").await;
    };
    assert!(tokio::join!(queued, kill).0.iter().all(Result::is_err));
    holder.rows("COMMIT").await;
    // Behind five idle holders, each with its ten seconds, this would give up.
    shop.run("INSERT INTO t VALUES (1)").await;
}

#[tokio::test]
async fn a_baton_serves_once_and_only_its_own_database() {
    let cluster = crate::start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    let (mut stream, mut replay, mut other) =
        (shop.stream(), shop.stream(), api.create("other").await.stream());
    stream.rows("SELECT 1").await;
    other.baton = stream.baton.clone();
    assert_eq!(other.execute("SELECT 1", &[]).await.unwrap_err().code, "STREAM_EXPIRED");

    stream.rows("BEGIN").await;
    replay.baton = stream.baton.clone();
    stream.rows("INSERT INTO t VALUES (1)").await;
    assert!(replay.execute("INSERT INTO t VALUES (2)", &[]).await.is_err());
    stream.rows("COMMIT").await;
    assert!(replay.execute("INSERT INTO t VALUES (3)", &[]).await.is_err());
    assert_eq!(shop.rows("SELECT n FROM t").await, json!([[1]]));
}

#[tokio::test]
async fn a_cursors_baton_describes_the_stream_after_its_batch() {
    let cluster = crate::start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    let mut stream = shop.stream();
    let (large, huge) = (numbers(2_000), numbers(20_000));
    let batches: [(&[&str], bool); 4] =
        [(&["SELECT 1"], false), (&[&large], false), (&["BEGIN"], true), (&[&huge, "BEGIN"], true)];
    for (batch, opens_transaction) in batches {
        let (baton, entries) = cursor(&api, &Value::Null, batch).await;
        assert_eq!(entries.iter().filter(|entry| entry["type"] == "step_end").count(), batch.len());
        stream.baton = baton;
        api.suspend("shop").await;
        let next = stream.execute("SELECT 1", &[]).await;
        assert_eq!(next.err().map(|failure| (failure.status, failure.code)), opens_transaction.then(aborted));
    }
}

#[tokio::test]
async fn large_results_arrive_whole_and_an_unread_one_holds_up_nobody() {
    let cluster = crate::start(&[]).await;
    let api = cluster.api();
    let shop = api.create("shop").await;
    shop.run("CREATE TABLE t (n)").await;
    let endless = open_cursor(&api, &Value::Null, &[&numbers(u32::MAX)]).await;

    let rows = shop.rows(&numbers(5_000)).await;
    assert!((1..=5_000).eq(rows.as_array().unwrap().iter().map(|row| row[0].as_i64().unwrap())));
    let (_, entries) = cursor(&api, &Value::Null, &[&numbers(5_000)]).await;
    let streamed = entries.iter().filter_map(|entry| entry["row"][0]["value"].as_str()?.parse::<i64>().ok());
    assert!((1..=5_000).eq(streamed));
    drop(endless);

    // A transaction outlives a cursor that its client drops, or leaves unread.
    let mut stream = shop.stream();
    stream.rows("BEGIN").await;
    for (count, is_dropped) in [(u32::MAX, true), (12_000, false)] {
        let mut response = open_cursor(&api, &stream.baton, &[&numbers(count)]).await;
        stream.baton = first_line(&mut response).await;
        let _unread = (!is_dropped).then_some(response);
        stream.rows("INSERT INTO t VALUES (1)").await;
    }
    stream.rows("COMMIT").await;
    assert_eq!(shop.value("SELECT count(*) FROM t").await, 2);
}

#[tokio::test]
async fn a_flood_of_open_transactions_hurts_only_its_own_database() {
    let cluster = crate::start(&["--computes", "1"]).await;
    let api = cluster.api();
    let (flooded, neighbour) = (api.create("flooded").await, api.create("neighbour").await);
    let mut first = flooded.stream();
    first.rows("BEGIN").await;
    let mut opened = 1;
    let refusal = loop {
        match flooded.stream().execute("BEGIN", &[]).await {
            Ok(_) => opened += 1,
            Err(refusal) => break refusal,
        }
    };
    assert_eq!((opened, &*refusal.code), (512, "OVERLOADED"));
    assert_eq!(neighbour.run("BEGIN; CREATE TABLE t (n); COMMIT").await, 1);
    first.rows("CREATE TABLE t (n)").await;
    first.rows("COMMIT").await;
    flooded.stream().rows("BEGIN").await;
}

/// As every release up to 73f3dc6 wrote it.
#[derive(Serialize, Deserialize)]
struct EarlierBaton {
    database: DatabaseId,
    stream: u64,
    sequence: u64,
    position: u64,
    held_by: Option<(String, [u8; 8])>,
    /// None, open or aborted.
    transaction: u8,
    temporary: bool,
    writable: bool,
    session: Vec<u8>,
}

impl Format for EarlierBaton {
    const NAME: &'static str = "baton";
    const MAGIC: [u8; 4] = *b"TWbt";
    const VERSION: u16 = 2;
}

#[tokio::test]
async fn a_stream_carries_on_from_an_earlier_releases_baton() {
    let cluster = crate::start(&[]).await;
    let (api, shop) = (cluster.api(), cluster.api().create("shop").await);
    shop.run("CREATE TABLE t (v)").await;
    let secret = Credentials::load(&cluster.dir().join("credentials.json")).unwrap().secret;
    let database = api.show("shop").await["id"].as_str().unwrap().parse().unwrap();
    let earlier = |transaction: u8, end: &[u8]| {
        // One PRAGMA, no stored SQL, a last rowid of 7 and the other counters, and the two flags.
        let state = [&b"\x01\x0cforeign_keys\x00\x00\x0e\x02\x02"[..], &[transaction.min(1), 0], end];
        let baton = EarlierBaton {
            database,
            stream: 5,
            sequence: 3,
            position: 1,
            held_by: (transaction == 1).then(|| ("compute-1".into(), [9; 8])),
            transaction,
            temporary: false,
            writable: true,
            session: state.concat(),
        };
        let mut stream = shop.stream();
        stream.baton = Signer::new(&[&secret], "tidewell baton").seal(&baton).into();
        stream
    };
    // 73f3dc6 ends the state with a count of the stream's commits, and 4866da0 doesn't.
    for end in [&[4][..], &[]] {
        for transaction in 0..3 {
            let mut stream = earlier(transaction, end);
            if transaction > 0 {
                assert_eq!(code(stream.execute("INSERT INTO t VALUES (1)", &[]).await), aborted());
                stream.rows("ROLLBACK").await;
            }
            assert_eq!(stream.rows("PRAGMA foreign_keys").await, json!([[0]]));
            assert_eq!(stream.rows("SELECT last_insert_rowid(), count(*) FROM t").await, json!([[7, 0]]));
        }
    }
}
