//! What each kind of answer shows, for the record of reads.

use std::time::Duration;

use tidemark_api::{
    ApiError, CheckResponse, DocumentResponse, Hit, ListResponse, MissingResponse, OpenedReceipt,
    ReadResponse, SearchResponse, Stages,
};
use tidemark_core::{Commits, Index};

use crate::staleness::Judged;

/// The read gate lets no other answer out.
pub(crate) trait Shown {
    /// The route and the commits.
    fn head(&self) -> String;

    fn ids(&self) -> impl Iterator<Item = &str>;

    /// Adds the time that it has waited for its record to any staleness that it reports.
    fn age(&mut self, _waited: Duration) -> Result<(), ApiError> {
        Ok(())
    }
}

/// An answer that may have a receipt and a limit on staleness.
pub(crate) struct Citable<T> {
    pub answer: T,
    pub era: u64,
    pub max_staleness_ms: Option<u64>,
}

fn head(route: &str, at: Commits) -> String {
    format!("{route} at {at}")
}

fn ids_of(hits: &[Hit]) -> impl Iterator<Item = &str> {
    hits.iter().map(|hit| &*hit.id)
}

/// Returns the largest staleness.
fn age(stages: &mut Stages, limit_ms: Option<u64>, waited: Duration) -> Result<u64, ApiError> {
    let judged = Judged::now(*stages, None, limit_ms);
    judged.check_after(waited)?;
    *stages = judged.after(waited);
    Ok(stages.values().map(|stage| stage.staleness_ms).fold(0, u64::max))
}

/// With the filings of `like` and `cites`, whose words and citations its hits give away.
impl Shown for Citable<(SearchResponse, Vec<String>)> {
    fn head(&self) -> String {
        head("search", self.answer.0.at())
    }

    fn ids(&self) -> impl Iterator<Item = &str> {
        self.answer.1.iter().map(String::as_str).chain(ids_of(&self.answer.0.hits))
    }

    fn age(&mut self, waited: Duration) -> Result<(), ApiError> {
        self.answer.0.staleness_ms = age(&mut self.answer.0.stages, self.max_staleness_ms, waited)?;
        Ok(())
    }
}

/// With the filings that the answer names.
impl Shown for Citable<(CheckResponse, Vec<Hit>)> {
    fn head(&self) -> String {
        head("check", self.answer.0.stages.map(|stage| stage.commit))
    }

    fn ids(&self) -> impl Iterator<Item = &str> {
        ids_of(&self.answer.1)
    }

    fn age(&mut self, waited: Duration) -> Result<(), ApiError> {
        self.answer.0.staleness_ms = age(&mut self.answer.0.stages, self.max_staleness_ms, waited)?;
        Ok(())
    }
}

/// With the filings of its search's `like` and `cites`, unless they are withheld.
impl Shown for (OpenedReceipt, Vec<String>) {
    fn head(&self) -> String {
        head("receipt", self.0.stages.map(|stage| stage.commit))
    }

    fn ids(&self) -> impl Iterator<Item = &str> {
        self.1.iter().map(String::as_str).chain(ids_of(&self.0.hits))
    }
}

impl Shown for DocumentResponse {
    fn head(&self) -> String {
        head("document", self.stages.map(|stage| stage.commit))
    }

    fn ids(&self) -> impl Iterator<Item = &str> {
        [&*self.id].into_iter()
    }

    fn age(&mut self, waited: Duration) -> Result<(), ApiError> {
        age(&mut self.stages, None, waited).map(drop)
    }
}

/// It reports no staleness, and its limit is checked when it is sent.
impl Shown for (Index, ReadResponse) {
    fn head(&self) -> String {
        format!("{} index at {}", self.0, self.1.commit)
    }

    fn ids(&self) -> impl Iterator<Item = &str> {
        self.1.documents.iter().filter(|it| it.revision.is_some()).map(|it| &*it.id)
    }
}

impl Shown for (Commits, ListResponse) {
    fn head(&self) -> String {
        head("list", self.0)
    }

    fn ids(&self) -> impl Iterator<Item = &str> {
        self.1.documents.iter().map(|it| &*it.id)
    }
}

impl Shown for (Commits, MissingResponse) {
    fn head(&self) -> String {
        head("missing", self.0)
    }

    fn ids(&self) -> impl Iterator<Item = &str> {
        self.1.documents.iter().map(|it| &*it.id)
    }
}
