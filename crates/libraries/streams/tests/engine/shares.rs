//! What one team's databases can take of the process.

use std::time::Duration;

use futures::poll;
use tidewell_budget::Config;
use tidewell_core::PageSize;
use tidewell_engine::{Access, MemoryStorage, Spares};

use crate::host::*;

#[tokio::test]
async fn a_teams_waiting_statements_leave_stacks_for_other_teams() {
    let spares = Spares::new(Config::new(std::env::temp_dir()).into());
    let database_of = |team| TestDb::sharing(&spares, Some(team), MemoryStorage::new(PageSize::DEFAULT));
    let red = ["red"; 5].map(database_of);
    // The first of each database take its seats, and keep them until they are polled again.
    let endless = [execute(&format!("{} SELECT count(*) FROM n", numbers(1 << 40)))];
    let mut streams: Vec<_> = red.iter().cycle().take(10_000).map(TestDb::stream).collect();
    let (mut waiting, mut refused) = (Vec::new(), 0);
    for stream in &mut streams {
        let mut request = Box::pin(stream.pipeline(&endless, Access::ReadOnly));
        match poll!(&mut request) {
            std::task::Poll::Ready(outcome) => {
                refused += usize::from(outcome.unwrap_err().code == "OVERLOADED")
            }
            std::task::Poll::Pending => waiting.push(request),
        }
    }
    assert!(waiting.len() <= 8192 && waiting.len() + refused == 10_000, "{} wait", waiting.len());
    assert_eq!(database_of("blue").stream().ok("SELECT 'served'").await, "served");
}

#[tokio::test]
async fn a_teams_databases_share_one_part_of_the_end_of_the_disk() {
    let spares =
        Spares::new(Config { spill_reserve_bytes: u64::MAX, ..Config::new(std::env::temp_dir()) }.into());
    let fill = format!("CREATE TEMP TABLE big AS {} SELECT zeroblob(100000) FROM n", numbers(900));
    let [mut first, mut second, mut other] = ["red", "red", "blue"]
        .map(|team| TestDb::sharing(&spares, Some(team), MemoryStorage::new(PageSize::DEFAULT)).stream());
    first.ok(&fill).await;
    let refusal = second.request(execute(&fill)).await.unwrap_err();
    assert!(refusal.code == "SQLITE_FULL" && refusal.message.contains("the team's share"), "{refusal:?}");
    other.ok(&fill).await;
    drop(first);
    second.ok(&fill).await;
}

/// No call allocates, and the program doesn't jump between them.
#[tokio::test]
async fn one_expression_of_many_calls_stops_at_the_time_limit() {
    let texts = "SELECT printf('%.3000c', 'a') AS a, printf('%.3000c', 'b') || 'a' AS b, printf('%.2000000c', 'a') AS long";
    let db = TestDb::with("SELECT 1", |config| config.statement_time_max = Duration::from_secs(1)).await;
    for call in ["ltrim(a, b)", "replace(long, 'a', '')", "(long REGEXP '[ab]+[0-9]')"] {
        let columns = vec![vec![call; 500].join(" + "); 4].join(", ");
        let mut stream = db.stream();
        let sql = format!("SELECT {columns} FROM ({texts} LIMIT 1)");
        assert_eq!(stream.fails(&sql).await, "SQLITE_INTERRUPT", "{call}");
        assert!(stream.report().cpu < Duration::from_secs(3), "{call}: {:?}", stream.report().cpu);
    }
}

#[tokio::test]
async fn a_near_group_has_at_most_32_phrases_however_it_is_written() {
    let db =
        TestDb::new("CREATE VIRTUAL TABLE docs USING fts5 (body); INSERT INTO docs VALUES ('a a a a')").await;
    let mut stream = db.stream();
    let count = |query: &str| format!("SELECT 'found ' || count(*) FROM docs WHERE docs MATCH {query}");
    for phrase in ["a ", r#""a" "#, "a + a ", r#""a ""a""" "#, "a* "] {
        let near = |phrases| format!("'a AND NE' || 'AR ({}, 5)'", phrase.repeat(phrases));
        assert_eq!(stream.ok(&count(&near(32))).await, "found 1", "{phrase}");
        assert_eq!(stream.fails(&count(&near(33))).await, "SQLITE_TOOBIG", "{phrase}");
    }
    let many = ["a"; 100];
    for query in
        [format!("'NEAR(a a) AND ({})'", many.join(" OR ")), format!(r#"'a OR "NEAR({})"'"#, many.join(" "))]
    {
        assert_eq!(stream.ok(&count(&query)).await, "found 1", "{query}");
    }
}
