//! The doubts that stand for the seals of 0.4.0 and 0.5.0.
//!
//! Those releases told a filing's texts and vectors apart within one revision. A doubt can't, so it hides all that they hid and
//! some more, until an admin decides. The store makes these doubts as it notes facts. Their nonces depend on the old fact alone,
//! so every replica and cluster makes the same, and a release outlasts any replay.

use crate::{Cause, Doubt, Revision, Sealing, Settled, Veil, limits::MAX_REVISION, short_hash};

/// The first note of a trace had this nonce, with the sealed revision mixed into its low bits.
const ANCHOR: u64 = 0xa7c4_0e5b_91d3_62f8;

impl Doubt {
    /// Nothing says which text of the revision was the draft, so only a higher revision or a whole release passes it.
    pub fn of_veil(veil: &Veil) -> Self {
        let revision = veil.version.revision;
        Self { cause: Cause::Veil, ..Self::through(veil.key, revision, short_hash(&("veil", revision))) }
    }

    pub fn is_of_upgrade(&self) -> bool {
        matches!(self.cause, Cause::Veil | Cause::Reopened)
    }
}

impl Settled {
    /// What is withheld for it, if an earlier release wrote it:
    ///
    /// - A public finding left its drafts to be hidden by notes and vector marks. So every revision awaits a new decision.
    /// - A *trace* said that a seal by filter had deleted the filing, so that a later rule could doubt its next revision. That
    ///   revision is withheld. If it had come, a note said so, and this doubt takes that note's nonce so as to be settled by it.
    ///
    /// One other note in 2,048 passes for a trace.
    pub fn reopened(&self) -> Option<Doubt> {
        let (all, traced) = (Revision(MAX_REVISION), Revision(self.nonce ^ ANCHOR));
        let nonce = match self.public {
            Some(_) if *self != Self::release(self.key, self.nonce) => short_hash(&("finding", self.nonce)),
            None if traced <= all => short_hash(&("end of traces", traced)),
            _ => return None,
        };
        Some(Doubt {
            cause: Cause::Reopened,
            if_sealed: Sealing::Delete(all),
            ..Doubt::through(self.key, all, nonce)
        })
    }
}
