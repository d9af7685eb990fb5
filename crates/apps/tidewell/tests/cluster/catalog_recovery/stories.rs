//! One rule, for databases with every mix of origin, size of commit, undeletion and damage: after a rebuild, each
//! acknowledged commit is there, or the report names its database. Once the damage is mended, a second has them all.

use std::collections::BTreeMap;

use futures::future::join_all;
use object_store::path::Path as Key;
use serde_json::{Value, json};
use tidewell_testkit::{Api, Cluster};

use super::{backup, fail_writes, flip, head_of, id_of, idle_piece, rebuild};
use crate::catalog::{lose_the_catalog, names};
use crate::rebuilds::{STAY_AWAKE, add, create, end, kill_all, report};
use crate::start;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Origin {
    Empty,
    Branch,
    Copy,
    /// The backup lacks it.
    Late,
}

#[derive(Clone, Copy, Debug)]
struct Story {
    origin: Origin,
    is_large: bool,
    is_undeleted: bool,
    /// Of the head that it uploads after the backup.
    is_damaged: bool,
}

impl Story {
    fn all() -> Vec<Self> {
        let origins = [Origin::Empty, Origin::Branch, Origin::Copy, Origin::Late];
        let story = |n: usize| Self {
            origin: origins[n % 4],
            is_large: n & 4 != 0,
            is_undeleted: n & 8 != 0,
            is_damaged: n & 16 != 0,
        };
        (0..32).map(story).collect()
    }

    fn name(self) -> String {
        let flags =
            [self.is_large, self.is_undeleted, self.is_damaged].map(|flag| u8::from(flag).to_string());
        format!("{:?}-{}", self.origin, flags.concat()).to_lowercase()
    }

    /// Leaves it with row 1, in the trash if it is to be undeleted. Gives its id.
    async fn begin(self, api: &Api) -> String {
        let (name, copy) = (self.name(), self.origin == Origin::Copy);
        if copy || self.origin == Origin::Branch {
            api.post("databases", json!({"name": name, "from": {"database": "source", "copy": copy}})).await;
        } else {
            create(api, &name).await;
            api.suspend(&name).await;
        }
        let id = id_of(api, &name).await;
        if self.is_undeleted {
            api.delete(&name).await;
        }
        id
    }

    /// Uploads row 2, and gives that head.
    async fn go_on(self, api: &Api, id: &str) -> Key {
        let name = self.name();
        if self.is_undeleted {
            api.post(&format!("deleted/{id}/undelete"), json!({})).await;
        }
        let bytes = if self.is_large { 2_500_000 } else { 10 };
        api.database(&name).run(&format!("INSERT INTO t VALUES (2, randomblob({bytes}))")).await;
        api.suspend(&name).await;
        head_of(api, &name).await
    }
}

/// The stories whose databases lack a row, each with whether the report names it. Undeletes those that it names.
async fn shortfalls(cluster: &Cluster, stories: &[(Story, String)]) -> Vec<(String, bool)> {
    let (api, report) = (cluster.api(), report(cluster));
    let is_named = |name: &str, id: &str| report.contains(id) || report.contains(&format!(" {name} "));
    for deleted in api.get("deleted").await["deleted"].as_array().unwrap() {
        let [name, id] = ["name", "id"].map(|field| deleted[field].as_str().unwrap());
        if is_named(name, id) {
            api.post(&format!("deleted/{id}/undelete"), json!({})).await;
        }
    }
    let mut by_id = BTreeMap::new();
    for name in names(&api).await {
        by_id.insert(id_of(&api, &name).await, name);
    }
    let reads = stories.iter().map(async |(story, id)| {
        let rows = match by_id.get(id) {
            Some(name) => api.database(name).rows("SELECT x FROM t").await,
            None => Value::Null,
        };
        (rows != json!([[1], [2], [3]])).then(|| (format!("{story:?}: {rows}"), is_named(&story.name(), id)))
    });
    join_all(reads).await.into_iter().flatten().collect()
}

async fn every_commit_is_kept_or_reported(has_gap: bool) {
    let flags = ["--log-disk-limit-mb", "16", "--node-option", "page=--grace-ms=600000"];
    let mut cluster = start(&[&STAY_AWAKE[..], &flags].concat()).await;
    let api = cluster.api();
    create(&api, "source").await;
    api.suspend("source").await;
    let begin = async |is_late: bool| {
        let stories = Story::all().into_iter().filter(|story| (story.origin == Origin::Late) == is_late);
        join_all(stories.map(async |story| (story, story.begin(&api).await))).await
    };
    let mut stories = begin(false).await;
    let (piece, early) = (idle_piece(&cluster).await, backup(&cluster).await);
    stories.extend(begin(true).await);
    let mut damaged = Vec::new();
    for (story, id) in &stories {
        let head = story.go_on(&api, id).await;
        damaged.extend(story.is_damaged.then_some(head));
    }
    fail_writes(&cluster, Some("db/")).await;
    join_all(stories.iter().map(async |(story, _)| add(&api, &story.name(), 3).await)).await;
    lose_the_catalog(&cluster, &if has_gap { backup(&cluster).await } else { early }).await;
    kill_all(&cluster, "page").await;
    fail_writes(&cluster, None).await;
    for key in damaged.iter().chain(has_gap.then_some(&piece)) {
        flip(&cluster, key, 30).await;
    }

    let members = rebuild(&mut cluster, &[]).await;
    let first = shortfalls(&cluster, &stories).await;
    assert!(
        !first.is_empty() && first.iter().all(|(_, is_named)| *is_named),
        "{first:#?}\n{}",
        report(&cluster)
    );
    backup(&cluster).await;
    end(&cluster, members).await;
    for key in &damaged {
        flip(&cluster, key, 30).await;
    }
    let _members = rebuild(&mut cluster, &[]).await;
    assert_eq!(shortfalls(&cluster, &stories).await, [], "{}", report(&cluster));
}

#[tokio::test]
async fn every_commit_is_kept_or_reported_from_an_old_backup() {
    every_commit_is_kept_or_reported(false).await;
}

#[tokio::test]
async fn every_commit_is_kept_or_reported_from_a_backup_with_a_gap() {
    every_commit_is_kept_or_reported(true).await;
}
