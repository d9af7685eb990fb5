//! What can be judged of an answer without knowing the order of commits.

use std::collections::HashMap;

use super::absences::Absences;
use super::{REPLICA_LAG, Report};
use crate::model::{ANOTHER_LIFE, Life};
use crate::promise::Promise;
use crate::record::{Event, Failure, Micros, Source, What};

const WRITERS_WAIT: Micros = 30_000_000;
/// A suspend runs a statement again, unless it has used this much CPU.
const INTERRUPTED_AFTER: Micros = 500_000;

/// A page server pauses for up to 4 s before it reads a damaged object again.
const DAMAGE_REMEMBERED: Micros = 5_000_000;

/// For each life: its source, and when it had been set up.
type Creations = HashMap<Life, (Option<Life>, Micros)>;

pub fn check(events: &[Event], report: &mut Report) {
    let absences = Absences::gather(events);
    let mut lives: HashMap<Life, Vec<&Event>> = HashMap::new();
    let mut creations: Creations = HashMap::new();
    let mut names: HashMap<Life, &str> = HashMap::new();
    for event in events {
        if let What::Create { name, from, .. } = &event.what {
            names.insert(event.life, name);
            creations.insert(event.life, (from.map(|(source, _)| source), event.end));
        }
        lives.entry(event.life).or_default().push(event);
    }
    let old_disks: Vec<&Event> =
        events.iter().filter(|event| matches!(event.what, What::OldLogDisks { .. })).collect();
    let old_disks_of = |life: Life| {
        let events = &lives[&life];
        old_disks.iter().filter(move |cause| events.iter().any(|it| may_be_lacking(cause, it)))
    };
    // A branch or a copy is a request to its source too, which is the last database to have got that name.
    let has_stopped_source = |event: &Event, failure: &Failure| {
        let is_create = matches!(&event.what, What::Call { call, .. } if call.starts_with("create "));
        let name = failure.stopped_database().filter(|_| is_create);
        let sources = names.iter().filter(|(_, other)| Some(**other) == name);
        let made = sources.map(|(life, _)| (creations[life].1, *life));
        let source = made.filter(|(at, _)| *at <= event.start).max();
        source.is_some_and(|(_, life)| old_disks_of(life).any(|cause| explains(cause, event, failure)))
    };
    // A request for a deleted database runs on whichever has its name now.
    let is_explained = |event: &Event, failure: &Failure| {
        let name = names.get(&event.life).filter(|_| absences.may_meet(event));
        let namesakes = names.iter().filter(|(_, other)| Some(*other) == name).map(|(life, _)| life);
        [&event.life].into_iter().chain(namesakes).any(|life| {
            lives[life].iter().chain(old_disks_of(*life)).any(|cause| explains(cause, event, failure))
        })
    };
    let of_compute = |event: &&Event| matches!(&event.what, What::FullDisk { role } if role == "compute");
    let full_disks: Vec<&Event> = events.iter().filter(of_compute).collect();
    for event in events {
        let (kind, failure) = match &event.what {
            What::Create { from: None, .. } => ("create", None),
            What::Create { .. } => ("branch or copy", None),
            What::Write { how, result, .. }
                if how.starts_with(What::THROUGH) || how.starts_with(What::LATE) =>
            {
                (&**how, result.as_ref().err())
            }
            What::Write { how, result, .. } if how.ends_with("Protobuf") => {
                ("write in protobuf", result.as_ref().err())
            }
            What::Write { how, result, .. } if how.ends_with("Pipeline in Version1") => {
                ("write in version 1", result.as_ref().err())
            }
            What::Write { result, .. } => ("write", result.as_ref().err()),
            What::Grow { failure, .. } => ("write under a quota", failure.as_ref()),
            What::Window { failure, .. } => ("history window", failure.as_ref()),
            What::Read { how, failure, .. }
                if ["export", "slow cursor", "join"].contains(&&**how) || how.starts_with(What::PULL) =>
            {
                (&**how, failure.as_ref())
            }
            What::Read { source: Source::Primary, failure, .. } => ("read", failure.as_ref()),
            What::Read { failure, .. } => ("replica read", failure.as_ref()),
            What::Restore { failure, .. } => ("restore", failure.as_ref()),
            What::Vacuum { failure } => ("vacuum", failure.as_ref()),
            What::Delete { failure } => ("delete", failure.as_ref()),
            What::Undelete { failure } => ("undelete", failure.as_ref()),
            What::Call { call, failure } if call == What::CANCEL => (What::CANCEL, failure.as_ref()),
            What::Call { call, .. } if call == What::ENTRY => (What::ENTRY, None),
            What::Call { failure, .. } => ("other call", failure.as_ref()),
            What::Show { result } => ("status", result.as_ref().err()),
            What::Usage { result } => ("usage", result.as_ref().err()),
            What::List { required, optional, most, result } => {
                let right = |names: &Vec<String>| {
                    required.iter().all(|name| names.contains(name))
                        && names.iter().all(|name| required.contains(name) || optional.contains(name))
                        && names.is_sorted_by(|a, b| a < b)
                        && most.is_none_or(|most| names.len() <= most)
                };
                if result.as_ref().is_ok_and(|names| !right(names)) {
                    report.breach(Promise::Lists, event, "these are not the databases that may be".into());
                }
                ("list", result.as_ref().err())
            }
            What::Recall { expected, result } => {
                if result.as_ref().is_ok_and(|got| got != expected) {
                    report.breach(Promise::Streams, event, "the stream's state is not its own".into());
                }
                ("stream's state", result.as_ref().err())
            }
            What::Turns { positions } => {
                if !positions.is_sorted() {
                    report.breach(Promise::Streams, event, "a stream's requests ran out of order".into());
                }
                continue;
            }
            What::Trespass { failure, .. } => {
                if failure.is_none() {
                    report.breach(Promise::Access, event, "a forbidden request succeeded".into());
                }
                ("forbidden request", failure.as_ref())
            }
            What::Note(_) | What::FullDisk { .. } | What::Holdings { .. } | What::Expired { .. } => continue,
            What::Torn { role } => {
                *report.counts.entry(format!("torn files, of the role {role}")).or_default() += 1;
                continue;
            }
            What::DiskCacheInUse { mishap } => {
                *report.counts.entry(format!("disk caches in use at: {mishap}")).or_default() += 1;
                continue;
            }
            What::DamagedObject => {
                *report.counts.entry("damaged objects".into()).or_default() += 1;
                continue;
            }
            What::OldLogDisks { .. } => {
                *report.counts.entry("pairs of old log disks".into()).or_default() += 1;
                continue;
            }
            What::LostCatalog => {
                *report.counts.entry("losses of the catalog".into()).or_default() += 1;
                continue;
            }
            What::Broken { promise, .. } => {
                report.breach(*promise, event, "seen during the run".into());
                continue;
            }
        };
        // An undeletion must find its database, and is the one call that may.
        let undeletes = matches!(event.what, What::Undelete { .. });
        let outcome = match failure {
            None => "ok",
            Some(failure) if !undeletes && absences.may_meet(event) && says_gone(failure) => "gone",
            Some(failure) if is_before_setup(event, failure, &creations) => "before its first commit",
            Some(failure) if is_turned_away(event, failure) => "turned away",
            Some(failure) if is_expired_token(event, failure) => "expired",
            Some(failure) if met_full_disk(event, failure, &full_disks) => "SQLITE_FULL, on a full disk",
            Some(failure) if is_explained(event, failure) || has_stopped_source(event, failure) => {
                &failure.code
            }
            Some(failure) => {
                if let Err(why) = documented(event, failure) {
                    report.breach(Promise::Errors, event, format!("{why}: {failure:?}"));
                }
                &failure.code
            }
        };
        *report.counts.entry(format!("{kind}: {outcome}")).or_default() += 1;
        if failure.is_none() && absences.must_meet(event) {
            report.breach(Promise::Deletion, event, "succeeded after the database was deleted".into());
        }
        check_positions(event, report);
    }
}

