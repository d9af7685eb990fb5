//! The frame around each record in a log file.
//!
//! ```text
//! | salt: 8 | version: 2 | database: 16 | segment: 16 | term: 8 | position: 8 | commit: 8 |
//! | record length: 4 | its fingerprint: 4 | CRC-32C of the header so far: 4 | record |
//! ```
//!
//! Integers are little-endian. A file is frames end to end, with no header of its own: its salt is in its name.
//! The salt is random and new for each use of a file, so neither a user's bytes nor what a recycled file held
//! before can pass for a frame. It also marks where frames start, which lets [`scan`] step over damage.
//!
//! A record ends in its own CRC-32C, so another of those wouldn't tell it from the older record that a torn write leaves
//! behind a new header. Version 1 has that in place of the fingerprint.

use bytes::{Buf, BufMut, Bytes};
use tidewell_core::{DatabaseId, FormatError, Position, SegmentId, Term, checksum, fingerprint};

pub const HEADER_BYTES: usize = 78;
const VERSION: u16 = 2;
const NAME: &str = "log frame";

/// What a header says of its record.
struct Expected {
    length: usize,
    sum: u32,
    sum_of: fn(&[u8]) -> u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub database: DatabaseId,
    pub segment: SegmentId,
    pub term: Term,
    pub position: Position,
    /// The segment's commit point, as far as the node had heard.
    pub commit: Position,
    pub record: Bytes,
}

impl Frame {
    /// What it takes in a file.
    pub fn bytes(&self) -> u64 {
        (HEADER_BYTES + self.record.len()) as u64
    }

    /// The bytes that go before the record, in a file with this salt.
    pub fn header(&self, salt: u64) -> [u8; HEADER_BYTES] {
        let mut header = [0; HEADER_BYTES];
        let (covered, stored) = header.split_at_mut(HEADER_BYTES - 4);
        let mut fields = &mut *covered;
        fields.put_u64_le(salt);
        fields.put_u16_le(VERSION);
        fields.put_u128_le(self.database.0);
        fields.put_u128_le(self.segment.0);
        fields.put_u64_le(self.term.0);
        fields.put_u64_le(self.position.0);
        fields.put_u64_le(self.commit.0);
        fields.put_u32_le(self.record.len() as u32);
        fields.put_u32_le(fingerprint(&self.record));
        stored.copy_from_slice(&checksum(covered).to_le_bytes());
        header
    }

    /// Decodes the frame at the start of `bytes`. Its record shares their memory.
    pub fn decode(bytes: &Bytes, salt: u64) -> Result<Self, FormatError> {
        let (frame, Expected { length, sum, sum_of }) = Self::decode_header(bytes, salt)?;
        let span = HEADER_BYTES..HEADER_BYTES + length;
        if sum_of(bytes.get(span.clone()).ok_or(FormatError::Length(NAME))?) != sum {
            return Err(FormatError::Checksum(NAME));
        }
        Ok(Self { record: bytes.slice(span), ..frame })
    }

    /// What a bad frame's header says, and its record's length, if the header is sound or only one bit is wrong.
    fn name(bytes: &[u8], salt: u64) -> Option<(Self, usize)> {
        let header: [u8; HEADER_BYTES] = *bytes.first_chunk()?;
        let flipped = (0..8 * HEADER_BYTES).map(|bit| {
            let mut header = header;
            header[bit / 8] ^= 1 << (bit % 8);
            header
        });
        let sound = [header].into_iter().chain(flipped).find_map(|it| Self::decode_header(&it, salt).ok());
        sound.map(|(frame, record)| (frame, record.length))
    }

    /// Gives the frame without its record.
    fn decode_header(bytes: &[u8], salt: u64) -> Result<(Self, Expected), FormatError> {
        let header = bytes.get(..HEADER_BYTES).ok_or(FormatError::Length(NAME))?;
        let (mut fields, mut stored) = header.split_at(HEADER_BYTES - 4);
        if checksum(fields) != stored.get_u32_le() {
            return Err(FormatError::Checksum(NAME));
        }
        if fields.get_u64_le() != salt {
            return Err(FormatError::Magic(NAME));
        }
        let sum_of = match fields.get_u16_le() {
            1 => checksum,
            VERSION => fingerprint,
            version => return Err(FormatError::Version(NAME, version)),
        };
        let (database, segment) = (DatabaseId(fields.get_u128_le()), SegmentId(fields.get_u128_le()));
        let term = Term(fields.get_u64_le());
        let (position, commit) = (Position(fields.get_u64_le()), Position(fields.get_u64_le()));
        let frame = Self { database, segment, term, position, commit, record: Bytes::new() };
        Ok((frame, Expected { length: fields.get_u32_le() as usize, sum: fields.get_u32_le(), sum_of }))
    }
}

