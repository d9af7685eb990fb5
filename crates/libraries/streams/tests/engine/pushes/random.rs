//! A random program's push gives the rows that SQLite gives that program, or a refusal that changes nothing.
//!
//! The copy is plain SQLite with foreign keys and triggers off, and the model has them on. Programs name rows by `id`, which never
//! changes and is no table's key, so they mean the same rows in both.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;
use rusqlite::config::DbConfig;
use tidewell_hrana::{Stmt, Value};

use crate::differential::run_seeds;
use crate::host::{Client, TestDb};
use crate::twins::fill;

const SCHEMA: &str = "CREATE TABLE users (id, name PRIMARY KEY, n) {|WITHOUT ROWID};
    CREATE TABLE members (id, user REFERENCES users ON DELETE CASCADE ON UPDATE CASCADE, team, n,
        PRIMARY KEY (user, team)) {|WITHOUT ROWID};
    CREATE TABLE posts (id, slot PRIMARY KEY, user, team, n,
        FOREIGN KEY (user, team) REFERENCES members ON DELETE {CASCADE|SET NULL} ON UPDATE CASCADE) {|WITHOUT ROWID};
    CREATE TABLE nodes (id, name PRIMARY KEY, parent REFERENCES nodes ON DELETE {CASCADE|SET NULL} ON UPDATE CASCADE);
    CREATE TABLE totals (id, slot PRIMARY KEY, n) {|WITHOUT ROWID};
    INSERT INTO users VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0);
    INSERT INTO members VALUES (1, 1, 1, 0), (2, 1, 2, 0), (3, 2, 1, 0);
    INSERT INTO posts SELECT id, id, user, team, 0 FROM members;
    INSERT INTO nodes VALUES (1, 1, NULL), (2, 2, 1), (3, 3, NULL), (4, 4, 3);
    INSERT INTO totals VALUES (1, 1, 0), (2, 2, 0);
    {|CREATE TRIGGER a BEFORE INSERT ON users BEGIN UPDATE totals SET n = n + new.n WHERE slot = 1; END;}
    {|CREATE TRIGGER b AFTER DELETE ON users BEGIN UPDATE totals SET n = n - old.n - 1; END;}
    {|CREATE TRIGGER c AFTER UPDATE OF n ON users WHEN old.n = 0 BEGIN UPDATE totals SET n = n + new.n; END;}";
/// Each with its columns, and how many of those after `id` are its key.
const TABLES: [(&str, &[&str], usize); 5] = [
    ("users", &["id", "name", "n"], 1),
    ("members", &["id", "user", "team", "n"], 2),
    ("posts", &["id", "slot", "user", "team", "n"], 1),
    ("nodes", &["id", "name", "parent"], 1),
    ("totals", &["id", "slot", "n"], 1),
];
/// `#` stands for a new number, and `$` for a row's `id`. Another client runs only the first.
const STATEMENTS: [&str; 19] = [
    "UPDATE users SET n = # WHERE id = $",
    "UPDATE users SET name = {1|2|3|4|#} WHERE id = $",
    "UPDATE users SET name = {1|2|3|4} WHERE id = $",
    "DELETE FROM users WHERE id = $",
    "INSERT INTO users VALUES (#, {1|2|3|4|#}, #)",
    "INSERT INTO members SELECT #, name, {1|2|#}, 0 FROM users WHERE id = $",
    "UPDATE members SET user = name FROM users WHERE users.id = $ AND members.id = $",
    "UPDATE members SET team = {1|2|3} WHERE id = $",
    "UPDATE {members|posts} SET n = # WHERE id = $",
    "DELETE FROM {members|posts} WHERE id = $",
    "INSERT INTO posts SELECT #, #, user, team, 0 FROM members WHERE id = $",
    "UPDATE posts SET user = m.user, team = m.team FROM members AS m WHERE m.id = $ AND posts.id = $",
    "UPDATE posts SET slot = # WHERE id = $",
    "UPDATE nodes SET name = {1|2|3|4|5} WHERE id = $",
    "UPDATE nodes SET name = {1|2|3|#} WHERE id = $",
    "UPDATE nodes SET parent = p.name FROM nodes AS p WHERE p.id = $ AND nodes.id = $",
    "INSERT INTO nodes SELECT #, {1|2|3|#}, name FROM nodes WHERE id = $",
    "INSERT INTO nodes VALUES (#, {1|2|3|#}, NULL)",
    "DELETE FROM nodes WHERE id = $",
];

type Row = Vec<Option<i64>>;
/// By the table's place in [`TABLES`], and `id`.
type Rows = BTreeMap<(usize, i64), Row>;

fn rows(connection: &Connection) -> Rows {
    let mut all = Rows::new();
    for (at, (table, columns, _)) in TABLES.iter().enumerate() {
        let mut query = connection.prepare(&format!("SELECT * FROM {table}")).unwrap();
        let rows =
            query.query_map([], |row| (0..columns.len()).map(|at| row.get(at)).collect::<Result<Row, _>>());
        all.extend(rows.unwrap().map(Result::unwrap).map(|row| ((at, row[0].unwrap()), row)));
    }
    all
}

