//! The report as text. The detail comes first and the headline last, where a terminal leaves it in view.

use std::{
    collections::BTreeMap,
    fmt::{self, Formatter},
};

use tidemark_core::PerIndex;

use super::{FloodRates, Period, Report, costs::Size};
use crate::{
    latency::Summary,
    record::{Findings, Tally},
    verify::Share,
};

impl fmt::Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.table(f, "Windows of 10 s", &self.windows)?;
        if self.steps.len() > 1 {
            self.table(f, "Rates", &self.steps)?;
        }
        self.searches(f)?;
        self.writes(f)?;
        self.checks(f)?;
        self.costs(f)?;
        self.verdict(f)
    }
}

fn millis(time: Option<f64>) -> String {
    time.map_or("-".into(), |time| format!("{time:.*}", usize::from(time < 100.0)))
}

fn p99(summary: &Summary) -> String {
    if summary.p99_ms.is_none() && summary.misses > 0 { "missed".into() } else { millis(summary.p99_ms) }
}

pub fn spread(summary: &Summary) -> String {
    format!("p50 {}, p99 {}, max {} ms", millis(summary.p50_ms), p99(summary), millis(summary.max_ms))
}

fn each_p99(summaries: &PerIndex<Summary>) -> String {
    summaries.values().map(p99).collect::<Vec<_>>().join("/")
}

fn findings(f: &mut Formatter<'_>, title: &str, findings: &Findings) -> fmt::Result {
    for (kind, finding) in &findings.0 {
        writeln!(f, "  {title}: {kind}, {} times", finding.count)?;
        finding.examples.iter().try_for_each(|example| writeln!(f, "    {example}"))?;
    }
    Ok(())
}

pub fn shares(micros: &BTreeMap<String, f64>, digits: usize) -> String {
    let parts: Vec<String> =
        micros.iter().map(|(name, micros)| format!("{name} {micros:.digits$}")).collect();
    format!("{:.digits$} µs ({})", micros.values().sum::<f64>().abs(), parts.join(", "))
}

impl Report {
    fn table(&self, f: &mut Formatter<'_>, title: &str, periods: &[Period]) -> fmt::Result {
        writeln!(f, "{title} (times in ms; write p99 for keyword/dense/token)")?;
        writeln!(
            f,
            "      s  answered/s     p50     p99     max  misses  too stale  staleness          acknowledged            searchable"
        )?;
        for period in periods {
            let Period { start_seconds, answered_rate, searches, too_stale, max_staleness_ms, .. } = period;
            let (p50, p99, max, misses) =
                (millis(searches.p50_ms), p99(searches), millis(searches.max_ms), searches.misses);
            let (acknowledged, searchable) = (each_p99(&period.acknowledged), each_p99(&period.searchable));
            write!(f, "{start_seconds:>7} {answered_rate:>11.0} {p50:>7} {p99:>7} {max:>7} {misses:>7} ")?;
            writeln!(f, "{too_stale:>10} {max_staleness_ms:>10} {acknowledged:>21} {searchable:>21}")?;
        }
        writeln!(f)
    }

    fn searches(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Period { searches, too_stale, .. } = &self.overall;
        writeln!(f, "Searches")?;
        writeln!(f, "  {} timed: {}", searches.count, spread(searches))?;
        for (kind, summary) in self.kinds.iter().filter(|_| self.kinds.len() > 1) {
            writeln!(f, "    {} of {kind}: {}", summary.count, spread(summary))?;
        }
        writeln!(f, "  {} missed, {too_stale} refused as their staleness limit required", searches.misses)?;
        if self.plan.traffic.has_loss() {
            let Tally { searches, missed, .. } = self.upset_minute;
            let percent = 100.0 * missed as f64 / searches.max(1) as f64;
            writeln!(f, "  {missed} of {searches} missed in the minute of the loss ({percent:.2}%)")?;
        }
        if let Some(FloodRates { sent, answered, .. }) = self.flood {
            writeln!(f, "  the flood sent {sent:.0} a second, of which {answered:.0} were answered")?;
        }
        if let Some(longest) = self.slow_spells.iter().max_by_key(|spell| spell.len()) {
            let (all, start) =
                (self.slow_spells.iter().map(|spell| spell.len()).sum::<usize>(), longest.start);
            writeln!(
                f,
                "  p99 missed the goal in {all} single seconds, at most {} in a row, from {start} s",
                longest.len()
            )?;
        }
        writeln!(
            f,
            "  {} short hit lists, {} answers with documents left out",
            self.short_lists, self.answers_with_left_out
        )?;
        let (pages, commits) = (&self.pages, self.peak_paged_commits);
        writeln!(
            f,
            "  {} pages, {} missed, of up to {commits} commits at once: {}",
            pages.count,
            pages.misses,
            spread(pages)
        )?;
        writeln!(f, "  the generator's own delay: {}", spread(&self.generator_lateness))?;
        findings(f, "miss", &self.misses)
    }

