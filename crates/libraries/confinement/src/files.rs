//! Landlock: which files a process may open or run, which ports it may listen on, and that it signals no other.
//!
//! A rule names a file or folder itself, and not its path. So a file that may be replaced needs a rule for its folder.

use std::fs;
use std::path::{Path, PathBuf};

use landlock::{
    ABI, Access, AccessFs, AccessNet, CompatLevel, Compatible, NetPort, Ruleset, RulesetAttr,
    RulesetCreatedAttr, RulesetStatus, Scope, path_beneath_rules,
};

/// The newest whose rights have been tested. A later kernel's others stay open.
const TESTED: ABI = ABI::V6;
/// As many as the kernel follows.
const LINKS_MAX: usize = 40;

/// What the loader, the resolver, the check of certificates and the allocator read. An editor replaces `/etc/hosts`, and
/// a network manager `/etc/resolv.conf`, so no rule narrower than `/etc` would last. Landlock itself hides other
/// processes' memory, environment and files in `/proc`.
const SYSTEM: [&str; 17] = [
    "/etc",
    "/lib",
    "/lib64",
    "/usr/lib",
    "/usr/lib64",
    "/usr/share",
    "/usr/local/lib",
    "/usr/local/share",
    "/var/lib/ca-certificates",
    "/run/systemd/resolve",
    "/run/NetworkManager",
    "/proc",
    "/sys/devices/system",
    "/sys/fs/cgroup",
    "/sys/kernel/mm",
    "/dev/random",
    "/dev/urandom",
];
/// These are often links that lead out of `/etc`.
const RESOLVER: [&str; 3] = ["/etc/resolv.conf", "/etc/hosts", "/etc/nsswitch.conf"];

/// What a process needs beyond the system's own files, and its program.
#[derive(Default)]
pub struct Needs {
    /// It may change anything in this, and where the links at its top lead. It may make no link itself.
    pub own_folder: PathBuf,
    /// Files and folders that it reads. Each may be replaced later, or swapped by a link, as Kubernetes and certbot do.
    pub reads: Vec<PathBuf>,
    pub ports: Vec<u16>,
}

/// Gives false if the kernel has no Landlock, or only its first version, under which no file can move between folders.
pub fn limit_files(needs: &Needs) -> anyhow::Result<bool> {
    let named = needs.reads.iter().map(PathBuf::as_path).chain(RESOLVER.map(Path::new));
    let mapped = mapped_files();
    let reads = named.flat_map(places_of).chain(SYSTEM.map(PathBuf::from)).chain(mapped.clone());
    let is_loader =
        |path: &PathBuf| path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"ld-"));
    // An upgrade of the C library replaces the loader. That runs any program that can be read, so its folder opens nothing more.
    let with_folder = |loader: PathBuf| {
        let folder = loader.parent().filter(|folder| folder.parent().is_some()).map(Path::to_owned);
        folder.unwrap_or(loader)
    };
    let programs = mapped.into_iter().filter(is_loader).map(with_folder).chain(["/proc/self/exe".into()]);
    let entries = fs::read_dir(&needs.own_folder)?.flatten().map(|entry| entry.path());
    let own = entries.filter(|path| path.is_symlink()).chain([needs.own_folder.clone()]);

    let read = AccessFs::ReadFile | AccessFs::ReadDir;
    let write = AccessFs::WriteFile | AccessFs::Truncate;
    let rearrange =
        AccessFs::MakeReg | AccessFs::MakeDir | AccessFs::RemoveFile | AccessFs::RemoveDir | AccessFs::Refer;
    let listen = |port: &u16| Ok::<_, landlock::RulesetError>(NetPort::new(*port, AccessNet::BindTcp));
    let status = Ruleset::default()
        .set_compatibility(CompatLevel::SoftRequirement)
        .handle_access(AccessFs::Refer)?
        .set_compatibility(CompatLevel::BestEffort)
        .handle_access(AccessFs::from_all(TESTED))?
        .handle_access(AccessNet::BindTcp)?
        .scope(Scope::from_all(TESTED))?
        .create()?
        .add_rules(path_beneath_rules(reads, read))?
        .add_rules(path_beneath_rules(programs, AccessFs::ReadFile | AccessFs::Execute))?
        .add_rules(path_beneath_rules(["/dev/null"], read | write))?
        .add_rules(path_beneath_rules(own, read | write | rearrange))?
        .add_rules(needs.ports.iter().map(listen))?
        .restrict_self()?;
    Ok(status.ruleset != RulesetStatus::NotEnforced)
}

/// The program's libraries, wherever this system keeps them. It loads them again when it starts again in place.
fn mapped_files() -> Vec<PathBuf> {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let mut files =
        Vec::from_iter(maps.lines().filter_map(|line| Some(PathBuf::from(&line[line.find('/')?..]))));
    files.dedup();
    files
}

/// Where a path may lead after a rotation: into its folder, and into that of each link on its way. If such a folder is
/// itself a link, its next target is expected beside the present one. The root would open every file, so it is left out.
fn places_of(path: &Path) -> Vec<PathBuf> {
    let mut places = vec![path.to_owned()];
    let follow = |link: &PathBuf| Some(link.parent()?.join(fs::read_link(link).ok()?));
    let steps = std::iter::successors(std::path::absolute(path).ok(), follow).take(LINKS_MAX);
    for step in steps.filter(|_| !path.is_dir()) {
        let Some((named, folder)) = step.parent().and_then(|it| Some((it, it.canonicalize().ok()?))) else {
            continue;
        };
        let beside = folder.parent().filter(|_| named.is_symlink()).map(Path::to_owned);
        places.extend([folder].into_iter().chain(beside).filter(|folder| folder.parent().is_some()));
    }
    places
}
