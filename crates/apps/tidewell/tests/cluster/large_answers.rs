//! The largest requests and answers arrive whole or are refused, and cost other databases nothing.

use serde_json::json;
use tidewell_testkit::{Api, eventually};

use crate::start;

/// JSON takes six bytes for each of these characters, which is more than a message between nodes may hold.
const CONTROL_CHARACTERS: usize = 29 << 20;

/// One field of a protobuf message.
fn field(tag: u8, content: &[u8]) -> Vec<u8> {
    let (mut bytes, mut length) = (vec![tag << 3 | 2], content.len());
    while length > 127 {
        bytes.push(length as u8 | 128);
        length >>= 7;
    }
    [&bytes, &[length as u8][..], content].concat()
}

#[tokio::test]
async fn a_huge_row_leaves_a_cursor_in_parts() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    let sql = format!("SELECT CAST(zeroblob({CONTROL_CHARACTERS}) AS TEXT) AS text UNION ALL SELECT 'last'");
    let body = json!({"batch": {"steps": [{"stmt": {"sql": sql}}]}}).to_string();
    let answer = Api::send(api.request("POST", "/db/shop/v3/cursor").body(body)).await.unwrap();

    let answer = answer.text().await.unwrap();
    let [_baton, _begin, huge, last, end] = answer.lines().collect::<Vec<_>>()[..] else {
        panic!("five lines")
    };
    let row = r#"{"type":"row","row":[{"type":"text","value":"TEXT"}]}"#;
    assert!(huge == row.replace("TEXT", &r"\u0000".repeat(CONTROL_CHARACTERS)));
    assert_eq!(last, row.replace("TEXT", "last"));
    assert!(end.contains("step_end"));
}

#[tokio::test]
async fn a_request_that_swells_as_json_is_refused() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    let argument = field(3, &field(4, &vec![1; CONTROL_CHARACTERS]));
    let stmt = field(1, &[field(1, b"SELECT length(?)"), argument].concat());
    let request = api.request("POST", "/db/shop/v3-protobuf/pipeline").body(field(2, &field(2, &stmt)));
    assert_eq!(Api::send(request).await.expect_err("it is too large").status, 413);
}

#[tokio::test]
async fn a_refusal_quotes_only_the_start_of_a_bad_value() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    // JSON takes one byte for this character, and a quotation six.
    let argument = json!({"type": "integer", "value": "\x7f".repeat(CONTROL_CHARACTERS)});
    let stmt = json!({"sql": "SELECT ?", "args": [argument]});
    let pipeline = json!({"requests": [{"type": "execute", "stmt": stmt}]});
    for (path, body) in [("/db/shop/v3/pipeline", pipeline), ("/db/shop/v1/execute", json!({"stmt": stmt}))] {
        let refusal = Api::send(api.request("POST", path).body(body.to_string())).await.expect_err(path);
        assert_eq!((refusal.status, refusal.message.len()), (400, 4096), "{path}");
    }
}

#[tokio::test]
async fn unread_answers_count_against_their_databases_memory() {
    let cluster = start(&["--node-option", "compute=--sql-memory-mb=256"]).await;
    let api = cluster.api();
    let (shop, neighbour) = (api.create("shop").await, api.create("neighbour").await);
    // Either fits in the half that one database can have, but not both.
    let large = "SELECT length(randomblob(70000000))";
    let stmt = json!({"sql": "SELECT CAST(zeroblob(12000000) AS TEXT)"});
    for (endpoint, body) in [
        ("pipeline", json!({"requests": [{"type": "execute", "stmt": stmt}]}).to_string()),
        ("cursor", json!({"batch": {"steps": [{"stmt": stmt}]}}).to_string()),
    ] {
        let unread =
            Api::send(api.request("POST", &format!("/db/shop/v3/{endpoint}")).body(body)).await.unwrap();
        assert_eq!(shop.execute(large, &[]).await.expect_err(endpoint).code, "SQLITE_NOMEM");
        assert_eq!(neighbour.value("SELECT length(randomblob(1000000))").await, 1_000_000);
        drop(unread);
        eventually("the memory is given back", async || shop.execute(large, &[]).await.is_ok()).await;
    }
}

#[tokio::test]
async fn a_translated_answer_counts_at_the_gateway_until_it_is_read() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    // Three of these are more than a team may have there.
    let sql = "SELECT CAST(zeroblob(16000000) AS TEXT)";
    let send = |path, body: Vec<u8>| Api::send(api.request("POST", path).body(body));
    let pipeline = || send("/db/shop/v1/execute", json!({"stmt": {"sql": sql}}).to_string().into());
    let batch = field(2, &field(1, &field(2, &field(1, sql.as_bytes()))));
    let mut cursor = send("/db/shop/v3-protobuf/cursor", batch).await.unwrap();
    let mut received = 0;
    while received < 4096 {
        received += cursor.chunk().await.unwrap().unwrap().len();
    }
    let unread = pipeline().await.unwrap();

    assert!(pipeline().await.expect_err("there is no room").message.contains("too large to hold"));
    drop((cursor, unread));
    eventually("there is room again", async || pipeline().await.is_ok()).await;
}
