//! Following keys ahead: how many trips to the store an application's page takes. The clock is simulated.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_budget::{Predictor, PrefetchMeter};
use tidewell_engine::Storage;
use tidewell_hrana::{Stmt, Value};
use tokio::time::{Instant, sleep};

use crate::host::{Client, TestDb, numbers, side_by_side};

const TRIP: Duration = Duration::from_millis(100);

async fn tracker() -> TestDb {
    let script = format!(
        "CREATE TABLE sessions (token TEXT PRIMARY KEY, user REFERENCES users, note);
         CREATE TABLE users (id INTEGER PRIMARY KEY, note);
         CREATE TABLE issues (id INTEGER PRIMARY KEY, owner REFERENCES Users (ID), helper, note);
         CREATE TABLE comments (issue REFERENCES issues, note);
         CREATE TABLE notices (user REFERENCES users, state, note);
         CREATE TABLE details (id INTEGER PRIMARY KEY, note);
         CREATE INDEX by_owner ON issues (owner);
         CREATE INDEX by_issue ON comments (issue);
         CREATE INDEX by_user ON notices (user, state);
         {0} INSERT INTO users SELECT 99999 + i, zeroblob(200) FROM n;
         {0} INSERT INTO sessions SELECT 'secret' || i, 100000 + i * 7919 % 4000, zeroblob(200) FROM n;
         {1} INSERT INTO issues SELECT 200000 + i, 100000 + i % 4000, 100000 + i * 31 % 3989, zeroblob(60) FROM n;
         INSERT INTO details SELECT id, zeroblob(20) FROM issues;
         {1} INSERT INTO comments SELECT 200001 + i * 7919 % 20000, zeroblob(60) FROM n;
         {1} INSERT INTO notices SELECT 100000 + i * 13 % 4000, 'unseen', zeroblob(50) FROM n;",
        numbers(4000),
        numbers(20_000)
    );
    TestDb::new(&script).await
}

/// The bytes that guesses fetched: used, and wasted.
#[derive(Debug, Default)]
struct Meter(Mutex<[u64; 2]>);

impl PrefetchMeter for Meter {
    fn count(&self, predictor: Predictor, used: u64, wasted: u64) {
        let mut sums = self.0.lock();
        if predictor == Predictor::Keys {
            *sums = [sums[0] + used, sums[1] + wasted];
        }
    }
}

/// The database, cold but for its schema, with a host that runs its guesses.
async fn wake(db: &TestDb, playbook: Option<Bytes>) -> (TestDb, Arc<Meter>) {
    let meter = Arc::<Meter>::default();
    let woken = TestDb::on(db.storage.clone(), |config| config.prefetch_meter = Some(meter.clone()));
    woken.conditions.lock().latency = Some(TRIP);
    playbook.inspect(|playbook| woken.database.follower().recall(playbook, true));
    let database = woken.database.clone();
    tokio::spawn(async move { database.follower().watch_for_pauses().await });
    let database = woken.database.clone();
    tokio::spawn(async move {
        loop {
            database.follower().has_guesses().await;
            database.follower().follow_keys().await;
        }
    });
    woken.stream().ok("SELECT 1").await;
    (woken, meter)
}

/// One column of a query's rows. `(...)` stands for all the arguments.
async fn ask(db: &TestDb, sql: &str, args: &[Value]) -> Vec<Value> {
    let sql = sql.replace("...", &vec!["?"; args.len()].join(", "));
    let rows = db.stream().run(Stmt::new(sql).with_args(args.to_vec())).await.unwrap().rows;
    rows.into_iter().map(|mut row| row.remove(0)).collect()
}

