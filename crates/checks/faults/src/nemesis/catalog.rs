//! The loss of most of the catalog's disks, or of all, under load.
//!
//! A rebuild must recover every commit, revocation and deletion. It may lose the teams and settings that the backup lacks,
//! and the names of such databases. So the load's calls that make those are held back while the backup can be behind, and the
//! rest of the load goes on. The episode makes such databases itself, and looks for them under either name.

use std::sync::Arc;

use fastrand::Rng;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::sync::OwnedRwLockWriteGuard;
use tokio::task::JoinHandle;

use super::Nemesis;
use crate::client::Transport;
use crate::lab::NodeId;
use crate::promise::Promise;
use crate::record::{Micros, Source, What};
use crate::workload::{Database, Operator, Origin, Session};
use crate::{PATIENCE, patiently, sleep_ms};

/// What the episode has done, and must find again.
pub(super) struct Traces {
    _held: OwnedRwLockWriteGuard<()>,
    /// Its calls are not held back.
    session: Session,
    /// The backup has this database, and a team of the same name that owns it.
    known: Arc<Database>,
    /// The backup has this one too, but perhaps not its deletion.
    doomed: Arc<Database>,
    /// Made later, each with its id.
    late: Vec<(Arc<Database>, String)>,
    /// Each with the path at which it was revoked.
    revoked_tokens: Vec<(String, String)>,
    /// A deletion and revocations, which wait for the backup and so may outlast the catalog. It gives the tokens that were revoked.
    last_calls: Option<JoinHandle<Vec<(String, String)>>>,
    lost_at: Micros,
}

/// A team's revocation covers its databases' tokens, so it comes first.
fn token_paths(database: &Database) -> [String; 2] {
    ["teams", "databases"].map(|kind| format!("{kind}/{}/tokens", database.name))
}

