//! Reports the claim's total to the catalog, which adds what is new in it, so that a repeat counts nothing.
//!
//! A database with an allowance also reports every two seconds while it works, and at once when it has used its share. The
//! answer is its row, whose allowance says whether a budget is spent.

use std::pin::pin;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{Fuse, FusedFuture, FutureExt};
use tidewell_core::Timestamp;
use tidewell_wire::budget::{Figures, Month};
use tidewell_wire::catalog::Command;
use tidewell_wire::row::Usage;
use tokio::time::{Instant, sleep_until};

use crate::database::Database;

/// The most usage that a crash can leave uncounted.
const REPORT_EVERY: Duration = Duration::from_secs(60);
const REPORT_CAPPED_EVERY: Duration = Duration::from_secs(2);
const BEAT: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// How long a database goes on past its share while its report has no answer.
const PATIENCE: Duration = Duration::from_secs(1);
/// For how long requests may be in progress once it takes no new transactions. An idle one may wait, and then commit.
const OVERSTAY_US_MAX: u64 = 1_000_000;

pub async fn run(database: &Database) -> ! {
    let watch = async {
        let mut rows = database.claim().watch_row();
        loop {
            drop(rows.wait_for(|row| row.extras.allowance.is_some()).await);
            Box::pin(follow_allowance(database)).await;
            database.claim().spending.is_overdrawn.store(false, Relaxed);
            database.claim().spending.has_overstayed.store(false, Relaxed);
        }
    };
    tokio::select! {
        never = report_each_minute(database) => never,
        never = watch => never,
    }
}

async fn report(database: &Database, usage: Usage) -> bool {
    let claim = database.claim();
    let command = Command::Meter { database: claim.database(), claim: claim.id, usage };
    let Ok(applied) = Box::pin(claim.context.node.catalog.call(&command)).await else { return false };
    applied.row.inspect(|row| claim.observe(row));
    true
}

async fn report_each_minute(database: &Database) -> ! {
    let (claim, mut reported) = (database.claim(), Usage::default());
    let work = |usage| Usage { awake_ms: 0, ..usage };
    // Spread out, since a storm wakes many at once.
    sleep_until(on_the_beat(Instant::now() + REPORT_EVERY.mul_f32(rand::random_range(0.5..1.0)))).await;
    loop {
        let (usage, next) = (database.usage(), on_the_beat(Instant::now() + REPORT_EVERY));
        let has_worked = work(usage) != work(reported);
        if usage != reported && report(database, usage).await {
            reported = usage;
        }
        if let Some(primary) = database.primary().filter(|_| has_worked) {
            primary.catch_up();
            if usage.commits > 0 && claim.row().team.is_some() {
                Box::pin(primary.refresh_quota()).await;
            }
        }
        sleep_until(next).await;
    }
}

/// Returns once the row has no allowance.
async fn follow_allowance(database: &Database) {
    let spending = &database.claim().spending;
    let (mut reported, mut reported_at) = (Figures::default(), Instant::now());
    // When the first report that has yet to be taken was sent, and the active time as new transactions were stopped.
    let (mut unheard_since, mut stopped_at) = (None, None);
    let mut under_way = pin!(Fuse::terminated());
    while let Some(allowance) = database.claim().allowance() {
        let (usage, now) = (database.usage(), Instant::now());
        // A gateway reports the answers that it translates, but they use the share up too.
        let figures =
            Figures::from(Usage { bytes_sent: usage.bytes_sent + spending.sent_bytes(true), ..usage });
        let is_past_share = figures.with(reported, u64::saturating_sub).exceed(allowance.share);
        let is_due = is_past_share
            || figures != reported && now >= reported_at + REPORT_CAPPED_EVERY
            || allowance.month < Month::of(Timestamp::now());
        if is_due && under_way.is_terminated() {
            unheard_since.get_or_insert(now);
            under_way.set(async move { report(database, usage).await.then_some((figures, now)) }.fuse());
        }
        let is_overdrawn = is_past_share && unheard_since.is_some_and(|since| now >= since + PATIENCE);
        spending.is_overdrawn.store(is_overdrawn, Relaxed);
        if spending.was_lifted.swap(false, Relaxed) {
            stopped_at = None;
        }
        stopped_at =
            (is_overdrawn || allowance.halt.is_some()).then(|| stopped_at.unwrap_or(usage.active_us));
        spending
            .has_overstayed
            .store(stopped_at.is_some_and(|at| usage.active_us > at + OVERSTAY_US_MAX), Relaxed);
        let next = on_the_beat(now + LOOK_EVERY);
        if let Ok(Some(taken)) = tokio::time::timeout_at(next, unless_ended(under_way.as_mut())).await {
            ((reported, reported_at), unheard_since) = (taken, None);
            spending.is_overdrawn.store(false, Relaxed);
        }
        sleep_until(next).await;
    }
}

async fn unless_ended<T>(work: impl FusedFuture<Output = Option<T>>) -> Option<T> {
    if work.is_terminated() { None } else { work.await }
}

/// Rounds a time down, so that a compute's reports share their packets to the catalog.
fn on_the_beat(time: Instant) -> Instant {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    *START + BEAT * (time - *START).div_duration_f64(BEAT) as u32
}
