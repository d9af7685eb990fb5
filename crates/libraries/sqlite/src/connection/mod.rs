//! An open connection: its statements, its files, and the hooks by which it reaches its owner.

mod arguments;
mod columns;
mod context;
mod effects;
mod file;
mod handle;
mod hooks;
mod key;
mod nested;
mod patched;
mod scratch;
mod size;
mod statement;
mod value;
mod vfs;

pub use arguments::bind;
pub use context::{Context, HANDLE_KEY, handle_of, may_begin, may_work, own_handle};
pub use effects::{Cause, Effect, Watcher};
pub use file::{File, Outcome};
pub use handle::Handle;
pub use hooks::Hooks;
pub use key::Key;
pub use nested::Nested;
pub use scratch::ScratchFile;
pub use size::Size;
pub use statement::Statement;
pub use value::value_of;
pub use vfs::statement_unix_ms;
