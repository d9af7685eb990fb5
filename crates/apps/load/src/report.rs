//! What a run found: histograms of waits, single figures, and failures. Reports of shards can be merged.

use std::{
    collections::BTreeMap,
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    plot::{self, short},
    timeline::Timeline,
};

const FILE_VERSION: u32 = 2;
const FAILURES_SHOWN: usize = 3;

/// A histogram of waits in microseconds, shared by the tasks that record into it.
#[derive(Clone)]
pub struct Waits(Arc<Mutex<Histogram<u64>>>, Option<Arc<Mutex<Timeline>>>);

impl Default for Waits {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Histogram::new(3).expect("three digits are allowed"))), None)
    }
}

impl Waits {
    pub fn record(&self, wait: Duration) {
        self.record_us(wait.as_micros() as u64, 1);
        self.1.iter().for_each(|timeline| timeline.lock().record(wait.as_micros() as f64));
    }

    fn record_us(&self, wait_us: u64, count: u64) {
        self.0.lock().record_n(wait_us, count).expect("the histogram grows");
    }

    pub fn count(&self) -> u64 {
        self.0.lock().len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        self.0.lock().value_at_quantile(quantile) as f64 / 1e3
    }

    /// Takes what has been recorded so far, leaving this empty.
    pub fn take(&self) -> Self {
        let taken = Self::default();
        std::mem::swap(&mut *taken.0.lock(), &mut *self.0.lock());
        taken
    }

    pub fn add(&self, other: &Self) {
        other.buckets().into_iter().for_each(|(wait_us, count)| self.record_us(wait_us, count));
    }

