//! A cluster on stores other than its own: the real MinIO and SeaweedFS, one that lacks a call, and one behind TLS.
//!
//! The real stores' tests need `minio` and `weed` on the PATH, so they run only with `--ignored`, as in `.ci/run`.

mod small_pages;

use std::net::SocketAddr;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsAuthorizer, AwsCredential};
use object_store::client::{HttpRequest, HttpRequestBody};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_ports::Port;
use tidewell_store::{Faults, Keys, Store};
use tidewell_testkit::{Api, Cluster, eventually};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};
use tokio_rustls::{TlsAcceptor, rustls};

const TIDEWELL: &str = env!("CARGO_BIN_EXE_tidewell");
const ACCESS_KEY: &str = "tidewell";
const SECRET_KEY: &str = "a/secret+key";

struct Server {
    url: String,
    _process: Child,
    _home: TempDir,
    _ports: Vec<Port>,
}

async fn call(method: reqwest::Method, url: &str, body: String) -> reqwest::Result<reqwest::Response> {
    signed(method, url, body)?.send().await
}

fn signed(method: reqwest::Method, url: &str, body: String) -> reqwest::Result<reqwest::RequestBuilder> {
    let credential = AwsCredential { key_id: ACCESS_KEY.into(), secret_key: SECRET_KEY.into(), token: None };
    let mut request = HttpRequest::new(HttpRequestBody::from(body.clone()));
    (*request.method_mut(), *request.uri_mut()) = (method.clone(), url.parse().unwrap());
    AwsAuthorizer::new(&credential, "s3", "us-east-1").try_authorize(&mut request, None).unwrap();
    let http = reqwest::Client::builder().no_proxy().build()?;
    Ok(http.request(method, url).headers(request.headers().clone()).body(body))
}

impl Server {
    /// Starts the program in an empty folder, and makes the bucket. The first port is that of S3.
    async fn start(command: &mut Command, ports: Vec<Port>) -> Self {
        let (home, url) =
            (TempDir::with_prefix("tidewell-store-").unwrap(), format!("http://{}", ports[0].address()));
        command.current_dir(&home).env("HOME", home.path()).stdout(Stdio::null()).stderr(Stdio::null());
        let mut process =
            command.kill_on_drop(true).spawn().unwrap_or_else(|error| panic!("{command:?}: {error}"));
        eventually("the store makes a bucket", async || {
            assert_eq!(process.try_wait().unwrap(), None, "the store ended");
            let answer = call(reqwest::Method::PUT, &format!("{url}/tidewell"), String::new()).await;
            answer.is_ok_and(|answer| matches!(answer.status().as_u16(), 200 | 409))
        })
        .await;
        Self { url, _process: process, _home: home, _ports: ports }
    }

    fn bucket(&self) -> AmazonS3 {
        let builder = AmazonS3Builder::new().with_endpoint(&self.url).with_allow_http(true);
        let builder = builder.with_access_key_id(ACCESS_KEY).with_secret_access_key(SECRET_KEY);
        builder.with_bucket_name("tidewell").build().unwrap()
    }

    async fn keys(&self, folder: &str) -> Vec<String> {
        let objects = self.bucket().list(Some(&folder.into()));
        objects.map_ok(|object| object.location.into()).try_collect().await.unwrap()
    }
}

/// A cluster that has the store's keys, and is yet to start.
async fn cluster_on(url: &str, flags: &[&str]) -> Cluster {
    let cluster = Cluster::stopped(TIDEWELL, &[&["--no-restart", "--store-url", url], flags].concat()).await;
    let mut credentials = cluster.command(&["credentials", "--store-keys-from-env"]);
    credentials.arg(cluster.dir().join("credentials.json"));
    credentials.env("AWS_ACCESS_KEY_ID", ACCESS_KEY).env("AWS_SECRET_ACCESS_KEY", SECRET_KEY);
    assert!(credentials.output().await.unwrap().status.success());
    cluster
}

/// Rows of 1,000 bytes that don't compress.
fn fill(mb: u32) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {mb} * 1000)
         INSERT INTO t SELECT randomblob(1000) FROM n"
    )
}

fn file_of(mb: u32) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let script = format!("CREATE TABLE t (x); {}", fill(mb));
    rusqlite::Connection::open(file.path()).unwrap().execute_batch(&script).unwrap();
    std::fs::read(file.path()).unwrap()
}

async fn summary(api: &Api, name: &str) -> Value {
    api.database(name).rows("SELECT count(*), sum(length(x)), sum(unicode(hex(substr(x, 999)))) FROM t").await
}

