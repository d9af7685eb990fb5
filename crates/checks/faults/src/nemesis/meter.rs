//! Counts the bytes that one database's clients receive through an episode, and then compares the meter with that count.
//!
//! The meter may be higher only by answers that never arrived. It may be lower only if a compute or a gateway has ended,
//! or the database has been taken over.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::lab::Lab;
use crate::promise::Promise;
use crate::{patiently, sleep_ms};

/// What a crash may leave uncounted of a database that is under a budget.
const LOSS_MAX: Duration = Duration::from_secs(5);
const ANSWER_BYTES_MAX: u64 = 4500;

#[derive(Default)]
struct Tally {
    answers: Vec<(Instant, u64)>,
    unanswered: u64,
}

impl Tally {
    fn bytes_since(&self, from: Instant, span: Duration) -> u64 {
        self.answers.iter().filter(|(at, _)| *at >= from && *at - from <= span).map(|(_, bytes)| bytes).sum()
    }
}

pub struct Count {
    /// The team's, and its database's.
    name: String,
    /// Only computes and gateways are harmed, so each could report until it ended.
    has_catalog: bool,
    term: u64,
    starts: u32,
    began: Instant,
    faults_began: Instant,
    stop: CancellationToken,
    tally: JoinHandle<Tally>,
}

fn starts(lab: &Lab) -> u32 {
    [lab.role("compute"), lab.role("gateway")].concat().into_iter().map(|node| lab.nodes[node].starts()).sum()
}

async fn figure(client: &Client, path: &str, name: &str) -> Option<u64> {
    client.call("GET", path, Value::Null).await.ok()?[name].as_u64()
}

/// A compute counts the answers of the protocol's third version, and a gateway those of its first.
async fn read(client: &Client, name: &str, is_first_version: bool) -> reqwest::Result<u64> {
    let stmt = json!({"sql": "SELECT zeroblob(3000)"});
    let (path, body) = match is_first_version {
        true => ("v1/execute", json!({"stmt": stmt})),
        false => ("v3/pipeline", json!({"requests": [{"type": "execute", "stmt": stmt}, {"type": "close"}]})),
    };
    let answer = client.request("POST", &format!("/db/{name}/{path}")).json(&body).send().await?;
    let is_refusal = !answer.status().is_success();
    let bytes = answer.bytes().await?.len() as u64;
    Ok(if is_refusal { 0 } else { bytes })
}

async fn keep_reading(client: Client, name: String, stop: CancellationToken) -> Tally {
    let mut tally = Tally::default();
    while !stop.is_cancelled() {
        for is_first_version in [false, true] {
            match read(&client, &name, is_first_version).await {
                Ok(bytes) => tally.answers.push((Instant::now(), bytes)),
                Err(error) => tally.unanswered += u64::from(!error.is_connect()),
            }
        }
        sleep_ms(50).await;
    }
    tally
}

impl Count {
    /// Returns once the count has run for longer than a crash may take back.
    pub async fn begin(lab: &Lab, has_catalog: bool) -> Option<Self> {
        let (client, name) = (&lab.session.client, format!("m{:x}", fastrand::u64(..)));
        let team = json!({"name": name, "quota": {"monthly": {"bytes_sent": 1u64 << 50}}});
        let database = json!({"name": name, "team": name, "idle_timeout_ms": 600_000});
        for (path, body) in [("teams", &team), ("databases", &database)] {
            let create = || async {
                let failure = client.call("POST", path, body.clone()).await.err();
                failure.is_none_or(|it| it.status == 409).then_some(())
            };
            patiently(create).await?;
        }
        let (stop, starts, began) = (CancellationToken::new(), starts(lab), Instant::now());
        let tally = tokio::spawn(keep_reading(client.clone(), name.clone(), stop.clone()));
        tokio::time::sleep(2 * LOSS_MAX).await;
        let path = format!("databases/{name}");
        let term = patiently(|| figure(client, &path, "term")).await?;
        Some(Self { name, has_catalog, term, starts, began, faults_began: Instant::now(), stop, tally })
    }

    /// For a cluster that has recovered.
    pub async fn compare(self, lab: &Lab) -> Option<()> {
        let (client, path, healed) =
            (&lab.session.client, format!("databases/{}", self.name), Instant::now());
        sleep_ms(1000).await;
        self.stop.cancel();
        let tally = self.tally.await.expect("it doesn't panic");
        let is_taken_over = patiently(|| figure(client, &path, "term")).await? != self.term;
        let crashes = u64::from(starts(lab) - self.starts);
        let loss_max = if crashes == 0 && !is_taken_over {
            0
        } else if self.has_catalog {
            crashes * tally.answers.iter().map(|(at, _)| tally.bytes_since(*at, LOSS_MAX)).max()?
        } else {
            tally.bytes_since(self.faults_began - LOSS_MAX, healed - self.faults_began + LOSS_MAX)
        };
        let received = tally.bytes_since(self.began, Duration::MAX);
        let allowed = received.saturating_sub(loss_max)..=received + tally.unanswered * ANSWER_BYTES_MAX;

        let (suspend, usage) = (format!("{path}/suspend"), format!("{path}/usage"));
        patiently(|| async { client.call("POST", &suspend, json!({})).await.ok() }).await?;
        // Each gateway reports by itself.
        tokio::time::sleep(LOSS_MAX).await;
        patiently(|| async { figure(client, &usage, "bytes_sent").await.filter(|it| it >= allowed.start()) })
            .await;
        let metered = patiently(|| figure(client, &usage, "bytes_sent")).await?;
        let found = format!(
            "the meter has {metered} bytes of {received} received, and may have {allowed:?}, after {crashes} crashes"
        );
        match allowed.contains(&metered) {
            true => lab.session.record.note(found),
            false => lab.session.record.broken(0, Promise::Usage, found),
        }
        let delete = || async {
            client
                .call("DELETE", &path, Value::Null)
                .await
                .err()
                .is_none_or(|it| it.status == 404)
                .then_some(())
        };
        patiently(delete).await
    }
}