/// The name is free, or means a later database, which may have no tables yet and takes no earlier baton or copy.
fn says_gone(failure: &Failure) -> bool {
    let texts = [ANOTHER_LIFE, "no such table"];
    (400..=404).contains(&failure.status)
        || failure.code.ends_with("NOT_FOUND")
        || ["STREAM_EXPIRED", "START_AFRESH"].contains(&&*failure.code)
        || texts.iter().any(|text| failure.message.contains(text))
}

fn is_turned_away(event: &Event, failure: &Failure) -> bool {
    let codes = ["SQLITE_READONLY", "FORBIDDEN", "NOT_FOUND", "AUTH_JWT_INVALID"];
    matches!(event.what, What::Trespass { .. }) && codes.contains(&&*failure.code)
}

fn is_expired_token(event: &Event, failure: &Failure) -> bool {
    matches!(&event.what, What::Trespass { how, .. } if how.starts_with(What::EXPIRED))
        && failure.code == "AUTH_JWT_EXPIRED"
}

/// What spills may fail while a compute's disk is full.
fn met_full_disk(event: &Event, failure: &Failure, full_disks: &[&Event]) -> bool {
    failure.code == "SQLITE_FULL" && full_disks.iter().any(|full| overlap(full, event))
}

/// Whether something else that happened to the database meanwhile may give this error.
fn explains(cause: &Event, event: &Event, failure: &Failure) -> bool {
    match (&cause.what, &*failure.code, failure.status) {
        (What::Call { call, .. }, "SQLITE_INTERRUPT", 200) if overlap(cause, event) => {
            call == What::CANCEL
                || What::SUSPENDS.contains(&&**call) && event.end - event.start > INTERRUPTED_AFTER
        }
        // Only a hole, which is over once every database has committed.
        (What::OldLogDisks { .. }, "DAMAGED", _)
            if !failure.message.contains("accept-loss") || !overlap(cause, event) =>
        {
            false
        }
        (What::DamagedObject | What::OldLogDisks { .. }, "DAMAGED", status)
            if status == 200 || status == 500 && !failure.in_transaction =>
        {
            cause.start < event.end && event.start < cause.end + DAMAGE_REMEMBERED
        }
        _ => false,
    }
}

