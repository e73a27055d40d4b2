//! How far a filter's seal goes.
//!
//! A revision that matches is never shown. A delete can't be undone, and binds its revision and the lower ones in every index,
//! so how much is deleted depends on what is known of the filing:
//!
//! | The revision that matches | Is deleted |
//! | --- | --- |
//! | Is the newest | For ever |
//! | May be the newest | Through itself. A later revision is tested when it arrives |
//! | Has been replaced, and can't be read | Not at all, and it is not stored |

use crate::{PerIndex, ReadTerms, Revision, Timestamp, limits::MAX_REVISION};

/// What is known of a filing, apart from the put that matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Others {
    /// No other put or delete of it is above this revision, which is 0 if there is none.
    UpTo(Revision),
    /// It has a later put, or may have one in another cluster.
    MayBeLater,
}

/// The revision of the delete that seals a filing which matches at `matching`.
pub fn last_revision_to_seal(matching: Revision, others: Others) -> Revision {
    match others {
        // Of two equal revisions, either may be the late one.
        Others::UpTo(highest) if highest < matching => Revision(MAX_REVISION),
        Others::UpTo(_) | Others::MayBeLater => matching,
    }
}

/// Whether a delete through `revision` could hide a filing of which the indexes hold these. A correction may keep its
/// revision, an edit of the fields keeps the vectors, and what an index lacks may yet arrive.
pub fn may_be_in_use(revision: Revision, held: PerIndex<Option<Revision>>) -> bool {
    held.values().any(|&held| held <= Some(revision))
}

/// Whether the keyword index's writers are delivering again what another cluster, or a lost commit, has had. A filing
/// that matches may then have stopped matching long ago, in a revision that has yet to arrive.
#[derive(Clone, Copy, Debug, Default)]
pub struct Replay {
    /// When it last began, if it ever has.
    began: Option<Timestamp>,
    /// How far the writers that send watermarks have come, by the cluster's clock.
    source_time: Option<Timestamp>,
    is_closed: bool,
    is_unconfirmed: bool,
}

impl Replay {
    pub fn of(terms: &ReadTerms, source_time: Option<Timestamp>) -> Self {
        // Earlier releases noted no time for a restore.
        let began = terms.refilled_since.or((terms.numbering.offsets.keyword > 0).then_some(Timestamp(0)));
        Self {
            began,
            source_time,
            is_closed: terms.closure.is_some(),
            is_unconfirmed: terms.is_refill_unconfirmed,
        }
    }

    /// No record says when a replay ended, so any later correction may be part of one.
    pub fn has_ever_begun(self) -> bool {
        self.began.is_some()
    }

    /// Whether a revision that the index holds may not be the newest that was ever delivered. A closure does not count,
    /// since lost rules must be made, and sweep for ever, before it ends.
    pub fn may_lack_revisions(self) -> bool {
        self.source_time.zip(self.began).is_some_and(|(reached, began)| reached < began)
    }

    /// Whether a put may have been replaced before a rule was made. `watermark` is that of its batch, by the cluster's clock.
    ///
    /// No watermark speaks for an imported rule: a cluster that is filled from the source does not know which writers have yet to begin.
    pub fn may_predate_rule(
        self,
        created: Timestamp,
        is_imported: bool,
        watermark: Option<Timestamp>,
    ) -> bool {
        if is_imported || self.is_closed {
            return true;
        }
        let Some(began) = self.began else { return false };
        let is_behind = self.source_time.into_iter().chain(watermark).any(|reached| reached < created);
        // The source time says nothing of a writer that sends no watermarks. Where there is none, an admin has ended the wait.
        let may_be_silent_writer = watermark.is_none() && self.source_time.is_some() && self.is_unconfirmed;
        is_behind || (may_be_silent_writer && created <= began)
    }
}
