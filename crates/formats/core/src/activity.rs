//! What statements cost, and what a stream is doing.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ReadClass;

/// How many different statements are kept for a database.
pub const STATEMENTS_MAX: usize = 200;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    pub calls: u64,
    pub failures: u64,
    pub cpu_us: u64,
    pub pages_us: u64,
    pub lock_us: u64,
    pub log_us: u64,
    /// How long other writers were kept waiting after it, until its client sent the transaction's next request.
    pub blocking_us: u64,
    pub rows_read: u64,
    pub rows_written: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    Pages,
    Lock,
    Log,
    /// For the next statement of its transaction.
    Client,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatementCost {
    /// Without its literals.
    pub sql: String,
    pub cost: Cost,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Running {
    pub id: u64,
    /// Without its literals. The last statement, if it waits for its client.
    pub sql: String,
    pub age: Duration,
    pub waits_for: Option<Wait>,
    pub holds_lock: bool,
    /// The request that is running, or ran last.
    pub request: RequestId,
}

/// Names a client's request on every node, through all attempts to deliver it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// Where one request's time went on its compute.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spent {
    pub cost: Cost,
    /// Its costliest statement, without literals, if that took a noticeable time.
    pub sql: Option<String>,
}

/// One read of the object store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreRead {
    pub start: Duration,
    pub queued: Duration,
    pub took: Duration,
    pub bytes: u64,
    pub class: ReadClass,
    pub succeeded: bool,
}

impl fmt::Display for RequestId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:016x}", self.0)
    }
}

impl Cost {
    pub fn total_us(&self) -> u64 {
        self.cpu_us + self.pages_us + self.lock_us + self.log_us
    }

    pub fn add_wait(&mut self, wait: Wait, time: Duration) {
        let total = match wait {
            Wait::Pages => &mut self.pages_us,
            Wait::Lock => &mut self.lock_us,
            Wait::Log => &mut self.log_us,
            Wait::Client => return,
        };
        *total += time.as_micros() as u64;
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            calls: self.calls + other.calls,
            failures: self.failures + other.failures,
            cpu_us: self.cpu_us + other.cpu_us,
            pages_us: self.pages_us + other.pages_us,
            lock_us: self.lock_us + other.lock_us,
            log_us: self.log_us + other.log_us,
            blocking_us: self.blocking_us + other.blocking_us,
            rows_read: self.rows_read + other.rows_read,
            rows_written: self.rows_written + other.rows_written,
        }
    }
}

/// Adds up those with the same text, and gives the costliest first.
pub fn costliest(statements: impl IntoIterator<Item = StatementCost>) -> Vec<StatementCost> {
    let mut totals = BTreeMap::<String, Cost>::new();
    for StatementCost { sql, cost } in statements {
        totals.entry(sql).and_modify(|total| *total = *total + cost).or_insert(cost);
    }
    let mut totals: Vec<_> = totals.into_iter().map(|(sql, cost)| StatementCost { sql, cost }).collect();
    totals.sort_by_key(|it| std::cmp::Reverse(it.cost.total_us()));
    totals.truncate(STATEMENTS_MAX);
    totals
}
