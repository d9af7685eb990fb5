//! What each role holds, and what it may call.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use futures::FutureExt;
use serde_json::{Value, json};
use tidewell_core::{DatabaseId, DiskId, Incarnation, Position, SegmentId};
use tidewell_net::{CallError, Identity, Link, Network, Router};
use tidewell_node::RoleCredentials;
use tidewell_testkit::{Cluster, eventually};
use tidewell_wire::catalog::{Applied, CatalogError, Command, Commands};
use tidewell_wire::fleet::{Greet, NodeInfo, Role};
use tidewell_wire::guard::Guard;
use tidewell_wire::log::{Request, ToLog};
use tidewell_wire::notes::{AddNotes, Mark};
use tidewell_wire::row::Process;
use tidewell_wire::standstill::{Unstall, Word};
use tidewell_wire::{Call, Message, Notice, Ping};
use tokio::task::unconstrained;

use crate::{fails, start, succeeds};

fn role_file(cluster: &Cluster, role: Role) -> PathBuf {
    cluster.dir().join(format!("credentials.roles/{}/credentials.json", role.as_str()))
}

/// A link to a node from a process that has only this role's file.
pub fn link_as(cluster: &Cluster, role: Role, to: &str) -> Link {
    let keys = RoleCredentials::load(&role_file(cluster, role), role).unwrap().link_keys().unwrap();
    let process = Process { node: "tester".into(), incarnation: Incarnation::random() };
    let network = Network::new(Identity { keys, ..Identity::new(process, "") });
    network.route(Router::new());
    network.link_to_whoever_has(&cluster.node(to).address)
}

/// Sends the catalog a command as a gateway of an older release did.
pub async fn send_as_gateway(cluster: &Cluster, command: Command) -> Applied {
    let link = link_as(cluster, Role::Gateway, &cluster.catalog_leader().await);
    let applied = link.call(&command).await.unwrap().unwrap();
    assert_eq!(applied.verdict, Ok(()));
    applied
}

/// Which of these calls the other end has refused. It sends a refusal before it reads on, so a ping's answer comes later.
async fn refused(link: &Link, calls: Vec<impl Future<Output = Result<(), CallError>>>) -> Vec<bool> {
    link.call(&Ping).await.unwrap();
    calls
        .into_iter()
        .map(|call| unconstrained(call).now_or_never() == Some(Err(CallError::Forbidden)))
        .collect()
}

/// Each method that the source declares, with its name and its callers. One number has two meanings, on two roles.
fn declarations() -> BTreeMap<u16, Vec<(String, BTreeSet<Role>)>> {
    fn sources(folder: &Path) -> String {
        let read =
            |path: PathBuf| if path.is_dir() { sources(&path) } else { fs::read_to_string(path).unwrap() };
        fs::read_dir(folder).unwrap().map(|entry| read(entry.unwrap().path())).collect()
    }
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let text = sources(&crates.join("formats/wire/src")) + &sources(&crates.join("roles/catalog/src"));
    let lines: Vec<_> = text.lines().map(str::trim).collect();
    let mut found = BTreeMap::<_, Vec<_>>::new();
    for (before, line, after) in lines.windows(3).map(|it| (it[0], it[1], it[2])) {
        let (number, name, callers) =
            match (line.strip_prefix("const METHOD: u16 = 0x"), line.strip_prefix("0x")) {
                (Some(number), _) => {
                    (number, before.split(' ').nth_back(1).unwrap(), after.split_once('=').unwrap().1)
                }
                // The members' own list names no callers.
                (_, Some(rest)) if rest.get(4..6) == Some(": ") => (
                    rest,
                    rest.split(' ').nth(1).unwrap(),
                    rest.split_once(", from ").map_or("MEMBERS", |it| it.1),
                ),
                _ => continue,
            };
        let words: Vec<_> = callers.split(|it: char| !it.is_alphabetic()).collect();
        let is_caller = |role: &Role| {
            words.iter().any(|word| word.eq_ignore_ascii_case("any"))
                || words.contains(&&*format!("{role:?}"))
                || words.contains(&"MEMBERS") && *role == Role::Catalog
        };
        let entry = (name.to_owned(), Role::ALL.into_iter().filter(is_caller).collect());
        found.entry(u16::from_str_radix(&number[..4], 16).unwrap()).or_default().push(entry);
    }
    found
}

