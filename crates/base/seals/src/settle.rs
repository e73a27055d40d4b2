//! What an admin's decision on a withheld filing saves.
//!
//! A decision names the doubts that were listed, and no others. So it is safe to save at any later time: a text that a rule has
//! caught meanwhile has a doubt of its own.

use std::collections::BTreeSet;

use tidemark_core::{
    Cause, Digest, DocKey, Doubt, Revision, Sealing, Settled, limits::MAX_REVISION, short_hash,
};

use crate::receipts::nonce_of_whole_release;

/// A filing as an admin sees it listed.
#[derive(Clone, Copy, Debug)]
pub struct Case<'a> {
    pub key: DocKey,
    /// Those that are open.
    pub doubts: &'a [Doubt],
    /// The text that the keyword index holds, unless it is sealed.
    pub text: Option<(Revision, Digest)>,
}

/// It must be saved in one commit.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Settlement {
    pub sealed: Option<Revision>,
    pub withheld: Vec<Doubt>,
    pub released: Vec<Settled>,
}

impl Case<'_> {
    fn over(&self, revision: Revision) -> impl Iterator<Item = &Doubt> + Clone {
        self.doubts.iter().filter(move |it| revision <= it.through)
    }

    pub fn hides(&self, revision: Revision) -> bool {
        self.over(revision).next().is_some()
    }

    /// Shows the text's revision and later ones. Earlier ones stay withheld, since the vector indexes may still hold them. They
    /// do so for each rule that is released, and once for all other causes.
    ///
    /// It is refused if no text is withheld, or if another text of this revision or a higher one was caught. Vectors name only their
    /// revision, so that text's would be shown.
    pub fn release(&self) -> Option<Settlement> {
        let (revision, digest) = self.text.filter(|&(revision, _)| self.hides(revision))?;
        if self.over(revision).any(|it| it.bars(revision, digest)) {
            return None;
        }
        let mut released = Vec::from_iter(self.over(revision).map(|it| Settled::release(self.key, it.nonce)));
        released.sort_unstable();
        let causes = BTreeSet::from_iter(self.over(revision).map(|it| match it.rule_and_extent() {
            Some((rule, through)) => Cause::EarlierRevisionOf { rule, through },
            None => Cause::EarlierRevision,
        }));
        let name = short_hash(&(revision, &released));
        let earlier = |cause| Doubt {
            cause,
            ..Doubt::through(self.key, Revision(revision.0 - 1), short_hash(&(name, cause)))
        };
        let withheld = causes.into_iter().filter(|_| revision.0 > 1).map(earlier).collect();
        Some(Settlement { sealed: None, withheld, released })
    }

    /// Shows all that is not sealed. It is recorded for each rule, so that receipts show their texts too.
    pub fn release_whole(&self) -> Settlement {
        let orders = BTreeSet::from_iter(self.doubts.iter().filter_map(|it| it.cause.order()));
        let nonces =
            self.doubts.iter().map(|it| it.nonce).chain(orders.into_iter().map(nonce_of_whole_release));
        let released = nonces.map(|nonce| Settled::release(self.key, nonce)).collect();
        Settlement { released, ..Settlement::default() }
    }

    /// Destroys the revisions through one that is withheld. No later rule can read those, so unless a later text is there
    /// already, the next one needs a person's word.
    pub fn seal(&self, through: Revision) -> Settlement {
        let all = Revision(MAX_REVISION);
        let later = || Doubt {
            cause: Cause::AfterSeal,
            if_sealed: Sealing::Delete(all),
            ..Doubt::through(self.key, all, short_hash(&("sealed", through)))
        };
        let keeps_text = self.text.is_some_and(|(revision, _)| revision > through);
        let withheld = Vec::from_iter((!keeps_text).then(later));
        Settlement { sealed: Some(through), withheld, released: Vec::new() }
    }
}
