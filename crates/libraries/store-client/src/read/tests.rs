//! Reads of a made-up store, on paused time.

use std::sync::atomic::AtomicU64;

use async_trait::async_trait;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::Semaphore;

use super::*;
use crate::backend::Fault;

const LENGTH: u64 = 200;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Each byte is its own offset.
struct Answer {
    range: Range<u64>,
    breaks_after: u64,
    takes: Duration,
    discarded: Arc<AtomicU64>,
}

#[async_trait]
impl Body for Answer {
    async fn append_to(self: Box<Self>, bytes: &mut Vec<u8>, _: &AtomicUsize) -> Attempt<()> {
        if !self.takes.is_zero() {
            sleep(self.takes).await;
        }
        bytes.extend(self.range.clone().take(self.breaks_after as usize).map(|at| at as u8));
        if self.range.end - self.range.start > self.breaks_after { Err(failure()) } else { Ok(()) }
    }

    async fn discard(self: Box<Self>) {
        self.discarded.fetch_add(1, Relaxed);
    }
}

fn failure() -> Fault {
    Fault::Failed("it answered 503".into())
}

type Script = Box<dyn FnMut(&mut StdRng) -> (Duration, Option<Fault>) + Send>;

struct Store {
    pace: Arc<Pace>,
    /// Gives each request's latency and outcome.
    script: Mutex<(Script, StdRng)>,
    breaks_after: u64,
    body_time: Duration,
    /// So many of the first bodies never arrive.
    stuck_bodies: AtomicU64,
    /// Bodies that were received only to keep their connections.
    discarded: Arc<AtomicU64>,
}

impl Store {
    fn new(script: impl FnMut(&mut StdRng) -> (Duration, Option<Fault>) + Send + 'static) -> Self {
        let script = Mutex::new((Box::new(script) as Script, StdRng::seed_from_u64(1)));
        Self {
            pace: Arc::default(),
            script,
            breaks_after: LENGTH,
            body_time: Duration::ZERO,
            stuck_bodies: 0.into(),
            discarded: Arc::default(),
        }
    }

    fn change(&self, script: impl FnMut(&mut StdRng) -> (Duration, Option<Fault>) + Send + 'static) {
        self.script.lock().0 = Box::new(script);
    }

    fn requests(&self) -> u64 {
        self.pace.counters.requests.load(Relaxed)
    }

    /// Gives how long it took, and checks its bytes and that it never had three copies in flight.
    async fn read(&self, urgency: Urgency) -> Attempt<Duration> {
        let (began, copies) = (Instant::now(), Arc::new(Semaphore::new(2)));
        let source = |range: Option<Range<u64>>, patience| {
            let ((latency, fault), copies) = (
                {
                    let (script, rng) = &mut *self.script.lock();
                    script(rng)
                },
                copies.clone(),
            );
            let is_stuck = self.stuck_bodies.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
            let takes = if is_stuck { ms(100_000) } else { self.body_time };
            let (range, discarded) = (range.unwrap(), self.discarded.clone());
            let answer = Answer { range, breaks_after: self.breaks_after, takes, discarded };
            let request = async move {
                let _copy = copies.try_acquire().expect("at most two copies are in flight");
                tokio::time::timeout(patience, sleep(latency)).await.or(Err(Fault::Silent))?;
                fault.map_or(Ok(Box::new(answer) as Box<dyn Body>), Err)
            };
            request.boxed()
        };
        let fetched = read(&self.pace, source, Some(0..LENGTH), urgency).await?;
        assert!(fetched.bytes.into_iter().eq(0..LENGTH as u8));
        Ok(began.elapsed())
    }

    /// Reads one after another. Gives the requests for each, and their times in order.
    async fn series(&self, reads: usize, urgency: Urgency) -> (f64, Vec<Duration>) {
        let (before, mut times) = (self.requests(), Vec::new());
        for _ in 0..reads {
            times.push(self.read(urgency).await.unwrap());
        }
        times.sort();
        ((self.requests() - before) as f64 / reads as f64, times)
    }