/// A log node's list is the shortest, and changes only on purpose. No role but a gateway reaches tenants' SQL or keys.
#[test]
fn the_declarations_keep_the_roles_narrow() {
    let all: Vec<_> = declarations().into_values().flatten().collect();
    let of = |role| BTreeSet::from_iter(all.iter().filter(|it| it.1.contains(&role)).map(|it| it.0.as_str()));
    let anybodys = "Attend Command Echo Greet Heartbeat Ping ProbeStore ReadClock ReadEra ReadNode Stalls Suspect Unstall";
    assert_eq!(of(Role::Store), anybodys.split(' ').collect());
    let log_nodes = "AddNotes AwaitBackup EndWakes FromLog IsLogNeeded ListLeft PollRows ReadBackup ReadRoster ReadStamp \
                     RecordStamp Recover Route ToLog UploadSoon";
    assert_eq!(&of(Role::Log) - &of(Role::Store), log_nodes.split(' ').collect());
    for name in ["Sql", "SqlOnce", "SqlMore", "Restore", "ReadKeyringUnder", "ReadMigrations", "Finalize"] {
        assert_eq!(
            Vec::from_iter(Role::ALL.into_iter().filter(|role| of(*role).contains(name))),
            [Role::Gateway],
            "{name}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_method_is_refused_to_every_role_that_it_does_not_list() {
    let cluster = start(&[]).await;
    let (declared, mut served) = (declarations(), BTreeSet::new());
    assert!(declared.len() > 170, "{}", declared.len());
    let mut refusals = BTreeMap::<_, BTreeSet<_>>::new();
    let nodes = ["catalog-1", "log-1", "page-1", "compute-1"];
    for (node, role) in nodes.into_iter().flat_map(|node| Role::ALL.map(|role| (node, role))) {
        let link = link_as(&cluster, role, node);
        let calls = (0..0x600).map(|method| link.try_method(method, &())).collect();
        for (method, _) in (0..).zip(refused(&link, calls).await).filter(|(_, is_refused)| *is_refused) {
            refusals.entry((method, node)).or_default().insert(role);
            served.insert(method);
        }
    }
    for ((method, node), refused) in refusals {
        let allowed = &BTreeSet::from(Role::ALL) - &refused;
        let lists = declared.get(&method).unwrap_or_else(|| panic!("{method:#06x} is not declared"));
        assert!(
            lists.iter().any(|(_, callers)| *callers == allowed),
            "{node} lets {allowed:?} send {lists:?}"
        );
    }
    // A gateway serves its one method only on links that it has dialed.
    let is_unguarded = |(method, lists): &(&u16, &Vec<(String, BTreeSet<Role>)>)| {
        !served.contains(method)
            && lists.iter().any(|(name, callers)| callers.len() < Role::ALL.len() && name != "IsServing")
    };
    assert_eq!(Vec::from_iter(declared.iter().filter(is_unguarded)), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shared_method_takes_from_each_role_only_what_its_job_needs() {
    async fn allowed<const METHOD: u16>(cluster: &Cluster, node: &str, message: impl Message) -> Vec<Role> {
        let mut allowed = Vec::new();
        for role in Role::ALL {
            let link = link_as(cluster, role, node);
            if refused(&link, vec![link.try_method(METHOD, &message)]).await == [false] {
                allowed.push(role);
            }
        }
        allowed
    }
    use Role::{Catalog, Compute, Gateway, Log, Page};

    let (cluster, database) = (start(&[]).await, DatabaseId(1));
    let erase = Command::Erase { database, version: 0 };
    let crashed = Command::Crashed { database, crash: 1 };
    let commands = [
        (Command::CreateTeam { name: "acme".into(), id: 1, quota: Default::default() }, &[Gateway][..]),
        (Command::Retire { node: "nobody".into(), disk: DiskId::random() }, &[Gateway]),
        (erase.clone(), &[Gateway]),
        (crashed.clone(), &[Compute]),
        (Guard::default().over(erase.clone()), &[Gateway]),
        (Guard::default().over(crashed.clone()), &[]),
        (Command::NoteCopier { database, node: "page-1".into() }, &[Page]),
        (Command::Delete { database }, &[]),
    ];
    for (command, senders) in commands {
        assert_eq!(
            allowed::<{ Command::METHOD }>(&cluster, "catalog-1", command.clone()).await,
            senders,
            "{command:?}"
        );
    }
    assert_eq!(
        allowed::<{ Commands::METHOD }>(&cluster, "catalog-1", Commands(vec![crashed, erase])).await,
        []
    );
    let word = Unstall { word: Some(Word::GiveUp(Vec::new())), is_relayed: true };
    assert_eq!(allowed::<{ Unstall::METHOD }>(&cluster, "catalog-1", word).await, [Gateway, Catalog]);
    let notes = AddNotes(vec![Mark::Revoked.at(Default::default())]);
    assert_eq!(allowed::<{ AddNotes::METHOD }>(&cluster, "log-1", notes).await, [Gateway, Log, Catalog]);
    let to_log = |request| ToLog { tag: 1, segment: SegmentId::random(), request };
    assert_eq!(allowed::<{ ToLog::METHOD }>(&cluster, "log-1", to_log(Request::Hurry)).await, [Compute]);
    let closed = to_log(Request::Closed { end: Some(Position(0)) });
    assert_eq!(allowed::<{ ToLog::METHOD }>(&cluster, "log-1", closed).await, [Compute, Catalog]);
    let (name, address, machine) = ("tester".into(), "127.0.0.1:1".into(), "m".into());
    let (incarnation, disk) = (Incarnation::random(), DiskId::random());
    let greet = Greet {
        info: NodeInfo { name, role: Compute, address, machine, zone: None, incarnation, disk },
        cluster: None,
    };
    assert_eq!(allowed::<{ Greet::METHOD }>(&cluster, "catalog-1", greet).await, [Compute]);

    let drain = Command::Drain { node: "compute-1".into(), seen: u64::MAX, draining: true };
    let refusal = Err(CatalogError::Unavailable("a node may drain no node of another role".into()));
    eventually("the leader refuses a log node's drain of a compute", async || {
        let calls =
            cluster.names("catalog").into_iter().map(|member| link_as(&cluster, Log, &member).call(&drain));
        futures::future::join_all(calls).await.contains(&Ok(refusal.clone()))
    })
    .await;
}

#[tokio::test]
async fn each_node_is_given_only_its_roles_file() {
    let cluster = start(&[]).await;
    let all: Value =
        serde_json::from_slice(&fs::read(cluster.dir().join("credentials.json")).unwrap()).unwrap();
    for node in cluster.nodes() {
        let file = node.command.iter().skip_while(|word| *word != "--credentials").nth(1).unwrap();
        let text = fs::read_to_string(file).unwrap();
        let held = ["secret", "admin_token", "store_secret_key"]
            .map(|key| text.contains(all[key].as_str().unwrap()));
        assert_eq!(held, [false, node.role == "gateway", node.role != "log"], "{}", node.name);
        assert_eq!(cluster.metric(&node.name, "tidewell_holds_every_secret").await, Some(0.0));
    }

    let (file, folder) = (role_file(&cluster, Role::Log), cluster.dir().join("other"));
    let (file, folder) = (file.to_str().unwrap(), folder.to_str().unwrap());
    let node =
        ["node", "compute", "--name=c", "--listen=127.0.0.1:0", "--data-dir", folder, "--credentials", file];
    fails(&mut cluster.command(&node), "they are for the role log, and this node's is compute").await;
    fails(&mut cluster.command(&["credentials", file, "--rotate", "add"]), "that is one role's file").await;
}

#[tokio::test]
async fn the_roles_files_follow_the_clusters() {
    let cluster = start(&[]).await;
    let file = cluster.dir().join("credentials.json");
    let key_of = |role| {
        serde_json::from_slice::<Value>(&fs::read(role_file(&cluster, role)).unwrap()).unwrap()["store_access_key"].clone()
    };
    let mut all: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    all["store_keys_by_role"] = json!({"compute": {"store_access_key": "narrow", "store_secret_key": "key"}});
    fs::write(&file, all.to_string()).unwrap();
    eventually("`up` passes the keys on", async || key_of(Role::Compute) == "narrow").await;
    assert_eq!([key_of(Role::Page), key_of(Role::Log)], [json!("tidewell"), Value::Null]);

    let copy = cluster.dir().join("copy.json");
    let write_roles = || cluster.command(&["credentials", copy.to_str().unwrap(), "--roles"]);
    fs::copy(&file, &copy).unwrap();
    succeeds(&mut write_roles()).await;
    let written = cluster.dir().join("copy.roles/compute/credentials.json");
    assert_eq!(fs::read(written).unwrap(), fs::read(role_file(&cluster, Role::Compute)).unwrap());
    all["store_keys_by_role"]["log"] = all["store_keys_by_role"]["compute"].clone();
    fs::write(&copy, all.to_string()).unwrap();
    fails(&mut write_roles(), "no role that uses the store").await;
}
