//! Short stories on a database of their own, which faults may interrupt anywhere. Each gives up quietly when a fault
//! has spoilt its point, and what it sent until then is checked all the same.

use fastrand::Rng;
use futures::future::join_all;
use serde_json::{Value, json};

use super::operator::passing;
use super::{Database, Operator, Session};
use crate::client::{Stream, Transport};
use crate::model::{self, Change};
use crate::promise::Promise;
use crate::record::Source::Primary;
use crate::record::{Failure, What};
use crate::statement::Statement;
use crate::{patiently, sleep_ms};

const COMMITS_AT_ONCE: usize = 6;

impl Operator {
    /// Deletes the database under its writers, and brings it back. Gives it under the name that it then has.
    pub async fn delete_and_undelete(&mut self, database: &Database, rng: &mut Rng) -> Option<Database> {
        let session = self.session.clone();
        let id = session.id_of(database).await?;
        let token = session.issue(&tokens_of(database)).await?;
        session.revoke_all(database).await?;
        let commits = async |database: &Database| {
            let commit = async |turn: u64| {
                sleep_ms(10 * turn).await;
                session.touch(database).await
            };
            join_all((0..).take(COMMITS_AT_ONCE).map(commit)).await
        };
        tokio::join!(commits(database), self.delete_or_erase(database, false));
        // A deletion that went unanswered may take effect again at any time.
        (!self.doubtful.contains(&database.name)).then_some(())?;
        commits(database).await;

        let name = if rng.bool() { database.name.clone() } else { format!("{}-back", database.name) };
        session.undelete(database, &id, &name).await?;
        let back = database.renamed(&name);
        commits(&back).await;
        session.try_revoked(&back, &tokens_of(database), &token).await;
        if name != database.name {
            for gateway in 0..session.client.gateways().len() {
                let stream = Stream::new(
                    &session.client.through(gateway),
                    &database.name,
                    Primary,
                    Transport::Pipeline,
                );
                session.write_in_vain(&back, stream, "under a name that it has given up").await;
            }
        }
        Some(back)
    }
}

fn tokens_of(database: &Database) -> String {
    format!("databases/{}/tokens", database.name)
}

impl Session {
    pub async fn id_of(&self, database: &Database) -> Option<String> {
        let path = format!("databases/{}", database.name);
        let shown = patiently(|| async { self.client.call("GET", &path, Value::Null).await.ok() }).await?;
        shown["id"].as_str().map(String::from)
    }

    async fn revoke_all(&self, database: &Database) -> Option<Value> {
        let path = tokens_of(database);
        patiently(|| async { self.client.call("DELETE", &path, Value::Null).await.ok() }).await
    }

    /// Goes on until the outcome is known. The database must be within its history window.
    async fn undelete(&self, database: &Database, id: &str, name: &str) -> Option<()> {
        let (path, mut unanswered) = (format!("deleted/{id}/undelete"), false);
        loop {
            let start = self.record.now();
            let failure = self.client.call("POST", &path, json!({"name": name})).await.err();
            let failure = failure.filter(|failure| !(unanswered && failure.status == 404));
            unanswered |= failure.as_ref().is_some_and(Failure::may_have_committed);
            let (is_back, again) = (failure.is_none(), failure.as_ref().is_some_and(passing));
            self.record.add(start, database.life, What::Undelete { failure });
            if !again {
                return is_back.then_some(());
            }
            sleep_ms(100).await;
        }
    }

    /// Revokes the token of an open transaction, and then tries to commit that, with the old token or a new one.
    pub async fn revoke_in_transaction(
        &self,
        database: &Database,
        transport: Transport,
        renews: bool,
    ) -> Option<()> {
        let client = self.client.with_token(&self.issue(&tokens_of(database)).await?);
        let mut stream = Stream::new(&client, &database.name, Primary, transport);
        // The record lacks this write, so any later sight of it is a breach too.
        let write = model::write(database.life, self.new_id(), &small_change()).remove(0);
        stream.run(&[Statement::new("BEGIN IMMEDIATE"), write], false).await.ok()?;
        self.revoke_all(database).await?;
        if renews && transport != Transport::Socket {
            stream.set_token(&self.issue(&tokens_of(database)).await?);
        }
        let (start, failure) = (self.record.now(), stream.run(&[Statement::new("COMMIT")], true).await.err());
        let how = format!("a commit on {transport:?}, after its transaction's token was revoked");
        self.record.add(start, database.life, What::Trespass { how, failure });
        Some(())
    }

    /// Revokes the token of a write that waits for the lock. The lock's holder commits only after that, so the write
    /// may not come after the holder's.
    pub async fn revoke_while_waiting(&self, database: &Database, transport: Transport) -> Option<()> {
        let client = self.client.with_token(&self.issue(&tokens_of(database)).await?);
        let (start, holders_op, waiters_op) = (self.record.now(), self.new_id(), self.new_id());
        let write = |op| model::write(database.life, op, &small_change()).remove(0);
        let mut holder = Stream::new(&self.client, &database.name, Primary, Transport::Pipeline);
        let opening = [Statement::new("BEGIN IMMEDIATE"), write(holders_op)];
        let link = holder.run(&opening, false).await.ok()?.values.remove(1);
        let wait = async {
            let (start, mut stream) =
                (self.record.now(), Stream::new(&client, &database.name, Primary, transport));
            match stream.run(&[write(waiters_op)], true).await.map(|mut answer| answer.values.remove(0)) {
                Err(failure) if failure.code == "AUTH_JWT_INVALID" => {
                    let how = format!("a write on {transport:?}, whose token was revoked while it waited");
                    self.record.add(start, database.life, What::Trespass { how, failure: Some(failure) });
                    None
                }
                value => {
                    self.record_write(database, start, waiters_op, "Waiting", small_change(), value).ok()
                }
            }
        };
        let hold = async {
            sleep_ms(100).await;
            self.revoke_all(database).await?;
            let value = holder.run(&[Statement::new("COMMIT")], true).await.map(|_| link);
            self.record_write(database, start, holders_op, "Holding", small_change(), value).ok()
        };
        if let (Some(waiters), Some(holders)) = tokio::join!(wait, hold)
            && waiters > holders
        {
            let evidence = format!("write {waiters_op} committed at {waiters}, after its token was revoked");
            self.record.broken(database.life, Promise::Access, evidence);
        }
        Some(())
    }

    /// Cancels each statement that the database is running, and the transaction that holds its lock.
    pub async fn cancel_running(&self, database: &Database) -> Option<()> {
        let path = format!("databases/{}/running", database.name);
        let listed = self.client.call("GET", &path, Value::Null).await.ok()?;
        let cancel = async |id: &str| {
            let start = self.record.now();
            let failure = self.client.call("DELETE", &format!("{path}/{id}"), Value::Null).await.err();
            // One that is not found had ended, and so excuses no error.
            if failure.as_ref().is_none_or(|failure| failure.status != 404) {
                self.record.add(start, database.life, What::Call { call: What::CANCEL.into(), failure });
            }
        };
        join_all(listed["running"].as_array()?.iter().filter_map(|it| it["id"].as_str()).map(cancel)).await;
        Some(())
    }
}

fn small_change() -> Vec<Change> {
    vec![Change { keys: 0..2, bytes: 10 }]
}
