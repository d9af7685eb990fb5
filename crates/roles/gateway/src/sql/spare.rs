//! The spare baton in the URL of a client that forgets its baton.
//!
//! Such a client's next stream would lack its PRAGMAs, and would reach permanent tables in place of its
//! temporary ones. So while a stream has any, its `base_url` holds a baton with just those, for a request without one.

use bytes::Bytes;
use tidewell_core::Position;
use tidewell_hrana::{Dialect, StreamState, to_json};
use tidewell_sql_text::SessionState;
use tidewell_wire::baton::Baton;

use super::address::Address;
use super::stranded::starts_a_stream;
use crate::gateway::Gateway;

pub const PREFIX: &str = "settings-";
/// Starts a spare that holds only a wish for foreign keys. A client keeps its URL for good, so this kind lapses with its secret.
const LAPSING: &str = "counts.";
const NULL: &[u8] = b"null";

/// `None` if a new stream would do as well.
pub fn of(gateway: &Gateway, baton: &Baton) -> Option<String> {
    if !baton.dialect.is_some_and(Dialect::forgets_its_baton) {
        return None;
    }
    let settings = SessionState::decode(&baton.session)?.into_lasting()?;
    let kind = if settings.has_settings() { "" } else { LAPSING };
    let sealed = gateway.batons.seal(&Baton {
        stream: 0,
        sequence: Baton::SPARE_SEQUENCE,
        position: Position::default(),
        state: StreamState::default(),
        session: settings.encode().into(),
        ..baton.clone().abandoned()
    });
    Some([kind, &sealed].concat())
}

/// Gives a body that has no baton the one in its URL, with what the URL's mark says of its transaction.
pub fn supply(gateway: &Gateway, address: &Address, body: Bytes) -> Bytes {
    let Some(text) = address.spare.as_deref().filter(|_| starts_a_stream(&body)) else { return body };
    let lapsing = text.strip_prefix(LAPSING);
    let text = lapsing.unwrap_or(text);
    let spare = gateway.batons.read(text);
    if spare.is_none() && lapsing.is_some() {
        return body;
    }
    let marked = spare.zip(address.manner.mark).map(|(spare, mark)| {
        let state = StreamState::orphaned(mark.is_for_one_transaction);
        gateway.batons.seal(&Baton { state, ..spare.abandoned() })
    });
    let Some(at) = body.windows(NULL.len()).position(|window| window == NULL) else { return body };
    let supplied =
        [&body[..at], &to_json(&marked.as_deref().unwrap_or(text)), &body[at + NULL.len()..]].concat();
    Bytes::from_owner(Supplied { supplied, _charged: body })
}

/// The first body holds the request's share of the gateway's budget.
struct Supplied {
    supplied: Vec<u8>,
    _charged: Bytes,
}

impl AsRef<[u8]> for Supplied {
    fn as_ref(&self) -> &[u8] {
        &self.supplied
    }
}
