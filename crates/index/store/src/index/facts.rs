//! Noting the keyword index's facts about single filings. Those of a commit are noted after its veils.

use tidemark_core::{Commit, FilingFact, Index, MarkKind, VectorMark, record::Record};

use super::IndexStore;
use crate::{
    formats::IndexFormat,
    gaps::{Change, OpenGaps},
};

impl<F: IndexFormat> IndexStore<F> {
    pub(super) fn own_facts<'a>(&self, record: &'a Record) -> impl Iterator<Item = (Commit, &'a FilingFact)> {
        let is_own =
            |fact: &&FilingFact| F::INDEX == Index::Keyword && self.config.shape.slots.contains(fact.key());
        record.facts.iter().filter(is_own).map(|fact| (record.stamp.commit, fact))
    }

    /// Enters facts in the table, in commit order.
    pub(super) fn note_facts<'a>(&self, facts: impl Iterator<Item = (Commit, &'a FilingFact)>) {
        for (commit, fact) in facts {
            match fact {
                FilingFact::VectorMark(mark) => self.note_mark(commit, mark),
                FilingFact::Doubt(_) | FilingFact::Settled(_) => {}
            }
        }
    }

    fn note_mark(&self, commit: Commit, mark: &VectorMark) {
        if !self.documents.look_up(mark.key, |document, _| document.has_veils()) {
            return;
        }
        self.documents.table.unusual.note_veiling(commit);
        self.documents.with_entries(
            &[mark],
            |mark| mark.key,
            |mark, ordinal| {
                let mut document = self.documents.table.lock(ordinal);
                let before = OpenGaps::of(&document);
                if document.add_mark(commit, mark) && mark.kind == MarkKind::Replaced {
                    let change = Change::Seal(Index::Keyword, commit);
                    self.documents.gaps.after_veiled_change(ordinal, &document, &before, change);
                }
            },
        );
    }

    /// Those of a sealed record's facts that were new, and so belong in its segment.
    pub(super) fn new_facts(&self, record: &Record) -> impl Iterator<Item = (Commit, FilingFact)> {
        let is_new = |&(commit, fact): &(Commit, &FilingFact)| match fact {
            FilingFact::VectorMark(mark) => {
                self.documents.look_up(mark.key, |it, _| it.has_mark(commit, mark))
            }
            FilingFact::Doubt(_) | FilingFact::Settled(_) => true,
        };
        self.own_facts(record).filter(is_new).map(|(commit, fact)| (commit, fact.clone()))
    }
}
