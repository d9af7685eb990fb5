//! Asks a database for more CPU than its compute has. Every write is recorded, so the check finds any that was refused
//! and committed all the same.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use fastrand::Rng;
use futures::future::join_all;

use super::{Database, Session, Style, keys};
use crate::client::{Stream, Transport};
use crate::model::Change;
use crate::record::Source;
use crate::statement::Statement;
use crate::{PATIENCE, sleep_ms};

const CLIENTS: u32 = 128;
/// It goes on for this long, and until so many writes have been refused.
const TIME_MIN: Duration = Duration::from_secs(14);
const REFUSALS_MIN: u32 = 20;

/// About a tenth of a second.
pub(super) fn costly_query() -> Statement {
    Statement::new(
        "WITH RECURSIVE n(k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM n LIMIT 400000) SELECT 'n' || sum(k) FROM n",
    )
}

impl Session {
    pub async fn overload(&self, database: &Database, mut rng: Rng) {
        let (began, refusals) = (Instant::now(), AtomicU32::new(0));
        let goes_on =
            || began.elapsed() < if refusals.load(Relaxed) < REFUSALS_MIN { PATIENCE } else { TIME_MIN };
        let client = async |mut rng: Rng| {
            while goes_on() {
                let transport = if rng.bool() { Transport::Pipeline } else { Transport::Cursor };
                let style = match rng.u8(..16) {
                    0..5 => Some(Style::Costly),
                    5 => Some(Style::Single),
                    6 => Some(Style::Abandoned { after_us: rng.u64(..500_000) }),
                    7 => Some(Style::Interactive { begin: "BEGIN IMMEDIATE", think_ms: 2, end: "COMMIT" }),
                    _ => None,
                };
                if let Some(style) = style {
                    let change = Change { keys: keys(&mut rng, 2), bytes: rng.u64(1..100) };
                    let written = self.write(database, vec![change], style, transport).await;
                    refusals.fetch_add(written.is_err_and(|it| it.code == "OVERLOADED").into(), Relaxed);
                } else {
                    let mut stream = Stream::new(&self.client, &database.name, Source::Primary, transport);
                    _ = stream.run(&[costly_query()], true).await;
                }
                sleep_ms(rng.u64(..400)).await;
            }
        };
        join_all((0..CLIENTS).map(|_| client(rng.fork()))).await;
    }
}
