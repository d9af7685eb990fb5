//! What a team's databases hold, against its quota and against the answers to their writes.

use super::Report;
use crate::promise::Promise;
use crate::record::{Event, What};

/// Room is set aside for new pages, so each database may also fill what is left of a few old ones.
const SLACK_BYTES: u64 = 32 << 10;

/// `events` are one team's. Its holdings are read after its last write has ended.
pub fn check(events: &[&Event], report: &mut Report) {
    let (mut acknowledged, mut doubtful) = (0, 0);
    for event in events {
        match &event.what {
            What::Grow { bytes, failure: None } => acknowledged += bytes,
            What::Grow { bytes, failure: Some(failure) } if failure.may_have_committed() => doubtful += bytes,
            What::Holdings { quota_bytes, held_bytes } => {
                let held = held_bytes.unwrap_or(acknowledged);
                let rules = [
                    (held <= quota_bytes + SLACK_BYTES, "is past its quota"),
                    (held >= acknowledged, "lacks a commit"),
                    (held <= acknowledged + doubtful, "has a write that was refused"),
                ];
                for (_, why) in rules.iter().filter(|(held, _)| !held) {
                    let why = format!("the team {why}: {acknowledged} bytes were acknowledged");
                    report.breach(Promise::Quota, event, why);
                }
            }
            _ => {}
        }
    }
}
