//! Tokens that a team signs itself: JWTs, checked against the public keys in its keyring.
//!
//! A gateway keeps each team's keys, and reads them again behind the requests that use them. A token waits only if no kept
//! key fits it. Keeping a key delays no revocation, since the grant carries the key's serial like any other.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use http_body_util::{BodyExt, Limited};
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{DecodingKey, Validation};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use reqwest::Url;
use serde::Deserialize;
use serde_json::Value;
use tidewell_core::Timestamp;
use tidewell_feed::Selection;
use tidewell_hrana::code::AUTH_JWT_INVALID;
use tidewell_node::{Node, TeamEpochs};
use tidewell_wire::keyring::{Access, Key, PublicKeys, Purpose, Reach, Signer, Terms};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout};

use super::public_keys::{KINDS_OF_KEY, can_verify};
use super::{Grant, Scope, invalid, read_keyring};
use crate::failure::{Failure, Result};
use crate::names::check_name;

const TEAMS_KEPT_MAX: usize = 10_000;
const TOKEN_BYTES_MAX: usize = 8 << 10;
/// Anyone can set off a read with a made-up token, so reads are few at once, and one team's are spaced out.
const READS_AT_ONCE: usize = 16;
const READ_GAP: Duration = Duration::from_millis(250);
const READ_AGAIN_AFTER: Duration = Duration::from_secs(20);
const WAIT_MAX: Duration = Duration::from_secs(10);
const FETCH_GAP: Duration = Duration::from_secs(5);
const FETCH_TIME_MAX: Duration = Duration::from_secs(4);
/// How long a JWKS serves, and so how long a key outlasts its removal from that.
const FETCHED_LASTS: Duration = Duration::from_secs(60);
const JWKS_BYTES_MAX: usize = 64 << 10;
const JWKS_KEYS_MAX: usize = 16;

/// With its `kid`, if it has one.
type PublicKey = (Option<String>, DecodingKey);

#[derive(Clone)]
pub struct OwnSigned(Arc<Shared>);

struct Shared {
    node: Arc<Node>,
    allowed: Vec<Url>,
    http: OnceLock<reqwest::Result<reqwest::Client>>,
    teams: Cache<String, Arc<Kept>>,
    reads: Semaphore,
}

#[derive(Default)]
struct Kept {
    latest: Mutex<Option<Arc<Reading>>>,
    reading: Arc<tokio::sync::Mutex<()>>,
}

struct Reading {
    sent: Instant,
    team_id: u64,
    verifiers: Vec<Verifier>,
}

#[derive(Clone)]
struct Verifier {
    key: Key,
    signer: Signer,
    public: Vec<PublicKey>,
    /// When `public` was fetched, if it came from an address.
    fetched: Option<Instant>,
    tried: Instant,
    has_failed: bool,
}

fn refused(why: impl std::fmt::Display) -> Failure {
    Failure::unauthorized(AUTH_JWT_INVALID, why)
}

fn time_in(claims: &Value, claim: &str) -> Option<Timestamp> {
    claims[claim].as_f64().map(|seconds| Timestamp((seconds * 1000.0) as u64))
}

/// The claim `p`. Releases that know no shapes refuse any token that has it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Permissions {
    shape: Selection,
}

