//! Keys to the store from a provider. Every provider's address is a mock's, on loopback.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use axum::http::{HeaderMap, Method, StatusCode, Uri};
use serde_json::{Value, json};
use tidewell_testkit::{Cluster, eventually};
use tokio::net::TcpListener;
use tokio::process::Command;

use crate::{TIDEWELL, start, succeeds};

#[derive(Default)]
struct State {
    /// The access key and the secret key, unless the providers are to fail.
    keys: Option<[Value; 2]>,
    refusals: usize,
    asked: BTreeSet<&'static str>,
    /// The `Authorization` of each request that it has got as a store.
    signatures: Vec<String>,
}

struct Mock {
    url: String,
    state: Arc<Mutex<State>>,
    folder: tempfile::TempDir,
}

fn answer(state: &mut State, method: &Method, path: &str, headers: &HeaderMap, body: &str) -> Option<String> {
    let header = |name| headers.get(name).and_then(|value| value.to_str().ok());
    if path.starts_with("/tidewell") {
        assert_eq!(header("x-amz-security-token"), Some("session"));
        state.signatures.push(header("authorization")?.into());
        return None;
    }
    state.refusals += usize::from(state.keys.is_none());
    let ([id, secret], expiry) =
        (state.keys.clone()?, jiff::Timestamp::now() + std::time::Duration::from_secs(2));
    let keys = json!({"Code": "Success", "AccessKeyId": id, "SecretAccessKey": secret, "Token": "session", "Expiration": expiry.to_string()});
    let has_ticket = header("x-aws-ec2-metadata-token") == Some("ticket");
    let (source, answer) = match (method.as_str(), path) {
        ("PUT", "/latest/api/token") => ("instance-role", "ticket".into()),
        ("GET", "/latest/meta-data/iam/security-credentials/") if has_ticket => ("instance-role", "r".into()),
        ("GET", "/latest/meta-data/iam/security-credentials/r") if has_ticket => {
            ("instance-role", keys.to_string())
        }
        ("GET", "/container") if header("authorization") == Some("identity") => {
            ("container", keys.to_string())
        }
        ("POST", "/") if body.contains("WebIdentityToken=identity") => {
            let (id, secret, call) = (id.as_str()?, secret.as_str()?, "AssumeRoleWithWebIdentity");
            let document = format!(
                "<{call}Response><{call}Result><Credentials><AccessKeyId>{id}</AccessKeyId>\
                 <SecretAccessKey>{secret}</SecretAccessKey><SessionToken>session</SessionToken>\
                 <Expiration>{expiry}</Expiration></Credentials></{call}Result></{call}Response>"
            );
            ("web-identity", document)
        }
        _ => return None,
    };
    state.asked.insert(source);
    Some(answer)
}

impl Mock {
    async fn start(id: Value, secret: Value) -> Self {
        let (folder, listener) =
            (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let write = |name, text: String| std::fs::write(folder.path().join(name), text).unwrap();
        succeeds(Command::new(TIDEWELL).arg("credentials").arg(folder.path().join("other.json"))).await;
        write("token", "identity".into());
        write("the keys", json!({"Version": 1, "AccessKeyId": id, "SecretAccessKey": secret}).to_string());
        write(
            "config",
            format!("[default]\ncredential_process = /bin/cat \"{}/the keys\"\n", folder.path().display()),
        );
        let state = Arc::new(Mutex::new(State { keys: Some([id, secret]), ..State::default() }));
        let (url, shared) = (format!("http://{}", listener.local_addr().unwrap()), state.clone());
        let serve = move |method: Method, uri: Uri, headers: HeaderMap, body: String| {
            let answer = answer(&mut shared.lock().unwrap(), &method, uri.path(), &headers, &body);
            std::future::ready(answer.ok_or(StatusCode::INTERNAL_SERVER_ERROR))
        };
        tokio::spawn(async { axum::serve(listener, axum::Router::new().fallback(serve)).await });
        Self { url, state, folder }
    }

    /// Replaces the command's whole environment, so that it can reach no real provider.
    fn provide_for<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        let file = |name| self.folder.path().join(name);
        (command.env_clear().kill_on_drop(true))
            .env("HOME", self.folder.path())
            .env("AWS_EC2_METADATA_SERVICE_ENDPOINT", &self.url)
            .env("AWS_ENDPOINT_URL_STS", &self.url)
            .env("AWS_ROLE_ARN", "arn:aws:iam::1:role/r")
            .env("AWS_WEB_IDENTITY_TOKEN_FILE", file("token"))
            .env("AWS_CONTAINER_CREDENTIALS_FULL_URI", format!("{}/container", self.url))
            .env("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", file("token"))
            .env("AWS_CONFIG_FILE", file("config"))
    }

    async fn until_signed_by(&self, key: &str) {
        self.state.lock().unwrap().signatures.clear();
        let is_signed = async || self.state.lock().unwrap().signatures.iter().any(|it| it.contains(key));
        eventually("a request is signed with that key", is_signed).await;
    }

    /// `tidewell check`, with a credentials file whose keys to the store are wrong.
    fn check(&self, cluster: &Cluster, options: &[&str]) -> Command {
        let mut command = Command::new(TIDEWELL);
        self.provide_for(&mut command)
            .env("TIDEWELL_DIR", cluster.dir())
            .args(["check", "shop"])
            .args(options);
        command.args(["--store-url", &cluster.manifest().store_url]);
        command.arg("--credentials").arg(self.folder.path().join("other.json"));
        command
    }
}