    /// Starts 200 reads a second. Gives the requests a second, and the outcomes.
    async fn storm(&self, seconds: u64) -> (u64, Vec<Attempt<Duration>>) {
        let before = self.requests();
        let read = async |n| sleep(ms(5 * n)).then(|()| self.read(Urgency::Awaited)).await;
        let outcomes = join_all((0..200 * seconds).map(read)).await;
        ((self.requests() - before) / seconds, outcomes)
    }
}

fn flat(rng: &mut StdRng) -> (Duration, Option<Fault>) {
    (ms(rng.random_range(50..=300)), rng.random_bool(0.01).then(failure))
}

/// A median near 30 ms, a p99 near 130 ms, and one stall in 200.
fn skewed(rng: &mut StdRng) -> (Duration, Option<Fault>) {
    let stall = if rng.random_bool(0.005) { 3000.0 } else { 0.0 };
    (ms((12.0 - 25.0 * rng.random::<f64>().ln() + stall) as u64), None)
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_is_cut_off_costs_no_bytes_and_the_read_is_as_quick() {
    let series = async |urgency| {
        let store = Store::new(flat);
        let (requests, times) = store.series(1000, urgency).await;
        assert!((2.0..2.05).contains(&requests) && times[500] < ms(135), "{requests} {:?}", times[500]);
        store.discarded.load(Relaxed)
    };
    assert!(series(Urgency::Awaited).await > 950);
    assert_eq!(series(Urgency::AwaitedOnce).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_wide_spread_has_both_copies_sent_at_once_and_background_reads_never() {
    let store = Store::new(flat);
    let (requests, times) = store.series(4000, Urgency::Awaited).await;
    // The sooner of two has a median of 123 ms and a p99 of 275 ms.
    assert!((2.0..2.03).contains(&requests) && times[2000] < ms(130) && times[3960] < ms(290), "{requests}");
    assert!(store.series(1000, Urgency::Background).await.0 < 1.03);
}

#[tokio::test(start_paused = true)]
async fn a_narrow_spread_has_only_its_tail_hedged_until_it_widens() {
    let store = Store::new(skewed);
    let (requests, times) = store.series(4000, Urgency::Awaited).await;
    assert!(requests < 1.15 && times[3992] < ms(200), "{requests} {:?}", times[3992]);
    store.change(flat);
    store.series(40, Urgency::Awaited).await;
    assert!(store.series(100, Urgency::Awaited).await.0 >= 2.0);
}

#[tokio::test(start_paused = true)]
async fn an_expected_read_is_sent_again_only_if_it_stalls() {
    let store = Store::new(skewed);
    store.series(40, Urgency::Expected).await;
    let (requests, times) = store.series(4000, Urgency::Expected).await;
    assert!(requests < 1.02 && times[3997] < ms(500), "{requests} {:?}", times[3997]);
    assert!(Store::new(flat).series(1000, Urgency::Expected).await.0 < 1.03);
}

#[tokio::test(start_paused = true)]
async fn a_slow_store_is_waited_for_and_soon_sent_one_copy() {
    for latency in [ms(4100), ms(10_000), ms(25_000)] {
        let store = Store::new(move |_| (latency, None));
        assert_eq!(store.series(3, Urgency::Awaited).await.1, [latency; 3]);
        assert_eq!(store.series(20, Urgency::Awaited).await, (1.0, vec![latency; 20]));
    }
}

#[tokio::test(start_paused = true)]
async fn dead_connections_cost_seconds_and_a_silent_store_ends_the_read() {
    let never = Duration::from_secs(100_000);
    for (urgency, dead) in [(Urgency::Background, 1), (Urgency::Awaited, 2)] {
        let mut latencies = std::iter::repeat_n(never, dead);
        let store = Store::new(move |_| (latencies.next().unwrap_or(ms(30)), None));
        assert_eq!(store.read(urgency).await.unwrap(), ms(1030));
    }
    let (store, began) = (Store::new(move |_| (never, None)), Instant::now());
    assert!(matches!(store.read(Urgency::Awaited).await, Err(Fault::Silent)));
    assert!(began.elapsed() < ms(91_000) && store.requests() < 10, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_keeps_breaking_goes_on_from_where_it_broke() {
    let store = Store { breaks_after: 10, ..Store::new(|_| (ms(5), None)) };
    assert_eq!(store.series(1, Urgency::Background).await.0, 20.0);
    let store = Store { breaks_after: 0, ..store };
    assert!(matches!(store.read(Urgency::Awaited).await, Err(Fault::Failed(_))));
}

#[tokio::test(start_paused = true)]
async fn a_stuck_body_is_fetched_again_and_a_store_whose_bodies_are_all_slow_is_waited_for() {
    let store = Store { stuck_bodies: 1.into(), ..Store::new(|_| (ms(30), None)) };
    assert_eq!(store.series(1, Urgency::Background).await, (2.0, vec![ms(1060)]));
    let store = Store { body_time: ms(5000), ..store };
    assert_eq!(store.series(1, Urgency::Background).await.0, 2.0);
    store.series(10, Urgency::Awaited).await;
    assert_eq!(store.series(10, Urgency::Background).await, (1.0, vec![ms(5030); 10]));
}

#[tokio::test(start_paused = true)]
async fn of_many_bodies_that_wait_for_the_stores_bandwidth_only_one_is_left() {
    let store = Store { body_time: ms(5000), ..Store::new(|_| (ms(30), None)) };
    join_all((0..20).map(|_| store.read(Urgency::Background))).await;
    assert!(store.requests() <= 22, "{}", store.requests());
}

#[tokio::test(start_paused = true)]
async fn several_bodies_that_stick_together_are_fetched_again() {
    for (count, apart) in [(3, 0), (3, 300), (20, 10)] {
        let store = Store { stuck_bodies: count.into(), ..Store::new(|_| (ms(30), None)) };
        let read = |number| sleep(ms(number * apart)).then(|()| store.read(Urgency::Background));
        let times = join_all((0..count).map(|number| read(number).map(Result::unwrap))).await;
        assert!(times.iter().all(|&time| time < ms(1200)), "{times:?}");
        assert_eq!(store.requests(), 2 * count);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_bodies_are_reported_and_leave_hedging_to_the_caller() {
    let store = Store { body_time: ms(200), ..Store::new(flat) };
    store.series(10, Urgency::Awaited).await;
    assert!(store.pace.is_strained());
    assert!(store.series(200, Urgency::Expected).await.0 < 1.05);
    assert!(store.series(200, Urgency::Awaited).await.0 > 1.5);
}

#[tokio::test(start_paused = true)]
async fn an_outage_adds_few_retries_and_frequent_errors_are_ridden_out() {
    let store = Store::new(|_| (ms(20), Some(failure())));
    let (per_s, outcomes) = store.storm(20).await;
    assert!(
        per_s < 225 && outcomes.iter().all(|outcome| matches!(outcome, Err(Fault::Failed(_)))),
        "{per_s}"
    );
    store.change(|rng| (ms(20), rng.random_bool(0.15).then(failure)));
    assert!(store.storm(5).await.1.iter().all(Result::is_ok));
}

#[tokio::test(start_paused = true)]
async fn a_throttling_store_is_sent_little_more_than_it_accepts() {
    let store = Store::new(|_| (ms(20), Some(Fault::Throttled)));
    let (per_s, outcomes) = store.storm(20).await;
    assert!(per_s < 15 && outcomes.iter().all(|outcome| matches!(outcome, Err(Fault::Throttled))), "{per_s}");

    // It accepts 50 a second.
    let (began, accepted) = (Instant::now(), AtomicU64::new(0));
    store.change(move |_| {
        let turn = began.elapsed().as_millis() as u64 / 20;
        let admits = accepted
            .fetch_update(Relaxed, Relaxed, |it| (it < turn).then_some(turn.saturating_sub(50).max(it) + 1));
        (ms(20), admits.is_err().then_some(Fault::Throttled))
    });
    let (per_s, outcomes) = store.storm(60).await;
    let served_per_s = outcomes.iter().filter(|outcome| outcome.is_ok()).count() / 60;
    assert!(per_s < 95 && served_per_s >= 47, "{per_s} sent, {served_per_s} served");

    store.change(|_| (ms(20), None));
    let outcomes = store.storm(10).await.1;
    assert!(outcomes[1000..].iter().all(|outcome| matches!(outcome, Ok(time) if *time == ms(20))));
}
