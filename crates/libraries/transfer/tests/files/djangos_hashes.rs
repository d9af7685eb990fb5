use super::{build, round_trip};

#[tokio::test]
async fn a_schema_that_counts_on_djangos_hashes_is_refused() {
    let djangos = "\"id\" integer NOT NULL PRIMARY KEY AUTOINCREMENT";
    for (key, digest, is_refused) in [
        (djangos, "SHA256(\"body\")", true),
        (djangos, "ENCODE(SHA1(\"body\"), 'hex') || MD5(\"body\")", true),
        (djangos, "ENCODE(SHA256(\"body\"), 'hex')", false),
        (djangos, "'MD5(body)'", false),
        ("id INTEGER PRIMARY KEY", "SHA256(body)", false),
    ] {
        let schema =
            format!("CREATE TABLE files ({key}, body); CREATE VIEW sums AS SELECT {digest} FROM files");
        let refusal = round_trip(&build("", &schema), u64::MAX).await.err().map(|error| error.to_string());
        assert_eq!(refusal.map(|it| it.contains("text in Django")), is_refused.then_some(true), "{digest}");
    }
}

#[tokio::test]
async fn an_export_with_those_hashes_comes_back_until_something_else_writes_it() {
    let schema =
        "CREATE TABLE django_migrations (body); CREATE VIEW sums AS SELECT MD5(body) FROM django_migrations";
    // The first note stands in for a release that imported such a file. An import erases it.
    let mut file = build("", schema);
    tidewell_sqlite_file::note_export(&mut file);
    let exported = round_trip(&file, u64::MAX).await.unwrap();
    assert_eq!(round_trip(&exported, u64::MAX).await.unwrap(), exported);

    let written = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&written, exported).unwrap();
    let database = rusqlite::Connection::open(&written).unwrap();
    database.execute_batch("INSERT INTO django_migrations VALUES ('later')").unwrap();
    let refusal = round_trip(&std::fs::read(&written).unwrap(), u64::MAX).await.unwrap_err();
    assert!(refusal.to_string().contains("text in Django"), "{refusal}");
}
