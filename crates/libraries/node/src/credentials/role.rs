//! What the nodes of one role hold. None of it leads back to the cluster's secret, or to another role's keys.
//!
//! | | gateway | compute | log | page | catalog |
//! | --- | --- | --- | --- | --- | --- |
//! | its role's key, and all roles' public keys | yes | yes | yes | yes | yes |
//! | the store's keys | yes | yes | | yes | yes |
//! | the batons' keys | yes | yes | | | |
//! | the secrets' fingerprints | yes | | | | yes |
//! | the tokens' keys, and the admin's token | yes | | | | |

use std::path::Path;

use anyhow::{Context, ensure};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use tidewell_net::{Accepted, Keys};
use tidewell_wire::baton::BatonKey;
use tidewell_wire::fleet::Role;
use tidewell_wire::signed::{DerivedKey, Fingerprint, Signer, derive_key};

use super::{Credentials, StoreAccess, StoreKeys};

pub const STORE_USERS: [Role; 5] = [Role::Gateway, Role::Compute, Role::Page, Role::Catalog, Role::Store];

/// A key as a file shows it.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
struct KeyText(DerivedKey);

impl From<KeyText> for String {
    fn from(key: KeyText) -> Self {
        BASE64_URL_SAFE_NO_PAD.encode(key.0)
    }
}

impl TryFrom<String> for KeyText {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok();
        bytes.and_then(|bytes| bytes.try_into().ok()).map(Self).ok_or("a key is not 32 bytes in base64")
    }
}

#[derive(Serialize, Deserialize)]
struct AcceptedText {
    tls_key: KeyText,
    public_keys: Vec<KeyText>,
}

/// What a gateway holds of one secret whose tokens are good.
#[derive(Serialize, Deserialize)]
pub struct TokenSecret {
    token_key: KeyText,
    revision_key: KeyText,
    pub fingerprint: Fingerprint,
    /// A retired secret has none.
    pub admin_token: Option<String>,
}

impl TokenSecret {
    pub fn signer(&self) -> Signer {
        Signer::with_keys([self.token_key.0])
    }
}

/// In each list, the first is of the secret in use. Has no `Debug`, so that it can't be logged.
#[derive(Serialize, Deserialize)]
pub struct RoleCredentials {
    role: String,
    role_key: KeyText,
    accepted: Vec<AcceptedText>,
    #[serde(flatten)]
    store: Option<StoreKeys>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    baton_keys: Vec<KeyText>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub token_secrets: Vec<TokenSecret>,
    /// Those of the signing secrets, and one that stands for all that have ended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fingerprints_ever_used: Vec<Fingerprint>,
    /// The secrets that admit a node, if it was given the cluster's own file. Nodes of 0.3.0 know no other proof.
    #[serde(skip)]
    node_secrets: Vec<String>,
}

impl Credentials {
    pub fn of_role(&self, role: Role) -> RoleCredentials {
        let Keys { own, accepted, .. } = Keys::of_secrets(&self.node_secrets(), Some(role));
        let accepted = accepted.into_iter().map(|Accepted { tls_key, public_keys }| AcceptedText {
            tls_key: KeyText(tls_key),
            public_keys: public_keys.into_iter().map(KeyText).collect(),
        });
        let secrets_if = |holders: &[Role]| {
            let is_holder = holders.contains(&role);
            self.signing_secrets().into_iter().filter(move |_| is_holder)
        };
        let key = |secret, purpose| KeyText(derive_key(secret, purpose));
        let mut admin_tokens = self.admin_tokens().into_iter();
        let token_secret = |secret| TokenSecret {
            token_key: key(secret, "tidewell token"),
            revision_key: key(secret, "tidewell revision"),
            fingerprint: Fingerprint::of(secret),
            admin_token: admin_tokens.next().map(Into::into),
        };
        let store = self.store_keys_by_role.get(role.as_str()).unwrap_or(&self.store);
        RoleCredentials {
            role: role.as_str().into(),
            role_key: KeyText(own.expect("it was given a role").1),
            accepted: accepted.collect(),
            store: STORE_USERS.contains(&role).then(|| store.clone()),
            baton_keys: secrets_if(&[Role::Gateway, Role::Compute])
                .map(|it| key(it, BatonKey::PURPOSE))
                .collect(),
            token_secrets: secrets_if(&[Role::Gateway]).map(token_secret).collect(),
            fingerprints_ever_used: match role {
                Role::Gateway | Role::Catalog => self.fingerprints_ever_used(),
                Role::Compute | Role::Log | Role::Page | Role::Store => Vec::new(),
            },
            node_secrets: Vec::new(),
        }
    }
}

