//! What a stored cluster has of the features that came after 0.2.0.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewell_core::Format;
use tidewell_testkit::{Cluster, eventually};
use tidewell_wire::hours::Piece;

use super::{Author, change, table};

#[derive(Default, Serialize, Deserialize)]
pub struct Expected {
    /// A path of the API, a JSON pointer into its answer, and the value there.
    answers: Vec<(String, String, Value)>,
    /// A database, a script, and the rows that a query gives after it.
    queries: Vec<(String, String, String, Value)>,
    /// A database, and a token that must stay refused.
    revoked: Vec<(String, String)>,
    /// The commits in each piece of usage. The API forgets them after a year, so they are read from the store.
    usage: BTreeMap<String, u64>,
}

impl Expected {
    pub async fn check(&self, cluster: &Cluster) {
        let api = cluster.api();
        for (path, pointer, value) in &self.answers {
            assert_eq!(api.get(path).await.pointer(pointer), Some(value), "{path} {pointer}");
        }
        for (name, script, query, rows) in &self.queries {
            api.database(name).run(script).await;
            assert_eq!(&api.database(name).rows(query).await, rows, "{query}");
        }
        for (name, token) in &self.revoked {
            let refusal = api.with_token(token).database(name).script("SELECT 1").await.unwrap_err();
            assert_eq!(refusal.status, 401);
        }
        for (key, commits) in &self.usage {
            let bytes = cluster.store().bucket().get(&key.as_str().into()).await.unwrap().bytes().await;
            let hours = Piece::decode(&bytes.unwrap()).unwrap().records;
            assert_eq!(hours.iter().map(|(_, hour)| hour.usage.commits).sum::<u64>(), *commits);
        }
    }
}

/// Commits once in each of enough hours for a piece of usage. Each is a run of the cluster under libfaketime.
pub async fn work_days_ago(cluster: &mut Cluster, library: &str) {
    for hours in (40..58).rev() {
        let ago = format!("-{hours}h");
        let env = [("LD_PRELOAD", library), ("FAKETIME_DONT_FAKE_MONOTONIC", "1"), ("FAKETIME", &ago)];
        cluster.env = env.map(|(name, value)| (name, value.into())).into();
        cluster.start_again().await;
        let api = cluster.api();
        api.create("past").await.run("CREATE TABLE t (x)").await;
        api.suspend("past").await;
        api.erase("past").await;
        cluster.stop().await;
    }
    cluster.env.clear();
}

impl Author {
    pub(super) async fn note_stored_usage(&mut self, cluster: &Cluster) {
        let (bucket, usage) = (cluster.store().bucket(), &mut self.expected.features.usage);
        eventually("old usage is in the store", async || {
            let pieces = bucket.list(Some(&"catalog/usage/all".into()));
            // The last of the 18 hours stays in the catalog.
            *usage = pieces.map_ok(|piece| (piece.location.into(), 17)).try_collect().await.unwrap();
            !usage.is_empty()
        })
        .await;
    }

    pub(super) async fn use_features(&mut self) {
        let token = |made: Value| made["token"].as_str().unwrap().to_owned();
        let api = self.api.clone();
        let blue = api.with_token(&token(api.post("teams", json!({"name": "blue"})).await));
        blue.post("groups", json!({"name": "tenants"})).await;
        self.create("tenant", json!({"team": "blue", "group": "tenants", "size_limit_bytes": 1 << 30})).await;
        self.run("tenant", &table(400)).await;

        // Plain SQLite can't answer for these, so they stay out of the database's script.
        let vectors = "CREATE TABLE v (id INTEGER PRIMARY KEY, e F32_BLOB(3));
            CREATE INDEX near ON v (libsql_vector_idx(e));
            INSERT INTO v SELECT id, vector32(format('[%d, 50, 1]', id)) FROM t WHERE id <= 100";
        api.database("tenant").run(vectors).await;
        let sql = "CREATE TABLE plans (x); INSERT INTO plans VALUES (7)";
        blue.post("migrations", json!({"name": "plans", "group": "tenants", "sql": sql})).await;
        eventually("it has migrated", async || blue.get("migrations/plans").await["state"] == "done").await;

        for name in ["app", "gone"] {
            let made = blue.post("tokens", json!({"name": name, "access": "read_only"})).await;
            let list =
                if name == "app" { &mut self.expected.tokens } else { &mut self.expected.features.revoked };
            list.push(("tenant".into(), token(made)));
        }
        blue.call("DELETE", "tokens/gone", Value::Null).await.unwrap();
        let made = blue.post("groups/tenants/tokens", json!({"access": "read_only"})).await;
        self.expected.tokens.push(("tenant".into(), token(made)));

        // A reset gives a branch's token to a new database.
        self.create("preview", json!({"team": "blue", "from": {"database": "tenant"}})).await;
        self.note("preview", &table(400));
        let made = blue.post("databases/preview/tokens", json!({"access": "read_only"})).await;
        self.expected.tokens.push(("preview".into(), token(made)));
        api.database("preview").run(&change(12, 3)).await;
        blue.post("databases/preview/reset", json!({})).await;
        api.suspend("tenant").await;

        // Its pages are in a disk tier, and its usage is in the newest form.
        self.import("resident", &table(1000)).await;
        api.database("resident").script("SELECT * FROM nowhere").await.unwrap_err();
        api.suspend("resident").await;
        api.post("databases/resident/warm", json!({})).await;

        let Expected { answers, queries, .. } = &mut self.expected.features;
        *answers = [
            ("databases/tenant", "/group", json!("tenants")),
            ("databases/tenant", "/size_limit_bytes", json!(1 << 30)),
            ("databases/resident/usage", "/errors", json!(1)),
            ("databases/preview/diff", "/changes", json!([])),
            ("migrations/plans?team=blue", "/state", json!("done")),
        ]
        .map(|(path, pointer, value)| (path.into(), pointer.into(), value))
        .into();
        let nearest = "SELECT id FROM vector_top_k('near', vector32('[0, 50, 1]'), 2)";
        *queries = [
            ("tenant", "SELECT 1", nearest, json!([[1], [2]])),
            // SQLite finds an entry to delete by computing it again.
            ("preview", "DELETE FROM v WHERE id = 1", nearest, json!([[2], [3]])),
            ("preview", "SELECT 1", "SELECT name, x FROM _tidewell_migrations, plans", json!([["plans", 7]])),
        ]
        .map(|(name, script, query, rows)| (name.into(), script.into(), query.into(), rows))
        .into();
    }
}