async fn every_use_works(store: &Server, url: &str, options: &[&str]) {
    let mut cluster = cluster_on(url, &[&["--node-option", "page=--grace-ms=250"], options].concat()).await;
    cluster.start_again().await;
    let api = cluster.api();

    let shop = api.import("shop", file_of(30)).await.unwrap();
    let imported = summary(&api, "shop").await;
    assert_eq!(imported[0][1], 30_000_000);
    api.post("databases", json!({"name": "branch", "from": {"database": "shop"}})).await;

    shop.run(&fill(60)).await;
    let committed = summary(&api, "shop").await;
    assert_eq!(committed[0][1], 90_000_000);
    api.evict("shop").await;
    for name in ["copy", "doomed"] {
        api.post("databases", json!({"name": name, "from": {"database": "shop", "copy": true}})).await;
    }

    let folder = format!("db/{}", api.show("doomed").await["id"].as_str().unwrap());
    assert!(!store.keys(&folder).await.is_empty());
    api.erase("doomed").await;
    eventually("its objects are deleted", async || store.keys(&folder).await.is_empty()).await;
    api.evict("branch").await;
    api.evict("copy").await;

    let leader = cluster.catalog_leader().await;
    let behind = async || cluster.metric(&leader, "tidewell_catalog_backup_behind").await;
    eventually("the backup is whole", async || behind().await == Some(0.0)).await;
    let members = cluster.names("catalog");
    for name in &members {
        cluster.wipe(name).await;
    }
    let words = cluster.node(&members[0]).command;
    let mut first = Command::new(&words[0]);
    let _first =
        first.args(&words[1..]).arg("--rebuild").stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    for name in cluster.names("compute").iter().chain(&members[1..]) {
        cluster.restart(name).await;
    }
    api.wait_until_healthy().await;

    for (name, expected) in [("shop", &committed), ("copy", &committed), ("branch", &imported)] {
        assert_eq!(summary(&api, name).await, *expected, "{name}");
        let check = cluster.command(&["check", name]).output().await.unwrap();
        assert!(check.status.success(), "{}", String::from_utf8_lossy(&check.stderr));
    }
    let markers = async || store.keys("db").await.iter().any(|key| key.contains(".parts"));
    eventually("no upload is left unfinished", async || !markers().await).await;
}

