//! What a client can make a gateway hold. These write WebSocket frames by hand, since a library keeps its manners.

use std::time::Duration;

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{peak_mib, send_head, team};
use crate::start;

const MIB: usize = 1 << 20;
const TEXT: u8 = 0x81;
const PING: u8 = 0x89;
const PONG: u8 = 0x8a;

fn frame(first: u8, payload: &[u8]) -> Vec<u8> {
    let length = match payload.len() {
        short @ ..126 => vec![0x80 | short as u8],
        long => [&[0xff][..], &(long as u64).to_be_bytes()].concat(),
    };
    [&[first][..], &length, &[0; 4], payload].concat()
}

struct Socket(BufReader<TcpStream>);

impl Socket {
    async fn upgraded(api: &Api) -> Self {
        let mut stream =
            BufReader::new(TcpStream::connect(api.url.trim_start_matches("http://")).await.unwrap());
        let head = "GET /db/shop/ HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
                    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";
        stream.write_all(head.as_bytes()).await.unwrap();
        while stream.read_line(&mut String::new()).await.unwrap() > 2 {}
        Self(stream)
    }

    async fn greeted(api: &Api) -> Self {
        let mut socket = Self::upgraded(api).await;
        assert_eq!(socket.exchange(json!({"type": "hello", "jwt": api.token})).await["type"], "hello_ok");
        socket
    }

    async fn exchange(&mut self, message: Value) -> Value {
        self.0.write_all(&frame(TEXT, message.to_string().as_bytes())).await.unwrap();
        self.receive().await
    }

    async fn receive(&mut self) -> Value {
        loop {
            let first = self.0.read_u8().await.unwrap();
            let length = match self.0.read_u8().await.unwrap() {
                126 => self.0.read_u16().await.unwrap().into(),
                127 => self.0.read_u64().await.unwrap() as usize,
                short => usize::from(short),
            };
            let mut payload = vec![0; length];
            self.0.read_exact(&mut payload).await.unwrap();
            if first != PING {
                return serde_json::from_slice(&payload)
                    .unwrap_or_else(|_| panic!("{first:x}: {}", String::from_utf8_lossy(&payload)));
            }
        }
    }

    async fn ask(&mut self, request: Value) -> Value {
        self.exchange(json!({"type": "request", "request_id": 1, "request": request})).await
    }

    /// Sends `bytes` over and over until the gateway stops taking them, and gives how many MiB it took.
    async fn flood(&mut self, bytes: &[u8], mib_max: usize) -> usize {
        let mut sent = 0;
        while sent < mib_max * MIB
            && matches!(timeout(Duration::from_secs(2), self.0.write_all(bytes)).await, Ok(Ok(())))
        {
            sent += bytes.len();
        }
        sent / MIB
    }
}

async fn with_shop() -> (Cluster, Api) {
    let cluster = start(&["--computes", "1"]).await;
    let red = team(&cluster, "red").await;
    red.create("shop").await;
    (cluster, red)
}

/// Leaves the team about 7 MiB of its share for large requests, for as long as these are kept.
async fn fill_share(api: &Api) -> Vec<TcpStream> {
    let mut held = Vec::new();
    for _ in 0..8 {
        let mut socket = send_head(api, "POST /db/shop/v3/pipeline", 32 * MIB).await;
        socket.write_all(&vec![b' '; 31 * MIB + MIB / 8]).await.unwrap();
        held.push(socket);
    }
    // Bytes count only once the gateway has read them, and until then a later request could take their room.
    // Another test's connection may have the same local port, so both ends must match.
    let ports = |it: &TcpStream| {
        [it.local_addr(), it.peer_addr()].map(|end| format!(":{:04X} ", end.unwrap().port()))
    };
    let connections: Vec<_> = held.iter().map(ports).collect();
    let is_ours = |line: &str| connections.iter().any(|ends| ends.iter().all(|end| line.contains(end)));
    tidewell_testkit::eventually("the kernel's queues are empty", async || {
        let sockets = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let mut ours = sockets.lines().filter(|line| line.contains(" 01 ") && is_ours(line));
        ours.all(|line| line.contains(" 01 00000000:00000000 "))
    })
    .await;
    held
}

#[tokio::test]
async fn pings_are_not_read_while_their_pongs_are_not() {
    let (_cluster, red) = with_shop().await;
    let taken = Socket::upgraded(&red).await.flood(&frame(PING, &[0; 125]).repeat(8000), 100).await;
    assert!(taken < 100, "the gateway holds pongs for {taken} MiB");
}

