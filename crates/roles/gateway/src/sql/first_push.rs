//! Keeps a local copy from pushing into a later database of the same name.
//!
//! A push doesn't name its database. But it begins by reading the copy's mark, and one that finds none sends every change
//! that the copy has made. So the admin's token and a team's, which open any database of a name, may not push. For one
//! that a team has signed for one name, that answer is given only if no earlier database of the name has the mark.

use tidewell_hrana::push::{self, OPENING_BYTES, READ_MARK, reader_of_mark};
use tidewell_hrana::{PipelineRequest, PipelineResponse, StreamResponse, from_json};
use tidewell_wire::keyring::Reach;

use crate::auth::Grant;
use crate::failure::{Failure, Result};
use crate::routing::{Destination, Meant};

/// `body` is a pipeline's JSON. The gateway's own writes of marks have a push's form, and name their database by its id.
pub fn refuse_wide_token(Destination { grant, meant, .. }: Destination<'_>, body: &[u8]) -> Result<()> {
    let is_of_one = matches!(grant, Grant::Database { .. })
        || matches!(grant.reach(), Reach::Database(_))
        || matches!(meant, Meant::Exactly(_));
    if !is_of_one && push::seems_a_whole_push(body) {
        return Err(Failure::forbidden(
            "the admin's token and a team's can't push, since the copy's writes could reach a later database of the same \
             name. Give the copy a token for its own database, from `tidewell db token NAME`, and push again",
        ));
    }
    Ok(())
}

/// The client, if a pipeline's body is its reading of its mark.
pub fn reader(body: &[u8]) -> Option<String> {
    (body.len() <= OPENING_BYTES && str::from_utf8(body).ok()?.contains(READ_MARK)).then_some(())?;
    reader_of_mark(&from_json::<PipelineRequest>(body).ok()?.requests).map(str::to_owned)
}

/// Whether the answer to that tells the client that it has never pushed.
pub fn finds_no_mark(answer: &[u8]) -> bool {
    let first = from_json::<PipelineResponse>(answer).ok().and_then(|it| it.results.into_iter().next());
    match first.map(|it| it.into_result()) {
        Some(Ok(StreamResponse::Batch { result })) => push::finds_no_mark(&result),
        Some(Err(error)) => error.message.contains("no such table"),
        _ => false,
    }
}
