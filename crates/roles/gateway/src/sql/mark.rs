//! The mark in the URL of a client that forgets its baton.
//!
//! After a network error or a time-out, a serverless driver's next statement would start a stream, and commit alone. The
//! driver does keep the `base_url` that it was last given. So whenever its stream's state must outlive the baton, that
//! URL has a mark. The mark follows the baton in each answer, and has no rules of its own.

use bytes::Bytes;
use tidewell_hrana::{Dialect, Mark, to_json};
use tidewell_wire::baton::Baton;
use tidewell_wire::names::without_host_mark;

use super::address::Address;
use super::forward::Answer;
use super::spare;
use super::stranded::leading_baton;
use crate::gateway::Gateway;

const OWN_STREAM: &str = "own-";
const IN_TRANSACTION: &str = "in-transaction";
const NO_BASE_URL: &[u8] = br#""base_url":null"#;

/// Reads a segment of a path.
pub fn parse(segment: &str) -> Option<Mark> {
    let own = segment.strip_prefix(OWN_STREAM);
    let stream = match own.unwrap_or(segment) {
        IN_TRANSACTION => None,
        // Clients may hold these from release 0.2.0.
        old if old == "rolled-back" || old.starts_with("orphaned-") => None,
        other => Some(other.strip_prefix(IN_TRANSACTION)?.strip_prefix('-')?.parse().ok()?),
    };
    Some(Mark { stream, is_for_one_transaction: own.is_some() })
}

fn segment(mark: Mark) -> String {
    let own = if mark.is_for_one_transaction { OWN_STREAM } else { "" };
    let stream = mark.stream.map(|stream| format!("-{stream}")).unwrap_or_default();
    format!("{own}{IN_TRANSACTION}{stream}")
}

fn of(baton: Baton) -> Option<Mark> {
    baton.state.needs_mark().then(|| Mark {
        stream: baton.held_by.map(|_| baton.stream),
        is_for_one_transaction: baton.state.is_for_one_transaction,
    })
}

/// Gives the client a new `base_url`, if its mark or its spare baton is to change.
pub fn direct(gateway: &Gateway, address: &Address, (root, name): (&str, &str), answer: &mut Answer) {
    let start = answer.start().unwrap_or_default();
    // `@tursodatabase/serverless` 1.1 forgets its baton too, but its requests have no form of their own.
    let may_forget = address.caller.is_fetch || gateway.options.public_url.is_some();
    let baton = leading_baton(gateway, &start);
    let spare = baton.as_ref().and_then(|baton| spare::of(gateway, baton));
    let mark = baton
        .filter(|baton| may_forget || baton.dialect.is_some_and(Dialect::forgets_its_baton))
        .and_then(of);
    if mark == address.manner.mark && spare == address.spare {
        return;
    }
    let Some(at) = start.windows(NO_BASE_URL.len()).position(|window| window == NO_BASE_URL) else { return };
    let (mark, spare) = (mark.map(segment), spare.map(|baton| [spare::PREFIX, &baton].concat()));
    let segments = [
        Some("db"),
        Some(without_host_mark(name)),
        address.replica.then_some("replica"),
        mark.as_deref(),
        spare.as_deref(),
    ];
    let url = segments.into_iter().flatten().fold(format!("{root}/"), |url, segment| url + segment + "/");
    let (key, rest) = (&start[..at + NO_BASE_URL.len() - "null".len()], &start[at + NO_BASE_URL.len()..]);
    answer.replace_start(Bytes::from([key, &to_json(&url), rest].concat()));
}

#[test]
fn reads_what_it_writes_and_what_the_last_release_wrote() {
    for (stream, is_for_one_transaction) in
        [(None, false), (None, true), (Some(7), false), (Some(u64::MAX), true)]
    {
        let mark = Mark { stream, is_for_one_transaction };
        assert_eq!(parse(&segment(mark)), Some(mark));
    }
    assert_eq!(parse("own-rolled-back"), parse("own-in-transaction"));
    assert_eq!(parse("orphaned-1700000000000-1700000000100"), parse("in-transaction"));
    assert_eq!([parse("v3"), parse("in-transaction-x")], [None; 2]);
}
