//! One part of a phrase that texts spell in several ways, or whose signs matter.

use serde::{Deserialize, Serialize};

use super::TermId;
use crate::{List, Mark, Marks};

/// One part of a [`Pattern::Spelled`](super::Pattern::Spelled).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// Each is a run of terms, perhaps of none. The first is as the query has it.
    pub spellings: Vec<Vec<TermId>>,
    /// For each word of the first spelling, what the signs around it must be. Empty, if any will do.
    pub demands: Vec<Demand>,
    /// The part may also be a sign, which gives the next word this mark.
    pub sign: Option<Mark>,
    /// If such a list follows, the next part may be any of its members. Only a slot that may be empty has one.
    pub list: Option<List>,
    /// It is a citation's page or section, which a page mark or the volume in `5 U.S. (1 Cranch) 137` is not.
    pub is_page: bool,
    /// The word after it must lack this mark.
    pub not_before: Option<Mark>,
    /// It need not follow the part before it at once. Its last word is the next that has this mark.
    pub leaps_to: Option<Mark>,
}

/// The marks that a word must have, and those that it must not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    pub has: Marks,
    pub lacks: Marks,
}

impl Demand {
    /// Each mark, and whether the word must have it.
    pub fn iter(self) -> impl Iterator<Item = (Mark, bool)> {
        self.has.iter().map(|mark| (mark, true)).chain(self.lacks.iter().map(|mark| (mark, false)))
    }
}

impl Slot {
    pub(crate) fn of(spellings: Vec<Vec<TermId>>) -> Self {
        Self { spellings, ..Self::default() }
    }

    /// The marks that matching it reads, beside those that every phrase does.
    pub fn marks(&self) -> impl Iterator<Item = Mark> {
        let demanded = self.demands.iter().flat_map(|demand| (demand.has | demand.lacks).iter());
        let single = [self.sign, self.not_before, self.leaps_to].into_iter().flatten();
        single.chain(self.list.into_iter().flat_map(List::marks)).chain(demanded)
    }

    /// Whether a text can fill it with no word.
    pub fn may_be_empty(&self) -> bool {
        self.sign.is_some() || self.spellings.iter().any(Vec::is_empty)
    }
}
