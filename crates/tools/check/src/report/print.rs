//! A report as text.

use std::fmt::{self, Display, Formatter};

use super::{
    Availability, Promise, Report,
    availability::{Gap, WINDOW},
};

const SHARED_NOTE: &str = "\
Others use this cluster, which weakens three checks. BM25's document count and mean length come from the
cluster's own scores of two known documents at the same commits. No watermarks are sent, so source_time is
taken as reported. left_out is not checked.";

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "Run {}, seed {}: {:.0} s\n", self.run, self.seed, self.availability.seconds)?;
        writeln!(f, "{}", self.availability)?;
        writeln!(f, "{:<24}{:>9}{:>10}", "Requests", "Sent", "Answered")?;
        for (kind, requests) in &self.requests {
            writeln!(f, "{kind:<24}{:>9}{:>10}", requests.sent, requests.answered)?;
        }
        writeln!(
            f,
            "\n{} writes had an unknown outcome; {} of them were saved.",
            self.unknown_writes, self.unknown_writes_landed
        )?;
        writeln!(
            f,
            "{} answers with {} hits were judged; {} could not be.",
            self.judged, self.hits_judged, self.unjudged
        )?;
        if !self.alone {
            writeln!(f, "{SHARED_NOTE}")?;
        }
        writeln!(f)?;
        for promise in Promise::ALL {
            let outcome = self
                .broken
                .get(&promise)
                .map_or("no violation".into(), |count| format!("BROKEN {count} times"));
            writeln!(f, "{} {promise:<22}{outcome}", promise as u8)?;
            for violation in self.violations.iter().filter(|violation| violation.promise == promise) {
                let gateway = violation.gateway.as_ref().map_or(String::new(), |name| format!(" on {name}"));
                writeln!(f, "    at {:.3} s{gateway}: {}", violation.at_seconds, violation.evidence)?;
            }
        }
        writeln!(f)?;
        self.shortfalls.iter().try_for_each(|shortfall| writeln!(f, "Shortfall: {shortfall}"))?;
        writeln!(f, "{}", if self.passed() { "PASSED" } else { "FAILED" })
    }
}

impl Display for Availability {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{:>6}{:>10}{:>8}{:>9}{:>9}{:>8}",
            "From s", "Searches", "Failed", "p99 ms", "Writes", "Failed"
        )?;
        for (place, window) in self.windows.iter().enumerate() {
            let from = place as u64 * WINDOW.as_secs();
            let p99 = window.search_p99_ms.map_or("-".into(), |p99| format!("{p99:.1}"));
            write!(f, "{from:>6}{:>10}{:>8}{p99:>9}", window.searches, window.failed_searches)?;
            writeln!(f, "{:>9}{:>8}", window.writes, window.failed_writes)?;
        }
        writeln!(f, "\nLongest gap in searches: {}", self.search_gap)?;
        for (index, gap) in self.write_gaps.iter() {
            writeln!(f, "Longest gap in {index} writes: {gap}")?;
        }
        for gateway in &self.gateways {
            let failed: u64 = gateway.failed.values().sum();
            write!(f, "{}: {failed} of {} searches failed", gateway.name, gateway.searches)?;
            gateway.failed.iter().try_for_each(|(cause, count)| write!(f, "; {cause}: {count}"))?;
            writeln!(f)?;
        }
        Ok(())
    }
}

impl Display for Gap {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{:.2} s, from {:.1} s", self.seconds, self.from_seconds)
    }
}
