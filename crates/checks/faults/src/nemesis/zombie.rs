//! A take-over, aimed at a compute that has work in its hands.
//!
//! Random faults seldom line up what a zombie needs to give a wrong answer: a cold database, a read that was confirmed
//! before the cut and is still running, commits of its own that are stranded at positions which its successor then
//! fills, and a page server that it still reaches. This lines them up, and leaves the verdict to the record.

use std::time::Duration;

use fastrand::Rng;
use serde_json::Value;
use tokio::sync::oneshot;

use super::Nemesis;
use crate::client::Transport::Pipeline;
use crate::lab::nodes_of;
use crate::model::{Change, KEYS};
use crate::record::Source::Primary;
use crate::workload::{Origin, Style};
use crate::{patiently, sleep_ms};

impl Nemesis<'_> {
    /// Leaves the zombie cut off. Gives `None` if the scene couldn't be set.
    pub(super) async fn make_zombie(&mut self, mut rng: Rng) -> Option<()> {
        let (lab, gateway) = (self.lab, rng.usize(..2));
        let (near, far) = (lab.session.through(gateway), lab.session.through(1 - gateway));
        let database = self.operator.create(&format!("zombie-{}", rng.u64(..)), Origin::Empty).await?;
        self.databases.push(database.clone());
        let bytes = rng.u64(500..4000);
        let overwrite = |keys| far.write(&database, vec![Change { keys, bytes }], Style::Single, Pipeline);
        overwrite(0..KEYS).await.ok()?;
        far.suspend(&database, true).await.then_some(())?;

        let (stalled, has_stalled) = oneshot::channel();
        let (go_on, may_go_on) = oneshot::channel::<()>();
        let (session, reading) = (near.clone(), database.clone());
        let cursor = self.workload.spawn(async move {
            let stall = async {
                let _ = stalled.send(());
                let _ = may_go_on.await;
            };
            let _ = session.read_slowly(&reading, Primary, stall).await;
        });
        has_stalled.await.ok()?;
        let shown =
            far.client.call("GET", &format!("databases/{}", database.name), Value::Null).await.ok()?;
        let side = vec![lab.named(shown["compute"].as_str()?)?, lab.role("gateway")[gateway]];
        self.note(format!("make a zombie of life {}", database.life));
        self.cut(side, nodes_of(&["catalog", "log", "compute", "gateway"]), true, rng.bool());

        for _ in 0..rng.u8(1..8) {
            let (near, database) = (near.clone(), database.clone());
            self.workload.spawn(async move { _ = near.touch(&database).await });
        }
        sleep_ms(200).await;
        patiently(|| async { overwrite(KEYS / 2..KEYS).await.ok() }).await?;
        // An export waits until the page server has that commit.
        let _ = far.export(&database).await;
        for first in (0..KEYS).step_by(128) {
            let (near, database) = (near.clone(), database.clone());
            self.workload
                .spawn(async move { _ = near.read(&database, Primary, first..first + 128, Pipeline).await });
        }
        sleep_ms(700).await;
        drop(go_on);
        // A zombie may also rightly keep its client waiting, for as long as the cut lasts.
        let _ = tokio::time::timeout(Duration::from_secs(5), cursor).await;
        Some(())
    }
}
