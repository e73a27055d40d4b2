//! Open-loop search load. Each search is timed from when it was due, so a slow cluster cannot slow the arrivals.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::Rng;
use rand_distr::Exp1;
use tidemark_api::{ApiError, ErrorCode, SearchRequest, SearchResponse, Session};
use tidemark_client::{Client, Error};
use tidemark_workload::{Block, Query, Version};
use tokio::{runtime::Handle, sync::Semaphore};

use super::{Driver, flood, paging};
use crate::{
    plan::{STALENESS_LIMIT_MS, Seconds},
    record::{Observation, Sample, Searches, Window},
    requests::{Kind, Question},
};

const SESSIONS: u32 = 9000;
const SHARE_WITH_LIMIT: f64 = 0.3;
const DOOMED_SHARE_WITH_LIMIT: f64 = 0.7;
/// The shares of searches that aim at a drift or a dump, and at what a mass seal will hide.
const AIMED_SHARE: f64 = 1.0 / 3.0;
const AIMED_SHARE_OF_MASS_SEAL: f64 = 2.0 / 3.0;
/// The searches in flight are at most this long's arrivals. One that finds no place is a miss.
pub(super) const IN_FLIGHT_SECONDS: Seconds = 0.5;
pub(super) const MIN_PLACES: u32 = 256;
/// A generator that is further behind counts misses instead of sending, so that it still ends on time.
pub(super) const MAX_LATENESS: Seconds = 1.0;
/// Over all parts.
const OBSERVATIONS_PER_SECOND: f64 = 100.0;
/// A fresh document is this old: long enough to be searchable.
const FRESH_AGE: Seconds = 1.0;

pub(super) struct Analysts {
    pub driver: Arc<Driver>,
    pub seen: Mutex<Searches>,
    sessions: Vec<Mutex<Session>>,
}

pub(super) async fn run(driver: Arc<Driver>, flooder: Option<Client>) -> Result<Searches> {
    let top_rate = driver.plan.top_search_rate() / driver.part.count;
    let place_count = ((f64::from(top_rate) * IN_FLIGHT_SECONDS) as u32).max(MIN_PLACES);
    let windows = driver.plan.windows().map(|_| Window::default()).collect();
    let sessions = (0..SESSIONS.div_ceil(driver.part.count)).map(|_| Mutex::default()).collect();
    let analysts =
        Arc::new(Analysts { driver, seen: Mutex::new(Searches { windows, ..Default::default() }), sessions });
    let places = Arc::new(Semaphore::new(place_count as usize));

    // Tokio's timer ticks in milliseconds, which would bunch the arrivals and add to their latency.
    let (finished, arrivals) = tokio::sync::oneshot::channel();
    let (pacer, pacer_places, runtime) = (analysts.clone(), places.clone(), Handle::current());
    std::thread::spawn(move || {
        pacer.pace(&pacer_places, &runtime);
        finished.send(()).ok();
    });
    let (arrivals, (), (), ()) = tokio::join!(
        arrivals,
        flood::run(&analysts, flooder),
        paging::run(&analysts),
        analysts.sample_stages()
    );
    arrivals.context("the search load stopped")?;
    let _all_answered = places.acquire_many(place_count).await?;
    Ok(std::mem::take(&mut *analysts.seen.lock()))
}

impl Analysts {
    /// Starts searches at random (Poisson) times until the end.
    fn pace(self: &Arc<Self>, places: &Arc<Semaphore>, runtime: &Handle) {
        let Driver { plan, part, clock, .. } = &*self.driver;
        let random = &mut rand::rng();
        let mut sample_times = self.check_times().peekable();
        let mut due = plan.writes_alone().end;
        loop {
            due += random.sample::<f64, _>(Exp1) * f64::from(part.count) / plan.search_rate(due);
            if due >= plan.measured().end {
                return;
            }
            std::thread::sleep(clock.until(due));
            let sampled = sample_times.next_if(|&time| time <= due).is_some();
            let Ok(place) = places.clone().try_acquire_owned() else {
                self.miss(due, "not sent", "too many searches were waiting for answers".into());
                continue;
            };
            let analysts = self.clone();
            runtime.spawn(async move {
                analysts.search(due, sampled).await;
                drop(place);
            });
        }
    }

