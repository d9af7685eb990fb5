//! What a token grants, and to whom. No I/O.

pub mod first_version;
mod names;

use serde::{Deserialize, Serialize};
use tidewell_core::format::FormatError;
use tidewell_core::{DatabaseId, Format, TeamId, Timestamp};
use tidewell_hrana::code::{AUTH_JWT_EXPIRED, AUTH_JWT_INVALID};
use tidewell_wire::guard::{Guard, TeamToken};
use tidewell_wire::keyring::{Access, Reach, Revocations, Terms};
use tidewell_wire::names::split;
use tidewell_wire::rebuild::{SERIALS_IN_AN_EPOCH, is_suspension};
use tidewell_wire::row::Row;
use tidewell_wire::team::Team;

use crate::failure::{Failure, Result};

const REVOKED: &str = "the token has been revoked";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    Admin,
    Team {
        name: String,
        id: u64,
        epoch: u32,
        /// See [`mark`].
        mark: u64,
        /// Absent for a token that the admin made for the team.
        scope: Option<Box<Scope>>,
    },
    /// `owner` is the database's team. It grants nothing. Once the token is opened, `name` is the full name.
    Database {
        name: String,
        id: DatabaseId,
        epoch: u32,
        read_only: bool,
        expires: Option<Timestamp>,
        owner: Option<String>,
        mark: u64,
        /// The named token that made it, with which it ends.
        maker: Option<Standing>,
    },
}

const RANDOM_BITS: u32 = 22;

/// A token's mark: the second by which it was issued, and then bits by which a compute tells it from others.
pub(crate) fn mark(issued: Timestamp, drawn: u32) -> u64 {
    issued.0.div_ceil(1000).min(u32::MAX.into()) << 32 | u64::from(drawn)
}

/// The mark of a token that is issued now. Its drawn bits begin with the milliseconds that are left of the second.
fn new_mark() -> u64 {
    // A commit of this same millisecond may have come first.
    let by = Timestamp::now().0 + 1;
    let ms_left = (by.next_multiple_of(1000) - by) as u32;
    mark(Timestamp(by), ms_left << RANDOM_BITS | rand::random_range(0..1 << RANDOM_BITS))
}

/// What a team's [`Revocations`] know a token by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub(crate) team_id: u64,
    pub(crate) epoch: u32,
    pub(crate) serial: Option<u64>,
}

impl Standing {
    pub(crate) fn require_unrevoked(self, revoked: &Revocations) -> Result<()> {
        require_epoch(self.epoch, revoked.epoch)?;
        if revoked.cover(self.epoch, self.serial) {
            Err(Failure::unauthorized(AUTH_JWT_INVALID, REVOKED))
        } else {
            Ok(())
        }
    }
}

/// What a token from a key of its team's keyring may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// The key's name in the audit log.
    pub key: String,
    pub serial: u64,
    pub terms: Terms,
    /// The named token that made it, with which it ends.
    pub maker: Option<Standing>,
}

impl Format for Grant {
    const NAME: &'static str = "token";
    const MAGIC: [u8; 4] = *b"TWtk";
    const VERSION: u16 = 2;

    fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        match Self::payload(bytes) {
            Err(FormatError::Version(_, 1)) => first_version::Grant::decode(bytes).map(Into::into),
            payload => postcard::from_bytes(payload?).map_err(|_| FormatError::Malformed(Self::NAME)),
        }
    }
}

/// The part of a row that decides who may use it.
#[derive(Clone, Debug)]
pub struct Tenancy {
    pub database: DatabaseId,
    pub name: String,
    pub team: Option<String>,
    group: Option<String>,
    token_id: DatabaseId,
    token_epoch: u32,
}

impl From<&Row> for Tenancy {
    fn from(row: &Row) -> Self {
        Self {
            database: row.id,
            name: row.name.clone(),
            team: row.team.clone(),
            group: row.extras.group.clone(),
            token_id: row.token_id(),
            token_epoch: row.token_epoch,
        }
    }
}

impl Grant {
    pub fn for_team(name: &str, id: u64, epoch: u32) -> Self {
        Self::Team { name: name.into(), id, epoch, mark: new_mark(), scope: None }
    }

