//! A new team's databases race to fill its quota of stored bytes.

use fastrand::Rng;
use futures::future::join_all;
use serde_json::{Value, json};

use super::Session;
use crate::client::{Stream, Transport};
use crate::model::Life;
use crate::record::{Failure, Source, What};
use crate::statement::Statement;
use crate::{patiently, sleep_ms};

const DATABASES: usize = 3;
const QUOTA_BYTES: u64 = 1 << 20;
const WRITES_MAX: usize = 24;

impl Session {
    pub(super) async fn fill_quota(&self, mut rng: Rng) -> Option<()> {
        let (life, team) = (self.new_id(), format!("b{:x}", fastrand::u64(..)));
        let body = json!({"name": team, "quota": {"stored_bytes": QUOTA_BYTES}});
        self.client.call("POST", "teams", body).await.ok()?;
        let names: Vec<_> = (0..DATABASES).map(|number| format!("{team}-{number}")).collect();
        let grown = join_all(names.iter().map(|name| self.grow(life, &team, name, rng.fork()))).await;
        let count = async |(name, _): (&String, _)| {
            self.run_once(name, "SELECT coalesce(sum(length(bytes)), 0) FROM hoard")
                .await
                .ok()?
                .parse::<u64>()
                .ok()
        };
        let start = self.record.now();
        let held = join_all(names.iter().zip(grown).filter(|(_, grown)| grown.is_some()).map(count)).await;
        self.record.add(
            start,
            life,
            What::Holdings { quota_bytes: QUOTA_BYTES, held_bytes: held.into_iter().sum() },
        );
        let delete = async |name: &String| {
            let failure = self.client.call("DELETE", &format!("databases/{name}"), Value::Null).await.err();
            failure.is_none_or(|failure| failure.status == 404).then_some(())
        };
        join_all(names.iter().map(|name| patiently(move || delete(name)))).await;
        Some(())
    }

    /// Writes until it has been told twice that there is no room. Gives `None` if the database couldn't be set up.
    async fn grow(&self, life: Life, team: &str, name: &str, mut rng: Rng) -> Option<()> {
        let idle_timeout_ms = rng.choice([20, 3000]);
        let body = json!({"name": name, "team": team, "idle_timeout_ms": idle_timeout_ms});
        self.client.call("POST", "databases", body).await.ok()?;
        self.run_once(name, "CREATE TABLE hoard (bytes)").await.ok()?;
        let mut refusals = 0;
        for _ in 0..WRITES_MAX {
            sleep_ms(rng.u64(..600)).await;
            let (start, bytes) = (self.record.now(), rng.u64(10_000..120_000));
            let failure =
                self.run_once(name, &format!("INSERT INTO hoard VALUES (randomblob({bytes}))")).await.err();
            refusals += u8::from(failure.as_ref().is_some_and(|failure| failure.code == "SQLITE_FULL"));
            self.record.add(start, life, What::Grow { bytes, failure });
            if refusals == 2 {
                break;
            }
        }
        Some(())
    }

    async fn run_once(&self, name: &str, sql: &str) -> Result<String, Failure> {
        let mut stream = Stream::new(&self.client, name, Source::Primary, Transport::Pipeline);
        Ok(stream.run(&[Statement::new(sql)], true).await?.values.remove(0))
    }
}
