//! Counts a history into a report, and decides whether it proves enough.

use tidemark_api::ErrorCode;
use tidemark_core::Index;

use super::{Promise, Report, Violation, availability::Watch};
use crate::{
    Failure,
    history::{Entry, Header, Moment, SearchKind},
};

const EXAMPLES_PER_PROMISE: u64 = 5;
/// A cluster must answer one in this many requests of each kind, once it has been sent that many twice over.
const ANSWER_ONE_IN: u64 = 20;

pub struct Tally {
    pub report: Report,
    gateways: Vec<String>,
    watch: Watch,
    finished: bool,
}

impl Tally {
    pub fn new(header: &Header) -> Self {
        let (run, seed) = (header.corpus.name.clone(), header.corpus.seed);
        Self {
            report: Report { run, seed, alone: header.alone, ..Report::default() },
            gateways: header.gateways.clone(),
            watch: Watch::new(&header.gateways),
            finished: false,
        }
    }

    pub fn count(&mut self, entry: &Entry) {
        let (kind, answered) = match entry {
            Entry::Wrote { index, call, .. } => {
                self.watch.wrote(*index, call);
                self.report.unknown_writes +=
                    u64::from(call.outcome.as_ref().is_err_and(Failure::may_be_saved));
                let kind = match index {
                    Index::Keyword => "keyword writes",
                    Index::Dense => "dense writes",
                    Index::Token => "token writes",
                };
                (kind, call.outcome.is_ok())
            }
            Entry::Search(search) => {
                self.watch.searched(search);
                let kind = match search.kind {
                    SearchKind::Newest if search.max_staleness_ms.is_some() => "searches with a limit",
                    SearchKind::Newest => "searches",
                    SearchKind::Repeat { held: true, .. } => "searches under a hold",
                    SearchKind::At(_) | SearchKind::Repeat { .. } => "searches at commits",
                    SearchKind::Page(_) => "later pages",
                };
                (kind, search.call.outcome.is_ok())
            }
            Entry::Read(read) => ("reads", read.call.outcome.is_ok()),
            Entry::Document(document) => {
                let failure = document.call.outcome.as_ref().err();
                ("documents", failure.is_none_or(|failure| failure.code() == Some(ErrorCode::NotFound)))
            }
            Entry::Missing(_, call) => ("missing lists", call.outcome.is_ok()),
            Entry::Landed { .. } => return self.report.unknown_writes_landed += 1,
            Entry::Stopped(moment) => return self.watch.stop(*moment),
            Entry::Finished(undone) => {
                self.finished = true;
                return self.report.shortfalls.extend_from_slice(undone);
            }
            Entry::Sending(..) | Entry::Swept { .. } | Entry::Erasure(_) => return,
        };
        let requests = self.report.requests.entry(kind).or_default();
        requests.sent += 1;
        requests.answered += u64::from(answered);
    }

    pub fn judged(&mut self, entry: &Entry) {
        self.report.judged += 1;
        if let Entry::Search(search) = entry {
            self.report.hits_judged +=
                search.call.outcome.as_ref().map_or(0, |answer| answer.hits.len() as u64);
        }
    }

    pub fn note(&mut self, verdict: Result<(), (Promise, String)>, gateway: Option<usize>, sent: Moment) {
        let Err((promise, evidence)) = verdict else { return };
        let count = self.report.broken.entry(promise).or_default();
        *count += 1;
        if *count <= EXAMPLES_PER_PROMISE {
            let gateway = gateway.and_then(|gateway| self.gateways.get(gateway).cloned());
            let at_seconds = sent.since(Moment(0)).as_secs_f64();
            self.report.violations.push(Violation { promise, at_seconds, gateway, evidence });
        }
    }

    pub fn finish(self) -> Report {
        let mut report = Report { availability: self.watch.finish(), ..self.report };
        if !self.finished {
            report.shortfalls.push("the history ends before the final audit".into());
        }
        for (kind, requests) in &report.requests {
            if requests.sent >= 2 * ANSWER_ONE_IN && requests.answered * ANSWER_ONE_IN < requests.sent {
                report
                    .shortfalls
                    .push(format!("only {} of {} {kind} were answered", requests.answered, requests.sent));
            }
        }
        if report.hits_judged == 0 {
            report.shortfalls.push("no search returned a hit that could be judged".into());
        } else if report.unjudged > report.judged {
            report.shortfalls.push("most answers could not be judged".into());
        }
        report
    }
}
