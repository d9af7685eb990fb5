//! Closes a stream that was opened for one transaction, in the answer to its `ROLLBACK`.
//!
//! `@tursodatabase/serverless` can have statements queued behind the `ROLLBACK` of `transactionAsync`. It forgets its URL
//! once it has closed the stream, and if it has no baton it does that before it sends the first of them. So they fail in
//! the client, whatever the network does. A connection that only began in the same way starts another stream.
//!
//! One that has anything to lose stays open, and a compute judges what comes next.

use bytes::Bytes;
use tidewell_engine::SessionState;
use tidewell_hrana::Standing;
use tidewell_wire::baton::Baton;

use super::forward::Answer;
use super::stranded::leading_baton;
use crate::gateway::Gateway;

/// For a pipeline's answer from a primary.
pub fn close_if_done(gateway: &Gateway, answer: &mut Answer) {
    let start = answer.start().unwrap_or_default();
    if leading_baton(gateway, &start).is_some_and(|baton| is_done(&baton))
        && let Some(end) = start.iter().position(|byte| *byte == b',')
    {
        answer.replace_start(Bytes::from([br#"{"baton":null"#, &start[end..]].concat()));
    }
}

fn is_done(baton: &Baton) -> bool {
    baton.standing == Standing::Dismissed
        && baton.is_for_one_transaction()
        && SessionState::rolls_back_to_nothing(&baton.session)
}
