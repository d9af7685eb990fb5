//! A node's log, which goes to its standard error and never holds it up.
//!
//! The reader of a pipe, a socket or a terminal can stall. So a thread writes to those, from a bounded queue, and lines
//! that find the queue full are dropped and counted. A file has no reader, and gets each line at once.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::mpsc::{self, SyncSender};
use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use tracing_subscriber::EnvFilter;

use crate::metrics::Counter;

const LINES_MAX: usize = 10_000;
const FLUSH_TIME_MAX: Duration = Duration::from_secs(1);

pub(crate) static DROPPED: LazyLock<Counter> = LazyLock::new(Counter::default);
static QUEUE: OnceLock<Queue> = OnceLock::new();

enum Entry {
    Line(Vec<u8>),
    /// It is dropped once all before it are written.
    Flush(SyncSender<()>),
}

struct Queue(SyncSender<Entry>);

impl Queue {
    fn start(mut output: impl Write + Send + 'static) -> Self {
        let (sender, entries) = mpsc::sync_channel(LINES_MAX);
        std::thread::spawn(move || {
            for entry in entries {
                match entry {
                    Entry::Line(line) => _ = output.write_all(&line),
                    Entry::Flush(done) => drop(done),
                }
            }
        });
        Self(sender)
    }
}

impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.0.try_send(Entry::Line(line.into())).is_err() {
            DROPPED.inc();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let (done, written) = mpsc::sync_channel(0);
        _ = self.0.try_send(Entry::Flush(done));
        _ = written.recv_timeout(FLUSH_TIME_MAX);
        Ok(())
    }
}

/// Does nothing in a process that has a log already, as the simulator does.
pub(crate) fn start() -> io::Result<()> {
    if tracing::dispatcher::has_been_set() {
        return Ok(());
    }
    let filter = EnvFilter::try_from_env("TIDEWELL_LOG").unwrap_or_else(|_| "info,openraft=error".into());
    // A line that can't be written, on a full disk or a closed pipe, must not end the node.
    let logs = tracing_subscriber::fmt()
        .json()
        .flatten_event(true)
        .with_env_filter(filter)
        .log_internal_errors(false);
    let output = File::from(io::stderr().as_fd().try_clone_to_owned()?);
    if output.metadata()?.is_file() {
        _ = logs.with_writer(io::stderr).try_init();
    } else {
        let queue = QUEUE.get_or_init(|| Queue::start(output));
        _ = logs.with_writer(move || queue).try_init();
    }
    Ok(())
}

/// Due before the process ends, since its last lines say why. It waits only briefly for a reader that has stalled.
pub fn flush_log() {
    _ = QUEUE.get().as_mut().map(Write::flush);
}

/// Ends the process as a command that refuses its options does.
pub fn refuse(reason: impl Display) -> ! {
    tracing::error!("{reason}");
    flush_log();
    std::process::exit(2);
}

#[test]
fn a_stalled_reader_costs_lines_and_then_gets_the_others_whole() {
    let (reader, writer) = io::pipe().unwrap();
    let (queue, line) = (Queue::start(writer), [&[b'x'; 99][..], b"\n"].concat());
    (0..2 * LINES_MAX).for_each(|_| (&queue).write_all(&line).unwrap());
    (&queue).flush().unwrap();
    drop(queue);
    let read = io::read_to_string(reader).unwrap();
    assert!(DROPPED.get() > 0 && read.lines().all(|it| it.len() == 99));
    assert_eq!(read.lines().count() + DROPPED.get() as usize, 2 * LINES_MAX);
}
