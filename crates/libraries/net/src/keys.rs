//! What a process proves itself with, and what it checks its peers against.
//!
//! A secret gives each role an Ed25519 key. A node holds its own role's, and the public halves of all. So it can tell
//! any peer's role, and pose as no other. Whoever holds the secret itself may do what every role may.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tidewell_wire::fleet::Role;
use tidewell_wire::signed::{DerivedKey, derive_key};

/// Has no `Debug`, so that it can't be logged.
#[derive(Clone)]
pub struct Keys {
    /// This process's role, with that role's private key under the first of `accepted`.
    pub own: Option<(Role, DerivedKey)>,
    /// One for each secret that admits a node.
    pub accepted: Vec<Accepted>,
    /// Those secrets themselves, for a peer that names no role: a node of 0.3.0, or a tool. Empty in a role's own file.
    pub secrets: Vec<String>,
}

/// The part of a secret that every node holds.
#[derive(Clone)]
pub struct Accepted {
    /// It only encrypts. A proof of a role is good for one TLS session, so no node can sit between two others with it.
    pub tls_key: DerivedKey,
    /// In the order of [`Role::ALL`].
    pub public_keys: Vec<DerivedKey>,
}

fn private_key(secret: &str, role: Role) -> DerivedKey {
    derive_key(secret, &format!("tidewell role {}", role.as_str()))
}

fn pair(private_key: &DerivedKey) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(private_key).expect("any seed makes a valid key")
}

/// Each part comes after its length, so that no other parts give the same bytes.
fn joined(parts: &[&[u8]]) -> Vec<u8> {
    parts.iter().flat_map(|part| [&(part.len() as u64).to_le_bytes()[..], part].concat()).collect()
}

fn mac(secret: &str, parts: &[&[u8]]) -> Hmac<Sha256> {
    let mac = Hmac::<Sha256>::new_from_slice(secret.as_bytes()).expect("HMAC takes a key of any length");
    mac.chain_update(joined(parts))
}

impl Keys {
    /// It proves that it knows the first secret, and takes a proof of any.
    pub fn of_secrets(secrets: &[&str], role: Option<Role>) -> Self {
        let accept = |secret: &&str| {
            let public_key = |role| {
                let pair = pair(&private_key(secret, role));
                pair.public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes")
            };
            let tls_key = mac(secret, &[b"tls key"]).finalize().into_bytes().into();
            Accepted { tls_key, public_keys: Role::ALL.map(public_key).into() }
        };
        Self {
            own: role.map(|role| (role, private_key(secrets[0], role))),
            accepted: secrets.iter().map(accept).collect(),
            secrets: secrets.iter().map(|&secret| secret.into()).collect(),
        }
    }

    pub fn role(&self) -> Option<Role> {
        self.own.map(|(role, _)| role)
    }

    pub(crate) fn prove_role(&self, parts: &[&[u8]]) -> Option<Vec<u8>> {
        Some(pair(&self.own?.1).sign(&joined(parts)).as_ref().into())
    }

    pub(crate) fn is_proof_of_role(&self, role: Role, parts: &[&[u8]], proof: &[u8]) -> bool {
        let (text, mut keys) =
            (joined(parts), self.accepted.iter().filter_map(|it| it.public_keys.get(role as usize)));
        keys.any(|key| UnparsedPublicKey::new(&ED25519, key).verify(&text, proof).is_ok())
    }

    pub(crate) fn prove_secret(&self, parts: &[&[u8]]) -> Option<Vec<u8>> {
        Some(mac(self.secrets.first()?, parts).finalize().into_bytes().to_vec())
    }

    pub(crate) fn is_proof_of_secret(&self, parts: &[&[u8]], proof: &[u8]) -> bool {
        self.secrets.iter().any(|secret| mac(secret, parts).verify_slice(proof).is_ok())
    }
}
