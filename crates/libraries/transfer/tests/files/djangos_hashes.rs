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
