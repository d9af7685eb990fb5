//! What the client makes of a store's odd answers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use md5::{Digest, Md5};
use parking_lot::Mutex;
use tidewell_core::Timestamp;
use tidewell_store_client::{Bucket, Client, Encryption, Error, Style, Urgency};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

type Answer = (u16, String);

/// Gives its answers in turn, and then the last again and again. Keeps each request's head. A body may start with
/// headers, and an empty line.
async fn store(answers: impl IntoIterator<Item = Answer>) -> (Client, Arc<Mutex<Vec<String>>>) {
    let mut answers = VecDeque::from_iter(answers);
    store_by(move |_, _| if answers.len() > 1 { answers.pop_front().unwrap() } else { answers[0].clone() })
        .await
}

/// The same, with each answer made from the request's head and body.
async fn store_by(
    answer: impl FnMut(&str, Vec<u8>) -> Answer + Send + 'static,
) -> (Client, Arc<Mutex<Vec<String>>>) {
    store_in(Style::default(), answer).await
}

async fn store_in(
    style: Style,
    mut answer: impl FnMut(&str, Vec<u8>) -> Answer + Send + 'static,
) -> (Client, Arc<Mutex<Vec<String>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let host = if style.is_virtual_hosted { "localhost" } else { "127.0.0.1" };
    let urls = &[format!("http://{host}:{}", listener.local_addr().unwrap().port())];
    let asked = Arc::new(Mutex::new(Vec::new()));
    let lines = asked.clone();
    tokio::spawn(async move {
        loop {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            let mut head = String::new();
            while socket.read_line(&mut head).await.unwrap() > 2 {}
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            let mut sent = vec![0; length.unwrap_or(0)];
            socket.read_exact(&mut sent).await.unwrap();
            let (status, body) = answer(&head, sent);
            lines.lock().push(head);
            let (headers, body) = body.split_at(body.find("\r\n\r\n").map_or(0, |at| at + 2));
            let body = body.strip_prefix("\r\n").unwrap_or(body);
            let framing = format!("connection: close\r\ncontent-length: {}", body.len());
            let answer = format!("HTTP/1.1 {status} \r\n{headers}{framing}\r\n\r\n{body}");
            socket.write_all(answer.as_bytes()).await.unwrap();
        }
    });
    let bucket = Bucket {
        urls,
        name: "b",
        region: "r",
        allows_plain_http: false,
        style,
        keys: tidewell_store_client::fixed_keys("id", "secret"),
    };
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
        store([result(""), result(&error(0, "InternalError").1), result(&error(0, "NoSuchKey").1)]).await;
    client.delete(&["a".into(), "b".into()]).await.unwrap();
    // The first finds out whether the bucket is versioned.
    assert_eq!(asked.lock().len(), 3);
}

const MARKED: &str =
    "<DeleteResult><Deleted><Key>k</Key><DeleteMarker>true</DeleteMarker></Deleted></DeleteResult>";

#[tokio::test]
async fn in_a_versioned_bucket_each_version_is_deleted_and_none_is_hidden_first() {
    let entry = |kind, key, id| {
        format!("<{kind}><Key>d/{key}</Key><VersionId>{id}</VersionId><Owner><ID>o</ID></Owner></{kind}>")
    };
    let page = |next: Option<(&str, &str)>, entries: &[String]| {
        let next = next.map(|(key, id)| {
            format!("<IsTruncated>true</IsTruncated><NextKeyMarker>d/{key}</NextKeyMarker><NextVersionIdMarker>{id}</NextVersionIdMarker>")
        });
        format!(
            "<ListVersionsResult><Name>b</Name>{}{}</ListVersionsResult>",
            next.unwrap_or_default(),
            entries.concat()
        )
    };
    let mut pages = VecDeque::from([
        page(
            Some(("a1", "3")),
            &[entry("Version", "a1", "1"), entry("DeleteMarker", "a1", "2"), entry("Version", "a1", "3")],
        ),
        page(Some(("b1", "5")), &[entry("Version", "a1", "null"), entry("Version", "b1", "5")]),
        page(None, &[entry("Version", "z1", "6"), entry("Version", "z12", "7")]),
        page(None, &[entry("Version", "z12", "7")]),
    ]);
    let deletions = Arc::new(Mutex::new(Vec::new()));
    let sent = deletions.clone();
    let (client, asked) = store_by(move |head, body| {
        if head.starts_with("GET") {
            return (200, pages.pop_front().unwrap());
        }
        let body = String::from_utf8(body).unwrap();
        let texts = body.split('<').filter_map(|part| part.split_once('>')).map(|(_, text)| text);
        sent.lock().push(texts.filter(|text| !text.is_empty()).collect::<Vec<_>>().join(" "));
        (200, MARKED.into())
    })
    .await;
    client.delete(&["d/a1".into(), "d/z1".into()]).await.unwrap();
    assert_eq!(*deletions.lock(), ["d/a1.absent", "d/a1 1 d/a1 3 d/a1 null d/z1 6 d/a1 2"]);
    let asked = asked.lock();
    assert!(asked[2].contains("key-marker=d%2Fa1&prefix=d%2F&version-id-marker=3&"), "{}", asked[2]);
    assert!(asked[3].contains("key-marker=d%2Fz&prefix=d%2F&versions="), "{}", asked[3]);
}

