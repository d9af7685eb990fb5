//! An old copy of the bucket is put back under running nodes, and the catalog is rebuilt from it.
//!
//! The load's databases are uploaded before the copy, so they may lose nothing. What the copy does lack is done to
//! databases of this episode's own, which the record leaves out, and they are checked here.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::join_all;
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt, PutPayload};
use serde_json::{Value, json};

use super::Lab;
use crate::client::{Client, Stream, Transport};
use crate::promise::Promise;
use crate::record::{Failure, Source, What};
use crate::statement::Statement;
use crate::workload::Database;
use crate::{PATIENCE, patiently, sleep_ms};

/// Several times the longest grace that a lab's page servers give garbage.
const DELETION_TIME_MS: u64 = 6000;

type Objects = BTreeMap<Key, PutPayload>;
type Checked<T = ()> = Result<T, (Promise, String)>;

fn require(holds: bool, promise: Promise, evidence: impl Into<String>) -> Checked {
    holds.then_some(()).ok_or((promise, evidence.into()))
}

async fn soon<T, F: Future<Output = Option<T>>>(what: &str, attempt: impl FnMut() -> F) -> Checked<T> {
    patiently(attempt).await.ok_or((Promise::Progress, format!("{what} didn't succeed in {PATIENCE:?}")))
}

/// Gives the first answer that another try wouldn't change. Every statement here may run twice.
async fn sql(client: &Client, database: &str, sql: &str) -> Checked<Result<(), Failure>> {
    soon(sql, || async {
        let mut stream = Stream::new(client, database, Source::Primary, Transport::Pipeline);
        let answer = stream.run(&[Statement::new(sql)], true).await.map(drop);
        let is_final = |failure: &Failure| [401, 404].contains(&failure.status) || failure.code == "DAMAGED";
        answer.as_ref().err().is_none_or(is_final).then_some(answer)
    })
    .await
}

impl Lab {
    pub async fn restore_old_bucket(&self, databases: &[Arc<Database>]) {
        if let Err((promise, evidence)) = self.try_old_bucket(databases).await {
            self.session.record.broken(0, promise, evidence);
        }
    }

    async fn try_old_bucket(&self, databases: &[Arc<Database>]) -> Checked {
        let (session, note) = (&self.session, |text: &str| self.session.record.note(text.into()));
        note("copy the bucket");
        let erased = self.make("old-erased").await?;
        self.make("old-deleted").await?;
        self.make("old-kept").await?;
        let (holder, keeper) =
            (self.with_new_token("old-deleted").await?, self.with_new_token("old-kept").await?);
        require(session.evict_all(databases).await, Promise::Progress, "an evict failed")?;
        // Such a copy is of one moment.
        self.role("page").into_iter().for_each(|node| self.kill(node));
        soon("the backup", || self.whole_backup()).await?;
        let copy = self.objects().await?;
        self.heal().await;

        note("delete, create and commit what the copy lacks");
        self.call("DELETE", "databases/old-deleted", Value::Null).await?;
        self.make("old-unsaved").await?;
        sql(&session.client, "old-unsaved", "SELECT * FROM t").await?.ok();
        // So that its page server has its head in memory.
        soon("an export", || async { session.client.export("old-unsaved").await.ok() }).await?;
        self.store_faults(json!({"put_error_rate": 1, "put_error_keys": "db/"})).await;
        join_all(databases.iter().map(|database| session.touch(database))).await;

        note("empty every catalog disk, put the copy back, and rebuild");
        let lost_at = session.record.now();
        self.empty_catalog();
        // A deletion that is under way would hit the copy.
        sleep_ms(3000).await;
        self.store_faults(json!({"put_error_rate": 0})).await;
        self.put_back(&copy).await?;
        self.start_rebuild().await;
        require(self.require_health().await, Promise::Progress, "the rebuild didn't end")?;
        let write = sql(&session.client, "old-unsaved", "INSERT INTO t VALUES (1)").await?;
        require(write.is_err(), Promise::OneHistory, "a database whose head is lost has taken a commit")?;
        self.call("DELETE", "databases/old-unsaved?erase=true", Value::Null).await?;
        self.call("DELETE", "databases/old-erased?erase=true", Value::Null).await?;
        self.require_hold(&copy, &holder).await?;
        if fastrand::bool() {
            note("rebuild again");
            soon("the backup", || self.whole_backup()).await?;
            self.empty_catalog();
            self.start_rebuild().await;
            require(self.require_health().await, Promise::Progress, "the rebuild didn't end")?;
            self.require_hold(&copy, &holder).await?;
        }
        session.record.add(lost_at, 0, What::LostCatalog);
        session.audit_all(databases).await;

        note("accept the report");
        let tokens = fastrand::choice(["keep", "revoke"]).unwrap();
        self.call("POST", "rebuild/accept", json!({"tokens": tokens, "allow_deletion": true})).await?;
        let read = sql(&holder, "old-deleted", "SELECT 1").await?;
        // Before an upgrade is final, no note names the deletion.
        let is_named =
            self.call("GET", "rebuild", Value::Null).await?.to_string().contains("database old-deleted");
        require(
            read.is_err() || !is_named && tokens == "keep",
            Promise::Access,
            "a deleted database's token is kept",
        )?;
        let read = sql(&keeper, "old-kept", "SELECT 1").await?;
        require(
            read.is_ok() == (tokens == "keep"),
            Promise::Access,
            format!("after {tokens}, a token gets {read:?}"),
        )?;
        let is_gone = || async { self.keys(&erased).await.ok()?.is_empty().then_some(()) };
        patiently(is_gone).await.ok_or((Promise::Leftovers, "an erased database outlasts the hold".into()))
    }

