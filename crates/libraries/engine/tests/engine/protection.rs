//! A request for protection is honoured or refused, and a value is sent as it is stored or not at all.

use tidewell_engine::Access;
use tidewell_hrana::{Error, StreamRequest, code};

use crate::host::{Client, TestDb};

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
