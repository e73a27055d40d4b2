//! The frequencies of the roots that are [stems](super::stems), at the latest commits.
//!
//! Commits bring only gains and losses. So each stem is counted from the postings once, at any of those commits, by the
//! first search for it or by upkeep. Stems are chosen only once searches have asked for enough roots to pay for that.

use std::{collections::VecDeque, sync::Arc};

use tidemark_core::Commit;

use super::stems::{Gains, StemChange, StemId, Stems};

/// Gains that are kept to be undone: 12 MB, and some ten seconds of a busy partition.
const MOST_KEPT_GAINS: usize = 1 << 21;
/// Bounds the time to undo them.
const MOST_KEPT_LISTS: usize = 1024;
/// Stems are first chosen once searches have counted a document for every so many words of the partition. They are
/// chosen anew after one for every word, which takes about as long as counting them all.
const WORDS_A_MISSED_DOCUMENT: u64 = 64;

#[derive(Default)]
pub(super) struct Roots {
    stems: Option<Arc<Stems>>,
    /// By stem, at `newest`.
    documents: Vec<Option<u32>>,
    /// All the gains of the commits after `oldest`, in order, and how many stems they name.
    later: VecDeque<(Commit, Gains)>,
    kept_gains: usize,
    oldest: Commit,
    newest: Commit,
    /// The documents that searches have counted for roots that ought to be stems.
    missed: u64,
}

impl Roots {
    pub fn starting_at(commit: Commit) -> Self {
        Self { oldest: commit, newest: commit, ..Self::default() }
    }

    pub fn stems(&self) -> Option<Arc<Stems>> {
        self.stems.clone()
    }

    pub fn wants_stems(&self, words: u64) -> bool {
        self.missed > if self.stems.is_none() { words / WORDS_A_MISSED_DOCUMENT } else { words }
    }

    pub fn start_over(&mut self, stems: Option<Arc<Stems>>) {
        let documents = vec![None; stems.as_ref().map_or(0, |stems| stems.len())];
        *self = Self { stems, documents, ..Self::starting_at(self.newest) };
    }

    pub fn apply(&mut self, commit: Commit, change: Option<&StemChange>) {
        self.newest = commit;
        let Some(stems) = &self.stems else { return };
        // It may have been worked out before these stems were chosen.
        let Some(change) = change.filter(|change| Arc::ptr_eq(&change.stems, stems)) else {
            return self.start_over(self.stems());
        };
        for gains in &change.gains {
            for (&id, &gain) in gains.ids.iter().zip(&gains.documents) {
                let documents = &mut self.documents[usize::from(id)];
                *documents = documents.map(|before| before.wrapping_add_signed(gain));
            }
            self.kept_gains += gains.ids.len();
            self.later.push_back((commit, gains.clone()));
        }
        while self.kept_gains > MOST_KEPT_GAINS || self.later.len() > MOST_KEPT_LISTS {
            let (commit, gains) = self.later.pop_front().expect("some are kept");
            (self.oldest, self.kept_gains) = (commit, self.kept_gains - gains.ids.len());
        }
    }

    fn gained_after(&self, commit: Commit, id: StemId) -> Option<i32> {
        let later = self.later.iter().rev().take_while(|(own, _)| *own > commit);
        let gains = later.filter_map(|(_, gains)| Some(gains.documents[gains.ids.binary_search(&id).ok()?]));
        (commit >= self.oldest).then(|| gains.sum())
    }

    pub fn frequency(&self, root: &[u8], at: Commit) -> Option<u32> {
        let id = self.stems.as_ref()?.find(root)?;
        Some(self.documents[usize::from(id)]?.wrapping_add_signed(-self.gained_after(at, id)?))
    }

    /// Takes a frequency that had to be counted from the postings.
    pub fn learn(&mut self, root: &[u8], at: Commit, frequency: u64) {
        if let Some(id) = self.stems.as_ref().and_then(|stems| stems.find(root)) {
            if let Some(gained) = self.gained_after(at, id) {
                self.documents[usize::from(id)] = Some((frequency as u32).wrapping_add_signed(gained));
            }
        } else if Stems::could_have(root)
            && self.stems.as_ref().is_none_or(|stems| frequency >= stems.certain_documents)
        {
            self.missed += frequency;
        }
    }

    /// Some stems that could be counted at this commit, and have not been.
    pub fn uncounted(&self, at: Commit, most: usize) -> Vec<Vec<u8>> {
        let Some(stems) = self.stems.as_ref().filter(|_| at >= self.oldest) else { return Vec::new() };
        let ids = (1..self.documents.len()).filter(|&id| self.documents[id].is_none());
        ids.take(most).map(|id| stems.spelling(id as StemId)).collect()
    }
}
