//! The prompt runs what is typed, keeps its session's state, and is truthful about commits.

use tidewell_testkit::{Cluster, Database};

use super::terminal::Terminal;
use crate::start;

const TRIPS: &str = "SELECT count(*) FROM trip";

async fn harbour() -> (Cluster, Database, Terminal) {
    let cluster = start(&[]).await;
    let shop = cluster.api().create("shop").await;
    shop.run(
        "CREATE TABLE boat (id INTEGER PRIMARY KEY); CREATE TABLE trip (boat REFERENCES boat ON DELETE CASCADE);
        INSERT INTO boat VALUES (1), (2); INSERT INTO trip VALUES (1), (2)",
    )
    .await;
    let terminal = Terminal::open(&cluster).await;
    (cluster, shop, terminal)
}

/// Has a statement run, and its answer lost or given up on. Gives what the shell says.
async fn lose(terminal: &Terminal, sql: &str, by_ctrl_c: bool) -> String {
    terminal.enter_unanswered(sql).await;
    if by_ctrl_c {
        terminal.interrupt();
        terminal.shows("interrupted").await;
    }
    terminal.wire.cut();
    terminal.prompted().await
}

#[tokio::test]
async fn pragmas_outlive_an_unanswered_statement() {
    let (_cluster, shop, terminal) = harbour().await;
    terminal.enter("PRAGMA foreign_keys = OFF;").await;
    lose(&terminal, "SELECT 1;", true).await;
    terminal.enter("DELETE FROM boat WHERE id = 1;").await;
    assert_eq!(
        (shop.value("SELECT count(*) FROM boat").await, shop.value(TRIPS).await),
        (1.into(), 2.into())
    );

    terminal.enter("BEGIN; DELETE FROM trip; PRAGMA query_only = ON;").await;
    lose(&terminal, "SELECT 1;", false).await;
    assert!(terminal.enter("COMMIT;").await.contains("not run"));
    assert!(!terminal.enter("ROLLBACK;").await.contains("error"));
    assert!(terminal.enter("DELETE FROM trip;").await.contains("readonly"));
    assert_eq!(shop.value(TRIPS).await, 2);
}

#[tokio::test]
async fn a_lost_temporary_table_never_gives_way_to_a_real_one() {
    let (_cluster, shop, terminal) = harbour().await;
    terminal.enter("CREATE TEMP TABLE trip (boat);").await;
    lose(&terminal, "SELECT 1;", false).await;
    let said = terminal.enter("DELETE FROM trip;").await;
    assert_eq!(shop.value(TRIPS).await, 2);
    assert!(said.contains("temporary objects"), "{said}");
}

#[tokio::test]
async fn an_unanswered_commit_is_never_called_rolled_back() {
    let (cluster, shop, _) = harbour().await;
    for (trips, begin, commit, by_ctrl_c) in
        [(3, "BEGIN", "COMMIT;", false), (4, "SAVEPOINT a", "RELEASE a;", true)]
    {
        let mut terminal = Terminal::open(&cluster).await;
        terminal.enter(&format!("{begin}; INSERT INTO trip VALUES (1);")).await;
        let said = lose(&terminal, commit, by_ctrl_c).await;
        assert_eq!(shop.value(TRIPS).await, trips);
        assert!(said.contains("unknown whether"), "{said}");
        if by_ctrl_c {
            assert!(terminal.enter("ROLLBACK;").await.contains("unknown whether"));
            assert!(terminal.enter(&format!("{TRIPS};")).await.contains(" 4\n"));
        } else {
            terminal.press("\x04");
            assert!(!terminal.ends_well().await);
            terminal.shows("unknown whether").await;
        }
    }
}

#[tokio::test]
async fn lines_typed_ahead_all_run_unless_one_fails() {
    let (_cluster, shop, terminal) = harbour().await;
    let insert = "INSERT INTO trip VALUES (1);\r";
    terminal.enter_unanswered("SELECT 1;").await;
    terminal.press(&format!("{}SELECT 6 * 7 AS last;\r", insert.repeat(60)));
    terminal.wire.release();
    terminal.shows("42").await;
    terminal.prompted().await;
    assert_eq!(shop.value(TRIPS).await, 62);

    terminal.press(&format!("{insert}SELECT mistake;\r{}", insert.repeat(60)));
    terminal.shows("has not been run").await;
    terminal.prompted().await;
    assert!(terminal.enter(&format!("{TRIPS};")).await.contains(" 63\n"));
    assert!(!terminal.enter("SELECT mistake;").await.contains("has not been run"));
}

