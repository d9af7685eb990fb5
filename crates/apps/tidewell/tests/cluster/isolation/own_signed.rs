//! Tokens that a team signs itself. Node's own cryptography signs them, and serves the JWKS.

use tokio::process::Command;

use super::team;
use crate::{start, succeeds};

#[tokio::test]
async fn a_teams_own_token_opens_only_the_database_that_it_names() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let provider = format!("http://{}", listener.local_addr().unwrap());
    let cluster = start(&[&format!("--node-option=gateway=--jwks-allow={provider}/keys")]).await;
    let mut node = Command::new("node");
    for name in ["red", "blue"] {
        let api = team(&cluster, name).await;
        api.create("main").await.run(&format!("CREATE TABLE t AS SELECT '{name}' AS x")).await;
        api.create("other").await;
        node.env(name.to_uppercase(), api.token).env("GATEWAY", api.url);
    }
    node.args(["--input-type=module", "--eval", include_str!("own_signed.js")]).env("PROVIDER", provider);
    succeeds(node.stdin(std::os::fd::OwnedFd::from(listener)).kill_on_drop(true)).await;
}