    async fn with_new_token(&self, database: &str) -> Checked<Client> {
        let made = self
            .call("POST", &format!("databases/{database}/tokens"), json!({"access": "read_write"}))
            .await?;
        Ok(self.session.client.with_token(made["token"].as_str().unwrap_or_default()))
    }

    async fn require_hold(&self, copy: &Objects, holder: &Client) -> Checked {
        let read = sql(holder, "old-deleted", "SELECT 1").await?;
        let is_refused = read.as_ref().is_err_and(|failure| failure.status == 401);
        require(is_refused, Promise::Access, format!("a deleted database's token gets {read:?}"))?;
        sleep_ms(DELETION_TIME_MS).await;
        let left = self.keys("db").await?;
        let gone =
            copy.keys().find(|key| key.as_ref().starts_with("db/") && left.binary_search(key).is_err());
        require(gone.is_none(), Promise::Hold, format!("{gone:?} is deleted, though nobody has allowed that"))
    }

    /// Repeats a call until it is done. A repeat may find its name taken, or gone.
    async fn call(&self, method: &str, path: &str, body: Value) -> Checked<Value> {
        let repeated = if method == "DELETE" { "NOT_FOUND" } else { "NAME_TAKEN" };
        soon(path, || async {
            let answer = self.session.client.call(method, path, body.clone()).await;
            answer.or_else(|failure| (failure.code == repeated).then_some(Value::Null).ok_or(())).ok()
        })
        .await
    }

    /// Makes an uploaded database, and gives its folder in the store.
    async fn make(&self, name: &str) -> Checked<String> {
        self.call("POST", "databases", json!({"name": name, "idle_timeout_ms": 600_000})).await?;
        sql(&self.session.client, name, "CREATE TABLE IF NOT EXISTS t (x)").await?.ok();
        self.call("POST", &format!("databases/{name}/suspend"), json!({})).await?;
        let shown = self.call("GET", &format!("databases/{name}"), Value::Null).await?;
        Ok(format!("db/{}", shown["id"].as_str().unwrap_or_default()))
    }

    /// In order.
    async fn keys(&self, folder: &str) -> Checked<Vec<Key>> {
        let (bucket, folder) = (self.bucket(), Key::from(folder));
        let list = || async { bucket.list(Some(&folder)).map_ok(|it| it.location).try_collect().await.ok() };
        soon("a listing", list).await
    }

    async fn objects(&self) -> Checked<Objects> {
        let (bucket, mut objects) = (self.bucket(), Objects::new());
        for key in self.keys("").await? {
            let get = || async {
                match bucket.get(&key).await {
                    Err(object_store::Error::NotFound { .. }) => Some(None),
                    object => object.ok()?.bytes().await.ok().map(Some),
                }
            };
            objects.extend(soon("a read", get).await?.map(|bytes| (key, bytes.into())));
        }
        Ok(objects)
    }

    async fn put_back(&self, copy: &Objects) -> Checked {
        let (bucket, present) = (self.bucket(), self.keys("").await?);
        for key in present.iter().filter(|key| !copy.contains_key(key)) {
            soon("a deletion", || async { bucket.delete(key).await.ok() }).await?;
        }
        for (key, bytes) in copy.iter().filter(|(key, _)| present.binary_search(key).is_err()) {
            soon("a write", || async { bucket.put(key, bytes.clone()).await.ok() }).await?;
        }
        Ok(())
    }
}
