//! Strict serializability: each life has one sequence of commits, it agrees with real time, and every step in it
//! is something that a client asked for.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;

use super::timeline::Timeline;
use super::{REPLICA_LAG, Report, Writes};
use crate::model::{Life, Op};
use crate::promise::Promise;
use crate::record::{Event, Failure, Source, What};

pub fn check(events: &[Event], writes: &Writes, report: &mut Report) {
    let mut timelines: BTreeMap<Life, Timeline> = BTreeMap::new();
    let mut by_life: HashMap<Life, Vec<&Event>> = HashMap::new();
    for link in writes.placed.values() {
        let write = writes.sent[&link.op];
        let timeline = timelines.entry(write.life).or_default();
        timeline.learn(link.position, link.op, write, report);
        timeline.learn(link.position - 1, link.parent, write, report);
        timeline.wrote(write, link.position);
    }
    for event in events {
        by_life.entry(event.life).or_default().push(event);
        let timeline = timelines.entry(event.life).or_default();
        for (position, seen) in event.views() {
            timeline.learn(position, seen.state, event, report);
            timeline.answered(event, position);
        }
        match &event.what {
            What::Write { result: Ok(ack), .. } => {
                timeline.learn(ack.link.position, ack.link.op, event, report);
                timeline.answered(event, ack.link.position);
            }
            What::Create { seen, .. } => timeline.first = seen.position,
            _ => {}
        }
    }
    timelines.values_mut().for_each(Timeline::index);

    for event in events {
        check_real_time(event, &timelines[&event.life], writes, report);
        check_freshness(event, &timelines[&event.life], report);
        check_origin(event, &mut timelines, report);
    }
    let losses: Vec<_> = events.iter().filter(|event| matches!(event.what, What::LostCatalog)).collect();
    for (life, timeline) in &timelines {
        check_steps(*life, timeline, &by_life[life], writes, report);
        super::status::check(timeline, &by_life[life], &losses, report);
        super::quotas::check(&by_life[life], report);
        super::windows::check(&by_life[life], report);
    }
}

fn check_real_time(event: &Event, timeline: &Timeline, writes: &Writes, report: &mut Report) {
    let based_on = match &event.what {
        What::Write { result: Ok(ack), .. } => Some(ack.link.position.saturating_sub(1)),
        What::Write { op, .. } => writes.placed.get(op).map(|link| link.position - 1),
        What::Read { seen, .. } if !event.is_from_replica() => seen.first().map(|seen| seen.position),
        _ => None,
    };
    let shown = timeline.at_least(event.start);
    if let Some(position) = based_on.filter(|position| *position < shown) {
        report.breach(
            Promise::RealTime,
            event,
            format!("saw position {position}, after {shown} was answered"),
        );
    }
}

fn check_freshness(event: &Event, timeline: &Timeline, report: &mut Report) {
    let What::Read { how, seen, source: Source::Replica { .. }, .. } = &event.what else { return };
    let lag = if how == What::FIRST { 0 } else { REPLICA_LAG };
    let due = timeline.at_least(event.start.saturating_sub(lag));
    if seen.first().is_some_and(|seen| seen.position < due) {
        report.breach(Promise::Freshness, event, format!("lacks position {due}"));
    }
}

fn check_origin<'a>(event: &'a Event, timelines: &mut BTreeMap<Life, Timeline<'a>>, report: &mut Report) {
    let What::Create { from, seen, .. } = &event.what else { return };
    let start = seen.position.wrapping_sub(1);
    let Some((source, target)) = from else {
        if (start, seen.state) != (0, 0) {
            report.breach(Promise::Positions, event, "a new database is not empty at position 0".into());
        }
        return;
    };
    let source = timelines.get_mut(source).expect("the source's creation is in the record");
    let positions = source.resolve(*target, event);
    match source.state(start) {
        _ if !positions.contains(&start) => {
            report.breach(Promise::PointInTime, event, format!("starts at {start}, not in {positions:?}"));
        }
        Some((state, _)) if state != seen.state => {
            report.breach(Promise::PointInTime, event, format!("its source has state {state} at {start}"));
        }
        _ => source.learn(start, seen.state, event, report),
    }
}

/// A request that may have made a position which no journal row accounts for.
struct Cause<'a> {
    event: &'a Event,
    acknowledged: bool,
    /// The positions that it can have made.
    positions: RangeInclusive<u64>,
}

