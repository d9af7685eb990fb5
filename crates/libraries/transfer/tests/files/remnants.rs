//! Nothing of a deleted row comes out again.

use super::*;

#[tokio::test]
async fn an_export_holds_nothing_of_deleted_rows() {
    let content = "CREATE TABLE t (id INTEGER PRIMARY KEY, body); CREATE INDEX i ON t (body);
        WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 300) INSERT INTO t
        SELECT i, replace(printf('%.*c', iif(i % 7, 3, i * 9), '.'), '.', iif(i % 3, 'public' || i, char(97 + i % 26) || 'secret') || ' ') FROM n;
        CREATE VIRTUAL TABLE f5 USING fts5 (body, prefix = 7); CREATE VIRTUAL TABLE f4 USING fts4 (body);
        CREATE VIRTUAL TABLE e5 USING fts5 (body, content = t); CREATE VIRTUAL TABLE e4 USING fts4 (body, content=t);
        CREATE VIRTUAL TABLE c5 USING fts5 (body, content = '', contentless_delete = 1);
        INSERT INTO f5 (rowid, body) SELECT * FROM t; INSERT INTO f4 (rowid, body) SELECT * FROM t;
        INSERT INTO e5 (rowid, body) SELECT * FROM t; INSERT INTO e4 (rowid, body) SELECT * FROM t;
        INSERT INTO c5 (rowid, body) SELECT * FROM t; CREATE TABLE secret AS SELECT * FROM t; ANALYZE; DROP TABLE secret;
        DELETE FROM f5 WHERE rowid % 3 = 0; DELETE FROM f4 WHERE rowid % 3 = 0; DELETE FROM e5 WHERE rowid % 3 = 0;
        DELETE FROM e4 WHERE rowid % 3 = 0; DELETE FROM c5 WHERE rowid % 3 = 0; DELETE FROM t WHERE id % 3 = 0;
        CREATE TABLE later AS SELECT printf('%.5000c', 'x')";
    let has_secret = |file: &[u8]| file.windows(6).any(|bytes| bytes == b"secret");
    for pragmas in
        ["", "PRAGMA page_size = 512; PRAGMA auto_vacuum = INCREMENTAL", "PRAGMA page_size = 65536"]
    {
        let file = build(pragmas, content);
        let exported = round_trip(&file, u64::MAX).await.unwrap();
        assert!(has_secret(&file) && !has_secret(&exported), "{pragmas}");
        let own =
            |file| contents(file).into_iter().filter(|(name, _)| !name.contains('_')).collect::<Vec<_>>();
        assert_eq!(own(&exported), own(&file));
        // Indexes that have nothing to forget stay as they are.
        assert!(round_trip(&exported, u64::MAX).await.unwrap() == exported, "{pragmas}");
    }
}

#[tokio::test]
async fn no_kind_of_index_keeps_the_words_of_a_deleted_row_or_their_order() {
    const TEXT: &str = "(rowid, body) VALUES (1, 'one secret two'), (2, 'two secret one')";
    let indexes = |file: &[u8]| {
        let mut tables = contents(file);
        tables.retain(|(name, _)| ["f_data", "f_segdir", "f_segments"].contains(&&**name));
        let values = tables.into_iter().flat_map(|(_, rows)| rows).flatten();
        values.map(|it| if let Value::Blob(blob) = it { blob.len() } else { 0 }).sum::<usize>()
    };
    for (module, rows) in [
        ("fts5 (body)", TEXT),
        ("fts5 (body, tokenize = trigram)", TEXT),
        ("fts4 (body)", TEXT),
        ("fts4 (body, languageid=l)", "(rowid, body, l) VALUES (1, 'one', 3), (2, 'secret', 3)"),
        (
            "fts5 (body, tag UNINDEXED, content = '', contentless_delete = 1, contentless_unindexed = 1)",
            "(rowid, body) VALUES (1, 'one'), (2, 'secret')",
        ),
    ] {
        let script = format!(
            "CREATE VIRTUAL TABLE f USING {module}; INSERT INTO f {rows}; DELETE FROM f WHERE rowid = 2"
        );
        let merged = build("", &format!("{script}; INSERT INTO f (f) VALUES ('optimize')"));
        let exported = round_trip(&build("", &script), u64::MAX).await.unwrap();
        assert!(indexes(&exported) <= indexes(&merged), "{module}");
    }
}

