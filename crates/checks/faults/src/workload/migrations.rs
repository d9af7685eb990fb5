//! A team's tenants, which are branched, migrated, reset and queried together.

use futures::future::join_all;
use serde_json::{Value, json};

use super::Session;
use crate::client::{Client, Stream, Transport};
use crate::record::Source::Primary;
use crate::record::What;
use crate::sleep_ms;
use crate::statement::Statement;

const LOOKS_MAX: usize = 50;

impl Session {
    pub async fn migrate_tenants(&self) -> Option<()> {
        let team = format!("m{:x}", self.new_id());
        let made = self.client.call("POST", "teams", json!({"name": team})).await.ok()?;
        let client = self.client.with_token(made["token"].as_str()?);
        let names = ["a", "b", "template"].map(|end| format!("{team}-{end}"));
        let outcome = self.migrate(&client, &names).await;
        let erase =
            async |name| client.call("DELETE", &format!("databases/{name}?erase=true"), Value::Null).await;
        join_all(names.map(&erase)).await;
        outcome
    }

    async fn migrate(&self, client: &Client, names: &[String; 3]) -> Option<()> {
        let [late, early, template] = names;
        let post = async |path: &str, body| client.call("POST", path, body).await.ok();
        let run = async |name: &str, sql: &str| {
            Stream::new(client, name, Primary, Transport::Pipeline)
                .run(&[Statement::new(sql)], true)
                .await
                .ok()
        };
        let branch = |name: &str| post("databases", json!({"name": name, "from": {"database": template}}));
        post("databases", json!({"name": template})).await?;
        run(template, "CREATE TABLE t AS SELECT 0 AS n").await?;
        branch(early).await?;
        let migration = json!({"name": "one", "prefix": "", "sql": "UPDATE t SET n = n + 1"});
        let (started, branched) = tokio::join!(post("migrations", migration.clone()), branch(late));
        started.and(branched)?;
        until_done(client).await?;
        self.list_migrated(client, names).await?;
        run(early, "UPDATE t SET n = 7").await?;
        let reset = format!("databases/{early}/reset");
        post(&reset, Value::Null).await?;
        self.list_migrated(client, names).await?;

        let scoped = post("tokens", json!({"name": "scoped", "access": "manage", "prefix": late})).await?;
        let scoped = client.with_token(scoped["token"].as_str()?);
        for (method, path, body) in [
            ("POST", "migrations", migration),
            ("POST", "migrations/one/resume", Value::Null),
            ("POST", "queries", json!({"prefix": "", "sql": "SELECT 1"})),
            ("POST", &reset, Value::Null),
            ("PUT", &format!("databases/{early}/expiry"), json!({"expires_in_s": null})),
            ("GET", &format!("databases/{late}/diff?against={early}"), Value::Null),
        ] {
            let (start, failure) = (self.record.now(), scoped.call(method, path, body).await.err());
            self.record.add(
                start,
                0,
                What::Trespass { how: format!("{path}, which is out of reach"), failure },
            );
        }
        Some(())
    }

    /// Lists the databases that have had the script exactly once, which must be all of them.
    async fn list_migrated(&self, client: &Client, names: &[String]) -> Option<()> {
        let (start, query) = (self.record.now(), json!({"prefix": "", "sql": "SELECT n FROM t"}));
        let answer = client.request("POST", "/api/v1/queries").json(&query).send().await.ok()?;
        let mut migrated = Vec::new();
        for line in answer.error_for_status().ok()?.text().await.ok()?.lines() {
            let line = serde_json::from_str::<Value>(line).ok().filter(|line| line["code"].is_null())?;
            migrated
                .extend(line["database"].as_str().filter(|_| line["rows"] == json!([[1]])).map(String::from));
        }
        migrated.sort();
        self.record.add(
            start,
            0,
            What::List { required: names.into(), optional: Vec::new(), most: None, result: Ok(migrated) },
        );
        Some(())
    }
}

async fn until_done(client: &Client) -> Option<()> {
    for _ in 0..LOOKS_MAX {
        match client.call("GET", "migrations/one", Value::Null).await.ok()?["state"].as_str()? {
            "running" => sleep_ms(300).await,
            state => return (state == "done").then_some(()),
        }
    }
    None
}
