//! Batons: the tickets that tie a client's requests into one stream.
//!
//! A baton carries the stream's whole state, unless that includes a transaction or temporary objects. So an idle
//! client costs nothing, and its stream outlives any suspend or fail-over. Computes issue batons. A gateway opens
//! one only to find a replica's stream, or to answer for a compute that didn't.

mod encoding;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Position};
use tidewell_hrana::{Dialect, Error, StreamState, code};

use crate::row::Process;
use crate::signed::{DerivedKey, Signer};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Baton {
    pub database: DatabaseId,
    /// Drawn anew whenever the stream carries on from its baton alone.
    pub stream: u64,
    /// Rises with each answer, so that a held stream can refuse a repeated request.
    pub sequence: u64,
    /// What the stream last saw. A replica never shows it an earlier position.
    pub position: Position,
    /// The connection that the next request needs. Without one, any compute can carry on from `session`.
    pub held_by: Option<Process>,
    pub state: StreamState,
    /// A baton of version 2 names none.
    pub dialect: Option<Dialect>,
    /// It has temporary objects, which are lost with its connection.
    pub temporary: bool,
    /// It was issued to a token that may write, so a read-only token can't reach its connection.
    pub writable: bool,
    /// PRAGMAs, stored SQL and the last rowid, as the engine encodes them.
    pub session: Bytes,
    /// `session` comes from a baton of version 2, and no compute has written it since.
    pub has_untagged_session: bool,
}

impl Baton {
    /// The `sequence` of a baton that a gateway supplies for a client that has lost its own. Computes begin at 1.
    pub const SPARE_SEQUENCE: u64 = 0;

    /// Whether the client believes that it is in a transaction. If so, failures must reach it as errors of single
    /// statements under status 200, with a baton, and an unanswered request must not be sent again.
    pub fn in_transaction(&self) -> bool {
        self.state.standing.in_transaction()
    }

    /// The baton to hand back when a request failed as a whole, and so left its stream in `state`. It leads to the
    /// old connection only if that has no transaction, and the request is known not to have run there.
    #[must_use]
    pub fn after(self, error: &Error, state: StreamState) -> Self {
        let is_intact = !self.in_transaction() && error.code != code::OUTCOME_UNKNOWN;
        Self { state, ..if is_intact { self } else { self.abandoned() } }
    }

    /// The same stream, without its connection.
    #[must_use]
    pub fn abandoned(self) -> Self {
        Self { held_by: None, ..self }
    }
}

/// How a client asks what became of the `COMMIT` that it sent under the same baton.
pub const REPEATED_COMMIT: &str = "COMMIT /* repeated */";

/// With `OUTCOME_UNKNOWN`, the status by which a compute says that a transaction's baton has been used before.
pub const REPLAYED: u16 = 409;

/// From a compute to a gateway that has carried a transaction, over the gateway's own connection: whether it will take
/// clients' connections for [`SERVING_NOTICE`] more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsServing;

/// Too short for any client to give up on a gateway that has fallen silent, and long enough that computes seldom ask.
pub const SERVING_NOTICE: Duration = Duration::from_millis(100);

