//! Which of the cluster's secrets each named token and signing key rests on.
//!
//! A key has ended once a gateway's credentials lack its secret. That is judged at each read, and the key stays until it
//! is in another's way. So a node that is started with the wrong file destroys nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewell_core::Format;
use tidewell_wire::keyring::{Key, Keyring, Kind};
use tidewell_wire::signed::Fingerprint;

use crate::table::{has_any, load};
use crate::verdict::{Verdict, require};
use crate::{Table, TableMut, keys};

/// By the keys' ids.
#[derive(Default, Serialize, Deserialize)]
struct SecretsOfKeys(BTreeMap<u64, Fingerprint>);

impl Format for SecretsOfKeys {
    const NAME: &'static str = "list of the secrets of a team's keys";
    const MAGIC: [u8; 4] = *b"TWkf";
    const VERSION: u16 = 1;
}

/// Those that the cluster accepted when it came to version 8. An earlier key may rest on any of them.
#[derive(Serialize, Deserialize)]
struct FirstSecrets(Vec<Fingerprint>);

impl Format for FirstSecrets {
    const NAME: &'static str = "list of the secrets of older keys";
    const MAGIC: [u8; 4] = *b"TWko";
    const VERSION: u16 = 1;
}

/// Whether there may be a key whose secret is recorded nowhere.
pub fn lacks_first_secrets(table: &impl Table) -> bool {
    table.get(keys::FIRST_SECRETS).is_none() && has_any(table, keys::KEYRINGS)
}

pub(crate) fn note_first(table: &mut impl TableMut, secrets: Vec<Fingerprint>) -> Verdict {
    require(lacks_first_secrets(table))?;
    table.put(keys::FIRST_SECRETS, &FirstSecrets(secrets).encode());
    Ok(())
}

pub(crate) fn has_ended<'a, T: Table>(
    table: &T,
    team: &str,
    accepted: &'a [Fingerprint],
) -> impl Fn(&Key) -> bool + use<'a, T> {
    let SecretsOfKeys(secrets) = load(table, &keys::secrets_of_keys(team)).unwrap_or_default();
    let first = load(table, keys::FIRST_SECRETS).map(|FirstSecrets(first)| first);
    let is_gone = |secret: &Fingerprint| !accepted.contains(secret);
    move |key| match (key.kind(), secrets.get(&key.id), &first) {
        (Kind::Group, ..) | (_, None, None) => false,
        (_, Some(secret), _) => is_gone(secret),
        // A token's own signature ends it in time. Nothing else would end a signing key.
        (Kind::Token, None, Some(first)) => first.iter().all(is_gone),
        (Kind::Signer, None, Some(first)) => first.iter().any(is_gone),
    }
}

/// Drops the ended keys that would keep `new` from its name, or from a place.
pub(crate) fn make_way(
    table: &impl Table,
    team: &str,
    ring: &mut Keyring,
    new: &Key,
    accepted: &[Fingerprint],
) {
    let (kind, has_ended) = (new.kind(), has_ended(table, team, accepted));
    let is_full = ring.is_full(kind);
    ring.keys.retain(|key| !(key.kind() == kind && (is_full || key.name == new.name) && has_ended(key)));
}

/// Records the secret of a key that is joining `ring`, and forgets those of the keys that have left it.
pub(crate) fn note(table: &mut impl TableMut, team: &str, ring: &Keyring, new: &Key, secret: Fingerprint) {
    let SecretsOfKeys(known) = load(table, &keys::secrets_of_keys(team)).unwrap_or_default();
    let kept = ring.keys.iter().filter_map(|key| Some((key.id, *known.get(&key.id)?)));
    table
        .put(&keys::secrets_of_keys(team), &SecretsOfKeys(kept.chain([(new.id, secret)]).collect()).encode());
}
