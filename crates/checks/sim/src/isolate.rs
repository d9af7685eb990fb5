//! A run needs a real process of its own, since it leaves its threads and `static`s as they were. So this program
//! starts itself again for each.

use std::cell::Cell;
use std::ffi::OsStr;
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tempfile::TempDir;

/// Holds the seed and the folder, in a process that is to make a run.
const VARIABLE: &str = "TIDEWELL_SIM_RUN";
/// Only a thread that loops or waits past the simulated kernel takes this long.
const REAL_TIME_S_MAX: u32 = 1800;
const CAUSE_CHARS_MAX: usize = 400;

/// A run that has ended. Dropping it removes its folder.
pub struct Run {
    pub passed: bool,
    /// All that it printed.
    pub output: String,
    pub dir: TempDir,
}

impl Run {
    /// Starts this program with `arguments`, and has [`Run::assigned`] give it the seed.
    pub fn make(seed: u64, arguments: impl IntoIterator<Item: AsRef<OsStr>>) -> io::Result<Self> {
        Self::make_by(Command::new(env::current_exe()?), seed, arguments)
    }

    /// The same by a command that ends with this program's name.
    pub fn make_by(
        mut command: Command,
        seed: u64,
        arguments: impl IntoIterator<Item: AsRef<OsStr>>,
    ) -> io::Result<Self> {
        // In memory, since the disks are simulated anyway.
        let dir = TempDir::with_prefix_in("tidewell-sim-", "/dev/shm")?;
        let path = dir.path().join("output");
        let output = File::create(&path)?;
        command.args(arguments).env(VARIABLE, format!("{seed} {}", dir.path().display()));
        // Huge pages, and more blocks kept for each thread, save a fifth of its time.
        command.env("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=200");
        let status =
            tidewell_kernel::fix_addresses(command.stdout(output.try_clone()?).stderr(output)).status()?;
        let mut output = String::from_utf8_lossy(&fs::read(path)?).into_owned();
        if status.code().is_none() {
            output += &format!("BROKEN: the simulator ended with {status}\n");
        }
        Ok(Self { passed: status.success(), output, dir })
    }

    /// The first sign of its failure, on one line.
    pub fn cause(&self) -> String {
        let start = self.output.find("BROKEN").unwrap_or(self.output.len().saturating_sub(CAUSE_CHARS_MAX));
        let words = self.output[self.output.floor_char_boundary(start)..]
            .lines()
            .take(2)
            .collect::<Vec<_>>()
            .join(" ");
        words.chars().take(CAUSE_CHARS_MAX).collect()
    }

    /// The seed and the empty folder, if this process was started to make a run.
    pub fn assigned() -> Option<(u64, PathBuf)> {
        let text = env::var(VARIABLE).ok()?;
        let (seed, dir) = text.split_once(' ')?;
        let (_, files_max) = getrlimit(Resource::RLIMIT_NOFILE).ok()?;
        setrlimit(Resource::RLIMIT_NOFILE, files_max, files_max).expect("a limit can be raised to its most");
        nix::unistd::alarm::set(REAL_TIME_S_MAX);
        Some((seed.parse().ok()?, dir.into()))
    }
}

/// Runs the calling test on simulated machines, once for each seed. `play` gets a place for its lab, and panics to fail.
///
/// `TIDEWELL_SIM_SEEDS=FROM..TO` replaces the seeds. A failure leaves its folder behind.
pub fn scene(seeds: Range<u64>, play: impl AsyncFnOnce(&Path) + Send + 'static) {
    if let Some((seed, dir)) = Run::assigned() {
        crate::simulate(seed, async move || {
            play(&dir.join("lab")).await;
            true
        });
    }
    thread_local!(static HAS_PLAYED: Cell<bool> = const { Cell::new(false) });
    assert!(
        !HAS_PLAYED.replace(true),
        "each run ends with a test's first scene, so give this one its own test"
    );
    let parse = |text: String| {
        let (from, to) = text.split_once("..")?;
        Some(from.parse().ok()?..to.parse().ok()?)
    };
    let chosen =
        env::var("TIDEWELL_SIM_SEEDS").map(|text| parse(text).expect("TIDEWELL_SIM_SEEDS is FROM..TO"));
    let test = std::thread::current().name().expect("a test's thread has its name").to_owned();
    for seed in chosen.unwrap_or(seeds) {
        let arguments = [&test, "--exact", "--no-capture", "--include-ignored", "--test-threads=1"];
        let Run { passed, output, dir } = Run::make(seed, arguments).expect("this test can be started");
        assert!(
            passed && output.contains("fingerprint"),
            "seed {seed} failed, in {}:\n{output}",
            dir.keep().display()
        );
    }
}