    pub fn within(team: &Team, scope: Scope) -> Self {
        Self::Team {
            name: team.name.clone(),
            id: team.id,
            epoch: team.token_epoch,
            mark: new_mark(),
            scope: Some(scope.into()),
        }
    }

    pub fn for_database(row: &Row, read_only: bool, expires: Option<Timestamp>) -> Self {
        Self::Database {
            name: row.own_name().into(),
            id: row.token_id(),
            epoch: row.token_epoch,
            read_only,
            expires,
            owner: row.team.clone(),
            mark: new_mark(),
            maker: None,
        }
    }

    /// Has a new token end no later than the caller's, if that is a named one.
    pub fn made_by(mut self, caller: &Self) -> Self {
        let (expires, maker) = match &mut self {
            Self::Database { expires, maker, .. } => (expires, maker),
            Self::Team { scope: Some(scope), .. } => (&mut scope.terms.expires, &mut scope.maker),
            _ => return self,
        };
        *expires = expires.iter().copied().chain(caller.expires()).min();
        *maker = caller.standing().filter(|standing| standing.serial.is_some());
        self
    }

    /// Whether it opens the database that now has this name.
    pub fn check(&self, name: &str, tenancy: &Tenancy) -> Result<()> {
        match self {
            Self::Admin => Ok(()),
            Self::Team { name: team, .. }
                if tenancy.team.as_ref() == Some(team)
                    && self.reach().covers(split(&tenancy.name).0, tenancy.group.as_deref()) =>
            {
                Ok(())
            }
            Self::Team { .. } => Err(Failure::no_database(name)),
            Self::Database { id, .. } if *id != tenancy.token_id => Err(Failure::unauthorized(
                AUTH_JWT_INVALID,
                "the token was made for an earlier database of this name",
            )),
            Self::Database { epoch, .. } => require_epoch(*epoch, tenancy.token_epoch),
        }
    }

    pub fn scope(&self) -> Option<&Scope> {
        if let Self::Team { scope, .. } = self { scope.as_deref() } else { None }
    }

    pub fn reach(&self) -> &Reach {
        self.scope().map_or(&Reach::All, |scope| &scope.terms.reach)
    }

    /// What it may do with the database that it may `branch_from`, if this name is that one's. Nothing that is read under
    /// this may leave but the schema, or a branch of the present state.
    pub fn as_brancher_of(&self, name: &str) -> Option<Self> {
        let Reach::Previews(previews) = self.reach() else { return None };
        let parent = previews.branch_from.as_ref().filter(|parent| *parent == split(name).0)?;
        let mut brancher = self.clone();
        if let Self::Team { scope: Some(scope), .. } = &mut brancher {
            (scope.terms.access, scope.terms.reach) = (Access::ReadOnly, Reach::Database(parent.clone()));
        }
        Some(brancher)
    }

    pub fn access(&self) -> Access {
        match self {
            Self::Database { read_only: true, .. } => Access::ReadOnly,
            Self::Database { .. } => Access::ReadWrite,
            _ => self.scope().map_or(Access::Manage, |scope| scope.terms.access),
        }
    }

    /// An application's token and its users' may not, since a team has only a few turns at exports.
    pub fn may_export(&self) -> bool {
        self.access() != Access::ReadWrite && !matches!(self.reach(), Reach::Database(_))
    }

    /// As with exports, a team has only a few turns at that.
    pub fn may_query_each(&self) -> bool {
        self.may_export() && !matches!(self, Self::Database { .. })
    }

    /// When it was issued, unless it may read all history. That is 0 for one from before any local copy could be made.
    pub fn history_from(&self) -> Option<Timestamp> {
        let (Self::Team { mark, .. } | Self::Database { mark, .. }) = self else { return None };
        // A token that a team has signed itself says only in which second that was.
        let seconds = (mark >> 32) + u64::from(matches!(self.reach(), Reach::Database(_)));
        (self.access() != Access::Manage).then_some(Timestamp(seconds * 1000))
    }

