//! An analyst: it searches, pages, cites and repeats, on whichever gateway is free.

use std::time::Duration;

use tidemark_api::{HoldRequest, SearchRequest, SearchResponse, Session};
use tidemark_core::{Commits, Index};

use super::{READERS, Run};
use crate::{
    Gateway,
    history::{Call, Document, Earlier, Entry, Query, Search, SearchKind},
    random::Random,
};

/// From one that is often refused, to one that even a gateway with a wrong clock can meet.
const STALENESS_LIMITS_MS: [u64; 5] = [150, 400, 1_000, 5_000, 300_000];
const MAX_PAGES: usize = 4;
/// Far longer than a hold is used, whatever the nodes' clocks say.
const HOLD_SECONDS: u64 = 900;
/// A hold is used for half as long again as commits are kept, but no longer than the oracle remembers.
const LONGEST_HOLD: Duration = Duration::from_secs(150);

/// A search that may be repeated.
#[derive(Clone)]
struct Cited {
    query: Query,
    answer: Earlier,
}

struct Analyst {
    random: Random,
    session: Session,
    /// Each is replaced less often than the one before, so that they are of all ages.
    cited: [Option<Cited>; 3],
    hold: Option<(String, Cited)>,
}

impl Analyst {
    fn staleness_limit(&mut self) -> Option<u64> {
        self.random.percent(25).then(|| self.random.pick(&STALENESS_LIMITS_MS))
    }
}

