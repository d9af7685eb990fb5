//! Tokens, and what they grant.
//!
//! A team's or a database's token is a signed claim, so checking one costs an HMAC and no storage. Each carries an
//! epoch, and revoking raises the epoch in the catalog. A compute checks a database's epoch against its row on
//! every request. For SQL, a team's epoch is cached here, and read again behind a request once it is a second old.
//! A management call can make tokens and delete databases, so it reads the epoch afresh.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, header};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tidewell_core::{DatabaseId, Format, Timestamp};
use tidewell_hrana::code::{AUTH_JWT_EXPIRED, AUTH_JWT_INVALID, AUTH_JWT_MISSING};
use tidewell_node::{Catalog, Credentials};
use tidewell_wire::row::Row;
use tidewell_wire::signed::Signer;
use tidewell_wire::team::{ReadTeam, Team};
use tokio_util::sync::CancellationToken;

use crate::failure::{Failure, Result};

/// Lets secret scanners, and people, know a token when they see one.
const PREFIX: &str = "tw_";
const TEAMS_CACHED_MAX: usize = 65_536;
const TEAM_REFRESH_AFTER: Duration = Duration::from_secs(1);
/// Older than this, a team's epoch is read before the request goes on.
const TEAM_STALE_AFTER: Duration = Duration::from_secs(2);
/// How long that read may take. Then the old epoch serves, since commits must go on without the catalog.
const TEAM_READ_TIME: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    Admin,
    Team {
        name: String,
        id: u64,
        epoch: u32,
    },
    /// `owner` is the database's team. It grants nothing, and only says whose share of the gateway the token uses.
    Database {
        name: String,
        id: DatabaseId,
        epoch: u32,
        read_only: bool,
        expires: Option<Timestamp>,
        owner: Option<String>,
    },
}

impl Format for Grant {
    const NAME: &'static str = "token";
    const MAGIC: [u8; 4] = *b"TWtk";
    const VERSION: u16 = 1;
}

/// The part of a row that decides who may use it.
#[derive(Clone, Debug)]
pub struct Tenancy {
    pub database: DatabaseId,
    pub team: Option<String>,
    token_epoch: u32,
}

impl From<&Row> for Tenancy {
    fn from(row: &Row) -> Self {
        Self { database: row.id, team: row.team.clone(), token_epoch: row.token_epoch }
    }
}

impl Grant {
    pub fn for_team(team: &Team) -> Self {
        Self::Team { name: team.name.clone(), id: team.id, epoch: team.token_epoch }
    }

    pub fn for_database(row: &Row, read_only: bool, expires: Option<Timestamp>) -> Self {
        Self::Database {
            name: row.name.clone(),
            id: row.id,
            epoch: row.token_epoch,
            read_only,
            expires,
            owner: row.team.clone(),
        }
    }

    /// Whether it opens the database that now has this name.
    pub fn check(&self, name: &str, tenancy: &Tenancy) -> Result<()> {
        match self {
            Self::Admin => Ok(()),
            Self::Team { name: team, .. } if tenancy.team.as_ref() == Some(team) => Ok(()),
            Self::Team { .. } => Err(Failure::no_database(name)),
            Self::Database { id, .. } if *id != tenancy.database => Err(Failure::unauthorized(
                AUTH_JWT_INVALID,
                "the token was made for an earlier database of this name",
            )),
            Self::Database { epoch, .. } if *epoch < tenancy.token_epoch => Err(revoked()),
            Self::Database { .. } => Ok(()),
        }
    }

    pub fn team(&self) -> Option<&str> {
        if let Self::Team { name, .. } = self { Some(name) } else { None }
    }

    /// The team that a call is about. Only the admin may name one other than its own.
    pub fn acting_for(&self, team: Option<String>) -> Result<Option<String>> {
        match (self.team(), team) {
            (Some(own), Some(other)) if own != other => {
                Err(Failure::forbidden("a team acts only for itself"))
            }
            (own, team) => Ok(own.map(Into::into).or(team)),
        }
    }

    pub fn require_admin(&self) -> Result<()> {
        if *self == Self::Admin { Ok(()) } else { Err(Failure::forbidden("this call needs the admin token")) }
    }
}

fn revoked() -> Failure {
    Failure::unauthorized(AUTH_JWT_INVALID, "the token has been revoked")
}

fn invalid() -> Failure {
    Failure::unauthorized(AUTH_JWT_INVALID, "the token is not valid for this cluster")
}

/// The token of an `Authorization` header, or nothing.
pub fn bearer(headers: &HeaderMap) -> &str {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()).unwrap_or_default();
    match value.split_at_checked("bearer".len()) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => token,
        _ => "",
    }
}

pub struct Authority {
    admin_token: String,
    signer: Signer,
    catalog: Catalog,
    teams: Cache<u64, Arc<Mutex<TeamEpoch>>>,
}

struct TeamEpoch {
    epoch: u32,
    /// When the newest read of it began, whether or not that read has finished.
    asked: Instant,
    /// That read, if the epoch was stale when it began. Every request waits for it, not only the one that began it.
    awaited: Option<CancellationToken>,
}

impl Authority {
    pub fn new(credentials: &Credentials, catalog: Catalog) -> Self {
        Self {
            admin_token: credentials.admin_token.clone(),
            signer: Signer::new(credentials.secret.as_bytes(), "tidewell token"),
            catalog,
            teams: Cache::new(TEAMS_CACHED_MAX),
        }
    }