/// The team that a token claims to be of, what it claims to open, and the shape that it keeps to.
fn read_claims(claims: &Value) -> Result<(&str, Terms, Option<Selection>)> {
    let name = |claim: &str| {
        let name = claims[claim].as_str().filter(|name| check_name(name).is_ok());
        name.ok_or_else(|| {
            refused(format_args!("the token is not valid for this cluster: its claims name no `{claim}`"))
        })
    };
    let time = |claim: &str| time_in(claims, claim);
    let (team, reach) = (name("team")?, Reach::Database(name("database")?.into()));
    let access = match claims["a"].as_str() {
        Some("ro") => Access::ReadOnly,
        Some("rw") => Access::ReadWrite,
        _ => return Err(refused("the token's claim `a` must be \"ro\" or \"rw\"")),
    };
    if !claims["perm"].is_null() {
        return Err(refused("the token has permissions in `perm`, which Tidewell can't enforce"));
    }
    let permissions = Option::<Permissions>::deserialize(&claims["p"]).map_err(|error| {
        refused(format_args!("the token has permissions in `p`, which Tidewell can't enforce: {error}"))
    })?;
    if permissions.is_some() && access != Access::ReadOnly {
        return Err(refused("a token with a shape only reads, so its claim `a` must be \"ro\""));
    }
    if time("nbf").is_none() && !claims["nbf"].is_null() {
        return Err(refused("the token's claim `nbf` must be a number of seconds"));
    }
    // Its signer's clock may be a little ahead.
    if time("nbf").is_some_and(|start| start.0 > Timestamp::now().0 + 5000) {
        return Err(refused("the token is not valid yet"));
    }
    let expires = time("exp").ok_or_else(|| refused("the token must have a time in the claim `exp`"))?;
    Ok((team, Terms { access, reach, expires: Some(expires) }, permissions.map(|it| it.shape)))
}

impl Verifier {
    fn has_signed(&self, token: &str, header: &jsonwebtoken::Header) -> bool {
        let mut rules = Validation::new(header.alg);
        // Times go by the cluster's clock.
        (rules.validate_exp, rules.validate_nbf, rules.validate_aud) =
            (false, false, self.signer.audience.is_some());
        rules.iss = self.signer.issuer.clone().map(|issuer| [issuer].into());
        rules.aud = self.signer.audience.clone().map(|audience| [audience].into());
        let required = [rules.iss.as_ref().map(|_| "iss"), rules.aud.as_ref().map(|_| "aud")];
        rules.required_spec_claims = required.into_iter().flatten().map(Into::into).collect();
        let mut candidates =
            self.public.iter().filter(|(id, _)| id.is_none() || header.kid.is_none() || *id == header.kid);
        self.fetched.is_none_or(|at| at.elapsed() < FETCHED_LASTS)
            && candidates.any(|(_, key)| jsonwebtoken::decode::<Value>(token, key, &rules).is_ok())
    }
}

impl OwnSigned {
    pub fn new(node: Arc<Node>, allowed: Vec<Url>) -> Self {
        let (teams, reads) = (Cache::new(TEAMS_KEPT_MAX), Semaphore::new(READS_AT_ONCE));
        Self(Arc::new(Shared { node, allowed, http: OnceLock::new(), teams, reads }))
    }

