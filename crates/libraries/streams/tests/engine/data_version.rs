//! `PRAGMA data_version` moves when another stream commits, and only then.

use tidewell_hrana::Stmt;
use tidewell_sql_text::SessionState;
use tidewell_streams::Session;

use crate::host::{Client, TestDb};

/// Whether it has moved since the last look.
async fn has_moved(stream: &mut Session, last: &mut String) -> bool {
    let now = stream.ok("PRAGMA data_version").await;
    for same in
        ["pragma \"Main\".[DATA_VERSION];", "PRAGMA data_version = 9", "SELECT * FROM pragma_data_version"]
    {
        let result = stream.run(Stmt::new(same)).await.unwrap();
        assert_eq!(result.cols[0].name.as_deref(), Some("data_version"));
        assert_eq!(result.rows, [[now.parse::<i64>().unwrap().into()]], "{same}");
    }
    std::mem::replace(last, now) != *last
}

#[tokio::test]
async fn it_moves_for_the_commits_of_others_on_the_same_connection() {
    let db = TestDb::new("CREATE TABLE t (x)").await;
    let (mut watcher, mut other, last) = (db.stream(), db.stream(), &mut String::new());
    has_moved(&mut watcher, last).await;
    for _ in 0..3 {
        other.ok("INSERT INTO t VALUES (1)").await;
        assert!(has_moved(&mut watcher, last).await);
        watcher.script("INSERT INTO t VALUES (2); VACUUM; BEGIN; DELETE FROM t; COMMIT").await;
        other.script("SELECT * FROM t; BEGIN; INSERT INTO t VALUES (3); ROLLBACK").await;
        assert!(!has_moved(&mut watcher, last).await);
        other.ok("INSERT INTO t VALUES (4)").await;
        watcher.ok("INSERT INTO t VALUES (5)").await;
        assert!(has_moved(&mut watcher, last).await);
    }

    watcher.ok("BEGIN").await;
    assert!(!has_moved(&mut watcher, last).await);
    other.ok("INSERT INTO t VALUES (6)").await;
    assert!(!has_moved(&mut watcher, last).await, "a transaction keeps its snapshot");
    watcher.ok("COMMIT").await;
    assert!(has_moved(&mut watcher, last).await);

    db.storage.load(&db.storage.file());
    assert!(has_moved(&mut watcher, last).await, "a restore is a change");
    other.ok("CREATE TABLE pragma_data_version (data_version)").await;
    assert_ne!(watcher.ok("PRAGMA data_version").await, "");
}

#[tokio::test]
async fn it_follows_the_stream_to_another_compute() {
    let db = TestDb::new("CREATE TABLE t (x)").await;
    let (mut watcher, last) = (db.stream(), &mut String::new());
    has_moved(&mut watcher, last).await;
    watcher.ok("INSERT INTO t VALUES (1)").await;
    let successor = TestDb::on(db.storage.clone(), |_| {});
    let mut watcher = successor.database.session(watcher.state().clone());
    assert!(!has_moved(&mut watcher, last).await);
    db.stream().ok("INSERT INTO t VALUES (2)").await;
    assert!(has_moved(&mut watcher, last).await);
}

#[tokio::test]
async fn a_lost_commit_hides_no_other() {
    let [old, new] = [TestDb::new("CREATE TABLE t (x)").await, TestDb::new("CREATE TABLE t (x)").await];
    let (mut watcher, last) = (old.stream(), &mut String::new());
    has_moved(&mut watcher, last).await;
    watcher.ok("INSERT INTO t VALUES ('lost')").await;
    watcher.doubt_commits();
    new.stream().ok("INSERT INTO t VALUES ('kept')").await;
    assert!(has_moved(&mut new.database.session(watcher.state().clone()), last).await);
}

#[test]
fn a_state_from_before_commits_were_counted_still_opens() {
    assert_eq!(SessionState::decode_untagged(&[0; 7]), Some(SessionState::default()));
}
