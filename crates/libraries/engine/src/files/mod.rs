//! The files that SQLite believes it has.

mod database;
mod digits;
pub mod header;
mod kept;
mod scratch;
mod spare_pages;
mod spill;
mod write_buffer;

use std::ffi::c_int;

use tokio::io::ReadBuf;

pub(crate) use database::{DatabaseFile, SchemaVersion};
pub use digits::Digits;
pub(crate) use kept::{Keepers, KeptPages};
pub(crate) use scratch::ScratchFile;
pub use spare_pages::recycle_page;
pub use write_buffer::{ChangedPage, Commit};

/// A failure is one of SQLite's result codes.
pub(crate) type Outcome<T = ()> = Result<T, c_int>;

pub(crate) trait File {
    /// What it leaves of `into` reads as zeros.
    fn read(&mut self, offset: u64, into: &mut ReadBuf<'_>) -> Outcome;

    fn write(&mut self, offset: u64, bytes: &[u8]) -> Outcome;

    fn truncate(&mut self, length: u64) -> Outcome;

    fn length(&self) -> u64;

    fn lock(&mut self, _level: c_int) -> Outcome {
        Ok(())
    }

    fn unlock(&mut self, _level: c_int) -> Outcome {
        Ok(())
    }

    fn commit(&mut self) -> Outcome {
        Ok(())
    }

    /// A `VACUUM` is about to write every page.
    fn expect_overwrite(&mut self) -> Outcome {
        Ok(())
    }
}
