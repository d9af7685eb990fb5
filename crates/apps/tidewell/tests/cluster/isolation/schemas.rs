//! Files whose schemas take far more memory or time to load than their size suggests.

use futures::future::{join_all, select_all};
use tidewell_testkit::eventually;

use super::{cpu_ticks, peak_mib, team};
use crate::{sqlite_file, start};

/// The views are stored unparsed, which spares the test what the gateway must do.
fn file_with_views(bodies: impl Iterator<Item = String>) -> Vec<u8> {
    let insert = |(n, body)| {
        format!("INSERT INTO sqlite_schema VALUES ('view', 'v{n}', 'v{n}', 0, 'CREATE VIEW v{n} AS {body}');")
    };
    let views: String = bodies.enumerate().map(insert).collect();
    sqlite_file(&format!("CREATE TABLE t (x); PRAGMA writable_schema = ON; {views}"))
}

#[tokio::test]
async fn a_schema_that_no_compute_could_hold_is_refused() {
    let cluster = start(&[]).await;
    let (red, list) = (team(&cluster, "red").await, format!("SELECT 1 IN ({}1)", "1,".repeat(1 << 19)));
    red.import("large", file_with_views([list.clone()].into_iter())).await.unwrap();
    let file = file_with_views(std::iter::repeat_n(list, 20));
    let refusal = red.import("huge", file).await.map(drop).unwrap_err();
    assert!(refusal.status == 400 && refusal.message.contains("576 MiB"), "{refusal:?}");
    assert!(peak_mib(&cluster, "gateway-1") < 900);
}

#[tokio::test]
async fn a_teams_slow_schemas_hold_up_no_other_import() {
    let cluster = start(&[]).await;
    let (red, blue) = (team(&cluster, "red").await, team(&cluster, "blue").await);
    // SQLite compares these names in pairs.
    let tables: Vec<_> = (0..60_000).map(|n| format!("{}{n} AS (VALUES (1))", "c".repeat(30))).collect();
    let file = file_with_views([format!("WITH {} SELECT 1", tables.join(", "))].into_iter());
    let names: Vec<_> = (0..8).map(|n| format!("slow-{n}")).collect();
    let before = cpu_ticks(&cluster, "gateway-1");
    let slow = select_all(names.iter().map(|name| Box::pin(red.import(name, file.clone()))));
    let quick = async {
        eventually("they are loading", async || cpu_ticks(&cluster, "gateway-1") > before + 500).await;
        let import =
            async |name| blue.import(name, sqlite_file("CREATE TABLE t (x)")).await.map(drop).unwrap();
        // Measured in the gateway's CPU time, which a busy machine doesn't stretch. The slow ones take minutes of it.
        let began = cpu_ticks(&cluster, "gateway-1");
        join_all(["a", "b"].map(import)).await;
        assert!(cpu_ticks(&cluster, "gateway-1") < began + 4000, "they waited for the slow ones");
    };
    tokio::select! {
        (outcome, ..) = slow => panic!("a slow import ended first: {:?}", outcome.map(drop)),
        () = quick => {}
    }
}