/// Each statement has a stream of its own. Gives its trips and what it showed.
async fn home_page(db: &TestDb, visitor: u32) -> (u32, Vec<Vec<Value>>) {
    let began = Instant::now();
    let user =
        ask(db, &format!("SELECT user, note FROM sessions WHERE token = 'secret{visitor}'"), &[]).await;
    let mut shown = vec![ask(db, "SELECT * FROM users WHERE id = ?", &user).await];
    let list = "SELECT i.id, u.note FROM issues i JOIN users u ON u.id = i.helper WHERE owner = ? LIMIT 5";
    let issues = ask(db, list, &user).await;
    shown.push(ask(db, "SELECT rowid, note FROM comments WHERE issue IN (...)", &issues).await);
    for issue in issues.chunks(1) {
        shown.push(ask(db, "SELECT note FROM details WHERE id = ?", issue).await);
    }
    shown.push(ask(db, "SELECT count(*) FROM notices WHERE user = ? AND state = 'unseen'", &user).await);
    (began.elapsed().div_duration_f64(TRIP).round() as u32, shown)
}

async fn playbook_of(db: &TestDb) -> Option<Bytes> {
    sleep(TRIP * 50).await;
    db.database.follower().playbook()
}

fn pages(db: &TestDb) -> usize {
    db.conditions.lock().arrivals.len()
}

#[tokio::test(start_paused = true)]
async fn a_new_visitors_page_takes_only_the_trips_of_its_longest_chain() {
    let db = tracker().await;
    // Their queries are interleaved.
    let (teacher, _) = wake(&db, None).await;
    side_by_side([11, 1200, 3300].map(|visitor| home_page(&teacher, visitor))).await;
    let playbook = playbook_of(&teacher).await;
    // No guess waits for the write lock.
    let _lock = db.storage.lock().await.unwrap();
    for visitor in [500, 2500] {
        let ((plain, _), (taught, meter)) = (wake(&db, None).await, wake(&db, playbook.clone()).await);
        let (before, after) = (home_page(&plain, visitor).await, home_page(&taught, visitor).await);
        assert_eq!(after.1, before.1);
        // The levels of five trees: the tokens, the sessions, the issues' index, the comments' index and the comments.
        assert!(after.0 <= 11 && before.0 >= 23, "{} trips became {}", before.0, after.0);
        assert!(pages(&taught) <= pages(&plain) + 1, "{} pages became {}", pages(&plain), pages(&taught));
        assert!(meter.0.lock()[0] > 25 * 4096, "{meter:?}");
    }
    assert_eq!(teacher.position(), db.position());
}

#[tokio::test(start_paused = true)]
async fn the_second_visitor_of_a_wake_gains_from_the_first() {
    let (db, _) = wake(&tracker().await, None).await;
    home_page(&db, 11).await;
    assert_eq!(home_page(&db, 2500).await.0, 5);
}

#[tokio::test(start_paused = true)]
async fn a_page_that_few_visitors_open_is_foreseen_from_its_first_query() {
    let db = tracker().await;
    let visit = async |db: &TestDb, visitor: u32, opens_it: bool| {
        let user =
            ask(db, "SELECT user FROM sessions WHERE token = ?", &[format!("secret{visitor}").into()]).await;
        let began = Instant::now();
        for rows in ["users WHERE id", "issues WHERE owner", "notices WHERE user"].iter().filter(|_| opens_it)
        {
            ask(db, &format!("SELECT note FROM {rows} = ?"), &user).await;
        }
        began.elapsed().div_duration_f64(TRIP).round() as u32
    };
    let (teacher, _) = wake(&db, None).await;
    let before = visit(&teacher, 1, true).await;
    for visitor in 2..9 {
        visit(&teacher, visitor, false).await;
    }
    let (woken, _) = wake(&db, None).await;
    woken.database.follower().recall(&playbook_of(&teacher).await.unwrap(), false);
    visit(&woken, 1000, false).await;
    sleep(TRIP * 50).await;
    assert_eq!(pages(&woken), 5);
    assert_eq!((before, visit(&woken, 2000, true).await), (10, 4));
}

