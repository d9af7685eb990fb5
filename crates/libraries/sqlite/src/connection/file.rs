//! A file, as SQLite uses it.

use std::ffi::c_int;

use tokio::io::ReadBuf;

/// A failure is one of SQLite's result codes.
pub type Outcome<T = ()> = Result<T, c_int>;

pub trait File {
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

    /// Asked as a transaction begins to write: whether [`Self::touch`] is to hear of its writes.
    fn wants_paths(&mut self) -> bool {
        false
    }

    /// An entry of the tree with this root is about to change. The pages lead from the root to it, and may end with
    /// the first of its overflow pages.
    fn touch(&mut self, _root: u32, _path: &[u32]) {}

    /// A `VACUUM` is about to write every page.
    fn expect_overwrite(&mut self) -> Outcome {
        Ok(())
    }
}