#[tokio::test]
async fn pongs_between_fragments_do_not_hide_a_messages_size() {
    let (_cluster, red) = with_shop().await;
    let fragment = |first| [frame(first, &[b' '; 32 << 10]), frame(PONG, &[])].concat();
    let mut stranger = Socket::upgraded(&red).await;
    stranger.0.write_all(&fragment(1)).await.unwrap();
    assert!(stranger.flood(&fragment(0), 30).await < 30, "a socket with no token sent 30 MiB");

    let _held = fill_share(&red).await;
    let mut member = Socket::greeted(&red).await;
    member.0.write_all(&fragment(1)).await.unwrap();
    member.flood(&fragment(0), 30).await;
    let mut farewell = Vec::new();
    timeout(Duration::from_secs(20), member.0.read_to_end(&mut farewell)).await.expect("it is closed").ok();
}

#[tokio::test]
async fn stored_sql_counts_against_its_teams_share() {
    let (cluster, red) = with_shop().await;
    let store = json!({"type": "store_sql", "sql_id": 1, "sql": " ".repeat(4 * MIB - 1000)});
    let mut sockets = Vec::new();
    for _ in 0..64 {
        let mut socket = Socket::greeted(&red).await;
        assert_eq!(socket.ask(store.clone()).await["type"], "response_ok");
        sockets.push(socket);
    }
    let mut last = Socket::greeted(&red).await;
    assert_eq!(last.ask(store.clone()).await["error"]["code"], "OVERLOADED");
    assert_eq!(Socket::greeted(&cluster.api()).await.ask(store.clone()).await["type"], "response_ok");
    sockets[0].ask(json!({"type": "close_sql", "sql_id": 1})).await;
    assert_eq!(last.ask(store).await["type"], "response_ok");
}

#[tokio::test]
async fn a_translated_request_counts_for_its_json() {
    let (_cluster, red) = with_shop().await;
    let mut socket = Socket::greeted(&red).await;
    socket.ask(json!({"type": "open_stream", "stream_id": 1})).await;
    for (id, filler) in [(1, "x"), (2, "\x01")] {
        socket.ask(json!({"type": "store_sql", "sql_id": id, "sql": format!("/*{}*/ SELECT 1", filler.repeat(MIB))})).await;
    }
    let _held = fill_share(&red).await;
    let mut run = async |id| {
        let steps = [json!({"stmt": {"sql_id": id}}), json!({"stmt": {"sql_id": id}})];
        socket.ask(json!({"type": "batch", "stream_id": 1, "batch": {"steps": steps}})).await
    };
    // The last of the bodies may still be on its way.
    tidewell_testkit::eventually("the escapes don't fit", async || {
        run(2).await["error"]["code"] == "OVERLOADED"
    })
    .await;
    assert_eq!(run(1).await["type"], "response_ok");
}