    /// A grant knows nothing of a shape. So a token that has one is refused, unless the caller has a `place_for_shape`.
    pub(super) async fn open(
        &self,
        token: &str,
        epochs: &TeamEpochs,
        place_for_shape: Option<&mut Option<Selection>>,
    ) -> Result<Grant> {
        let unchecked = Some(token)
            .filter(|it| it.len() <= TOKEN_BYTES_MAX)
            .map(jsonwebtoken::dangerous::insecure_decode::<Value>);
        let unchecked = unchecked.and_then(Result::ok).ok_or_else(invalid)?;
        let (team, terms, shape) = read_claims(&unchecked.claims)?;
        match place_for_shape {
            Some(place) => *place = shape,
            None if shape.is_some() => {
                return Err(refused("the token has a shape, so it opens only v1/shape"));
            }
            None => {}
        }
        let issued = time_in(&unchecked.claims, "iat").unwrap_or(Timestamp(u64::MAX));
        let grant = |Reading { team_id, verifiers, .. }: &Reading| {
            let Key { name, serial, epoch, .. } =
                &verifiers.iter().find(|it| it.has_signed(token, &unchecked.header))?.key;
            let scope =
                Some(Scope { key: name.clone(), serial: *serial, terms: terms.clone(), maker: None }.into());
            let digest =
                token.bytes().rev().take(32).fold(1, |mark, byte| tidewell_core::mix(mark ^ u64::from(byte)));
            let mark = crate::grant::mark(issued, digest as u32);
            Some(Grant::Team { name: team.into(), id: *team_id, epoch: *epoch, mark, scope })
        };
        // The same key may have been registered again.
        let unrevoked = async |reading: Option<Arc<Reading>>| {
            let grant = grant(&*reading?)?;
            let (team, standing) = grant.standings().next()?;
            let revoked = epochs.unless_silent(team, standing.team_id).await.revoked;
            standing.require_unrevoked(&revoked).is_ok().then_some(grant)
        };
        let Ok(kept) =
            self.0.teams.get_or_insert_with(team, || Ok::<_, std::convert::Infallible>(Arc::default()));
        let (latest, came) = (kept.latest.lock().clone(), Instant::now());
        if let Some(grant) = unrevoked(latest.clone()).await {
            if latest.is_some_and(|latest| latest.sent.elapsed() > READ_AGAIN_AFTER)
                && let Ok(turn) = kept.reading.clone().try_lock_owned()
            {
                let (this, team) = (self.clone(), team.to_owned());
                tokio::spawn(async move {
                    this.fetch_again(&kept).await;
                    this.read(&team, &kept, came).await.ok();
                    drop(turn);
                });
            }
            return Ok(grant);
        }
        let unknown = || Failure::unavailable("the team's signing keys can't be read");
        let afresh = async {
            let _turn = kept.reading.lock().await;
            if let Some(grant) = unrevoked(self.fetch_again(&kept).await).await {
                return Ok(grant);
            }
            let reading = self.read(team, &kept, came).await?;
            grant(&reading).ok_or_else(|| match reading.verifiers.iter().any(|it| it.has_failed) {
                true => unknown(),
                false => {
                    refused("the token's signature, `iss` and `aud` fit none of its team's signing keys")
                }
            })
        };
        timeout(WAIT_MAX, afresh).await.map_err(|_| unknown())?
    }

    /// Renews the kept keys that came from an address, if any did. That needs no catalog. The caller has the team's turn.
    async fn fetch_again(&self, kept: &Kept) -> Option<Arc<Reading>> {
        let last =
            kept.latest.lock().clone().filter(|last| last.verifiers.iter().any(|it| it.fetched.is_some()))?;
        let verifiers =
            self.verifiers(last.verifiers.iter().map(|it| it.key.clone()).collect(), &last.verifiers).await;
        Some(kept.latest.lock().insert(Reading { verifiers, ..*last }.into()).clone())
    }

    /// Gives a reading that was sent after `since`. The caller has the team's turn.
    async fn read(&self, team: &str, kept: &Kept, since: Instant) -> Result<Arc<Reading>> {
        let last = kept.latest.lock().clone();
        match &last {
            Some(last) if last.sent > since => return Ok(last.clone()),
            Some(last) => sleep_until(last.sent + READ_GAP).await,
            None => {}
        }
        let (turn, sent) = (self.0.reads.acquire().await, Instant::now());
        let found = read_keyring(&self.0.node, team).await?;
        drop(turn);
        let (team_id, keys) = found.map(|(team, ring)| (team.id, ring.keys)).unwrap_or_default();
        let earlier = last.as_ref().map_or(&[][..], |last| &last.verifiers);
        let reading = Reading { sent, team_id, verifiers: self.verifiers(keys, earlier).await };
        Ok(kept.latest.lock().insert(reading.into()).clone())
    }

