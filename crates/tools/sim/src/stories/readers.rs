//! Looks at all the filings by searches, cursors, reads and receipts, and keeps what each answer showed.

use serde::Deserialize;
use tidemark_api::{Direction, Fields, Hit, ReadRequest, ReceiptRequest, SearchRequest};
use tidemark_check::{Failure, Gateway};
use tidemark_core::{Commit, Commits, Index, PerIndex};
use tidemark_gateway::Caller;

use super::{
    Stories,
    history::Tick,
    sights::{Hits, Scope, Shown, Sight},
};
use crate::{Client, filings, trace};

/// More than a run has filings.
const CANDIDATES: u64 = 1000;

#[derive(Clone)]
pub struct Receipt {
    text: String,
    cited: Hits,
    given: Tick,
}

pub fn everything() -> SearchRequest {
    SearchRequest {
        text: Some("filing".into()),
        limit: Some(CANDIDATES),
        candidates: Some(CANDIDATES),
        ..SearchRequest::default()
    }
}

fn number_in(fields: &Fields) -> u64 {
    #[derive(Deserialize)]
    struct Numbered {
        put: u64,
    }
    serde_json::from_str::<Numbered>(fields.json()).expect("every put has its number").put
}

pub fn shown(hits: &[Hit], asked: Tick) -> Hits {
    let hits = hits.iter().map(|Hit { id, fields, revisions, .. }| {
        let least_revision = revisions.keyword.min(revisions.dense).min(revisions.token).0;
        (id.clone(), Shown { number: Some(number_in(fields)), least_revision, asked })
    });
    hits.collect()
}

fn view(at: Commits) -> Scope {
    Scope::View(PerIndex::from_fn(|index| Some(at[index])))
}

impl Stories {
    /// Never returns. Under faults any request may fail, and only answers are judged.
    pub(super) async fn keep_reading(&self) {
        let mut recent = Vec::new();
        loop {
            self.callers.pause(400).await;
            recent.push(self.session.get().0);
            let at = match self.callers.draw(0..3) {
                0 => self.callers.pick(&self.holds.borrow()),
                1 => self.callers.pick(&recent[recent.len().saturating_sub(20)..]),
                _ => None,
            };
            let client = self.callers.any_client();
            let receipt = self.callers.pick(&self.receipts.borrow());
            let _ = match (self.callers.draw(0..7), receipt) {
                (0, _) => self.page(at).await,
                (1, _) => self.read(client, at).await,
                (2, Some(receipt)) => self.open(client, receipt).await,
                (3, _) => {
                    let index = if self.callers.one_in(2) { Index::Dense } else { Index::Token };
                    self.read_vectors(client, index, at.map(|at| at[index])).await
                }
                _ => self.search(client, at).await.map(drop),
            };
        }
    }

    pub(super) async fn glance(&self) {
        if self.callers.one_in(2) {
            let _ = self.search(self.callers.any_client(), None).await;
        }
    }

    fn note(&self, scope: Scope, hits: Hits) {
        self.sights.borrow_mut().push(Sight { scope, hits, ended: self.tick() });
    }

    /// One of the searches that list every filing: by text, by vector, by all three stages or sorted.
    fn any_search(&self, at: Option<Commits>) -> SearchRequest {
        let SearchRequest { vector, tokens, .. } = filings::query(1);
        let request = SearchRequest { at, ..everything() };
        match self.callers.draw(0..4) {
            0 => SearchRequest { total: true, ..request },
            1 => SearchRequest { text: None, vector, ..request },
            2 => SearchRequest { vector, tokens, ..request },
            _ => SearchRequest { sort: Some([("put".into(), Direction::Asc)].into()), ..request },
        }
    }

    pub(super) async fn search(&self, client: &Client, at: Option<Commits>) -> Result<Hits, Failure> {
        self.send_search(client, SearchRequest { receipt: self.callers.one_in(6), ..self.any_search(at) })
            .await
    }

    /// The search must be one that lists every filing.
    pub(super) async fn send_search(&self, client: &Client, request: SearchRequest) -> Result<Hits, Failure> {
        let asked = self.tick();
        let answer = client.search(request).await?;
        let hits = shown(&answer.hits, asked);
        if answer.total.is_some_and(|total| total != hits.len() as u64) {
            self.fail(format!(
                "the search of tick {asked} counts {:?} and shows {}",
                answer.total,
                hits.len()
            ));
        }
        self.note(view(answer.at()), hits.clone());
        let receipt = answer.receipt.map(|text| Receipt { text, cited: hits.clone(), given: self.tick() });
        self.receipts.borrow_mut().extend(receipt);
        Ok(hits)
    }

    async fn page(&self, at: Option<Commits>) -> Result<(), Failure> {
        let limit = self.history.borrow().filings.len() as u64 / 5 + 1;
        let mut request = SearchRequest { limit: Some(limit), ..self.any_search(at) };
        let mut hits = Hits::new();
        loop {
            let asked = self.tick();
            let answer = self.callers.any_client().search(request.clone()).await;
            let answer = answer.inspect_err(|_| self.note(Scope::Part, hits.clone()))?;
            for (id, shown) in shown(&answer.hits, asked) {
                if hits.insert(id.clone(), shown).is_some() {
                    self.fail(format!("the page of tick {asked} repeats {id}"));
                }
            }
            if answer.cursor.is_none() {
                self.note(view(answer.at()), hits);
                return Ok(());
            }
            request = SearchRequest { cursor: answer.cursor, at: None, ..request };
            trace::add("story cursors followed".into(), 1);
            self.callers.pause(300).await;
        }
    }

    async fn read(&self, client: &Client, at: Option<Commits>) -> Result<(), Failure> {
        let asked = self.tick();
        // Only a commit that is known by now can have no filing besides these.
        let at = at.unwrap_or(self.session.get().0).keyword;
        let ids = self.history.borrow().filings.keys().cloned().collect();
        let answer =
            client.read(Index::Keyword, ReadRequest { ids, at: Some(at), ..ReadRequest::default() }).await?;
        let hits = answer.documents.into_iter().filter_map(|document| {
            let shown = Shown {
                number: Some(number_in(&document.fields?)),
                least_revision: document.revision?.0,
                asked,
            };
            Some((document.id, shown))
        });
        self.note(Scope::View(PerIndex { keyword: Some(at), dense: None, token: None }), hits.collect());
        Ok(())
    }

    pub(super) async fn read_vectors(
        &self,
        client: &Client,
        index: Index,
        at: Option<Commit>,
    ) -> Result<(), Failure> {
        let (asked, ids) = (self.tick(), self.history.borrow().filings.keys().cloned().collect());
        let request = ReadRequest { ids, at, ..ReadRequest::default() };
        let documents = client.read(index, request).await?.documents.into_iter();
        let hits = documents.filter(|it| it.vector.is_some() || it.tokens.is_some()).map(|document| {
            (
                document.id,
                Shown { number: None, least_revision: document.revision.unwrap_or_default().0, asked },
            )
        });
        self.note(Scope::Part, hits.collect());
        Ok(())
    }

    pub(super) async fn open(
        &self,
        client: &Client,
        Receipt { text: receipt, cited, given }: Receipt,
    ) -> Result<(), Failure> {
        let asked = self.tick();
        let opened = client
            .call(|gateway| async move {
                gateway.open_receipt(&Caller::local(), ReceiptRequest { receipt }).await
            })
            .await?;
        trace::add("story hits withheld from receipts".into(), opened.withheld.len() as u64);
        self.note(Scope::Receipt(cited, given), shown(&opened.hits, asked));
        Ok(())
    }
}
