use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;

const PATIENCE: Duration = Duration::from_secs(3);

async fn listen() -> (TcpListener, Arc<Pool>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    // By name, whose first address may be one of IPv6 where nothing listens.
    let pool = Pool::new("localhost", listener.local_addr().unwrap().port(), false).unwrap();
    (listener, pool)
}

async fn answer(socket: &mut TcpStream, pieces: impl IntoIterator<Item = &[u8]>, gap: Duration) {
    socket.set_nodelay(true).unwrap();
    let mut request = Vec::new();
    while !request.ends_with(b"\r\n\r\n") {
        request.push(socket.read_u8().await.unwrap());
    }
    for piece in pieces {
        socket.write_all(piece).await.unwrap();
        tokio::time::sleep(gap).await;
    }
}

async fn fetch(pool: &Arc<Pool>) -> Attempt<Vec<u8>> {
    send(pool, http::Request::default(), None, PATIENCE).await?.bytes().await
}

#[tokio::test]
async fn every_framing_is_read_however_it_is_split_and_only_a_clean_connection_is_kept() {
    let (listener, pool) = listen().await;
    let mut kept = None;
    for (text, stays_open) in [
        ("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nhello", true),
        (
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2;x\r\nhe\r\n3\r\nllo\r\n0\r\nlate: 1\r\n\r\n",
            true,
        ),
        ("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\ncontent-length: 5\r\n\r\nhello", true),
        ("HTTP/1.1 200 OK\r\nConnection: Close\r\ncontent-length: 5\r\n\r\nhello", false),
        ("HTTP/1.0 200 OK\r\n\r\nhello", false),
    ] {
        for split in [1, 7, 1000] {
            let serve = async {
                let mut socket = match kept.take() {
                    Some(socket) => socket,
                    None => listener.accept().await.unwrap().0,
                };
                answer(&mut socket, text.as_bytes().chunks(split), Duration::from_millis(1)).await;
                kept = stays_open.then_some(socket);
            };
            assert_eq!(tokio::join!(fetch(&pool), serve).0.unwrap(), b"hello", "{text}");
        }
    }
}

#[tokio::test]
async fn a_slow_answer_is_waited_for_and_a_silent_or_broken_one_is_not() {
    let outcome = async |text: String, gap_ms, hangs_up: bool| {
        let (listener, pool) = listen().await;
        let serve = async {
            let mut socket = listener.accept().await.unwrap().0;
            answer(&mut socket, text.as_bytes().chunks(1), Duration::from_millis(gap_ms)).await;
            (!hangs_up).then_some(socket)
        };
        tokio::join!(fetch(&pool), serve).0
    };
    let start = |bytes| format!("HTTP/1.1 200 OK\r\ncontent-length: 200\r\n\r\n{}", "x".repeat(bytes));
    let (slow, mute, stalled, cut, cut_chunks) = tokio::join!(
        outcome(start(200), 20, false),
        outcome(String::new(), 0, false),
        outcome(start(9), 0, false),
        outcome(start(9), 0, true),
        outcome("HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\nx\r\n".into(), 0, true),
    );
    assert_eq!(slow.unwrap().len(), 200);
    assert!(matches!([mute, stalled], [Err(Fault::Silent), Err(Fault::Silent)]));
    assert!(matches!([cut, cut_chunks], [Err(Fault::Failed(_)), Err(Fault::Failed(_))]));
}

#[tokio::test]
async fn a_discarded_body_leaves_its_connection_fit_for_the_next_request() {
    let (listener, pool) = listen().await;
    let serve = async {
        let mut socket = listener.accept().await.unwrap().0;
        let long = [&b"HTTP/1.1 200 OK\r\ncontent-length: 700001\r\n\r\n"[..], &[7; 700_001]];
        answer(&mut socket, long, Duration::ZERO).await;
        answer(&mut socket, [&b"HTTP/1.1 200 OK\r\ncontent-length: 4\r\n\r\nnext"[..]], Duration::ZERO).await;
        socket
    };
    let ask = async {
        Box::new(send(&pool, http::Request::default(), None, PATIENCE).await.unwrap()).discard().await;
        fetch(&pool).await.unwrap()
    };
    assert_eq!(tokio::join!(ask, serve).0, b"next");
}

