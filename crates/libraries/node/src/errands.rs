//! The [helper](crate::helper)'s own side, and the errand for keys, which needs the providers.

use std::ffi::OsString;
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::{env, io};

use anyhow::Context;
use nix::sys::signal::{SigSet, Signal};
use rustix::io::Errno;

use crate::helper::{ERRANDS, Errands, FIRST_FILE, IN_USE, KEYS, NAMELESS_FILE, ask, receive, send};
use crate::refuse;
use crate::store_keys::{KeySource, Provided};

impl Errands {
    fn run(&self, request: u8, answer: UnixStream) -> anyhow::Result<()> {
        let file = match request {
            KEYS if self.runs_a_process => {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                let keys =
                    runtime.block_on(KeySource::Process.fetch("")).map_err(|error| format!("{error:#}"));
                return Ok(serde_json::to_writer(answer, &keys)?);
            }
            NAMELESS_FILE => tempfile::tempfile_in(&self.own_folder),
            _ => {
                let path = request.checked_sub(FIRST_FILE).and_then(|at| self.files.get(usize::from(at)));
                File::open(path.context("there is no such errand")?)
            }
        };
        Ok(match file {
            Ok(file) => send(answer.as_fd(), 0, &[file.as_fd()]),
            Err(error) => send(
                answer.as_fd(),
                Errno::from_io_error(&error).unwrap_or(Errno::IO).raw_os_error() as u8,
                &[],
            ),
        }?)
    }
}

/// Gives `None` if no helper runs a `credential_process` for this process.
pub(crate) async fn ask_for_keys() -> Option<anyhow::Result<Provided>> {
    IN_USE.get().filter(|errands| errands.runs_a_process)?;
    let fetch = || anyhow::Ok(serde_json::from_reader::<_, Result<Provided, String>>(ask(KEYS)?)?);
    match tokio::task::spawn_blocking(fetch).await.expect("a panic ends the process") {
        Ok(keys) => Some(keys.map_err(anyhow::Error::msg)),
        Err(error)
            if error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe) =>
        {
            refuse(
                "the helper that runs the credential_process has ended, and only a new node can start another",
            )
        }
        Err(error) => Some(Err(error.context("the helper that runs the credential_process gives no answer"))),
    }
}

/// The helper's whole life.
pub fn help() -> anyhow::Result<()> {
    // A supervisor may signal every process of the node, which needs keys while it drains.
    SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT]).thread_block()?;
    let (runs_a_process, own_folder, files): (_, OsString, Vec<OsString>) =
        serde_json::from_str(&env::var(ERRANDS)?)?;
    let files = files.into_iter().map(PathBuf::from).collect();
    let errands = std::sync::Arc::new(Errands { runs_a_process, own_folder: own_folder.into(), files });
    let socket = io::stdin().as_fd().try_clone_to_owned()?;
    // The program inherits this, and mustn't read the node's requests.
    nix::unistd::dup2_stdin(File::open("/dev/null")?)?;
    while let Ok((request, answer)) = receive(socket.as_fd()) {
        if let Some(answer) = answer {
            let errands = errands.clone();
            std::thread::spawn(move || errands.run(request, answer.into()));
        }
    }
    Ok(())
}
