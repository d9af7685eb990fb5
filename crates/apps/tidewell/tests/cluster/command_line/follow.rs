//! `tidewell follow`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde_json::json;
use tidewell_faults::client::mirror::{Mirror, parse};
use tidewell_testkit::{Api, Cluster, eventually};
use tokio::process::Command;

use crate::{fails, start, succeeds};

fn files(folder: &Path) -> Vec<PathBuf> {
    let all = std::fs::read_dir(folder).into_iter().flatten().map(|it| it.unwrap().path());
    let mut files = Vec::from_iter(all.filter(|it| it.extension().is_some_and(|it| it == "jsonl")));
    files.sort();
    files
}

/// Applies each line strictly, so a lost or doubled one fails, and compares the outcome with the exports.
async fn require_exports(folder: &Path, api: &Api, names: &[&str]) {
    let (mut mirrors, mut count) = (BTreeMap::<String, Mirror>::new(), 0);
    for line in String::from_iter(files(folder).iter().map(|it| std::fs::read_to_string(it).unwrap())).lines()
    {
        let mut change = parse(line.as_bytes()).unwrap();
        let name = change["database"].as_str().unwrap().to_owned();
        count += 1;
        assert_eq!(change["line"], count);
        change["source"] = json!({"table": change["table"]});
        change.as_object_mut().unwrap().retain(|_, value| !value.is_null());
        match change["op"] == "x" {
            true => drop(mirrors.remove(&name).unwrap()),
            false => mirrors.entry(name).or_default().change(&change).unwrap(),
        }
    }
    assert_eq!(Vec::from_iter(mirrors.keys()), names);
    for (name, mirror) in mirrors {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, api.export(&name).await.unwrap()).unwrap();
        mirror.require_same(&rusqlite::Connection::open(&file).unwrap()).unwrap();
    }
}

#[tokio::test]
async fn a_follower_that_is_killed_again_and_again_loses_and_doubles_nothing() {
    let (cluster, dir) = (start(&[]).await, tempfile::tempdir().unwrap());
    let (api, into) = (cluster.api(), dir.path().to_str().unwrap());
    api.create("unfollowed").await;
    for name in ["a", "b", "gone"] {
        api.post("databases", json!({"name": name, "row_changes": true})).await;
        let fill = "CREATE TABLE t (id INTEGER PRIMARY KEY, n); INSERT INTO t VALUES (0, 9e999);
            INSERT INTO t SELECT value, 0.1 FROM generate_series(1, 12000)";
        api.database(name).run(fill).await;
    }
    api.post("databases", json!({"name": "branch", "from": {"database": "a"}})).await;
    let write =
        async |name| api.database(name).run("UPDATE t SET n = random() WHERE id = abs(random() % 99)").await;
    for round in 0..4 {
        let mut follower = cluster.command(&["follow", "--into", into]).spawn().unwrap();
        let before = files(dir.path()).len();
        eventually("it has written a file", async || {
            tokio::join!(write("a"), write("b"), write("branch"));
            files(dir.path()).len() > before
        })
        .await;
        for _ in 0..5 * round {
            write("a").await;
        }
        follower.kill().await.unwrap();
        match round {
            0 => api.erase("gone").await,
            1 => drop(api.post("databases/branch/reset", json!({})).await),
            // As if it was killed between a commit and the naming of its file.
            2 => files(dir.path()).pop().into_iter().for_each(|it| {
                let partial = format!("_{}.partial", it.file_stem().unwrap().display());
                std::fs::rename(&it, it.with_file_name(partial)).unwrap()
            }),
            _ => drop(api.post("databases/b/restore", json!({"position": 2})).await),
        }
    }
    tokio::join!(api.suspend("a"), api.suspend("b"), api.suspend("branch"));
    succeeds(&mut cluster.command(&["follow", "--into", into, "--once"])).await;
    require_exports(dir.path(), &api, &["a", "b", "branch"]).await;
    assert_eq!(api.show("b").await["state"], "idle");
    fails(&mut cluster.command(&["follow", "a", "--into", into]), "use another folder").await;
}

