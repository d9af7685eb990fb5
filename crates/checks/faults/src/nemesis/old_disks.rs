//! Two log disks go back, and every other record of their last commits is lost with them.
//!
//! Nothing can save those commits then, so their databases must refuse to serve: an answer without them is a breach. One
//! of the right disks returns in the end, and with it every commit.

use std::time::{Duration, Instant};

use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::Nemesis;
use crate::client::Transport;
use crate::record::{Source, What};
use crate::workload::{Operator, Origin};
use crate::{patiently, sleep_ms};

/// Well past the time that a stamp takes to reach the catalog.
const WRITING_TIME: Duration = Duration::from_secs(2);
const REFUSING_TIME: Duration = Duration::from_secs(8);

impl Nemesis<'_> {
    pub(super) async fn put_back_two_log_disks(&mut self) -> Option<()> {
        let (lab, session) = (self.lab, &self.lab.session);
        let mut operator = Operator::new(session.clone(), 600_000, 1000);
        let database = operator.create(&format!("o{:x}", fastrand::u64(..)), Origin::Empty).await?;
        self.databases.push(database.clone());
        let commit = || patiently(|| async { session.touch(&database).await.ok() });
        commit().await?;
        lab.require_health().await.then_some(())?;
        let saved = session.record.now();
        for node in lab.role("log") {
            lab.save_disk(node).await;
        }
        lab.store_faults(json!({"put_error_rate": 1, "put_error_keys": "db/"})).await;
        // Those pauses may have made its writer roll over.
        sleep_ms(2000).await;
        commit().await?;
        let path = format!("databases/{}", database.name);
        let shown = patiently(|| async { session.client.call("GET", &path, Value::Null).await.ok() }).await?;
        let members = shown["log_nodes"].as_array()?.iter().filter_map(|name| lab.named(name.as_str()?));
        let two: Vec<_> = members.take(2).collect();

        self.note(format!("commit to {} alone", lab.names(&two)));
        lab.role("log").into_iter().filter(|node| !two.contains(node)).for_each(|node| lab.kill(node));
        let began = Instant::now();
        while began.elapsed() < WRITING_TIME {
            _ = timeout(WRITING_TIME, session.touch(&database)).await;
            sleep_ms(100).await;
        }

        self.note(format!("put back the disks of {}, and empty the computes'", lab.names(&two)));
        let went_back = session.record.now();
        let nodes = ["log", "page", "compute"].map(|role| lab.role(role)).concat();
        nodes.iter().for_each(|node| lab.kill(*node));
        lab.role("compute").into_iter().for_each(|node| lab.wipe(node));
        two.iter().for_each(|node| lab.swap_disk(*node));
        join_all(nodes.iter().map(|node| lab.start_node(*node))).await;
        let began = Instant::now();
        while began.elapsed() < REFUSING_TIME {
            _ = session.read(&database, Source::Primary, 0..8, Transport::Pipeline).await;
            sleep_ms(500).await;
        }

        self.note(format!("give {} its own disk again", lab.names(&two[..1])));
        lab.swap_disk(two[0]);
        // Each is of a disk that has been replaced since, or older than one.
        lab.role("log").into_iter().for_each(|node| lab.forget_saved_disk(node));
        lab.heal().await;
        let has_recovered = lab.require_health().await && self.workload.require_progress().await;
        session.record.add(went_back, 0, What::OldLogDisks { saved });
        has_recovered.then_some(())
    }
}
