//! The commit numbers that clients see.
//!
//! A restored cluster has a history of its own, which starts at commit 1. An `at` is only three numbers, so one from
//! the old cluster would name other views there, and give other hits. A restore therefore sets an offset that is above
//! all of the old cluster's numbers. It is added here to every commit that goes out, and taken off each that comes in.
//! Everything behind this module counts from 1. A cluster that was never restored has an offset of 0.

use tidemark_api::{
    ApiError, DocumentQuery, DocumentResponse, ErrorCode, Hold, HoldList, HoldRequest, MissingQuery,
    MissingResponse, ReadRequest, ReadResponse, SearchRequest, SearchResponse, Session, Stages, Status,
    WriteResponse,
};
use tidemark_core::{Commit, Commits, Index};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Numbering {
    pub offset: u64,
}

impl Numbering {
    /// 0 stands for no commit, inside and out.
    pub fn outer(self, commit: Commit) -> Commit {
        if commit == Commit::ZERO { commit } else { Commit(commit.0 + self.offset) }
    }

    /// A session of the old cluster asks nothing of this one.
    pub fn inner_session(self, session: Session) -> Session {
        Session(session.0.map(|commit| Commit(commit.0.saturating_sub(self.offset))))
    }

    fn inner(self, index: Index, at: Commit) -> Result<Commit, ApiError> {
        if (1..=self.offset).contains(&at.0) {
            let message = format!(
                "`at` names {index} commit {at}, which is from before this cluster was restored. A backup does not \
                 keep old commits or holds. Ask again without `at`, or open the answer's receipt"
            );
            return Err(ApiError::new(ErrorCode::ViewExpired, message));
        }
        Ok(Commit(at.0.saturating_sub(self.offset)))
    }

    fn inner_at(self, at: Option<Commits>) -> Result<Option<Commits>, ApiError> {
        at.map(|at| Commits::try_from_fn(|index| self.inner(index, at[index]))).transpose()
    }

    pub fn outward<T: Outgoing>(self, mut answer: T) -> T {
        if self.offset > 0 {
            answer.renumber(self);
        }
        answer
    }
}

/// A request that names commits.
pub trait Incoming: Sized {
    fn inward(self, numbering: Numbering) -> Result<Self, ApiError>;
}

impl Incoming for SearchRequest {
    fn inward(self, numbering: Numbering) -> Result<Self, ApiError> {
        let session = self.session.map(|session| numbering.inner_session(session));
        Ok(Self { at: numbering.inner_at(self.at)?, session, ..self })
    }
}

impl Incoming for (Index, ReadRequest) {
    fn inward(self, numbering: Numbering) -> Result<Self, ApiError> {
        let (index, request) = self;
        let at = request.at.map(|at| numbering.inner(index, at)).transpose()?;
        let session = request.session.map(|session| numbering.inner_session(session));
        Ok((index, ReadRequest { at, session, ..request }))
    }
}

impl Incoming for DocumentQuery {
    fn inward(self, numbering: Numbering) -> Result<Self, ApiError> {
        Ok(Self { session: self.session.map(|session| numbering.inner_session(session)) })
    }
}

impl Incoming for MissingQuery {
    fn inward(self, numbering: Numbering) -> Result<Self, ApiError> {
        Ok(Self { session: self.session.map(|session| numbering.inner_session(session)), ..self })
    }
}

impl Incoming for HoldRequest {
    fn inward(self, numbering: Numbering) -> Result<Self, ApiError> {
        let session = self.session.map(|session| numbering.inner_session(session));
        Ok(Self { at: numbering.inner_at(self.at)?, session, ..self })
    }
}

/// An answer, or a part of one, that names commits.
pub trait Outgoing {
    fn renumber(&mut self, numbering: Numbering);
}

/// Each type, with its fields that name commits.
macro_rules! outgoing {
    ($($answer:ty: $($field:tt),+;)*) => {$(
        impl Outgoing for $answer {
            fn renumber(&mut self, numbering: Numbering) {
                $(self.$field.renumber(numbering);)+
            }
        }
    )*};
}

outgoing! {
    Commits: keyword, dense, token;
    Session: 0;
    tidemark_api::Stage: commit, deletes_through;
    Stages: keyword, dense, token;
    SearchResponse: stages, session;
    DocumentResponse: stages, session;
    ReadResponse: commit, session;
    WriteResponse: commit, session;
    Hold: at;
    tidemark_api::IndexStatus: saved_commit, readable_commit, oldest_commit;
}

impl Outgoing for Commit {
    fn renumber(&mut self, numbering: Numbering) {
        *self = numbering.outer(*self);
    }
}

impl Outgoing for MissingResponse {
    fn renumber(&mut self, _: Numbering) {}
}

impl Outgoing for () {
    fn renumber(&mut self, _: Numbering) {}
}

impl Outgoing for HoldList {
    fn renumber(&mut self, numbering: Numbering) {
        self.holds.iter_mut().for_each(|hold| hold.renumber(numbering));
    }
}

impl Outgoing for Status {
    fn renumber(&mut self, numbering: Numbering) {
        Index::ALL.into_iter().for_each(|index| self.indexes[index].renumber(numbering));
    }
}

impl<T: Outgoing> Outgoing for Result<T, ApiError> {
    fn renumber(&mut self, numbering: Numbering) {
        let error = match self {
            Ok(answer) => return answer.renumber(numbering),
            Err(error) => error,
        };
        if let Some(stages) = &mut error.stages {
            stages.renumber(numbering);
        }
        if error.message.contains(" commit ") {
            error.message +=
                &format!(". This cluster was restored: add {} to these commits", numbering.offset);
        }
    }
}
