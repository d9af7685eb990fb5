//! The one binary: a local cluster, a single node of any role, and the commands that manage databases.

mod cli;
mod credentials;
mod manifest;
mod up;

use std::io;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{SigSet, Signal};
use tidewell::node;
use tidewell_allocator::Reusing;

#[global_allocator]
static ALLOCATOR: Reusing<mimalloc::MiMalloc> = Reusing(mimalloc::MiMalloc);

/// A process that finds its parent's id here ends when that parent does.
const PARENT_VARIABLE: &str = "TIDEWELL_PARENT_PID";

#[derive(Parser)]
#[command(version, about, args_override_self = true)]
enum Command {
    /// Run a whole cluster on this machine
    Up(up::Options),
    /// Create, import, export and manage databases
    Db(cli::Manage<cli::db::Command>),
    /// Run SQL on a database, or open a shell on it
    Sql(cli::shell::Options),
    /// Migrate or query each database of a group or a prefix
    Each(cli::Manage<cli::each::Command>),
    /// Copy the changed rows of a database, a group or a team into files of JSON lines
    Follow(cli::follow::Options),
    /// Manage teams, their quotas and their tokens
    Teams(cli::Manage<cli::teams::Command>),
    /// Manage a team's groups of databases, and their tokens
    Groups(cli::Manage<cli::keyring::Groups>),
    /// Make, list and revoke a team's named tokens
    Tokens(cli::Manage<cli::keyring::Tokens>),
    /// Manage the keys with which a team signs its own tokens
    Keys(cli::Manage<cli::keyring::Keys>),
    /// Show usage by the hour
    Usage(cli::usage::Options),
    /// Show the busiest databases or teams
    Top(cli::top::Options),
    /// List the management calls that changed or exported something
    Audit(cli::audit::Options),
    /// List, drain and retire nodes
    Nodes(cli::Manage<cli::nodes::Command>),
    /// Follow a rolling upgrade, and finalize it
    Upgrade(cli::Manage<cli::upgrade::Command>),
    /// Show and accept the report of a rebuilt catalog
    Rebuild(cli::Manage<cli::rebuild::Command>),
    /// Rebuild a database from the store alone, and verify it
    Check(cli::check::Options),
    /// Create the credentials file of a cluster on real machines, or rotate its secrets
    Credentials(credentials::Options),
    #[command(name = tidewell_node::HELPER_COMMAND, hide = true)]
    HelpNode,
    /// Run one node
    #[command(subcommand)]
    Node(Box<node::Role>),
}

fn main() -> ExitCode {
    match run(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        // Whoever read the output has seen enough, as `head` does.
        Err(error)
            if error
                .downcast_ref::<io::Error>()
                .is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) =>
        {
            ExitCode::FAILURE
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Up(options) => prepare_to_serve().and_then(|()| block_on(up::run(options))),
        Command::Db(manage) => block_on(manage.run(cli::db::run)),
        Command::Sql(options) => {
            let runtime =
                tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
            runtime.block_on(cli::shell::run(options))
        }
        Command::Each(manage) => block_on(cli::each::run(manage)),
        Command::Follow(options) => block_on(cli::follow::run(options)),
        Command::Teams(manage) => block_on(manage.run(cli::teams::run)),
        Command::Groups(manage) => block_on(manage.run(cli::keyring::groups)),
        Command::Tokens(manage) => block_on(manage.run(cli::keyring::tokens)),
        Command::Keys(manage) => block_on(manage.run(cli::keyring::keys)),
        Command::Usage(options) => block_on(cli::usage::run(options)),
        Command::Top(options) => block_on(cli::top::run(options)),
        Command::Audit(options) => block_on(cli::audit::run(options)),
        Command::Nodes(manage) => block_on(manage.run(cli::nodes::run)),
        Command::Upgrade(manage) => block_on(manage.run(cli::upgrade::run)),
        Command::Rebuild(manage) => block_on(manage.run(cli::rebuild::run)),
        Command::Check(options) => block_on(cli::check::run(options)),
        Command::Credentials(options) => credentials::run(options),
        Command::HelpNode => tidewell_node::help(),
        Command::Node(role) => prepare_to_serve().and_then(|()| node::run(*role)),
    }
}

/// Runs on the main thread, whose end is what a child's death signal waits for.
fn block_on(work: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

fn prepare_to_serve() -> Result<()> {
    let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max)?;
    // A write past a limit on file size then fails as it does on a full disk. Later threads inherit this.
    SigSet::from(Signal::SIGXFSZ).thread_block()?;
    if let Ok(parent) = std::env::var(PARENT_VARIABLE) {
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        anyhow::ensure!(
            parent == std::os::unix::process::parent_id().to_string(),
            "the parent process has ended"
        );
    }
    Ok(())
}

#[test]
fn the_options_are_consistent() {
    <Command as clap::CommandFactory>::command().debug_assert();
}
