//! The cluster's secrets. They live in one file, so that none appears in a process's arguments.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_store_client::{KeyProvider, Keys};
use tokio::time::Instant;

use crate::rotation::Rotation;

const SECRET_CHARS_MIN: usize = 16;
const STORE_KEYS_LAST: Duration = Duration::from_secs(1);

/// Has no `Debug`, so that it can't be logged.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    /// Nodes prove to each other that they know it, and tokens and batons are signed with it.
    pub secret: String,
    pub admin_token: String,
    pub store_access_key: String,
    pub store_secret_key: String,
    /// For temporary keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store_session_token: Option<String>,
    #[serde(flatten)]
    pub(crate) rotation: Rotation,
    #[serde(skip)]
    loaded_from: Option<PathBuf>,
    /// All of a process's clients of the store share one provider's renewals.
    #[serde(skip)]
    pub(crate) provided_keys: Arc<OnceLock<KeyProvider>>,
}

impl Credentials {
    pub fn generate() -> Self {
        let random = || BASE64_URL_SAFE_NO_PAD.encode(rand::random::<[u8; 30]>());
        Self {
            secret: random(),
            admin_token: format!("twa_{}", random()),
            store_access_key: "tidewell".to_owned(),
            store_secret_key: random(),
            store_session_token: None,
            rotation: Rotation::default(),
            loaded_from: None,
            provided_keys: Arc::default(),
        }
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || -> anyhow::Result<Self> {
            let credentials: Self = serde_json::from_slice(&std::fs::read(path)?)?;
            let secrets = [credentials.signing_secrets(), credentials.admin_tokens()].concat();
            anyhow::ensure!(
                secrets.iter().all(|secret| secret.len() >= SECRET_CHARS_MIN),
                "secret and admin_token need at least {SECRET_CHARS_MIN} characters"
            );
            Ok(Self { loaded_from: Some(path.into()), ..credentials })
        };
        read().with_context(|| format!("can't read the credentials in {}", path.display()))
    }

    /// The store's keys as their file has them from now on. While it can't be read, the last ones serve.
    pub fn store_keys(&self) -> KeyProvider {
        let keys = |of: &Self| {
            let token = of.store_session_token.clone().filter(|token| !token.is_empty());
            Keys::new(of.store_access_key.clone(), of.store_secret_key.clone(), token)
        };
        let (path, last) = (self.loaded_from.clone(), Mutex::new((keys(self), Instant::now())));
        Arc::new(move || {
            let (known, read_at) = &mut *last.lock();
            if let Some(path) = path.as_ref().filter(|_| read_at.elapsed() >= STORE_KEYS_LAST) {
                *read_at = Instant::now();
                match Self::load(path) {
                    Ok(credentials) => *known = keys(&credentials),
                    Err(error) => {
                        tracing::warn!(error = format!("{error:#}"), "keeping the store's last keys")
                    }
                }
            }
            futures::future::ok(known.clone()).boxed()
        })
    }

    /// Writes a file that only its owner can read.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        crate::write_atomically(path, &serde_json::to_vec_pretty(self)?)
            .with_context(|| format!("can't write {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_stores_keys_follow_their_file_and_outlast_a_bad_one() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut credentials) = (folder.path().join("credentials.json"), Credentials::generate());
        credentials.save(&path).unwrap();
        let keys = Credentials::load(&path).unwrap().store_keys();
        let later = async || {
            tokio::time::sleep(STORE_KEYS_LAST).await;
            let keys = keys().await.unwrap();
            (keys.key_id.clone(), keys.token.clone())
        };
        std::fs::write(&path, "{").unwrap();
        assert_eq!(later().await, ("tidewell".into(), None));
        (credentials.store_access_key, credentials.store_session_token) = ("new".into(), Some("t".into()));
        credentials.save(&path).unwrap();
        assert_eq!(later().await, ("new".into(), Some("t".into())));
    }
}
