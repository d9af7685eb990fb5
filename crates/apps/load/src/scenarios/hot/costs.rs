//! What a cluster has spent, and that for each MB or byte of rows.

use anyhow::Result;

use crate::{client::admin::StoreStats, cluster::usage::ByRole, scenarios::Bench};

const LOGGED: (&str, &[&str]) = ("log", &["appended_bytes", "rewritten_bytes"]);
const FETCHED_PAGES: (&str, &[&str]) = ("compute", &["fetched_pages"]);
const READ_FROM_TIERS: (&str, &[&str]) = ("page", &["disk_cache_read_bytes"]);
const READ_BY_COMPUTES: (&str, &[&str]) = ("compute", &["disk_cache_read_bytes"]);
const WRITTEN_BY_COMPUTES: (&str, &[&str]) = ("compute", &["disk_cache_written_bytes"]);

/// The whole cluster's counters at one moment.
pub struct Spent {
    cpu_s: ByRole,
    store: StoreStats,
    counts: [f64; 5],
}

impl Spent {
    pub async fn so_far(bench: &Bench) -> Result<Self> {
        let (cpu_s, store, mut counts) = (bench.cpu_s()?, bench.cluster.store.stats().await?, [0.0; 5]);
        let kinds = [LOGGED, FETCHED_PAGES, READ_FROM_TIERS, READ_BY_COMPUTES, WRITTEN_BY_COMPUTES];
        for (sum, (role, names)) in counts.iter_mut().zip(kinds) {
            for node in bench.cluster.nodes()?.iter().filter(|node| node.role == role) {
                for name in names {
                    *sum += node.metric(&format!("{role}_{name}_total")).await?;
                }
            }
        }
        Ok(Self { cpu_s, store, counts })
    }

    /// Reports what has been spent since `before` on this many bytes of rows.
    pub fn report(self, bench: &Bench, before: &Self, bytes: f64) {
        let (report, mb, store) = (&bench.report, bytes / 1e6, self.store.since(before.store));
        let [logged, fetched, from_tiers, read, written] =
            std::array::from_fn(|kind| self.counts[kind] - before.counts[kind]);
        let per_byte = |name, amount: f64| report.figure("bytes per byte of rows", name, amount / bytes);
        if !self.cpu_s.0.is_empty() {
            self.cpu_s.since(&before.cpu_s).scaled(1e3 / mb).report(report, "CPU ms per MB of rows");
            per_byte("on log disks", logged);
            per_byte("read from tiers", from_tiers);
            per_byte("read from computes' disks", read);
            per_byte("written to them", written);
            report.figure("per MB of rows", "pages that computes fetched", fetched / mb);
        }
        if bench.cluster.store.is_known() {
            per_byte("uploaded", store.bytes_in);
            per_byte("downloaded", store.bytes_out);
            report.figure("per MB of rows", "PUTs", store.put / mb);
            report.figure("per MB of rows", "GETs", store.get / mb);
        }
    }

    /// The same in short, for a count that includes a suspend.
    pub fn report_settled(self, bench: &Bench, before: &Self, bytes: f64) {
        let figure = |name, value| bench.report.figure("with the final suspend", name, value);
        if !self.cpu_s.0.is_empty() {
            figure("CPU ms per MB", self.cpu_s.since(&before.cpu_s).total() * 1e9 / bytes);
        }
        if bench.cluster.store.is_known() {
            figure("uploaded per byte", self.store.since(before.store).bytes_in / bytes);
        }
    }
}
