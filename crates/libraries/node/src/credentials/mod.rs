//! The cluster's secrets. They live in files, so that none appears in a process's arguments.
//!
//! The operator keeps one file with all of them. Each role's nodes get [a file](RoleCredentials) that is derived from it.

mod role;
mod rotation;
mod store;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

pub use self::role::{RoleCredentials, TokenSecret};
use self::rotation::Rotation;
pub use self::rotation::RotationStep;
pub use self::store::{StoreAccess, StoreKeys};

const SECRET_CHARS_MIN: usize = 16;

/// Has no `Debug`, so that it can't be logged.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    /// Each role's key is derived from it, and so are those that sign tokens and batons.
    pub secret: String,
    pub admin_token: String,
    #[serde(flatten)]
    pub store: StoreKeys,
    /// Narrower keys to the store, by the name of the role that gets them instead.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    store_keys_by_role: BTreeMap<String, StoreKeys>,
    #[serde(flatten)]
    rotation: Rotation,
}

impl Credentials {
    pub fn generate() -> Self {
        let random = || BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 30]>());
        Self {
            secret: random(),
            admin_token: format!("twa_{}", random()),
            store: StoreKeys {
                store_access_key: "tidewell".to_owned(),
                store_secret_key: random(),
                store_session_token: None,
            },
            store_keys_by_role: BTreeMap::new(),
            rotation: Rotation::default(),
        }
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        read(path, Self::parse)
    }

    fn parse(file: serde_json::Value) -> anyhow::Result<Self> {
        anyhow::ensure!(file.get("role").is_none(), "that is one role's file, and this needs the cluster's");
        let credentials: Self = serde_json::from_value(file)?;
        let secrets = [credentials.signing_secrets(), credentials.admin_tokens()].concat();
        anyhow::ensure!(
            secrets.iter().all(|secret| secret.len() >= SECRET_CHARS_MIN),
            "secret and admin_token need at least {SECRET_CHARS_MIN} characters"
        );
        let is_user = |name: &&String| role::STORE_USERS.iter().any(|role| role.as_str() == *name);
        if let Some(name) = credentials.store_keys_by_role.keys().find(|name| !is_user(name)) {
            anyhow::bail!("store_keys_by_role names {name:?}, which is no role that uses the store");
        }
        Ok(credentials)
    }

    /// Writes a file that only its owner can read.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        crate::write_atomically(path, &serde_json::to_vec_pretty(self)?)
            .with_context(|| format!("can't write {}", path.display()))
    }
}

fn read<T>(path: &Path, parse: impl FnOnce(serde_json::Value) -> anyhow::Result<T>) -> anyhow::Result<T> {
    let read = || parse(serde_json::from_slice(&crate::read_named_file(path)?)?);
    read().with_context(|| format!("can't read the credentials in {}", path.display()))
}