#[tokio::test(start_paused = true)]
async fn where_leaves_are_cheap_a_choice_of_another_row_than_the_first_is_foreseen_too() {
    let db = tracker().await;
    // It has its list early, and waits for something else before it chooses.
    let visit = async |db: &TestDb, visitor: u32, row: usize| {
        let user =
            ask(db, "SELECT user FROM sessions WHERE token = ?", &[format!("secret{visitor}").into()]).await;
        let issues = ask(db, "SELECT id FROM issues WHERE owner = ?", &user).await;
        ask(db, "SELECT note FROM notices WHERE user = ?", &user).await;
        sleep(TRIP * 2).await;
        let (issue, began) = (&issues[row..=row], Instant::now());
        assert_eq!(ask(db, "SELECT issue, note FROM comments WHERE issue = ?", issue).await, issue);
        began.elapsed().div_duration_f64(TRIP)
    };
    let (teacher, _) = wake(&db, None).await;
    visit(&teacher, 11, 0).await;
    let (playbook, mut trips) = (playbook_of(&teacher).await, Vec::new());
    for is_wide in [false, true] {
        let (woken, _) = wake(&db, playbook.clone()).await;
        is_wide.then(|| woken.database.follower().guess_widely());
        trips.push(visit(&woken, 2500, 2).await);
    }
    assert!(trips[1] + 1.0 <= trips[0], "{trips:?}");
}

/// Lists a visitor's issues, pauses, and opens the one in this row, if any. Gives the trips of that second page.
async fn list_and_open(db: &TestDb, visitor: u32, pause: Duration, row: Option<usize>) -> Option<u32> {
    let token = [format!("secret{visitor}").into()];
    let sign_in = || ask(db, "SELECT user FROM sessions WHERE token = ?", &token);
    let issues = ask(db, "SELECT id, note FROM issues WHERE owner = ?", &sign_in().await).await;
    sleep(pause).await;
    let (issue, began) = (&issues[row?..=row?], Instant::now());
    sign_in().await;
    assert_eq!(ask(db, "SELECT id, note FROM details WHERE id = ?", issue).await, issue);
    assert_eq!(ask(db, "SELECT issue, note FROM comments WHERE issue = ?", issue).await, issue);
    Some(began.elapsed().div_duration_f64(TRIP).round() as u32)
}

