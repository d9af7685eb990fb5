//! Issues tokens, and checks them.
//!
//! A team's or a database's token is a signed claim, so checking one costs an HMAC and no storage. Each carries an
//! epoch, and revoking raises the epoch in the catalog. A compute checks a database's epoch against its row on
//! every request. A team's epoch is held on a lease, by [`TeamEpochs`], and left to the compute while the catalog is silent.
//! A management call can make tokens and delete
//! databases, so it reads the epoch afresh. Work that lasts checks its grant again before each effect.

mod own_signed;
mod public_keys;
mod recoveries;
mod secrets;

use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, header};
use tidewell_core::Timestamp;
use tidewell_feed::Selection;
use tidewell_hrana::code::{AUTH_JWT_INVALID, AUTH_JWT_MISSING};
use tidewell_node::{Node, TeamEpochs};
use tidewell_wire::compute::Token;
use tidewell_wire::keyring::{Keyring, ReadKeyringUnder};
use tidewell_wire::signed::Signer;
use tidewell_wire::team::Team;

use self::recoveries::Recoveries;
use crate::failure::{Failure, Result};
use crate::grant::Standing;
use crate::places::Place;

pub use self::own_signed::OwnSigned;
pub use self::public_keys::KINDS_OF_KEY;
pub use self::secrets::{Secret, Secrets};
pub use crate::grant::{Grant, Scope, Tenancy};

/// How far a compute's reading of the cluster's clock may be behind this gateway's.
const CLOCK_MARGIN: Duration = Duration::from_millis(500);

fn invalid() -> Failure {
    Failure::unauthorized(AUTH_JWT_INVALID, "the token is not valid for this cluster")
}

/// The token of an `Authorization` header, or nothing.
pub fn bearer(headers: &HeaderMap) -> &str {
    headers.get(header::AUTHORIZATION).and_then(|value| bearer_in(value.as_bytes())).unwrap_or_default()
}

pub fn bearer_in(authorization: &[u8]) -> Option<&str> {
    let (scheme, token) = str::from_utf8(authorization).ok()?.split_at_checked("bearer".len())?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

/// A team, with the keys that still work.
pub async fn read_keyring(node: &Node, team: &str) -> Result<Option<(Team, Keyring)>> {
    let (team, accepted) = (team.into(), node.credentials.signing_fingerprints());
    Ok(node.catalog.call(&ReadKeyringUnder { team, accepted }).await?)
}

pub struct Authority {
    pub secrets: Secrets,
    /// For the positions that local copies hold.
    pub revisions: Signer,
    pub teams: TeamEpochs,
    pub own_signed: OwnSigned,
    pub recoveries: Recoveries,
}

impl Authority {
    pub fn new(node: &Arc<Node>, options: &crate::options::Options) -> Self {
        Self {
            secrets: Secrets::new(&node.credentials),
            revisions: node.credentials.revisions(),
            own_signed: OwnSigned::new(node.clone(), options.jwks_allow.clone()),
            teams: TeamEpochs::new(node.catalog.clone()),
            recoveries: Recoveries::new(node.clone()),
        }
    }

    pub async fn issue(&self, secret: &Secret, grant: &Grant) -> Result<String> {
        Ok(secret.issue(grant, self.recoveries.of(grant.latest_epoch()).await?))
    }

    pub async fn authenticate(&self, token: &str) -> Result<Grant> {
        let grant = self.verify(token, None).await?;
        self.check(&grant).await.map(|()| grant)
    }

    /// The same for SQL, whose compute checks the token again. So a team's may pass unchecked if the catalog is silent, and
    /// one with a scope waits for the catalog only before it is refused.
    pub fn authenticate_sql(&self, from: &Place, token: &str) -> impl Future<Output = Result<Grant>> {
        self.authenticate_from(from, token, None)
    }

    /// The same for a shape, with what the token fixes of that. The grant alone would open more, so it must serve nothing else.
    pub async fn authenticate_shape(&self, from: &Place, token: &str) -> Result<(Grant, Option<Selection>)> {
        let mut shape = None;
        Ok((self.authenticate_from(from, token, Some(&mut shape)).await?, shape))
    }

    async fn authenticate_from(
        &self,
        from: &Place,
        token: &str,
        shape: Option<&mut Option<Selection>>,
    ) -> Result<Grant> {
        let grant = self.verify(token, shape).await;
        if grant.as_ref().is_err_and(|it| [AUTH_JWT_INVALID, AUTH_JWT_MISSING].contains(&&*it.code)) {
            Box::pin(from.count_stranger()).await?;
        }
        let grant = grant?;
        grant.require_unexpired()?;
        for (team, standing @ Standing { team_id, epoch, serial }) in grant.standings() {
            let seems_revoked =
                || self.teams.last_heard(team, team_id).is_some_and(|it| it.cover(epoch, serial));
            if serial.is_none() || seems_revoked() {
                standing.require_unrevoked(&self.teams.unless_silent(team, team_id).await.revoked)?;
            }
        }
        Ok(grant)
    }

    /// Checks the signature, be it the cluster's or a team's.
    async fn verify(&self, token: &str, shape: Option<&mut Option<Selection>>) -> Result<Grant> {
        match self.secrets.open(token) {
            Err(_) if token.contains('.') => {
                Box::pin(self.own_signed.open(token.trim(), &self.teams, shape)).await
            }
            Ok((grant, _, Some(recovery))) => self.recoveries.require(recovery).await.map(|()| grant),
            opened => Ok(opened?.0),
        }
    }

    /// Whether the grant still stands, as far as that can be told without its database's row.
    pub async fn check(&self, grant: &Grant) -> Result<()> {
        grant.require_unexpired()?;
        for (team, standing) in grant.standings() {
            standing.require_unrevoked(&*self.teams.leased(team, standing.team_id).await?)?;
        }
        Ok(())
    }

    /// Checks a team's token against the catalog itself, for a call that needs the catalog anyway.
    pub async fn confirm(&self, grant: &Grant) -> Result<()> {
        for (team, standing) in grant.standings() {
            standing.require_unrevoked(&self.teams.afresh(team, standing.team_id).await?)?;
        }
        Ok(())
    }

    /// What a compute needs to go on checking the grant.
    pub fn token(&self, grant: &Grant) -> Token {
        let of_team = |(team, Standing { team_id: id, epoch, serial }): (&str, Standing), mark, maker| {
            let now = Timestamp::now().0.saturating_sub(CLOCK_MARGIN.as_millis() as u64);
            let left = self.teams.time_left(id, epoch, serial);
            // One that is unchecked must not pass, whatever the compute's clock says.
            let good_until = Timestamp(if left.is_zero() { 0 } else { now + left.as_millis() as u64 });
            Token::Team {
                name: team.into(),
                id,
                epoch,
                good_until,
                serial,
                expires: grant.expires(),
                mark,
                maker,
            }
        };
        let maker = grant.owner().zip(grant.maker()).map(|maker| Box::new(of_team(maker, 0, None)));
        match *grant {
            Grant::Admin => Token::Admin,
            Grant::Database { epoch, expires, mark, .. } => Token::Database { epoch, expires, mark, maker },
            Grant::Team { ref name, id, epoch, mark, .. } => {
                of_team((name, Standing { team_id: id, epoch, serial: grant.serial() }), mark, maker)
            }
        }
    }
}