/// A bucket with versions of `d/a`, which it lists one at a time with MinIO's markers. It ignores so many deletions.
/// Gives the versions that outlast the key's deletion.
async fn versions_left(mut versions: Vec<u32>, mut ignored: u32) -> Vec<u32> {
    let left = Arc::new(Mutex::new(versions.clone()));
    let shown = left.clone();
    let answer = move |head: &str, body| {
        let body = String::from_utf8(body).unwrap();
        if head.starts_with("POST") {
            if body.contains("<VersionId>") {
                versions.retain(|id| ignored > 0 || !body.contains(&format!("<VersionId>{id}<")));
                ignored = ignored.saturating_sub(1);
                shown.lock().clone_from(&versions);
            }
            return (200, MARKED.into());
        }
        let listed = versions.iter().position(|id| head.contains(&format!("version-id-marker={id}&")));
        let entry = versions.get(listed.map_or(0, |at| at + 1)).map(|id| {
            format!(
                "<IsTruncated>true</IsTruncated><NextKeyMarker>d/a[minio_cache:v2,return:]</NextKeyMarker>\
                <NextVersionIdMarker>{id}</NextVersionIdMarker><Version><Key>d/a</Key><VersionId>{id}</VersionId></Version>"
            )
        });
        (200, format!("<ListVersionsResult>{}</ListVersionsResult>", entry.unwrap_or_default()))
    };
    store_by(answer).await.0.delete(&["d/a".into()]).await.unwrap();
    left.lock().clone()
}

#[tokio::test]
async fn a_marker_that_is_no_key_hides_no_version_from_a_deletion() {
    assert_eq!(versions_left((1..20).collect(), 0).await, [0; 0]);
}

#[tokio::test]
async fn a_deletion_is_repeated_until_a_listing_shows_no_version() {
    assert_eq!(versions_left(vec![1], 1).await, [0; 0]);
}

/// As on SeaweedFS, in a versioned bucket.
#[tokio::test]
async fn a_listing_after_a_key_lacks_that_key_though_the_store_gives_it() {
    let keys = "<Contents><Key>d/a</Key></Contents><Contents><Key>d/b</Key></Contents>";
    let client = store([(200, format!("<ListBucketResult>{keys}</ListBucketResult>"))]).await.0;
    assert_eq!(client.listing("d/", Some("d/a".into())).try_collect::<Vec<_>>().await.unwrap(), ["d/b"]);
}

fn stored_nothing() -> Answer {
    (200, "etag: \"d41d8cd98f00b204e9800998ecf8427e\"\r\n\r\n".into())
}

/// As on MinIO, only an object that exists leaves a marker.
#[tokio::test]
async fn a_new_client_that_may_not_list_versions_ends_no_erasure_in_a_versioned_bucket() {
    let mut stored = None;
    let answer = move |head: &str, body| match &head[..3] {
        "GET" => error(403, "AccessDenied"),
        "PUT" => {
            stored = head.split(' ').nth(1).map(|path| path.replace("/b/", "<Key>") + "</Key>");
            stored_nothing()
        }
        _ => match stored.take_if(|key| String::from_utf8(body).unwrap().contains(&*key)) {
            Some(_) => (200, MARKED.into()),
            None => (200, "<DeleteResult></DeleteResult>".into()),
        },
    };
    assert_eq!(store_by(answer).await.0.erase_hidden("d/", |_| true).await, Err(Error::Unavailable));
}

