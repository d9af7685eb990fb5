//! A random migration gives SQLite's rows, or a refusal that changes nothing.
//!
//! There are two differences. The drop in a tool's whole rebuild runs no action, and the keys to a dropped table are
//! judged only at the commit. So the model is plain SQLite with every key deferred, and with keys off for such a drop.
//! The model would let a reseed give children to other parents, so those are watched apart.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rusqlite::Connection;
use rusqlite::config::DbConfig;
use tidewell_hrana::StreamRequest;

use crate::differential::{Answer, plain_answer, run_seeds};
use crate::host::{Client, TestDb};
use crate::twins::fill;

const KEY: &str =
    "ON DELETE {CASCADE|CASCADE|SET NULL|SET DEFAULT|RESTRICT|NO ACTION} {|DEFERRABLE INITIALLY DEFERRED}";
const PLAIN_KEY: &str = "{|DEFERRABLE INITIALLY DEFERRED}";

/// `$` stands for a table, and `#` for its columns.
const REBUILD: &str =
    "CREATE TABLE x #; INSERT INTO x SELECT {*|id, k, v + 1|CAST($.id AS INT(9)) AS id, k, v} FROM $;
    DROP TABLE $; ALTER TABLE x RENAME TO $";
const OTHERS: [&str; 14] = [
    "CREATE TABLE x #; INSERT INTO x {SELECT * FROM $ WHERE id < 3|SELECT 4 - id, k, v FROM $|SELECT NULL, k, v FROM $};
    DROP TABLE $; ALTER TABLE x RENAME TO $",
    "CREATE TABLE x #; INSERT INTO x VALUES (1, NULL, 1), (2, NULL, 2), (3, NULL, 3); DROP TABLE $; ALTER TABLE x RENAME TO $",
    "CREATE TABLE x #; INSERT INTO x SELECT * FROM $; UPDATE x SET v = 0; DROP TABLE $; ALTER TABLE x RENAME TO $",
    "CREATE TABLE x #; INSERT INTO x SELECT * FROM $; DROP TABLE $; CREATE TABLE $ #; INSERT INTO $ SELECT * FROM x; DROP TABLE x",
    "CREATE TABLE x AS SELECT * FROM $; DROP TABLE $; CREATE TABLE $ #; INSERT INTO $ SELECT * FROM x; DROP TABLE x",
    "DROP TABLE $; CREATE TABLE $ #; INSERT INTO $ VALUES (1, NULL, 7), (2, NULL, 8), (3, NULL, 9)",
    "{|DELETE FROM $;} DROP TABLE $; CREATE TABLE $ #",
    "INSERT {|OR IGNORE} INTO $ SELECT * FROM saved_$",
    "DELETE FROM $ {|WHERE id = 1|WHERE id = 3}",
    "INSERT INTO $ VALUES ({4|5|6}, {1|2|NULL|99}, 0)",
    "UPDATE $ SET k = {1|NULL|99} WHERE id = 2",
    "INSERT INTO d VALUES ({1|99})",
    "DELETE FROM d",
    "PRAGMA defer_foreign_keys = ON",
];
const TABLES: [&str; 3] = ["p", "c", "g"];

fn contents(plain: &Connection) -> [Answer; 4] {
    ["p", "c", "g", "d"].map(|table| plain_answer(plain, &format!("SELECT * FROM {table} ORDER BY 1")))
}

/// An old one lacks the parent 77.
fn has_new_orphan(plain: &Connection) -> bool {
    [("p", "p"), ("c", "p"), ("g", "c"), ("d", "q")].iter().any(|(child, parent)| {
        let orphans = format!("SELECT 1 FROM {child} WHERE k != 77 AND k NOT IN (SELECT id FROM {parent})");
        !plain_answer(plain, &orphans).unwrap().is_empty()
    })
}

/// The parent's row for each key that a child table uses.
fn parents(plain: &Connection) -> BTreeMap<String, String> {
    let query = "SELECT 'c' || c.k, json_array(p.k, p.v) FROM c JOIN p ON p.id = c.k
        UNION SELECT 'g' || g.k, json_array(c.k, c.v) FROM g JOIN c ON c.id = g.k";
    let mut query = plain.prepare(query).unwrap();
    query.query_map([], |row| row.try_into()).unwrap().map(Result::unwrap).collect()
}

