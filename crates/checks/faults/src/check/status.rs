//! What a database's status and usage say, against what clients have been told by other means.

use super::Report;
use super::timeline::Timeline;
use crate::promise::Promise;
use crate::record::{Event, Micros, Usage, What};

/// `events` are one life's, in the order of their ends. Its status is asked for by one caller at a time.
/// Each of the catalog's `losses` may take back the usage that its backup lacked.
pub fn check(timeline: &Timeline, events: &[&Event], losses: &[&Event], report: &mut Report) {
    let mut suspends: Vec<(Micros, u64)> = Vec::new();
    let (mut term, mut uploaded) = (0, 0);
    let (mut totals, mut metered) = ([0; 5], 0);
    for event in events {
        match &event.what {
            What::Call { call, failure: None } if What::SUSPENDS.contains(&&**call) => {
                suspends.push((event.end, timeline.at_least(event.start)));
            }
            What::Show { result: Ok(status) } => {
                let settled =
                    suspends.iter().rfind(|(end, _)| *end < event.start).map_or(0, |suspend| suspend.1);
                let rules = [
                    (
                        status.state == "waking" || status.position >= timeline.at_least(event.start),
                        "is stale",
                    ),
                    (
                        status.position <= timeline.at_most(event.end),
                        "shows a position that was not committed",
                    ),
                    (status.uploaded_position <= status.position, "has uploaded past its position"),
                    (status.uploaded_position >= settled, "lacks an upload that a suspend waited for"),
                    (status.term >= term && status.uploaded_position >= uploaded, "went back"),
                ];
                for (_, why) in rules.iter().filter(|(held, _)| !held) {
                    report.breach(Promise::Status, event, format!("the status {why}"));
                }
                (term, uploaded) = (status.term, status.uploaded_position);
            }
            What::Usage { result: Ok(usage) } => {
                let Usage { active_ms, cpu_ms, wakes, commits, bytes_written } = *usage;
                let before =
                    std::mem::replace(&mut totals, [active_ms, cpu_ms, wakes, commits, bytes_written]);
                let since = std::mem::replace(&mut metered, event.start);
                let lost = losses.iter().any(|loss| (since..event.end).contains(&loss.start));
                if !lost && totals.iter().zip(before).any(|(now, before)| *now < before) {
                    report.breach(Promise::Usage, event, format!("the totals were {before:?} before"));
                }
                let made = timeline.at_most(event.end).saturating_sub(timeline.first.saturating_sub(1));
                if commits > made {
                    report.breach(Promise::Usage, event, format!("it has made only {made} positions"));
                }
            }
            _ => {}
        }
    }
}
