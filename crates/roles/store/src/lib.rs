//! A stand-in for S3, for tests and benchmarks: crash-safe, with injected faults and counters.
//!
//! It leaves out what Tidewell doesn't use: versions, access policies and the management of buckets.

mod faults;
mod http;
mod mirror;
mod objects;
mod profile;
mod s3;
mod server;
mod signature;
mod upload;

use tidewell_net::Router;
use tidewell_node::{Node, NodeArgs};
use tidewell_wire::fleet::{Role, Vitals};

pub use faults::Faults;
pub use mirror::Mirror;
pub use profile::{Profile, draw_s3_latency};
pub use server::Store;
pub use signature::Keys;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// How the stand-in store behaves. Only `flat` uses --store-latency-ms
    #[arg(long, value_name = "NAME", default_value = "flat")]
    pub store_profile: Profile,
    /// The stand-in store delays each request by a time drawn from this range
    #[arg(long, value_name = "MIN..MAX", default_value = "50..300", value_parser = parse_latency)]
    pub store_latency_ms: [u64; 2],
    /// The stand-in store fails this fraction of requests
    #[arg(long, value_name = "FRACTION", default_value = "0.01", value_parser = parse_error_rate)]
    pub store_error_rate: f64,
}

fn parse_latency(text: &str) -> anyhow::Result<[u64; 2]> {
    let (min, max) = text.split_once("..").unwrap_or((text, text));
    let latency_ms = [min.trim().parse()?, max.trim().parse()?];
    Ok(Faults { latency_ms, ..Faults::default() }.check()?.latency_ms)
}

fn parse_error_rate(text: &str) -> anyhow::Result<f64> {
    Ok(Faults { error_rate: text.parse()?, ..Faults::default() }.check()?.error_rate)
}

pub async fn run(args: NodeArgs, options: Options) -> anyhow::Result<()> {
    let node = Node::start(args, Role::Store).await?;
    let keys = Keys {
        access_key: node.store_access()?.keys.store_access_key.clone(),
        secret_key: node.store_access()?.keys.store_secret_key.clone(),
    };
    let faults = Faults {
        profile: options.store_profile,
        latency_ms: options.store_latency_ms,
        error_rate: options.store_error_rate,
        ..Faults::default()
    };
    let shared = node.args.store.store_url.len() > 1;
    let mirror = shared.then(|| node.store()).transpose()?.map(Mirror::new);
    let store = Store::open(&node.args.data_dir, keys, faults, mirror)?;
    store.counters.register(&node.metrics);
    let listener = node.bind()?;
    node.report(|| Vitals { ready: true, ..Vitals::default() });
    node.join(Router::new())?;
    store.serve(listener).await;
    Ok(())
}