/// What a file holds.
#[derive(Debug, Default)]
pub struct Scan {
    /// Each good frame, with its offset.
    pub frames: Vec<(u32, Frame)>,
    /// Stretches that should have been frames and were not: damage, or a write that a crash tore.
    pub skipped: u64,
    /// The frames among those whose headers are sound but for a bit, without their records.
    pub unreadable: Vec<Frame>,
    /// Some of those stretches have no such header.
    pub has_nameless_damage: bool,
    /// A file that is cut off no earlier than this still shows all its damage.
    pub damage_end: u64,
}

impl Scan {
    /// Where the last good frame ends.
    pub fn end(&self) -> u64 {
        self.frames.last().map_or(0, |(offset, frame)| u64::from(*offset) + frame.bytes())
    }
}

/// Finds every good frame in a file. It fails only on a sound frame of another version, which must not be
/// mistaken for damage and dropped.
pub fn scan(file: &Bytes, salt: u64) -> Result<Scan, FormatError> {
    let marker = salt.to_le_bytes();
    let finder = memchr::memmem::Finder::new(&marker);
    let mut scan = Scan::default();
    let (mut from, mut skipping) = (0, false);
    // Where the last sound header says that the next frame starts.
    let mut expected = 0;
    while let Some(distance) = finder.find(&file[from..]) {
        let offset = from + distance;
        let decoded = Frame::decode(&file.slice(offset..), salt);
        scan.skipped += u64::from(!skipping && (distance > 0 || decoded.is_err()));
        skipping = decoded.is_err();
        scan.has_nameless_damage |= offset != expected;
        match decoded {
            Ok(frame) => {
                from = offset + frame.bytes() as usize;
                expected = from;
                scan.frames.push((offset as u32, frame));
            }
            Err(error @ FormatError::Version(..)) => return Err(error),
            Err(_) => {
                match Frame::name(&file[offset..], salt) {
                    Some((frame, length)) => {
                        expected = offset + HEADER_BYTES + length;
                        scan.unreadable.push(frame);
                    }
                    None => scan.has_nameless_damage = true,
                }
                scan.damage_end =
                    scan.damage_end.max(expected.max(offset + HEADER_BYTES).min(file.len()) as u64);
                from = offset + 1;
            }
        }
    }
    // No later frame shows up a last one whose salt is what was damaged. The rest of its header does.
    if let Some(rest) = file.get(expected + marker.len()..expected + HEADER_BYTES)
        && let Ok((frame, ..)) = Frame::decode_header(&[&marker, rest].concat(), salt)
    {
        scan.skipped += 1;
        scan.damage_end = file.len() as u64;
        scan.unreadable.push(frame);
    }
    Ok(scan)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use tidewell_core::{Body, Record, Timestamp};

    use super::*;

    const SALT: u64 = 0x5a17_c0de_1234_9876;

    fn frame(position: u64, record: Vec<u8>) -> Frame {
        Frame {
            database: DatabaseId(1),
            segment: SegmentId(2),
            term: Term(3),
            position: Position(position),
            commit: Position(4),
            record: record.into(),
        }
    }

    fn encode(frame: &Frame, salt: u64) -> Vec<u8> {
        [&frame.header(salt)[..], &frame.record].concat()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn damage_costs_exactly_the_frames_that_it_touches(
            records in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..300), 1..20),
            flips in prop::collection::vec((any::<prop::sample::Index>(), 0..8u8), 0..4),
            cut in 0usize..200,
        ) {
            let frames: Vec<_> = (0..).zip(records).map(|(position, record)| frame(position, record)).collect();
            let sound: Vec<u8> = frames.iter().flat_map(|frame| encode(frame, SALT)).collect();
            let mut file = sound.clone();
            for (at, bit) in flips {
                file[at.index(sound.len())] ^= 1 << bit;
            }
            file.truncate(file.len().saturating_sub(cut));
            let mut expected = Vec::new();
            let mut offset = 0;
            for frame in frames {
                let span = offset..offset + frame.bytes() as usize;
                offset = span.end;
                if file.get(span.clone()) == sound.get(span.clone()) {
                    expected.push((span.start as u32, frame));
                }
            }
            prop_assert_eq!(scan(&file.into(), SALT).unwrap().frames, expected);
        }

        #[test]
        fn noise_after_a_salt_is_no_frame(noise in prop::collection::vec(any::<u8>(), 0..400)) {
            let file = [&SALT.to_le_bytes()[..], &noise].concat();
            let found = scan(&file.into(), SALT).unwrap();
            prop_assert_eq!((found.frames.len(), found.skipped), (0, 1));
        }
    }

    #[test]
    fn a_frame_inside_a_damaged_record_is_not_believed() {
        let forged = encode(&frame(9, b"forged".to_vec()), SALT + 1);
        let mut file = encode(&frame(1, forged), SALT);
        file[20] ^= 1;
        assert!(scan(&file.into(), SALT).unwrap().frames.is_empty());
    }

    #[test]
    fn a_last_frame_with_a_damaged_salt_is_named() {
        let first = encode(&frame(1, vec![7]), SALT);
        let mut file = [&first[..], &encode(&frame(2, vec![8]), SALT), &[0; 100]].concat();
        file[first.len() + 3] ^= 1;
        let found = scan(&file.into(), SALT).unwrap();
        assert_eq!((found.frames.len(), found.unreadable), (1, vec![frame(2, Vec::new())]));

        let recycled = [first, encode(&frame(2, vec![8]), SALT + 1)].concat();
        assert_eq!(scan(&recycled.into(), SALT).unwrap().unreadable, []);
    }

    #[test]
    fn a_last_frame_with_any_one_bit_wrong_is_named() {
        let sound = [encode(&frame(1, vec![8]), SALT), vec![0; 100]].concat();
        for bit in 0..8 * (HEADER_BYTES + 1) {
            let mut file = sound.clone();
            file[bit / 8] ^= 1 << (bit % 8);
            let found = scan(&file.into(), SALT).unwrap();
            assert_eq!(
                (found.unreadable, found.has_nameless_damage),
                (vec![frame(1, Vec::new())], false),
                "{bit}"
            );
        }
    }

    #[test]
    fn a_write_that_is_torn_after_its_header_does_not_adopt_a_recycled_files_record() {
        let [old, new] = [1, 2].map(|at| {
            let (position, timestamp, body) = (Position(at), Timestamp(1), Body::Pages(Vec::new()));
            let record = Record {
                touched: None,
                database: DatabaseId(1),
                term: Term(3),
                position,
                timestamp,
                page_count: 0,
                body,
                origin: None,
            };
            frame(at, record.encode().into())
        });
        assert_eq!(old.bytes(), new.bytes());
        let mut file = encode(&old, SALT + 1);
        file[..HEADER_BYTES].copy_from_slice(&new.header(SALT));
        let found = scan(&file.into(), SALT).unwrap();
        assert_eq!((found.frames, found.unreadable), (Vec::new(), vec![frame(2, Vec::new())]));
    }

    /// A frame with the header that version 1 wrote, but for its number.
    fn of_version(version: u8, frame: &Frame) -> Bytes {
        let mut file = encode(frame, SALT);
        file[8] = version;
        file[HEADER_BYTES - 8..][..4].copy_from_slice(&checksum(&frame.record).to_le_bytes());
        let sum = checksum(&file[..HEADER_BYTES - 4]);
        file[HEADER_BYTES - 4..][..4].copy_from_slice(&sum.to_le_bytes());
        file.into()
    }

    #[test]
    fn the_first_version_is_read_and_a_later_one_is_refused_rather_than_skipped() {
        let frame = frame(1, vec![7]);
        assert_eq!(scan(&of_version(3, &frame), SALT).unwrap_err(), FormatError::Version(NAME, 3));
        assert_eq!(scan(&of_version(1, &frame), SALT).unwrap().frames, [(0, frame)]);
    }

    #[test]
    fn the_second_version_is_read() {
        let file = b"\x76\x98\x34\x12\xde\xc0\x17\x5a\x02\0\
            \x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\
            \x03\0\0\0\0\0\0\0\x05\0\0\0\0\0\0\0\x04\0\0\0\0\0\0\0\
            \x06\0\0\0\xdf\x11\x8c\x3a\x4d\x24\xd8\xc4record";
        let found = scan(&Bytes::from_static(file), SALT).unwrap();
        assert_eq!(found.frames, [(0, frame(5, b"record".into()))]);
    }
}