#[tokio::test]
async fn a_request_of_millions_of_steps_is_refused_unparsed() {
    let (cluster, red) = with_shop().await;
    let batch = format!(r#""batch":{{"steps":[{}{{"stmt":{{}}}}]}}"#, r#"{"stmt":{}},"#.repeat(1_100_000));
    for (path, body) in [
        ("v3/pipeline", format!(r#"{{"requests":[{{"type":"batch",{batch}}}]}}"#)),
        ("v3/cursor", format!("{{{batch}}}")),
        ("v1/batch", format!("{{{batch}}}")),
    ] {
        let refusal =
            Api::send(red.request("POST", &format!("/db/shop/{path}")).body(body)).await.expect_err(path);
        assert!(refusal.status == 400 && refusal.message.contains("2000000"), "{path}: {refusal:?}");
    }
    assert!(peak_mib(&cluster, "compute-1") < 200);
}

#[tokio::test]
async fn the_errors_of_a_failed_request_count_against_its_own_team() {
    let (_cluster, red) = with_shop().await;
    let mut stream = red.database("shop").stream();
    stream.rows("BEGIN").await;
    let _held = fill_share(&red).await;
    let steps = vec![json!({"stmt": {"sql_id": "malformed"}}); 40_000];
    let body = json!({"baton": stream.baton, "requests": [{"type": "batch", "batch": {"steps": steps}}]})
        .to_string();
    let answer_bytes = async || {
        let answer = Api::send(red.request("POST", "/db/shop/v3/pipeline").body(body.clone())).await.unwrap();
        answer.bytes().await.unwrap().len()
    };
    tidewell_testkit::eventually("there is no room for an error for each", async || {
        answer_bytes().await < 4096
    })
    .await;
}

#[tokio::test]
async fn a_request_that_has_been_sent_on_no_longer_counts_as_parsed() {
    let (_cluster, red) = with_shop().await;
    let mut holder = red.database("shop").stream();
    holder.rows("CREATE TABLE t (x)").await;
    let _held = fill_share(&red).await;
    // Each is 0.5 MiB as JSON and 2.4 MiB parsed, so the room that is left has two in both forms.
    let insert = format!("INSERT INTO t VALUES (coalesce({}))", ["?"; 100].join(","));
    let steps = vec![json!({"stmt": {"sql": insert, "args": vec![json!({"type": "null"}); 100]}}); 280];
    let batch = json!({"type": "batch", "stream_id": 1, "batch": {"steps": steps}});
    holder.rows("BEGIN IMMEDIATE").await;
    let mut waiting = Vec::new();
    for count in 1..=4 {
        let (mut socket, batch) = (Socket::greeted(&red).await, batch.clone());
        socket.ask(json!({"type": "open_stream", "stream_id": 1})).await;
        waiting.push(tokio::spawn(async move { socket.ask(batch).await }));
        tidewell_testkit::eventually("it waits for the lock", async || {
            assert!(!waiting.iter().any(|it| it.is_finished()), "batch {count} is refused");
            holder.rows("SELECT 1").await;
            red.get("databases/shop/running").await["running"].as_array().unwrap().len() > count
        })
        .await;
    }
    holder.rows("COMMIT").await;
    for answer in waiting {
        assert_eq!(answer.await.unwrap()["type"], "response_ok");
    }
}

#[tokio::test]
async fn idle_streams_take_no_more_than_their_teams_share() {
    let (cluster, red) = with_shop().await;
    let open =
        |id| json!({"type": "request", "request_id": 1, "request": {"type": "open_stream", "stream_id": id}});
    let opens = Vec::from_iter((0..1024).flat_map(|id| frame(TEXT, open(id).to_string().as_bytes())));
    let (before, mut sockets) = (peak_mib(&cluster, "gateway-1"), Vec::new());
    let refusal = loop {
        let (mut socket, mut last) = (Socket::greeted(&red).await, Value::Null);
        socket.0.write_all(&opens).await.unwrap();
        for _ in 0..1024 {
            last = socket.receive().await;
        }
        sockets.push(socket);
        if last["type"] != "response_ok" {
            break last;
        }
    };
    assert_eq!(refusal["error"]["code"], "OVERLOADED");
    let grown = peak_mib(&cluster, "gateway-1") - before;
    assert!(sockets.len() >= 10 && grown < 300, "{} sockets took {grown} MiB", sockets.len());
}

#[tokio::test]
async fn a_revoked_tokens_socket_costs_its_team_nothing() {
    let (_cluster, red) = with_shop().await;
    let reader = super::granted(&red, "databases/shop/tokens", json!({"access": "read_only"})).await;
    let mut socket = Socket::greeted(&reader).await;
    let stmt = json!({"sql": "SELECT 1"});
    let requests = [
        json!({"type": "open_stream", "stream_id": 1}),
        json!({"type": "execute", "stream_id": 1, "stmt": stmt}),
        json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": {"steps": [{"stmt": stmt}]}}),
        json!({"type": "fetch_cursor", "cursor_id": 1, "max_count": 9}),
        json!({"type": "close_cursor", "cursor_id": 1}),
        json!({"type": "close_stream", "stream_id": 1}),
    ];
    let mut bytes_after_a_round = async || {
        for request in &requests {
            socket.ask(request.clone()).await;
        }
        red.get("databases/shop/usage").await["bytes_sent"].as_u64().unwrap()
    };
    let before = bytes_after_a_round().await;
    assert!(before > 0);
    red.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
    assert_eq!(bytes_after_a_round().await, before);
}

#[tokio::test]
async fn unread_answers_in_plain_json_count_against_their_teams_share() {
    let (cluster, red) = with_shop().await;
    let body =
        r#"{"requests":[{"type":"execute","stmt":{"sql":"SELECT zeroblob(9000000)"}},{"type":"close"}]}"#;
    let ask =
        |api: &Api, name: &str| Api::send(api.request("POST", &format!("/db/{name}/v3/pipeline")).body(body));
    let (_held, mut unread) = (fill_share(&red).await, Vec::new());
    // A compute holds only so much for one database, and each answer holds a part on the gateway.
    let refusal = loop {
        let name = format!("shop-{}", unread.len());
        red.create(&name).await;
        match ask(&red, &name).await {
            Ok(answer) => unread.push(answer),
            Err(refusal) => break refusal,
        }
        assert!(unread.len() < 60, "the gateway holds more than the team's share");
    };
    assert!(refusal.message.contains("too large to hold"), "{refusal:?}");
    let blue = team(&cluster, "blue").await;
    blue.create("shop").await;
    ask(&blue, "shop").await.unwrap().bytes().await.unwrap();
}

/// An open bug. Only a statement is checked against the database's revocations.
#[tokio::test]
#[should_panic(expected = "a revoked token is greeted")]
async fn a_revoked_database_token_is_not_greeted() {
    let (_cluster, red) = with_shop().await;
    let token = red.post("databases/shop/tokens", json!({"access": "read_write"})).await["token"].take();
    red.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
    let greeting = Socket::upgraded(&red).await.exchange(json!({"type": "hello", "jwt": token})).await;
    assert_ne!(greeting["type"], "hello_ok", "a revoked token is greeted");
}
