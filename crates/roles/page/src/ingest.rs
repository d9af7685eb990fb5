//! Applies a database's committed records, in batches unless someone is waiting.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewell_core::{Record, Timestamp};
use tidewell_log_client::Followed;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::damage;
use crate::database::{Database, Loaded};
use crate::failure::RETRY_PAUSE;
use crate::schedule::{checkpoint_is_due, log_is_due};
use crate::server::Server;

/// The pause between reads of the log aims at batches this large. A read of the log costs far more than a record.
const BATCH_BYTES: usize = 448 << 10;
/// A batch may expand a thousandfold, so the budget is asked again after this much.
const STEP_BYTES: usize = 4 << 20;
const PAUSE_MAX: Duration = Duration::from_secs(4);
const MEMORY_PAUSE: Duration = Duration::from_millis(250);

/// Ends if the log has been trimmed past this copy or rewound, or can't be applied. The database is then loaded again.
pub async fn run(server: Arc<Server>, database: Arc<Database>, Loaded { timeline, follower }: Loaded) {
    let (mut last_batch, mut pause) = (Instant::now(), Duration::ZERO);
    let mut unapplied = VecDeque::<Bytes>::new();
    let mut packing = None::<AbortOnDropHandle<_>>;
    loop {
        let awaited = || database.wanted() > timeline.applied().position;
        let is_outage = || server.turns.outage().is_some();
        // The log nodes wait too, when they are short of room, but only an upload can help them.
        let is_urgent = || awaited() || Timestamp::now() < database.demands().pressed_until && !is_outage();
        while !server.memory.admits(&database.share, is_urgent(), is_outage()) {
            if database.share.is_large() {
                database.demand(|demands| demands.memory_pressure = true);
            }
            timeout(MEMORY_PAUSE, database.ingest_is_awaited.notified()).await.ok();
        }
        if unapplied.is_empty() {
            let Followed::Records { records, .. } = follower.next().await else {
                return server.learn(follower.row());
            };
            unapplied = records.into();
            continue;
        }
        let mut expanded = 0;
        let step = unapplied.iter().take_while(|record| {
            let before = expanded;
            expanded += Record::expanded_bytes(record);
            before < STEP_BYTES
        });
        let records: Vec<_> = unapplied.drain(..step.count()).collect();
        for record in &records {
            while let (head, Err(error)) = (timeline.head(), timeline.apply(record).await) {
                tracing::warn!(database = %database.id, %error, "can't apply a record");
                let lasting = matches!(error, tidewell_layer_format::Error::Damaged { .. });
                let failure = damage::judge(&server, &database, damage::object_of(head), error).await;
                database.progress.send_modify(|progress| {
                    (progress.applied, progress.failure) = (timeline.applied().position, Some(failure));
                });
                sleep(RETRY_PAUSE).await;
                if lasting {
                    return;
                }
            }
        }
        let backlog = timeline.backlog();
        database.share.set(&backlog);
        database
            .progress
            .send_modify(|progress| (progress.applied, progress.failure) = (backlog.applied, None));
        let bytes: usize = records.iter().map(|record| record.len()).sum();
        server.metrics.records.inc_by(records.len() as u64);
        server.metrics.record_bytes.inc_by(bytes as u64);
        drop(records);
        // Beside this loop, since a reader may be waiting for the next record.
        if packing.as_ref().is_none_or(AbortOnDropHandle::is_finished) && timeline.needs_packing() {
            let (timeline, shape) = (timeline.clone(), server.shape);
            // If it fails, the records stay as they are.
            packing = Some(AbortOnDropHandle::new(tokio::spawn(async move { timeline.pack(shape).await })));
        }

        let (demands, row, now) = (database.demands(), database.row(), Timestamp::now());
        let due = log_is_due(&backlog, &demands, now) || checkpoint_is_due(&backlog, &demands, now);
        if demands.upload_by.is_none() {
            // Spread out, so that databases that woke together don't upload together.
            let age_ms = server.options.upload_age_ms as f64 * rand::random_range(0.8..1.2);
            database.demand(|demands| demands.upload_by = Some(Timestamp(now.0 + age_ms as u64)));
        } else if due || row.open_segment().is_none() {
            database.keeper_has_news.notify_one();
        }

        let took = std::mem::replace(&mut last_batch, Instant::now()).elapsed();
        let steady = took.mul_f64(BATCH_BYTES as f64 / bytes.max(1) as f64).min(PAUSE_MAX);
        // It grows gradually, so that a burst's first small record doesn't put the burst seconds behind.
        pause = steady.min(pause * 2 + Duration::from_millis(20));
        if unapplied.is_empty() && bytes < 2 * BATCH_BYTES && !awaited() && row.open_segment().is_some() {
            timeout(pause, database.ingest_is_awaited.notified()).await.ok();
        }
    }
}
