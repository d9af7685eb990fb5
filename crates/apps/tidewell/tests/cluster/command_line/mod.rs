//! The shell, imports and checks do what they say.

mod checks;
mod dump_bytes;
mod files;
mod follow;
mod management;
mod moves;
mod prompt;
mod runbooks;
mod scripts;
mod sound_files;
mod terminal;
mod wire;