#[tokio::test]
async fn a_long_body_comes_whole_however_it_is_split_and_a_broken_one_gives_what_came() {
    let body: Vec<_> = (0..25_000u32).flat_map(u32::to_le_bytes).collect();
    let text = [b"HTTP/1.1 200 OK\r\ncontent-length: 100000\r\n\r\n", &body[..]].concat();
    let (listener, pool) = listen().await;
    let splits = [text.len() - body.len() + 1000, 9000, text.len()];
    let serve = async {
        let mut socket = listener.accept().await.unwrap().0;
        for split in splits {
            answer(&mut socket, text.chunks(split), Duration::from_millis(1)).await;
        }
        answer(&mut socket, [&text[..text.len() - 7]], Duration::ZERO).await;
        drop(socket);
        let mut socket = listener.accept().await.unwrap().0;
        answer(&mut socket, [&text[..text.len() - 7]], Duration::ZERO).await;
        socket
    };
    let ask = async {
        for _ in splits {
            assert!(fetch(&pool).await.unwrap() == body);
        }
        let (cut, mut bytes) =
            (send(&pool, http::Request::default(), None, PATIENCE).await.unwrap(), Vec::new());
        assert!(matches!(
            Box::new(cut).append_to(&mut bytes, &AtomicUsize::new(0)).await,
            Err(Fault::Failed(_))
        ));
        assert!(bytes == body[..body.len() - 7]);
        assert!(matches!(fetch(&pool).await, Err(Fault::Silent)));
    };
    tokio::join!(ask, serve);
}

const WHOLE: &[u8] = b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\nok";

async fn accept_and_answer(listener: &TcpListener, text: &[u8]) -> TcpStream {
    let mut socket = listener.accept().await.unwrap().0;
    answer(&mut socket, [text], Duration::ZERO).await;
    socket
}

#[tokio::test]
async fn a_connection_that_has_brought_a_servers_error_is_not_used_again() {
    let (listener, pool) = listen().await;
    let failure = b"HTTP/1.1 500 Oh\r\ncontent-length: 2\r\n\r\nno";
    let (_, _bad) = tokio::join!(fetch(&pool), accept_and_answer(&listener, failure));
    let retry = async { assert_eq!(fetch(&pool).await.unwrap(), b"ok") };
    tokio::join!(retry, accept_and_answer(&listener, WHOLE));
}

#[tokio::test]
async fn one_silent_connection_ends_those_that_have_been_idle_as_long() {
    let (listener, pool) = listen().await;
    let both = async { [listener.accept().await.unwrap().0, listener.accept().await.unwrap().0] };
    let serve = async {
        let mut sockets = both.await;
        for socket in &mut sockets {
            answer(socket, [WHOLE], Duration::ZERO).await;
        }
        sockets
    };
    let (.., _dropped_on_the_way) = tokio::join!(fetch(&pool), fetch(&pool), serve);
    assert!(matches!(fetch(&pool).await, Err(Fault::Silent)));
    let retry = async { assert_eq!(fetch(&pool).await.unwrap(), b"ok") };
    tokio::join!(retry, accept_and_answer(&listener, WHOLE));
}

#[tokio::test]
async fn a_call_of_any_kind_leaves_a_dead_connection_behind() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = [format!("http://{}", listener.local_addr().unwrap())];
    let bucket = crate::Bucket {
        urls: &urls,
        name: "bucket",
        region: "region",
        keys: crate::fixed_keys("id", "secret"),
        allows_plain_http: true,
        style: Default::default(),
    };
    let client = crate::Client::connect(&bucket).unwrap();
    // Each connection answers one request, and then passes nothing. Its client must not have given up on it yet.
    let serve = async {
        let mut dead = Vec::<TcpStream>::new();
        loop {
            let mut socket = listener.accept().await.unwrap().0;
            if let Some(last) = dead.last_mut() {
                let is_closed = timeout(Duration::from_millis(50), last.read_to_end(&mut Vec::new())).await;
                assert!(is_closed.is_err(), "the call has waited out its patience");
            }
            let text = match dead.len() {
                ..2 => "HTTP/1.1 206 OK\r\ncontent-range: bytes 0-0/1\r\ncontent-length: 1\r\n\r\nx",
                _ => "HTTP/1.1 200 OK\r\netag: d41d8cd98f00b204e9800998ecf8427e\r\ncontent-length: 0\r\n\r\n",
            };
            answer(&mut socket, [text.as_bytes()], Duration::ZERO).await;
            dead.push(socket);
        }
    };
    let calls = async {
        client.head("key").await.unwrap();
        client.head("key").await.unwrap();
        client.put("key", Vec::new()).await.unwrap();
    };
    tokio::select! {
        () = calls => {}
        () = serve => {}
    }
}
