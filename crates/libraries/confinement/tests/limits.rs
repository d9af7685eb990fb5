//! Each test confines one thread, and changes its surroundings from another. They need Linux 6.12, with Landlock on.

use std::fs;
use std::io::ErrorKind::PermissionDenied;
use std::net::{TcpListener, ToSocketAddrs};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Barrier;
use std::thread;

use tidewell_confinement::{Needs, limit_calls, limit_files};

fn write(path: PathBuf, text: &str) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, text).unwrap();
}

fn is_denied<T>(outcome: std::io::Result<T>) -> bool {
    outcome.is_err_and(|error| error.kind() == PermissionDenied)
}

#[test]
fn it_reaches_its_own_folder_its_files_and_its_ports_and_no_others() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name| folder.path().join(name);
    ["own/a/file", "keys/mine", "other/secret", "fast/file"]
        .into_iter()
        .for_each(|name| write(at(name), "text"));
    symlink(at("fast"), at("own/tier")).unwrap();
    let (mine, other) = (tidewell_ports::Port::any().unwrap(), tidewell_ports::Port::any().unwrap());
    let needs =
        Needs { own_folder: at("own"), reads: vec![at("keys/mine")], ports: vec![mine.address().port()] };
    let confined = || {
        assert!(limit_files(&needs).unwrap(), "this kernel has no Landlock");
        write(at("own/b/new"), "text");
        write(at("own/tier/new"), "text");
        fs::rename(at("own/a/file"), at("own/b/file")).unwrap();
        fs::remove_dir_all(at("own/a")).unwrap();
        tempfile::tempfile_in(at("own")).unwrap();
        fs::read(at("keys/mine")).unwrap();
        TcpListener::bind(mine.address()).unwrap();
        ("localhost", 1).to_socket_addrs().unwrap();
        fs::read("/proc/self/status").unwrap();

        assert!(is_denied(fs::read(at("other/secret"))));
        assert!(is_denied(fs::read_dir(&folder)));
        assert!(is_denied(fs::write(at("keys/mine"), "")));
        assert!(is_denied(fs::write(at("new"), "")));
        assert!(is_denied(symlink(at("other"), at("own/link"))));
        assert!(fs::hard_link(at("other/secret"), at("own/link")).is_err());
        assert!(is_denied(TcpListener::bind(other.address())));
        assert!(is_denied(Command::new("/bin/true").status()));
        assert!(Command::new("/proc/self/exe").arg("--list").output().unwrap().status.success());
    };
    thread::scope(|scope| scope.spawn(confined).join().unwrap());
}

#[test]
fn it_reads_a_file_that_has_been_rotated_in_any_usual_way() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    let point = |link: &str, target: &str| {
        let draft = at(link).with_added_extension("new");
        fs::create_dir_all(draft.parent().unwrap()).unwrap();
        symlink(Path::new(target), &draft).unwrap();
        fs::rename(draft, at(link)).unwrap();
    };
    let install = |text: &str| {
        write(at("renamed/draft"), text);
        fs::rename(at("renamed/draft"), at("renamed/key")).unwrap();
        write(at(&format!("kubernetes/..{text}/key")), text);
        point("kubernetes/..data", &format!("..{text}"));
        point("kubernetes/key", "..data/key");
        write(at(&format!("certbot/archive/site/key-{text}")), text);
        point("certbot/live/site/key", &format!("../../archive/site/key-{text}"));
        write(at(&format!("generations/{text}/key")), text);
        point("current", &format!("generations/{text}"));
    };
    install("first");
    write(at("own/file"), "");
    let reads = ["renamed/key", "kubernetes/key", "certbot/live/site/key", "current/key"].map(at);
    let (needs, turn) =
        (Needs { own_folder: at("own"), reads: reads.to_vec(), ports: Vec::new() }, Barrier::new(2));
    thread::scope(|scope| {
        let confined = scope.spawn(|| {
            let is_limited = limit_files(&needs).is_ok_and(|it| it);
            turn.wait();
            turn.wait();
            assert!(is_limited && is_denied(fs::read_dir(&folder)));
            reads.map(|path| fs::read_to_string(path).unwrap())
        });
        turn.wait();
        install("second");
        turn.wait();
        assert_eq!(confined.join().unwrap(), ["second"; 4]);
    });
}

#[test]
fn it_starts_threads_and_no_processes() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let confined = || {
        assert!(limit_calls().unwrap(), "this kernel has no seccomp");
        thread::spawn(|| ("localhost", 1).to_socket_addrs().unwrap()).join().unwrap();
        TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(Command::new("/bin/true").status().is_err());
        assert!(UnixDatagram::unbound().is_err());
        assert!(fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).is_err());
    };
    thread::scope(|scope| scope.spawn(confined).join().unwrap());
}

/// It runs itself again through a copy of the system's loader, which it may replace.
#[test]
fn it_runs_a_loader_that_an_upgrade_has_replaced() {
    let maps = fs::read_to_string("/proc/self/maps").unwrap();
    let loader = maps.split_whitespace().find(|word| word.contains("/ld-")).unwrap();
    let folder = tempfile::tempdir().unwrap();
    if std::env::var_os("HAS_OWN_LOADER").is_none() {
        let copy = folder.path().join("ld-copy.so");
        assert!(Command::new("cp").arg(loader).arg(&copy).status().unwrap().success());
        let arguments = ["--exact", "it_runs_a_loader_that_an_upgrade_has_replaced"];
        let mut again = Command::new(copy);
        again.arg(std::env::current_exe().unwrap()).args(arguments).env("HAS_OWN_LOADER", "1");
        return assert!(again.status().unwrap().success());
    }
    assert!(loader.ends_with("/ld-copy.so"));
    let (needs, turn) = (Needs { own_folder: folder.path().into(), ..Needs::default() }, Barrier::new(2));
    thread::scope(|scope| {
        let confined = scope.spawn(|| {
            let is_limited = limit_files(&needs).is_ok_and(|it| it);
            turn.wait();
            turn.wait();
            assert!(is_limited && Command::new(loader).arg("--version").output().unwrap().status.success());
        });
        turn.wait();
        let draft = format!("{loader}.new");
        let replaced = fs::copy(loader, &draft).and_then(|_| fs::rename(&draft, loader));
        turn.wait();
        replaced.unwrap();
        confined.join().unwrap();
    });
}
