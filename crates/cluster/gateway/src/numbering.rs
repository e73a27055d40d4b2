//! Translates between the log's commit numbers and those that clients see, by [`Numbering`]. Every commit that comes in
//! or goes out passes through here, and everything behind this module counts as the log does.

use std::ops::Deref;

use serde::{Deserialize, Serialize};
use tidemark_api::{
    ApiError, CheckRequest, CheckResponse, DocumentQuery, DocumentResponse, ErrorCode, Hit, Hold, HoldList,
    HoldRequest, MissingQuery, MissingResponse, ReadRequest, ReadResponse, SearchRequest, SearchResponse,
    Session, Stages, Status,
};
use tidemark_core::{Commit, Commits, Index, Numbering};

use crate::{Gateway, error::lost_view, ranking::Cursors};

impl Gateway {
    /// As of the latest barrier, for a caller that compares an answer's commits with the nodes' own.
    pub fn numbering(&self) -> Result<Numbering, ApiError> {
        Ok(self.services()?.views.numbering().0)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Renumberer(pub Numbering);

impl Deref for Renumberer {
    type Target = Numbering;

    fn deref(&self) -> &Numbering {
        &self.0
    }
}

impl Renumberer {
    /// A session of the old cluster asks nothing of this one.
    fn inner_session(&self, session: Session) -> Session {
        Session(self.inner_commits(session.0))
    }

    fn inner_view(&self, index: Index, at: Commit) -> Result<Commit, ApiError> {
        if (1..=self.offsets[index]).contains(&at.0) {
            let message = format!(
                "`at` names {index} commit {at}, which is from before this cluster was restored. A backup does not \
                 keep old commits or holds. Ask again without `at`, or open the answer's receipt"
            );
            return Err(ApiError::new(ErrorCode::ViewExpired, message));
        }
        let inner = self.inner(index, at);
        if self.outer(index, inner) == at { Ok(inner) } else { Err(self.no_such_commit(index, at)) }
    }

    /// For a number that stands for none of the log's.
    fn no_such_commit(&self, index: Index, outer: Commit) -> ApiError {
        if self.is_stepped_over(index, outer) {
            return lost_view(index, outer);
        }
        let message = format!(
            "{index} commit {outer} has expired. Ask again without `at` or `cursor`, or open the answer's receipt"
        );
        ApiError::new(ErrorCode::ViewExpired, message)
    }

    fn inner_at(&self, at: Option<Commits>) -> Result<Option<Commits>, ApiError> {
        at.map(|at| Commits::try_from_fn(|index| self.inner_view(index, at[index]))).transpose()
    }

    /// One that is damaged, or from another cluster or release, is left for the search to judge.
    fn inner_cursor(&self, cursor: String) -> Result<String, ApiError> {
        let Some(OuterCursor { inner, outer, cursor }) = OuterCursor::read(&cursor) else {
            return Ok(cursor);
        };
        let is_ancestors = outer.keyword.0 <= self.offsets.keyword;
        match Index::ALL.into_iter().find(|&index| self.inner(index, outer[index]) != inner[index]) {
            Some(index) if !is_ancestors => Err(self.no_such_commit(index, outer[index])),
            _ => Ok(cursor),
        }
    }

    pub fn outward<T: Outgoing>(&self, mut answer: T) -> T {
        answer.renumber(self);
        answer
    }
}

/// A search's cursor as clients see it. The cursor inside has the log's own numbers, which old disks can make the log use
/// again. So the newest commits that its page saw go with it in both numberings, and a step between the two gives that away.
#[derive(Serialize, Deserialize)]
struct OuterCursor {
    inner: Commits,
    outer: Commits,
    cursor: String,
}

impl OuterCursor {
    /// The cursor inside is bound to its cluster and query.
    fn cursors() -> Cursors {
        Cursors::new(0, &"outer")
    }

    fn read(cursor: &str) -> Option<Self> {
        Self::cursors().read(cursor).ok()
    }
}

/// The newest commits that a search's cursor rests on, as clients count.
pub fn seen_by_cursor(request: &SearchRequest) -> Commits {
    request.cursor.as_deref().and_then(OuterCursor::read).map(|cursor| cursor.outer).unwrap_or_default()
}

/// A request that names commits.
pub trait Incoming: Sized {
    /// The highest numbers that it names.
    fn highest(&self) -> Commits;

    fn inward(self, numbering: &Renumberer) -> Result<Self, ApiError>;
}

impl Incoming for SearchRequest {
    fn highest(&self) -> Commits {
        self.at
            .unwrap_or_default()
            .merge(self.session.unwrap_or_default().0)
            .merge(self.since.unwrap_or_default().0)
            .merge(seen_by_cursor(self))
    }

    fn inward(self, numbering: &Renumberer) -> Result<Self, ApiError> {
        let session = self.session.map(|session| numbering.inner_session(session));
        let cursor = self.cursor.map(|cursor| numbering.inner_cursor(cursor)).transpose()?;
        let since = self.since.map(|since| numbering.inner_session(since));
        Ok(Self { at: numbering.inner_at(self.at)?, session, since, cursor, ..self })
    }
}

impl Incoming for CheckRequest {
    fn highest(&self) -> Commits {
        self.at.unwrap_or_default().merge(self.session.unwrap_or_default().0)
    }

    fn inward(self, numbering: &Renumberer) -> Result<Self, ApiError> {
        let session = self.session.map(|session| numbering.inner_session(session));
        Ok(Self { at: numbering.inner_at(self.at)?, session, ..self })
    }
}

impl Incoming for (Index, ReadRequest) {
    fn highest(&self) -> Commits {
        let (index, request) = self;
        let mut highest = request.session.unwrap_or_default().0;
        highest[*index] = highest[*index].max(request.at.unwrap_or_default());
        highest
    }

    fn inward(self, numbering: &Renumberer) -> Result<Self, ApiError> {
        let (index, request) = self;
        let at = request.at.map(|at| numbering.inner_view(index, at)).transpose()?;
        let session = request.session.map(|session| numbering.inner_session(session));
        Ok((index, ReadRequest { at, session, ..request }))
    }
}

impl Incoming for DocumentQuery {
    fn highest(&self) -> Commits {
        self.session.unwrap_or_default().0
    }

    fn inward(self, numbering: &Renumberer) -> Result<Self, ApiError> {
        Ok(Self { session: self.session.map(|session| numbering.inner_session(session)) })
    }
}

impl Incoming for MissingQuery {
    fn highest(&self) -> Commits {
        self.session.unwrap_or_default().0
    }

    fn inward(self, numbering: &Renumberer) -> Result<Self, ApiError> {
        Ok(Self { session: self.session.map(|session| numbering.inner_session(session)), ..self })
    }
}

impl Incoming for HoldRequest {
    fn highest(&self) -> Commits {
        self.at.unwrap_or_default().merge(self.session.unwrap_or_default().0)
    }

    fn inward(self, numbering: &Renumberer) -> Result<Self, ApiError> {
        let session = self.session.map(|session| numbering.inner_session(session));
        Ok(Self { at: numbering.inner_at(self.at)?, session, ..self })
    }
}

/// An answer, or a part of one, that names commits.
pub trait Outgoing {
    fn renumber(&mut self, numbering: &Numbering);
}

/// Each type, with its fields that name commits.
macro_rules! outgoing {
    ($($answer:ty: $($field:tt),+;)*) => {$(
        impl Outgoing for $answer {
            fn renumber(&mut self, numbering: &Numbering) {
                $(self.$field.renumber(numbering);)+
            }
        }
    )*};
}

outgoing! {
    Session: 0;
    CheckResponse: stages, session;
    (CheckResponse, Vec<Hit>): 0;
    DocumentResponse: stages, session;
    Hold: at;
}

impl Outgoing for SearchResponse {
    fn renumber(&mut self, numbering: &Numbering) {
        if let Some(cursor) = self.cursor.take() {
            let inner = Commits::from_fn(|index| self.stages[index].deletes_through).merge(self.at());
            let outer = OuterCursor { inner, outer: numbering.outer_commits(inner), cursor };
            self.cursor = Some(OuterCursor::cursors().write(&outer));
        }
        self.stages.renumber(numbering);
        self.session.renumber(numbering);
    }
}

impl Outgoing for Commits {
    fn renumber(&mut self, numbering: &Numbering) {
        *self = numbering.outer_commits(*self);
    }
}

impl Outgoing for Stages {
    fn renumber(&mut self, numbering: &Numbering) {
        for index in Index::ALL {
            let stage = &mut self[index];
            stage.commit = numbering.outer(index, stage.commit);
            stage.deletes_through = numbering.outer(index, stage.deletes_through);
        }
    }
}

impl Outgoing for (Index, ReadResponse) {
    fn renumber(&mut self, numbering: &Numbering) {
        let (index, response) = self;
        response.commit = numbering.outer(*index, response.commit);
        response.session.renumber(numbering);
    }
}

impl Outgoing for (Commits, MissingResponse) {
    fn renumber(&mut self, numbering: &Numbering) {
        self.0.renumber(numbering);
    }
}

impl Outgoing for () {
    fn renumber(&mut self, _: &Numbering) {}
}

impl Outgoing for HoldList {
    fn renumber(&mut self, numbering: &Numbering) {
        self.holds.iter_mut().for_each(|hold| hold.renumber(numbering));
    }
}

impl Outgoing for Status {
    fn renumber(&mut self, numbering: &Numbering) {
        for index in Index::ALL {
            let status = &mut self.indexes[index];
            for commit in [&mut status.saved_commit, &mut status.readable_commit, &mut status.oldest_commit] {
                *commit = numbering.outer(index, *commit);
            }
        }
    }
}

impl<T: Outgoing> Outgoing for Result<T, ApiError> {
    fn renumber(&mut self, numbering: &Numbering) {
        match self {
            Ok(answer) => answer.renumber(numbering),
            Err(error) => error.renumber(numbering),
        }
    }
}

impl Outgoing for ApiError {
    fn renumber(&mut self, numbering: &Numbering) {
        if let Some(stages) = &mut self.stages {
            stages.renumber(numbering);
        }
        self.renumber_message(numbering);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_names_the_commit_that_had_that_number_or_has_expired() {
        let (mut numbering, mut shown) = (Numbering::default(), Vec::new());
        for step in 1..=50 {
            let commit = Commit(10 * step - 5);
            shown.push((commit, numbering.outer(Index::Dense, commit)));
            numbering.steps.dense.take(Commit(10 * step), 1000, |commits| commits.contains(&Commit(25)));
        }
        for (commit, outer) in shown {
            let is_kept = commit.0 == 25 || commit.0 > 190;
            let named = Renumberer(numbering.clone()).inner_view(Index::Dense, outer);
            assert_eq!(named.map_err(|it| it.code), is_kept.then_some(commit).ok_or(ErrorCode::ViewExpired));
        }
    }
}
