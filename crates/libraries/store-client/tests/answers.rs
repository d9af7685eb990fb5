//! What the client makes of a store's odd answers.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_store_client::{Bucket, Client, Error, Urgency};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

type Answer = (u16, String);

/// Gives its answers in turn, and then the last again and again. Keeps each request's first line.
async fn store(answers: impl IntoIterator<Item = Answer>) -> (Client, Arc<Mutex<Vec<String>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = &[format!("http://{}", listener.local_addr().unwrap())];
    let (mut answers, asked) = (VecDeque::from_iter(answers), Arc::new(Mutex::new(Vec::new())));
    let lines = asked.clone();
    tokio::spawn(async move {
        loop {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            let mut head = String::new();
            while socket.read_line(&mut head).await.unwrap() > 2 {}
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            socket.read_exact(&mut vec![0; length.unwrap_or(0)]).await.unwrap();
            lines.lock().extend(head.lines().next().map(String::from));
            let (status, body) =
                if answers.len() > 1 { answers.pop_front().unwrap() } else { answers[0].clone() };
            let length = body.len();
            let answer =
                format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}");
            socket.write_all(answer.as_bytes()).await.unwrap();
        }
    });
    let bucket =
        Bucket { urls, name: "b", region: "r", keys: tidewell_store_client::fixed_keys("id", "secret") };
    (Client::connect(&bucket).unwrap(), asked)
}

fn error(status: u16, code: &str) -> Answer {
    (status, format!("<Error><Code>{code}</Code><Message>at https://inside.example</Message></Error>"))
}

#[tokio::test]
async fn a_200_without_the_calls_whole_result_is_a_failure() {
    let declaration = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n\n";
    let bodies = [
        "",
        declaration,
        "<html></html>",
        "<CopyObjectResult><ETag>",
        "<ListBucketResult>",
        &error(200, "InternalError").1,
    ];
    let refused = async |body: &str| {
        let client = store([(200, body.into())]).await.0;
        let keys = ["a".into()];
        let outcomes = tokio::join!(
            client.copy("a", "b"),
            client.list("db/"),
            client.delete(&keys),
            client.create_multipart("a"),
            client.put("a", vec!["bytes".into()])
        );
        let errors =
            [outcomes.0.err(), outcomes.1.err(), outcomes.2.err(), outcomes.3.err(), outcomes.4.err()];
        assert_eq!(errors, [Some(Error::Unavailable); 5], "{body}");
    };
    futures::future::join_all(bodies.map(refused)).await;

    let whole = format!("{declaration}  \n<CopyObjectResult xmlns=\"x\"><ETag>e</ETag></CopyObjectResult>");
    let (client, asked) = store([(200, String::new()), (200, whole)]).await;
    client.copy("a", "b").await.unwrap();
    assert_eq!(asked.lock().len(), 2);
}

#[tokio::test]
async fn a_listing_repeats_only_the_page_that_failed() {
    let page = |key: &str, more: &str| {
        let object =
            format!("<Key>{key}</Key><LastModified>2026-01-01T00:00:00.000Z</LastModified><Size>1</Size>");
        (200, format!("<ListBucketResult><Contents>{object}</Contents>{more}</ListBucketResult>"))
    };
    let more = "<IsTruncated>true</IsTruncated><NextContinuationToken>t/1=</NextContinuationToken>";
    let no_token = page("db/x", "<IsTruncated>true</IsTruncated>");
    let (client, asked) =
        store([page("db/a", more), error(500, "InternalError"), no_token, page("db/b", "")]).await;
    assert_eq!(client.list("db/").await.unwrap(), ["db/a", "db/b"]);
    let resumed: Vec<_> = asked.lock().iter().map(|line| line.contains("token=t%2F1%3D")).collect();
    assert_eq!(resumed, [false, true, true, true]);
}

#[tokio::test]
async fn a_deletion_that_spares_a_key_is_repeated() {
    let result =
        |inside: &str| (200, format!("<DeleteResult><Deleted><Key>a</Key></Deleted>{inside}</DeleteResult>"));
    let (client, asked) =
        store([result(&error(0, "InternalError").1), result(&error(0, "NoSuchKey").1)]).await;
    client.delete(&["a".into(), "b".into()]).await.unwrap();
    assert_eq!(asked.lock().len(), 2);
}

#[tokio::test]
async fn only_a_missing_key_is_missing_and_only_the_range_asked_for_is_taken() {
    let cases = [
        (error(404, "NoSuchKey"), Error::Missing),
        (error(404, "NoSuchBucket"), Error::Unavailable),
        (error(403, "AccessDenied"), Error::Unavailable),
        (error(416, "InvalidRange"), Error::CutShort),
        (error(503, "SlowDown"), Error::Throttled),
        ((429, String::new()), Error::Throttled),
        ((200, "1234".into()), Error::Unavailable),
        ((206, "1234".into()), Error::Unavailable),
    ];
    let check = async |(answer, expected): (Answer, Error)| {
        let outcome = store([answer.clone()]).await.0.get_range("a", 4..8, Urgency::Background).await;
        assert_eq!(outcome.unwrap_err(), expected, "{answer:?}");
    };
    futures::future::join_all(cases.map(check)).await;
}
