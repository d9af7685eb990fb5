//! Two teams with databases of one name.

use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster};

use super::{at_host, granted, team};
use crate::catalog::{lose_the_catalog, names, whole_backup};
use crate::rebuilds::{start_members, until_it_serves};
use crate::{fails, start, succeeds};

pub async fn two_mains(cluster: &Cluster) -> [Api; 2] {
    let (red, blue) = tokio::join!(team(cluster, "red"), team(cluster, "blue"));
    for (api, name) in [(&red, "red"), (&blue, "blue")] {
        api.create("main").await.run(&format!("CREATE TABLE t AS SELECT '{name}' AS x")).await;
    }
    [red, blue]
}

pub async fn status(api: &Api, name: &str) -> u16 {
    api.database(name).script("SELECT 1").await.map_or_else(|failure| failure.status, |_| 200)
}

#[tokio::test]
async fn no_name_or_host_reaches_another_teams_database_even_after_a_rebuild() {
    let cluster = start(&[]).await;
    let (admin, [red, blue]) = (cluster.api(), two_mains(&cluster).await);
    let own = granted(&blue, "databases/main/tokens", json!({"access": "read_only"})).await;
    let check = async || {
        for (api, name, holder) in [
            (&red, "main", "red"),
            (&blue, "main", "blue"),
            (&own, "main", "blue"),
            (&admin, "main", "red"),
            (&admin, "main.red", "red"),
            (&admin, "main.blue", "blue"),
            (&own, "main.blue", "blue"),
        ] {
            assert_eq!(api.database(name).value("SELECT x FROM t").await, holder, "{name}");
            assert_eq!(api.database(name).replica(Some(1)).value("SELECT x FROM t").await, holder, "{name}");
        }
        for api in [&blue, &own] {
            for label in ["main", "main-blue"] {
                assert_eq!(at_host(api, label).await.unwrap(), "blue");
            }
            assert!(matches!(at_host(api, "main-red").await, Err(403 | 404)));
            for name in ["main.red", "main@red", "main-red@red", "main.red@blue", "main.red.blue"] {
                assert!(matches!(status(api, name).await, 400 | 403 | 404), "{name}");
            }
        }
        assert_eq!(
            (names(&blue).await, names(&admin).await),
            (vec!["main".into()], vec!["main".into(), "main.blue".into()])
        );
    };
    check().await;
    for (method, path, body) in [
        ("DELETE", "databases/main.red", Value::Null),
        ("POST", "databases", json!({"name": "new.red"})),
        ("POST", "databases", json!({"name": "new", "from": {"database": "main.red"}})),
    ] {
        assert_eq!(blue.call(method, path, body).await.unwrap_err().status, 404, "{path}");
    }
    lose_the_catalog(&cluster, &whole_backup(&cluster).await).await;
    let _members = start_members(&cluster, &[]);
    until_it_serves(&admin).await;
    check().await;
}

#[tokio::test]
async fn the_admins_token_reaches_no_other_team_at_a_databases_hostname() {
    let cluster = start(&[]).await;
    let [_, blue] = two_mains(&cluster).await;
    blue.create("main-red").await.run("CREATE TABLE t AS SELECT 'blue' AS x").await;
    blue.create("my-shop").await.run("CREATE TABLE t AS SELECT 'blue' AS x").await;
    let admin = cluster.api();
    assert_eq!(status(&admin, "main-red").await, 200);
    assert_eq!(at_host(&admin, "main-red").await, Err(409), "the admin reached another team's database");
    assert_eq!(at_host(&blue, "main-red").await.unwrap(), "blue");
    assert_eq!(at_host(&admin, "my-shop").await.unwrap(), "blue");
}

#[tokio::test]
async fn a_busy_database_is_renamed_and_its_old_name_no_longer_reaches_it() {
    let cluster = start(&["--gateways", "2"]).await;
    let [_, blue] = two_mains(&cluster).await;
    let far = Api::new(&cluster.manifest().gateways[1], &blue.token);
    far.database("main").replica(None).run("SELECT 1").await;
    let write = async {
        for count in 1.. {
            if let Err(failure) = far.database("main").script("INSERT INTO t VALUES ('more')").await {
                assert_eq!(failure.status, 404, "{failure:?}");
                return count;
            }
        }
        unreachable!()
    };
    let (rows, renamed): (u64, _) =
        tokio::join!(write, blue.post("databases/main/rename", json!({"name": "old"})));
    assert_eq!(renamed["name"], "old");
    blue.create("main").await;
    assert_eq!(far.database("main").replica(None).value("SELECT count(*) FROM sqlite_schema").await, 0);
    assert_eq!(far.database("old").value("SELECT count(*) FROM t").await, rows);
    for (name, code) in [("main", "NAME_TAKEN"), ("new.red", "BAD_REQUEST"), ("New", "BAD_REQUEST")] {
        assert_eq!(
            blue.call("POST", "databases/old/rename", json!({"name": name})).await.unwrap_err().code,
            code
        );
    }
}

#[tokio::test]
async fn the_command_line_empties_and_deletes_one_team() {
    let cluster = start(&[]).await;
    let [red, blue] = two_mains(&cluster).await;
    let for_blue = async |words: &[&str]| succeeds(cluster.command(words).args(["--team", "blue"])).await;
    for_blue(&["db", "copy", "main", "second"]).await;
    for_blue(&["db", "rename", "second", "third"]).await;
    assert!(for_blue(&["sql", "third", "SELECT x FROM t"]).await.contains("blue"));
    assert_eq!(names(&blue).await, ["main", "third"]);
    for_blue(&["db", "delete", "third", "--erase"]).await;
    for verb in ["delete", "undelete", "delete"] {
        for_blue(&["db", verb, "main"]).await;
    }
    fails(&mut cluster.command(&["teams", "delete", "blue"]), "still has deleted databases").await;
    for_blue(&["db", "erase", "main"]).await;
    succeeds(&mut cluster.command(&["teams", "delete", "blue"])).await;
    assert_eq!(blue.call("GET", "databases", Value::Null).await.unwrap_err().status, 401);
    assert_eq!(red.database("main").value("SELECT x FROM t").await, "red");
}

#[tokio::test]
async fn a_new_databases_hostname_is_a_dns_name_that_reaches_it() {
    let cluster = start(&[]).await;
    let (red, long) = (team(&cluster, "red").await, "a".repeat(60));
    let create = |name: &str| {
        Api::send(red.request("POST", "/v1/organizations/red/databases").json(&json!({"name": name})))
    };
    let made: Value = create(&long).await.unwrap().json().await.unwrap();
    assert_eq!(made["database"]["Hostname"], format!("{long}.localhost"));
    red.database(&long).run("CREATE TABLE t AS SELECT 'long' AS x").await;
    assert_eq!(at_host(&red, &long).await.unwrap(), "long");
    assert_eq!(create("-a").await.unwrap_err().status, 400);
    assert_eq!(names(&red).await, [long]);
}
