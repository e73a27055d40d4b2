//! Slow readers, who page through one ranking for half a minute.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tidemark_api::SearchResponse;
use tidemark_core::{Commit, Index};

use super::{
    Driver,
    searches::{Analysts, cause},
};
use crate::{
    plan::Seconds,
    record::Sample,
    requests::{CANDIDATES, Kind},
};

/// Twenty pages take 30 s.
const PAUSE: Seconds = 1.6;
const MAX_PAGES: usize = 2 * CANDIDATES / 10 + 1;
/// A listing is twenty times the size of an answer, so fewer are kept.
const CHECKS_PER_LISTING: usize = 4;

/// How many readers are at each commit.
type Readers = Mutex<HashMap<(Index, Commit), usize>>;

pub(super) async fn run(analysts: &Analysts) {
    let Driver { plan, part, clock, .. } = &*analysts.driver;
    let (start, rate) = (plan.writes_alone().end, f64::from(plan.traffic.pagers));
    let mut sample_times = analysts.check_times().step_by(CHECKS_PER_LISTING).peekable();
    let arrivals = part.share(((plan.measured().end - start) * rate) as u64).map(|number| {
        let time = start + number as f64 / rate;
        (time, sample_times.next_if(|&due| due <= time).is_some())
    });
    let readers = Readers::default();
    let arrivals = stream::iter(arrivals).then(async |(time, sampled)| {
        clock.sleep_until(time).await;
        sampled
    });
    arrivals.for_each_concurrent(None, |sampled| read(analysts, &readers, sampled)).await;
}

async fn read(analysts: &Analysts, readers: &Readers, sampled: bool) {
    let Driver { plan, clock, .. } = &*analysts.driver;
    let (question, query, mut request) = analysts.ask(Kind::Pipeline);
    let mut pages: Vec<SearchResponse> = Vec::new();
    let mut due = clock.now();
    while due < plan.measured().end && pages.len() <= MAX_PAGES {
        clock.sleep_until(due).await;
        let outcome = analysts.send(&query, &request, sampled).await;
        let mut seen = analysts.seen.lock();
        let measured = plan.measured().contains(&due);
        let page = match outcome {
            Ok(page) => page,
            Err(error) => {
                if measured {
                    seen.pages.miss();
                    seen.misses.add(&format!("{} (paging)", cause(&error)), error.to_string());
                }
                break;
            }
        };
        if measured {
            seen.pages.record(clock.now() - due);
        }
        if pages.is_empty() {
            let mut readers = readers.lock();
            page.at().iter().for_each(|(index, &commit)| *readers.entry((index, commit)).or_default() += 1);
            seen.peak_paged_commits = seen.peak_paged_commits.max(readers.len());
        }
        request.cursor = page.cursor.clone();
        pages.push(page);
        if request.cursor.is_none() {
            break;
        }
        due += PAUSE;
    }
    let Some(at) = pages.first().map(SearchResponse::at) else { return };
    readers.lock().retain(|&(index, commit), count| {
        *count -= usize::from(commit == at[index]);
        *count > 0
    });
    let mut seen = analysts.seen.lock();
    if let Some(problem) = broken_listing(&pages) {
        seen.violations.add(problem, format!("{question:?} at {at}"));
    }
    seen.samples.extend(sampled.then_some(Sample { question, pages }));
}

fn broken_listing(pages: &[SearchResponse]) -> Option<&'static str> {
    let hits = || pages.iter().flat_map(|page| &page.hits);
    let distinct: HashSet<&str> = hits().map(|hit| hit.id.as_str()).collect();
    let problems = [
        (pages.iter().any(|page| page.at() != pages[0].at()), "pages come from different commits"),
        (distinct.len() < hits().count(), "a hit repeats between pages"),
        (!hits().is_sorted_by(|a, b| a.score >= b.score), "pages are out of order"),
        (pages.len() > MAX_PAGES, "pages go on past the candidates"),
    ];
    problems.into_iter().find_map(|(broken, problem)| broken.then_some(problem))
}