crate::calls! {
    0x0480: IsServing => bool, from [Compute];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the baton was not issued for this database")]
pub struct InvalidBaton;

/// Signs and checks batons. Every gateway and compute of a cluster derives the same one.
#[derive(Clone)]
pub struct BatonKey(Signer);

impl BatonKey {
    pub const PURPOSE: &str = "tidewell baton";

    pub fn new(secrets: &[&str]) -> Self {
        Self(Signer::new(secrets, Self::PURPOSE))
    }

    pub fn with_keys(keys: impl IntoIterator<Item = DerivedKey>) -> Self {
        Self(Signer::with_keys(keys))
    }

    pub fn seal(&self, baton: &Baton) -> String {
        encoding::seal(&self.0, baton)
    }

    /// Refuses a baton that is forged, damaged or another database's.
    pub fn open(&self, text: &str, database: DatabaseId) -> Result<Baton, InvalidBaton> {
        self.read(text).filter(|baton| baton.database == database).ok_or(InvalidBaton)
    }

    /// Reads any database's baton. A gateway must answer for a stream even when it can't find the database.
    pub fn read(&self, text: &str) -> Option<Baton> {
        encoding::open(&self.0, text)
    }
}

#[cfg(test)]
mod tests {
    use base64::Engine;
    use base64::engine::general_purpose::URL_SAFE_NO_PAD;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use tidewell_core::Incarnation;
    use tidewell_hrana::Standing;

    use super::*;

    const DATABASE: DatabaseId = DatabaseId(7);

    fn held(session: Vec<u8>) -> Baton {
        Baton {
            database: DATABASE,
            stream: 1,
            sequence: 2,
            position: Position(4),
            held_by: Some(Process { node: "compute-1".into(), incarnation: Incarnation(3) }),
            state: StreamState { standing: Standing::Open, is_for_one_transaction: true },
            dialect: Some(Dialect::Serverless),
            temporary: false,
            writable: true,
            session: session.into(),
            has_untagged_session: false,
        }
    }

    #[test]
    fn an_abandoned_baton_stays_in_its_transaction_and_leads_to_no_connection() {
        let baton = held(vec![1]).abandoned();
        assert_eq!((baton.in_transaction(), baton.held_by), (true, None));
    }

    /// Release 0.2.0 issued these after `BEGIN ` and after its `ROLLBACK`. They are signed anew for this test's key.
    #[test]
    fn reads_version_2_and_seals_it_again_whole() {
        let key = BatonKey::new(&["secret"]);
        let [open, rolled_back] = [
            "VFdidAIAOwAAAK1NZLv4sY2XlMFR9aLxKiux2emBgNicuOMBAQABCWNvbXB1dGUtMbco5_Ll-zZrAQABCAAAAAAAAQAAvkS2ofuH05fTZ6q5Hczz_S25COU",
            "VFdidAIAPQAAAK1NZLv4sY2XlMFR9aLxKiux2emBgNicuOMBAwAACQABHAEScmVjdXJzaXZlX3RyaWdnZXJzAgAOAgIAAADoJp07ZvUT6OelFqJ7nnNJeBP4sw",
        ]
        .map(|text| key.read(text).unwrap());
        assert_eq!(open.state, StreamState { standing: Standing::Open, is_for_one_transaction: true });
        assert_eq!(open.held_by.as_ref().unwrap().node, "compute-1".into());
        assert_eq!((&open.session[..], open.has_untagged_session), (&[0, 0, 0, 0, 0, 1, 0, 0][..], true));
        assert!(rolled_back.state.awaits_begin());
        assert_eq!((rolled_back.sequence, rolled_back.writable, rolled_back.dialect), (3, true, None));
        for baton in [open, rolled_back] {
            assert_eq!(key.read(&key.seal(&baton)), Some(baton));
        }
    }

    #[test]
    fn version_3_keeps_its_bytes() {
        let text = "VFdidAMALwAAAC4RBwAAAAAAAAAZAQAAAAAAAAAgAigEMgljb21wdXRlLTE4A0ABSAFQA2ABagEB58FBONsoPvIym-UKUY_yeybbaeA";
        assert_eq!(BatonKey::new(&["secret"]).seal(&held(vec![1])), text);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn opens_only_unchanged_with_its_key_and_database(session: Vec<u8>, at: prop::sample::Index, by in 1..=255_u8) {
            let (key, baton) = (BatonKey::new(&["secret"]), held(session));
            let text = key.seal(&baton);
            prop_assert_eq!(key.open(&text, DATABASE), Ok(baton));
            prop_assert_eq!(key.open(&text, DatabaseId(8)), Err(InvalidBaton));
            prop_assert_eq!(BatonKey::new(&["other"]).open(&text, DATABASE), Err(InvalidBaton));
            prop_assert_eq!(key.open(&text[..at.index(text.len())], DATABASE), Err(InvalidBaton));
            let mut bytes = URL_SAFE_NO_PAD.decode(&text).unwrap();
            *at.get_mut(&mut bytes) ^= by;
            prop_assert_eq!(key.open(&URL_SAFE_NO_PAD.encode(bytes), DATABASE), Err(InvalidBaton));
        }

        #[test]
        fn refuses_any_other_text(text: String) {
            prop_assert_eq!(BatonKey::new(&["secret"]).open(&text, DATABASE), Err(InvalidBaton));
        }
    }
}