/// Gives what is stored of a text that is typed while a statement runs.
async fn typed_ahead(text: &str) -> serde_json::Value {
    let (_cluster, shop, terminal) = harbour().await;
    terminal.enter_unanswered("CREATE TABLE note (x);").await;
    terminal.press(&format!("INSERT INTO note VALUES ('{text}');\rSELECT 6 * 7 AS last;\r"));
    terminal.wire.release();
    terminal.shows("42").await;
    shop.value("SELECT x FROM note").await
}

#[tokio::test]
async fn a_tab_that_is_typed_ahead_is_kept() {
    assert_eq!(typed_ahead("a\tb").await, "a\tb");
}

#[tokio::test]
async fn a_long_line_that_is_typed_ahead_is_kept_whole() {
    let text = "x".repeat(4200);
    assert_eq!(typed_ahead(&text).await, text);
}

#[tokio::test]
async fn a_dumb_terminal_keeps_its_own_backspace() {
    let (cluster, shop, _) = harbour().await;
    let terminal = Terminal::of_kind(&cluster, "dumb").await;
    terminal.enter("CREATE TABLE note AS SELECT 'abx\x7f' AS x;").await;
    assert_eq!(shop.value("SELECT x FROM note").await, "ab");
}

#[tokio::test]
async fn nothing_runs_after_quit() {
    let (_cluster, shop, mut terminal) = harbour().await;
    terminal.press("\x1b[200~BEGIN;\rDELETE FROM trip;\r.quit\rCOMMIT;\r\x1b[201~\r");
    assert!(!terminal.ends_well().await);
    assert_eq!(shop.value(TRIPS).await, 2);
}

#[tokio::test]
async fn ctrl_c_stops_the_printing_and_not_the_next_statement() {
    let (_cluster, shop, terminal) = harbour().await;
    terminal.enter("BEGIN; DELETE FROM trip;").await;
    terminal
        .press("WITH n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 100000) SELECT i FROM n;\r");
    terminal.shows("─").await;
    terminal.interrupt();
    assert!(terminal.prompted().await.contains("interrupted while printing"));
    assert!(!terminal.enter("COMMIT;").await.contains("error"));
    assert_eq!(shop.value(TRIPS).await, 0);
}

#[tokio::test]
async fn a_connection_that_closes_while_idle_is_not_used_again() {
    let (_cluster, shop, terminal) = harbour().await;
    for _ in 0..3 {
        terminal.wire.cut();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        terminal.enter("INSERT INTO trip VALUES (1);").await;
    }
    assert_eq!(shop.value(TRIPS).await, 5);
}

#[tokio::test]
async fn writes_go_on_after_one_that_went_unanswered() {
    let (_cluster, shop, terminal) = harbour().await;
    let insert = "INSERT INTO trip VALUES (1);";
    for by_ctrl_c in [false, true] {
        assert!(lose(&terminal, insert, by_ctrl_c).await.contains("unknown whether the statement committed"));
        let said = terminal.enter(&format!("{insert} BEGIN; {insert} COMMIT;")).await;
        assert!(!said.contains("error"), "{said}");
    }
    assert_eq!(shop.value(TRIPS).await, 8);
}

#[tokio::test]
async fn begin_leaves_the_snapshot_to_the_first_statement() {
    let (_cluster, shop, terminal) = harbour().await;
    terminal.enter("BEGIN;").await;
    shop.run("INSERT INTO trip VALUES (1)").await;
    assert!(terminal.enter(&format!("{TRIPS};")).await.contains(" 3\n"));
    assert!(!terminal.enter("DELETE FROM trip; COMMIT;").await.contains("error"));
    assert_eq!(shop.value(TRIPS).await, 0);
}
