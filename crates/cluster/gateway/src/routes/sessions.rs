//! Merging sessions.
//!
//! The larger number of each index is not enough. If a forced recovery lost commit 500 and the log went on from a million,
//! the merge of "500.0.0" with any later session would be accepted, and its owner would never hear of the loss.

use tidemark_api::{ApiError, Session};

use crate::{error::check_at_most, gateway::Gateway, numbering::Renumberer, view::READ_TIMEOUT};

const MAX_SESSIONS: usize = 1000;

impl Gateway {
    /// A session that asks for all that these do. It is refused if any of them would be.
    pub async fn merge_sessions(&self, sessions: &[Session]) -> Result<Session, ApiError> {
        check_at_most("`sessions`", sessions.len(), MAX_SESSIONS, "entries")?;
        let seen = self.services()?.views.pass_within(READ_TIMEOUT).await?;
        let numbering = Renumberer(seen.terms.numbering.clone());
        for (place, session) in sessions.iter().enumerate() {
            let commits = numbering.inner_commits(session.0);
            if let Err(error) = seen.check_exists(commits, commits).and(seen.check_session_kept(commits)) {
                let error = numbering.outward(error);
                return Err(ApiError { message: format!("sessions[{place}]: {}", error.message), ..error });
            }
        }
        Ok(sessions.iter().copied().fold(Session::default(), Session::merge))
    }
}