/// As on MinIO, where deleting a key that never existed leaves no marker.
#[tokio::test]
async fn a_new_client_erases_what_an_earlier_one_has_hidden() {
    let listing = "<ListVersionsResult><DeleteMarker><Key>d/a</Key><VersionId>2</VersionId></DeleteMarker>\
        <Version><Key>d/a</Key><VersionId>1</VersionId></Version></ListVersionsResult>";
    // A bucket that shows no sign of versions needs no permission to list them.
    for (listed, expected) in [((200, listing.into()), 2), (error(403, "AccessDenied"), 0)] {
        let erased = Arc::new(Mutex::new(0));
        let count = erased.clone();
        let answer = move |head: &str, body| {
            *count.lock() += String::from_utf8(body).unwrap().matches("<VersionId>").count();
            match &head[..3] {
                "GET" if *count.lock() > 0 => (200, "<ListVersionsResult></ListVersionsResult>".into()),
                "GET" => listed.clone(),
                "PUT" => stored_nothing(),
                _ => (200, "<DeleteResult></DeleteResult>".into()),
            }
        };
        let client = store_by(answer).await.0;
        assert_eq!((client.erase_hidden("d/", |_| true).await, *erased.lock()), (Ok(()), expected));
    }
}

#[tokio::test]
async fn versions_that_must_stay_fail_an_erasure_and_no_other_deletion() {
    let listing = "<ListVersionsResult><DeleteMarker><Key>d/a</Key><VersionId>1</VersionId></DeleteMarker>\
        </ListVersionsResult>";
    let spared = |code| (200, format!("<DeleteResult>{}</DeleteResult>", error(0, code).1));
    for (listed, deleted) in [
        (error(403, "AccessDenied"), (200, MARKED.into())),
        (error(501, "NotImplemented"), (200, MARKED.into())),
        ((200, listing.into()), spared("AccessDenied")),
        ((200, listing.into()), spared("InvalidRequest")),
    ] {
        let hidings = Arc::new(Mutex::new(0));
        let count = hidings.clone();
        let answer = move |head: &str, body| {
            let body = String::from_utf8(body).unwrap();
            *count.lock() += usize::from(body.contains("<Key>d/a</Key></Object>"));
            match head.starts_with("GET") {
                true => listed.clone(),
                false if body.contains("VersionId") => deleted.clone(),
                false => (200, MARKED.into()),
            }
        };
        let client = store_by(answer).await.0;
        assert_eq!((client.delete(&["d/a".into()]).await, *hidings.lock()), (Ok(()), 1));
        assert_eq!(client.erase_hidden("d/", |_| true).await, Err(Error::Unavailable));
    }
}

