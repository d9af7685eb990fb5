//! The commands and files of docs/deploy.md and docs/recovery.md work as written.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use tokio::process::Command;

use crate::{TIDEWELL, fails, succeeds};

fn text_of(path: &str) -> String {
    fs::read_to_string(format!("{}/../../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn word_after<'a>(text: &'a str, start: &str) -> &'a str {
    text.split_once(start).unwrap_or_else(|| panic!("no {start}")).1.split_whitespace().next().unwrap()
}

#[tokio::test]
async fn the_drills_credentials_are_made_in_a_private_folder_and_never_replaced() {
    let (here, guide) = (tempfile::tempdir().unwrap(), text_of("docs/recovery.md"));
    let line = guide.lines().find(|line| line.ends_with("drill/credentials.json")).unwrap();
    let mut command = Command::new(TIDEWELL);
    command.args(line.split(' ').skip(1)).current_dir(&here);
    command.env("AWS_ACCESS_KEY_ID", "id").env("AWS_SECRET_ACCESS_KEY", "key");
    succeeds(&mut command).await;
    let [folder, file] = ["drill", "drill/credentials.json"].map(|path| here.path().join(path));
    assert_eq!(
        [&folder, &file].map(|path| path.metadata().unwrap().permissions().mode() & 0o777),
        [0o700, 0o600]
    );
    let first = fs::read(&file).unwrap();
    fails(&mut command, "would void every token").await;
    assert_eq!((fs::read(file).unwrap(), fs::read_dir(folder).unwrap().count()), (first, 1));
}

/// A node sees new keys for the store only in the file that it was given.
#[test]
fn the_unit_reads_the_very_file_that_the_operator_installs() {
    let (unit, guide) = (text_of("deploy/tidewell@.service").replace("%i", "log"), text_of("docs/deploy.md"));
    let (file, group) = (word_after(&unit, "--credentials "), word_after(&unit, "\nSupplementaryGroups="));
    assert!(guide.contains(&format!(
        "groupadd --system {group}\ninstall -D -m 640 -g {group} credentials.roles/log/credentials.json {file}\n"
    )));
}

#[test]
fn the_unit_tells_machines_of_one_short_name_apart() {
    let unit = text_of("deploy/tidewell@.service").replace("%l", "db1");
    let [east, west] = ["db1.east", "db1.west"].map(|host| unit.replace("%H", host));
    for option in ["--name ", "--machine "] {
        assert_ne!(word_after(&east, option), word_after(&west, option));
    }
}
