//! What tools and backup jobs call: `POST /`, `/dump`, and exports.

use rusqlite::Connection;
use serde_json::{Value, json};
use tidewell_testkit::Api;

use super::{refused, with_new_token};
use crate::{plain_rows, sqlite_file, start, succeeds};

#[tokio::test]
async fn a_post_to_a_databases_url_is_one_transaction() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    api.create("shop").await;
    let own = with_new_token(&api, "databases/shop/tokens", json!({"access": "read_write"})).await;
    let post = async |path, statements: Value| {
        let answer = Api::send(own.request("POST", path).json(&json!({"statements": statements}))).await?;
        Ok(answer.json::<Value>().await.unwrap())
    };
    let values = json!([null, i64::MIN, 0.5, "a", {"base64": "AP8"}]);
    let insert = json!({"q": "INSERT INTO t VALUES (:n)", "params": {"n": 1}});
    let all = json!(["CREATE TABLE t (n UNIQUE)", insert, {"q": "SELECT ?, ?, ?, ?, ?", "params": values}]);
    let answer = post("/db/shop", all).await.unwrap();
    assert_eq!(
        (&answer[1]["results"]["rows_written"], &answer[2]["results"]["rows"][0], answer.get(3)),
        (&json!(1), &values, None)
    );
    let two = "INSERT INTO t VALUES (2)";
    for statements in [json!([two, insert]), json!(["BEGIN", two, insert, "COMMIT"])] {
        refused(post("/", statements).await, 400, "SQLITE_CONSTRAINT");
    }
    for statements in [json!(["BEGIN"]), json!(["ROLLBACK"]), json!([two, "COMMIT", insert])] {
        refused(post("/", statements).await, 400, "BAD_REQUEST");
    }
    refused(post("/", json!([{"q": two, "params": [[]]}])).await, 400, "PROTOCOL_ERROR");
    refused(post("/", json!(["PRAGMA query_only = ON"])).await, 400, "SQL_INPUT_ERROR");
    post("/", json!(["VACUUM"])).await.unwrap();
    assert_eq!(post("/", json!(["SELECT n FROM t"])).await.unwrap()[0]["results"]["rows"], json!([[1]]));
    for path in ["/db/shop/health", "/db/shop/version", "/health", "/version"] {
        Api::send(api.with_token("").request("GET", path)).await.unwrap();
    }
}

const ODDITIES: &str = r#"
    CREATE TABLE "a ""b"" 'c'" (id INTEGER PRIMARY KEY AUTOINCREMENT, "v w", twice AS (id * 2) STORED);
    INSERT INTO "a ""b"" 'c'" ("v w") VALUES (NULL), (2.0), (0.1 + 0.2), (5e-324), (-1e999), (-9223372036854775808), (x'00ff'),
        ('it''s' || char(13, 10)), ('a' || char(0) || 'b'), (hex(zeroblob(400000))), ('gone');
    DELETE FROM "a ""b"" 'c'" WHERE "v w" = 'gone';
    CREATE TABLE gaps (rowid TEXT PRIMARY KEY); INSERT INTO gaps (oid, rowid) VALUES (7, 'x');
    CREATE TABLE keyed (k PRIMARY KEY) WITHOUT ROWID; INSERT INTO keyed VALUES (1);
    CREATE TABLE empty (x);
    CREATE VIRTUAL TABLE words USING fts5(text); INSERT INTO words (rowid, text) VALUES (9, 'high tide');
    CREATE TRIGGER echo AFTER INSERT ON keyed BEGIN INSERT INTO words VALUES ('tide'); END;
    CREATE VIEW odd AS SELECT id, twice, typeof("v w"), hex(quote("v w")), hex("v w") FROM "a ""b"" 'c'";
    ANALYZE;
    CREATE INDEX last ON empty (x) -- a comment"#;

#[tokio::test]
async fn a_dump_makes_the_same_database_in_sqlite_and_in_an_import() {
    let cluster = start(&[]).await;
    let (api, folder) = (cluster.api(), tempfile::tempdir().unwrap());
    let shop = api.create("shop").await;
    let reader = with_new_token(&api, "databases/shop/tokens", json!({"access": "read_only"})).await;
    let dump = async || Api::send(reader.request("GET", "/dump")).await.ok()?.text().await.ok();
    assert_eq!(dump().await.unwrap(), "PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\nCOMMIT;\n");
    shop.run(ODDITIES).await;
    let columns = Vec::from_iter((1..=2000).map(|number| format!("column{number}"))).join(",");
    shop.run(&format!(
        "CREATE TABLE wide ({columns}); INSERT INTO wide (rowid, column1, column2000) VALUES (-3, 'a', 1), (7, 'b', 2);
        CREATE TABLE checked (x CHECK (x > 0)); PRAGMA ignore_check_constraints = ON; INSERT INTO checked VALUES (0)"
    )).await;
    let (text, file, script) = (dump().await.unwrap(), folder.path().join("db"), folder.path().join("sql"));
    Connection::open(&file).unwrap().execute_batch(&text).unwrap();
    std::fs::write(&script, text).unwrap();
    succeeds(cluster.command(&["db", "import", "again"]).arg(script)).await;
    for sql in [
        "SELECT type, name, trim(sql, char(10)) FROM sqlite_schema ORDER BY name",
        "SELECT * FROM odd",
        "SELECT wide.rowid, column1, column2000, x FROM wide, checked",
        "SELECT gaps.oid, * FROM gaps, keyed, sqlite_sequence",
        "SELECT rowid FROM words('tide')",
    ] {
        let rows = shop.rows(sql).await;
        assert!(plain_rows(&Connection::open(&file).unwrap(), sql) == rows, "{sql}");
        assert!(api.database("again").rows(sql).await == rows, "imported: {sql}");
    }
    shop.run("CREATE VIEW unclosed AS SELECT 1 /* a comment").await;
    let plain = Connection::open_in_memory().unwrap();
    plain.execute_batch(&dump().await.unwrap()).unwrap();
    assert!(plain.is_autocommit(), "a comment has taken in the dump's COMMIT");
    shop.run("INSERT INTO empty VALUES (CAST(x'ff' AS TEXT))").await;
    assert_eq!(dump().await, None, "a dump that fails must not end cleanly");
}

