//! What a statement asks for. Names and values are kept only as digests, and a collision costs only a wait.

use std::hash::{BuildHasher, Hash};
use std::ops::BitOr;

use rustc_hash::FxBuildHasher;

pub fn digest(value: impl Hash) -> u64 {
    FxBuildHasher.hash_one(value)
}

/// The digest of a table's name in lower case.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Table(pub u64);

/// The same for statements that differ only in their values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shape(pub u64);

/// Some of one table's columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Columns(u64);

impl Columns {
    pub const NONE: Self = Self(0);
    /// Whether the row is there.
    pub const EXISTENCE: Self = Self(1 << 63);
    /// What an insert or a delete changes.
    pub const ALL: Self = Self(!Self::END.0);
    /// The table's highest rowid.
    const END: Self = Self(1 << 62);

    /// In a very wide table, some columns share a bit.
    pub fn numbered(number: usize) -> Self {
        Self(1 << (number % 62))
    }

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    pub(crate) fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub(crate) fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl BitOr for Columns {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// The rows that begin with these values in one tree, which is a table or one of its indexes. The default names no tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Key {
    pub(crate) root: u32,
    length: u8,
    parts: [u64; 3],
}

impl Key {
    const END: Self = Self { root: u32::MAX, length: 0, parts: [0; 3] };

    /// Takes the digests of the values.
    pub fn new(root: u32, values: impl IntoIterator<Item = u64>) -> Self {
        let mut key = Self::default();
        for (part, value) in key.parts.iter_mut().zip(values) {
            (*part, key.length, key.root) = (value, key.length + 1, root);
        }
        key
    }

    pub(crate) fn parts(&self) -> &[u64] {
        &self.parts[..self.length.into()]
    }

    pub(crate) fn is_in(&self, root: u32) -> bool {
        self.root == root && root != 0
    }

    /// `None` if the keys don't tell.
    fn overlaps(&self, other: &Self) -> Option<bool> {
        self.is_in(other.root).then(|| self.parts().iter().zip(other.parts()).all(|(own, its)| own == its))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Claim {
    pub table: Table,
    pub key: Key,
    /// The columns that its answer is taken to show.
    pub told: Columns,
    /// Those on which its answer could depend at all.
    pub read: Columns,
    pub written: Columns,
    /// Its statement has conflicted of late, so it counts as meeting any claim whose key doesn't rule that out.
    pub is_wide: bool,
}

impl Claim {
    pub fn on(table: Table) -> Self {
        let none = Columns::NONE;
        Self { table, key: Key::default(), told: none, read: none, written: none, is_wide: false }
    }

    /// For a statement that adds rows whose rowids SQLite chooses at the commit.
    pub fn moving_end_of(table: Table) -> Self {
        Self { key: Key::END, written: Columns::END, ..Self::on(table) }
    }

    /// For one that reserves its rowids.
    pub fn reading_end_of(table: Table) -> Self {
        Self { key: Key::END, told: Columns::END, ..Self::on(table) }
    }

    /// The same for any two in one tree that could overlap.
    pub(crate) fn row(&self) -> u64 {
        digest((self.table, self.key.root, self.key.parts[0]))
    }

    pub(crate) fn widened(self) -> Self {
        Self { told: self.told | self.read, is_wide: true, ..self }
    }

    pub(crate) fn shows_values(&self) -> bool {
        !self.told.without(Columns::EXISTENCE).is_empty()
    }

    pub(crate) fn shares_rows_with(&self, other: &Self) -> bool {
        self.table == other.table && self.key.overlaps(&other.key).unwrap_or(self.is_wide)
    }

    /// Whether its transaction may have found here the row that it then writes by another key.
    pub(crate) fn may_lead_to(&self, writer: &Self) -> bool {
        self.table == writer.table
            && self.told.meets(writer.written)
            && self.key.overlaps(&writer.key).is_none()
    }

    pub(crate) fn is_spoiled_by(&self, writer: &Self) -> bool {
        self.told.meets(writer.written) && self.shares_rows_with(writer)
    }
}

#[derive(Default)]
pub struct Statement {
    pub shape: Shape,
    pub claims: Vec<Claim>,
    /// The table in which it reserves rowids, and how many.
    pub appends: Option<(Table, u32)>,
    /// The digests of its arguments.
    pub values: Vec<u64>,
}
