//! A row's bytes, which lie inside commands, backups, messages and log nodes' files.
//!
//! ```text
//! | the fixed fields | 0, or 1 if deleted |
//! | the fixed fields | 2, or 3 if deleted | count | tag | length | value | tag | length | value | ...
//! ```
//!
//! The first form is that of every release up to 3674eee, and of any row whose [`Extras`] are all at their defaults.
//! Counts, tags and lengths are postcard's varints, and tags rise.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewell_core::format::append_postcard;
use tidewell_core::{DatabaseId, Generation, HeadRef, NodeName, PageSize, Position, Term};

use super::{Extras, Owner, Replica, Row, Segment, Settings, Usage};

pub(super) type Tagged = BTreeMap<u32, Bytes>;

/// Declares [`Extras`], from a line `TAG => name: Type,` for each field.
///
/// A tag keeps its type for good: to change a field's type, give it a new tag.
macro_rules! extras {
    ($($(#[$doc:meta])* $tag:literal => $name:ident: $kind:ty,)*) => {
        /// The fields that most rows lack. One that is at its default takes no byte.
        #[derive(Clone, Debug, Default, PartialEq, Eq)]
        pub struct Extras {
            $($(#[$doc])* pub $name: $kind,)*
            /// A later release's fields, which are passed on as they came.
            unknown: stored::Tagged,
        }

        impl Extras {
            fn to_tagged(&self) -> stored::Tagged {
                let mut tagged = self.unknown.clone();
                $(stored::put(&mut tagged, $tag, &self.$name);)*
                tagged
            }

            #[deny(unreachable_patterns, reason = "two fields have one tag")]
            fn from_tagged(tagged: stored::Tagged) -> postcard::Result<Self> {
                let mut extras = Self::default();
                for (tag, value) in tagged {
                    match tag {
                        $($tag => extras.$name = stored::get(&value)?,)*
                        _ => drop(extras.unknown.insert(tag, value)),
                    }
                }
                Ok(extras)
            }
        }
    };
}
pub(super) use extras;

pub(super) fn put<T: Default + PartialEq + Serialize>(tagged: &mut Tagged, tag: u32, value: &T) {
    if *value != T::default() {
        tagged.insert(tag, append_postcard(value, Vec::new()).into());
    }
}

pub(super) fn get<T: DeserializeOwned>(value: &[u8]) -> postcard::Result<T> {
    match postcard::take_from_bytes(value)? {
        (value, []) => Ok(value),
        _ => Err(postcard::Error::DeserializeBadEncoding),
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Row")]
struct Fixed {
    id: DatabaseId,
    version: u64,
    name: String,
    team: Option<String>,
    settings: Settings,
    page_size: PageSize,
    term: Term,
    owner: Option<Owner>,
    position: Position,
    page_count: u32,
    segments: Vec<Segment>,
    page_server: Option<NodeName>,
    generation: Generation,
    head: Option<HeadRef>,
    replicas: Vec<Replica>,
    usage: Usage,
    token_epoch: u32,
    #[serde(skip)]
    deleted: bool,
    #[serde(skip)]
    extras: Extras,
}

/// The first two cases have the bytes of a `bool`.
#[derive(Serialize, Deserialize)]
enum Ending {
    Live,
    Deleted,
    LiveWith(Tagged),
    DeletedWith(Tagged),
}

#[derive(Serialize)]
struct Written<'a>(#[serde(with = "Fixed")] &'a Row, Ending);

#[derive(Deserialize)]
struct Read(#[serde(with = "Fixed")] Row, Ending);

impl Serialize for Row {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let tagged = self.extras.to_tagged();
        let ending = match (self.deleted, tagged.is_empty()) {
            (false, true) => Ending::Live,
            (true, true) => Ending::Deleted,
            (false, false) => Ending::LiveWith(tagged),
            (true, false) => Ending::DeletedWith(tagged),
        };
        Written(self, ending).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Row {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Read(mut row, ending) = Read::deserialize(deserializer)?;
        row.deleted = matches!(ending, Ending::Deleted | Ending::DeletedWith(_));
        if let Ending::LiveWith(tagged) | Ending::DeletedWith(tagged) = ending {
            row.extras = Extras::from_tagged(tagged).map_err(D::Error::custom)?;
        }
        Ok(row)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::row::Rewind;

    /// The fixed fields of [`row`].
    const FIXED: &[u8] = b"\x01\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x07\x02db\0\0\x80\xb8\x99\x29\x80\x20\x03\0\x09\0\0\0\0\0\0\0\0\0\0\0\x05";

    fn row(deleted: bool) -> Row {
        let (version, term, position, token_epoch) = (7, Term(3), Position(9), 5);
        Row { version, term, position, token_epoch, deleted, ..Row::new(DatabaseId(1), "db".into()) }
    }

    /// Reads a row that has another value after it, as it does inside a command.
    fn read(ending: &[u8]) -> postcard::Result<Row> {
        let bytes = [FIXED, ending, &[77]].concat();
        let (row, next): (Row, u8) = postcard::from_bytes(&bytes)?;
        assert_eq!(append_postcard(&(&row, next), Vec::new()), bytes);
        Ok(row)
    }

    #[test]
    fn a_row_without_extras_has_the_bytes_of_every_release() {
        assert_eq!(read(&[0]), Ok(row(false)));
        assert_eq!(read(&[1]), Ok(row(true)));
    }

    #[test]
    fn extras_keep_their_tags() {
        for (deleted, case) in [(false, 2), (true, 3)] {
            let mut row = row(deleted);
            row.extras.rewind = Some(Rewind { term: Term(3), generation: Generation(2), end: Position(300) });
            assert_eq!(read(&[case, 1, 1, 5, 1, 3, 2, 0xac, 2]), Ok(row));
        }
    }

    #[test]
    fn the_marks_of_a_loss_are_read() {
        let extras =
            read(b"\x02\x02\x02\x02\x01\x09\x03\x11\x01\x05\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0").unwrap().extras;
        assert_eq!((extras.lost, extras.forsaken), (Some(Position(9)), Some(tidewell_core::SegmentId(5))));
        let extras = read(b"\x02\x01\x28\x13\x01\x05\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\x01x").unwrap().extras;
        assert_eq!(extras.given_up, Some((tidewell_core::SegmentId(5), "x".into())));
    }

    #[test]
    fn the_tokens_that_turned_keys_off_keep_their_tag() {
        assert_eq!(read(&[2, 1, 8, 4, 2, 0xac, 2, 5]).unwrap().extras.keys_off, [300, 5]);
    }

    #[test]
    fn a_later_releases_fields_are_passed_on() {
        assert!(read(&[2, 2, 1, 4, 1, 3, 2, 4, 127, 3, 1, 2, 3]).unwrap().extras.rewind.is_some());
    }

    #[test]
    fn a_field_of_another_type_is_refused() {
        assert!(read(&[2, 1, 1, 5, 1, 3, 2, 4, 4]).is_err());
        assert!(read(&[2, 1, 1, 0]).is_err());
    }
}