/// The export has no `secret`, its index has the words that it had, and a second export changes nothing.
async fn forgets_the_secret(script: &str) {
    let file = build("", &format!("{script}; CREATE VIRTUAL TABLE words USING fts5vocab (f, instance)"));
    let exported = round_trip(&file, u64::MAX).await.unwrap();
    let has_secret = |file: &[u8]| file.windows(6).any(|bytes| bytes == b"secret");
    assert!(has_secret(&file) && !has_secret(&exported), "{script}");
    let shown = |file| {
        let is_inner = |name: &str| ["f_data", "f_idx"].contains(&name);
        contents(file).into_iter().filter(|(name, _)| !is_inner(name)).collect::<Vec<_>>()
    };
    assert_eq!(shown(&exported), shown(&file), "{script}");
    assert!(round_trip(&exported, u64::MAX).await.unwrap() == exported, "{script}");
}

#[tokio::test]
async fn an_index_of_one_segment_forgets_the_deletion_of_a_row_that_it_never_had() {
    forgets_the_secret(
        "CREATE VIRTUAL TABLE f USING fts5 (body, content = ''); BEGIN;
        INSERT INTO f (rowid, body) VALUES (1, 'one two'), (2, 'three');
        INSERT INTO f (f, rowid, body) VALUES ('delete', 3, 'secret'); COMMIT",
    )
    .await;
}

/// A deletion as large as the index brings every segment down to the lowest level.
#[tokio::test]
async fn an_index_that_was_once_larger_forgets_a_deleted_row() {
    let merge = "INSERT INTO f (f) VALUES ('optimize')";
    for (options, page_bytes) in [("", 4050), (", detail = none", 4050), (", prefix = 2", 64), ("", 65_000)] {
        let secure = format!("{merge}; INSERT INTO f (f, rank) VALUES ('secure-delete', 1)");
        for last in ["", merge, &secure] {
            forgets_the_secret(&format!(
                "CREATE VIRTUAL TABLE f USING fts5 (tag UNINDEXED, body {options});
                INSERT INTO f (f, rank) VALUES ('pgsz', {page_bytes});
                WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 20000)
                INSERT INTO f (body) SELECT i FROM n;
                INSERT INTO f (body) VALUES ('one'); {merge}; DELETE FROM f WHERE rowid > 1 AND rowid < 20000;
                INSERT INTO f (body) VALUES ('two'); {merge}; INSERT INTO f (rowid, body) VALUES (2, 'secret');
                DELETE FROM f WHERE rowid = 2; {last}"
            ))
            .await;
        }
    }
}

#[tokio::test]
async fn an_index_whose_words_have_no_digits_forgets_a_deleted_row() {
    let merge = "INSERT INTO f (f) VALUES ('optimize')";
    forgets_the_secret(&format!(
        "CREATE VIRTUAL TABLE f USING fts5 (body, tokenize = \"unicode61 categories 'L*'\");
        WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 3000)
        INSERT INTO f (body) SELECT char(97 + i % 26, 97 + i / 26 % 26, 97 + i / 676) FROM n;
        INSERT INTO f (body) VALUES ('one'); {merge}; DELETE FROM f WHERE rowid > 1 AND rowid < 3000;
        INSERT INTO f (body) VALUES ('two'); {merge}; INSERT INTO f (rowid, body) VALUES (2, 'secret');
        DELETE FROM f WHERE rowid = 2"
    ))
    .await;
}

