//! What answers showed, and the judging of that against the history.

use std::collections::BTreeMap;

use tidemark_core::{Commit, Index, PerIndex};

use super::{
    history::{History, Tick},
    oracle::{Case, Moment},
};
use crate::trace;

/// One filing in an answer.
#[derive(Clone, Copy, Debug)]
pub struct Shown {
    /// Of its keyword put, unless only a vector was read.
    pub number: Option<u64>,
    /// The lowest of the revisions that the answer used.
    pub least_revision: u64,
    /// When the request for its page began.
    pub asked: Tick,
}

pub type Hits = BTreeMap<String, Shown>;

/// Which filings an answer has to show, unless they are hidden.
#[derive(Clone, Debug)]
pub enum Scope {
    /// Those that the indexes hold at these commits. A read of the keyword index has only that one.
    View(PerIndex<Option<Commit>>),
    /// The hits that a receipt cites, and when it was given.
    Receipt(Hits, Tick),
    /// None, since a later page failed or only vectors were read.
    Part,
}

pub struct Sight {
    pub scope: Scope,
    pub hits: Hits,
    pub ended: Tick,
}

/// Returns the first fault of each filing.
pub fn judge(history: &History, sights: &[Sight]) -> Vec<String> {
    let faults = history.cases().into_iter().filter_map(|(id, case)| {
        let answers = case.texts().map(|text| case.check_answer(text));
        let decisions = case.filing.decisions.iter().map(|it| case.check_decision(it));
        if let Some(fault) = answers.chain(decisions).find_map(Result::err) {
            return Some(format!("{fault}: {id}. {case:?}"));
        }
        let (sight, fault) = sights.iter().find_map(|sight| Some((sight, sight.check(id, &case).err()?)))?;
        let place = match &sight.scope {
            Scope::Receipt(cited, _) => format!("a receipt for {:?}", cited.get(id)),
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
        let is_owed =
            self.least_owed(id, case).is_some_and(|it| !case.may_be_hidden(it, self.moment(self.ended)));
        trace::add("story hits that had to be shown".into(), is_owed.into());
        if is_owed && !case.filing.decisions.is_empty() {
            trace::add("story hits that had to be shown of filings with a decision".into(), 1);
        }
        match self.hits.get(id) {
            Some(shown) => self.check_shown(shown, case),
            None if is_owed => Err("a public filing is hidden"),
            None => Ok(()),
        }
    }

    fn commit(&self) -> Option<Commit> {
        if let Scope::View(at) = &self.scope { at.keyword } else { None }
    }

    fn moment(&self, asked: Tick) -> Moment {
        let moment = Moment::at_any_commit(asked, self.ended);
        self.commit().map_or(moment, |commit| moment.at(commit))
    }

    fn check_shown(
        &self,
        &Shown { number, least_revision, asked }: &Shown,
        case: &Case,
    ) -> Result<(), &'static str> {
        if least_revision <= case.sealed_through(asked) {
            return Err("a sealed revision is shown");
        } else if case.is_withheld(least_revision, self.moment(asked)) {
            return Err("a withheld revision is shown");
        }
        let Some(number) = number else { return Ok(()) };
        let text = case.texts().find(|put| put.number == number).ok_or("another filing's text is shown")?;
        if case.is_ruled_out(text, self.moment(asked)) {
            return Err("a rule's match is shown");
        }
        if let Scope::Receipt(_, cited) = self.scope
            && case.is_ruled_out_of_receipt(text, cited, self.moment(asked))
        {
            return Err("a receipt shows a later rule's match");
        }
        let saved = self.commit().and_then(|commit| case.saved_at(Index::Keyword, commit));
        if saved.is_some_and(|saved| saved.version() > text.version()) {
            return Err("a correction is undone");
        }
        Ok(())
    }

    /// The lowest revision that the answer can have used, if the filing is surely in its scope.
    fn least_owed(&self, id: &str, case: &Case) -> Option<u64> {
        match &self.scope {
            Scope::Part => None,
            Scope::Receipt(cited, _) => Some(cited.get(id)?.least_revision),
            Scope::View(at) => {
                let pinned = Index::ALL.into_iter().filter_map(|index| Some((index, at[index]?)));
                pinned.map(|(index, at)| case.saved_at(index, at).map(|put| put.revision)).min()?
            }
        }
    }
}
