//! Runs a profile's `credential_process` for a node that is confined.
//!
//! That program may need any file, and would inherit the node's limits. So the node first starts a *helper*, which stays
//! outside them and does nothing but run it. The node's standard input becomes a socket to the helper, and so lasts when
//! the node starts again in place. Each line that it sends is a number, which comes back with the keys.

use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Command;
use std::sync::OnceLock;

use anyhow::Context;
use nix::sys::signal::{SigSet, Signal};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::refuse;
use crate::store_keys::{KeySource, Provided};

/// The hidden command of `tidewell` that calls [`help_with_keys`].
pub const HELPER_COMMAND: &str = "run-credential-process";

static HELPER: OnceLock<Mutex<BufReader<UnixStream>>> = OnceLock::new();

#[derive(Serialize, Deserialize)]
struct Fetched {
    asked: String,
    keys: Result<Provided, String>,
}

fn standard_input() -> io::Result<UnixStream> {
    Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
}

pub(crate) fn start_helper() -> anyhow::Result<()> {
    let start = || -> anyhow::Result<()> {
        let (ours, theirs) = UnixStream::pair()?;
        // It ends when this process does, and the socket with it.
        Command::new("/proc/self/exe").arg(HELPER_COMMAND).stdin(OwnedFd::from(theirs)).spawn()?;
        Ok(nix::unistd::dup2_stdin(ours)?)
    };
    start().context("can't start the helper that runs the credential_process")
}

pub(crate) fn use_helper() -> io::Result<()> {
    let socket = standard_input()?;
    HELPER.get_or_init(|| BufReader::new(socket).into());
    Ok(())
}

/// Gives `None` if this process has no helper, and may run the program itself.
pub(crate) async fn ask_helper() -> Option<anyhow::Result<Provided>> {
    let helper = HELPER.get()?;
    let ask = || {
        let (mut helper, asked) = (helper.lock(), rand::random::<u64>().to_string());
        helper.get_mut().write_all(format!("{asked}\n").as_bytes()).ok()?;
        // An answer to the program that this process was before may come first.
        let answers = (&mut *helper).lines().map_while(Result::ok);
        answers.filter_map(|line| serde_json::from_str::<Fetched>(&line).ok()).find(|it| it.asked == asked)
    };
    let Ok(Some(Fetched { keys, .. })) = tokio::task::spawn_blocking(ask).await else {
        refuse("the helper that runs the credential_process has ended, and only a new node can start another")
    };
    Some(keys.map_err(anyhow::Error::msg))
}

/// The helper's whole life.
pub fn help_with_keys() -> anyhow::Result<()> {
    // A supervisor may signal every process of the node, which needs keys while it drains.
    SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]).thread_block()?;
    let socket = standard_input()?;
    // The program inherits this, and mustn't read the node's requests.
    nix::unistd::dup2_stdin(std::fs::File::open("/dev/null")?)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    for asked in BufReader::new(&socket).lines().map_while(Result::ok) {
        let keys = runtime.block_on(KeySource::Process.fetch("")).map_err(|error| format!("{error:#}"));
        if writeln!(&socket, "{}", serde_json::to_string(&Fetched { asked, keys })?).is_err() {
            break;
        }
    }
    Ok(())
}
