//! Confines a node's process, before it starts a thread, to its folder and the files that its options name.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::{env, process};

use anyhow::Context;
use tidewell_confinement::{Needs, limit_calls, limit_files};
use tidewell_wire::fleet::Role;

use crate::helper::Errands;
use crate::metrics::Metrics;
use crate::{NodeArgs, disk};

/// Tells a process that has started again in place which limits it has inherited. The kernel stacks only a few.
const INHERITED: &str = "TIDEWELL_CONFINED";

static IN_FORCE: OnceLock<Limits> = OnceLock::new();

#[derive(Clone, Copy, Default)]
struct Limits {
    files: bool,
    calls: bool,
}

impl Limits {
    fn inherited() -> Option<Self> {
        let text = env::var(INHERITED).ok()?;
        let (files, calls) = text.strip_prefix(&format!("{} ", process::id()))?.split_once(' ')?;
        Some(Self { files: files.parse().ok()?, calls: calls.parse().ok()? })
    }
}

/// The variable for the next program that this process becomes.
pub fn bequest() -> Option<(&'static str, String)> {
    IN_FORCE.get().map(|Limits { files, calls }| (INHERITED, format!("{} {files} {calls}", process::id())))
}

/// `reads` are the files that the role's own options name.
pub fn confine(args: &NodeArgs, role: Role, mut reads: Vec<PathBuf>) -> anyhow::Result<()> {
    let token = args.store.store_keys.token_file_variable().and_then(env::var_os);
    reads.extend(token.map(PathBuf::from).into_iter().chain([args.credentials.clone()]));
    let runs_a_process = args.store.runs_a_process_for(role);
    let errands = Errands { runs_a_process, own_folder: args.data_dir.clone(), files: reads };
    let limits = match Limits::inherited() {
        Some(limits) => limits,
        None if args.unconfined => Limits::default(),
        None => set_limits(args, &errands)?,
    };
    if !args.unconfined {
        errands.use_helper();
    }
    IN_FORCE.get_or_init(|| limits);
    Ok(())
}

fn set_limits(args: &NodeArgs, errands: &Errands) -> anyhow::Result<Limits> {
    disk::make_folder(&args.data_dir)
        .with_context(|| format!("can't use the data folder {}", args.data_dir.display()))?;
    errands.start_helper()?;
    let named_by =
        |variable| env::var_os(variable).into_iter().flat_map(|it| Vec::from_iter(env::split_paths(&it)));
    let reads = ["SSL_CERT_FILE", "SSL_CERT_DIR"]
        .into_iter()
        .flat_map(named_by)
        .chain(errands.files.clone())
        .collect();
    let ports = [args.listen].into_iter().chain(args.metrics_listen).map(|address| address.port()).collect();
    let needs = Needs { own_folder: args.data_dir.clone(), reads, ports };
    // Nothing says what a preloaded library needs.
    if env::var_os("LD_PRELOAD").is_some_and(|libraries| !libraries.is_empty()) {
        return Ok(Limits::default());
    }
    let limits = || anyhow::Ok(Limits { files: limit_files(&needs)?, calls: limit_calls()? });
    limits().context("can't confine this process. To run it all the same, give it --unconfined")
}

pub(crate) fn report(metrics: &Metrics) {
    let Some(&Limits { files, calls }) = IN_FORCE.get() else { return };
    metrics.gauge("files_confined", "1 if Landlock keeps it to its own files").set(files.into());
    metrics.gauge("calls_confined", "1 if seccomp limits its system calls").set(calls.into());
    if !(files && calls) {
        tracing::warn!(
            files,
            calls,
            "this node is not wholly confined: it has --unconfined or LD_PRELOAD, or its kernel lacks Landlock or seccomp"
        );
    }
}
