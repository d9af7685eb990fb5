//! The catalog has no majority for longer than a database's idle timeout, and that database's page server is lost too.
//! The database must go on serving, even rows that its compute has never read, and with its team's token past every lease.

use std::time::{Duration, Instant};

use serde_json::{Value, json};

use super::Nemesis;
use super::plan::Harm;
use crate::client::Transport;
use crate::model::{Change, KEYS};
use crate::record::Source;
use crate::workload::{Operator, Origin, Style};
use crate::{patiently, sleep_ms};

const IDLE_TIMEOUT_MS: u64 = 10_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Outage {
    /// What most of the members suffer.
    pub members: Harm,
    /// What the database's page server suffers.
    pub server: Harm,
    /// The other page servers suffer that too.
    pub has_every_server: bool,
}

impl Nemesis<'_> {
    pub(super) async fn outlast_catalog(&mut self, outage: Outage, seconds: u64) -> Option<()> {
        let (lab, session) = (self.lab, &self.lab.session);
        let name = format!("a{:x}", fastrand::u64(..));
        let token = patiently(|| async {
            // It is a conflict once it has taken effect.
            _ = session.client.call("POST", "teams", json!({"name": name})).await;
            let made =
                session.client.call("POST", &format!("teams/{name}/tokens"), Value::Null).await.ok()?;
            Some(made["token"].as_str()?.to_owned())
        });
        let mut of_team = session.clone();
        of_team.client = session.client.with_token(&token.await?);
        let mut operator = Operator::new(session.clone(), IDLE_TIMEOUT_MS, 1000);
        operator.team = Some(name.clone());
        let database = operator.create(&name, Origin::Empty).await?;
        self.databases.push(database.clone());
        let rows = vec![Change { keys: 0..KEYS, bytes: 1000 }];
        let fill =
            || async { session.write(&database, rows.clone(), Style::Batch, Transport::Pipeline).await.ok() };
        patiently(fill).await?;
        session.evict_all(std::slice::from_ref(&database)).await.then_some(())?;
        let (path, commit) =
            (format!("databases/{}", database.name), || async { of_team.touch(&database).await.ok() });
        let server = patiently(|| async {
            commit().await?;
            lab.named(session.client.call("GET", &path, Value::Null).await.ok()?["page_server"].as_str()?)
        });
        let mut victims = lab.role("catalog");
        fastrand::shuffle(&mut victims);
        victims.truncate(victims.len() / 2 + 1);
        let server = server.await?;
        let servers = if outage.has_every_server { lab.role("page") } else { vec![server] };
        self.harm(victims, outage.members).await;
        self.harm(servers, outage.server).await;
        let (end, mut rounds) = (Instant::now() + Duration::from_secs(seconds), 0);
        while rounds < 2 || Instant::now() < end {
            rounds += 1;
            sleep_ms(IDLE_TIMEOUT_MS + 2000).await;
            patiently(|| async { session.audit(&database, Source::Primary).await.ok() }).await?;
            patiently(commit).await?;
        }
        Some(())
    }
}
