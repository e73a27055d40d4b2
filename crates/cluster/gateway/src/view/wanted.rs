//! What a request asks of its commits.

use std::time::Duration;

use tidemark_api::{ApiError, CommitFault, CommitFaultKind, ErrorCode, Session};
use tidemark_core::{Commit, Commits, Index, Level, PerIndex};
use tokio::time::Instant;

use crate::error::unavailable;

/// For calls that take no `timeout_ms`, and may move many megabytes.
pub const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The lag that such a call [waits out](super::Views::outwait_lag) first. The commands give a call 70 s.
pub const LAG_PATIENCE: Duration = Duration::from_secs(62);

#[derive(Clone, Copy, Debug)]
pub struct Wanted {
    pub session: Commits,
    /// Exactly these. An index without one gets its watermark.
    pub at: PerIndex<Option<Commit>>,
    /// Deletes that an earlier page saw, which must stay seen.
    pub seals: Commits,
    /// The level by whose rules its text was read, if it has one. It fails if the log goes on to another.
    pub rules: Option<Level>,
    pub max_staleness_ms: Option<u64>,
    pub tolerate_missing: u8,
    /// It leaves out the filings whose revisions differ, so vectors that lack an edit can change its answer.
    pub same_revision: bool,
    /// Whether to ask again when a shard is overloaded.
    pub waits_out_overload: bool,
    pub arrived: Instant,
    pub deadline: Instant,
}

impl Wanted {
    pub fn within(timeout: Duration) -> Self {
        let (arrived, none) = (Instant::now(), Commits::default());
        let deadline = arrived + timeout;
        Self {
            session: none,
            at: PerIndex::default(),
            seals: none,
            rules: None,
            max_staleness_ms: None,
            tolerate_missing: 0,
            same_revision: false,
            waits_out_overload: false,
            arrived,
            deadline,
        }
    }

    /// For a look-up that a write depends on. Refusing it would shed no load, since the whole batch would come again.
    pub fn for_write(timeout: Duration) -> Self {
        Self { waits_out_overload: true, ..Self::within(timeout) }
    }

    /// With the part that a read has in `seals`, since it waits for one index alone. A cursor's `seals` come with `at`.
    pub(super) fn whole_session(&self) -> Commits {
        Commits::from_fn(|index| match self.at[index] {
            Some(_) => self.session[index],
            None => self.session[index].max(self.seals[index]),
        })
    }

    pub(super) fn check(&self) -> Result<(), ApiError> {
        for (index, at) in self.at.iter().filter_map(|(index, at)| Some((index, (*at)?))) {
            if at == Commit::ZERO {
                return Err(ApiError::invalid(format!("`at` names {index} commit 0, but the first is 1")));
            }
            if at < self.session[index] {
                let kind = CommitFaultKind::BeforeSession { session: self.session[index] };
                let advice = "To read the older one by `at` or `cursor`, leave out `session`";
                return Err(ApiError::about(
                    ErrorCode::SessionAhead,
                    CommitFault { index, commit: at, kind },
                    advice,
                ));
            }
        }
        Ok(())
    }

    pub(super) fn check_rules(&self, current: Level) -> Result<(), ApiError> {
        match self.rules.is_none_or(|own| own == current) {
            true => Ok(()),
            false => Err(unavailable("the cluster has just been upgraded; try again")),
        }
    }

    pub(super) fn commits(&self, watermark: Commits) -> Commits {
        Commits::from_fn(|index| {
            self.at[index].unwrap_or(watermark[index].max(self.session[index]).max(Commit(1)))
        })
    }
}

/// The session of a client that has also seen one commit of one index.
pub fn session_after(session: Commits, index: Index, commit: Commit) -> Session {
    Session(PerIndex::from_fn(|other| if other == index { commit } else { Commit::ZERO }).merge(session))
}
