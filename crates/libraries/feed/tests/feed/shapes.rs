//! A shape's filter must choose the rows that a `SELECT` does, and in a bounded time.

use serde_json::Value;
use tidewell_feed::{Definitions, Error, Known, Rows, Selection, Shape, Wanted, read};
use tidewell_sqlite_file::Digits;

use crate::host::Host;

const TABLE: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT)";

/// The ids in the shape's snapshot, with commas between.
async fn ids_in_shape(host: &Host, filter: &str, params: Vec<Value>) -> Result<String, Error> {
    let to = host.newest();
    let (mut rows, wanted) = (Rows::new(100, Some(to)), Wanted { tables: None, to });
    read(host, &Definitions::default(), &wanted, None, &mut Known::default(), &mut rows).await.unwrap();
    let asked = Selection { filter: Some(filter.into()), params, ..Selection::default() };
    let shape = Shape { allowed: Selection::default(), asked, has_whole_rows: false };
    let json = shape.messages(&rows).json?;
    assert!(json.len() <= shape.bytes_for(&rows));
    let messages: Vec<Value> =
        serde_json::from_slice(&[b"[", json.strip_suffix(b",").unwrap_or(&json), b"]"].concat()).unwrap();
    Ok(Vec::from_iter(messages.iter().map(|it| it["value"]["id"].as_str().unwrap())).join(","))
}

#[tokio::test]
async fn a_filter_orders_and_casts_text_in_the_databases_encoding() {
    let fill = "INSERT INTO t (name) VALUES ('a'), ('z'), ('é'), ('ā'), ('ｚ'), ('😀'), (x'6100'), (x'0061')";
    for encoding in ["UTF-8", "UTF-16le", "UTF-16be"] {
        let (host, _database) = Host::new(4096, &format!("PRAGMA encoding = '{encoding}'; {TABLE}; {fill}"));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, host.file(host.newest())).unwrap();
        let plain = rusqlite::Connection::open(&file).unwrap();
        for filter in
            ["name < 'b'", "name > 'ｚ'", "CAST(name AS TEXT) = 'a'", "length(CAST(name AS BLOB)) = 2"]
        {
            let select = format!("SELECT group_concat(id) FROM t WHERE {filter}");
            let selected: String = plain.query_row(&select, [], |row| row.get(0)).unwrap();
            assert_eq!(
                ids_in_shape(&host, filter, vec![]).await.unwrap(),
                selected,
                "{filter} in {encoding}"
            );
        }
    }
}

#[tokio::test]
async fn many_patterns_are_refused_on_a_long_value_since_nothing_could_interrupt_them() {
    let (host, _database) =
        Host::new(4096, &format!("{TABLE}; INSERT INTO t VALUES (1, printf('%.*c', 1000000, 'a'))"));
    let params = || vec!["a".repeat(100).into(), "b".repeat(100_000).into()];
    let many = |text: &str| vec![format!("{text} NOT LIKE $1"); 300].join(" AND ");
    for cheap in ["name NOT LIKE $1".into(), many("id")] {
        assert_eq!(ids_in_shape(&host, &cheap, params()[..1].into()).await.unwrap(), "1");
    }
    for costly in [many("name"), many("$2")] {
        let refusal = ids_in_shape(&host, &costly, params()).await.unwrap_err().to_string();
        assert!(refusal.contains("too much time"), "{refusal}");
    }
}

#[tokio::test]
async fn a_filter_and_a_default_have_the_databases_digits() {
    let fill = "CREATE TABLE t (id INTEGER PRIMARY KEY, total REAL); INSERT INTO t VALUES (1, 0.1 + 0.2);
        ALTER TABLE t ADD COLUMN at REAL DEFAULT -144.943168";
    for (digits, ids) in [(Digits::Fifteen, "1"), (Digits::Seventeen, "")] {
        let (host, _database) = Host::new(4096, fill);
        let mut file = host.file(host.newest()).to_vec();
        digits.mark_stored(&mut file);
        host.restore(&file.into());
        assert_eq!(ids_in_shape(&host, "total LIKE '%.3'", vec![]).await.unwrap(), ids);
        assert_eq!(ids_in_shape(&host, "at = -144.943168", vec![]).await.unwrap(), "1");
    }
}

#[tokio::test]
async fn a_shapes_messages_fit_in_the_room_that_it_asks_for() {
    for value in ["printf('%.*c', 9999, '\"')", "printf('%.*c', 9999, char(1))", "zeroblob(9999)"] {
        let table = "CREATE TABLE t (id, a TEXT, b, c, PRIMARY KEY (a, b))";
        let (host, _) =
            Host::new(4096, &format!("{table}; INSERT INTO t VALUES (1, {value}, {value}, {value})"));
        assert_eq!(ids_in_shape(&host, "1", vec![]).await.unwrap(), "1");
    }
}
