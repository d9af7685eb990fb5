//! The log that a second rebuild pieces together, when the first has missed commits and large ones have been swept.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tidewell_catalog_state::backup::{Holdings, Occasion, Recovered, Tip, revive};
use tidewell_catalog_state::{MemoryTable, apply, read};
use tidewell_core::{PinId, Position, SegmentId, Term, Timestamp};
use tidewell_wire::rebuild::{HeldSegment, LEAP, Need, Stamp, lineage};
use tidewell_wire::row::Row;

use crate::chain::node;
use crate::{DB, create, segment};

/// The terms of the two segments, before and after the first rebuild. A segment's id is its place here.
const TERMS: [u64; 2] = [1, 2 * LEAP + 1];

fn stamp(segment: usize, position: u64) -> Stamp {
    let timestamp = Timestamp(1000 * segment as u64 + position);
    let need = Some(Need::Upload(PinId(timestamp.0.into())));
    Stamp { position: Position(position), term: Term(TERMS[segment]), timestamp, page_count: 1, need }
}

fn hold(holdings: &mut Holdings, segment: usize, first: u64, last: u64, commit: u64) {
    let copy = HeldSegment {
        database: DB,
        id: SegmentId(segment as u128),
        term: Term(TERMS[segment]),
        handle: None,
        commit: Position(commit),
        held: vec![Position(first)..=Position(last)],
        unreadable: Vec::new(),
        stamps: (first..=last).map(|position| stamp(segment, position)).collect(),
    };
    (0..3).filter(|_| first <= last).for_each(|number| holdings.add(&node(number), copy.clone()));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 50_000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn the_chain_has_the_commits_of_the_latest_lineage_or_says_that_it_lacks_some(
        // What the first rebuild kept and missed, what was committed since, and how much of that is uploaded.
        (kept, missed, written, uploaded) in (1..4u64, 0..5u64, 0..4u64, 0..4u64),
        (row_has_wake, tip_has_term, is_trimmed, is_last_unheard) in any::<(bool, bool, bool, bool)>(),
        swept in prop::option::of(1..9u64),
    ) {
        let uploaded = kept + uploaded.min(written);
        let segment_at = |position: u64| usize::from(written > 0 && position > kept);
        let last = kept + if written > 0 { written } else { missed };
        let mut holdings = Holdings::default();
        let heard = |last: u64| (last - u64::from(is_last_unheard)).max(kept);
        let first = |first: u64| if is_trimmed { uploaded + 1 } else { first };
        hold(&mut holdings, 0, first(1), kept + missed, heard(kept + missed));
        hold(&mut holdings, 1, first(kept + 1), kept + written, heard(kept + written));

        let mut row = Row { term: Term(2 * LEAP), position: Position(kept), ..Row::new(DB, "shop".into()) };
        if row_has_wake {
            row.term = Term(TERMS[1]);
            row.segments.push(segment(1, row.term, row.position.next()));
        }
        let Stamp { position, term, timestamp, .. } = stamp(segment_at(uploaded), uploaded);
        let (term, lineage) = (tip_has_term.then_some(term), lineage(term.0));
        let mut tip = Tip { position, timestamp, term, lineage, is_doubted: true };
        holdings.learn(&row, &mut tip);
        let swept = swept.filter(|position| (uploaded + 1..=last).contains(position));
        if let Some(Stamp { position, need, .. }) = swept.map(|position| stamp(segment_at(position), position)) {
            holdings.strike(position, need.unwrap());
        }
        let chain = holdings.chain(&row, tip.position, tip, &[0, 1, 2].map(node));

        for listed in chain.segments.iter().filter(|listed| listed.end.unwrap_or(chain.end) >= listed.first) {
            prop_assert_eq!(listed.id.0 as usize, segment_at(chain.end.0), "{:?}", chain);
        }
        prop_assert!(chain.end.0 <= swept.map_or(last, |position| position - 1), "{chain:?}");
        if chain.end.0 < last {
            prop_assert!(chain.lost_through >= Some(Position(last)), "a silent loss: {chain:?}");
            prop_assert!(swept.is_some() || is_last_unheard && tip.term.is_none(), "a needless loss: {chain:?}");
        }
    }
}

#[test]
fn two_recoveries_of_one_copy_in_the_same_second_get_different_histories() {
    let [first, second] = [1, 900].map(|drawn: u16| {
        let (mut table, at) = (MemoryTable::new(), Timestamp(1_800_000_000_000 + u64::from(drawn)));
        apply(&mut table, Timestamp(0), create(DB, "shop").into());
        let occasion = Occasion { era: 1, at, drawn, salt: drawn.into() };
        revive(&mut table, at, occasion, DB, Recovered::default(), &"compute".into());
        read::row(&table, DB).unwrap().history()
    });
    assert_ne!(first, second);
}
