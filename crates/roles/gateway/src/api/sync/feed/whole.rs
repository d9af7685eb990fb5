//! Keeps a transaction in one answer of a shape, since Electric's client shows whatever an answer has brought.
//!
//! A read ends after so many of the table's rows, however few of them the shape has. So the messages of several reads are
//! gathered here. If they are too many, or take too long, the client loads the shape afresh, which it shows only once whole.

use std::sync::Arc;

use bytes::Bytes;
use tidewell_shares::Permit;
use tokio::time::Instant;

use super::cursor::Cursor;
use super::room::USUAL_BYTES_MAX;
use super::{Call, SEARCH_TIME_MAX, start_afresh};
use crate::api::sync::{Puller, Tip};
use crate::failure::Result;

/// For the transactions of one read, and the rest of the last.
const BYTES_MAX: usize = 2 * USUAL_BYTES_MAX;

/// It has room of its own, so that it holds none that a read may wait for.
struct Gathered {
    json: Vec<u8>,
    /// Where the last transaction's deletions end.
    deletions_end: usize,
    room: Permit,
}

impl Gathered {
    fn add(&mut self, (json, deletions_end): (Bytes, usize)) -> Result<()> {
        let bytes = self.json.len() + json.len();
        if bytes > BYTES_MAX || !self.room.try_grow_to(bytes) {
            return Err(start_afresh("a transaction is too large for one answer"));
        }
        let (deletions, rest) = json.split_at(deletions_end);
        self.json.reserve_exact(json.len());
        self.json.splice(self.deletions_end..self.deletions_end, deletions.iter().copied());
        self.json.extend_from_slice(rest);
        self.deletions_end += deletions_end;
        Ok(())
    }
}

impl AsRef<[u8]> for Gathered {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

impl Puller<'_> {
    /// Moves the cursor to the end of its transaction. `begun` has the messages so far, and the end of their deletions.
    pub(super) async fn finish_transaction(
        self,
        tip: &Arc<Tip>,
        cursor: &mut Cursor,
        call: &Call,
        begun: (Bytes, usize),
    ) -> Result<Bytes> {
        let room = self.gateway.copies.feeds.gathered_bytes.of(tip.row.tenant()).count(0);
        let mut gathered = Gathered { json: Vec::new(), deletions_end: 0, room };
        gathered.add(begun)?;
        let deadline = Instant::now() + SEARCH_TIME_MAX;
        while cursor.place.unfinished_commit().is_some() {
            // The client would give up, and ask for the same again.
            if Instant::now() > deadline {
                return Err(start_afresh("a transaction takes too long to read for one answer"));
            }
            let step = self.next_changes(tip, Some(cursor), call).await?;
            gathered.add((step.elements, step.deletions_end))?;
            cursor.place = step.place;
        }
        Ok(Bytes::from_owner(gathered))
    }
}
