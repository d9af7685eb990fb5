//! The log that a rebuild pieces together, against random histories of writers, take-overs and lost races.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tidewell_catalog_state::backup::{Holdings, Tip};
use tidewell_core::{DiskId, Incarnation, Position, SegmentId, Term, Timestamp};
use tidewell_wire::fleet::{NodeInfo, Role};
use tidewell_wire::rebuild::{HeldSegment, Stamp};
use tidewell_wire::row::Row;

use crate::{DB, segment};

/// A log, as the term of each record. A term and a position name a record.
type Log = Vec<u64>;

/// A segment, with its writer's whole log and how much of it each node has.
#[derive(Clone, Debug)]
struct Written {
    term: u64,
    first: usize,
    log: Log,
    /// The end and the commit point.
    nodes: [(usize, usize); 3],
}

#[derive(Clone, Debug, Default)]
struct History {
    segments: Vec<Written>,
    term: u64,
    /// The index of the row's open segment.
    open: Option<usize>,
    acknowledged: Log,
    /// Each state of the row.
    rows: Vec<Row>,
}

#[derive(Clone, Debug)]
enum Step {
    /// Sends records, of which each node misses the last few, and hears a commit point that is behind.
    Write(usize, [(usize, usize); 3]),
    /// Seals all nodes but one, and copies the tail. If it loses, it has copied only so much.
    TakeOver { unheard: usize, loses_at: Option<usize> },
    /// Copies the tail to a new segment, which may never be listed.
    Roll { listed: bool },
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        3 => (1..4usize, [(0..4usize, 0..3usize), (0..4, 0..3), (0..4, 0..3)]).prop_map(|(n, lags)| Step::Write(n, lags)),
        2 => (0..3usize, prop::option::weighted(0.3, 0..3usize))
            .prop_map(|(unheard, loses_at)| Step::TakeOver { unheard, loses_at }),
        1 => any::<bool>().prop_map(|listed| Step::Roll { listed }),
    ]
}

impl History {
    fn begin(&mut self, log: Log, commit: usize, listed: bool) {
        let nodes = [(log.len(), commit); 3];
        self.segments.push(Written { term: self.term, first: commit + 1, log: log.clone(), nodes });
        let mut row = self.rows.last().expect("there is a row").clone();
        row.term = Term(self.term);
        if listed {
            (self.open, self.acknowledged) = (Some(self.segments.len() - 1), log);
            row.position = Position(commit as u64);
            row.segments.last_mut().into_iter().for_each(|open| open.end = Some(row.position));
            row.segments.push(segment(self.segments.len() as u128 - 1, row.term, row.position.next()));
        }
        self.rows.push(row);
    }

    fn take(&mut self, step: Step) {
        let open = &mut self.segments[self.open.expect("it is awake")];
        match step {
            Step::Write(count, lags) if open.term == self.term => {
                open.log.extend(vec![open.term; count]);
                for ((end, _), (missed, _)) in open.nodes.iter_mut().zip(lags) {
                    *end = open.log.len().saturating_sub(missed).max(*end);
                }
                let mut ends = open.nodes.map(|(end, _)| end);
                ends.sort_unstable();
                self.acknowledged = open.log[..ends[1]].to_vec();
                for ((_, commit), (_, behind)) in open.nodes.iter_mut().zip(lags) {
                    *commit = ends[1].saturating_sub(behind).max(*commit);
                }
            }
            Step::Roll { listed } if open.term == self.term => {
                // The tail stays in doubt, so the old segment has it too before the new one counts.
                if listed {
                    open.nodes.iter_mut().for_each(|(end, _)| *end = open.log.len());
                }
                let (log, commit) = (open.log.clone(), self.acknowledged.len());
                self.begin(log, commit, listed);
            }
            Step::TakeOver { unheard, loses_at } => {
                let heard = || (0..3).filter(|node| *node != unheard).map(|node| open.nodes[node]);
                let commit = heard().map(|(_, commit)| commit).max().unwrap();
                let end = heard().map(|(end, _)| end).max().unwrap();
                let log = open.log[..loses_at.map_or(end, |copied| end.min(commit + copied))].to_vec();
                self.term += 1;
                self.begin(log, commit, loses_at.is_none());
            }
            _ => {}
        }
    }