async fn start_minio() -> Server {
    let port = Port::any().unwrap();
    let mut minio = Command::new("minio");
    minio.args(["server", "--address", &port.address().to_string(), "data"]);
    minio.envs([("MINIO_ROOT_USER", ACCESS_KEY), ("MINIO_ROOT_PASSWORD", SECRET_KEY)]);
    minio.envs(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"].map(|name| (name, "off")));
    minio.env("MINIO_DOMAIN", "localhost").env("MINIO_KMS_SECRET_KEY", format!("pages:{}=", "A".repeat(43)));
    Server::start(&mut minio, vec![port]).await
}

#[tokio::test]
#[ignore = "needs minio"]
async fn minio() {
    small_pages::leave_nothing_out(&start_minio().await, true).await;
    let store = start_minio().await;
    every_use_works(&store, &store.url, &[]).await;
}

#[tokio::test]
#[ignore = "needs minio"]
async fn minio_at_a_virtual_host_encrypts_every_object() {
    let store = start_minio().await;
    let options = ["--store-virtual-hosted", "--store-encryption", "kms", "--store-kms-key", "pages"];
    every_use_works(&store, &store.url.replace("127.0.0.1", "localhost"), &options).await;
    let keys = [store.keys("db").await, store.keys("catalog/backup").await].concat();
    assert!(!keys.is_empty());
    for key in keys {
        let url = format!("{}/tidewell/{key}", store.url);
        let answer = call(reqwest::Method::HEAD, &url, String::new()).await.unwrap();
        let is_encrypted =
            answer.headers().get("x-amz-server-side-encryption").is_some_and(|it| it == "aws:kms");
        // A deletion may have been on its way as the cluster ended.
        assert!(is_encrypted || answer.status() == 404, "{key}: {answer:?}");
    }
}

#[tokio::test]
#[ignore = "needs minio"]
async fn minio_keeps_no_version_of_an_erased_database() {
    let store = start_minio().await;
    let mut cluster = cluster_on(&store.url, &["--node-option", "page=--grace-ms=250"]).await;
    cluster.start_again().await;
    let api = cluster.api();
    api.import("kept", file_of(1)).await.unwrap();
    let kept = summary(&api, "kept").await;
    for status in ["Enabled", "Suspended"] {
        let shop = api.import("shop", file_of(1)).await.unwrap();
        let setting = format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
        let answer =
            call(reqwest::Method::PUT, &format!("{}/tidewell?versioning=", store.url), setting).await;
        answer.unwrap().error_for_status().unwrap();
        shop.run(&fill(1)).await;
        api.evict("shop").await;
        let id = api.show("shop").await["id"].take();
        let url = format!("{}/tidewell?prefix=db%2F{}&versions=", store.url, id.as_str().unwrap());
        let has_versions = async || {
            let listing = call(reqwest::Method::GET, &url, String::new()).await.unwrap();
            listing.error_for_status().unwrap().text().await.unwrap().contains("<Version>")
        };
        assert!(has_versions().await);
        // As after a node's death in mid-deletion, or under a key that couldn't delete versions.
        let hidden = store.keys(&format!("db/{}", id.as_str().unwrap())).await.remove(0);
        let hidden = format!("{}/tidewell/{hidden}", store.url);
        call(reqwest::Method::DELETE, &hidden, String::new()).await.unwrap().error_for_status().unwrap();
        api.erase("shop").await;
        eventually("no version is left", async || !has_versions().await).await;
    }
    api.evict("kept").await;
    assert_eq!(summary(&api, "kept").await, kept);
}

async fn start_seaweedfs() -> Server {
    let ports = [(); 8].map(|()| Port::any().unwrap());
    let names = ["s3", "master", "volume", "filer"]
        .into_iter()
        .flat_map(|part| ["", ".grpc"].map(|kind| (part, kind)));
    let mut weed = Command::new("weed");
    weed.args(["-logtostderr=true", "server", "-s3", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]);
    weed.args(names.zip(&ports).map(|((part, kind), port)| format!("-{part}.port{kind}={}", port.number())));
    weed.args(["-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-master.telemetry=false"]);
    weed.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
    weed.args(["-master.volumeSizeLimitMB=256", "-volume.max=32"]);
    weed.envs([("AWS_ACCESS_KEY_ID", ACCESS_KEY), ("AWS_SECRET_ACCESS_KEY", SECRET_KEY)]);
    Server::start(&mut weed, ports.into()).await
}

#[tokio::test]
#[ignore = "needs weed"]
async fn seaweedfs() {
    small_pages::leave_nothing_out(&start_seaweedfs().await, false).await;
    let store = start_seaweedfs().await;
    every_use_works(&store, &store.url, &[]).await;
}

/// With pages of one key, no listing of its versions shows that object.
#[tokio::test]
#[ignore = "needs weed"]
async fn seaweedfs_erases_an_object_whose_marker_of_parts_stays() {
    small_pages::leave_nothing_out(&start_seaweedfs().await, true).await;
}

async fn stand_in(faults: Faults) -> (SocketAddr, TempDir) {
    let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap();
    let keys = Keys { access_key: ACCESS_KEY.into(), secret_key: SECRET_KEY.into() };
    tokio::spawn(Store::open(dir.path(), keys, faults, None).unwrap().serve(listener));
    (address, dir)
}

/// Ends TLS in front of the store, as a proxy does, and changes a bit well inside the first long upload.
async fn faulty_proxy(
    listener: TcpListener,
    tls: TlsAcceptor,
    store: SocketAddr,
    has_changed: Arc<AtomicBool>,
) {
    loop {
        let (handshake, has_changed) = (tls.accept(listener.accept().await.unwrap().0), has_changed.clone());
        tokio::spawn(async move {
            let (mut requests, mut answers) = tokio::io::split(handshake.await?);
            let (mut from_store, mut to_store) = TcpStream::connect(store).await?.into_split();
            let forward = async {
                let (mut buffer, mut passed) = (vec![0; 16 << 10], 0);
                while let length @ 1.. = requests.read(&mut buffer).await? {
                    passed += length;
                    buffer[0] ^= u8::from(passed > 1 << 20 && !has_changed.swap(true, Relaxed));
                    to_store.write_all(&buffer[..length]).await?;
                }
                Ok(0)
            };
            tokio::select! {
                ended = forward => ended,
                ended = tokio::io::copy(&mut from_store, &mut answers) => ended,
            }
        });
    }
}

#[tokio::test]
async fn an_upload_that_is_changed_behind_tls_is_refused_and_sent_again() {
    let (store, dir) = stand_in(Faults::default()).await;
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let trusted = dir.path().join("trusted.pem");
    std::fs::write(&trusted, identity.cert.pem()).unwrap();
    let config =
        rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config =
        config.with_single_cert(vec![identity.cert.der().clone()], identity.signing_key.into()).unwrap();
    let (listener, has_changed) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<AtomicBool>::default());
    let url = format!("https://localhost:{}", listener.local_addr().unwrap().port());
    tokio::spawn(faulty_proxy(listener, Arc::new(config).into(), store, has_changed.clone()));

    let mut cluster = cluster_on(&url, &[]).await;
    cluster.env.push(("SSL_CERT_FILE", trusted));
    cluster.start_again().await;
    let (api, file) = (cluster.api(), file_of(12));
    api.import("shop", file.clone()).await.unwrap();
    api.evict("shop").await;
    assert!(has_changed.load(Relaxed));
    assert_eq!(summary(&api, "shop").await[0][1], 12_000_000);
    // An export zeroes the bytes that no row uses, so the rows are compared.
    let rows = |file: &[u8]| -> Vec<Vec<u8>> {
        let copy = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&copy, file).unwrap();
        let database = rusqlite::Connection::open(&copy).unwrap();
        let mut query = database.prepare("SELECT x FROM t").unwrap();
        query.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
    };
    let exported = api.export("shop").await.unwrap();
    assert!(exported.len() == file.len() && rows(&exported) == rows(&file));
}

