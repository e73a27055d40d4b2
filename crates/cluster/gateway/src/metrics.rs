//! Prometheus metrics: what this gateway counts as it works.

use std::{sync::atomic::AtomicU64, time::Duration};

use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::ConstGauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use tidemark_api::{ErrorCode, Stages};
use tidemark_core::Index;
use tidemark_env::ProcessUsage;
use tokio::time::Instant;

pub type Labels<const N: usize> = [(&'static str, String); N];
type FixedLabels<const N: usize> = [(&'static str, &'static str); N];
type Histograms<L> = Family<L, Histogram, fn() -> Histogram>;

pub struct Metrics {
    latency: Histograms<Labels<1>>,
    errors: Family<Labels<2>, Counter>,
    steps: Histograms<FixedLabels<1>>,
    write_steps: Histograms<FixedLabels<2>>,
    staleness: Histograms<FixedLabels<1>>,
    left_out: Family<FixedLabels<1>, Counter>,
    saved_ops: Family<FixedLabels<2>, Counter>,
    extra_calls: Family<FixedLabels<1>, Counter>,
    key_requests: Family<Labels<1>, Counter>,
    key_search_seconds: Family<Labels<1>, Counter<f64, AtomicU64>>,
    pub repins: Counter,
    pub rotation_exits: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        // From 3 ms to 100 s, with a boundary at 200 ms.
        let seconds: fn() -> Histogram = || Histogram::new(exponential_buckets(0.003125, 2.0, 16));
        Self {
            latency: Family::new_with_constructor(seconds),
            errors: Family::default(),
            steps: Family::new_with_constructor(seconds),
            write_steps: Family::new_with_constructor(seconds),
            staleness: Family::new_with_constructor(seconds),
            left_out: Family::default(),
            saved_ops: Family::default(),
            extra_calls: Family::default(),
            key_requests: Family::default(),
            key_search_seconds: Family::default(),
            repins: Counter::default(),
            rotation_exits: Counter::default(),
        }
    }
}

impl Metrics {
    /// `route` is a pattern, such as `/v1/holds/{id}`, so no label grows with the data.
    pub fn note_request(&self, route: &str, error: Option<ErrorCode>, took: Duration) {
        let route = ("route", route.to_owned());
        match error {
            None => self.latency.get_or_create(&[route]).observe(took.as_secs_f64()),
            Some(code) => {
                self.errors.get_or_create(&[route, ("code", code.to_string())]).inc();
            }
        }
    }

    pub fn count_request_of(&self, key: &str) {
        self.key_requests.get_or_create(&[("key", key.into())]).inc();
    }

    pub fn note_search_of(&self, key: &str, took: Duration) {
        self.key_search_seconds.get_or_create(&[("key", key.into())]).inc_by(took.as_secs_f64());
    }

    /// Each call of the result times one step of a search: since the last call, or since `arrived`.
    pub fn search_steps(&self, arrived: Instant) -> impl FnMut(&'static str) {
        time_steps(&self.steps, arrived, |step| [("step", step)])
    }

    /// The same for a write.
    pub fn write_steps(&self, index: Index, arrived: Instant) -> impl FnMut(&'static str) {
        time_steps(&self.write_steps, arrived, move |step| [("index", index.name()), ("step", step)])
    }

    pub fn note_stages(&self, stages: &Stages) {
        for (index, stage) in stages.iter() {
            let labels = [("index", index.name())];
            self.staleness.get_or_create(&labels).observe(stage.staleness_ms as f64 / 1000.0);
            self.left_out.get_or_create(&labels).inc_by(stage.left_out.unwrap_or(0).into());
        }
    }

    pub fn count_saved(&self, index: Index, (puts, deletes): (usize, usize)) {
        for (op, count) in [("put", puts), ("delete", deletes)] {
            self.saved_ops.get_or_create(&[("index", index.name()), ("op", op)]).inc_by(count as u64);
        }
    }

    pub fn count_extra_call(&self, reason: &'static str) {
        self.extra_calls.get_or_create(&[("reason", reason)]).inc();
    }

    /// In Prometheus's text format.
    pub fn render(&self, process: &ProcessUsage, add_readings: impl FnOnce(&mut Registry)) -> String {
        let mut root = Registry::default();
        root.register("process_cpu_seconds", "CPU time used", ConstCounter::new(process.cpu.as_secs_f64()));
        root.register(
            "process_resident_memory_bytes",
            "Memory in use",
            ConstGauge::new(process.resident_bytes),
        );
        let registry = root.sub_registry_with_prefix("tidemark");
        registry.register("request_seconds", "Time to answer requests that succeeded", self.latency.clone());
        registry.register("errors", "Requests refused or failed", self.errors.clone());
        registry.register("key_requests", "Requests made with each API key", self.key_requests.clone());
        let help = "Time that each API key's searches have been open, answered or not";
        registry.register("key_search_seconds", help, self.key_search_seconds.clone());
        registry.register("search_step_seconds", "Time in each step of searches", self.steps.clone());
        registry.register("write_step_seconds", "Time in each step of writes", self.write_steps.clone());
        registry.register("staleness_seconds", "Staleness of the stages of searches", self.staleness.clone());
        registry.register(
            "left_out",
            "Candidates left out because an index lacked them",
            self.left_out.clone(),
        );
        registry.register("saved_ops", "Puts and deletes acknowledged", self.saved_ops.clone());
        registry.register("extra_calls", "Calls to shards beyond the first", self.extra_calls.clone());
        registry.register("repins", "Requests started again on new pins", self.repins.clone());
        registry.register(
            "rotation_exits",
            "Times that a replica was passed over for lagging or silence",
            self.rotation_exits.clone(),
        );
        add_readings(registry);
        let mut text = String::new();
        encode(&mut text, &root).expect("writing to a string cannot fail");
        text
    }
}

fn time_steps<const N: usize>(
    histograms: &Histograms<FixedLabels<N>>,
    mut since: Instant,
    labels: impl Fn(&'static str) -> FixedLabels<N>,
) -> impl FnMut(&'static str) {
    move |step| {
        let now = Instant::now();
        let took = now - std::mem::replace(&mut since, now);
        histograms.get_or_create(&labels(step)).observe(took.as_secs_f64());
    }
}
