//! What answers showed, and the judging of that against the history.

use std::collections::BTreeMap;

use tidemark_core::{Commit, Index, PerIndex};

use super::oracle::{Case, History, Tick};
use crate::trace;

/// One filing in an answer.
#[derive(Clone, Copy, Debug)]
pub struct Shown {
    /// Of its keyword put.
    pub number: u64,
    /// The lowest of the revisions that the answer used.
    pub least_revision: u64,
    /// When the request for its page began.
    pub asked: Tick,
}

pub type Hits = BTreeMap<String, Shown>;

/// Which filings an answer has to show, unless they are sealed.
#[derive(Clone, Debug)]
pub enum Scope {
    /// Those that the indexes hold at these commits. A read of the keyword index has only that one.
    View(PerIndex<Option<Commit>>),
    /// The hits that a receipt cites.
    Receipt(Hits),
    /// None, since a later page failed.
    SomePages,
}

pub struct Sight {
    pub scope: Scope,
    pub hits: Hits,
    pub ended: Tick,
}

/// Returns the first fault of each filing.
pub fn judge(history: &History, sights: &[Sight]) -> Vec<String> {
    let faults = history.cases().into_iter().filter_map(|(id, case)| {
        let (sight, fault) = sights.iter().find_map(|sight| Some((sight, sight.check(id, &case).err()?)))?;
        let place = match &sight.scope {
            Scope::Receipt(cited) => format!("a receipt for {:?}", cited.get(id)),
            scope => format!("{scope:?}"),
        };
        Some(format!(
            "{fault}: {id} is {:?} at tick {} in {place}. {case:?}",
            sight.hits.get(id),
            sight.ended
        ))
    });
    faults.collect()
}

impl Sight {
    fn check(&self, id: &str, case: &Case) -> Result<(), &'static str> {
        let fault = self.fault_if_absent(id, case);
        trace::add("story hits that had to be shown".into(), fault.is_some().into());
        match self.hits.get(id) {
            Some(shown) => self.check_shown(shown, case),
            None => fault.map_or(Ok(()), Err),
        }
    }

    fn check_shown(&self, shown: &Shown, case: &Case) -> Result<(), &'static str> {
        let put =
            case.texts().find(|put| put.number == shown.number).ok_or("another filing's text is shown")?;
        if case.must_be_hidden(put, shown.asked, self.ended) {
            return Err("a sealed text is shown");
        }
        if shown.least_revision <= case.deleted_through(shown.asked) {
            return Err("a sealed vector is used");
        }
        if let Scope::View(PerIndex { keyword: Some(commit), .. }) = self.scope
            && case.saved_at(Index::Keyword, commit).is_some_and(|saved| saved.version() > put.version())
        {
            return Err("a correction is undone");
        }
        Ok(())
    }

    /// Returns `None` if the filing may be sealed, or outside the scope.
    fn fault_if_absent(&self, id: &str, case: &Case) -> Option<&'static str> {
        let mut replaced = Vec::new();
        let (texts, least_revision) = match &self.scope {
            Scope::SomePages => return None,
            Scope::Receipt(cited) => {
                let cited = cited.get(id)?;
                (Vec::from_iter(case.texts().filter(|put| put.number == cited.number)), cited.least_revision)
            }
            Scope::View(at) => {
                let commit = at.keyword?;
                let saved = case.saved_at(Index::Keyword, commit)?;
                let pinned = Index::ALL.into_iter().filter_map(|index| Some((index, at[index]?)));
                let revisions = pinned.map(|(index, at)| case.saved_at(index, at).map(|put| put.revision));
                // An attempt that got no answer may have landed at any commit after its stamp.
                let texts = case.texts().filter(|put| put.version() >= saved.version() && put.stamp < commit);
                let texts = Vec::from_iter(texts);
                let revision = texts.iter().map(|put| put.revision).fold(saved.revision, u64::max);
                let replaced_in = |index| case.replaced_vector(index, at[index]?, revision, self.ended);
                replaced.extend([Index::Dense, Index::Token].into_iter().filter_map(replaced_in));
                (texts, revisions.min()??)
            }
        };
        let is_public = texts.iter().all(|put| !case.may_be_hidden(put, self.ended));
        let needs_vectors = matches!(&self.scope, Scope::View(at) if at.dense.is_some());
        let has_vectors = !needs_vectors || least_revision > case.vectors_may_be_erased_through(self.ended);
        let is_owed = is_public
            && has_vectors
            && least_revision > case.may_be_deleted_through(self.ended)
            && !replaced.iter().any(|vector| case.may_be_a_drafts_vector(vector, self.ended));
        is_owed.then(|| match replaced.iter().any(|vector| case.may_precede_its_veil(vector, self.ended)) {
            true => "a correction's vectors from before the seal are hidden",
            false => "a public filing is hidden",
        })
    }
}
