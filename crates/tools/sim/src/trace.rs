//! Counts what happened in a run, so that a set of seeds can show that the rare paths ran.
//!
//! The counts are of the nodes' own log messages and of the calls that they served.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    fmt,
    io::{self, IsTerminal},
    sync::OnceLock,
};

use tidemark_rpc::Traffic;
use tokio::time::Instant;
use tracing::{Event, Level, Subscriber, field::Field};
use tracing_subscriber::{
    EnvFilter, Layer,
    filter::Targets,
    fmt::format::Writer,
    layer::{Context, SubscriberExt},
    util::SubscriberInitExt,
};

pub type Counts = BTreeMap<String, u64>;

thread_local! {
    static COUNTS: RefCell<Counts> = RefCell::default();
}

/// Starts counting. With a `filter`, such as `info`, it also prints the nodes' logs with simulated times.
pub fn start(filter: Option<&str>) {
    let counter = Counter.with_filter(Targets::new().with_target("tidemark", Level::INFO));
    let printer = filter.map(|filter| {
        let filter = EnvFilter::new(format!("openraft=off,audit=off,tidemark_env::testbed=debug,{filter}"));
        let clock: fn(&mut Writer<'_>) -> fmt::Result = write_time;
        let printer = tracing_subscriber::fmt::layer().with_timer(clock).with_target(false);
        printer.with_ansi(io::stdout().is_terminal()).with_filter(filter)
    });
    tracing_subscriber::registry().with(counter).with(printer).init();
}

/// This thread's counts since they were last taken.
pub fn take() -> Counts {
    COUNTS.take()
}

pub(crate) fn count_calls(traffic: &Traffic) {
    for method in traffic.methods.values().filter(|method| method.calls_served > 0) {
        add(format!("call {}", short_name(method.name)), method.calls_served);
    }
}

/// A request type's own name, without its modules or the envelope around it.
pub(crate) fn short_name(name: &str) -> &str {
    let mut parts = name.split(['<', '>']).filter_map(|path| path.rsplit("::").next());
    parts.find(|part| !["Envelope", "Addressed"].contains(part)).unwrap_or(name)
}

pub(crate) fn add(name: String, count: u64) {
    COUNTS.with_borrow_mut(|counts| *counts.entry(name).or_default() += count);
}

fn write_time(writer: &mut Writer<'_>) -> fmt::Result {
    static FIRST: OnceLock<Instant> = OnceLock::new();
    write!(writer, "{:8.3}", FIRST.get_or_init(Instant::now).elapsed().as_secs_f64())
}

struct Counter;

impl<S: Subscriber> Layer<S> for Counter {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        /// Enough to tell reasons apart, and short of their particulars.
        const WORDS_OF_REASON: usize = 4;
        let mut name = String::new();
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| match field.name() {
            "message" => name.insert_str(0, &format!("{value:?}")),
            "reason" => {
                let reason = format!("{value:?}").replace(|letter: char| letter.is_ascii_digit(), "");
                name +=
                    &format!(": {}", reason.split(' ').take(WORDS_OF_REASON).collect::<Vec<_>>().join(" "));
            }
            _ => {}
        });
        add(name, 1);
    }
}
