//! A request for protection is honoured or refused, and a value is sent as it is stored or not at all.

use tidewell_engine::Access;
use tidewell_hrana::{Error, StreamRequest, code};

use crate::host::{Client, TestDb, execute};

const FLEET: &str = "CREATE TABLE boat (id INTEGER PRIMARY KEY, name); CREATE TABLE trip (boat REFERENCES boat ON DELETE CASCADE);
    INSERT INTO boat (id) VALUES (1), (2), (3); INSERT INTO trip VALUES (1), (2), (3)";

/// Runs a script on a stream that closes behind it.
async fn once(db: &TestDb, sql: &str) -> Result<(), Error> {
    let mut stream = db.stream();
    let requests = [StreamRequest::Sequence { sql: Some(sql.into()), sql_id: None }, StreamRequest::Close];
    stream.pipeline(&requests, Access::ReadWrite).await?.remove(0).into_result().map(drop)
}

#[tokio::test]
async fn a_protection_that_cannot_be_given_is_refused() {
    let mut stream = TestDb::new(FLEET).await.stream();
    for pragma in [
        "key = 'secret'",
        "main.\"KEY\"('secret')",
        "rekey = secret",
        "hexkey = '00'",
        "cipher = 'aes256cbc'",
        "kdf_iter = 64000",
        "max_page_count = 10",
        "max_page_count('0x10')",
        "secure_delete = ON",
        "secure_delete = FAST",
    ] {
        assert_eq!(stream.fails(&format!("PRAGMA {pragma}")).await, code::SQLITE_AUTH, "{pragma}");
    }
    for pragma in ["key = ''", "max_page_count", "max_page_count = 2147483646", "secure_delete = 0"] {
        stream.ok(&format!("PRAGMA {pragma}")).await;
    }
}

#[tokio::test]
async fn a_setting_that_would_end_unused_is_refused() {
    let db = TestDb::new(FLEET).await;
    for script in [
        "PRAGMA query_only = ON",
        "PRAGMA main.query_only(1); PRAGMA journal_mode = WAL",
        "BEGIN; PRAGMA recursive_triggers = 'yes'; COMMIT",
        "SELECT 1; PRAGMA case_sensitive_like = true",
        "PRAGMA legacy_alter_table = 1",
    ] {
        let error = once(&db, script).await.expect_err(script);
        assert!(error.message.contains("would have no effect"), "{script}: {error}");
    }
    for script in [
        "PRAGMA query_only = OFF",
        "PRAGMA query_only = ON; SELECT 1",
        "PRAGMA recursive_triggers = OFF; DELETE FROM trip; PRAGMA recursive_triggers = ON",
    ] {
        once(&db, script).await.expect(script);
    }
}

/// Sends each request, between bars, on a stream of its own. Gives whether a cascade is refused afterwards.
async fn is_guarded_after(requests: &str) -> bool {
    let db = TestDb::new(&format!("{FLEET}; CREATE TABLE port (x)")).await;
    for request in requests.split('|') {
        once(&db, request).await.expect(request);
    }
    let refusal = once(&db, "DELETE FROM boat WHERE id = 1").await.err();
    assert!(refusal.iter().all(|it| it.code == code::SQL_INPUT_ERROR), "{refusal:?}");
    assert_eq!(db.stream().ok("SELECT * FROM trip WHERE boat = 1").await.is_empty(), refusal.is_none());
    refusal.is_some()
}

const OFF: &str = "PRAGMA foreign_keys = OFF";
const ON: &str = "PRAGMA foreign_keys = ON";
const REBUILD: &str = "CREATE TABLE `__new_port` (x)|DROP TABLE port|ALTER TABLE __new_port RENAME TO port|CREATE INDEX i ON port (x)";

#[tokio::test]
async fn no_name_read_or_other_program_lifts_the_guard_against_actions() {
    for requests in [
        format!("{OFF}|CREATE TABLE `__new_port` (x)"),
        format!("{OFF}; PRAGMA foreign_keys"),
        format!("{OFF}; SELECT 1"),
        format!("{ON}; {OFF}"),
        format!("{OFF}|{ON}"),
        format!("{OFF}|{OFF}; DELETE FROM port; {ON}"),
        format!("{OFF}|{REBUILD}"),
        format!("{OFF}|{OFF}|{REBUILD}|{ON}"),
        format!("{OFF}|{REBUILD}|{OFF}|{ON}"),
        format!("{OFF}|{REBUILD}|CREATE TABLE other (x)|{ON}"),
        format!("{OFF}|{REBUILD}|{ON}; DELETE FROM boat WHERE id = 2"),
    ] {
        assert!(is_guarded_after(&requests).await, "{requests}");
    }
}

#[tokio::test]
async fn a_tools_whole_sequence_or_the_cure_lifts_the_guard() {
    let push = format!("{OFF}|{REBUILD}|{ON}");
    for requests in [format!("{push}|{push}"), format!("{OFF}|PRAGMA tidewell_allow_cascades")] {
        assert!(!is_guarded_after(&requests).await, "{requests}");
    }
}

