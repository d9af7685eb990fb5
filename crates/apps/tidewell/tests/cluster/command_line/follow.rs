//! `tidewell follow`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde_json::json;
use tidewell_faults::client::mirror::{Mirror, parse};
use tidewell_testkit::{Api, eventually};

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
            2 => files(dir.path())
                .pop()
                .into_iter()
                .for_each(|it| std::fs::rename(&it, it.with_extension("partial")).unwrap()),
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
}