impl Nemesis<'_> {
    /// Returns once the backup has every database, team and setting, and no more can be made.
    pub(super) async fn hold_definitions(&mut self) -> Option<()> {
        // So that the load has databases, even at the start of a run.
        sleep_ms(3000).await;
        self.note("hold back new databases, teams and settings".into());
        let (_held, session) = self.lab.session.hold_definitions().await;
        let mut operator = Operator::new(session.clone(), 600_000, 1000);
        let name = format!("c{:x}", fastrand::u64(..));
        let team = || async {
            let failure = session.client.call("POST", "teams", json!({"name": name})).await.err();
            failure.is_none_or(|failure| failure.status == 409).then_some(())
        };
        patiently(team).await?;
        operator.team = Some(name.clone());
        let known = operator.create(&name, Origin::Empty).await?;
        self.databases.push(known.clone());
        let doomed = operator.create(&format!("{name}-doomed"), Origin::Empty).await?;
        session.evict_all(std::slice::from_ref(&doomed)).await.then_some(())?;
        // A deletion is acknowledged only once the backup has it, and so all that came before.
        let marker = operator.create(&format!("{name}-marker"), Origin::Empty).await?;
        operator.delete(&marker).await;
        let (late, revoked_tokens, last_calls) = Default::default();
        self.traces =
            Some(Traces { _held, session, known, doomed, late, revoked_tokens, last_calls, lost_at: 0 });
        Some(())
    }

    pub(super) async fn revoke(&mut self) -> Option<()> {
        self.note("revoke tokens".into());
        let traces = self.traces.as_mut()?;
        for path in token_paths(&traces.known) {
            let token = traces.session.issue(&path).await?;
            patiently(|| async { traces.session.client.call("DELETE", &path, Value::Null).await.ok() })
                .await?;
            traces.revoked_tokens.push((path, token));
        }
        Some(())
    }

    pub(super) async fn evict_known(&self) -> Option<()> {
        let Traces { session, known, .. } = self.traces.as_ref()?;
        session.evict_all(std::slice::from_ref(known)).await.then_some(())
    }

    /// Wakes it, if the faults allow, and leaves its segment empty.
    pub(super) async fn read_known(&self) -> Option<()> {
        self.note("wake a database by a read".into());
        let Traces { session, known, .. } = self.traces.as_ref()?;
        let _ = session.read(known, Source::Primary, 0..8, Transport::Pipeline).await;
        Some(())
    }

    /// Waits for the catalog first, since an earlier commit would show it what it has forgotten.
    pub(super) async fn commit_to_known(&self) -> Option<()> {
        let Traces { session, known, .. } = self.traces.as_ref()?;
        patiently(|| async { session.client.list("", 1).await.ok() }).await?;
        self.note("commit to that database".into());
        patiently(|| async { session.touch(known).await.ok() }).await.map(drop)
    }

    /// Leaves commits in the store and in the log, of a database that the backup knows and of two that it may not.
    pub(super) async fn leave_traces(&mut self, mut rng: Rng) -> Option<()> {
        self.note("create, commit, evict, commit, delete and revoke".into());
        let Traces { session, known, doomed, late, last_calls, .. } = self.traces.as_mut()?;
        let mut operator = Operator::new(session.clone(), 600_000, 1000);
        let commit =
            async |database: &Database| patiently(|| async { session.touch(database).await.ok() }).await;
        for number in 0..2 {
            let database = operator.create(&format!("{}-{number}", known.name), Origin::Empty).await?;
            let path = format!("databases/{}", database.name);
            let shown =
                patiently(|| async { session.client.call("GET", &path, Value::Null).await.ok() }).await?;
            commit(&database).await?;
            late.push((database, shown["id"].as_str()?.into()));
        }
        session.evict_all(&[known.clone(), late[0].0.clone()]).await.then_some(())?;
        commit(known).await?;
        if rng.bool() {
            commit(&late[0].0).await?;
        }
        let mut tokens = Vec::new();
        for path in token_paths(known) {
            let token = session.issue(&path).await?;
            tokens.push((path, token));
        }
        let (client, doomed) = (session.client.clone(), doomed.clone());
        *last_calls = Some(tokio::spawn(async move {
            let revoke = async |(path, token): (String, String)| {
                client.call("DELETE", &path, Value::Null).await.ok().map(|_| (path, token))
            };
            let (revoked, ()) =
                tokio::join!(join_all(tokens.into_iter().map(revoke)), operator.delete(&doomed));
            revoked.into_iter().flatten().collect()
        }));
        Some(())
    }

    pub(super) fn lose_catalog(&mut self, emptied: &[NodeId], put_back: &[NodeId]) -> Option<()> {
        let lab = self.lab;
        self.traces.as_mut()?.lost_at = lab.session.record.now();
        self.note(format!(
            "empty the disks of [{}], and put back [{}]",
            lab.names(emptied),
            lab.names(put_back)
        ));
        [emptied, put_back].concat().into_iter().for_each(|node| lab.kill(node));
        emptied.iter().for_each(|node| lab.wipe(*node));
        put_back.iter().for_each(|node| lab.put_back_disk(*node));
        lab.set_rebuilding(emptied.len() == lab.role("catalog").len());
        Some(())
    }

    /// Waits for the cluster to recover, and lets the held calls go on.
    pub(super) async fn find_traces(&mut self) -> Option<()> {
        let Traces { _held, session, known, doomed, late, mut revoked_tokens, last_calls, lost_at } =
            self.traces.take()?;
        let healthy = self.lab.require_health().await;
        self.lab.set_rebuilding(false);
        session.record.add(lost_at, 0, What::LostCatalog);
        healthy.then_some(())?;
        self.note("look for the commits, and try the revoked tokens".into());
        if let Some(last_calls) = last_calls {
            revoked_tokens.extend(tokio::time::timeout(PATIENCE, last_calls).await.ok()?.unwrap());
        } else {
            Operator::new(session.clone(), 600_000, 1000).delete(&doomed).await;
        }
        let _ = session.read(&doomed, Source::Primary, 0..8, Transport::Pipeline).await;
        let names = patiently(|| async { session.client.list("", 1000).await.ok() }).await?;
        for (database, id) in late {
            match [&database.name, &format!("recovered-{id}")].into_iter().find(|name| names.contains(name)) {
                Some(name) => self.databases.push(Arc::new(database.renamed(name))),
                None => {
                    let evidence = format!("{} is gone, with its acknowledged commits", database.name);
                    session.record.broken(database.life, Promise::OneHistory, evidence);
                }
            }
        }
        // Its compute may still know of a revocation that the catalog has forgotten.
        for _ in ["awake", "evicted"] {
            for (path, token) in &revoked_tokens {
                session.try_revoked(&known, path, token).await;
            }
            session.evict_all(std::slice::from_ref(&known)).await.then_some(())?;
        }
        Some(())
    }
}
