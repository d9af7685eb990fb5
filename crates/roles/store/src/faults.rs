//! The injected faults: latency, errors and caps on bandwidth.

use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::http::Request;
use crate::profile::{self, Profile, Rate, draw_s3_latency};

/// Timers tick once a millisecond, so a much shorter wait would overshoot by more than its length.
const WAIT_MIN: Duration = Duration::from_micros(500);
pub(crate) const LATENCY_MS_MAX: u64 = 3_600_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Faults {
    pub profile: Profile,
    /// For the flat profile.
    pub latency_ms: [u64; 2],
    pub error_rate: f64,
    pub put_error_rate: f64,
    /// Confines `put_error_rate` to the keys that contain this.
    pub put_error_keys: Option<String>,
    /// Confines it to the requests that send no more than this, as heads do and packs don't.
    pub put_error_bytes_max: Option<u64>,
    pub put_bytes_per_s: Option<u64>,
    pub get_bytes_per_s: Option<u64>,
    pub request_bytes_per_s: Option<u64>,
    /// Beyond these rates the answer is 503 SlowDown. `None` leaves it to the profile.
    pub reads_per_s: Option<u64>,
    pub writes_per_s: Option<u64>,
    /// A call that gets 501, such as `CopyObject`.
    pub lacks: Option<String>,
    /// A call, or a part of a key. Such requests fail only after an hour.
    pub hangs: Option<String>,
    /// A listing that starts after a key without its prefix is empty.
    pub lists_as_seaweedfs: bool,
    /// A listing's pages are no longer than this.
    pub listed_keys_max: Option<usize>,
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            profile: Profile::Flat,
            latency_ms: [0, 0],
            error_rate: 0.0,
            put_error_rate: 0.0,
            put_error_keys: None,
            put_error_bytes_max: None,
            put_bytes_per_s: None,
            get_bytes_per_s: None,
            request_bytes_per_s: Some(100_000_000),
            reads_per_s: None,
            writes_per_s: None,
            lacks: None,
            hangs: None,
            lists_as_seaweedfs: false,
            listed_keys_max: None,
        }
    }
}

/// What has been drawn for one request.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Succeeds,
    Fails,
    /// It takes effect, and is reported as failed.
    FailsAfterEffect,
}

impl Faults {
    pub fn check(self) -> Result<Self> {
        let [min, max] = self.latency_ms;
        ensure!(min <= max && max <= LATENCY_MS_MAX, "latency needs MIN <= MAX <= {LATENCY_MS_MAX} ms");
        let rates = [self.error_rate, self.put_error_rate];
        ensure!(rates.iter().all(|rate| (0.0..=1.0).contains(rate)), "an error rate is from 0 to 1");
        Ok(self)
    }

    /// These faults, with the fields that a JSON object gives replaced.
    fn changed_by(self, json: &[u8]) -> Result<Self> {
        let mut fields: Map<String, Value> = serde_json::from_value(serde_json::to_value(self)?)?;
        let changes: Map<String, Value> = serde_json::from_slice(json)?;
        if changes.contains_key("latency_ms") {
            fields.insert("profile".into(), Profile::Flat.name().into());
        }
        for (name, mut value) in changes {
            // Scripts write 1e6 and 250.0 where they mean whole numbers.
            match &mut value {
                Value::Array(bounds) => bounds.iter_mut().for_each(round),
                number if name.ends_with("_per_s") => round(number),
                _ => {}
            }
            fields.insert(name, value);
        }
        serde_json::from_value::<Self>(fields.into())?.check()
    }

    pub(crate) fn draw_latency(&self, request: &Request, is_connections_first: bool) -> Duration {
        let [min, max] = self.latency_ms;
        match self.profile {
            Profile::Flat => Duration::from_micros(rand::random_range(min * 1000..=max * 1000)),
            Profile::S3 => {
                let latency = draw_s3_latency((&request.path, &request.query, request.header("range")));
                latency + profile::CONNECT_TIME * is_connections_first.into()
            }
        }
    }

    fn if_s3(&self, limit: u64) -> Option<u64> {
        (self.profile == Profile::S3).then_some(limit)
    }