#[tokio::test]
async fn each_provider_gives_keys_that_the_store_takes_and_only_when_it_is_named() {
    let cluster = start(&[]).await;
    cluster.api().create("shop").await.run("CREATE TABLE t AS SELECT 7 AS x").await;
    cluster.api().evict("shop").await;
    let file = std::fs::read(cluster.dir().join("credentials.json")).unwrap();
    let file: Value = serde_json::from_slice(&file).unwrap();
    let mock = Mock::start(file["store_access_key"].clone(), file["store_secret_key"].clone()).await;
    let asked = || Vec::from_iter(std::mem::take(&mut mock.state.lock().unwrap().asked));

    assert!(!mock.check(&cluster, &[]).output().await.unwrap().status.success());
    succeeds(&mut mock.check(&cluster, &["--store-keys", "process"])).await;
    assert!(asked().is_empty());
    for source in ["instance-role", "web-identity", "container"] {
        succeeds(&mut mock.check(&cluster, &["--store-keys", source])).await;
        assert_eq!(asked(), [source]);
    }

    let keys = json!({"Version": 1, "AccessKeyId": file["store_access_key"], "SecretAccessKey": file["store_secret_key"], "SessionToken": "session", "Expiration": "at noon"});
    std::fs::write(mock.folder.path().join("the keys"), keys.to_string()).unwrap();
    let output = mock.check(&cluster, &["--store-keys", "process"]).output().await.unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains("need an Expiration"), "{complaint}");
}

/// The mock is the store too, and fails every request, so the node keeps signing new ones.
#[tokio::test]
async fn a_node_renews_its_keys_and_keeps_the_last_while_the_provider_fails() {
    let mock = Mock::start("first".into(), "secret".into()).await;
    let mut node = Command::new(TIDEWELL);
    mock.provide_for(&mut node).current_dir(&mock.folder).stderr(std::process::Stdio::null());
    node.args([
        "node",
        "catalog",
        "--name=c",
        "--listen=127.0.0.1:0",
        "--data-dir=c",
        "--store-bucket=tidewell",
        "--credentials=other.json",
    ]);
    node.args(["--catalog", mock.url.trim_start_matches("http://")]);
    let mut node = node.args(["--store-keys=instance-role", "--store-url", &mock.url]).spawn().unwrap();
    mock.until_signed_by("=first/").await;
    mock.state.lock().unwrap().keys = None;
    eventually("the node asks again", async || mock.state.lock().unwrap().refusals >= 2).await;
    mock.until_signed_by("=first/").await;
    mock.state.lock().unwrap().keys = Some(["second".into(), "secret".into()]);
    mock.until_signed_by("=second/").await;
    node.kill().await.unwrap();
}

#[tokio::test]
async fn a_node_follows_its_keys_and_its_token_into_a_folder_that_has_replaced_theirs() {
    for source in ["--store-keys=file", "--store-keys=container"] {
        let (mock, data) = (Mock::start("first".into(), "secret".into()).await, tempfile::tempdir().unwrap());
        let (folder, mut node) = (mock.folder.path(), Command::new(TIDEWELL));
        let mut keys: Value =
            serde_json::from_slice(&std::fs::read(folder.join("other.json")).unwrap()).unwrap();
        let mut write_keys = |id: &str| {
            (keys["store_access_key"], keys["store_session_token"]) = (id.into(), "session".into());
            std::fs::write(folder.join("other.json"), keys.to_string()).unwrap();
        };
        write_keys("first");
        mock.provide_for(&mut node).stderr(std::process::Stdio::null());
        node.args(["node", "catalog", "--name=c", "--listen=127.0.0.1:0", "--store-bucket=tidewell", source]);
        node.args(["--catalog", mock.url.trim_start_matches("http://"), "--store-url", &mock.url]);
        node.arg("--data-dir").arg(data.path()).arg("--credentials").arg(folder.join("other.json"));
        let _node = node.spawn().unwrap();
        mock.until_signed_by("=first/").await;
        let old = tempfile::tempdir().unwrap();
        std::fs::rename(folder, old.path()).unwrap();
        std::fs::create_dir(folder).unwrap();
        std::fs::write(folder.join("token"), "identity").unwrap();
        write_keys("second");
        mock.state.lock().unwrap().keys = Some(["second".into(), "secret".into()]);
        mock.until_signed_by("=second/").await;
    }
}

/// These keys never expire, so no timer renews them while the test runs.
#[tokio::test]
async fn a_node_asks_its_provider_again_once_the_store_refuses_its_keys() {
    let mut cluster = start(&["--page-servers=1"]).await;
    let shop = cluster.api().create("shop").await;
    shop.run("CREATE TABLE t AS SELECT 7 AS x").await;
    cluster.api().evict("shop").await;
    let file = std::fs::read(cluster.dir().join("credentials.json")).unwrap();
    let file: Value = serde_json::from_slice(&file).unwrap();
    let mock = Mock::start(file["store_access_key"].clone(), "revoked".into()).await;
    let in_folder = |name| mock.folder.path().join(name);
    cluster.env.extend([("HOME", in_folder("")), ("AWS_CONFIG_FILE", in_folder("config"))]);
    cluster.restart_with("page-1", &["--store-keys=process"]).await;
    eventually("it is refused", async || cluster.log("page-1").contains("it answered 403")).await;

    let keys = json!({"Version": 1, "AccessKeyId": file["store_access_key"], "SecretAccessKey": file["store_secret_key"]});
    std::fs::write(in_folder("the keys"), keys.to_string()).unwrap();
    eventually("a cold query answers", async || shop.script("SELECT x FROM t").await.is_ok()).await;
}
