//! Searches at commits from before an upgrade. Such a view keeps its filings, and is searched by today's rules.

use tidemark_api::{Warning, WarningCode};
use tidemark_core::{Commit, Level};

use crate::view::Views;

/// The warning for a search at such a commit. It depends on no seal, so it says nothing of any sealed filing.
pub(super) fn may_differ(views: &Views, at: Commit, is_named: bool) -> Option<Warning> {
    let terms = &views.barriers.seen()?.terms;
    // With no stop between, the newest commits that the shards have can be earlier ones.
    let is_earlier = at <= terms.last_earlier_commit && (is_named || terms.level > Level::L7);
    let message = "These commits are from before an upgrade. They have the same filings, but are searched by today's rules, \
                   so this answer may differ from one that was given then. A receipt has that answer as it was given.";
    is_earlier.then(|| Warning { code: WarningCode::MayDiffer, field: None, message: message.into() })
}
