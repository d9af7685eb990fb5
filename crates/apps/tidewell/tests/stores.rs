//! A cluster on stores other than its own: the real MinIO and SeaweedFS, and one that lacks a call.
//!
//! The real stores' tests need `minio` and `weed` on the PATH, so they run only with `--ignored`, as in `.ci/run`.

use std::net::TcpListener;
use std::process::Stdio;

use futures::TryStreamExt;
use object_store::ObjectStore;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsAuthorizer, AwsCredential};
use object_store::client::{HttpRequest, HttpRequestBody};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewell_testkit::{Api, Cluster, eventually};
use tokio::process::{Child, Command};

const TIDEWELL: &str = env!("CARGO_BIN_EXE_tidewell");
const ACCESS_KEY: &str = "tidewell";
const SECRET_KEY: &str = "a/secret+key";

struct Server {
    url: String,
    _process: Child,
    _home: TempDir,
}

fn free_ports<const N: usize>() -> [u16; N] {
    [(); N].map(|()| TcpListener::bind("127.0.0.1:0").unwrap()).map(|held| held.local_addr().unwrap().port())
}

impl Server {
    /// Starts the program in an empty folder, and makes the bucket.
    async fn start(command: &mut Command, port: u16) -> Self {
        let (home, url) =
            (TempDir::with_prefix("tidewell-store-").unwrap(), format!("http://127.0.0.1:{port}"));
        command.current_dir(&home).env("HOME", home.path()).stdout(Stdio::null()).stderr(Stdio::null());
        let mut process =
            command.kill_on_drop(true).spawn().unwrap_or_else(|error| panic!("{command:?}: {error}"));
        let credential =
            AwsCredential { key_id: ACCESS_KEY.into(), secret_key: SECRET_KEY.into(), token: None };
        let (http, bucket) =
            (reqwest::Client::builder().no_proxy().build().unwrap(), format!("{url}/tidewell"));
        eventually("the store makes a bucket", async || {
            assert_eq!(process.try_wait().unwrap(), None, "the store ended");
            let mut request = HttpRequest::new(HttpRequestBody::empty());
            (*request.method_mut(), *request.uri_mut()) = (reqwest::Method::PUT, bucket.parse().unwrap());
            AwsAuthorizer::new(&credential, "s3", "us-east-1").try_authorize(&mut request, None).unwrap();
            let answer = http.put(&bucket).headers(request.headers().clone()).send().await;
            answer.is_ok_and(|answer| matches!(answer.status().as_u16(), 200 | 409))
        })
        .await;
        Self { url, _process: process, _home: home }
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

async fn summary(api: &Api, name: &str) -> Value {
    api.database(name).rows("SELECT count(*), sum(length(x)), sum(unicode(hex(substr(x, 999)))) FROM t").await
}

async fn every_use_works(store: Server) {
    let mut cluster = cluster_on(&store.url, &["--node-option", "page=--grace-ms=250"]).await;
    cluster.start_again().await;
    let api = cluster.api();

    let file = tempfile::NamedTempFile::new().unwrap();
    let script = format!("CREATE TABLE t (x); {}", fill(30));
    rusqlite::Connection::open(file.path()).unwrap().execute_batch(&script).unwrap();
    let shop = api.import("shop", std::fs::read(file.path()).unwrap()).await.unwrap();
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
    api.delete("doomed").await;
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

#[tokio::test]
#[ignore = "needs minio"]
async fn minio() {
    let [port] = free_ports();
    let mut minio = Command::new("minio");
    minio.args(["server", "--address", &format!("127.0.0.1:{port}"), "data"]);
    minio.envs([("MINIO_ROOT_USER", ACCESS_KEY), ("MINIO_ROOT_PASSWORD", SECRET_KEY)]);
    minio.envs(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"].map(|name| (name, "off")));
    every_use_works(Server::start(&mut minio, port).await).await;
}

#[tokio::test]
#[ignore = "needs weed"]
async fn seaweedfs() {
    let ports: [_; 8] = free_ports();
    let names = ["s3", "master", "volume", "filer"]
        .into_iter()
        .flat_map(|part| ["", ".grpc"].map(|kind| (part, kind)));
    let mut weed = Command::new("weed");
    weed.args(["-logtostderr=true", "server", "-s3", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]);
    weed.args(names.zip(ports).map(|((part, kind), port)| format!("-{part}.port{kind}={port}")));
    weed.args(["-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-master.telemetry=false"]);
    weed.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
    weed.args(["-master.volumeSizeLimitMB=256", "-volume.max=32"]);
    weed.envs([("AWS_ACCESS_KEY_ID", ACCESS_KEY), ("AWS_SECRET_ACCESS_KEY", SECRET_KEY)]);
    every_use_works(Server::start(&mut weed, ports[0]).await).await;
}

#[tokio::test]
async fn a_new_cluster_refuses_a_store_that_lacks_a_call_and_names_it() {
    let (dir, listener) =
        (tempfile::tempdir().unwrap(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let keys = tidewell_store::Keys { access_key: ACCESS_KEY.into(), secret_key: SECRET_KEY.into() };
    let faults = tidewell_store::Faults { lacks: Some("CopyObject".into()), ..Default::default() };
    tokio::spawn(tidewell_store::Store::open(dir.path(), keys, faults, None).unwrap().serve(listener));

    let cluster = cluster_on(&url, &[]).await;
    let up = cluster
        .command(&["up", "--port=0", "--store-url", &url, "--dir"])
        .arg(cluster.dir())
        .output()
        .await
        .unwrap();
    let said = String::from_utf8_lossy(&up.stderr);
    assert!(!up.status.success() && said.contains("lacks CopyObject"), "{said}");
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