    /// What all nodes but one hold, once each has trimmed up to its position.
    fn holdings(&self, silent: usize, trimmed: [usize; 3]) -> Holdings {
        let (mut holdings, at) = (Holdings::default(), |position: usize| Position(position as u64));
        for (id, written) in self.segments.iter().enumerate() {
            for number in (0..3).filter(|number| *number != silent) {
                let ((last, commit), first) = (written.nodes[number], written.first.max(trimmed[number] + 1));
                let stamps =
                    (commit.min(last).max(first)..=last).map(|position| stamp(&written.log, position));
                let copy = HeldSegment {
                    database: DB,
                    id: SegmentId(id as u128),
                    term: Term(written.term),
                    handle: None,
                    commit: at(commit),
                    held: vec![at(first)..=at(last)],
                    unreadable: Vec::new(),
                    stamps: stamps.collect(),
                };
                if first <= last {
                    holdings.add(&node(number), copy);
                }
            }
        }
        holdings
    }
}

fn stamp(log: &Log, position: usize) -> Stamp {
    let (term, position) = (Term(log[position - 1]), Position(position as u64));
    Stamp { position, term, timestamp: Timestamp(1000 * term.0 + position.0), page_count: 1, need: None }
}

pub fn node(number: usize) -> NodeInfo {
    let name = format!("log-{}", number + 1);
    NodeInfo {
        name: name.as_str().into(),
        role: Role::Log,
        address: name.clone(),
        machine: name,
        zone: None,
        incarnation: Incarnation(1),
        disk: DiskId(1),
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200_000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn the_chain_is_one_writers_log_and_has_every_acknowledged_commit(
        steps in prop::collection::vec(step(), 0..12),
        (backed_up, uploaded, base) in any::<(prop::sample::Index, prop::sample::Index, prop::sample::Index)>(),
        silent in 0..4usize,
        tip_has_term in any::<bool>(),
        trims in any::<[bool; 3]>(),
    ) {
        let mut history = History { rows: vec![Row::new(DB, "shop".into())], term: 1, ..History::default() };
        history.begin(Vec::new(), 0, true);
        steps.into_iter().for_each(|step| history.take(step));
        let (acknowledged, row) = (&history.acknowledged, backed_up.get(&history.rows));
        let uploaded = uploaded.index(acknowledged.len() + 1);
        let mut tip = match uploaded {
            0 => Tip { term: Some(Term(0)), ..Tip::default() },
            _ => {
                let Stamp { position, term, timestamp, .. } = stamp(acknowledged, uploaded);
                Tip { position, timestamp, term: tip_has_term.then_some(term), ..Tip::default() }
            }
        };
        let mut holdings = history.holdings(silent, trims.map(|trims| uploaded * usize::from(trims)));
        holdings.learn(row, &mut tip);
        // An older head does as well as the newest, if the log leads on from it.
        let older = base.index(uploaded + 1);
        let base = if holdings.bridges(row, Position(older as u64), tip) { older } else { uploaded };
        let chain = holdings.chain(row, Position(base as u64), tip, &[0, 1, 2].map(node));

        let mut log = acknowledged[..base].to_vec();
        for segment in &chain.segments {
            let written = &history.segments[segment.id.0 as usize];
            // A take-over may hear from any two nodes.
            let end = segment.end.map_or(written.nodes.iter().map(|(end, _)| *end).max().unwrap(), |end| end.0 as usize);
            if end > log.len() {
                prop_assert!(segment.first.0 as usize <= log.len() + 1, "a gap before {segment:?}");
                prop_assert_eq!(&written.log[..log.len()], &log[..], "{:?} doesn't follow", segment.id);
                log = written.log[..end].to_vec();
            }
        }
        // Without the tip's term, records in doubt can't always be told from a replaced writer's. They are named.
        if tip.term.is_some() || chain.lost_through.is_none() {
            prop_assert!(log.starts_with(acknowledged), "{log:?} lacks some of {acknowledged:?}: {chain:?}");
            prop_assert_eq!(chain.lost_through, None);
        }
    }
}
