//! A database's *upload lag*: the age of its oldest acknowledged commit that isn't uploaded.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;

use super::Writer;
use crate::scenarios::Bench;

/// Databases are looked at in turn, each once a second while there are few.
const LOOKS_PER_S_MAX: usize = 20;

/// When each commit was acknowledged, by its position.
#[derive(Default)]
pub struct Unuploaded(Mutex<BTreeMap<u64, Instant>>);

impl Unuploaded {
    pub fn add(&self, position: u64, acknowledged: Instant) {
        self.0.lock().insert(position, acknowledged);
    }

    fn lag(&self, uploaded: u64, now: Instant) -> Duration {
        let mut commits = self.0.lock();
        *commits = commits.split_off(&(uploaded + 1));
        commits.values().next().map_or(Duration::ZERO, |&acknowledged| now - acknowledged)
    }
}

/// Reports each half of `length` apart, since uploads that don't keep up have a lag that grows.
pub(super) async fn watch(bench: &Bench, writers: &[Writer], length: Duration) {
    let (start, gap) = (Instant::now(), Duration::from_secs(1) / writers.len().min(LOOKS_PER_S_MAX) as u32);
    let moments = (0..).map(|turn| gap * turn).take_while(|&moment| moment < length);
    let look = async |(moment, writer): (Duration, &Writer)| {
        tokio::time::sleep_until((start + moment).into()).await;
        let path = format!("databases/{}", writer.database.name);
        let half = if moment < length / 2 { "upload lag, first half" } else { "upload lag, second half" };
        match bench.cluster.admin.number(&path, "uploaded_position").await {
            Ok(at) => bench.report.waits(half).record(writer.unuploaded.lag(at as u64, Instant::now())),
            Err(error) => bench.report.fail(&error),
        }
    };
    stream::iter(moments.zip(writers.iter().cycle())).for_each_concurrent(LOOKS_PER_S_MAX, look).await
}

#[test]
fn the_lag_is_the_age_of_the_first_commit_after_the_uploaded_one() {
    let (unuploaded, start) = (Unuploaded::default(), Instant::now());
    let at = |second| start + Duration::from_secs(second);
    [2, 1, 3].into_iter().for_each(|position| unuploaded.add(position, at(position)));
    assert_eq!([0, 2, 3].map(|uploaded| unuploaded.lag(uploaded, at(10)).as_secs()), [9, 7, 0]);
}