/// FTS5 takes any start of an option's name.
#[tokio::test]
async fn an_index_gains_no_row_if_its_content_option_is_abbreviated() {
    for option in ["cont = t", "C = ''"] {
        forgets_the_secret(&format!(
            "CREATE TABLE t (body); INSERT INTO t VALUES ('one'); CREATE VIRTUAL TABLE f USING fts5 (body, {option});
            BEGIN; INSERT INTO f (rowid, body) VALUES (1, 'one'), (2, 'two');
            INSERT INTO f (f, rowid, body) VALUES ('delete', 3, 'secret'); COMMIT"
        ))
        .await;
    }
}

/// SQLite merges no lone segment, and FTS4 deletes no row that its content table lacks.
#[tokio::test]
async fn an_fts4_index_of_one_segment_forgets_the_deletion_of_a_row_that_it_never_had() {
    for (options, rows) in [("content=t", 1), ("content=v, prefix=6", 3000), ("content=t, order=desc", 3000)]
    {
        let script = format!(
            "CREATE TABLE t (body, l); CREATE VIEW v AS SELECT rowid, * FROM t;
            WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT {rows})
            INSERT INTO t SELECT 'one ' || i, iif(i = {rows}, 3, 0) FROM n;
            CREATE VIRTUAL TABLE f USING fts4 (body, languageid=l, {options});
            CREATE VIRTUAL TABLE words USING fts4aux (f);
            INSERT INTO t (rowid, body, l) VALUES (0, 'secret', 0), (5000, 'secret', 3); BEGIN;
            DELETE FROM f WHERE docid = 0; {} DELETE FROM f WHERE docid = 5000; COMMIT;
            DELETE FROM t WHERE body = 'secret'",
            String::from_iter((1..=rows).map(|i| {
                format!(
                    "INSERT INTO f (docid, body, l) VALUES ({i}, 'one {i}', {});",
                    3 * i32::from(i == rows)
                )
            }))
        );
        let file = build("", &script);
        let exported = round_trip(&file, u64::MAX).await.unwrap();
        assert!(!exported.windows(6).any(|bytes| bytes == b"secret"), "the export has the word: {options}");
        let shown =
            |file| Vec::from_iter(contents(file).into_iter().filter(|(name, _)| !name.starts_with("f_seg")));
        assert_eq!(shown(&exported), shown(&file), "{options}");
        assert!(round_trip(&exported, u64::MAX).await.unwrap() == exported, "{options}");
    }
}

#[tokio::test]
async fn an_r_tree_forgets_a_deleted_place() {
    let secret = i64::from_be_bytes(*b"secretid");
    let values = "1, 2, 3, 4";
    for columns in ["rtree (id, a, b, c, d)", "rtree_i32 (id, a, b, +c, +d)"] {
        let script = format!(
            "CREATE VIRTUAL TABLE places USING {columns}; INSERT INTO places VALUES (1, {values}), ({secret}, {values});
            DELETE FROM places WHERE id > 1"
        );
        let exported = round_trip(&build("", &script), u64::MAX).await.unwrap();
        assert!(!exported.windows(8).any(|bytes| bytes == b"secretid"), "{columns}");
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(integrity_check(&exported, dir.path()).unwrap(), "ok");
        let kept = format!("SELECT 1 FROM places WHERE (a, b, c, d) = ({values})");
        assert!(
            Connection::open(dir.path().join("a.db")).unwrap().prepare(&kept).unwrap().exists([]).unwrap()
        );
    }
}

#[tokio::test]
async fn an_index_whose_tokenizer_is_absent_keeps_no_deleted_word() {
    let rename = |from, to| {
        format!(
            "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '{from}', '{to}'); PRAGMA writable_schema = RESET"
        )
    };
    for module in [
        "fts4 (body, tokenize=porter)",
        "fts3 (tokenize porter, body)",
        "fts5 (body, tokenize = 'porter', prefix = 2)",
    ] {
        let script = format!(
            "CREATE VIRTUAL TABLE f USING {module}; INSERT INTO f VALUES ('one'), ('secret');
            DELETE FROM f WHERE rowid = 2; {}",
            rename("porter", "icu")
        );
        let exported = round_trip(&build("", &script), u64::MAX).await.unwrap();
        assert!(!exported.windows(6).any(|bytes| bytes == b"secret" || bytes == b"_twin_"), "{module}");
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, exported).unwrap();
        let source = Connection::open(&file).unwrap();
        source.execute_batch(&rename("icu", "porter")).unwrap();
        source.execute_batch("INSERT INTO f (f) VALUES ('integrity-check')").unwrap();
        assert_eq!(source.query_row("SELECT rowid FROM f WHERE f MATCH 'one'", [], |row| row.get(0)), Ok(1));
    }
}

