//! A member's command line.

use tidewell_catalog_state::terms;

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Memory for cached rows
    #[arg(long, default_value_t = 64, value_name = "MB")]
    pub cache_mb: usize,
    /// How often the leader measures the nodes' loads, and moves a few busy databases
    #[arg(long, default_value_t = 4000, value_name = "MS", value_parser = clap::value_parser!(u64).range(50..=3_600_000))]
    pub balance_every_ms: u64,
    /// No database is moved off a node with less load than this many small requests a second
    #[arg(long, default_value_t = 200, value_name = "N")]
    pub balance_above: u32,
    /// If every member is empty, rebuild the catalog from its backup in the store. Give this to the first member
    #[arg(long)]
    pub rebuild: bool,
    /// Let a rebuild go ahead although no node has a disk of the cluster that wrote the store. That cluster must
    /// never use this store again. Its nodes are retired if none answers, and new log nodes do. Give this to every member
    #[arg(long)]
    pub take_over_store: bool,
    /// Let a start or a rebuild go ahead without these log nodes or page servers, and give up any commit that only they hold. Give this to every member.
    /// Each name serves one recovery: for the next, write NAME@2
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    pub rebuild_without: Vec<String>,
    /// Go on without a log node or member that is silent for this long. That can lose commits if another node's disk has
    /// been restored from a copy. Give this to every member [default: wait for `tidewell nodes go-on`]
    // Off by default, because of that loss. Turn it on where no disk is ever restored from a copy, and no operator may be
    // at hand after a power cut. See journal/decisions/catalog/going-on-without-nodes.md.
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1000..))]
    pub give_up_after_ms: Option<u64>,
    /// For tests: rebuild the catalog after fewer restarts
    #[arg(long, hide = true, default_value_t = terms::FENCES_MAX, value_parser = clap::value_parser!(u64).range(2..=terms::FENCES_MAX))]
    pub fences_max: u64,
}
