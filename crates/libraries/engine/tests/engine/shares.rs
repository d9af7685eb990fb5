//! What one team's databases can take of the process.

use std::time::Duration;

use futures::poll;
use tidewell_core::PageSize;
use tidewell_engine::{Access, Config, MemoryStorage, Spares};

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

/// No call allocates, and the program doesn't jump between them.
#[tokio::test]
async fn one_expression_of_many_calls_stops_at_the_time_limit() {
    let script = "CREATE TABLE t AS SELECT printf('%.5000c', 'a') AS a, printf('%.5000c', 'b') || 'a' AS b, printf('%.900000c', 'a') AS long";
    let db = TestDb::with(script, |config| config.statement_time_max = Duration::from_millis(100)).await;
    for call in ["ltrim(a, b)", "instr(long, b)", "(long REGEXP '\\bb\\w+\\d')"] {
        let columns = vec![vec![call; 500].join(" + "); 20].join(", ");
        let mut stream = db.stream();
        let sql = format!(
            "SELECT {columns} FROM (SELECT a || '' AS a, b || '' AS b, long || '' AS long FROM t LIMIT 1)"
        );
        assert_eq!(stream.fails(&sql).await, "SQLITE_INTERRUPT", "{call}");
        assert!(stream.report().cpu < Duration::from_secs(5), "{call}: {:?}", stream.report().cpu);
    }
}