    fn writes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\nWrites")?;
        for (index, writes) in self.writes.iter() {
            let (acknowledged, searchable) =
                (&self.overall.acknowledged[index], &self.overall.searchable[index]);
            writeln!(
                f,
                "  {index:<8} acknowledged {}; searchable {}",
                spread(acknowledged),
                spread(searchable)
            )?;
            let growth = millis(writes.backlog_growth_ms);
            write!(f, "           backlog growth {growth} ms, apply lag up to {} ms, ", writes.max_lag_ms)?;
            writeln!(f, "{} throttled, {} retried", writes.throttled, writes.retried)?;
        }
        let Some(disturbance) = &self.disturbance else { return Ok(()) };
        let case = if self.plan.traffic.burst.is_some() { "burst" } else { "skew" };
        let drained = disturbance
            .drain_seconds
            .map_or("never drained".into(), |time| format!("drained in {time:.1} s"));
        let (before, during) =
            (each_p99(&disturbance.acknowledged_before), each_p99(&disturbance.acknowledged_during));
        writeln!(
            f,
            "  the {} {case} {drained}; acknowledged p99 was {before} ms before and {during} during",
            disturbance.index
        )?;
        let windows: Vec<_> = disturbance.acknowledged_in_calm_windows.iter().rev().map(each_p99).collect();
        if windows.len() > 1 {
            writeln!(f, "  in calm windows as long as the {case}, it was {}", windows.join(", "))?;
        }
        Ok(())
    }

    fn checks(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (checks, staleness) = (&self.verification, &self.verification.staleness);
        writeln!(f, "\nChecks ({:.0} s)", checks.seconds)?;
        writeln!(
            f,
            "  {} answers against brute force; {} more were undecidable",
            checks.answers_checked, checks.undecidable
        )?;
        for (name, share) in { checks.quality }.named() {
            let value = share.value().map_or("-".into(), |value| format!("{value:.4}"));
            writeln!(f, "  {name:<35} {value:>6} ({} of {})", share.found, share.of)?;
        }
        let pages = Vec::from_iter(
            checks.pages_by_misses.iter().map(|(misses, pages)| format!("{misses} in {pages}")),
        );
        writeln!(f, "  misses of the top 10, by pages: {}", pages.join(", "))?;
        findings(f, "missed", &checks.top_ten_misses)?;
        let recall = |share: &Share| share.value().map_or("-".into(), |value| format!("{value:.3}"));
        let kinds: Vec<_> =
            checks.recall_by_kind.iter().map(|(kind, share)| format!("{kind} {}", recall(share))).collect();
        writeln!(f, "  dense recall@100 by kind: {}", kinds.join(", "))?;
        let windows: Vec<_> = checks.recall_by_window.iter().map(recall).collect();
        writeln!(f, "  dense recall@100 in each 10 s: {}", windows.join(" "))?;
        if let Some(difference) = staleness.clock_difference_ms {
            writeln!(f, "  the load generators' clocks differed by at most {difference:.0} ms")?;
        }
        write!(f, "  staleness of {} answers against a true lag of up to ", staleness.answers_checked)?;
        writeln!(f, "{:.0} ms: overstated by {}", staleness.max_true_lag_ms, spread(&staleness.overstated))?;
        writeln!(
            f,
            "  {} refusals against the true lag: {} needless",
            staleness.refusals_checked, staleness.needless_refusals
        )?;
        findings(f, "BROKEN", &checks.violations)
    }

    fn costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let costs = &self.costs;
        let size = |size: &Size| {
            format!("{:.0} B a document, peak {} MB", size.mean_per_document, size.peak / 1_000_000)
        };
        writeln!(
            f,
            "\nCosts ({:.1} cores busy; sizes for one copy of {} documents)",
            costs.cores, costs.documents
        )?;
        writeln!(f, "  CPU per search: {}", shares(&costs.micros_per_search, 0))?;
        writeln!(f, "  CPU per write: {}", shares(&costs.micros_per_write, 1))?;
        let growth = costs
            .disk_growth
            .map_or(String::new(), |growth| format!(", {:+.1}% in the last third", (growth - 1.0) * 100.0));
        writeln!(f, "  disk: {}{growth}", size(&costs.disk_bytes))?;
        writeln!(
            f,
            "  memory: {}; not pageable: {}",
            size(&costs.resident_bytes),
            size(&costs.anonymous_bytes)
        )
    }

    fn verdict(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\nConditions")?;
        for condition in &self.conditions {
            writeln!(f, "  {:<4}{}", if condition.met { "yes" } else { "NO" }, condition.name)?;
        }
        writeln!(f)?;
        if self.steps.len() > 1 {
            let best = self
                .steps
                .iter()
                .filter(|step| self.keeps_up(step))
                .map(|step| step.offered_rate)
                .reduce(f64::max);
            let best = best.map_or("none".into(), |rate| format!("{rate:.0} searches/s"));
            writeln!(f, "The highest rate within the latency limits: {best}.")?;
        }
        write!(f, "{} The run {}.", self.headline(), if self.counts { "counts" } else { "does not count" })
    }

    pub fn headline(&self) -> String {
        let documents = self.plan.corpus.documents - self.plan.unloaded;
        let writes = self.plan.traffic.writes;
        let (rate, latency) = (self.overall.offered_rate, spread(&self.overall.searches));
        format!("{documents} documents, {writes} writes/s per index, {rate:.0} searches/s: {latency}.")
    }
}
