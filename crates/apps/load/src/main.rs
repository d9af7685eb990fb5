use std::process::ExitCode;

use clap::Parser;
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

fn main() -> anyhow::Result<ExitCode> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
    // Once there are threads, each growth of the table of open files would stall every new connection.
    let highest = fcntl(std::io::stderr(), FcntlArg::F_DUPFD_CLOEXEC(most.min(32_000) as i32 - 1))?;
    nix::unistd::close(highest)?;
    let report = tokio::runtime::Runtime::new()?.block_on(tidewell_load::Cli::parse().run())?;
    print!("{report}");
    Ok(report
        .verdict()
        .inspect_err(|error| eprintln!("{error}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS))
}
