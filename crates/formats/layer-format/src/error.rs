//! Failures, sorted by the caller's next move.

use std::fmt::{self, Display};
use std::sync::Arc;

use tidewell_core::{FormatError, PageNo, Position, Suspect, Timestamp};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// Try again later.
    #[error("the object store is unavailable: {0}")]
    Unavailable(String),
    /// Try again later. The store has shown this damage, and has then failed to say whether remnants make up for it.
    #[error("the object store is unavailable: {0}, and what was saved of it can't be read just now")]
    Unsure(Box<Error>),
    /// Try again once there is room.
    #[error("a scratch file failed: {0}")]
    Scratch(Arc<std::io::Error>),
    /// Load the head again. If it still names the object, this is damage.
    #[error("{0} is missing")]
    Missing(ObjectName),
    #[error("{what} is damaged: {cause}")]
    Damaged { what: String, cause: String, suspect: Option<Suspect> },
    #[error("position {position} is outside the history, which runs from position {floor} to {newest}")]
    OutsideHistory { position: Position, floor: Position, newest: Position },
    #[error("that time is before the history, which starts at position {floor}")]
    BeforeHistory { floor: Position, since: Timestamp },
    #[error("page {page} is not among the database's {page_count}")]
    NoSuchPage { page: PageNo, page_count: u32 },
}

/// An object as an error names it. Tenants read errors, so this is its name among its database's objects, and not its
/// key in the store.
#[derive(Clone, Debug, PartialEq)]
pub struct ObjectName(String);

impl ObjectName {
    pub fn of(key: &str) -> Self {
        let within = key.strip_prefix(crate::ROOT).and_then(|rest| rest.split_once('/'));
        Self(within.map_or(key, |(_database, name)| name).into())
    }

    /// Unless it is a large transaction's manifest.
    fn suspect(&self, piece: Option<(u32, u32)>) -> Option<Suspect> {
        crate::ObjectId::named(self.0.rsplit('/').next()?).map(|id| id.suspected(piece))
    }
}

impl Display for ObjectName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the object {}", self.0)
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Scratch(error.into())
    }
}

impl Error {
    pub fn stopping() -> Self {
        Self::Unavailable("the process is stopping".into())
    }

    /// Whether trying again would give the same, if the head that names the object is still the database's.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged { .. })
    }

    pub fn damaged(what: impl Display, cause: impl Display) -> Self {
        Self::Damaged { what: what.to_string(), cause: cause.to_string(), suspect: None }
    }

    pub fn cut_short(key: &str) -> Self {
        Self::in_store(key, None, "it is cut short")
    }

    pub(crate) fn in_store(key: &str, piece: Option<(u32, u32)>, cause: impl Display) -> Self {
        let name = ObjectName::of(key);
        Self::Damaged { what: name.to_string(), cause: cause.to_string(), suspect: name.suspect(piece) }
    }

    /// What to ask the store for, to learn whether this is lasting damage.
    pub fn suspect(&self) -> Option<Suspect> {
        match self {
            Self::Missing(name) => name.suspect(None),
            Self::Damaged { suspect, .. } => *suspect,
            Self::Unsure(damage) => damage.suspect(),
            _ => None,
        }
    }

    pub fn never_written(page: PageNo) -> Self {
        Self::damaged(format_args!("page {page}"), "it was added without an image")
    }

    pub fn in_page(page: PageNo) -> impl Fn(FormatError) -> Self {
        move |cause| Self::damaged(format_args!("page {page}"), cause)
    }
}