#[tokio::test]
async fn the_guard_refuses_just_the_actions_that_would_reach_a_row() {
    for action in ["CASCADE", "SET NULL", "SET DEFAULT"] {
        let key = format!("{action} ON UPDATE {action} DEFERRABLE INITIALLY DEFERRED");
        let db = TestDb::new(&FLEET.replace("CASCADE", &key)).await;
        let mut stream = db.stream();
        stream.script("DELETE FROM boat WHERE id = 3; INSERT INTO boat (id) VALUES (0), (4), (5)").await;
        once(&db, OFF).await.unwrap();
        stream.script("DELETE FROM boat WHERE id = 4; UPDATE boat SET id = 6 WHERE id = 5").await;
        stream.script("BEGIN CONCURRENT; PRAGMA defer_foreign_keys = ON").await;
        for sql in
            ["DELETE FROM boat", "UPDATE boat SET id = id + 10", "REPLACE INTO boat (id) VALUES (NULL), (1)"]
        {
            assert_eq!(stream.fails(sql).await, code::SQL_INPUT_ERROR, "{sql}");
        }
        stream.ok("COMMIT").await;
        assert_eq!(stream.ok("SELECT id FROM boat").await, "0;1;2;6");
        // A stream that has asked for keys gets its actions, and so does the replay of its transaction.
        stream.ok(ON).await;
        stream.script("BEGIN CONCURRENT; DELETE FROM boat WHERE id = 2").await;
        db.stream().ok("UPDATE boat SET name = 'Gull' WHERE id = 1").await;
        stream.ok("COMMIT").await;
        assert_eq!(stream.ok("SELECT * FROM trip WHERE boat NOTNULL").await, "1");
        assert_eq!(db.stream().fails("DELETE FROM boat").await, code::SQL_INPUT_ERROR);
    }
}

/// An open bug. A connection that sets it, and then has nothing to do, sends the same requests.
#[tokio::test]
#[should_panic(expected = "the setting was forgotten")]
async fn a_setting_holds_or_is_refused_though_its_stream_closes_in_a_later_request() {
    let db = TestDb::new(FLEET).await;
    let mut stream = db.stream();
    let is_set = stream.request(execute("PRAGMA query_only = ON")).await.is_ok();
    let is_closed = stream.request(StreamRequest::Close).await.is_ok();
    assert!(
        !is_set || !is_closed || once(&db, "DELETE FROM trip").await.is_err(),
        "the setting was forgotten"
    );
}

/// An open bug. A connection that is done with its temporary table ends in the same way.
#[tokio::test]
#[should_panic(expected = "the real table was emptied")]
async fn a_temporary_table_holds_or_is_refused_though_its_stream_closes_in_a_later_request() {
    let db = TestDb::new("CREATE TABLE t (x); INSERT INTO t VALUES (1)").await;
    let mut stream = db.stream();
    let is_created = stream.request(execute("CREATE TEMP TABLE t (x)")).await.is_ok();
    if is_created && stream.request(StreamRequest::Close).await.is_ok() {
        once(&db, "DELETE FROM t").await.ok();
    }
    assert_eq!(db.stream().ok("SELECT count(*) FROM t").await, "1", "the real table was emptied");
}

#[tokio::test]
async fn an_r_trees_node_keeps_no_deleted_place() {
    let db = TestDb::new(
        "CREATE VIRTUAL TABLE places USING rtree (id, low, high);
        INSERT INTO places VALUES (1, 1, 2), (0x7365637265746964, 3, 4); DELETE FROM places WHERE id > 1",
    )
    .await;
    let left = "SELECT instr(data, x'7365637265746964'), id, rtreecheck('places') FROM places_node, places";
    assert_eq!(db.stream().ok(left).await, "0|1|ok");
}

/// Releases before 0.3.0 left a deleted cell's bytes behind a node's last cell.
#[tokio::test]
async fn an_r_trees_node_shows_no_place_that_an_earlier_release_deleted() {
    let db = TestDb::new(
        "CREATE VIRTUAL TABLE places USING rtree (id, low, high); INSERT INTO places VALUES (0x6c6976696e676964, 1, 2)",
    )
    .await;
    let (mut file, only_cell) = (db.storage.file().to_vec(), b"\0\0\0\x01livingid");
    let node = file.windows(only_cell.len()).position(|bytes| bytes == only_cell).unwrap();
    file[node + 20..][..8].copy_from_slice(b"secretid");
    db.storage.load(&file.into());
    let left = db.stream().ok("SELECT instr(data, CAST('secretid' AS BLOB)) FROM places_node").await;
    assert_eq!(left, "0", "the deleted place shows");
    let mut stream = db.stream();
    stream.script("CREATE TABLE copy (nodeno INTEGER PRIMARY KEY, data); INSERT INTO copy SELECT * FROM places_node").await;
    let shown = "SELECT instr(copy.data, CAST('secretid' AS BLOB)), hex(substr(copy.data, 13, 12)),
        length(copy.data) = length(places_node.data), rtreecheck('places') FROM copy, places_node";
    assert_eq!(stream.ok(shown).await, "0|3F8000004000000000000000|1|ok");
    stream.ok("VACUUM").await;
    assert_eq!(stream.ok(shown).await, "0|3F8000004000000000000000|1|ok");
}

#[tokio::test]
async fn text_that_is_not_utf8_is_never_sent_changed() {
    let db = TestDb::new(
        "CREATE TABLE t (name, n); INSERT INTO t VALUES (char(65533), 0), (CAST(x'61ff' AS TEXT), 0)",
    )
    .await;
    let mut stream = db.stream();
    for sql in ["SELECT * FROM t", "UPDATE t SET n = 1 RETURNING name"] {
        assert_eq!(stream.fails(sql).await, "SQLITE_MISMATCH");
    }
    assert_eq!(stream.ok("SELECT hex(name), n FROM t").await, "EFBFBD|0;61FF|0");
    assert_eq!(stream.ok("SELECT name FROM t LIMIT 1").await, "\u{fffd}");
}
