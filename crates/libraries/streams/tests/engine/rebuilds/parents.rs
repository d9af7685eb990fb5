//! Which table is a parent, and which rows are its children.

use super::*;

#[tokio::test]
async fn keys_match_as_in_sqlite() {
    for action in ["CASCADE", "NO ACTION"] {
        let mut stream = TestDb::new(&format!(
        "CREATE TABLE p (a TEXT COLLATE NOCASE, b TEXT, PRIMARY KEY (b, a)); INSERT INTO p VALUES ('x', '1');
        CREATE TABLE c (m INTEGER, n, FOREIGN KEY (m, n) REFERENCES p ON DELETE {action}); INSERT INTO c VALUES (1, 'X')"))
    .await
    .stream();
        assert_refused(&mut stream, "DROP TABLE p").await;
        stream
        .script(
            "BEGIN; CREATE TABLE copy (a TEXT, b TEXT, PRIMARY KEY (b, a)); INSERT INTO copy SELECT * FROM p",
        )
        .await;
        if action == "CASCADE" {
            assert_drop_refused(&mut stream, SWAP).await;
            assert_eq!(stream.ok("SELECT * FROM c").await, "1|X");
            continue;
        }
        stream.script(SWAP).await;
        assert_refused(&mut stream, "COMMIT").await;
        stream.script("UPDATE c SET n = 'x'; COMMIT").await;
    }
}

#[tokio::test]
async fn a_temporary_table_is_told_from_the_one_that_it_hides() {
    let db = family("CASCADE").await;
    let mut stream = db.stream();
    stream
        .script(
            "CREATE TEMP TABLE p (id INTEGER PRIMARY KEY); CREATE TEMP TABLE c (p REFERENCES p ON DELETE CASCADE);
            INSERT INTO p VALUES (1); INSERT INTO c VALUES (1)",
        )
        .await;
    assert_refused(&mut stream, "DROP TABLE p").await;
    stream.script("DELETE FROM c; DROP TABLE p").await;
    assert_refused(&mut stream, "DROP TABLE p").await;
    assert_whole(&db, "main").await;
}

#[tokio::test]
async fn a_primary_keys_own_collation_finds_its_children() {
    let columns = |collation| format!("(code TEXT, PRIMARY KEY (code COLLATE {collation}))");
    let mut stream = TestDb::new(&format!(
        "CREATE TABLE p {}; CREATE TABLE c (code REFERENCES p); INSERT INTO p VALUES ('eur'); INSERT INTO c VALUES ('EUR')",
        columns("NOCASE")
    ))
    .await
    .stream();
    assert_refused(&mut stream, "DROP TABLE p").await;
    let rebuild = |collation| {
        format!("BEGIN; CREATE TABLE copy {}; INSERT INTO copy SELECT * FROM p; {SWAP}", columns(collation))
    };
    stream.script(&rebuild("BINARY")).await;
    assert_refused(&mut stream, "COMMIT").await;
    stream.script(&format!("ROLLBACK; {}; COMMIT", rebuild("NOCASE"))).await;
}

#[tokio::test]
async fn a_view_or_a_virtual_table_is_no_parent() {
    for stand_in in [
        "CREATE VIEW p AS SELECT * FROM copy",
        "CREATE VIRTUAL TABLE p USING rtree (id, low, high); INSERT INTO p SELECT id, 0, 0 FROM copy",
    ] {
        let db = family("CASCADE").await;
        let mut stream = db.stream();
        stream.script("DROP TABLE grandchild; DROP TABLE child; CREATE TABLE c (p REFERENCES p (id))").await;
        stream.script(&format!("INSERT INTO c VALUES (1); BEGIN; {COPY}; DROP TABLE p; {stand_in}")).await;
        assert_refused(&mut stream, "COMMIT").await;
    }
}

#[tokio::test]
async fn the_tables_behind_a_virtual_one_are_parents_like_any() {
    for (module, key) in
        [("fts5 (id, a, b)", "docs_content (id)"), ("rtree (id, a, b)", "docs_rowid (rowid)")]
    {
        let (create, fill) =
            (format!("CREATE VIRTUAL TABLE docs USING {module}"), "INSERT INTO docs VALUES (1, 1, 2)");
        let tags = format!("CREATE TABLE tags (doc REFERENCES {key}); INSERT INTO tags VALUES (1)");
        let mut stream = TestDb::new(&format!("{create}; {fill}; {tags}")).await.stream();
        assert_refused(&mut stream, "DROP TABLE docs").await;
        stream.script(&format!("BEGIN; DROP TABLE docs; {create}; ALTER TABLE docs RENAME TO other")).await;
        assert_refused(&mut stream, "COMMIT").await;
        stream.script(&format!("ALTER TABLE other RENAME TO docs; {fill}; COMMIT")).await;
        assert_eq!(stream.ok("SELECT * FROM tags").await, "1");

        let tags = tags.replace(key, &format!("{key} ON DELETE CASCADE"));
        let mut stream = TestDb::new(&format!("{create}; {fill}; {tags}")).await.stream();
        assert_refused(&mut stream, "DROP TABLE docs").await;
        assert_drop_refused(&mut stream, "BEGIN; DROP TABLE docs").await;
        assert_eq!(stream.ok("SELECT * FROM tags").await, "1");
    }
}

#[tokio::test]
async fn a_child_whose_name_is_not_utf8_keeps_its_rows() {
    let db = TestDb::new(
        "CREATE TABLE parent (id INTEGER PRIMARY KEY); INSERT INTO parent VALUES (1); CREATE TABLE unrelated (x);
        CREATE TABLE cafe (p REFERENCES parent ON DELETE CASCADE); INSERT INTO cafe VALUES (1)",
    )
    .await;
    let mut file = db.storage.file().to_vec();
    while let Some(at) = file.windows(4).position(|bytes| bytes == b"cafe") {
        file[at + 3] = 0xe9;
    }
    db.storage.load(&file.into());
    let error = db.stream().run(Stmt::new("DROP TABLE parent")).await.unwrap_err();
    assert!(error.message.contains("UTF-8"), "{error}");
    db.stream().ok("DROP TABLE unrelated").await;
}