/// As a client sends it. An update names the columns that its statement, `sql`, sets.
fn change(table: usize, old: Option<&Row>, new: Option<&Row>, sql: &str) -> Stmt {
    let (table, columns, width) = TABLES[table];
    let value = |it: &Option<i64>| it.map_or(Value::Null, Value::Integer);
    let key = &columns[1..=width];
    let filter = Vec::from_iter(key.iter().map(|it| format!("{it} IS ?"))).join(" AND ");
    match (old, new) {
        (Some(old), None) => Stmt::new(format!("DELETE FROM {table} WHERE {filter}"))
            .with_args(old[1..=width].iter().map(value)),
        (Some(old), Some(new)) => {
            let set = (1..columns.len())
                .filter(|&at| old[at] != new[at] || sql.contains(&format!(" {} = ", columns[at])));
            let names = Vec::from_iter(set.clone().map(|at| format!("{} = ?", columns[at]))).join(", ");
            Stmt::new(format!("UPDATE {table} SET {names} WHERE {filter}"))
                .with_args(set.map(|at| &new[at]).chain(&old[1..=width]).map(value))
        }
        (None, new) => {
            let set = Vec::from_iter(columns.iter().map(|it| format!("{it} = excluded.{it}"))).join(", ");
            let (marks, key, columns) =
                (vec!["?"; columns.len()].join(","), key.join(", "), columns.join(", "));
            Stmt::new(format!(
                "INSERT INTO {table}({columns}) VALUES ({marks}) ON CONFLICT({key}) DO UPDATE SET {set}"
            ))
            .with_args(new.unwrap().iter().map(value))
        }
    }
}

/// Runs it in both, if it changes one row in each.
fn run_in_both(both: [&Connection; 2], sql: &str) -> bool {
    let runs = both.map(|it| {
        it.execute_batch("BEGIN").unwrap();
        let before = rows(it);
        it.execute(sql, []) == Ok(1) && rows(it) != before
    }) == [true; 2];
    both.iter().for_each(|it| it.execute_batch(if runs { "COMMIT" } else { "ROLLBACK" }).unwrap());
    runs
}

async fn run_seed(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut story = vec![fill(SCHEMA, rng)];
    let db = TestDb::new(&story[0]).await;
    let (copy, _file) = db.plain();
    copy.execute_batch("PRAGMA foreign_keys = OFF; PRAGMA synchronous = OFF").unwrap();
    copy.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false).unwrap();
    let statement = |template: &str, number: u32, rng: &mut StdRng| {
        fill(&template.replace('$', "{1|2|3|1|2|3|10|11}"), rng).replace('#', &number.to_string())
    };
    let (mut is_sound, mut changes_a_key) = (true, false);
    if rng.random_bool(0.2) {
        story.push(statement(STATEMENTS[0], 1000, rng));
        db.stream().ok(&story[1]).await;
    }
    let (model, _file) = db.plain();
    model.execute_batch("PRAGMA foreign_keys = ON; PRAGMA synchronous = OFF").unwrap();
    let key = |table: usize, row: &Row| (table, row[1..=TABLES[table].2].to_vec());
    let (before, mut changes) = (rows(&model), Vec::new());
    let mut used = BTreeSet::from_iter(before.iter().map(|(id, row)| key(id.0, row)));
    for number in 10..rng.random_range(12..40) {
        let (sql, old) = (statement(STATEMENTS.choose(rng).unwrap(), number, rng), rows(&copy));
        if run_in_both([&copy, &model], &sql) {
            let (new, start) = (rows(&copy), changes.len());
            for id in BTreeSet::from_iter(old.keys().chain(new.keys()))
                .into_iter()
                .filter(|id| old.get(id) != new.get(id))
            {
                changes.push(change(id.0, old.get(id), new.get(id), &sql));
                let [old, new] = [&old, &new].map(|rows| rows.get(id).map(|row| key(id.0, row)));
                changes_a_key |= old.is_some() && new.is_some() && old != new;
                is_sound &= old == new || new.is_none_or(|key| used.insert(key));
            }
            changes[start..].shuffle(rng);
            story.push(sql);
        }
    }
    let pushed = db.push((0, 999), &changes).await;
    let story = format!("seed {seed}: {pushed:?} after\n{}", story.join(";\n"));
    let moves_children = pushed.as_ref().is_err_and(|it| it.contains("ON UPDATE")) && changes_a_key;
    assert!(pushed.is_ok() || !is_sound || moves_children, "a writer that reuses no key is refused, {story}");
    assert_eq!(rows(&db.plain().0), if pushed.is_ok() { rows(&model) } else { before }, "{story}");
}

#[test]
fn a_random_push_gives_sqlites_rows_or_a_refusal() {
    run_seeds("0..1000", run_seed);
}