/// Whether the event may have made a commit that the old disks lack. One that failed may still commit later.
fn may_be_lacking(old_disks: &Event, event: &Event) -> bool {
    let What::OldLogDisks { saved } = old_disks.what else { return false };
    let has_failed = match &event.what {
        What::Create { .. } => false,
        What::Write { result, .. } => result.is_err(),
        What::Restore { failure, .. }
        | What::Vacuum { failure }
        | What::Call { failure, .. }
        | What::Grow { failure, .. } => failure.is_some(),
        _ => return false,
    };
    event.start < old_disks.start && (has_failed || event.end >= saved)
        || !has_failed && overlap(old_disks, event)
}

fn overlap(one: &Event, other: &Event) -> bool {
    one.start < other.end && other.start < one.end
}

/// A replica that is asked for no position may show a new database as it was created: empty, or as its source.
fn is_before_setup(event: &Event, failure: &Failure, creations: &Creations) -> bool {
    let What::Read { source: Source::Replica { min_position: None }, seen, how, .. } = &event.what else {
        return false;
    };
    seen.is_empty()
        && creations.get(&event.life).is_some_and(|(source, set_up)| match source {
            _ if how == What::FIRST || event.start > set_up + REPLICA_LAG => false,
            Some(source) => failure.message == format!("{ANOTHER_LIFE}: {source}"),
            None => failure.message.contains("no such table"),
        })
}

fn documented(event: &Event, failure: &Failure) -> Result<(), &'static str> {
    let hinted = failure.message.rsplit_once("retry after ").and_then(|(_, hint)| hint.strip_suffix(" ms"));
    let locks_late =
        |how: &str| ["\"BEGIN\"", "\"BEGIN CONCURRENT\""].iter().any(|begin| how.contains(begin));
    let may_conflict = matches!(&event.what, What::Write { how, .. } if locks_late(how));
    match (&*failure.code, failure.status) {
        (Failure::NOT_SENT | Failure::NO_ANSWER | Failure::TOO_OLD, _) => Ok(()),
        (Failure::MALFORMED, _) => Err("the answer breaks the protocol"),
        (_, status) if status != 200 && failure.in_transaction => {
            Err("an open transaction got an HTTP error")
        }
        ("OUTCOME_UNKNOWN", 200 | 500) | ("TRANSACTION_ABORTED", 200) => Ok(()),
        ("SQLITE_FULL", 200) if matches!(event.what, What::Grow { .. }) => Ok(()),
        ("SQLITE_BUSY", 200) if may_conflict => Ok(()),
        ("SQLITE_BUSY", _) if event.end - event.start < WRITERS_WAIT => Err("a writer didn't wait its turn"),
        ("SQLITE_BUSY", 200) => Ok(()),
        ("SQLITE_BUSY", 409) if matches!(event.what, What::Restore { .. }) => Ok(()),
        _ if !failure.is_refusal() => Err("no documented error"),
        _ if hinted.is_none_or(|ms| ms.parse::<u64>().is_err()) => Err("a refusal gives no time to retry"),
        (_, 200) => Ok(()),
        (_, 429 | 503) if failure.retry_after => Ok(()),
        _ => Err("a refusal has the wrong status, or no Retry-After"),
    }
}

fn check_positions(event: &Event, report: &mut Report) {
    match &event.what {
        What::Write { op, result: Ok(ack), .. } => {
            let made = ack.link.position;
            let views_agree = ack.seen.iter().all(|seen| seen.position + 1 == made && seen.state == *op);
            if ack.header.is_some_and(|header| header != made) || ack.link.op != *op || !views_agree {
                report.breach(Promise::Positions, event, "the answer disagrees with itself".into());
            }
        }
        What::Read { seen, source, how, .. } => {
            if seen.iter().any(|view| view.header.is_some_and(|header| header != view.position)) {
                report.breach(Promise::Positions, event, "the header is not the position seen".into());
            }
            if !seen.is_sorted_by_key(|view| view.position) {
                report.breach(Promise::MinPosition, event, "a stream went back in time".into());
            }
            if how != What::SEPARATELY && seen.iter().any(|view| view.position != seen[0].position) {
                report.breach(Promise::Atomic, event, "one transaction saw two positions".into());
            }
            if let Source::Replica { min_position: Some(least) } = source
                && seen.iter().any(|view| view.position < *least)
            {
                report.breach(Promise::MinPosition, event, "the answer is older than was asked".into());
            }
        }
        _ => {}
    }
}