/// Pairs of [`parents`].
#[derive(Default)]
struct Lineage {
    seen: BTreeSet<(String, String)>,
    /// Those that first came with a drop that was no rebuild.
    strangers: BTreeSet<(String, String)>,
    /// The words of each refusal for which the script has given cause.
    causes: BTreeSet<&'static str>,
}

const NO_REBUILD: [&str; 2] = ["follows no rebuild's copy", "the next write must rename"];

/// Whether the drop of `table` would run an action on a row of another.
fn reaches_a_row(plain: &Connection, table: &str) -> bool {
    let has_rows = |sql: String| plain_answer(plain, &sql).is_ok_and(|rows| !rows.is_empty());
    ["p", "c", "g", "x"].iter().filter(|child| **child != table).any(|child| {
        has_rows(format!(
            "SELECT 1 FROM pragma_foreign_key_list('{child}'), {child} AS child, {table} AS parent
            WHERE \"table\" = '{table}' AND on_delete NOT IN ('RESTRICT', 'NO ACTION') AND child.k = parent.id"
        ))
    })
}

/// Each step comes with whether it is a tool's rebuild.
fn model(plain: &Connection, steps: &[(String, bool)], lineage: &mut Lineage) -> rusqlite::Result<()> {
    lineage.seen.extend(parents(plain));
    plain.execute_batch("BEGIN; PRAGMA defer_foreign_keys = ON")?;
    let mut has_kept_rows = false;
    for (step, is_rebuild) in steps {
        let before = parents(plain);
        if has_kept_rows && !is_rebuild && step.contains("INSERT") {
            lineage.causes.insert("could double them");
        }
        for sql in step.split(';') {
            if sql.trim().strip_prefix("DROP TABLE ").is_some_and(|table| reaches_a_row(plain, table)) {
                has_kept_rows |= *is_rebuild && !step.contains("ROLLBACK");
                lineage.causes.extend(NO_REBUILD.iter().filter(|_| !is_rebuild));
            }
            plain.set_db_config(
                DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY,
                !(*is_rebuild && sql.contains("DROP")),
            )?;
            plain.execute_batch(sql)?;
        }
        for pair in parents(plain) {
            let is_new = lineage.seen.insert(pair.clone());
            if is_new && !is_rebuild && step.contains("DROP") && before.contains_key(&pair.0) {
                lineage.strangers.insert(pair);
            }
        }
    }
    let lacks_key = plain_answer(plain, "SELECT 1 FROM pragma_table_info('g') WHERE pk").unwrap().is_empty();
    let keys = BTreeSet::from_iter(lineage.seen.iter().map(|(key, _)| key));
    lineage.causes.extend((has_kept_rows && lacks_key).then_some("They can't be kept"));
    lineage.causes.extend((keys.len() < lineage.seen.len()).then_some("other parents"));
    lineage
        .causes
        .extend(["has no parent", "which this transaction"].iter().filter(|_| has_new_orphan(plain)));
    Ok(())
}

/// SQLite's own error, with keys as they are declared, but off for the drop in a tool's rebuild.
fn error_beside_kept_rows(plain: &Connection, steps: &[(String, bool)]) -> Option<String> {
    let run = |sql: &str, is_rebuild| {
        plain.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, !(is_rebuild && sql.contains("DROP")))?;
        plain.execute_batch(sql)
    };
    let statements =
        steps.iter().flat_map(|(step, is_rebuild)| step.split(';').map(|sql| (sql, *is_rebuild)));
    let mut all = [("BEGIN", false)].into_iter().chain(statements).chain([("COMMIT", false)]);
    all.find_map(|(sql, is_rebuild)| Some(run(sql, is_rebuild).err()?.to_string()))
}

