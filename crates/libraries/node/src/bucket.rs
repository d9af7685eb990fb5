//! Keeps a cluster to one bucket. A node that names another, as one without `--store-bucket` may, ends before it is
//! given work. Its uploads would go where no other node looks, and the log would then let go of them.
//!
//! Each node asks the catalog's leader. The catalog's members remember its answer in their folders, so that none
//! comes to lead with another.

use std::path::PathBuf;
use std::{fs, io};

use tidewell_wire::fleet::{HEARTBEAT_INTERVAL, ReadBucket, Role};

use crate::{Catalog, Node, NodeArgs, write_atomically};

fn path(args: &NodeArgs) -> PathBuf {
    args.data_dir.join("bucket")
}

/// Ends the process as a command that refuses its options does.
fn refuse(args: &NodeArgs, reason: String) -> ! {
    tracing::error!("this node's --store-bucket is {}, but {reason}", args.store.store_bucket);
    std::process::exit(2);
}

pub fn check_with_folder(args: &NodeArgs) -> io::Result<()> {
    let path = path(args);
    match fs::read_to_string(&path) {
        Ok(known) if known != args.store.store_bucket => {
            let remedy = format!("If its objects have moved, remove {}", path.display());
            refuse(args, format!("the cluster was made with --store-bucket {known}. {remedy}"))
        }
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

pub async fn check_with_leader(node: &Node, catalog: &Catalog) {
    let (args, role) = (&node.args, node.info.role);
    if matches!(role, Role::Log | Role::Store) {
        return;
    }
    let bucket = loop {
        match catalog.call(&ReadBucket).await {
            Ok(bucket) => break bucket,
            Err(_) => tokio::time::sleep(HEARTBEAT_INTERVAL / 10).await,
        }
    };
    if bucket != args.store.store_bucket {
        refuse(args, format!("the catalog's leader has {bucket}"));
    }
    if role == Role::Catalog
        && !path(args).exists()
        && let Err(error) = write_atomically(&path(args), bucket.as_bytes())
    {
        tracing::warn!(%error, "can't record the cluster's bucket");
    }
}