/// Queries, dumps and local copies all read the stored pages.
#[tokio::test]
async fn an_import_stores_no_place_that_an_r_tree_had_deleted() {
    let file = build(
        "",
        "CREATE VIRTUAL TABLE places USING rtree (id, low, high);
        INSERT INTO places VALUES (0x6c6976696e676964, 1, 2), (0x7365637265746964, 3, 4); DELETE FROM places WHERE low > 2",
    );
    let (store, database, temp) = (Store::in_memory(), DatabaseId(7), std::env::temp_dir());
    let body = stream::iter([Ok(file.clone().into())]);
    let head = import(&store, database, body, u64::MAX, InWalMode::Refuse, &temp).await.unwrap().head;
    let head = tidewell_layer_reader::Head::open(&store, database, &head).await.unwrap();
    let spool = tidewell_layer_writer::to_spool(&head.view(Position(0)).await.unwrap(), &temp).await.unwrap();
    let pages =
        (1..=spool.page_count()).map(|page| spool.read(tidewell_core::PageNo(page)).unwrap().unwrap());
    let stored = Vec::from_iter(pages).concat();
    let has = |file: &[u8], id| file.windows(8).any(|bytes| bytes == id);
    assert!(has(&file, b"secretid") && has(&stored, b"livingid") && !has(&stored, b"secretid"));
}

/// Plain SQLite leaves the cells, as releases before 0.3.0 did.
#[tokio::test]
async fn a_local_copy_gets_no_place_that_an_r_tree_still_stores() {
    let secret = i64::from_be_bytes(*b"secretid");
    for (columns, rows) in [
        ("rtree (id, a, b, c, d)", 3),
        ("RTREE_I32 (id INT,, a DECIMAL(1, 2), \"b\", +c, +d)", 3000),
        ("rtree (id, a, b, c, d)", 60_000),
    ] {
        let script = format!(
            "CREATE VIRTUAL TABLE Places USING {columns};
            WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {rows})
            INSERT INTO places SELECT iif(i % 3, i, {secret} + i), i, i + 1, i % 7, 9 FROM n;
            DELETE FROM places WHERE id > {rows}"
        );
        let file = build("", &script);
        let stored = Vec::from_iter(file.chunks(4096).map(bytes::Bytes::copy_from_slice));
        let tables = tidewell_transfer::Tables::open(&stored[..], stored.len() as u32).await.unwrap();
        let (copy, mut sent) = (
            tidewell_transfer::LocalCopy::at(Position(1), tables, tidewell_transfer::Keeper::EmbeddedReplica)
                .await
                .unwrap(),
            file.clone(),
        );
        sent.chunks_mut(4096).zip(1..).for_each(|(page, number)| copy.present(number, page));
        let dir = tempfile::tempdir().unwrap();
        let read = |name: &str, file: &[u8]| {
            std::fs::write(dir.path().join(name), file).unwrap();
            let query =
                "SELECT (SELECT count(*) FROM places_node WHERE instr(data, CAST('secre' AS BLOB))) > 0,
                rtreecheck('Places'), sum(id + a + b + c + d) FROM places";
            let values = |row: &rusqlite::Row| <(bool, String, f64)>::try_from(row);
            Connection::open(dir.path().join(name)).unwrap().query_row(query, [], values).unwrap()
        };
        let (had_deleted, _, sum) = read("stored", &file);
        assert_eq!((had_deleted, read("sent", &sent)), (true, (false, "ok".into(), sum)), "{columns}");
    }
}
