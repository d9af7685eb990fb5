//! The public keys with which a team's own tokens are checked.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewell_wire::keyring::{Key, Kind, PublicKeys, Purpose, Signer};
use utoipa::ToSchema;

use super::{Ring, Whose};
use crate::api::Shared;
use crate::api::extract::{Input, Name};
use crate::auth::{KINDS_OF_KEY, Secret};
use crate::failure::{Failure, Result};

const TEXT_BYTES_MAX: usize = 2048;

/// It has either `public_key` or `jwks_url`.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SigningKey {
    name: String,
    /// An Ed25519, ECDSA or RSA key, in PEM.
    public_key: Option<String>,
    /// An address that the gateways' `--jwks-allow` covers.
    jwks_url: Option<String>,
    /// What a token's `iss` must be. A JWKS needs it, since a provider may sign for others with the same keys.
    issuer: Option<String>,
    /// What a token's `aud` must hold.
    audience: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct KeyList {
    keys: Vec<SigningKey>,
}

fn describe(Key { name, purpose, .. }: Key) -> Option<SigningKey> {
    let Purpose::Signer(Signer { keys, issuer, audience }) = purpose else { return None };
    let (public_key, jwks_url) = match keys {
        PublicKeys::Pem(pem) => (Some(pem), None),
        PublicKeys::JwksUrl(url) => (None, Some(url)),
    };
    Some(SigningKey { name, public_key, jwks_url, issuer, audience })
}

/// List a team's signing keys
#[utoipa::path(get, path = "/api/v1/keys", params(Whose), responses((status = 200, body = KeyList)))]
pub async fn list_keys(ring: Ring) -> Json<KeyList> {
    Json(KeyList { keys: ring.list(describe) })
}

/// Trust the tokens that a key signs
#[utoipa::path(post, path = "/api/v1/keys", params(Whose), request_body = SigningKey, responses((status = 201, body = SigningKey)))]
pub async fn add_key(
    State(gateway): Shared,
    ring: Ring,
    secret: Secret,
    Input(SigningKey { name, public_key, jwks_url, issuer, audience }): Input<SigningKey>,
) -> Result<(StatusCode, Json<Option<SigningKey>>)> {
    ring.require_unscoped()?;
    if [&public_key, &jwks_url, &issuer, &audience]
        .into_iter()
        .flatten()
        .any(|it| !(1..=TEXT_BYTES_MAX).contains(&it.len()))
    {
        return Err(Failure::bad_request(format_args!("each field must have 1 to {TEXT_BYTES_MAX} bytes")));
    }
    let keys = match (public_key, jwks_url) {
        (Some(pem), None) => PublicKeys::Pem(pem),
        (None, Some(url)) if issuer.is_some() => PublicKeys::JwksUrl(url),
        _ => return Err(Failure::bad_request("give either public_key, or jwks_url and issuer")),
    };
    let turn = gateway.history_turn(&ring.grant).await?;
    if gateway.authority.own_signed.public_keys(&keys).await?.is_empty() {
        return Err(Failure::bad_request(format_args!("the JWKS has no key that is {KINDS_OF_KEY}")));
    }
    drop(turn);
    let key =
        gateway.add_key(&ring, &secret, name, Purpose::Signer(Signer { keys, issuer, audience })).await?;
    Ok((StatusCode::CREATED, Json(describe(key))))
}

/// Remove a signing key, which revokes all that it has signed
///
/// It takes four seconds or more.
#[utoipa::path(delete, path = "/api/v1/keys/{name}", params(("name" = String, Path), Whose), responses((status = 204)))]
pub async fn remove_key(State(gateway): Shared, ring: Ring, Name(name): Name) -> Result<StatusCode> {
    ring.require_unscoped()?;
    gateway.remove_key(&ring, Kind::Signer, &name).await
}