    async fn verifiers(&self, keys: Vec<Key>, earlier: &[Verifier]) -> Vec<Verifier> {
        join_all(keys.into_iter().map(|key| self.verifier(key, earlier)))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    async fn verifier(&self, key: Key, earlier: &[Verifier]) -> Option<Verifier> {
        let Purpose::Signer(signer) = key.purpose.clone() else { return None };
        let tried = Instant::now();
        let known = match earlier.iter().find(|it| it.key == key).cloned() {
            Some(known) if known.tried.elapsed() < FETCH_GAP => return Some(known),
            Some(known) => known,
            None => Verifier { key, signer, public: Vec::new(), fetched: None, tried, has_failed: false },
        };
        let fetched = matches!(known.signer.keys, PublicKeys::JwksUrl(_)).then_some(tried);
        Some(match self.public_keys(&known.signer.keys).await {
            Ok(public) => Verifier { public, fetched, tried, has_failed: false, ..known },
            Err(_) => Verifier { tried, has_failed: true, ..known },
        })
    }

    /// A failure is worded for whoever registers the keys.
    pub async fn public_keys(&self, keys: &PublicKeys) -> Result<Vec<PublicKey>> {
        match keys {
            PublicKeys::Pem(pem) if pem.contains("PRIVATE KEY") => {
                Err(Failure::bad_request("that is a private key: give only the public one"))
            }
            PublicKeys::Pem(pem) => {
                let readers = [DecodingKey::from_ed_pem, DecodingKey::from_ec_pem, DecodingKey::from_rsa_pem];
                let key = readers.into_iter().find_map(|read| read(pem.as_bytes()).ok()).filter(can_verify);
                key.map(|key| vec![(None, key)]).ok_or_else(|| {
                    Failure::bad_request(format_args!("public_key must be in PEM, and be {KINDS_OF_KEY}"))
                })
            }
            PublicKeys::JwksUrl(text) => {
                let url =
                    Url::parse(text).ok().filter(|url| self.0.allowed.iter().any(|it| is_under(url, it)));
                let url = url.ok_or_else(|| {
                    Failure::forbidden(
                        "the operator must allow that address first, with the gateways' --jwks-allow",
                    )
                })?;
                self.fetch(url)
                    .await
                    .map_err(|error| Failure::bad_request(format_args!("the JWKS can't be read: {error:#}")))
            }
        }
    }

    async fn fetch(&self, url: Url) -> anyhow::Result<Vec<PublicKey>> {
        #[derive(Deserialize)]
        struct Set {
            keys: Vec<Value>,
        }
        let build = || {
            reqwest::Client::builder()
                .redirect(reqwest::redirect::Policy::none())
                .no_proxy()
                .timeout(FETCH_TIME_MAX)
                .build()
        };
        let http = self.0.http.get_or_init(build).as_ref().map_err(|error| anyhow::anyhow!("{error}"))?;
        let response = http.get(url).send().await?;
        anyhow::ensure!(response.status().is_success(), "it answered {}", response.status());
        let body = Limited::new(reqwest::Body::from(response), JWKS_BYTES_MAX).collect().await;
        let Set { keys } = serde_json::from_slice(&body.map_err(anyhow::Error::from_boxed)?.to_bytes())?;
        anyhow::ensure!(keys.len() <= JWKS_KEYS_MAX, "it has over {JWKS_KEYS_MAX} keys");
        let keys = keys.into_iter().filter_map(|key| serde_json::from_value::<Jwk>(key).ok());
        let keys =
            keys.filter_map(|key| Some((key.common.key_id.clone(), DecodingKey::from_jwk(&key).ok()?)));
        Ok(keys.filter(|(_, key)| can_verify(key)).collect())
    }
}

/// A server may read an escape or a `;` in a path as a way out of the folder.
fn is_under(url: &Url, allowed: &Url) -> bool {
    let rest = url.path().strip_prefix(allowed.path().trim_end_matches('/'));
    url.origin() == allowed.origin()
        && rest.is_some_and(|rest| (rest.is_empty() || rest.starts_with('/')) && !rest.contains(['%', ';']))
}

#[test]
fn an_address_is_allowed_only_under_the_operators() {
    let is_allowed =
        |url| is_under(&Url::parse(url).unwrap(), &Url::parse("https://id.example/keys").unwrap());
    assert!(is_allowed("https://id.example/keys") && is_allowed("https://ID.example:443/keys/acme.json"));
    for other in [
        "http://id.example/keys",
        "https://id.example:8443/keys",
        "https://id.example@other.example/keys",
        "https://id.example/keys-old",
        "https://id.example/keys/../admin",
        "https://id.example/keys/..%2fadmin",
    ] {
        assert!(!is_allowed(other), "{other}");
    }
}
