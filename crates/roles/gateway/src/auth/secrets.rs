//! The cluster's secrets, and which of them a token rests on.
//!
//! Whatever a token makes rests on the same secret as that token, and so ends in the same step of a rotation.

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tidewell_core::Format;
use tidewell_core::format::FormatError;
use tidewell_hrana::code::{AUTH_JWT_INVALID, AUTH_JWT_MISSING};
use tidewell_node::{RoleCredentials, TokenSecret};
use tidewell_wire::names::join;
use tidewell_wire::signed::{Fingerprint, Signer};

use super::{Grant, invalid};
use crate::failure::{Failure, Result};

/// Lets secret scanners, and people, know a token when they see one.
const PREFIX: &str = "tw_";

#[derive(Clone)]
pub struct Secret {
    signer: Signer,
    pub fingerprint: Fingerprint,
    /// A retired secret has none.
    admin_token: Option<String>,
}

/// A grant that the catalog keeps for later work. It has no signature, and so is no token.
#[derive(Serialize, Deserialize)]
struct StoredGrant {
    grant: Vec<u8>,
    /// The admin's token, or the secret of any other.
    credential: Option<Fingerprint>,
}

impl Format for StoredGrant {
    const NAME: &'static str = "stored grant";
    const MAGIC: [u8; 4] = *b"TWmg";
    const VERSION: u16 = 1;
}

/// A token that holds only where this [recovery](super::recoveries) is known.
#[derive(Serialize, Deserialize)]
struct GrantAfter {
    recovery: u64,
    grant: Grant,
}

impl Format for GrantAfter {
    const NAME: &'static str = "token from after a recovery";
    const MAGIC: [u8; 4] = *b"TWty";
    const VERSION: u16 = 1;
}

impl Secret {
    pub(super) fn issue(&self, grant: &Grant, recovery: Option<u64>) -> String {
        let sealed = match recovery {
            Some(recovery) => self.signer.seal(&GrantAfter { recovery, grant: grant.clone() }),
            None => self.signer.seal(grant),
        };
        format!("{PREFIX}{sealed}")
    }

    /// For [`Secrets::recall`].
    pub fn store(&self, grant: &Grant) -> Vec<u8> {
        StoredGrant { grant: grant.encode().to_vec(), credential: self.credential(grant) }.encode().to_vec()
    }

    fn credential(&self, grant: &Grant) -> Option<Fingerprint> {
        match grant {
            Grant::Admin => self.admin_token.as_deref().map(Fingerprint::of),
            _ => Some(self.fingerprint),
        }
    }

    fn open(&self, token: &str) -> Option<(Grant, Option<u64>)> {
        if self.admin_token.as_ref().is_some_and(|admin| token.as_bytes().ct_eq(admin.as_bytes()).into()) {
            return Some((Grant::Admin, None));
        }
        let sealed = token.strip_prefix(PREFIX)?;
        let after = || self.signer.open(sealed).map(|GrantAfter { recovery, grant }| (grant, Some(recovery)));
        // No such token is ever signed, and a retired secret must not be a way to make one.
        self.signer
            .open(sealed)
            .map(|grant| (grant, None))
            .or_else(after)
            .filter(|(grant, _)| *grant != Grant::Admin)
    }
}

pub struct Secrets(Vec<Secret>);

impl Secrets {
    pub fn new(credentials: &RoleCredentials) -> Self {
        let secret = |secret: &TokenSecret| Secret {
            signer: secret.signer(),
            fingerprint: secret.fingerprint,
            admin_token: secret.admin_token.clone(),
        };
        Self(credentials.token_secrets.iter().map(secret).collect())
    }

    /// For the admin's token, or one that the cluster has signed. Also gives the recovery that it names.
    pub fn open(&self, token: &str) -> Result<(Grant, &Secret, Option<u64>)> {
        let token = token.trim();
        if token.is_empty() {
            let message = "the request has no token: send `Authorization: Bearer TOKEN`";
            return Err(Failure::unauthorized(AUTH_JWT_MISSING, message));
        }
        let ((mut grant, recovery), secret) =
            self.0.iter().find_map(|it| Some((it.open(token)?, it))).ok_or_else(invalid)?;
        if let Grant::Database { name, owner: Some(team), .. } = &mut grant {
            *name = join(name, Some(team));
        }
        Ok((grant, secret, recovery))
    }

    /// Reads a stored grant, unless its credential has ended. One from before version 8 names none.
    pub fn recall(&self, bytes: &[u8]) -> Result<Grant> {
        let StoredGrant { grant, credential } = match StoredGrant::decode(bytes) {
            Err(FormatError::Magic(_)) => return Grant::decode(bytes).map_err(Failure::damaged),
            stored => stored.map_err(Failure::damaged)?,
        };
        let grant = Grant::decode(&grant).map_err(Failure::damaged)?;
        match self.0.iter().any(|secret| secret.credential(&grant) == credential) {
            true => Ok(grant),
            false => Err(Failure::unauthorized(AUTH_JWT_INVALID, "a rotation has ended the token")),
        }
    }
}
