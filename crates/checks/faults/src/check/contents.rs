//! Replays the committed writes on the model, and compares every view with the state that it claims to show.
//!
//! Branches and restores make the states a tree, which is walked depth first, undoing each write on the way back.

use std::collections::HashMap;

use super::{Report, Writes};
use crate::model::{Cell, Cells, Op};
use crate::promise::Promise;
use crate::record::{Audit, Event, Seen, What};

enum Step {
    Enter(Op),
    /// With the length that the undo log had before.
    Leave(Op, usize),
}

pub fn check(events: &[Event], writes: &Writes, report: &mut Report) {
    let mut views: HashMap<Op, Vec<(&Event, &Seen)>> = HashMap::new();
    for event in events {
        // An error's message names a state, and shows none of it.
        for (_, seen) in event.views().into_iter().filter(|(_, seen)| !seen.keys.is_empty()) {
            views.entry(seen.state).or_default().push((event, seen));
        }
    }
    let mut children: HashMap<Op, Vec<Op>> = HashMap::new();
    for link in writes.placed.values() {
        children.entry(link.parent).or_default().push(link.op);
    }

    let mut cells = Cells::default();
    let mut journal = Audit { writes: 0, op_sum: 0, integrity: "ok".into() };
    let mut undo: Vec<(usize, Cell)> = Vec::new();
    let mut stack = vec![Step::Enter(0)];
    while let Some(step) = stack.pop() {
        let op = match step {
            Step::Enter(op) => op,
            Step::Leave(op, length) => {
                undo.drain(length..).rev().for_each(|(key, cell)| cells.0[key] = cell);
                journal.writes -= 1;
                journal.op_sum -= op;
                continue;
            }
        };
        if let Some(write @ Event { what: What::Write { changes, result, .. }, .. }) = writes.sent.get(&op) {
            let told = result.as_ref().ok().and_then(|ack| ack.told.as_ref());
            let before = told.map(|told| cells.digest(told.keys.clone()));
            stack.push(Step::Leave(op, undo.len()));
            changes.iter().for_each(|change| cells.apply(op, change, |key, cell| undo.push((key, cell))));
            if let Some((told, before)) = told.zip(before) {
                let serial = (before, cells.digest(told.keys.clone()));
                if (told.before, told.after) != serial {
                    report.breach(
                        Promise::Atomic,
                        write,
                        format!("in its place, it would have read {serial:?}"),
                    );
                }
            }
            journal.writes += 1;
            journal.op_sum += op;
        }
        for (event, seen) in views.remove(&op).unwrap_or_default() {
            let digest = cells.digest(seen.keys.clone());
            if digest != seen.digest {
                report.breach(Promise::Contents, event, format!("has {:?}, not {digest:?}", seen.digest));
            } else if let Some(audit) = seen.audit.as_ref().filter(|audit| **audit != journal) {
                report.breach(Promise::Contents, event, format!("has {audit:?}, not {journal:?}"));
            } else if let Some(joined) = seen.joined.as_ref().filter(|got| **got != got.expected(&cells)) {
                let why = format!("has {joined:?}, not {:?}", joined.expected(&cells));
                report.breach(Promise::Contents, event, why);
            }
        }
        stack.extend(children.remove(&op).unwrap_or_default().into_iter().map(Step::Enter));
    }
    for (state, views) in views {
        report.breach(Promise::Contents, views[0].0, format!("state {state} has no unbroken history"));
    }
}
