//! Turns the options of `tidewell up` into each node's command.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tidewell_node::recorded_version;
use tidewell_wire::fleet::Role;
use tidewell_wire::version::Version;

use super::Options;
use super::ports::Ports;
use crate::credentials::role_file;
use crate::manifest::{Manifest, NodeEntry, credentials_path};

const CATALOG_NODES: u16 = 3;

/// Everything about the cluster but its process ids.
pub fn plan(options: &Options, dir: &Path, ports: &mut Ports, admin_token: String) -> Result<Manifest> {
    let members = ports.count(Role::Catalog);
    let catalog_nodes = options.catalog_nodes.unwrap_or(if members == 0 { CATALOG_NODES } else { members });
    ensure!(
        [0, catalog_nodes].contains(&members),
        "the cluster in {} was made with --catalog-nodes {members}, which can't change",
        dir.display()
    );
    let stand_ins = u16::from(options.s3.store_url.is_empty());
    ensure!(
        members == 0 || stand_ins == ports.count(Role::Store),
        "the cluster in {} was made {} --store-url, and its databases are in that store",
        dir.display(),
        if stand_ins == 0 { "without" } else { "with" }
    );
    let counts = [
        (Role::Store, stand_ins),
        (Role::Catalog, catalog_nodes),
        // One that is left out may hold commits.
        (Role::Log, options.log_nodes.max(ports.count(Role::Log))),
        (Role::Page, options.page_servers),
        (Role::Compute, options.computes),
        (Role::Gateway, options.gateways),
    ];
    let mut nodes = Vec::new();
    for (role, number) in counts.into_iter().flat_map(|(role, count)| (1..=count).map(move |n| (role, n))) {
        let name = format!("{}-{number}", role.as_str());
        let fixed = (role, number) == (Role::Gateway, 1) && options.port != 0;
        let address = if fixed { ports.exactly(options.port) } else { ports.any(&name) }?;
        nodes.push((role, ports.any(&format!("{name} metrics"))?, address.to_string(), name));
    }
    for (target, _) in &options.node_option {
        let known = nodes.iter().any(|(role, .., name)| target == name || target == role.as_str());
        ensure!(known, "--node-option names {target}, which is neither a role nor a node");
    }
    let addresses = |wanted| nodes.iter().filter(move |node| node.0 == wanted).map(|node| node.2.as_str());
    let urls = |role| addresses(role).map(|address| format!("http://{address}")).collect::<Vec<_>>();
    let (gateways, store_url) =
        (urls(Role::Gateway), [urls(Role::Store), options.s3.store_url.clone()].concat().join(","));
    let catalog = addresses(Role::Catalog).collect::<Vec<_>>().join(",");
    let text = |path: &Path| path.to_str().map(String::from).context("a path is not UTF-8");
    let (program, secrets) = (text(&std::env::current_exe()?)?, credentials_path(dir));
    // Until the upgrade is final, any node may go back to a release that reads only the cluster's own file.
    let versions = (1..=members).filter_map(|n| recorded_version(&dir.join(format!("catalog-{n}"))).ok()?);
    let may_go_back = versions.map(|it| it.required).max().is_some_and(|it| it < Version::RELEASE_0_4);
    let credentials = |role| text(&if may_go_back { secrets.clone() } else { role_file(&secrets, role) });

    let mut entries = Vec::new();
    for (role, metrics, address, name) in &nodes {
        let data_dir = dir.join(name);
        let mut flags = vec![
            ("--name", name.clone()),
            ("--listen", address.clone()),
            ("--metrics-listen", metrics.to_string()),
            ("--data-dir", text(&data_dir)?),
            ("--credentials", credentials(*role)?),
            ("--catalog", catalog.clone()),
            ("--store-url", store_url.clone()),
            ("--store-bucket", options.s3.bucket_name().into()),
            ("--store-region", options.s3.store_region.clone()),
            ("--machine", format!("machine-{name}")),
            ("--threads", threads(*role, addresses(*role).count()).to_string()),
        ];
        flags.extend(role_flags(*role, options));
        let mut command = vec![program.clone(), "node".into(), role.as_str().into()];
        command.extend(flags.into_iter().flat_map(|(flag, value)| [flag.into(), value]));
        // The stand-in speaks nothing else, wherever it is moved to.
        command.extend((options.s3.store_plain_http || stand_ins > 0).then(|| "--store-plain-http".into()));
        command.extend(options.s3.further_options());
        let extra =
            options.node_option.iter().filter(|(target, _)| target == name || target == role.as_str());
        command.extend(extra.map(|(_, option)| option.clone()));
        entries.push(NodeEntry {
            name: name.clone(),
            role: role.as_str().into(),
            pid: 0,
            address: address.clone(),
            data_dir,
            metrics_url: format!("http://{metrics}/metrics"),
            command,
        });
    }
    Ok(Manifest { url: gateways[0].clone(), gateways, admin_token, store_url, nodes: entries })
}

fn role_flags(role: Role, options: &Options) -> Vec<(&'static str, String)> {
    let [min, max] = options.store.store_latency_ms;
    match role {
        Role::Store => vec![
            ("--store-profile", options.store.store_profile.name().into()),
            ("--store-latency-ms", format!("{min}..{max}")),
            ("--store-error-rate", options.store.store_error_rate.to_string()),
        ],
        Role::Compute => {
            // The computes divide half of the machine, and the other roles have the rest.
            let memory_mb = tidewell_compute::memory_mb() / 2 / usize::from(options.computes).max(1);
            vec![
                ("--idle-timeout-ms", options.idle_timeout_ms.to_string()),
                ("--cache-mb", tidewell_compute::cache_mb_of(memory_mb).to_string()),
            ]
        }
        Role::Log => vec![("--log-disk-limit-mb", options.log_disk_limit_mb.to_string())],
        Role::Catalog => {
            Vec::from_iter(options.give_up_after_ms.map(|ms| ("--give-up-after-ms", ms.to_string())))
        }
        Role::Gateway | Role::Page => Vec::new(),
    }
}

/// The nodes of one role divide a share of the machine's cores, since they all run on it together.
fn threads(role: Role, nodes: usize) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let share = match role {
        Role::Compute | Role::Page => cores,
        Role::Gateway => cores / 2,
        Role::Log | Role::Catalog | Role::Store => cores / 4,
    };
    (share / nodes).max(2)
}