    fn buckets(&self) -> Vec<(u64, u64)> {
        self.0.lock().iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

/// How the shards' values of one figure combine.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Combine {
    /// Each shard saw its own part.
    Sum,
    /// Each shard saw the whole cluster.
    Mean,
}

#[derive(Clone, Serialize, Deserialize)]
struct Figure {
    group: String,
    name: String,
    value: f64,
    combine: Combine,
    shards: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Findings {
    figures: Vec<Figure>,
    failures: u64,
    first_failures: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct File {
    version: u32,
    #[serde(flatten)]
    findings: Findings,
    /// For each histogram, its (microseconds, count) buckets.
    waits: BTreeMap<String, Vec<(u64, u64)>>,
    /// Of waits, in microseconds, and of gauges.
    timelines: BTreeMap<String, Timeline>,
}

#[derive(Default)]
pub struct Report {
    waits: Mutex<BTreeMap<String, Waits>>,
    findings: Mutex<Findings>,
    timelines: Mutex<BTreeMap<String, Arc<Mutex<Timeline>>>>,
    /// Where it is saved. Only then do waits get timelines, which cost the generator some time.
    file: Option<PathBuf>,
}

impl Report {
    pub fn new(file: Option<PathBuf>) -> Self {
        Self { file, ..Self::default() }
    }

    pub fn waits(&self, name: &str) -> Waits {
        let new = || Waits(Waits::default().0, self.file.is_some().then(|| self.timeline(name)));
        self.waits.lock().entry(name.to_owned()).or_insert_with(new).clone()
    }

    /// Notes a value that is only plotted.
    pub fn gauge(&self, name: &str, value: f64) {
        self.timeline(name).lock().record(value);
    }

    fn timeline(&self, name: &str) -> Arc<Mutex<Timeline>> {
        self.timelines.lock().entry(name.to_owned()).or_default().clone()
    }

    /// Draws the rate and the p99 of each of the named waits, and the peak of each named gauge.
    pub fn plot(&self, names: &[String]) -> Result<String> {
        let timelines = self.timelines.lock();
        let find = |name: &String| {
            let found = timelines.get(name).map(|timeline| timeline.lock().clone());
            found.with_context(|| format!("there is no {name:?} among {:?}", timelines.keys()))
        };
        let chosen = names.iter().map(find).collect::<Result<Vec<_>>>()?;
        let recorded = || chosen.iter().flat_map(Timeline::seconds);
        let (first, last) = recorded().min().zip(recorded().max()).context("nothing was recorded")?;
        let mut panels = Vec::new();
        for (name, timeline) in names.iter().zip(&chosen) {
            let mut draw =
                |title, value: &dyn Fn(u64) -> f64| panels.push((title, (first..=last).map(value).collect()));
            if self.waits.lock().contains_key(name) {
                draw(format!("{name}, a second"), &|second| timeline.count(second) as f64);
                draw(format!("{name}, p99 ms"), &|second| timeline.quantile(second, 0.99) / 1e3);
            } else {
                draw(name.clone(), &|second| timeline.quantile(second, 1.0));
            }
        }
        Ok(plot::time_series(&panels, &[("", (last - first + 1) as usize)])?)
    }

    /// Notes a figure of the whole cluster. Figures of one group share a line.
    pub fn figure(&self, group: &str, name: &str, value: f64) {
        self.add(Figure { group: group.into(), name: name.into(), value, combine: Combine::Mean, shards: 1 });
    }

    /// Notes a figure that adds up over shards.
    pub fn total(&self, group: &str, name: &str, value: f64) {
        self.add(Figure { group: group.into(), name: name.into(), value, combine: Combine::Sum, shards: 1 });
    }

    fn add(&self, new: Figure) {
        if !new.value.is_finite() {
            return; // A ratio to something too small to measure.
        }
        let figures = &mut self.findings.lock().figures;
        let Some(old) = figures.iter_mut().find(|old| old.group == new.group && old.name == new.name) else {
            return figures.push(new);
        };
        old.shards += new.shards;
        old.value += match old.combine {
            Combine::Sum => new.value,
            Combine::Mean => (new.value - old.value) * f64::from(new.shards) / f64::from(old.shards),
        };
    }

    /// Notes a wrong or missing answer. The run goes on, and fails in the end.
    pub fn fail(&self, error: &anyhow::Error) {
        let mut findings = self.findings.lock();
        findings.failures += 1;
        if findings.first_failures.len() < FAILURES_SHOWN {
            let text: String = format!("{error:#}").chars().take(300).collect();
            eprintln!("failure: {text}");
            findings.first_failures.push(text);
        }
    }

    pub fn verdict(&self) -> Result<()> {
        let findings = self.findings.lock();
        if findings.failures > 0 {
            bail!("{} failed: {}", findings.failures, findings.first_failures.join("; "));
        }
        Ok(())
    }

    /// Writes what it has so far to its file, if it has one.
    pub fn save(&self) -> Result<()> {
        let Some(path) = &self.file else { return Ok(()) };
        let waits = self.waits.lock().iter().map(|(name, waits)| (name.clone(), waits.buckets())).collect();
        let timelines =
            self.timelines.lock().iter().map(|(name, line)| (name.clone(), line.lock().clone())).collect();
        let file = File { version: FILE_VERSION, findings: self.findings.lock().clone(), waits, timelines };
        std::fs::write(path, serde_json::to_vec(&file)?)
            .with_context(|| format!("writing {}", path.display()))
    }

    pub fn merge(&self, path: &Path) -> Result<()> {
        let file: File = serde_json::from_slice(&std::fs::read(path)?)?;
        ensure!(file.version == FILE_VERSION, "it has version {}, not {FILE_VERSION}", file.version);
        for (name, buckets) in file.waits {
            let waits = self.waits(&name);
            buckets.into_iter().for_each(|(wait_us, count)| waits.record_us(wait_us, count));
        }
        file.timelines.into_iter().for_each(|(name, timeline)| self.timeline(&name).lock().add(timeline));
        file.findings.figures.into_iter().for_each(|figure| self.add(figure));
        let mut findings = self.findings.lock();
        findings.failures += file.findings.failures;
        findings.first_failures.extend(file.findings.first_failures);
        findings.first_failures.truncate(FAILURES_SHOWN);
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (name, waits) in self.waits.lock().iter().filter(|(_, waits)| waits.count() > 0) {
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| short(waits.quantile_ms(quantile)));
            writeln!(out, "{name}: n {} p50 {p50} p99 {p99} max {max} ms", waits.count())?;
        }
        let findings = self.findings.lock();
        let mut lines: Vec<(&str, Vec<String>)> = Vec::new();
        for figure in &findings.figures {
            let text = format!("{} {}", figure.name, short(figure.value));
            match lines.iter_mut().find(|(group, _)| *group == figure.group) {
                Some((_, texts)) => texts.push(text),
                None => lines.push((&figure.group, vec![text])),
            }
        }
        for (group, texts) in lines {
            writeln!(out, "{group}: {}", texts.join(", "))?;
        }
        writeln!(out, "failures: {}", findings.failures)
    }
}