    fn own_bytes_per_s(&self) -> Option<u64> {
        self.request_bytes_per_s.into_iter().chain(self.if_s3(profile::REQUEST_BYTES_PER_S)).min()
    }

    fn requests_per_s(&self, direction: Direction) -> Option<u64> {
        match direction {
            Direction::Get => self.reads_per_s.or(self.if_s3(profile::READS_PER_S)),
            Direction::Put => self.writes_per_s.or(self.if_s3(profile::WRITES_PER_S)),
        }
    }

    pub fn draw_fate(&self, is_put: bool, path: &str, bytes: u64) -> Fate {
        let chosen = self.put_error_keys.as_ref().is_none_or(|part| path.contains(part))
            && self.put_error_bytes_max.is_none_or(|most| bytes <= most);
        if is_put && chosen && rand::random_bool(self.put_error_rate) {
            Fate::Fails
        } else if !rand::random_bool(self.error_rate) {
            Fate::Succeeds
        } else if rand::random() {
            Fate::Fails
        } else {
            Fate::FailsAfterEffect
        }
    }
}

fn round(value: &mut Value) {
    if let Some(number) = value.as_f64().filter(|number| *number >= 0.0) {
        *value = (number.round() as u64).into();
    }
}

#[derive(Clone, Copy)]
pub enum Direction {
    Put,
    Get,
}

/// The present faults, and the two links that all requests share.
pub struct Injector {
    faults: watch::Sender<Faults>,
    /// When each direction's link has carried all that is booked on it.
    free_at: Mutex<[Instant; 2]>,
    rates: Mutex<[Rate; 2]>,
}

impl Injector {
    pub fn new(faults: Faults) -> Self {
        Self {
            faults: watch::Sender::new(faults),
            free_at: Mutex::new([Instant::now(); 2]),
            rates: Mutex::default(),
        }
    }

    pub fn current(&self) -> Faults {
        self.faults.borrow().clone()
    }

    pub fn change(&self, json: &[u8]) -> Result<()> {
        let mut free_at = self.free_at.lock();
        self.faults.send_replace(self.current().changed_by(json)?);
        *free_at = [Instant::now(); 2];
        Ok(())
    }

    pub fn lacks(&self, call: &str) -> bool {
        self.faults.borrow().lacks.as_deref() == Some(call)
    }

    pub fn hangs(&self, call: &str, key: &str) -> bool {
        self.faults.borrow().hangs.as_deref().is_some_and(|it| it == call || key.contains(it))
    }

    /// Whether a request is within the limit on its direction's rate.
    pub fn admits(&self, direction: Direction) -> bool {
        let limit = self.faults.borrow().requests_per_s(direction);
        limit.is_none_or(|per_s| self.rates.lock()[direction as usize].admits(per_s))
    }

    pub fn caps_all_gets(&self) -> bool {
        self.faults.borrow().get_bytes_per_s.is_some()
    }

    /// Waits until a request may move `bytes` more. `own` is when its own cap had let the bytes before through.
    pub async fn pace(&self, direction: Direction, own: &mut Instant, bytes: usize) {
        let mut changes = self.faults.subscribe();
        loop {
            let faults = changes.borrow_and_update().clone();
            let shared_rate = [faults.put_bytes_per_s, faults.get_bytes_per_s][direction as usize];
            if shared_rate == Some(0) || faults.request_bytes_per_s == Some(0) {
                let _ = changes.changed().await;
                continue;
            }
            let now = Instant::now();
            let time = |rate: u64| Duration::from_secs_f64(bytes as f64 / rate as f64);
            let own_turn = faults.own_bytes_per_s().map_or(now, |rate| *own + time(rate));
            let shared_turn = shared_rate.map_or(now, |rate| {
                let free_at = &mut self.free_at.lock()[direction as usize];
                *free_at = now.max(*free_at) + time(rate);
                *free_at
            });
            tokio::select! {
                biased;
                () = wait_until(own_turn.max(shared_turn)) => return *own = own_turn,
                _ = changes.changed() => {}
            }
        }
    }
}

pub async fn wait_until(deadline: Instant) {
    if deadline > Instant::now() + WAIT_MIN {
        sleep_until(deadline).await;
    }
}
