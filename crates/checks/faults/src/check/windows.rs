//! Whether a point can have left a history window that changes.

use super::Report;
use crate::promise::Promise;
use crate::record::{Event, Micros, What};

/// Timestamps are in whole milliseconds.
const ROUNDING: Micros = 2000;

/// `events` are one life's, in the order of their ends. Its window is set by one caller at a time.
///
/// A longer window keeps what is there when it is set, and brings nothing back.
pub fn check(events: &[&Event], report: &mut Report) {
    // Each window that can have been in force: from when, until when, and its length.
    let mut windows: Vec<(Micros, Micros, Micros)> = Vec::new();
    let mut acknowledged = None;
    for event in events {
        let What::Window { history_ms, failure } = &event.what else { continue };
        match failure {
            None => {
                if let Some(last) = acknowledged.replace(windows.len()) {
                    windows[last].1 = event.end;
                }
            }
            // It may arrive at any time, so no later change ends it.
            Some(failure) if failure.may_have_committed() => {}
            Some(_) => continue,
        }
        windows.push((event.start, Micros::MAX, history_ms * 1000));
    }
    for event in events {
        let What::Expired { since } = event.what else { continue };
        let explains = |&(from, until, length): &(Micros, Micros, Micros)| {
            from < event.end && until.min(event.end) + ROUNDING >= since + length
        };
        if !windows.iter().any(explains) {
            report.breach(Promise::Window, event, "that point has never been outside the window".into());
        }
    }
}
