//! Work that is under way when its token is revoked, or expires.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster, eventually};

use super::{execute, refused, with_new_token};
use crate::{sqlite_file, start};

/// Far more than the buffers between a compute and its client hold.
const MANY_ROWS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000) \
                         SELECT zeroblob(65536) FROM n";
const LIFE_S: u64 = 6;

#[derive(Clone, Copy, Debug)]
enum End {
    Revoked,
    Expired,
    TeamRevoked,
    NamedRevoked,
    GroupExpired,
    MakerRevoked,
}

/// A database of its own with one row, and a token for it that ends in one of the ways.
struct Tenant {
    name: String,
    end: End,
    admin: Api,
    api: Api,
}

impl Tenant {
    async fn new(cluster: &Cluster, name: &str, end: End) -> Self {
        let (admin, name) = (cluster.api(), format!("{name}-{end:?}").to_lowercase());
        let team = with_new_token(&admin, "teams", json!({"name": name})).await;
        team.create(&name).await.run("CREATE TABLE t (x); INSERT INTO t VALUES ('before')").await;
        let life = matches!(end, End::Expired | End::GroupExpired).then_some(LIFE_S);
        let mut request = json!({"access": "read_write", "expires_in_s": life});
        let path = match end {
            End::NamedRevoked => {
                request["name"] = "app".into();
                "tokens".into()
            }
            End::GroupExpired => "groups/default/tokens".into(),
            _ => format!("databases/{name}/tokens"),
        };
        let maker = match end {
            End::MakerRevoked => {
                &with_new_token(&team, "tokens", json!({"name": "app", "access": "manage"})).await
            }
            _ => &team,
        };
        let own = with_new_token(maker, &path, request).await;
        Self { api: if matches!(end, End::TeamRevoked) { team } else { own }, name, end, admin }
    }

    async fn end_token(&self) {
        let path = match self.end {
            End::Revoked => format!("databases/{}/tokens", self.name),
            End::TeamRevoked => format!("teams/{}/tokens?keep_database_tokens=true", self.name),
            End::NamedRevoked | End::MakerRevoked => format!("tokens/app?team={}", self.name),
            End::Expired | End::GroupExpired => return tokio::time::sleep(Duration::from_secs(LIFE_S)).await,
        };
        self.admin.call("DELETE", &path, Value::Null).await.unwrap();
    }

    async fn rows(&self) -> Value {
        self.admin.database(&self.name).rows("SELECT x FROM t").await
    }
}

async fn in_every_way(test: impl AsyncFn(End)) {
    join_all(
        [
            End::Revoked,
            End::Expired,
            End::TeamRevoked,
            End::NamedRevoked,
            End::GroupExpired,
            End::MakerRevoked,
        ]
        .map(|end| test(end)),
    )
    .await;
}

/// The body up to its end, and whether that was a clean one.
async fn read_on(mut response: reqwest::Response) -> (Vec<u8>, bool) {
    let mut body = Vec::new();
    loop {
        match response.chunk().await {
            Ok(Some(chunk)) => body.extend_from_slice(&chunk),
            end => return (body, end.is_ok()),
        }
    }
}

#[tokio::test]
async fn a_cursor_reads_no_new_row_and_writes_nothing() {
    let cluster = start(&[]).await;
    let cursor = async |name: &str, side: &str, last: &str, end| {
        let tenant = Tenant::new(&cluster, name, end).await;
        let steps = [MANY_ROWS, last].map(|sql| json!({"stmt": {"sql": sql}}));
        let request = tenant.api.request("POST", &format!("/db/{}/{side}v3/cursor", tenant.name));
        let response = Api::send(request.json(&json!({"batch": {"steps": steps}}))).await.unwrap();
        tenant.end_token().await;
        tenant.admin.database(&tenant.name).run("INSERT INTO t VALUES ('after')").await;
        let (body, is_whole) = read_on(response).await;
        assert!(!is_whole && !str::from_utf8(&body).unwrap().contains("after"), "{}", tenant.name);
        assert_eq!(tenant.rows().await, json!([["before"], ["after"]]), "{}", tenant.name);
    };
    in_every_way(async |end| {
        cursor("reads", "", "SELECT x FROM t", end).await;
        cursor("replica", "replica/", "SELECT x FROM t", end).await;

        let tenant = Tenant::new(&cluster, "writes", end).await;
        let endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT count(*) FROM n";
        let steps = [endless, "DELETE FROM t"].map(|sql| json!({"stmt": {"sql": sql}}));
        let request = tenant.api.request("POST", &format!("/db/{}/v3/cursor", tenant.name));
        let (answer, ()) =
            tokio::join!(Api::send(request.json(&json!({"batch": {"steps": steps}}))), async {
                let running = format!("databases/{}/running", tenant.name);
                eventually("it runs", async || tenant.admin.get(&running).await["running"] != json!([]))
                    .await;
                tenant.end_token().await;
            });
        assert_eq!(answer.unwrap_err().status, 401);
        assert_eq!(tenant.rows().await, json!([["before"]]));
    })
    .await;
}

