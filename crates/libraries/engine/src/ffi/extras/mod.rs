//! The functions that applications know from Turso, which preloads sqlean and `generate_series`.
//!
//! A user's own table of such a name hides the table-valued function, as it would any of SQLite's.

mod scalars;
mod series;
mod spread;

use std::ffi::c_int;

use super::functions::Registry;

pub(super) fn register(to: &Registry) -> Result<(), c_int> {
    scalars::register(to)?;
    spread::register(to)
}

pub(super) use series::register as register_series;
