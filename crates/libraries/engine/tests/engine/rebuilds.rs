//! A migration tool's rebuild of a table keeps the rows that refer to it, and any other drop is SQLite's own.

use crate::host::{Client, TestDb};

#[tokio::test]
async fn a_rebuild_with_foreign_keys_on_deletes_no_child_row() {
    let db = TestDb::new(
        "CREATE TABLE p (id INTEGER PRIMARY KEY); INSERT INTO p VALUES (1), (2);
        CREATE TABLE child (p REFERENCES p ON DELETE CASCADE); INSERT INTO child VALUES (1), (2)",
    )
    .await;
    let mut stream = db.stream();
    for (copy, begin, commit) in [("_alembic_tmp_p", "BEGIN;", "COMMIT"), ("`__new_p`", "", "")] {
        let rebuild = format!(
            "{begin} CREATE TABLE {copy} (id INTEGER PRIMARY KEY); INSERT INTO {copy} SELECT * FROM p;
            DROP TABLE `p`; ALTER TABLE {copy} RENAME TO p; {commit}"
        );
        stream.script(&rebuild).await;
        assert_eq!(stream.ok("SELECT count(*) FROM child").await, "2", "{copy}");
    }
    stream.ok("DELETE FROM p WHERE id = 1").await;
    assert_eq!(stream.ok("SELECT count(*) FROM child").await, "1", "foreign keys are still on");
    stream.script("CREATE TABLE new_p (id); DROP TABLE `p`;").await;
    assert_eq!(stream.ok("SELECT count(*) FROM child").await, "0");
}

#[tokio::test]
async fn a_copy_that_another_stream_has_dropped_excuses_nothing() {
    let db = TestDb::new(
        "CREATE TABLE p (id INTEGER PRIMARY KEY); INSERT INTO p VALUES (1); CREATE TABLE __new_p (id);
         CREATE TABLE child (p REFERENCES p ON DELETE CASCADE); INSERT INTO child VALUES (1)",
    )
    .await;
    // The temporary table keeps this stream on a connection that has seen the copy.
    let mut stream = db.stream();
    stream.script("CREATE TEMP TABLE own (id); SELECT * FROM __new_p").await;
    db.stream().ok("DROP TABLE __new_p").await;
    stream.ok("DROP TABLE p").await;
    assert_eq!(stream.ok("SELECT count(*) FROM child").await, "0");
}
