//! Holds a database to the allowance in its row. The supervisor does the sums, so a request only looks at a flag.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use tidewell_hrana::code;
use tidewell_streams::Leeway;
use tidewell_wire::budget::Allowance;
use tidewell_wire::compute::ComputeError;

use crate::failure;

/// How far a request's transaction has come, which decides whether a block or a budget refuses it.
#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    New,
    Begun,
    /// The request only closes its stream. To refuse that would leave the transaction with its lock.
    Closing,
}

#[derive(Default)]
pub struct Spending {
    /// The bytes of answers that gateways pass on, and of those that they translate and count themselves.
    sent_bytes: [AtomicU64; 2],
    /// It has used its share, and the catalog hasn't taken its report.
    pub is_overdrawn: AtomicBool,
    /// Work has gone on for too long since the database stopped taking new transactions.
    pub has_overstayed: AtomicBool,
    /// A halt has ended since the supervisor last looked, so the next has a grace of its own.
    pub was_lifted: AtomicBool,
}

impl Spending {
    #[inline]
    pub fn count_sent(&self, bytes: usize, is_translated: bool) {
        self.sent_bytes[usize::from(is_translated)].fetch_add(bytes as u64, Relaxed);
    }

    pub fn sent_bytes(&self, is_translated: bool) -> u64 {
        self.sent_bytes[usize::from(is_translated)].load(Relaxed)
    }

    /// Refuses a new transaction, or if `has_begun`, more work in an old one.
    #[cold]
    pub fn admit(&self, allowance: Allowance, has_begun: bool) -> Result<(), ComputeError> {
        match allowance.halt {
            _ if has_begun && !self.has_overstayed.load(Relaxed) => Ok(()),
            Some(halt) => Err(failure::invalid(409, code::BLOCKED, halt)),
            None if self.is_overdrawn.load(Relaxed) => {
                Err(failure::unavailable("the catalog can't say whether the monthly budget has room"))
            }
            None => Ok(()),
        }
    }

    pub fn note_lift(&self) {
        self.was_lifted.store(true, Relaxed);
        self.has_overstayed.store(false, Relaxed);
    }

    pub fn leeway(&self, allowance: Allowance) -> Leeway {
        let [_, rows_read, rows_written, ..] = allowance.share.0;
        let refusal = self.admit(allowance, false).err().map(failure::for_statement);
        Leeway { refusal, rows_read, rows_written }
    }
}
