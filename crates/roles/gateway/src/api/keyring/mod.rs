//! The calls on a team's [keyring](tidewell_wire::keyring).

pub mod groups;
pub mod named_tokens;
pub mod signing_keys;

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use serde::Deserialize;
use tidewell_core::Timestamp;
use tidewell_wire::catalog::{Command, Refusal};
use tidewell_wire::keyring::{Key, KeyChange, Keyring, Kind, Purpose};
use tidewell_wire::team::Team;
use utoipa::IntoParams;

use super::extract::{Caller, Query};
use crate::auth::{Grant, Secret, read_keyring};
use crate::failure::{Failure, Result};
use crate::gateway::Gateway;
use crate::names::check_name;
use crate::pace::WAIT_MAX;

/// So many cost the catalog about as much to read as a row.
const KEYS_A_ROW: usize = 4;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Whose {
    /// For the admin, who must give it.
    team: Option<String>,
}

/// The keyring of the team that a call is about.
pub struct Ring {
    grant: Grant,
    team: Team,
    keys: Keyring,
}

impl FromRequestParts<Arc<Gateway>> for Ring {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self> {
        let Caller(grant) = Caller::from_request_parts(parts, gateway).await?;
        let Query(Whose { team }) = Query::from_request_parts(parts, gateway).await?;
        let team = grant
            .acting_for(team)?
            .ok_or_else(|| Failure::bad_request("the admin must name a team, with ?team= or --team"))?;
        let (team, keys) = gateway.keyring(&team).await?;
        // The epoch was then read before any revocation of the caller's token, which therefore covers what it makes.
        gateway.authority.confirm(&grant).await?;
        Ok(Self { grant, team, keys })
    }
}

fn absent(kind: Kind, name: &str) -> Failure {
    Failure::not_found(format_args!("there is no {} named `{name}`", kind.noun()))
}

impl Ring {
    fn find(&self, kind: Kind, name: &str) -> Result<&Key> {
        self.keys.find(kind, name).ok_or_else(|| absent(kind, name))
    }

    /// A named token could otherwise make itself a successor, and outlive its expiry or its revocation.
    fn require_unscoped(&self) -> Result<()> {
        let refusal = |_| {
            Err(Failure::forbidden("this call needs the team's own token or the admin's, not a named one"))
        };
        self.grant.scope().map_or(Ok(()), refusal)
    }

    fn command(&self, change: KeyChange) -> Command {
        self.grant.guard().over(Command::ChangeKeyring { team: self.team.name.clone(), change })
    }

    /// Describes the keys that `describe` takes, in order of name.
    fn list<T>(mut self, describe: impl Fn(Key) -> Option<T>) -> Vec<T> {
        self.keys.keys.sort_by(|one, other| one.name.cmp(&other.name));
        self.keys.keys.into_iter().filter_map(describe).collect()
    }
}

impl Gateway {
    async fn keyring(&self, team: &str) -> Result<(Team, Keyring)> {
        let (node, name) = (self.node.clone(), team.to_owned());
        let read = async move {
            let found = read_keyring(&node, &name).await?;
            Ok((found.as_ref().map_or(0, |(_, ring)| ring.keys.len() / KEYS_A_ROW), found))
        };
        let (found, _) = self
            .pace
            .read(WAIT_MAX, tidewell_core::TeamId::of(team), Kind::Token.count_max() / KEYS_A_ROW, read)
            .await?;
        found.ok_or_else(|| Failure::not_found(format_args!("there is no team named {team:?}")))
    }

    async fn add_key(&self, ring: &Ring, secret: &Secret, name: String, purpose: Purpose) -> Result<Key> {
        check_name(&name)?;
        let (id, serial, epoch) = (rand::random(), ring.keys.next_serial, ring.team.token_epoch);
        let key = Box::new(Key { id, name, serial, epoch, made: Timestamp::now(), purpose });
        let (secret, accepted) = (secret.fingerprint, self.node.credentials.signing_fingerprints());
        let change = KeyChange::AddUnder { key, secret, accepted };
        let addition = async {
            match self.propose(&ring.command(change)).await?.verdict {
                Err(Refusal::Superseded) => {
                    return Err(Failure::unavailable("a revocation overtook the call"));
                }
                verdict => verdict?,
            }
            let added = self
                .keyring(&ring.team.name)
                .await
                .ok()
                .and_then(|(_, ring)| ring.keys.into_iter().find(|key| key.id == id));
            added.ok_or_else(|| Failure::outcome_unknown("it was made, but can't be read back"))
        };
        self.durably(addition).await
    }

    async fn remove_key(&self, ring: &Ring, kind: Kind, name: &str) -> Result<StatusCode> {
        let key = ring.find(kind, name);
        let removal = async {
            if let Ok(key) = key {
                self.command(&ring.command(KeyChange::Remove { id: key.id })).await?;
            }
            // A client that repeats an unanswered removal takes 404 for its success, so that must promise as much.
            self.spread_revocations(&ring.grant, &ring.team.name, |_| false).await
        };
        self.durably(removal).await?;
        key.map(|_| StatusCode::NO_CONTENT)
    }
}