impl<G: Gateway> Run<'_, G> {
    pub(super) async fn session(&self, number: usize) {
        let analyst = &mut Analyst {
            random: self.fork_random(),
            session: Session::default(),
            cited: Default::default(),
            hold: None,
        };
        while !self.stopped() {
            self.pause(&mut analyst.random).await;
            match analyst.random.below(100) {
                // It hears of the newest writes, and wants to see them.
                0..10 => analyst.session = analyst.session.merge(Session(self.newest.get())),
                10..15 => analyst.session = Session::default(),
                _ => {}
            }
            match analyst.random.below(100) {
                0..14 => self.repeat(analyst).await,
                14..20 if number < 2 => self.use_hold(analyst).await,
                20..28 => self.look_up(analyst).await,
                28..36 => self.get_document(analyst).await,
                36..38 => self.list_missing(analyst.random.pick(&Index::ALL)).await,
                38..44 => self.search_at_mixed_commits(analyst).await,
                _ => self.search_and_page(analyst).await,
            }
        }
        self.release_hold(analyst).await;
    }

    async fn search_and_page(&self, analyst: &mut Analyst) {
        let query = Query::random(&mut analyst.random, self.options.alone);
        let limit = analyst.staleness_limit();
        let first = self.search(&query, SearchKind::Newest, analyst.session, limit, None).await;
        let Ok(SearchResponse { hits, stages, session, mut cursor, .. }) = first.outcome else { return };
        analyst.session = analyst.session.merge(session);
        let mut so_far = Earlier {
            sent: first.sent,
            received: first.received,
            at: stages.map(|stage| stage.commit),
            deletes_through: stages.map(|stage| stage.deletes_through),
            hits,
        };
        for (cited, odds) in analyst.cited.iter_mut().zip([2, 20, 200]) {
            if cited.is_none() || analyst.random.below(odds) == 0 {
                *cited = Some(Cited { query: query.clone(), answer: so_far.clone() });
            }
        }
        let pages = if analyst.random.percent(20) { MAX_PAGES } else { 1 };
        for _ in 1..pages {
            let Some(next) = cursor else { return };
            self.pause(&mut analyst.random).await;
            let kind = SearchKind::Page(so_far.clone());
            let page = self.search(&query, kind, session, analyst.staleness_limit(), Some(next)).await;
            let Ok(page) = page.outcome else { return };
            so_far.hits.extend(page.hits);
            cursor = page.cursor;
        }
    }

    /// Pins some indexes far behind the others.
    async fn search_at_mixed_commits(&self, analyst: &mut Analyst) {
        let mut choices = vec![self.newest.get()];
        choices.extend(analyst.cited.iter().take(2).flatten().map(|cited| cited.answer.at));
        let at = Commits::from_fn(|index| analyst.random.pick(&choices)[index]);
        if at.values().all(|commit| commit.0 > 0) {
            let query = Query::random(&mut analyst.random, self.options.alone);
            self.search(&query, SearchKind::At(at), Session::default(), analyst.staleness_limit(), None)
                .await;
        }
    }

    async fn repeat(&self, analyst: &mut Analyst) {
        if let Some(cited) = analyst.cited[analyst.random.below(analyst.cited.len())].clone() {
            self.search_again(cited, false, analyst.staleness_limit()).await;
        }
    }

    async fn search_again(&self, cited: Cited, held: bool, max_staleness_ms: Option<u64>) {
        let kind = SearchKind::Repeat { original: cited.answer, held };
        self.search(&cited.query, kind, Session::default(), max_staleness_ms, None).await;
    }

    async fn use_hold(&self, analyst: &mut Analyst) {
        if let Some((_, cited)) = &analyst.hold {
            match self.now().since(cited.answer.sent) < LONGEST_HOLD.min(self.options.retention * 3 / 2) {
                true => self.search_again(cited.clone(), true, None).await,
                false => self.release_hold(analyst).await,
            }
        } else if let Some(cited) = analyst.cited[0].clone() {
            let label = self.options.corpus.name.clone();
            let request =
                HoldRequest { ttl_seconds: HOLD_SECONDS, label, at: Some(cited.answer.at), session: None };
            let placed = self.call(READERS, async |gateway| gateway.place_hold(request).await).await;
            analyst.hold = placed.outcome.ok().map(|hold| (hold.id, cited));
        }
    }

    /// A hold that outlives this ends by itself.
    async fn release_hold(&self, analyst: &mut Analyst) {
        if let Some((id, _)) = analyst.hold.take() {
            self.call(READERS, async |gateway| gateway.release_hold(&id).await).await;
        }
    }

    pub(super) async fn search(
        &self,
        query: &Query,
        kind: SearchKind,
        session: Session,
        max_staleness_ms: Option<u64>,
        cursor: Option<String>,
    ) -> Call<SearchResponse> {
        let at = kind.at().filter(|_| cursor.is_none());
        let base = query.request(&self.options.corpus);
        let request = SearchRequest { session: Some(session), max_staleness_ms, at, cursor, ..base };
        let call = self.call(READERS, async |gateway| gateway.search(request).await).await;
        let gauges = match &call.outcome {
            Ok(answer) if !self.options.alone && !query.words.is_empty() => {
                self.read_gauges(answer.at()).await
            }
            _ => None,
        };
        let search =
            Search { query: query.clone(), session, max_staleness_ms, kind, call: call.clone(), gauges };
        self.record(Entry::Search(Box::new(search)));
        call
    }

    async fn read_gauges(&self, at: Commits) -> Option<[f32; 2]> {
        let request = SearchRequest { at: Some(at), ..Query::gauge().request(&self.options.corpus) };
        let hits = self.call(READERS, async |gateway| gateway.search(request).await).await.outcome.ok()?.hits;
        Some([hits.first()?.score, hits.get(1)?.score])
    }

    async fn look_up(&self, analyst: &mut Analyst) {
        let index = analyst.random.pick(&Index::ALL);
        let docs = [(); 5].map(|()| analyst.random.pick(&self.filings.borrow()));
        let old = analyst.cited[1].as_ref().filter(|_| analyst.random.percent(40));
        let at = old.map(|cited| cited.answer.at[index]);
        let session = if at.is_some() { Session::default() } else { analyst.session };
        let read = self.ask_for(index, &docs, at, session, analyst.staleness_limit()).await;
        if let Ok(answer) = &read.call.outcome {
            analyst.session = analyst.session.merge(answer.session);
        }
        self.record(Entry::Read(read));
    }

    async fn get_document(&self, analyst: &mut Analyst) {
        let (doc, session) = (analyst.random.pick(&self.filings.borrow()), analyst.session);
        let id = self.options.corpus.id(doc);
        let call = self.call(READERS, async |gateway| gateway.document(&id, session).await).await;
        if let Ok(answer) = &call.outcome {
            analyst.session = session.merge(answer.session);
        }
        self.record(Entry::Document(Box::new(Document { doc, session, call })));
    }

    async fn list_missing(&self, index: Index) {
        let own_ids = async |gateway: &G| {
            let mut documents = gateway.missing(index).await?.documents;
            documents.retain(|document| self.options.corpus.doc(&document.id).is_some());
            Ok(documents)
        };
        self.record(Entry::Missing(index, self.call(READERS, own_ids).await));
    }
}