#[tokio::test]
async fn one_database_is_followed_with_its_own_token() {
    let (cluster, dir) = (start(&[]).await, tempfile::tempdir().unwrap());
    let api = cluster.api();
    let shop = api.create("shop").await;
    let token = api.post("databases/shop/tokens", json!({"access": "read_only"})).await;
    let mut follow = cluster.command(&["follow", "shop", "--once", "--into", dir.path().to_str().unwrap()]);
    follow.env("TIDEWELL_TOKEN", token["token"].as_str().unwrap());
    fails(&mut follow, "row_changes").await;
    api.call("PATCH", "databases/shop", json!({"row_changes": true})).await.unwrap();
    for sql in ["CREATE TABLE t (x); INSERT INTO t VALUES (1)", "UPDATE t SET x = x'00'"] {
        shop.run(sql).await;
        succeeds(&mut follow).await;
        require_exports(dir.path(), &api, &["shop"]).await;
    }
    api.delete("shop").await;
    fails(follow.env("TIDEWELL_TOKEN", &api.token), "shop").await;
    require_exports(dir.path(), &api, &[]).await;
}

/// The team has these databases, with their feeds on and a row each.
async fn team_with(cluster: &Cluster, names: &[&str]) -> Api {
    let team = cluster.api().post("teams", json!({"name": "acme"})).await;
    let api = cluster.api().with_token(team["token"].as_str().unwrap());
    for name in names {
        api.post("databases", json!({"name": name, "row_changes": true})).await;
        api.database(name).run("CREATE TABLE t (x); INSERT INTO t VALUES (1)").await;
    }
    api
}

fn follow_once(cluster: &Cluster, into: &Path, token: &str) -> Command {
    let mut follow = cluster.command(&["follow", "--once", "--into", into.to_str().unwrap()]);
    follow.env("TIDEWELL_TOKEN", token);
    follow
}

#[tokio::test]
async fn the_files_have_what_the_latest_token_reaches() {
    let (cluster, dir) = (start(&[]).await, tempfile::tempdir().unwrap());
    let api = team_with(&cluster, &["eu-shop", "us-shop"]).await;
    let narrow = api.post("tokens", json!({"name": "eu", "access": "read_only", "prefix": "eu-"})).await;
    for _ in 0..2 {
        succeeds(&mut follow_once(&cluster, dir.path(), narrow["token"].as_str().unwrap())).await;
        require_exports(dir.path(), &api, &["eu-shop"]).await;
        succeeds(&mut follow_once(&cluster, dir.path(), &api.token)).await;
        require_exports(dir.path(), &api, &["eu-shop", "us-shop"]).await;
        api.database("us-shop").run("UPDATE t SET x = x + 1").await;
    }
}

#[tokio::test]
async fn a_blocked_database_is_named_and_costs_the_others_nothing() {
    let (cluster, dir) = (start(&[]).await, tempfile::tempdir().unwrap());
    let api = team_with(&cluster, &["ann", "bob", "cat"]).await;
    let block = async |is_blocked: bool| {
        api.call("PATCH", "databases/bob", json!({"block_reads": is_blocked})).await.unwrap()
    };
    block(true).await;
    for _ in 0..2 {
        fails(&mut follow_once(&cluster, dir.path(), &api.token), "but the changes of bob").await;
        require_exports(dir.path(), &api, &["ann", "cat"]).await;
        api.database("cat").run("UPDATE t SET x = x + 1").await;
    }
    block(false).await;
    succeeds(&mut follow_once(&cluster, dir.path(), &api.token)).await;
    require_exports(dir.path(), &api, &["ann", "bob", "cat"]).await;
}

#[tokio::test]
async fn a_misspelt_group_or_table_is_named_and_a_folder_shows_only_its_files() {
    let (cluster, dir) = (start(&[]).await, tempfile::tempdir().unwrap());
    let api = team_with(&cluster, &["shop"]).await;
    fails(follow_once(&cluster, &dir.path().join("a"), &api.token).args(["--group", "tennants"]), "tennants")
        .await;
    let into = dir.path().join("b");
    let output =
        follow_once(&cluster, &into, &api.token).args(["--tables", "T, odrers"]).output().await.unwrap();
    assert_eq!(
        String::from_utf8_lossy(&output.stderr),
        "warning: no database that was read has a table `odrers`\n"
    );
    let names = std::fs::read_dir(&into).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    assert_eq!(names.filter(|it| !it.starts_with('_')).count(), files(&into).len());

    // As release 0.4.0 has it.
    std::fs::rename(into.join("_follow.db"), into.join("follow.db")).unwrap();
    api.database("shop").run("INSERT INTO t VALUES (2)").await;
    succeeds(follow_once(&cluster, &into, &api.token).args(["--tables", "T, odrers"])).await;
    require_exports(&into, &api, &["shop"]).await;
}
