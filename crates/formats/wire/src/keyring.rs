//! A team's *keyring*: its groups, its named tokens and its signing keys.
//!
//! Each has a serial number, which its tokens carry. Serials only rise, and one that has left the keyring is revoked. So a
//! node needs to know only the [`Revocations`], and takes a token that is newer than its knowledge without asking.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewell_core::{DatabaseId, Timestamp};

use crate::answer::Answer;
use crate::leaps::is_suspension;
use crate::signed::Fingerprint;

pub const DEFAULT_GROUP: &str = "default";

/// Its order is stored, as is that of the other enums here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Access {
    ReadOnly,
    ReadWrite,
    /// SQL, and management calls too.
    Manage,
}

/// Which of its team's databases a token opens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    All,
    Group(String),
    Prefix(String),
    Database(String),
    /// A prefix, with more to it.
    Previews(Box<Previews>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Previews {
    pub prefix: String,
    /// A database outside the prefix, whose present state it may branch and compare with.
    pub branch_from: Option<String>,
    /// It adds no database while so many have the prefix.
    pub databases_max: Option<u64>,
}

impl Reach {
    pub fn prefix(&self) -> Option<&str> {
        match self {
            Self::Prefix(prefix) => Some(prefix),
            Self::Previews(previews) => Some(&previews.prefix),
            Self::All | Self::Group(_) | Self::Database(_) => None,
        }
    }

    pub fn covers(&self, name: &str, group: Option<&str>) -> bool {
        match self {
            Self::All => true,
            Self::Group(own) => own == group.unwrap_or(DEFAULT_GROUP),
            Self::Prefix(prefix) => name.starts_with(prefix),
            Self::Previews(previews) => name.starts_with(&previews.prefix),
            Self::Database(own) => own == name,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    pub access: Access,
    pub reach: Reach,
    pub expires: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PublicKeys {
    Pem(String),
    JwksUrl(String),
}

/// Whose signature a team trusts, and what its tokens must claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signer {
    pub keys: PublicKeys,
    pub issuer: Option<String>,
    pub audience: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Group,
    Token(Terms),
    Signer(Signer),
}

/// Each kind has names, and a limit, of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Group,
    Token,
    Signer,
}

impl Kind {
    pub fn noun(self) -> &'static str {
        match self {
            Self::Group => "group",
            Self::Token => "token",
            Self::Signer => "signing key",
        }
    }

    pub fn count_max(self) -> usize {
        match self {
            Self::Group => 100,
            Self::Token => 1000,
            Self::Signer => 8,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key {
    /// Drawn when it is made.
    pub id: u64,
    pub name: String,
    pub serial: u64,
    /// The team's, when it was made. A later one ends all but a group.
    pub epoch: u32,
    pub made: Timestamp,
    pub purpose: Purpose,
}

impl Key {
    pub fn kind(&self) -> Kind {
        match self.purpose {
            Purpose::Group => Kind::Group,
            Purpose::Token(_) => Kind::Token,
            Purpose::Signer(_) => Kind::Signer,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keyring {
    pub next_serial: u64,
    /// In order of serial.
    pub keys: Vec<Key>,
}

impl Default for Keyring {
    fn default() -> Self {
        let (name, made) = (DEFAULT_GROUP.into(), Timestamp(0));
        Self {
            next_serial: 1,
            keys: vec![Key { id: 0, name, serial: 0, epoch: 0, made, purpose: Purpose::Group }],
        }
    }
}

impl Keyring {
    pub fn is_full(&self, kind: Kind) -> bool {
        self.keys.iter().filter(|key| key.kind() == kind).count() >= kind.count_max()
    }

    pub fn find(&self, kind: Kind, name: &str) -> Option<&Key> {
        self.keys.iter().find(|key| key.kind() == kind && key.name == name)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyChange {
    /// It gets the next serial. The one that it brings is the next that its sender saw. It is superseded if any since that
    /// is revoked, so that a late copy can't bring a key back.
    Add(Box<Key>),
    /// A group must have no databases.
    Remove { id: u64 },
    /// Gives the key that has this serial, if any has, the next one.
    Rotate { serial: u64 },
    /// An `Add` of a key that ends with `secret`. Keys that are in its way go, if none of `accepted` is their secret.
    AddUnder { key: Box<Key>, secret: Fingerprint, accepted: Vec<Fingerprint> },
}

/// Which of a team's tokens have been revoked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    /// All those of earlier epochs.
    pub epoch: u32,
    /// In order, with gaps between them.
    pub serials: Vec<Range<u64>>,
}

impl Revocations {
    pub fn cover(&self, epoch: u32, serial: Option<u64>) -> bool {
        let is_listed = |serial| {
            let next = self.serials.get(self.serials.partition_point(|range| range.end <= serial));
            next.is_some_and(|range| range.contains(&serial))
        };
        epoch < self.epoch || serial.is_some_and(is_listed)
    }

    /// Whether only a rebuild's suspension covers such a token. That may have been lifted since, so only a lease can
    /// speak for it.
    pub fn only_suspend(&self, epoch: u32, serial: Option<u64>) -> bool {
        is_suspension(self.epoch) && epoch < self.epoch && !self.cover(self.epoch, serial)
    }

    /// Takes in news, which may come out of order.
    pub fn merge(&mut self, news: &Self) {
        if self.epoch < news.epoch || is_suspension(self.epoch) {
            self.epoch = news.epoch;
        }
        if self.serials != news.serials {
            self.serials.extend_from_slice(&news.serials);
            self.serials.sort_by_key(|range| range.start);
            self.serials.dedup_by(|next, kept| {
                let touches = next.start <= kept.end;
                if touches {
                    kept.end = kept.end.max(next.end);
                }
                touches
            });
        }
    }
}

/// Reads a team and its keys, without the tokens and signing keys that have ended with their secrets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadKeyringUnder {
    pub team: String,
    pub accepted: Vec<Fingerprint>,
}

/// Reads a team's id and its revocations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadRevocations(pub String);

/// How far a member has got in its list of the teams whose revocations have changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// Drawn whenever a member begins a list.
    pub list: u64,
    pub length: u64,
}

/// Asks for which teams a [`ReadRevocations`] would give something else now than it would have at an earlier answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RenewLeases(pub Option<Bookmark>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    pub bookmark: Bookmark,
    /// Their ids. Absent if the leader can't tell.
    pub changed: Option<Vec<u64>>,
}

crate::calls! {
    0x0449: VouchForTeam => Option<Revocations>, from [Compute];
    0x0448: TeamRevoked => (), from [Gateway];
    0x014c: RenewLeases => Answer<Renewal>, from [Gateway, Compute];
    0x014b: ReadKeyringUnder => Answer<Option<(crate::team::Team, Keyring)>>, from [Gateway];
    0x0149: ReadRevocations => Answer<Option<(u64, Revocations)>>, from [Gateway, Compute];
}

/// Tells a database's primary, or all of a compute's that are the team's, which of the team's tokens are revoked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TeamRevoked {
    pub database: Option<DatabaseId>,
    pub team: String,
    pub revocations: Revocations,
}

/// From a replica that can't hear the catalog to the primary: the revocations of the team with this id, with
/// every one that has returned.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VouchForTeam {
    pub database: DatabaseId,
    pub team: u64,
}

#[test]
fn old_news_takes_no_revocation_back() {
    let mut known = Revocations { epoch: 2, serials: vec![1..2, 4..9] };
    known.merge(&Revocations { epoch: 1, serials: vec![2..3, 5..6] });
    assert_eq!(Vec::from_iter((0..10).filter(|serial| !known.cover(2, Some(*serial)))), [0, 3, 9]);
    assert_eq!([1, 2].map(|epoch| known.cover(epoch, None)), [true, false]);
}