    /// The same to the millisecond, where that is known. Release 0.2.0 drew all of a mark's lower bits, and had stopped issuing
    /// tokens by `upgraded`.
    pub fn exact_history_from(&self, upgraded: Timestamp) -> Option<Timestamp> {
        let (Self::Team { mark, .. } | Self::Database { mark, .. }) = self else { return None };
        let ms_left =
            if matches!(self.reach(), Reach::Database(_)) { 0 } else { *mark as u32 >> RANDOM_BITS };
        let by = self.history_from()?;
        Some(Timestamp(by.0.saturating_sub(ms_left.into())).max(by.min(upgraded)))
    }

    pub fn expires(&self) -> Option<Timestamp> {
        if let Self::Database { expires, .. } = self { *expires } else { self.scope()?.terms.expires }
    }

    pub(crate) fn serial(&self) -> Option<u64> {
        self.scope().map(|scope| scope.serial)
    }

    fn standing(&self) -> Option<Standing> {
        let Self::Team { id, epoch, .. } = *self else { return None };
        Some(Standing { team_id: id, epoch, serial: self.serial() })
    }

    pub(crate) fn maker(&self) -> Option<Standing> {
        if let Self::Database { maker, .. } = self { *maker } else { self.scope()?.maker }
    }

    /// Its own and its maker's, with the team's name.
    pub(crate) fn standings(&self) -> impl Iterator<Item = (&str, Standing)> {
        self.owner().zip(self.standing()).into_iter().chain(self.owner().zip(self.maker()))
    }

    /// The highest of its epochs, and of those from which its keys have their serials.
    pub(crate) fn latest_epoch(&self) -> u32 {
        let own = if let Self::Database { epoch, .. } = self { *epoch } else { 0 };
        let of_key = |it: Standing| (it.serial.unwrap_or(0) / SERIALS_IN_AN_EPOCH) as u32;
        self.standings().map(|(_, it)| it.epoch.max(of_key(it))).fold(own, u32::max)
    }

    /// For a command that is to apply only while this token stands.
    pub fn guard(&self) -> Guard {
        let token = |(team, it): (&str, Standing)| TeamToken {
            team: team.into(),
            team_id: it.team_id,
            epoch: it.epoch,
            serial: it.serial,
        };
        Guard { tokens: self.standings().map(token).collect(), expires: self.expires(), named: None }
    }

    /// Whether its team's revocations can end it.
    pub fn rests_on_team(&self) -> bool {
        self.standings().next().is_some()
    }

    pub(crate) fn require_unexpired(&self) -> Result<()> {
        match self.expires() {
            Some(expires) if expires <= Timestamp::now() => {
                Err(Failure::unauthorized(AUTH_JWT_EXPIRED, "the token has expired"))
            }
            _ => Ok(()),
        }
    }

    pub fn team(&self) -> Option<&str> {
        if let Self::Team { name, .. } = self { Some(name) } else { None }
    }

    /// Its own team, or its database's.
    pub fn owner(&self) -> Option<&str> {
        if let Self::Database { owner, .. } = self { owner.as_deref() } else { self.team() }
    }

