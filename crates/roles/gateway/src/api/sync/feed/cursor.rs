//! What a consumer holds to say where it stands: an envelope in base64url, a dot, and a signature.
//!
//! A cursor opens nothing, since the token is checked against whatever is read. So one that no present secret has signed
//! still works. The signature only vouches for [`Cursor::follower`].

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tidewell_core::{DatabaseId, Format, fingerprint};
use tidewell_feed::Place;
use tidewell_wire::row::{History, Row};

use super::{expired_cursor, feed_of, foreign_cursor, start_afresh};
use crate::api::sync::{Puller, Tip};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;

#[derive(Serialize, Deserialize)]
pub struct Cursor {
    database: DatabaseId,
    history: History,
    /// The database's setting.
    feed: u32,
    /// A digest of the names that were asked for.
    tables: u32,
    /// A digest of the last token that took the snapshot or caught up, unless that may read all history. Every later commit
    /// came after that token, whatever the clocks say, and however roughly the token is dated.
    follower: Option<[u8; 16]>,
    pub place: Place,
}

impl Format for Cursor {
    const NAME: &'static str = "cursor of changed rows";
    const MAGIC: [u8; 4] = *b"TWfc";
    const VERSION: u16 = 1;
}

fn digest_of_tables(tables: Option<&[String]>) -> u32 {
    tables.map_or(0, |names| fingerprint(names.join(",").as_bytes()))
}

/// It changes with a rename that may have taken the database out of the token's reach.
fn digest_of_token(puller: Puller<'_>, row: &Row) -> Option<[u8; 16]> {
    puller.grant.history_from()?;
    let since = puller.reached_since(row).unwrap_or_default().0.to_be_bytes();
    Sha256::new_with_prefix(since).chain_update(puller.grant.encode()).finalize().first_chunk().copied()
}

impl Cursor {
    /// For a place that was reached from `earlier`, or else from a snapshot.
    pub fn new(
        puller: Puller<'_>,
        row: &Row,
        tables: Option<&[String]>,
        earlier: Option<Self>,
        place: Place,
    ) -> Result<Self> {
        let follower = earlier.map_or_else(|| digest_of_token(puller, row), |earlier| earlier.follower);
        let (feed, tables) = (feed_of(row)?, digest_of_tables(tables));
        Ok(Self { database: row.id, history: row.history(), feed, tables, follower, place })
    }

    pub async fn open(text: &str, puller: Puller<'_>, tip: &Tip, tables: Option<&[String]>) -> Result<Self> {
        let envelope = text.split('.').next().and_then(|it| URL_SAFE_NO_PAD.decode(it).ok());
        let mut cursor =
            envelope.and_then(|it| Self::decode(&it).ok()).ok_or(tidewell_feed::Error::NoSuchPlace)?;
        cursor.follower.take_if(|_| !puller.gateway.authority.revisions.has_signed(text));
        cursor.require_within(puller, tip).await?;
        if cursor.tables != digest_of_tables(tables) {
            return Err(Failure::bad_request("tables must be the same as in the call that gave the cursor"));
        }
        Ok(cursor.carried_to(&tip.row))
    }

    pub fn text(&self, gateway: &Gateway) -> String {
        gateway.authority.revisions.sign(URL_SAFE_NO_PAD.encode(self.encode()))
    }

    pub fn is_own(&self, puller: Puller<'_>, row: &Row) -> bool {
        self.follower.is_some() && self.follower == digest_of_token(puller, row)
    }

    /// Makes it this token's own if it stands at the tip, which was found after the token had been shown.
    pub fn owned_if_at(self, puller: Puller<'_>, Tip { row, newest, .. }: &Tip) -> Self {
        let follower = self.place.is_at(*newest).then(|| digest_of_token(puller, row)).flatten();
        Self { follower: follower.or(self.follower), ..self }
    }

    /// For a row within whose history it has been found.
    pub fn carried_to(self, row: &Row) -> Self {
        Self { history: row.history(), ..self }
    }

    /// Fails unless the changes after it can be read up to this tip.
    pub async fn require_within(&self, puller: Puller<'_>, Tip { row, newest, .. }: &Tip) -> Result<()> {
        let (feed, Place { position, committed_at, .. }) = (feed_of(row)?, &self.place);
        if self.database != row.id || position > newest {
            return Err(foreign_cursor());
        } else if self.feed != feed {
            return Err(start_afresh("the database's feed has been off since the cursor was given"));
        } else if self.place.oldest_needed() < row.floor() {
            return Err(expired_cursor());
        } else if self.history == row.history() {
            return Ok(());
        }
        // Most rewinds and rebuilds lose nothing. A position that has been given out again has a later time.
        let rewind = row.extras.rewind.filter(|it| it.term.0 > self.history.number());
        let describe = |row: Row| async move { puller.gateway.source(&row).await?.describe(*position).await };
        let is_kept = rewind.is_none_or(|it| *position <= it.end)
            && puller.gateway.patiently(row, describe).await?.timestamp == *committed_at;
        is_kept.then_some(()).ok_or_else(foreign_cursor)
    }
}
