//! Vector indexes that are large enough to have clusters. Their vectors are bits, which keeps them small.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tidewell_hrana::code;
use tidewell_streams::Session;

use crate::cold::cold;
use crate::host::{Client, TestDb, execute};

const ROWS: usize = 200_000;
const TABLE: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, v F1BIT_BLOB(128))";
const INDEX: &str = "CREATE INDEX IF NOT EXISTS i ON t (libsql_vector_idx(v)) WHERE id > 5 OR id < 5 -- why";
const DEFINITION: &str = "SELECT sql FROM sqlite_schema WHERE name = 'i'";

struct Topics(Vec<u128>, StdRng);

impl Topics {
    fn new(count: usize, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        Self((0..count).map(|_| random.random()).collect(), random)
    }

    /// A blob's digits. An eighth of its bits differ from its topic's.
    fn draw(&mut self) -> String {
        let [a, b, c]: [u128; 3] = self.1.random();
        format!("{:032x}001003", self.0.choose(&mut self.1).unwrap() ^ a & b & c)
    }

    async fn fill(&mut self, stream: &mut Session, step: usize) {
        let all: String = (0..ROWS / step).map(|_| self.draw()).collect();
        let rows = format!(
            "6 + value * {step}, substr(x'{all}', 1 + 19 * value, 19) FROM generate_series(0, {})",
            ROWS / step - 1
        );
        stream.ok(&format!("REPLACE INTO t SELECT {rows}")).await;
    }

    /// How many of the ten nearest to each of ten queries are found. Each answer must be the same within a write.
    async fn recall(&mut self, stream: &mut Session) -> usize {
        let mut found = 0;
        for _ in 0..10 {
            let query = self.draw();
            let distance = format!("vector_distance_cos(v, x'{query}')");
            let bar = stream
                .ok(&format!(
                    "SELECT CAST({distance} AS INT) FROM t WHERE v NOTNULL ORDER BY 1 LIMIT 1 OFFSET 9"
                ))
                .await;
            let search = format!(
                "SELECT {distance} <= {bar}, id FROM vector_top_k('i', x'{query}', 10) JOIN t USING (id)"
            );
            let rows = stream.ok(&search).await;
            found += rows.split(';').filter(|row| row.starts_with('1')).count();
            stream.ok("BEGIN IMMEDIATE").await;
            assert_eq!(stream.ok(&search).await, rows);
            stream.ok("COMMIT").await;
        }
        found
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_reads_some_clusters_and_keeps_its_recall_as_the_rows_change() {
    let (db, mut old, mut new) = (TestDb::new(TABLE).await, Topics::new(300, 1), Topics::new(300, 2));
    let mut stream = db.stream();
    old.fill(&mut stream, 1).await;
    stream
        .script(&format!("INSERT INTO t (id) SELECT -value FROM generate_series(1, 2000); BEGIN; {INDEX}"))
        .await;
    let definition = stream.ok(DEFINITION).await;
    assert!(definition.contains("'tidewell=2 "), "{definition}");
    stream.script(&format!("ROLLBACK; {INDEX}")).await;
    assert_eq!(stream.ok(DEFINITION).await, definition);
    assert!(old.recall(&mut stream).await >= 97);

    let all_pages: usize = stream.ok("SELECT count(*) FROM dbstat WHERE name = 'i'").await.parse().unwrap();
    let search = format!("SELECT * FROM vector_top_k('i', x'{}', 1)", old.draw());
    let pages = cold(&db, true, &execute(&search)).await.1;
    assert!(2 * pages < all_pages, "{pages} of {all_pages}");
    assert!(cold(&db, true, &execute(INDEX)).await.1 < 20, "an index that exists needs no sample");

    new.fill(&mut stream, 2).await;
    for topics in [&mut old, &mut new] {
        assert!(topics.recall(&mut stream).await >= 97);
    }
    let all = format!("SELECT count(*), count(DISTINCT id) FROM vector_top_k('i', x'{}', 1e6)", old.draw());
    assert_eq!(stream.ok(&all).await, format!("{ROWS}|{ROWS}"));
    stream.script("DELETE FROM t WHERE id > 200; VACUUM").await;
    assert_eq!(old.recall(&mut stream).await, 100);
    assert_eq!(stream.ok("PRAGMA integrity_check").await, "ok");

    let rebuild = format!(
        "ALTER TABLE t RENAME TO u; {TABLE} WITHOUT ROWID; INSERT INTO t SELECT * FROM u; DROP TABLE u"
    );
    stream.script(&format!("{rebuild}; {definition}")).await;
    assert_eq!((stream.ok(DEFINITION).await, old.recall(&mut stream).await), (definition, 100));
}

#[tokio::test]
async fn rows_that_form_no_clusters_get_none() {
    let mut stream = TestDb::new(TABLE).await.stream();
    Topics::new(100 * ROWS / 16, 3).fill(&mut stream, 1).await;
    stream.script("BEGIN; INSERT INTO t (v) SELECT '[1]' FROM generate_series(1, 100)").await;
    assert_eq!(stream.fails(INDEX).await, code::SQLITE_UNKNOWN);
    stream.script(&format!("ROLLBACK; {INDEX}")).await;
    assert!(stream.ok(DEFINITION).await.contains("'tidewell=1 "));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the search has read most of the index")]
async fn an_index_that_grows_from_empty_gets_clusters() {
    let (db, mut topics) = (TestDb::new(&format!("{TABLE}; {INDEX}")).await, Topics::new(300, 1));
    let mut stream = db.stream();
    topics.fill(&mut stream, 1).await;
    let all_pages: usize = stream.ok("SELECT count(*) FROM dbstat WHERE name = 'i'").await.parse().unwrap();
    let search = format!("SELECT * FROM vector_top_k('i', x'{}', 1)", topics.draw());
    let pages = cold(&db, true, &execute(&search)).await.1;
    assert!(2 * pages < all_pages, "the search has read most of the index: {pages} of {all_pages}");
}

#[tokio::test]
async fn an_index_stays_dense_as_its_rows_go() {
    let mut stream = TestDb::new(&format!("{TABLE}; {INDEX}")).await.stream();
    let mut topics = Topics::new(300, 4);
    topics.fill(&mut stream, 5).await;
    let fill =
        "SELECT 100 - 100 * sum(unused) / sum(pgsize) FROM dbstat WHERE name = 'i' AND pagetype = 'leaf'";
    for change in [
        "DELETE FROM t WHERE id % 2",
        "UPDATE t SET v = NULL WHERE id % 4",
        "REPLACE INTO t SELECT id, NULL FROM t WHERE id % 8",
    ] {
        stream.ok(change).await;
        let percent: usize = stream.ok(fill).await.parse().unwrap();
        assert!(percent >= 72, "{percent}% after {change}");
        assert_eq!(stream.ok("PRAGMA integrity_check").await, "ok");
    }
}