    /// This part's share of evenly spread times, one for each check.
    pub fn check_times(&self) -> impl Iterator<Item = Seconds> + use<> {
        let (measured, checks) = (self.driver.plan.measured(), self.driver.plan.traffic.checks);
        let gap = (measured.end - measured.start) / f64::from(checks);
        self.driver.part.share(checks.into()).map(move |number| measured.start + (number as f64 + 0.5) * gap)
    }

    pub fn ask(&self, kind: Kind) -> (Question, Query, SearchRequest) {
        let Driver { corpus, plan, clock, .. } = &*self.driver;
        let (traffic, now) = (&plan.traffic, clock.now());
        let is_aimed = now >= plan.upset_time() && rand::random_bool(AIMED_SHARE);
        let about = if kind == Kind::DenseFresh || (traffic.drift && is_aimed) {
            Some(Block(plan.first_block_from(now - FRESH_AGE)).appended(&plan.corpus))
        } else {
            let at_duplicates = (traffic.dump && is_aimed)
                || (traffic.mass_seal && rand::random_bool(AIMED_SHARE_OF_MASS_SEAL));
            at_duplicates.then_some(Version::ORIGINAL)
        };
        let question = Question { kind, number: Query::draw_number(&mut rand::rng()), about };
        let (query, request) = question.request(corpus, &traffic.queries);
        (question, query, request)
    }

    async fn search(&self, due: Seconds, sampled: bool) {
        let Driver { plan, clock, .. } = &*self.driver;
        if clock.now() - due > MAX_LATENESS {
            return self.miss(due, "generator behind", "the load generator needs more CPU".into());
        }
        let analyst = rand::random_range(0..self.sessions.len());
        let (question, query, mut request) = self.ask(Kind::Pipeline);
        request.session = Some(*self.sessions[analyst].lock());
        let share = if plan.traffic.doomed { DOOMED_SHARE_WITH_LIMIT } else { SHARE_WITH_LIMIT };
        let cautious = (analyst as f64) < share * self.sessions.len() as f64;
        request.max_staleness_ms = cautious.then_some(STALENESS_LIMIT_MS);

        let sent = clock.now();
        let observed = sampled || rand::random::<f64>() * plan.search_rate(due) < OBSERVATIONS_PER_SECOND;
        let outcome = self.send(&query, &request, observed).await;
        let latency = clock.now() - due;
        if let Ok(response) = &outcome {
            let mut session = self.sessions[analyst].lock();
            *session = session.merge(response.session);
        }
        let Some(window) = plan.window_of(due) else { return };
        self.seen.lock().lateness.record(sent - due);
        match outcome {
            Ok(response) => {
                let seen = &mut *self.seen.lock();
                seen.tally(due - plan.measured().start, Some(latency));
                seen.kinds.entry(query.kind).or_default().record(latency);
                let window = &mut seen.windows[window];
                window.latency.record(latency);
                window.max_staleness_ms = window.max_staleness_ms.max(response.staleness_ms);
                seen.short_lists += u64::from((response.hits.len() as u64) < request.limit());
                seen.with_left_out +=
                    u64::from(response.stages.values().any(|stage| stage.left_out > Some(0)));
                seen.samples.extend(sampled.then(|| Sample { question, pages: vec![response] }));
            }
            Err(error) if required_refusal(&request, &error).is_some() => {
                self.seen.lock().windows[window].too_stale += 1
            }
            Err(error) => {
                self.seen.lock().kinds.entry(query.kind).or_default().miss();
                self.miss(due, &cause(&error), error.to_string());
            }
        }
    }

