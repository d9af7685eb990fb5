//! The commands that are clients of a cluster. They use only its outer interface, except for `check`.

pub mod audit;
pub mod check;
mod client;
pub mod db;
mod diff;
mod dump;
pub mod each;
mod encoding;
mod files;
pub mod follow;
pub mod keyring;
mod literal;
mod losses;
pub mod nodes;
mod print;
pub mod rebuild;
pub mod shell;
mod source;
mod statements;
pub mod teams;
mod time;
mod token;
pub mod top;
pub mod upgrade;
pub mod usage;

use anyhow::Result;

pub use client::{Client, Target};

/// A group of management commands, with the options that they share.
#[derive(clap::Args)]
pub struct Manage<C: clap::Subcommand> {
    /// Print the answer as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: C,
}

impl<C: clap::Subcommand> Manage<C> {
    pub async fn run(self, command: impl AsyncFnOnce(C, &Client) -> Result<print::Report>) -> Result<()> {
        command(self.command, &self.target.connect()?).await?.print(self.json)
    }
}