#[tokio::test]
async fn a_new_cluster_refuses_a_store_that_lacks_a_call_and_names_it() {
    for call in ["CopyObject", "ListObjectsV2"] {
        let (address, _dir) = stand_in(Faults { lacks: Some(call.into()), ..Faults::default() }).await;
        let url = format!("http://{address}");
        let cluster = cluster_on(&url, &[]).await;
        let mut up = cluster.command(&["up", "--port=0", "--store-url", &url, "--dir"]);
        let up = up.arg(cluster.dir()).output().await.unwrap();
        let said = String::from_utf8_lossy(&up.stderr);
        assert!(!up.status.success() && said.contains(&format!("lacks {call}")), "{said}");
    }
}

#[tokio::test]
async fn an_archived_object_is_named_until_it_is_restored() {
    let (store, _dir) = stand_in(Faults::default()).await;
    let (listener, is_archived) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<AtomicBool>::default());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (http, archived) = (reqwest::Client::builder().no_proxy().build().unwrap(), is_archived.clone());
    let refused = tokio::sync::watch::Sender::new(String::new());
    let object = refused.subscribe();
    let proxy = async move |request: axum::http::request::Parts, body: axum::body::Bytes| {
        use axum::response::IntoResponse;
        if archived.load(Relaxed) && request.method == "GET" && request.uri.path().contains("/db/") {
            refused.send_replace(request.uri.path().rsplit('/').next().unwrap().into());
            let error = "<Error><Code>InvalidObjectState</Code></Error>";
            return (reqwest::StatusCode::FORBIDDEN, error).into_response();
        }
        let passed = http.request(request.method, format!("http://{store}{}", request.uri));
        let answer = passed.headers(request.headers).body(body).send().await.unwrap();
        (answer.status(), answer.headers().clone(), answer.bytes().await.unwrap()).into_response()
    };
    tokio::spawn(async { axum::serve(listener, axum::Router::new().fallback(proxy)).await });

    let mut cluster = cluster_on(&url, &[]).await;
    cluster.start_again().await;
    let (api, shop) = (cluster.api(), cluster.api().create("shop").await);
    shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
    api.evict("shop").await;
    is_archived.store(true, Relaxed);
    let (query, export) = tokio::join!(shop.execute("SELECT x FROM t", &[]), api.export("shop"));
    for said in [query.unwrap_err(), export.unwrap_err()] {
        let names_it = said.message.contains(&format!("{} is archived", *object.borrow()));
        assert!(said.code == "UNAVAILABLE" && names_it, "{said:?}");
    }
    is_archived.store(false, Relaxed);
    eventually("it is read", async || shop.execute("SELECT x FROM t", &[]).await.is_ok()).await;
    assert_eq!(shop.value("SELECT x FROM t").await, 7);
}

#[tokio::test]
async fn a_failing_store_shows_tenants_nothing_of_itself() {
    let cluster = Cluster::start(TIDEWELL, &[]).await;
    let api = cluster.api();
    api.create("shop").await.run("CREATE TABLE t (x)").await;
    api.evict("shop").await;
    let file = api.export("shop").await.unwrap();
    cluster.store().set_faults(json!({"error_rate": 1})).await;
    let (export, import) = tokio::join!(api.export("shop"), api.import("other", file));
    for said in [export.unwrap_err().message, import.map(drop).unwrap_err().message] {
        let hidden = ["127.0.0.1", "db/", "ServiceUnavailable", "<"];
        assert!(said.contains("store") && !hidden.iter().any(|word| said.contains(word)), "{said}");
    }
}
