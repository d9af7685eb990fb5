//! Does three errands for a confined node, from a process that stays outside its limits.
//!
//! A profile's `credential_process` may need any file. And a limit names a folder by its inode, so the node can't enter one
//! that has replaced it. So the *helper* runs that program, opens the files that the node's options name, and makes nameless
//! files in the node's folder. It learns those paths at its start, and the node can name no other.
//!
//! The node's standard input becomes a socket to the helper, and so lasts when the node starts again in place. Each request
//! is one byte, with a socket of its own for the answer.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Context;
use parking_lot::Mutex;
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};

/// The hidden command of `tidewell` that calls [`help`](crate::help).
pub const HELPER_COMMAND: &str = "help-a-confined-node";
/// The variable in which the helper finds its errands.
pub(crate) const ERRANDS: &str = "TIDEWELL_ERRANDS";
/// A request is one of these, or `FIRST_FILE` plus a file's place in the list.
pub(crate) const KEYS: u8 = 0;
pub(crate) const NAMELESS_FILE: u8 = 1;
pub(crate) const FIRST_FILE: u8 = 2;
/// Less than a scratch file waits for its disk, so that the log names the helper and not the disk.
const OPENING_TIME_MAX: Duration = Duration::from_secs(5);
const NO_ANSWER: &str =
    "a folder is closed to this node, and its helper gives no answer, so restart the node";

pub(crate) static IN_USE: OnceLock<Errands> = OnceLock::new();

pub(crate) struct Errands {
    pub runs_a_process: bool,
    pub own_folder: PathBuf,
    pub files: Vec<PathBuf>,
}

impl Errands {
    pub fn start_helper(&self) -> anyhow::Result<()> {
        let start = || -> anyhow::Result<()> {
            let (ours, theirs) = UnixStream::pair()?;
            let files = Vec::from_iter(self.files.iter().map(|path| path.as_os_str()));
            let errands = serde_json::to_string(&(self.runs_a_process, self.own_folder.as_os_str(), files))?;
            // It ends when this process does, and the socket with it.
            let mut helper = Command::new("/proc/self/exe");
            helper
                .arg0("tidewell")
                .arg(HELPER_COMMAND)
                .env(ERRANDS, errands)
                .stdin(OwnedFd::from(theirs))
                .spawn()?;
            Ok(nix::unistd::dup2_stdin(ours)?)
        };
        start().context("can't start this node's helper. To run it all the same, give it --unconfined")
    }

    pub fn use_helper(self) {
        IN_USE.get_or_init(|| self);
    }
}

pub(crate) fn send(socket: BorrowedFd, byte: u8, descriptors: &[BorrowedFd]) -> io::Result<()> {
    let mut room = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = SendAncillaryBuffer::new(&mut room);
    control.push(SendAncillaryMessage::ScmRights(descriptors));
    retry_on_intr(|| {
        rustix::net::sendmsg(socket, &[IoSlice::new(&[byte])], &mut control, SendFlags::NOSIGNAL)
    })?;
    Ok(())
}

pub(crate) fn receive(socket: BorrowedFd) -> io::Result<(u8, Option<OwnedFd>)> {
    let (mut room, mut byte) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [0]);
    let mut control = RecvAncillaryBuffer::new(&mut room);
    let receive = || {
        rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut byte)], &mut control, RecvFlags::CMSG_CLOEXEC)
    };
    if retry_on_intr(receive)?.bytes == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let descriptor = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    Ok((byte[0], descriptor))
}

/// Gives the socket on which the answer comes.
pub(crate) fn ask(request: u8) -> io::Result<UnixStream> {
    let (ours, theirs) = UnixStream::pair()?;
    send(io::stdin().as_fd(), request, &[theirs.as_fd()])?;
    Ok(ours)
}

/// Has the helper open what this process may not, if that is among its errands.
fn or_by_helper(own: io::Result<File>, request: impl FnOnce(&Errands) -> Option<u8>) -> io::Result<File> {
    let is_barred = own.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied);
    let Some(request) = IN_USE.get().filter(|_| is_barred).and_then(request) else { return own };
    match await_answer(request) {
        Ok((_, Some(file))) => Ok(file.into()),
        Ok((number, None)) => Err(io::Error::from_raw_os_error(number.into())),
        Err(_) => Err(io::Error::other(NO_ANSWER)),
    }
}

/// Callers hold threads that serve others, so none waits for an errand whose last answer is still overdue.
fn await_answer(request: u8) -> io::Result<(u8, Option<OwnedFd>)> {
    static OVERDUE: Mutex<BTreeMap<u8, UnixStream>> = Mutex::new(BTreeMap::new());
    let is_pending = |answer: &io::Result<_>| {
        answer.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    };
    if let Entry::Occupied(last) = OVERDUE.lock().entry(request) {
        let answer = receive(last.get().as_fd());
        if is_pending(&answer) {
            return answer;
        }
        last.remove();
    }
    let answer = ask(request).and_then(|socket| {
        socket.set_read_timeout(Some(OPENING_TIME_MAX))?;
        let answer = receive(socket.as_fd());
        if is_pending(&answer) {
            socket.set_nonblocking(true)?;
            OVERDUE.lock().insert(request, socket);
        }
        answer
    });
    answer.inspect_err(|error| tracing::warn!(%error, "{NO_ANSWER}"))
}

/// Reads a file that the node's options name, even if its folder has been replaced.
pub fn read_named_file(path: &Path) -> io::Result<Vec<u8>> {
    let request =
        |errands: &Errands| Some(FIRST_FILE + errands.files.iter().position(|it| it == path)? as u8);
    let mut bytes = Vec::new();
    or_by_helper(File::open(path), request)?.read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Makes a file with no name in the node's own folder, even if that has been replaced.
pub fn nameless_file(folder: &Path) -> io::Result<File> {
    or_by_helper(tempfile::tempfile_in(folder), |errands| {
        (errands.own_folder == folder).then_some(NAMELESS_FILE)
    })
}
