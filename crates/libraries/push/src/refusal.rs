//! How a push fails.

use tidewell_hrana::{Error, code};

pub const START_AFRESH: &str = "Save what only this copy has, and delete its files";

pub fn refusal(why: impl std::fmt::Display) -> Error {
    Error::new(code::SQLITE_CONSTRAINT, format!("nothing of this push was stored, since {why}"))
}

pub fn ended() -> Error {
    refusal("its transaction has ended: push again")
}