impl Cause<'_> {
    fn fits(&self, position: u64, timeline: &Timeline) -> bool {
        let state_at = |position| timeline.state(position).map(|(state, _)| state);
        let could_be = |state: Option<Op>| state.zip(state_at(position)).is_none_or(|(a, b)| a == b);
        self.positions.contains(&position)
            && match &self.event.what {
                What::Write { op, .. } => could_be(Some(*op)),
                What::Restore { target, .. } => {
                    let targets = timeline.resolve(*target, self.event);
                    targets.take_while(|target| *target < position).any(|target| could_be(state_at(target)))
                }
                _ => could_be(state_at(position - 1)),
            }
    }
}

/// Restores and vacuums leave no journal row, and a restore can erase an unanswered write before anyone sees it.
/// Each position that remains needs a cause of its own, and each acknowledged cause needs a position.
fn check_steps(life: Life, timeline: &Timeline, events: &[&Event], writes: &Writes, report: &mut Report) {
    let is_write = |position: u64| {
        let link = timeline.state(position).and_then(|(state, _)| writes.placed.get(&state));
        link.is_some_and(|link| link.position == position && writes.sent[&link.op].life == life)
    };
    let last = timeline.last();
    if last.saturating_sub(timeline.first) > events.len() as u64 {
        let why = format!("shows position {last}, which is more than was ever sent");
        return report.breach(Promise::Positions, timeline.state(last).unwrap().1, why);
    }
    let steps: Vec<u64> = (timeline.first + 1..=last).filter(|position| !is_write(*position)).collect();
    let causes: Vec<Cause> = (events.iter().copied())
        .filter_map(|event| {
            let acknowledged = match &event.what {
                What::Write { op, .. } if event.may_have_written() && !writes.placed.contains_key(op) => {
                    false
                }
                What::Restore { failure, .. } | What::Vacuum { failure } => {
                    failure.as_ref().is_none_or(Failure::may_have_committed).then_some(failure.is_none())?
                }
                _ => return None,
            };
            let latest = if acknowledged { timeline.at_most(event.end) } else { u64::MAX };
            Some(Cause { event, acknowledged, positions: timeline.at_least(event.start) + 1..=latest })
        })
        .collect();

    // If each side can be matched by itself, one matching serves both (Mendelsohn and Dulmage).
    let causes_of =
        |step: &u64| (0..causes.len()).filter(|cause| causes[*cause].fits(*step, timeline)).collect();
    for index in unmatched(&steps.iter().map(causes_of).collect::<Vec<_>>()) {
        let step = steps[index];
        let witness = (step..=last).find_map(|position| timeline.state(position)).unwrap().1;
        let state = timeline.state(step).map(|(state, _)| state);
        report.breach(
            Promise::Positions,
            witness,
            format!("no request explains position {step}, state {state:?}"),
        );
    }
    // One that nobody read after, since the database was deleted, may lie past the last position seen.
    let due: Vec<_> =
        causes.iter().filter(|cause| cause.acknowledged && *cause.positions.end() <= last).collect();
    let steps_of =
        |cause: &&Cause| (0..steps.len()).filter(|step| cause.fits(steps[*step], timeline)).collect();
    for index in unmatched(&due.iter().map(steps_of).collect::<Vec<_>>()) {
        let why = format!("no position in {:?} shows its effect", due[index].positions);
        report.breach(Promise::PointInTime, due[index].event, why);
    }
}

/// Gives each item one of its choices, no two the same, and returns the items that go without.
fn unmatched(choices: &[Vec<usize>]) -> Vec<usize> {
    type Holders = HashMap<usize, usize>;
    fn assign(
        item: usize,
        choices: &[Vec<usize>],
        holders: &mut Holders,
        tried: &mut HashSet<usize>,
    ) -> bool {
        let free = choices[item].iter().find(|choice| !holders.contains_key(choice));
        let found = free.or_else(|| {
            let mut untried = choices[item].iter();
            untried.find(|choice| tried.insert(**choice) && assign(holders[choice], choices, holders, tried))
        });
        found.map(|choice| holders.insert(*choice, item)).is_some()
    }
    let mut holders = Holders::new();
    (0..choices.len()).filter(|item| !assign(*item, choices, &mut holders, &mut HashSet::new())).collect()
}