    fn miss(&self, due: Seconds, cause: &str, example: String) {
        if let Some(window) = self.driver.plan.window_of(due) {
            let mut seen = self.seen.lock();
            seen.windows[window].latency.miss();
            seen.tally(due - self.driver.plan.measured().start, None);
            seen.misses.add(cause, example);
        }
    }

    /// Sends a search, and checks all that can be checked from the answer alone.
    pub async fn send(
        &self,
        query: &Query,
        request: &SearchRequest,
        observed: bool,
    ) -> Result<SearchResponse, Error> {
        let Driver { client, clock, .. } = &*self.driver;
        let sent = clock.now();
        let outcome = client.search(request).await;
        let stages = match &outcome {
            Ok(response) => {
                if let Some(problem) = broken_promise(query, request, response) {
                    let asked = (request.session, request.max_staleness_ms, &request.text, &request.filter);
                    self.seen.lock().violations.add(problem, format!("{asked:?} got {:?}", response.stages));
                }
                Some(response.stages)
            }
            Err(error) => required_refusal(request, error).copied(),
        };
        if let Some(stages) = stages.filter(|_| observed) {
            let (refused, paged) = (outcome.is_err(), request.cursor.is_some());
            let observation = Observation { sent, received: clock.now(), stages, refused, paged };
            self.seen.lock().observations.push(observation);
        }
        outcome
    }

    /// Asks single stages for all their candidates, which a top ten cannot show. These searches are not timed.
    async fn sample_stages(&self) {
        let clock = &self.driver.clock;
        let sample = async |()| {
            for kind in [Kind::Keyword, Kind::Dense, Kind::DenseFiltered, Kind::DenseFresh] {
                let (question, query, request) = self.ask(kind);
                if let Ok(response) = self.send(&query, &request, true).await {
                    self.seen.lock().samples.push(Sample { question, pages: vec![response] });
                }
            }
        };
        stream::iter(self.check_times())
            .then(|time| clock.sleep_until(time))
            .for_each_concurrent(None, sample)
            .await;
    }
}

/// The stages of a refusal that reports more staleness than the limit.
fn required_refusal<'a>(request: &SearchRequest, error: &'a Error) -> Option<&'a tidemark_api::Stages> {
    let Error::Refused { error: ApiError { code: ErrorCode::TooStale, stages, .. }, .. } = error else {
        return None;
    };
    let limit = request.max_staleness_ms?;
    stages.as_deref().filter(|stages| stages.values().any(|stage| stage.staleness_ms > limit))
}

pub(super) fn cause(error: &Error) -> String {
    match error {
        Error::Refused { error, .. } => error.code.to_string(),
        Error::Unreachable { .. } => "unreachable".into(),
        Error::NoAnswer { .. } | Error::MayActLater { .. } => "no answer".into(),
        Error::Unexpected { .. } | Error::InDoubt(_) | Error::Options(_) => "unexpected answer".into(),
    }
}

fn broken_promise(query: &Query, request: &SearchRequest, response: &SearchResponse) -> Option<&'static str> {
    let stalest = response.stages.values().map(|stage| stage.staleness_ms).max();
    let unconstrained = request.filter.is_none() && request.vector.is_some() && request.cursor.is_none();
    let binding = !query.wording.required.is_empty();
    let problems = [
        (
            request.session.is_some_and(|session| !response.at().reaches(&session.0)),
            "a commit went backwards in a session",
        ),
        (!response.session.0.reaches(&response.at()), "a session is behind its commits"),
        (
            request.max_staleness_ms.is_some_and(|limit| response.staleness_ms > limit),
            "an answer is staler than its limit",
        ),
        (Some(response.staleness_ms) < stalest, "an answer's staleness is below a stage's"),
        (!response.hits.is_sorted_by(|a, b| a.score >= b.score), "hits are out of order"),
        (unconstrained && !binding && (response.hits.len() as u64) < request.limit(), "a hit list is short"),
    ];
    problems.into_iter().find_map(|(broken, problem)| broken.then_some(problem))
}
