//! What a branch uses of its ancestors' objects.

use std::collections::BTreeMap;

use crate::{DatabaseId, Generation};

/// Some of one database's objects, by generation and nonce, with their lengths.
pub type Lent = BTreeMap<(Generation, u64), u64>;

/// By the objects' owner.
pub type Loans = BTreeMap<DatabaseId, Lent>;