async fn run_seed(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let [has_actions, has_old_orphan, has_keys] = [0.7, 0.2, 0.8].map(|chance| rng.random_bool(chance));
    let key = if has_actions { KEY } else { PLAIN_KEY };
    let columns = [("p", true), ("p", true), ("c", has_keys)].map(|(parent, has_key)| {
        let own_key = if has_key { "PRIMARY KEY" } else { "" };
        fill(&format!("(id INTEGER {own_key}, k REFERENCES {parent} {key}, v)"), rng)
    });
    let mut schema =
        "PRAGMA foreign_keys = OFF; CREATE TABLE q (id INTEGER PRIMARY KEY); INSERT INTO q VALUES (1);
        CREATE TABLE d (k REFERENCES q DEFERRABLE INITIALLY DEFERRED);"
            .to_owned();
    for (table, columns) in TABLES.iter().zip(&columns) {
        let rows = fill("(1, {NULL|2}, 1), (2, {NULL|1|3}, 2), (3, NULL, 3)", rng);
        schema += &format!(
            "CREATE TABLE {table} {columns}; INSERT INTO {table} VALUES {rows};
            CREATE TABLE saved_{table} AS SELECT * FROM {table};"
        );
    }
    if has_old_orphan {
        schema += "UPDATE c SET k = 77 WHERE id = 3;";
    }
    let step = |rng: &mut StdRng| {
        let (at, is_rebuild) = (rng.random_range(0..TABLES.len()), rng.random_bool(0.4));
        let template = if is_rebuild { REBUILD } else { OTHERS.choose(rng).unwrap() };
        let sql = fill(template, rng).replace('$', TABLES[at]).replace('#', &columns[at]);
        (
            fill("{$|$|$|SAVEPOINT s; $; RELEASE s|SAVEPOINT s; $; ROLLBACK TO s}", rng).replace('$', &sql),
            is_rebuild,
        )
    };
    let steps: Vec<_> = (0..rng.random_range(1..5)).map(|_| step(rng)).collect();
    let script = format!("BEGIN; {}; COMMIT", Vec::from_iter(steps.iter().map(|it| &*it.0)).join(";\n"));
    let context = format!("seed {seed}: {schema}\n{script}");

    let db = TestDb::new(&schema).await;
    let [(stock, _stocks_file), (modelled, _models_file), (declared, _file)] = [(); 3].map(|()| db.plain());
    let before = contents(&stock);
    let stock_commits = stock.execute_batch(&script).is_ok();
    let outcome = db.stream().request(StreamRequest::Sequence { sql: Some(script), sql_id: None }).await;
    let (ours, _our_file) = db.plain();
    let mut lineage = Lineage::default();
    let modelling = model(&modelled, &steps, &mut lineage);
    if let Err(error) = outcome {
        assert_eq!(contents(&ours), before, "{context}");
        let is_sqlites =
            [error_beside_kept_rows(&declared, &steps), modelling.err().map(|it| it.to_string())]
                .contains(&Some(error.message.clone()));
        let has_cause = lineage.causes.iter().any(|words| error.message.contains(words));
        // An old orphan that is copied counts as a new one, in SQLite too.
        let is_old_orphans = has_old_orphan && !stock_commits && error.message.contains("has no parent");
        assert!(is_sqlites || has_cause || is_old_orphans, "{context}\n{error}");
        let is_tools = has_keys && steps.iter().all(|(_, is_rebuild)| *is_rebuild);
        assert!(!is_tools || has_old_orphan && !stock_commits, "{context}\n{error}");
        let is_reseed = has_cause && error.message.contains("other parents");
        assert!(has_actions || is_reseed || !stock_commits || has_new_orphan(&stock), "{context}\n{error}");
    } else {
        modelling.expect(&context);
        assert!(!lineage.causes.contains(NO_REBUILD[0]), "an action would have reached a row: {context}");
        assert!(stock_commits || context.contains("DROP"), "SQLite refuses it: {context}");
        assert!(
            !parents(&ours).into_iter().any(|it| lineage.strangers.contains(&it)),
            "other parents: {context}"
        );
        assert_eq!(contents(&ours), contents(&modelled), "{context}");
        // In SQLite too, deleting an old orphan takes a new one off the count.
        let is_sqlites = has_old_orphan && stock_commits && has_new_orphan(&stock);
        assert!(is_sqlites || !has_new_orphan(&ours), "{context}");
    }
}

#[test]
fn a_random_migration_gives_sqlites_rows_or_changes_nothing() {
    run_seeds("0..1000", run_seed);
}