    pub fn issue(&self, grant: &Grant) -> String {
        format!("{PREFIX}{}", self.signer.seal(grant))
    }

    pub async fn authenticate(&self, token: &str) -> Result<Grant> {
        let token = token.trim();
        if token.is_empty() {
            let message = "the request has no token: send `Authorization: Bearer TOKEN`";
            return Err(Failure::unauthorized(AUTH_JWT_MISSING, message));
        }
        if token.as_bytes().ct_eq(self.admin_token.as_bytes()).into() {
            return Ok(Grant::Admin);
        }
        let grant = token.strip_prefix(PREFIX).and_then(|text| self.signer.open(text)).ok_or_else(invalid)?;
        match &grant {
            Grant::Database { expires: Some(expires), .. } if *expires <= Timestamp::now() => {
                Err(Failure::unauthorized(AUTH_JWT_EXPIRED, "the token has expired"))
            }
            Grant::Team { name, id, epoch } if *epoch < self.team_epoch(name, *id).await? => Err(revoked()),
            _ => Ok(grant),
        }
    }

    /// Checks a team's token against the catalog itself, for a call that needs the catalog anyway.
    pub async fn confirm(&self, grant: &Grant) -> Result<()> {
        match grant {
            Grant::Team { name, id, epoch } if *epoch < self.read_epoch(name, *id).await? => Err(revoked()),
            _ => Ok(()),
        }
    }

    /// Makes a revocation take effect here at once.
    pub fn learn(&self, team: &Team) {
        let known = TeamEpoch { epoch: team.token_epoch, asked: Instant::now(), awaited: None };
        self.teams.insert(team.id, Arc::new(Mutex::new(known)));
    }

    async fn read_epoch(&self, name: &str, id: u64) -> Result<u32> {
        let team = Box::pin(self.catalog.call(&ReadTeam(name.to_owned()))).await?;
        Ok(team.filter(|team| team.id == id).ok_or_else(invalid)?.token_epoch)
    }

    async fn team_epoch(&self, name: &str, id: u64) -> Result<u32> {
        let first_read = async {
            let asked = Instant::now();
            let epoch = self.read_epoch(name, id).await?;
            Ok::<_, Failure>(Arc::new(Mutex::new(TeamEpoch { epoch, asked, awaited: None })))
        };
        let entry = self.teams.get_or_insert_async(&id, first_read).await?;
        let (read, age) = {
            let mut known = entry.lock();
            let age = known.asked.elapsed();
            if age >= TEAM_REFRESH_AFTER {
                known.asked = Instant::now();
                known.awaited = Some(self.refresh(name, entry.clone())).filter(|_| age > TEAM_STALE_AFTER);
            }
            let age = known.asked.elapsed();
            match known.awaited.as_ref().filter(|_| age < TEAM_READ_TIME) {
                Some(read) => (read.clone(), age),
                None => return Ok(known.epoch),
            }
        };
        Box::pin(tokio::time::timeout(TEAM_READ_TIME - age, read.cancelled())).await.ok();
        Ok(entry.lock().epoch)
    }

    /// Starts a read of a team's epoch. The result is cancelled when the read ends.
    fn refresh(&self, name: &str, entry: Arc<Mutex<TeamEpoch>>) -> CancellationToken {
        let (catalog, read, ended) =
            (self.catalog.clone(), ReadTeam(name.to_owned()), CancellationToken::new());
        let end = ended.clone();
        tokio::spawn(async move {
            if let Ok(Some(team)) = catalog.call_within(TEAM_STALE_AFTER, &read).await {
                let mut entry = entry.lock();
                entry.epoch = entry.epoch.max(team.token_epoch);
            }
            end.cancel();
        });
        ended
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn database_grant(epoch: u32) -> Grant {
        Grant::Database {
            name: "a".into(),
            id: DatabaseId(1),
            epoch,
            read_only: true,
            expires: None,
            owner: None,
        }
    }

    #[test]
    fn a_grant_opens_only_its_own_databases() {
        let status = |grant: &Grant, id, team: Option<&str>, token_epoch| {
            let tenancy = Tenancy { database: DatabaseId(id), team: team.map(Into::into), token_epoch };
            grant.check("a", &tenancy).map_or_else(|failure| failure.status.as_u16(), |()| 200)
        };
        let team = Grant::Team { name: "red".into(), id: 1, epoch: 0 };
        assert_eq!([Some("red"), Some("blue"), None].map(|of| status(&team, 1, of, 0)), [200, 404, 404]);
        let token = database_grant(3);
        assert_eq!([(1, 3), (2, 3), (1, 4)].map(|(id, at)| status(&token, id, None, at)), [200, 401, 401]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_changed_token_grants_nothing(epoch: u32, at: prop::sample::Index, other in "[A-Za-z0-9_-]") {
            let signer = Signer::new(b"secret", "tidewell token");
            let token = signer.seal(&database_grant(epoch));
            prop_assert_eq!(signer.open(&token), Some(database_grant(epoch)));
            prop_assert_eq!(Signer::new(b"secret", "tidewell baton").open::<Grant>(&token), None);
            let (mut changed, at) = (token.clone(), at.index(token.len()));
            changed.replace_range(at..=at, &other);
            prop_assert!(changed == token || signer.open::<Grant>(&changed).is_none());
        }
    }
}
