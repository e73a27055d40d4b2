//! How far a filter's seal goes.
//!
//! A seal for ever can't be undone, and writes may come late or twice. So it takes a matching revision that is known
//! to be the filing's newest. In any doubt the seal ends at the revision that matches, which hides no less today: a
//! later revision is tested when it arrives.

use crate::{Revision, limits::MAX_REVISION};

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
