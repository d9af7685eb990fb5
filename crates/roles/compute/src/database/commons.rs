//! What all of a compute's databases share.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use tidewell_admission::Gate;
use tidewell_budget::Config;
use tidewell_engine::Spares;
use tidewell_node::TeamEpochs;

use crate::context::Context;
use crate::pages::Meter;
use crate::streams::AllStreams;

pub struct Commons {
    pub spares: Arc<Spares>,
    pub threads: usize,
    pub gate: Arc<Gate>,
    /// Only for requests that outlast what their gateway could vouch for.
    pub teams: TeamEpochs,
    pub(super) streams: Arc<AllStreams>,
    /// Large requests in progress and answers not yet read.
    pub(super) buffered_bytes: AtomicUsize,
}

impl Commons {
    pub fn new(Context { node, pools, metrics, .. }: &Context) -> anyhow::Result<Arc<Self>> {
        let engine = Config {
            process_memory_bytes_max: pools.sql_bytes,
            process_reserve_bytes: pools.sql_reserve_bytes,
            prefetch_meter: Some(Arc::new(Meter::new(&node.metrics))),
            make_file: tidewell_node::nameless_file,
            ..Config::new(&node.args.data_dir)
        };
        let threads = node.args.thread_count()?;
        Ok(Arc::new(Self {
            threads: threads.get(),
            spares: Spares::new(engine.with_threads(threads).into()),
            gate: Gate::start(threads.get()),
            teams: TeamEpochs::new(node.catalog.clone()),
            streams: AllStreams::new(metrics),
            buffered_bytes: AtomicUsize::new(0),
        }))
    }
}