impl RoleCredentials {
    /// Reads the role's own file, or the cluster's.
    pub fn load(path: &Path, role: Role) -> anyhow::Result<Self> {
        super::read(path, |file| {
            if file.get("role").is_none() {
                let all = Credentials::parse(file)?;
                let node_secrets = all.node_secrets().into_iter().map(Into::into).collect();
                return Ok(Self { node_secrets, ..all.of_role(role) });
            }
            let own: Self = serde_json::from_value(file)?;
            ensure!(
                own.role == role.as_str(),
                "they are for the role {}, and this node's is {}",
                own.role,
                role.as_str()
            );
            let lacks = |holders: &[Role], is_empty| holders.contains(&role) && is_empty;
            ensure!(
                !own.accepted.is_empty()
                    && !lacks(&[Role::Gateway, Role::Compute], own.baton_keys.is_empty())
                    && !lacks(&[Role::Gateway], own.token_secrets.is_empty())
                    && !lacks(&[Role::Gateway, Role::Catalog], own.fingerprints_ever_used.is_empty()),
                "the file lacks some of its role's keys. Write it again with `tidewell credentials FILE --roles`"
            );
            Ok(own)
        })
    }

    /// Whether it was given the cluster's own file, and so could act in any role.
    pub fn holds_every_secret(&self) -> bool {
        !self.node_secrets.is_empty()
    }

    pub fn link_keys(&self) -> anyhow::Result<Keys> {
        let role = Role::ALL.into_iter().find(|role| role.as_str() == self.role).context("no such role")?;
        let accepted = self.accepted.iter().map(|it| Accepted {
            tls_key: it.tls_key.0,
            public_keys: it.public_keys.iter().map(|key| key.0).collect(),
        });
        Ok(Keys {
            own: Some((role, self.role_key.0)),
            accepted: accepted.collect(),
            secrets: self.node_secrets.clone(),
        })
    }

    /// Absent for a log node, which has no use for the store.
    pub(crate) fn store_access(path: &Path, role: Role) -> anyhow::Result<Option<StoreAccess>> {
        STORE_USERS.contains(&role).then(|| StoreAccess::load(path)).transpose()
    }

    pub fn batons(&self) -> BatonKey {
        BatonKey::with_keys(self.baton_keys.iter().map(|key| key.0))
    }

    pub fn revisions(&self) -> Signer {
        Signer::with_keys(self.token_secrets.iter().map(|secret| secret.revision_key.0))
    }

    pub fn signing_fingerprints(&self) -> Vec<Fingerprint> {
        self.token_secrets.iter().map(|secret| secret.fingerprint).collect()
    }
}

#[test]
fn a_roles_file_has_only_what_its_job_needs() {
    use super::RotationStep::{Add, Drop, Use};

    let mut all = Credentials::generate();
    [Add, Use, Drop, Add].into_iter().for_each(|step| all.rotate(step).unwrap());
    let secrets = all.signing_secrets();
    let shown = |key| String::from(KeyText(key));
    let keys =
        |purpose: &str| Vec::from_iter(secrets.iter().map(|secret| shown(derive_key(secret, purpose))));
    for role in Role::ALL {
        let file = serde_json::to_string(&all.of_role(role)).unwrap();
        let count = |texts: &[String]| texts.iter().filter(|text| file.contains(*text)).count();
        let owned = |texts: &[&str]| Vec::from_iter(texts.iter().map(|text| text.to_string()));
        let if_one_of = |roles: &[Role], count| if roles.contains(&role) { count } else { 0 };
        assert_eq!(count(&owned(&secrets)), 0, "{role:?}");
        assert_eq!(count(&owned(&all.admin_tokens())), if_one_of(&[Role::Gateway], 2), "{role:?}");
        assert_eq!(count(&keys("tidewell token")), if_one_of(&[Role::Gateway], 3), "{role:?}");
        assert_eq!(count(&keys("tidewell baton")), if_one_of(&[Role::Gateway, Role::Compute], 3), "{role:?}");
        assert_eq!(file.contains(&all.store.store_secret_key), role != Role::Log, "{role:?}");
        for other in Role::ALL {
            let private_keys = keys(&format!("tidewell role {}", other.as_str()));
            assert_eq!(count(&private_keys), usize::from(other == role), "{other:?} in {role:?}");
        }
    }
}
