//! The keys to the store that a credentials file holds, be it the cluster's or a role's.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewell_store_client::{KeyProvider, Keys};
use tokio::time::Instant;

const STORE_KEYS_LAST: Duration = Duration::from_secs(1);

/// Has no `Debug`, so that it can't be logged.
#[derive(Clone, Serialize, Deserialize)]
pub struct StoreKeys {
    pub store_access_key: String,
    pub store_secret_key: String,
    /// For temporary keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store_session_token: Option<String>,
}

impl StoreKeys {
    fn load(path: &Path) -> anyhow::Result<Self> {
        super::read(path, |file| Ok(serde_json::from_value(file)?))
    }

    fn for_signing(&self) -> Arc<Keys> {
        let token = self.store_session_token.clone().filter(|token| !token.is_empty());
        Keys::new(self.store_access_key.clone(), self.store_secret_key.clone(), token)
    }
}

/// Where a process's clients of the store get their keys.
pub struct StoreAccess {
    /// As they were at the start.
    pub keys: StoreKeys,
    file: Option<PathBuf>,
    /// All of those clients share one provider's renewals.
    pub(crate) provided_keys: OnceLock<KeyProvider>,
}

impl From<StoreKeys> for StoreAccess {
    fn from(keys: StoreKeys) -> Self {
        Self { keys, file: None, provided_keys: OnceLock::new() }
    }
}

impl StoreAccess {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        Ok(Self { file: Some(path.into()), ..StoreKeys::load(path)?.into() })
    }

    /// The keys as their file has them from now on. While it can't be read, the last ones serve.
    pub(crate) fn keys_in_file(&self) -> KeyProvider {
        let (path, last) = (self.file.clone(), Mutex::new((self.keys.for_signing(), Instant::now())));
        Arc::new(move || {
            let (known, read_at) = &mut *last.lock();
            if let Some(path) = path.as_ref().filter(|_| read_at.elapsed() >= STORE_KEYS_LAST) {
                *read_at = Instant::now();
                match StoreKeys::load(path) {
                    Ok(keys) => *known = keys.for_signing(),
                    Err(error) => {
                        tracing::warn!(error = format!("{error:#}"), "keeping the store's last keys")
                    }
                }
            }
            futures::future::ok(known.clone()).boxed()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Credentials;

    #[tokio::test(start_paused = true)]
    async fn the_stores_keys_follow_their_file_and_outlast_a_bad_one() {
        let folder = tempfile::tempdir().unwrap();
        let (path, mut credentials) = (folder.path().join("credentials.json"), Credentials::generate());
        credentials.save(&path).unwrap();
        let keys = StoreAccess::load(&path).unwrap().keys_in_file();
        let later = async || {
            tokio::time::sleep(STORE_KEYS_LAST).await;
            let keys = keys().await.unwrap();
            (keys.key_id.clone(), keys.token.clone())
        };
        std::fs::write(&path, "{").unwrap();
        assert_eq!(later().await, ("tidewell".into(), None));
        (credentials.store.store_access_key, credentials.store.store_session_token) =
            ("new".into(), Some("t".into()));
        credentials.save(&path).unwrap();
        assert_eq!(later().await, ("new".into(), Some("t".into())));
    }
}