#[tokio::test]
async fn a_cursor_whose_query_has_finished_writes_nothing() {
    let cluster = start(&[]).await;
    in_every_way(async |end| {
        let tenant = Tenant::new(&cluster, "finished", end).await;
        let mut holder = tenant.admin.database(&tenant.name).stream();
        holder.rows("BEGIN IMMEDIATE").await;
        let steps = ["SELECT x FROM t", "DELETE FROM t"].map(|sql| json!({"stmt": {"sql": sql}}));
        let request = tenant.api.request("POST", &format!("/db/{}/v3/cursor", tenant.name));
        let (answer, ()) =
            tokio::join!(Api::send(request.json(&json!({"batch": {"steps": steps}}))), async {
                tenant.admin.until_statements(&tenant.name, "lock", 1).await;
                tenant.end_token().await;
                holder.rows("ROLLBACK").await;
            });
        assert_eq!(answer.unwrap_err().status, 401, "{end:?}");
        assert_eq!(tenant.rows().await, json!([["before"]]), "{end:?}");
    })
    .await;
}

#[tokio::test]
async fn a_request_that_waits_for_the_lock_commits_nothing() {
    let cluster = start(&[]).await;
    in_every_way(async |end| {
        let tenant = Tenant::new(&cluster, "waits", end).await;
        let mut holder = tenant.admin.database(&tenant.name).stream();
        holder.rows("BEGIN IMMEDIATE").await;
        let release = async {
            tenant.admin.until_statements(&tenant.name, "lock", 1).await;
            tenant.end_token().await;
            holder.rows("INSERT INTO t VALUES ('after')").await;
            holder.rows("COMMIT").await;
        };
        let database = tenant.api.database(&tenant.name);
        let (waited, ()) = tokio::join!(database.execute("DELETE FROM t RETURNING x", &[]), release);
        assert_eq!(waited.unwrap_err().status, 401, "{end:?}");
        assert_eq!(tenant.rows().await, json!([["before"], ["after"]]), "{end:?}");
    })
    .await;
}

#[tokio::test]
async fn a_long_batch_is_cut_off_and_frees_the_lock() {
    let cluster = start(&[]).await;
    in_every_way(async |end| {
        let tenant = Tenant::new(&cluster, "batch", end).await;
        let endless =
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";
        let script = ["BEGIN", "DELETE FROM t"].into_iter().chain([endless; 100]).chain(["COMMIT"]);
        let mut stream = tenant.api.database(&tenant.name).stream();
        let end_token = async {
            tenant.admin.until_statements(&tenant.name, "running", 1).await;
            tenant.end_token().await;
        };
        let (ran, ()) = tokio::join!(stream.send(script.map(execute).collect()), end_token);
        assert_eq!(ran.unwrap_err().status, 401, "{end:?}");
        tenant.admin.database(&tenant.name).run("INSERT INTO t VALUES ('after')").await;
        assert_eq!(tenant.rows().await, json!([["before"], ["after"]]), "{end:?}");
    })
    .await;
}

#[tokio::test]
async fn a_teams_valid_token_outlasts_the_gateways_lease() {
    let cluster = start(&[]).await;
    let tenant = Tenant::new(&cluster, "patient", End::TeamRevoked).await;
    let mut holder = tenant.admin.database(&tenant.name).stream();
    holder.rows("BEGIN IMMEDIATE").await;
    let release = async {
        tokio::time::sleep(Duration::from_secs(6)).await;
        holder.rows("COMMIT").await;
    };
    let database = tenant.api.database(&tenant.name);
    tokio::join!(database.run("DELETE FROM t"), release);
    assert_eq!(tenant.rows().await, json!([]));
}

#[tokio::test]
async fn transfers_and_calls_under_way_end_with_their_teams_token() {
    let cluster = start(&[]).await;
    let tenant = Tenant::new(&cluster, "files", End::TeamRevoked).await;
    let (Tenant { name, admin, api, .. }, file) = (&tenant, sqlite_file("CREATE TABLE t (n)"));
    admin.database(name).run("CREATE TABLE big AS SELECT zeroblob(100000000)").await;
    let export = Api::send(api.request("GET", &format!("/api/v1/databases/{name}/file"))).await.unwrap();

    let ended = std::sync::Arc::new(tokio::sync::SetOnce::<()>::new());
    let held_back = |method, path: &str, mut body: Vec<u8>| {
        let (last, ended) = (body.split_off(body.len() - 1), ended.clone());
        let last = futures::stream::once(async move { (ended.wait().await, last).1 });
        let body = futures::stream::iter([body]).chain(last).map(Ok::<_, std::io::Error>);
        Api::send(api.request(method, &format!("/api/v1/{path}")).body(reqwest::Body::wrap_stream(body)))
    };
    let calls = join_all([
        held_back("PUT", "databases/imported/file", file),
        held_back("POST", "databases", br#"{"name": "created"}"#.into()),
        held_back("POST", &format!("databases/{name}/restore"), br#"{"position": 0}"#.into()),
        held_back("PATCH", &format!("databases/{name}"), br#"{"history_ms": 0}"#.into()),
    ]);
    let end_token = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        tenant.end_token().await;
        ended.set(()).unwrap();
    };
    for answer in tokio::join!(calls, end_token).0 {
        refused(answer, 401, "AUTH_JWT_INVALID");
    }
    assert!(!read_on(export).await.1, "the export ran to its end");
    assert_eq!(admin.get("databases").await["databases"].as_array().unwrap().len(), 1);
    assert_eq!(tenant.rows().await, json!([["before"]]));
}
