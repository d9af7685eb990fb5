//! `tidewell groups`, `tokens` and `keys`: what opens a team's databases. The admin names the team with `--team`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use reqwest::Method;
use serde_json::{Value, json};

use super::Client;
use super::print::Report;
use super::token::{Terms, token};

#[derive(clap::Subcommand)]
pub enum Groups {
    /// Create a group
    Create { name: String },
    /// List the groups
    List,
    /// Delete a group that has no databases, and revoke its tokens
    Delete { name: String },
    /// Make a token for the SQL of every database in a group
    Token {
        name: String,
        #[command(flatten)]
        terms: Terms,
    },
    /// Revoke every token made so far for a group, and for its databases
    RevokeTokens { name: String },
}

#[derive(clap::Subcommand)]
pub enum Tokens {
    /// Make a named token, and print it
    Create {
        name: String,
        /// The first two run only SQL
        #[arg(long, value_parser = ["read-only", "read-write", "manage"])]
        access: String,
        /// Open only this group's databases
        #[arg(long, value_name = "NAME", conflicts_with = "prefix")]
        group: Option<String>,
        /// Open only the databases whose names start with this
        #[arg(long)]
        prefix: Option<String>,
        /// Let it branch this database's present state into the prefix, and reset and compare those branches
        #[arg(long, value_name = "NAME", requires = "prefix")]
        branch_from: Option<String>,
        /// Let it add no database while so many have the prefix
        #[arg(long, value_name = "N", requires = "prefix")]
        databases_max: Option<u64>,
        /// [default: never]
        #[arg(long, value_name = "SECONDS")]
        expires_in_s: Option<u64>,
    },
    /// List the named tokens that still work
    List,
    /// Revoke a named token
    Revoke { name: String },
}

#[derive(clap::Subcommand)]
pub enum Keys {
    /// Trust the tokens that a key signs
    Add {
        name: String,
        /// An Ed25519, ECDSA or RSA public key, in PEM
        #[arg(long, value_name = "FILE", required_unless_present = "jwks_url")]
        public_key: Option<PathBuf>,
        /// Where the keys are published. The operator must have allowed it
        #[arg(long, value_name = "URL", conflicts_with = "public_key", requires = "issuer")]
        jwks_url: Option<String>,
        /// What a token's `iss` must be
        #[arg(long)]
        issuer: Option<String>,
        /// What a token's `aud` must hold
        #[arg(long)]
        audience: Option<String>,
    },
    /// List the signing keys
    List,
    /// Remove a signing key, which revokes all that it has signed
    Remove { name: String },
}

async fn call(client: &Client, method: Method, path: &[&str], body: Option<Value>) -> Result<Value> {
    let request = client.api(method, path)?.query(&[("team", &client.team)]);
    client.json(body.iter().fold(request, |request, body| request.json(body))).await
}

async fn post(client: &Client, path: &[&str], body: Value) -> Result<Value> {
    call(client, Method::POST, path, Some(body)).await
}

async fn list(client: &Client, name: &str, columns: &[&str]) -> Result<Report> {
    Ok(Report::list(call(client, Method::GET, &[name], None).await?, name, columns))
}

async fn delete(client: &Client, path: &[&str], done: &str) -> Result<Report> {
    Ok(Report::new(call(client, Method::DELETE, path, None).await?, format!("{done} {}", path[1])))
}

pub async fn groups(command: Groups, client: &Client) -> Result<Report> {
    match command {
        Groups::Create { name } => Ok(Report::new(
            post(client, &["groups"], json!({"name": name})).await?,
            format!("Created {name}"),
        )),
        Groups::List => list(client, "groups", &["name"]).await,
        Groups::Delete { name } => delete(client, &["groups", &name], "Deleted").await,
        Groups::Token { name, terms } => {
            post(client, &["groups", &name, "tokens"], terms.body()).await.map(token)
        }
        Groups::RevokeTokens { name } => {
            delete(client, &["groups", &name, "tokens"], "Revoked the tokens of").await
        }
    }
}

pub async fn tokens(command: Tokens, client: &Client) -> Result<Report> {
    match command {
        Tokens::Create { name, access, group, prefix, branch_from, databases_max, expires_in_s } => {
            let access = access.replace('-', "_");
            let mut body = json!({"name": name, "access": access, "group": group, "prefix": prefix, "expires_in_s": expires_in_s});
            // An earlier release's gateway refuses these even as nulls.
            if branch_from.is_some() || databases_max.is_some() {
                (body["branch_from"], body["databases_max"]) = (json!(branch_from), json!(databases_max));
            }
            post(client, &["tokens"], body).await.map(token)
        }
        Tokens::List => {
            list(
                client,
                "tokens",
                &[
                    "name",
                    "access",
                    "group",
                    "prefix",
                    "branch_from",
                    "created_at",
                    "expires_at",
                    "databases_max",
                ],
            )
            .await
        }
        Tokens::Revoke { name } => delete(client, &["tokens", &name], "Revoked").await,
    }
}

pub async fn keys(command: Keys, client: &Client) -> Result<Report> {
    match command {
        Keys::Add { name, public_key, jwks_url, issuer, audience } => {
            let read = |path: PathBuf| {
                std::fs::read_to_string(&path).with_context(|| format!("can't read {}", path.display()))
            };
            let pem = public_key.map(read).transpose()?;
            let body = json!({"name": name, "public_key": pem, "jwks_url": jwks_url, "issuer": issuer, "audience": audience});
            Ok(Report::new(post(client, &["keys"], body).await?, format!("Added {name}")))
        }
        Keys::List => list(client, "keys", &["name", "jwks_url", "issuer", "audience"]).await,
        Keys::Remove { name } => delete(client, &["keys", &name], "Removed").await,
    }
}