#[tokio::test(start_paused = true)]
async fn a_pause_is_spent_on_whichever_row_the_next_page_opens() {
    let db = tracker().await;
    let (teacher, _) = wake(&db, None).await;
    assert!(list_and_open(&teacher, 11, Duration::ZERO, Some(0)).await >= Some(5));
    let playbook = playbook_of(&teacher).await;
    for row in 0..5 {
        let (woken, _) = wake(&db, playbook.clone()).await;
        assert_eq!(list_and_open(&woken, 2500, TRIP * 10, Some(row)).await, Some(0), "row {row}");
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_fetched_for_a_next_page_before_a_pause_or_once_visitors_seldom_open_it() {
    let db = tracker().await;
    let pages_for_a_list = async |playbook, pause| {
        let (woken, _) = wake(&db, playbook).await;
        list_and_open(&woken, 2500, pause, None).await;
        pages(&woken)
    };
    let (needed, (teacher, _)) = (pages_for_a_list(None, TRIP * 10).await, wake(&db, None).await);
    list_and_open(&teacher, 11, Duration::ZERO, Some(0)).await;
    assert_eq!(pages_for_a_list(playbook_of(&teacher).await, TRIP / 2).await, needed);
    assert!(pages_for_a_list(playbook_of(&teacher).await, TRIP * 10).await > needed + 10);
    for visitor in 12..22 {
        list_and_open(&teacher, visitor, Duration::ZERO, None).await;
    }
    assert_eq!(pages_for_a_list(playbook_of(&teacher).await, TRIP * 10).await, needed);
}

async fn a_first_query_saves(db: &TestDb, trips: u32) {
    let (first, _) = wake(db, Some(Bytes::new())).await;
    let (before, after) = (home_page(&wake(db, None).await.0, 500).await, home_page(&first, 500).await);
    assert_eq!(after.1, before.1);
    assert!(after.0 + trips <= before.0, "{} trips became {}", before.0, after.0);
}

/// A goal of speed that is missed.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "trips became")]
async fn following_foreign_keys_saves_eight_trips() {
    a_first_query_saves(&tracker().await, 8).await;
}

#[tokio::test(start_paused = true)]
async fn foreign_keys_are_followed_the_first_time_that_a_query_is_met() {
    let db = tracker().await;
    a_first_query_saves(&db, 6).await;

    let (mut playbook, mut fetched) = (Some(Bytes::new()), Vec::new());
    for _ in 0..2 {
        let (woken, _) = wake(&db, playbook).await;
        ask(&woken, "SELECT user FROM sessions WHERE token = 'secret7'", &[]).await;
        playbook = playbook_of(&woken).await;
        fetched.push(pages(&woken));
    }
    assert!(fetched[0] > 10 && fetched[1] == 5, "{fetched:?}");
}

#[tokio::test(start_paused = true)]
async fn a_playbook_holds_no_value_that_a_client_sent_or_was_shown() {
    let (db, _) = wake(&tracker().await, None).await;
    let user = ask(&db, "SELECT user FROM sessions WHERE token = 'secret7'", &[]).await;
    let numbered = [user[0].clone(), "secret".into(), Value::Blob(b"secret".into()), i64::MAX.into()];
    ask(&db, "SELECT note /* secret */ FROM users WHERE id = ? AND note NOT IN (?) AND ? != ?", &numbered)
        .await;
    ask(&db, "SELECT 'secret', x'736563726574', 4111111111111111 FROM issues WHERE owner = ?", &user).await;
    let quoted = Stmt::new(r#"SELECT note FROM notices WHERE user = ? AND state = "secret""#);
    db.stream().run(Stmt { args: user, ..quoted }).await.unwrap_err();
    let early = db.database.follower().playbook().unwrap();
    for playbook in [early, playbook_of(&db).await.unwrap()] {
        let text = playbook.escape_ascii().to_string();
        assert!(text.contains("FROM users") && text.contains("FROM issues"), "{text}");
        for value in ["secret", "736563", "4111", r"\xff\xff\xff\xff"] {
            assert!(!text.contains(value), "{text}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_playbook_holds_no_double_quoted_value_from_a_part_that_sqlite_skips() {
    let (db, _) = wake(&tracker().await, None).await;
    let user = ask(&db, "SELECT user FROM sessions WHERE token = 'secret7'", &[]).await;
    for sql in [
        r#"SELECT "note" FROM users WHERE "id" = ? OR (0 AND note = "secret")"#,
        r#"SELECT note FROM issues WHERE "owner" = ? OR note = "secret" AND helper IN ()"#,
        r#"WITH unused AS (SELECT "secret") SELECT "n"."note" FROM "notices" "n" WHERE user = ?"#,
    ] {
        ask(&db, sql, &user).await;
    }
    let text = String::from_utf8_lossy(&playbook_of(&db).await.unwrap()).into_owned();
    for kept in [r#""note" FROM users WHERE "id""#, r#""owner" = ?"#, r#""n"."note" FROM "notices" "n""#] {
        assert!(text.contains(kept) && !text.contains("secret"), "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn guesses_that_nobody_wants_are_bounded_and_soon_given_up() {
    let db = tracker().await;
    let (teacher, _) = wake(&db, None).await;
    let sign_in = async |db: &TestDb, visitor: u32| {
        ask(db, "SELECT user FROM sessions WHERE token = ?", &[format!("secret{visitor}").into()]).await
    };
    let user = sign_in(&teacher, 7).await;
    teacher.conditions.lock().latency = None;
    for table in ["users", "issues", "comments", "notices"] {
        ask(&teacher, &format!("SELECT count(*) FROM {table} WHERE length(note) = ?"), &user).await;
    }
    let (woken, meter) = wake(&db, playbook_of(&teacher).await).await;
    sign_in(&woken, 8).await;
    let billed = woken.database.cpu_time();
    sleep(TRIP * 1000).await;
    assert!((20..=512 + 8).contains(&pages(&woken)), "{} pages", pages(&woken));
    assert_eq!(woken.database.cpu_time(), billed);
    for visitor in 9..13 {
        sign_in(&woken, visitor).await;
    }
    for _ in 0..64 {
        woken.stream().ok("SELECT 1").await;
    }
    assert!(meter.0.lock()[1] >= 15 * 4096, "{meter:?}");
    let (later, _) = wake(&db, playbook_of(&woken).await).await;
    sign_in(&later, 2000).await;
    sleep(TRIP * 1000).await;
    assert_eq!(pages(&later), 5);
}

#[tokio::test(start_paused = true)]
async fn a_playbook_that_is_damaged_or_of_another_schema_changes_no_answer() {
    let db = tracker().await;
    let (teacher, _) = wake(&db, None).await;
    let (_, shown) = home_page(&teacher, 11).await;
    let playbook = playbook_of(&teacher).await.unwrap();
    assert_eq!(home_page(&wake(&db, Some(playbook.slice(..50))).await.0, 11).await.1, shown);

    db.stream().script("DROP TABLE notices; ALTER TABLE issues DROP COLUMN helper").await;
    let (woken, _) = wake(&db, Some(playbook)).await;
    let sign_in = "SELECT user, note FROM sessions WHERE token = 'secret5'";
    assert_eq!(ask(&woken, sign_in, &[]).await, ask(&db, sign_in, &[]).await);
    let text = playbook_of(&woken).await.unwrap().escape_ascii().to_string();
    assert!(text.contains("FROM users") && !text.contains("helper"), "{text}");
}

/// Adds two comments and a notice to an issue, and hands it to another owner, a statement at a time. Gives each one's trips.
async fn reply(db: &TestDb, issue: i64, user: i64) -> Vec<u32> {
    let (mut stream, mut trips) = (db.stream(), Vec::new());
    stream.ok("BEGIN IMMEDIATE").await;
    for sql in [
        format!("INSERT INTO comments VALUES ({issue}, {user}), ({issue}, 'secret')"),
        format!("INSERT INTO notices VALUES ({user}, 'secret', {issue})"),
        format!("UPDATE issues SET owner = {user} WHERE id = {issue}"),
    ] {
        let began = Instant::now();
        stream.ok(&sql).await;
        trips.push(began.elapsed().div_duration_f64(TRIP).round() as u32);
    }
    stream.ok("COMMIT").await;
    trips
}

#[tokio::test(start_paused = true)]
async fn a_transactions_later_writes_are_fetched_for_beside_its_first_and_never_made() {
    let db = tracker().await;
    let (teacher, _) = wake(&db, None).await;
    reply(&teacher, 200_011, 100_011).await;
    let playbook = playbook_of(&teacher).await.unwrap();
    let text = playbook.escape_ascii().to_string();
    assert!(text.contains("INTO notices") && !text.contains("secret"), "{text}");

    let before = reply(&wake(&db, None).await.0, 205_000, 101_000).await;
    let (taught, _) = wake(&db, Some(playbook)).await;
    let after = reply(&taught, 215_000, 103_000).await;
    assert!(
        before[1..] == [2, 2] && after[0] <= before[0] && after[1..] == [0, 0],
        "{before:?} became {after:?}"
    );
    sleep(TRIP * 50).await;
    let counts = "SELECT (SELECT count(*) FROM comments) + (SELECT count(*) FROM notices)";
    assert_eq!(ask(&taught, counts, &[]).await, [Value::from(40_009)]);
}

#[tokio::test(start_paused = true)]
async fn where_leaves_are_cheap_an_insert_into_a_full_leaf_takes_no_trip_for_its_neighbours() {
    let mut trips = Vec::new();
    for is_wide in [false, true] {
        // An index that is made in one go has full leaves.
        let script = format!(
            "CREATE TABLE tags (name);
             {} INSERT INTO tags SELECT printf('%050d', i) FROM n;
             CREATE INDEX by_name ON tags (name)",
            numbers(3000)
        );
        let (db, _) = wake(&TestDb::new(&script).await, None).await;
        is_wide.then(|| db.database.follower().guess_widely());
        for number in [500, 2000] {
            let began = Instant::now();
            db.stream().ok(&format!("INSERT INTO tags VALUES ('{number:050}')")).await;
            trips.push(began.elapsed().div_duration_f64(TRIP).round() as u32);
        }
    }
    assert_eq!([trips[1], trips[3]], [2, 1]);
}

#[tokio::test(start_paused = true)]
async fn guesses_for_other_choices_leave_the_chosen_row_its_allowance() {
    // A board has 40 cards, and each begins a chain of rows that have a page each.
    let mut script = format!(
        "CREATE TABLE boards (id INTEGER PRIMARY KEY, team);
         CREATE TABLE t0 (board, link, pad);
         CREATE INDEX by_board ON t0 (board);
         INSERT INTO boards SELECT 1000 + value, 2000 + value / 4 FROM generate_series(0, 39);
         {} INSERT INTO t0 SELECT 1000 + i % 40, 10000 + i, zeroblob(3000) FROM n;",
        numbers(1600)
    );
    for table in 1..5 {
        script += &format!(
            "CREATE TABLE t{table} (id INTEGER PRIMARY KEY, link, pad);
             INSERT INTO t{table} SELECT link, link + 10000, pad FROM t{};",
            table - 1
        );
    }
    let db = TestDb::new(&script).await;
    // Guesses run ahead of an application that is far away.
    let visit = async |db: &TestDb, team: i64| {
        let boards = ask(db, "SELECT id FROM boards WHERE team = ?", &[team.into()]).await;
        sleep(TRIP * 20).await;
        let began = Instant::now();
        let mut links = ask(db, "SELECT link FROM t0 WHERE board = ?", &boards[..1]).await;
        for table in 1..5 {
            links = ask(db, &format!("SELECT link FROM t{table} WHERE id IN (...)"), &links).await;
        }
        assert_eq!(links.len(), 40);
        began.elapsed().div_duration_f64(TRIP).round() as u32
    };
    let (teacher, _) = wake(&db, None).await;
    visit(&teacher, 2001).await;
    let (woken, _) = wake(&db, playbook_of(&teacher).await).await;
    woken.database.follower().guess_widely();
    assert_eq!(visit(&woken, 2007).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_playbooks_chains_have_the_trees_that_wait_for_each_other() {
    let db = tracker().await;
    let (teacher, _) = wake(&db, None).await;
    home_page(&teacher, 11).await;
    let (woken, _) = wake(&db, playbook_of(&teacher).await).await;
    ask(&woken, "SELECT user, note FROM sessions WHERE token = 'secret500'", &[]).await;
    woken.database.follower().until_opening().await;
    let mut chains = Vec::new();
    for chain in woken.database.follower().chains((256, 32)).await.unwrap() {
        let roots = Vec::from_iter(chain.iter().map(|root| Value::from(i64::from(root.0))));
        let names = "SELECT group_concat(name, ' ' ORDER BY name) FROM sqlite_schema WHERE sql NOTNULL AND rootpage IN (...)";
        chains.push(ask(&db, names, &roots).await[0].as_text().unwrap().to_owned());
    }
    chains.sort();
    let expected = [
        "by_issue by_owner comments issues sessions users",
        "by_owner details issues sessions users",
        "by_owner issues sessions users",
        "by_user sessions",
        "sessions",
        "sessions users",
    ];
    assert_eq!(chains, expected);
}
