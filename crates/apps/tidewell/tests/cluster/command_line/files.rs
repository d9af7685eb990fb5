//! An import takes one committed state of its file, and an export replaces no file unasked.

use std::fs;
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use rusqlite::Connection;
use serde_json::json;
use tidewell_relay::Way;
use tokio::process::Command;

use super::wire::Wire;
use crate::{fails, sqlite_file, start, succeeds};

const ACCOUNTS: &str = "CREATE TABLE account (balance, pad);
    WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 200) INSERT INTO account SELECT 100, zeroblob(1000) FROM n";
/// So much that some of it reaches the file before its commit.
const SPILL: &str = "PRAGMA cache_size = 2; BEGIN; UPDATE account SET balance = 50";
const BALANCES: &str = "SELECT balance, count(*) FROM account GROUP BY 1";

fn socket_with(bytes: &[u8]) -> OwnedFd {
    let (mut ours, theirs) = UnixStream::pair().unwrap();
    ours.write_all(bytes).unwrap();
    theirs.into()
}

#[tokio::test]
async fn a_transaction_with_no_journal_file_is_not_half_imported() {
    let cluster = start(&[]).await;
    let path = cluster.dir().join("bank.db");
    let application = Connection::open(&path).unwrap();
    application.execute_batch(&format!("PRAGMA journal_mode = MEMORY; {ACCOUNTS}; {SPILL}")).unwrap();
    fails(cluster.command(&["db", "import", "bank"]).arg(&path), "keeps it locked").await;
    application.execute_batch("ROLLBACK").unwrap();
    succeeds(cluster.command(&["db", "import", "bank"]).arg(&path)).await;
    assert_eq!(cluster.api().database("bank").rows(BALANCES).await, json!([[100, 200]]));
}

#[tokio::test]
async fn what_a_killed_writer_left_is_imported_and_not_touched() {
    let cluster = start(&[]).await;
    for (mode, side) in [("delete", "-journal"), ("persist", "-journal"), ("wal", "-wal")] {
        let (live, left) = (cluster.dir().join(mode), tempfile::tempdir().unwrap());
        let application = Connection::open(&live).unwrap();
        application.execute_batch(&format!("PRAGMA journal_mode = {mode}; {ACCOUNTS}; {SPILL}")).unwrap();
        succeeds(
            Command::new("cp").arg(&live).arg(cluster.dir().join(format!("{mode}{side}"))).arg(left.path()),
        )
        .await;
        let files = || {
            let paths = fs::read_dir(left.path()).unwrap().map(|entry| entry.unwrap().path());
            paths.map(|path| (fs::read(&path).unwrap(), path)).collect::<std::collections::BTreeSet<_>>()
        };
        let before = files();
        succeeds(cluster.command(&["db", "import", mode]).arg(left.path().join(mode))).await;
        assert_eq!(cluster.api().database(mode).rows(BALANCES).await, json!([[100, 200]]), "{mode}");
        assert!(files() == before, "{mode}");
    }
}

#[tokio::test]
async fn a_file_in_wal_mode_is_refused_from_a_pipe() {
    let cluster = start(&[]).await;
    let piped = |mode: &str| {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(&sqlite_file(&format!("PRAGMA journal_mode = {mode}; CREATE TABLE t (a)"))).unwrap();
        let mut command = cluster.command(&["db", "import", "shop", "-"]);
        command.stdin(reader);
        command
    };
    fails(&mut piped("WAL"), "Give the file's name").await;
    succeeds(&mut piped("DELETE")).await;
}

#[tokio::test]
async fn standard_input_is_read_from_where_it_stands() {
    let cluster = start(&[]).await;
    let script = "CREATE TABLE t AS SELECT 7";
    for (form, input) in [("dump", script.into()), ("file", sqlite_file(script))] {
        let path = cluster.dir().join(form);
        fs::write(&path, [b"a label\n", &input[..]].concat()).unwrap();
        let mut partly_read = fs::File::open(path).unwrap();
        partly_read.read_exact(&mut [0; 8]).unwrap();
        for (way, input) in [("socket", socket_with(&input)), ("offset", partly_read.into())] {
            let name = format!("{form}-{way}");
            succeeds(cluster.command(&["db", "import", &name, "-"]).stdin(input)).await;
            assert_eq!(cluster.api().database(&name).value("SELECT * FROM t").await, 7);
        }
    }
}

#[tokio::test]
async fn an_export_leaves_a_file_that_appears_meanwhile() {
    let cluster = start(&[]).await;
    let (api, path) = (cluster.api(), cluster.dir().join("shop.db"));
    api.create("shop").await;
    let wire = Wire::to(&api.url).await;
    wire.hold(Way::Back);
    let mut export = cluster.command(&["db", "export", "shop", "--url", &wire.url]);
    tokio::join!(fails(export.arg(&path).env("TIDEWELL_TOKEN", &api.token), "--force"), async {
        wire.caught().await;
        fs::write(&path, "another's").unwrap();
        wire.release();
    });
    assert_eq!(fs::read(&path).unwrap(), b"another's");
}
