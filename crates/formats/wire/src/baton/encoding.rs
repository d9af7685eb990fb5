//! A baton's bytes.
//!
//! Batons never expire, so every release reads those of all others. Version 3 has numbered fields: a later field takes
//! the next number, is zero in older batons, and is skipped by older nodes.

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Format, Incarnation, Position};
use tidewell_hrana::{Standing, StreamState};

use super::Baton;
use crate::row::Process;
use crate::signed::Signer;

/// Holds encoded [`Fields`].
#[derive(Serialize, Deserialize)]
struct Version3(Bytes);

impl Format for Version3 {
    const NAME: &'static str = "baton";
    const MAGIC: [u8; 4] = *b"TWbt";
    const VERSION: u16 = 3;
}

#[derive(Message)]
struct Fields {
    #[prost(fixed64, tag = 1)]
    database_high: u64,
    #[prost(fixed64, tag = 2)]
    database_low: u64,
    #[prost(fixed64, tag = 3)]
    stream: u64,
    #[prost(uint64, tag = 4)]
    sequence: u64,
    #[prost(uint64, tag = 5)]
    position: u64,
    #[prost(string, optional, tag = 6)]
    holder: Option<String>,
    #[prost(uint64, tag = 7)]
    holders_incarnation: u64,
    #[prost(int32, tag = 8)]
    standing: i32,
    #[prost(bool, tag = 9)]
    is_for_one_transaction: bool,
    #[prost(int32, optional, tag = 10)]
    dialect: Option<i32>,
    #[prost(bool, tag = 11)]
    temporary: bool,
    #[prost(bool, tag = 12)]
    writable: bool,
    #[prost(bytes = "bytes", tag = 13)]
    session: Bytes,
    #[prost(bool, tag = 14)]
    has_untagged_session: bool,
}

#[derive(Serialize, Deserialize)]
struct Version2 {
    database: DatabaseId,
    /// Its lowest bit says that the stream was opened for one transaction.
    stream: u64,
    sequence: u64,
    position: Position,
    held_by: Option<Process>,
    standing: u8,
    temporary: bool,
    writable: bool,
    session: Bytes,
}

impl Format for Version2 {
    const NAME: &'static str = Version3::NAME;
    const MAGIC: [u8; 4] = Version3::MAGIC;
    const VERSION: u16 = 2;
}

pub fn seal(signer: &Signer, baton: &Baton) -> String {
    let fields = Fields {
        database_high: (baton.database.0 >> 64) as u64,
        database_low: baton.database.0 as u64,
        stream: baton.stream,
        sequence: baton.sequence,
        position: baton.position.0,
        holder: baton.held_by.as_ref().map(|process| process.node.to_string()),
        holders_incarnation: baton.held_by.as_ref().map_or(0, |process| process.incarnation.0),
        standing: baton.state.standing.into(),
        is_for_one_transaction: baton.state.is_for_one_transaction,
        dialect: baton.dialect.map(i32::from),
        temporary: baton.temporary,
        writable: baton.writable,
        session: baton.session.clone(),
        has_untagged_session: baton.has_untagged_session,
    };
    signer.seal(&Version3(fields.encode_to_vec().into()))
}

pub fn open(signer: &Signer, text: &str) -> Option<Baton> {
    let Some(Version3(bytes)) = signer.open(text) else { return from_version_2(signer.open(text)?) };
    let fields = Fields::decode(bytes).ok()?;
    let incarnation = Incarnation(fields.holders_incarnation);
    Some(Baton {
        database: DatabaseId(u128::from(fields.database_high) << 64 | u128::from(fields.database_low)),
        stream: fields.stream,
        sequence: fields.sequence,
        position: Position(fields.position),
        held_by: fields.holder.map(|node| Process { node: node.as_str().into(), incarnation }),
        state: StreamState {
            standing: fields.standing.try_into().ok()?,
            is_for_one_transaction: fields.is_for_one_transaction,
        },
        dialect: fields.dialect.and_then(|number| number.try_into().ok()),
        temporary: fields.temporary,
        writable: fields.writable,
        session: fields.session,
        has_untagged_session: fields.has_untagged_session,
    })
}

fn from_version_2(old: Version2) -> Option<Baton> {
    /// The standing after a `ROLLBACK` of `@tursodatabase/serverless`.
    const DISMISSED: u8 = 9;
    let is_for_one_transaction = old.stream & 1 == 1;
    let state = match old.standing {
        DISMISSED if is_for_one_transaction => {
            StreamState { standing: Standing::Ended, is_for_one_transaction }
        }
        DISMISSED => StreamState::default(),
        number => {
            let standing = Standing::try_from(i32::from(number)).ok()?;
            StreamState {
                standing,
                is_for_one_transaction: is_for_one_transaction && !standing.shows_autocommit(),
            }
        }
    };
    let Version2 { database, stream, sequence, position, held_by, temporary, writable, session, .. } = old;
    let (dialect, has_untagged_session) = (None, true);
    Some(Baton {
        database,
        stream,
        sequence,
        position,
        held_by,
        state,
        dialect,
        temporary,
        writable,
        session,
        has_untagged_session,
    })
}

#[test]
fn a_field_of_a_later_release_is_skipped() {
    let signer = Signer::new(&["secret"], "test");
    let known = Fields { sequence: 5, ..Fields::default() }.encode_to_vec();
    let field_99 = [0x98, 0x06, 1];
    let text = signer.seal(&Version3([&known[..], &field_99].concat().into()));
    assert_eq!(open(&signer, &text).unwrap().sequence, 5);
}
