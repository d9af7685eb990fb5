//! The envelope, the record and the difference read back what was written, and refuse all else without panicking.

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use tidewell_core::*;

const DATABASE: DatabaseId = DatabaseId(7);
const POSITION: Position = Position(9);

type Edits = Vec<(Index, Vec<u8>)>;

fn edits(count_max: usize, bytes_max: usize) -> impl Strategy<Value = Edits> {
    vec((any::<Index>(), vec(prop_oneof![any::<u8>(), Just(0), Just(0xff)], 1..bytes_max)), 0..count_max)
}

fn edited(bytes: &[u8], edits: &Edits) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for (at, new) in edits {
        let at = at.index(bytes.len());
        bytes[at..].iter_mut().zip(new).for_each(|(old, new)| *old = *new);
    }
    bytes
}

/// A page of any size, before and after some changes.
fn page_pair() -> impl Strategy<Value = (Vec<u8>, Bytes)> {
    (9..=16u32, edits(4, 100), edits(12, 60), any::<bool>()).prop_map(|(bits, first, second, inverted)| {
        let old = edited(&vec![0; 1usize << bits], &first);
        let new = edited(&old, &second).into_iter().map(|byte| if inverted { !byte } else { byte }).collect();
        (old, new)
    })
}

fn record() -> impl Strategy<Value = Record> {
    let change = (any::<u32>(), page_pair(), any::<bool>()).prop_map(|(page, (old, new), known)| {
        PageChange::between([(PageNo(page), known.then_some(&old[..]), &new)])
    });
    let stored = any::<(String, u64, u32, u128)>().prop_map(|(key, length, checksum, pin)| Body::Stored {
        manifest: ObjectRef { key, length, checksum },
        pin: PinId(pin),
    });
    let body = prop_oneof![
        4 => vec(change, 0..4).prop_map(|changes| Body::Pages(changes.into_iter().flatten().collect())),
        1 => stored,
        1 => any::<(u64, u128)>().prop_map(|(target, pin)| Body::Restore { target: Position(target), pin: PinId(pin) }),
    ];
    let origin = prop_oneof![
        Just(None),
        any::<u32>().prop_map(|id| Some(Origin::Request(id))),
        any::<u64>().prop_map(|stream| Some(Origin::Stream(stream))),
        any::<(u64, u64)>().prop_map(|(stream, sequence)| Some(Origin::LoneCommit { stream, sequence })),
    ];
    (body, origin, any::<(u64, u64, u32)>()).prop_map(|(body, origin, (term, time, page_count))| Record {
        database: DATABASE,
        term: Term(term),
        position: POSITION,
        timestamp: Timestamp(time),
        page_count,
        body,
        origin,
        touched: origin.filter(|_| term % 2 == 0).map(|_| Touched([(page_count, time as u32)].into())),
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_difference_turns_the_old_page_into_the_new((old, new) in page_pair()) {
        let changes = PageChange::between([(PageNo(1), Some(&old[..]), &new)]);
        prop_assert_eq!(changes.is_empty(), old == new);
        for change in changes {
            prop_assert_eq!(change.apply(old.len(), |_| Some(&old)), Ok(Some(new.clone())));
        }
    }

    #[test]
    fn a_change_gives_its_page_or_an_error_on_any_base((old, new) in page_pair(), harm in edits(3, 4)) {
        let Some(mut change) = PageChange::between([(PageNo(1), Some(&old[..]), &new)]).pop() else { return Ok(()) };
        let wrong_base = edited(&old, &harm);
        prop_assert!(change.apply(old.len(), |_| Some(&wrong_base)).ok().is_none_or(|page| page == Some(new.clone())));

        let (Content::Image(bytes) | Content::Diff(bytes)) = &mut change.content;
        *bytes = edited(bytes, &harm).into();
        prop_assert!(change.apply(old.len(), |_| Some(&old)).ok().is_none_or(|page| page == Some(new)));
    }

    #[test]
    fn a_record_reads_back_only_as_itself(record in record()) {
        let bytes = record.encode();
        prop_assert!(bytes.len() <= record.undated().bytes_max());
        prop_assert!(Record::decode(&bytes, DatabaseId(8), POSITION).is_err());
        prop_assert!(Record::decode(&bytes, DATABASE, POSITION.next()).is_err());
        prop_assert_eq!(Record::decode(&bytes, DATABASE, POSITION), Ok(record));
    }

    #[test]
    fn a_damaged_envelope_is_refused(record in record(), harm in edits(3, 4), cut: Index) {
        let bytes = record.encode();
        for damaged in [edited(&bytes, &harm), bytes[..cut.index(bytes.len())].to_vec(), [&bytes[..], &[0]].concat()] {
            prop_assert_eq!(Record::decode(&damaged, DATABASE, POSITION).is_ok(), damaged == bytes);
        }
    }

    #[test]
    fn damage_under_a_good_checksum_never_panics(record in record(), harm in edits(4, 6)) {
        let bytes = record.encode();
        let mut forged = edited(&bytes[..bytes.len() - 4], &harm);
        forged.extend(checksum(&forged).to_le_bytes());
        if let Ok(Record { body: Body::Pages(changes), .. }) = Record::decode(&forged, DATABASE, POSITION) {
            changes.iter().for_each(|change| _ = change.apply(4096, |_| Some(&[0; 4096])));
        }
    }
}

#[test]
fn versions_2_to_4_of_a_record_keep_their_bytes() {
    let (term, timestamp, body) = (Term(2), Timestamp(3), Body::Pages(Vec::new()));
    let old = Record {
        database: DATABASE,
        term,
        position: POSITION,
        timestamp,
        page_count: 4,
        body,
        origin: None,
        touched: None,
    };
    let new = Record { origin: Some(Origin::LoneCommit { stream: 5, sequence: 6 }), ..old.clone() };
    let followed = Record { touched: Some(Touched([(2, 7)].into())), ..new.clone() };
    for (record, start) in [
        (
            followed,
            &b"TWrc\x04\0\x1e\0\0\0\x07\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\x09\x03\x04\0\x02\0\0\x02\x05\x06\x01\x02\x07"[..],
        ),
        (old, &b"TWrc\x02\0\x18\0\0\0\x07\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\x09\x03\x04\0\x02\0\0"[..]),
        (
            new,
            b"TWrc\x03\0\x1b\0\0\0\x07\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\x09\x03\x04\0\x02\0\0\x02\x05\x06",
        ),
    ] {
        let bytes = [start, &checksum(start).to_le_bytes()].concat();
        assert_eq!(record.encode(), bytes);
        assert_eq!(Record::decode(&bytes, DATABASE, POSITION), Ok(record));
    }
}