    /// Whose shares of the gateway its calls use.
    pub fn tenant(&self) -> TeamId {
        match self {
            Self::Admin => TeamId::NONE,
            Self::Team { name, .. } => TeamId::of(name),
            Self::Database { owner, id, .. } => TeamId::of_database(owner.as_deref(), *id),
        }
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

    /// The group that a list of this team's databases keeps to.
    pub fn group_to_list(&self, team: Option<&str>, asked: Option<String>) -> Result<Option<String>> {
        match (self.reach(), asked) {
            (Reach::Group(own), Some(asked)) if *own != asked => {
                Err(Failure::forbidden("the token is for another group"))
            }
            (Reach::Group(own), _) => Ok(Some(own.clone())),
            (_, Some(_)) if team.is_none() => {
                Err(Failure::bad_request("the admin must name the group's team"))
            }
            (_, asked) => Ok(asked),
        }
    }

    /// For a row that is to be made, or renamed so.
    pub fn require_reach(&self, row: &Row) -> Result<()> {
        let is_within = self.reach().covers(row.own_name(), row.extras.group.as_deref());
        is_within
            .then_some(())
            .ok_or_else(|| Failure::forbidden("the database would be outside the token's group or prefix"))
    }

    pub fn require_whole_team(&self) -> Result<()> {
        let why = "this call needs a token for all of the team's databases";
        if *self.reach() == Reach::All { Ok(()) } else { Err(Failure::forbidden(why)) }
    }

    pub fn require_admin(&self) -> Result<()> {
        if *self == Self::Admin { Ok(()) } else { Err(Failure::forbidden("this call needs the admin token")) }
    }
}

fn require_epoch(epoch: u32, current: u32) -> Result<()> {
    let message = match is_suspension(current) {
        _ if epoch >= current => return Ok(()),
        true => {
            "the token is from before a rebuild of the catalog, and is suspended or revoked: see `tidewell rebuild show`"
        }
        false => REVOKED,
    };
    Err(Failure::unauthorized(AUTH_JWT_INVALID, message))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use tidewell_wire::signed::Signer;

    use super::*;

    fn database_grant(epoch: u32) -> Grant {
        Grant::Database {
            name: "a".into(),
            id: DatabaseId(1),
            epoch,
            read_only: true,
            expires: None,
            owner: None,
            mark: 7,
            maker: None,
        }
    }

    #[test]
    fn a_marks_milliseconds_count_only_after_the_upgrade() {
        let grant = |mark| Grant::Team {
            name: "red".into(),
            id: 1,
            epoch: 0,
            mark,
            scope: Some(
                Scope {
                    key: "login".into(),
                    maker: None,
                    serial: 1,
                    terms: Terms { access: Access::ReadOnly, reach: Reach::All, expires: None },
                }
                .into(),
            ),
        };
        let old = grant(mark(Timestamp(7000), 900 << RANDOM_BITS));
        let from = [0, 6500, 9000].map(|upgraded| old.exact_history_from(Timestamp(upgraded)).unwrap().0);
        assert_eq!(from, [6100, 6500, 7000]);
        let before = Timestamp::now().0;
        let issued = grant(new_mark()).exact_history_from(Timestamp(0)).unwrap().0;
        assert!((before + 1..=Timestamp::now().0 + 1).contains(&issued));
    }

    #[test]
    fn a_grant_opens_only_its_own_databases() {
        let status = |grant: &Grant, id, team: Option<&str>, token_epoch| {
            let tenancy = Tenancy {
                database: DatabaseId(id),
                name: "a".into(),
                team: team.map(Into::into),
                group: None,
                token_id: DatabaseId(id),
                token_epoch,
            };
            grant.check("a", &tenancy).map_or_else(|failure| failure.status.as_u16(), |()| 200)
        };
        let team = Grant::for_team("red", 1, 0);
        assert_eq!([Some("red"), Some("blue"), None].map(|of| status(&team, 1, of, 0)), [200, 404, 404]);
        let token = database_grant(3);
        assert_eq!([(1, 3), (2, 3), (1, 4)].map(|(id, at)| status(&token, id, None, at)), [200, 401, 401]);
    }

    #[test]
    fn a_self_signed_token_may_read_no_history_from_the_second_of_its_issue() {
        let terms = Terms { access: Access::ReadOnly, reach: Reach::Database("a".into()), expires: None };
        let scope = Some(Scope { key: "login".into(), serial: 1, terms, maker: None }.into());
        let grant =
            Grant::Team { name: "red".into(), id: 1, epoch: 0, mark: mark(Timestamp(7000), 0), scope };
        assert_eq!(grant.history_from(), Some(Timestamp(8000)));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_changed_token_grants_nothing(epoch: u32, at: prop::sample::Index, other in "[A-Za-z0-9_-]") {
            let signer = Signer::new(&["secret"], "tidewell token");
            let token = signer.seal(&database_grant(epoch));
            prop_assert_eq!(signer.open(&token), Some(database_grant(epoch)));
            prop_assert_eq!(Signer::new(&["secret"], "tidewell baton").open::<Grant>(&token), None);
            let (mut changed, at) = (token.clone(), at.index(token.len()));
            changed.replace_range(at..=at, &other);
            prop_assert!(changed == token || signer.open::<Grant>(&changed).is_none());
        }
    }
}
