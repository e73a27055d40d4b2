//! Whether analysts may read an index. It is shut while seals may be missing.

use serde::{Deserialize, Serialize};
use tidemark_core::{Closure, CommitStamp, Commits, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Door {
    /// The commit time at which seals may last have been lost, until an admin says that they are back.
    pub closed_at: Option<Timestamp>,
    /// Since when 0.4.0 has waited for the keyword writers. What it stored meanwhile has no doubts, so only an admin ends this.
    pub catching_up_to: Option<Timestamp>,
    /// Only this index's commit is used.
    pub restored_at: Commits,
    /// Only the ticks of 0.5.0 depend on it.
    pub refilled_since: Option<Timestamp>,
}

impl Door {
    pub fn close(&mut self, now: Timestamp) {
        self.closed_at = Some(now);
        self.refilled_since = Some(now);
    }

    /// An opening that was meant for an earlier loss does nothing.
    pub fn open(&mut self, through: Timestamp, now: &CommitStamp) {
        if self.closed_at.or(self.catching_up_to).is_some_and(|since| since <= through) {
            (self.closed_at, self.catching_up_to) = (None, None);
            self.restored_at.keyword = now.commit;
        }
    }

    /// Only for the ticks of 0.4.0. `source_time` is how far the slowest writer has come, by the cluster's clock.
    pub fn note_source_time(&mut self, source_time: Timestamp, now: &CommitStamp) {
        if self.catching_up_to.is_some_and(|wanted| wanted <= source_time) {
            self.note_caught_up(now);
        }
    }

    pub fn note_caught_up(&mut self, now: &CommitStamp) {
        if self.catching_up_to.take().is_some() {
            self.restored_at.keyword = now.commit;
        }
    }

    pub fn closure(&self) -> Option<Closure> {
        self.closed_at.or(self.catching_up_to).map(Closure::SealsMayBeLost)
    }
}
