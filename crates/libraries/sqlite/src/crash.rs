//! Says which database a process was working for when it crashed.
//!
//! Work for a database marks its thread while it runs. A fault, or the abort that follows a panic, is delivered to the
//! thread that caused it. If that one is marked, the handler replaces the process with a new run of the same command,
//! which ends every other thread and closes every connection at once, as the crash would have. That run finds the
//! database in [`culprit`], with sound memory in which to report it. A process that is killed names nobody.

use std::cell::Cell;
use std::ffi::{CString, c_char, c_int};
use std::io::Write;
use std::os::unix::ffi::OsStringExt;
use std::pin::Pin;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll};
use std::{env, ptr};

use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};
use tidewell_core::DatabaseId;

/// Holds the database's id and the signal's number, with a space between.
const VARIABLE: &str = "TIDEWELL_CRASHED";
const FATAL: [Signal; 6] =
    [Signal::SIGSEGV, Signal::SIGBUS, Signal::SIGILL, Signal::SIGFPE, Signal::SIGTRAP, Signal::SIGABRT];

thread_local! {
    static SUSPECT: Cell<Option<DatabaseId>> = const { Cell::new(None) };
}

/// The next run's command, made ready beforehand, since a handler can't allocate. The pointers are never freed.
struct Successor {
    arguments: Vec<*const c_char>,
    /// The first is left for [`VARIABLE`].
    environment: Vec<Cell<*const c_char>>,
    is_taken: AtomicBool,
}

// SAFETY: the strings never change, and only the thread that sets `is_taken` touches the cells.
unsafe impl Sync for Successor {}
// SAFETY: nothing in it belongs to a thread.
unsafe impl Send for Successor {}

static SUCCESSOR: OnceLock<Successor> = OnceLock::new();

/// The database that this thread is working for.
#[inline(never)]
pub fn suspect() -> Option<DatabaseId> {
    SUSPECT.get()
}

/// Runs `work` as `database`'s.
#[inline(never)]
fn blame<T>(database: Option<DatabaseId>, work: impl FnOnce() -> T) -> T {
    let outer = SUSPECT.replace(database);
    let result = work();
    SUSPECT.set(outer);
    result
}

/// Runs each step of `work` as `database`'s. The tasks that it spawns are nobody's.
pub fn blamed<F: Future>(database: impl Into<Option<DatabaseId>>, work: F) -> Blamed<F> {
    Blamed { database: database.into(), work }
}

/// Not an `async` block, which would hold its future twice over.
pub struct Blamed<F> {
    database: Option<DatabaseId>,
    work: F,
}

impl<F: Future> Future for Blamed<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let database = self.database;
        // SAFETY: `work` is never moved out of, and this type has no `Drop`.
        blame(database, || unsafe { self.map_unchecked_mut(|blamed| &mut blamed.work) }.poll(context))
    }
}

/// Keeps a job with the database that this thread is working for, on whichever thread it runs.
pub fn carry_blame<T>(job: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let database = suspect();
    move || blame(database, job)
}

/// What crashed the run that this one has replaced, and how. Such a run should report it and end.
pub fn culprit() -> Option<(DatabaseId, Signal)> {
    let text = env::var(VARIABLE).ok()?;
    let (database, signal) = text.split_once(' ')?;
    Some((database.parse().ok()?, Signal::try_from(signal.parse::<c_int>().ok()?).ok()?))
}

/// From now on, a crash in work for a database starts the run that reports it. That run also gets this variable.
pub fn watch(bequest: Option<(&str, String)>) -> nix::Result<()> {
    let leak = |text: Vec<u8>| CString::new(text).expect("it was a C string").into_raw().cast_const();
    let variables = env::vars_os().map(|(name, value)| [name.into_vec(), value.into_vec()].join(&b'='));
    let variables = variables.chain(bequest.map(|(name, value)| format!("{name}={value}").into_bytes()));
    let environment = [ptr::null()].into_iter().chain(variables.map(leak)).chain([ptr::null()]);
    SUCCESSOR.get_or_init(|| Successor {
        arguments: env::args_os().map(|argument| leak(argument.into_vec())).chain([ptr::null()]).collect(),
        environment: environment.map(Cell::new).collect(),
        is_taken: false.into(),
    });
    // On the stack that each thread keeps for signals, since its own may be what overflowed.
    let action = SigAction::new(SigHandler::Handler(last_words), SaFlags::SA_ONSTACK, SigSet::empty());
    // SAFETY: the handler neither allocates nor locks, and calls only what a handler may.
    FATAL.into_iter().try_for_each(|signal| unsafe { sigaction(signal, &action) }.map(drop))
}

extern "C" fn last_words(signal: c_int) {
    let next = SUCCESSOR.get().expect("it is set before the handler");
    // The first thread to get here ends the process, and another mustn't do so before it has named its database.
    while next.is_taken.swap(true, SeqCst) {
        // SAFETY: it only waits.
        unsafe { libc::pause() };
    }
    if let Some(database) = suspect() {
        let mut variable = [0u8; 64];
        _ = write!(&mut variable[..], "{VARIABLE}={database} {signal}");
        next.environment[0].set(variable.as_ptr().cast());
        // SAFETY: both lists end with a null, and the rest are C strings: the text is shorter than its buffer.
        unsafe {
            libc::execve(
                c"/proc/self/exe".as_ptr(),
                next.arguments.as_ptr(),
                next.environment.as_ptr().cast(),
            );
        }
    }
    // SAFETY: these take any signal. It is blocked until the handler returns, and then ends the process as usual.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}