#[tokio::test]
async fn a_read_only_token_exports_only_the_present_and_only_until_it_is_revoked() {
    let cluster = start(&[]).await;
    let team = with_new_token(&cluster.api(), "teams", json!({"name": "red"})).await;
    team.create("bank").await;
    team.create("shop").await.run("CREATE TABLE t (x); INSERT INTO t VALUES (zeroblob(40000000))").await;
    let reader = with_new_token(&team, "databases/shop/tokens", json!({"access": "read_only"})).await;
    let export = async |api: &Api, query: &str| {
        Api::send(api.request("GET", &format!("/api/v1/databases/shop/file{query}"))).await
    };
    assert_eq!(export(&team, "?position=1").await.unwrap().bytes().await.unwrap().len(), 2 * 4096);
    refused(export(&reader, "?position=1").await, 403, "FORBIDDEN");
    reader.export("bank").await.unwrap_err();
    let unread = export(&reader, "").await.unwrap();
    team.call("PATCH", "databases/shop", json!({"block_reads": true})).await.unwrap();
    refused(export(&reader, "").await, 409, "BLOCKED");
    assert!(unread.bytes().await.is_err());
    team.call("PATCH", "databases/shop", json!({"block_reads": false})).await.unwrap();
    let unread = export(&reader, "").await.unwrap();
    team.call("DELETE", "databases/shop/tokens", Value::Null).await.unwrap();
    assert!(unread.bytes().await.is_err());
    assert!(team.get("audit").await["calls"].as_array().unwrap().iter().any(|call| call["by"] == "database"));
}

#[tokio::test]
async fn an_export_ends_once_its_database_is_renamed_out_of_reach() {
    let cluster = start(&[]).await;
    let team = with_new_token(&cluster.api(), "teams", json!({"name": "red"})).await;
    team.create("pr-1").await.run("CREATE TABLE t (x); INSERT INTO t VALUES (zeroblob(40000000))").await;
    let ci =
        with_new_token(&team, "tokens", json!({"name": "ci", "access": "manage", "prefix": "pr-"})).await;
    let unread = Api::send(ci.request("GET", "/api/v1/databases/pr-1/file")).await.unwrap();
    team.post("databases/pr-1/rename", json!({"name": "pr-2"})).await;
    assert!(unread.bytes().await.is_ok());
    let unread = Api::send(ci.request("GET", "/api/v1/databases/pr-2/file")).await.unwrap();
    team.post("databases/pr-2/rename", json!({"name": "main"})).await;
    assert!(unread.bytes().await.is_err(), "the export went on");
}

#[tokio::test]
async fn a_large_dump_streams_until_block_reads_cuts_it() {
    let cluster = start(&[]).await;
    let api = cluster.api();
    // More than a compute would hold back, and far more than the buffers before its client hold.
    let fill = "CREATE TABLE t AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000) SELECT i FROM n";
    api.create("shop")
        .await
        .run(&format!("{fill}; ALTER TABLE t ADD x DEFAULT '{}'", "x".repeat(100_000)))
        .await;
    let dump = async || Api::send(api.request("GET", "/db/shop/dump")).await.unwrap();
    let whole = dump().await.bytes().await.unwrap();
    assert!(whole.len() > 200_000_000 && whole.ends_with(b"COMMIT;\n"));
    let unread = dump().await;
    api.call("PATCH", "databases/shop", json!({"block_reads": true})).await.unwrap();
    assert!(unread.bytes().await.is_err());
}

#[tokio::test]
async fn an_upload_obeys_block_writes_and_is_audited() {
    let cluster = start(&[]).await;
    let team = with_new_token(&cluster.api(), "teams", json!({"name": "red"})).await;
    team.post("databases", json!({"name": "shop", "awaits_upload": true})).await;
    let own = with_new_token(&team, "databases/shop/tokens", json!({"access": "read_write"})).await;
    let upload = async |block_writes: bool| {
        team.call("PATCH", "databases/shop", json!({"block_writes": block_writes})).await.unwrap();
        Api::send(own.request("POST", "/v1/upload").body(sqlite_file("CREATE TABLE t (x)"))).await
    };
    refused(upload(true).await, 409, "BLOCKED");
    upload(false).await.unwrap();
    let calls = team.get("audit").await["calls"].take();
    let call = calls.as_array().unwrap().iter().find(|call| call["path"] == "/v1/upload").unwrap();
    assert_eq!((&call["by"], &call["body"]), (&json!("database"), &json!(r#"{"database":"shop"}"#)));
}
