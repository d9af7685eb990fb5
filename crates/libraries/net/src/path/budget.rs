//! Bounds the connections that a process opens in vain. When everything is slow, every link looks cut.
//!
//! All searches draw on one budget. Each address also has a small reserve, since the search for a node that has really
//! stopped uses that budget up.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const SHARED: Rate = Rate { burst: 8, one_every: Duration::from_secs(8) };
const RESERVE: Rate = Rate { burst: 2, one_every: Duration::from_secs(120) };
const LOOK_EVERY: Duration = Duration::from_millis(20);

struct Rate {
    burst: u32,
    one_every: Duration,
}

/// A token bucket, kept as the time at which it will be full.
#[derive(Default)]
struct Bucket(Option<Instant>);

impl Bucket {
    fn try_take(&mut self, rate: Rate, now: Instant) -> bool {
        let next = self.0.map_or(now, |at| at.max(now)) + rate.one_every;
        let may = next <= now + rate.burst * rate.one_every;
        if may {
            self.0 = Some(next);
        }
        may
    }

    fn refund(&mut self, rate: Rate) {
        self.0 = self.0.and_then(|at| at.checked_sub(rate.one_every));
    }
}

/// Leave to open one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Token {
    Shared,
    Reserve,
}

#[derive(Default)]
pub struct Budget {
    shared: Mutex<Bucket>,
    reserves: Mutex<HashMap<String, Bucket>>,
}

impl Budget {
    pub async fn take(&self, address: &str) -> Token {
        loop {
            if let Some(token) = self.try_take(address, Instant::now()) {
                return token;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    fn try_take(&self, address: &str, now: Instant) -> Option<Token> {
        if self.shared.lock().try_take(SHARED, now) {
            return Some(Token::Shared);
        }
        self.reserves
            .lock()
            .entry(address.to_owned())
            .or_default()
            .try_take(RESERVE, now)
            .then_some(Token::Reserve)
    }

    /// A search that finds a way costs nothing, so any number of links can go round a real cut.
    pub fn refund(&self, address: &str, token: Token) {
        match token {
            Token::Shared => self.shared.lock().refund(SHARED),
            Token::Reserve => self.reserves.lock().entry(address.to_owned()).or_default().refund(RESERVE),
        }
    }
}

#[test]
fn only_what_is_spent_in_vain_runs_out() {
    let (budget, now) = (Budget::default(), Instant::now());
    for _ in 0..1000 {
        budget.refund("cut", budget.try_take("cut", now).unwrap());
    }
    let taken = |at| (0..1000).filter_map(|_| budget.try_take("stopped", at)).count();
    assert_eq!([taken(now), taken(now + 2 * SHARED.one_every)], [8 + 2, 2]);
}
