//! Values that clients hold and hand back, such as batons and tokens. They can be read, but not forged.
//!
//! ```text
//! base64url( | envelope | first 16 bytes of the envelope's HMAC-SHA256 | )
//! ```

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tidewell_core::Format;

const TAG_BYTES: usize = 16;

/// Tells one secret from another, and may be stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Fingerprint([u8; TAG_BYTES]);

impl Fingerprint {
    pub const NOBODYS: Self = Self([0; TAG_BYTES]);

    pub fn of(secret: &str) -> Self {
        Self(Signer::new(&[secret], "tidewell fingerprint").tag(&[]))
    }
}

/// What a secret gives for one purpose. It tells nothing of the secret, or of another purpose's key.
pub type DerivedKey = [u8; 32];

pub fn derive_key(secret: &str, purpose: &str) -> DerivedKey {
    keyed(secret.as_bytes()).chain_update(purpose).finalize().into_bytes().into()
}

fn keyed(key: &[u8]) -> Hmac<Sha256> {
    Hmac::new_from_slice(key).expect("HMAC takes a key of any length")
}

#[derive(Clone)]
pub struct Signer(Vec<Hmac<Sha256>>);

impl Signer {
    /// Each purpose gets a key of its own, so that a value signed for one is worthless for another.
    /// The first secret signs, and any of them opens.
    pub fn new(secrets: &[&str], purpose: &str) -> Self {
        Self::with_keys(secrets.iter().map(|secret| derive_key(secret, purpose)))
    }

    /// For a node that holds only this purpose's keys.
    pub fn with_keys(keys: impl IntoIterator<Item = DerivedKey>) -> Self {
        Self(keys.into_iter().map(|key| keyed(&key)).collect())
    }

    pub fn seal<T: Format>(&self, value: &T) -> String {
        let mut bytes = value.encode();
        bytes.extend(self.tag(&bytes));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    /// Decodes nothing that fails its signature.
    pub fn open<T: Format>(&self, text: &str) -> Option<T> {
        let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
        let (envelope, tag) = bytes.split_last_chunk::<TAG_BYTES>()?;
        self.fits(envelope, tag).then(|| T::decode(envelope).ok())?
    }

    /// Adds a dot and a signature to text, which stays readable without the secret.
    pub fn sign(&self, text: String) -> String {
        let tag = URL_SAFE_NO_PAD.encode(self.tag(text.as_bytes()));
        text + "." + &tag
    }

    pub fn has_signed(&self, signed: &str) -> bool {
        let (text, tag) = signed.rsplit_once('.').unwrap_or_default();
        let tag = URL_SAFE_NO_PAD.decode(tag).unwrap_or_default();
        tag.try_into().is_ok_and(|tag| self.fits(text.as_bytes(), &tag))
    }

    fn tag(&self, bytes: &[u8]) -> [u8; TAG_BYTES] {
        *self.0[0].clone().chain_update(bytes).finalize().into_bytes().first_chunk().expect("it is longer")
    }

    fn fits(&self, bytes: &[u8], tag: &[u8; TAG_BYTES]) -> bool {
        self.0.iter().any(|key| key.clone().chain_update(bytes).verify_truncated_left(tag).is_ok())
    }
}