#[tokio::test]
async fn an_archived_object_is_neither_missing_nor_an_outage() {
    let (client, asked) = store([error(403, "InvalidObjectState")]).await;
    assert_eq!(client.get("a", Urgency::Background).await, Err(Error::Archived));
    assert_eq!(asked.lock().len(), 1);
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

fn tagged(status: u16, tag: &str, body: &str) -> Answer {
    (status, format!("etag: \"{tag}\"\r\n\r\n{body}"))
}

/// The store's answer to a question about an object's length.
fn of_length(length: u64) -> Answer {
    (206, format!("content-range: bytes 0-0/{length}\r\n\r\nx"))
}

#[tokio::test]
async fn a_proxys_own_page_is_an_outage_whatever_its_status() {
    let pages =
        [(404, "404 page not found".into()), tagged(200, "5f1-264", "<html>"), tagged(200, "5f1-0", "")];
    let check = async |page: Answer| {
        let client = store([page.clone()]).await.0;
        let outcomes = tokio::join!(
            client.get("a", Urgency::Background),
            client.get_range("a", 0..100, Urgency::Background),
            client.head("a"),
            client.put("a", vec!["bytes".into()]),
            client.copy("a", "b"),
        );
        let errors =
            [outcomes.0.err(), outcomes.1.err(), outcomes.2.err(), outcomes.3.err(), outcomes.4.err()];
        assert_eq!(errors, [Some(Error::Unavailable); 5], "{page:?}");
    };
    futures::future::join_all(pages.map(check)).await;
}

#[tokio::test]
async fn an_upload_carries_its_md5_and_counts_only_if_the_store_shows_that_it_has_it() {
    const MD5: &str = "900150983cd24fb0d6963f7d28e17f72";
    let put = async |answers: Vec<Answer>| {
        let (client, asked) = store(answers).await;
        let outcome = client.put("a", vec!["a".into(), "bc".into()]).await;
        assert!(asked.lock()[0].contains("content-md5: kAFQmDzST7DWlj99KOF/cg==\r\n"));
        outcome
    };
    assert_eq!(put(vec![tagged(200, MD5, ""), error(500, "InternalError")]).await, Ok(()));
    assert_eq!(put(vec![tagged(200, "encrypted", ""), of_length(3)]).await, Ok(()));
    let emptied = tagged(200, "d41d8cd98f00b204e9800998ecf8427e", "");
    assert_eq!(put(vec![emptied]).await, Err(Error::Unavailable));
}

#[tokio::test]
async fn a_multipart_upload_is_complete_only_if_its_object_has_every_parts_bytes() {
    let complete = async |answers: Vec<Answer>| {
        let client = store([tagged(200, "part", "")].into_iter().chain(answers)).await.0;
        let part = client.put_part("a", "upload", 0, vec!["abc".into()]).await.unwrap();
        client.complete_multipart("a", "upload", vec![part]).await
    };
    let done = || (200, "<CompleteMultipartUploadResult/>".to_owned());
    assert_eq!(complete(vec![tagged(200, "5f1-264", "<b>")]).await, Err(Error::Unavailable));
    assert_eq!(complete(vec![done(), of_length(2)]).await, Err(Error::Unavailable));
    assert_eq!(complete(vec![done(), of_length(3)]).await, Ok(()));
    assert_eq!(complete(vec![error(404, "NoSuchUpload"), of_length(3)]).await, Ok(()));
}

#[tokio::test]
async fn bytes_that_are_sent_again_are_no_progress() {
    let (client, asked) = store([(504, "<html>Gateway Time-out</html>".into())]).await;
    client.put("a", vec![vec![0; 300_000].into()]).await.unwrap_err();
    assert!(asked.lock().len() > 1);
    assert_eq!(client.counters().progress(), 300_000);
}

#[tokio::test]
async fn reads_hide_no_stall_of_uploads() {
    let client = store([of_length(1)]).await.0;
    let read = async {
        for _ in 0..1000 {
            client.get_range("a", 0..1, Urgency::Background).await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        _ = client.until_uploads_stall("", Duration::from_millis(500)) => {}
        () = read => panic!("the reads have been taken for progress"),
    }
}

/// HTTP allows `*` in place of the length.
#[tokio::test]
async fn a_range_without_the_objects_length_gives_its_bytes_and_proves_no_upload() {
    let lengthless = || (206, "content-range: bytes 0-0/*\r\n\r\nx".to_owned());
    let client = store([lengthless()]).await.0;
    assert_eq!(client.get_range("a", 0..1, Urgency::Background).await.unwrap().bytes, "x");
    assert_eq!(client.head("a").await, Err(Error::Unavailable));

    let client = store([tagged(200, "encrypted", ""), lengthless()]).await.0;
    assert_eq!(client.put("a", vec!["x".into()]).await, Err(Error::Unavailable));
    let done = (200, "<CompleteMultipartUploadResult/>".to_owned());
    let client = store([tagged(200, "part", ""), done, lengthless()]).await.0;
    let part = client.put_part("a", "upload", 0, vec!["x".into()]).await.unwrap();
    assert_eq!(client.complete_multipart("a", "upload", vec![part]).await, Err(Error::Unavailable));
}

#[tokio::test]
async fn the_check_of_a_store_finds_that_its_ranges_lack_the_objects_length() {
    let mut stored = String::new();
    let answer = move |head: &str, sent: Vec<u8>| {
        let range = head.lines().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
        if let Some((first, last)) = range {
            let (first, last) = (first.parse().unwrap(), last.parse().unwrap_or(stored.len() - 1));
            (206, format!("content-range: bytes {first}-{last}/*\r\n\r\n{}", &stored[first..=last]))
        } else if head.starts_with("PUT") && !sent.is_empty() {
            stored = String::from_utf8(sent).unwrap();
            tagged(200, &data_encoding::HEXLOWER.encode(&Md5::digest(&stored)), "")
        } else {
            error(501, "NotImplemented")
        }
    };
    let refusal = store_by(answer).await.0.check_calls("checks/").await.unwrap_err().to_string();
    assert!(refusal.starts_with("the store lacks GetObject with a Content-Range"), "{refusal}");
}

const CRC: &str = "x-amz-checksum-crc64nvme: ";

/// Uploads 36 MiB to a store that refuses some of a trial's bodies, and then one object more, whose CRC may get
/// another answer. Gives the check that each try at that object carried.
async fn checks_after_trial(refused: &'static [&str], last: Option<Answer>) -> Vec<&'static str> {
    let (client, asked) = store_by(move |head, sent| match head.lines().find(|line| line.starts_with(CRC)) {
        _ if refused.iter().any(|body| body.as_bytes() == sent) => error(400, "BadDigest"),
        Some(crc) => {
            last.clone().filter(|_| head.contains("/last")).unwrap_or((200, format!("{crc}\r\n\r\n")))
        }
        None => tagged(200, &data_encoding::HEXLOWER.encode(&Md5::digest(&sent)), ""),
    })
    .await;
    for key in ["a", "b", "c", "last"] {
        client.put(key, vec![vec![7; 12 << 20].into()]).await.unwrap();
    }
    let check = |head: &String| match (head.contains(CRC), head.contains("content-md5: ")) {
        (true, false) => "crc",
        (false, true) => "md5",
        _ => panic!("{head}"),
    };
    asked.lock().iter().filter(|head| head.contains("/last")).map(check).collect()
}

#[tokio::test]
async fn large_uploads_carry_a_crc_only_to_a_store_that_is_shown_to_check_it() {
    assert_eq!(checks_after_trial(&["wrong", ""], None).await, ["crc"]);
    for refused in [&[][..], &["wrong"], &[""], &["right", "wrong", ""]] {
        assert_eq!(checks_after_trial(refused, None).await, ["md5"], "{refused:?}");
    }
}

#[tokio::test]
async fn a_store_that_stops_taking_crcs_gets_md5_again() {
    for answer in
        [tagged(200, &"0".repeat(32), ""), error(400, "InvalidRequest"), error(501, "NotImplemented")]
    {
        assert_eq!(checks_after_trial(&["wrong", ""], Some(answer)).await, ["crc", "md5"]);
    }
}

/// The head of one request of each kind.
async fn each_call(style: Style) -> Vec<String> {
    let (client, asked) = store_in(style, |head, body| match head.split(' ').next().unwrap() {
        "POST" => (
            200,
            "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>".into(),
        ),
        "PUT" if head.contains("x-amz-copy-source: b/a") => {
            (200, "<CopyObjectResult></CopyObjectResult>".into())
        }
        "PUT" => (200, format!("etag: {}\r\n\r\n", data_encoding::HEXLOWER.encode(&Md5::digest(body)))),
        _ if head.contains("list-type") => {
            (200, "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>".into())
        }
        _ => error(404, "NoSuchKey"),
    })
    .await;
    client.put("a", vec!["bytes".into()]).await.unwrap();
    client.copy("a", "c").await.unwrap();
    let upload = client.create_multipart("a").await.unwrap();
    client.put_part("a", &upload, 0, vec!["bytes".into()]).await.unwrap();
    assert_eq!(client.get("a", Urgency::Background).await, Err(Error::Missing));
    client.list("").await.unwrap();
    asked.lock().clone()
}

#[tokio::test]
async fn encryption_is_asked_for_and_signed_in_just_the_calls_that_make_an_object() {
    let kinds = [
        (Encryption::StoresKey, "encryption: AES256\r"),
        (Encryption::KeyService(None), "encryption: aws:kms\r"),
        (Encryption::KeyService(Some("alias/k".into())), "encryption-aws-kms-key-id: alias/k\r"),
    ];
    for (encryption, header) in kinds {
        let heads = each_call(Style { encryption: Some(encryption), ..Style::default() }).await;
        for text in [&format!("\nx-amz-server-side-{header}"), ";x-amz-server-side-encryption"] {
            let has_it: Vec<_> = heads.iter().map(|head| head.contains(text)).collect();
            assert_eq!(has_it, [true, true, true, false, false, false], "{heads:?}");
        }
    }
    assert!(!each_call(Style::default()).await.concat().contains("encryption"));
}

#[tokio::test]
async fn a_virtual_hosted_bucket_is_in_the_host_and_not_in_the_path() {
    let heads = each_call(Style { is_virtual_hosted: true, ..Style::default() }).await;
    assert!(heads.iter().all(|head| head.contains("\nhost: b.localhost:")), "{heads:?}");
    let paths: Vec<_> = heads.iter().map(|head| head.split([' ', '?']).nth(1).unwrap()).collect();
    assert_eq!(paths, ["/a", "/c", "/a", "/a", "/a", "/"]);
}

/// No other test here depends on the process's clock.
#[tokio::test]
async fn requests_are_dated_by_the_clusters_clock() {
    const JULY_2001_US: i64 = 994_000_000_000_000;
    Timestamp::set_booted_at(JULY_2001_US - 1000 * Timestamp::if_booted_at(0).0 as i64);
    let heads = each_call(Style::default()).await;
    assert!(heads.iter().all(|head| head.contains("\nx-amz-date: 200107")), "{heads:?}");
}
