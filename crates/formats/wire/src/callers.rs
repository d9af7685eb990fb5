//! Which roles may send a message. Its declaration lists them, and its receiver refuses all others.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    Gateway,
    Compute,
    Log,
    Page,
    Catalog,
    Store,
}

impl Role {
    pub const ALL: [Self; 6] =
        [Self::Gateway, Self::Compute, Self::Log, Self::Page, Self::Catalog, Self::Store];
}

/// A set of roles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Callers(u8);

impl Callers {
    pub const ANY: Self = Self::of(&Role::ALL);
    /// For what the members of the catalog say among themselves.
    pub const MEMBERS: Self = Self::of(&[Role::Catalog]);
    pub const NONE: Self = Self(0);

    pub const fn of(roles: &[Role]) -> Self {
        match roles {
            [] => Self::NONE,
            [role, others @ ..] => Self(1 << *role as u8 | Self::of(others).0),
        }
    }

    #[inline]
    pub const fn has(self, role: Role) -> bool {
        self.0 & 1 << role as u8 != 0
    }

    /// Those that are in both.
    #[must_use]
    #[inline]
    pub const fn and(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

/// `any`, or a list such as `[Gateway, Compute]`.
macro_rules! callers {
    (any) => {
        $crate::callers::Callers::ANY
    };
    ([$($role:ident),*]) => {
        const { $crate::callers::Callers::of(&[$($crate::callers::Role::$role),*]) }
    };
}
pub(crate) use callers;
