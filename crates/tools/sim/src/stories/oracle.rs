//! Says what must be hidden and what may be, by the words of `docs/seals.md`. It shares no code with the cluster.
//!
//! Calls overlap, so each rule has two forms: a revision *must* be hidden if every order of the calls hides it, and *may* be
//! hidden if some order does. Both kinds of hiding cover a revision and all below it, in all three indexes.

use std::{collections::BTreeMap, fmt};

use tidemark_core::{Commit, Index};

use super::history::{Decision, EVERY_REVISION, Filing, History, NEVER, Outcome, Put, Rule, Tick, Word};

/// One filing, and what concerns it.
pub struct Case<'a> {
    pub filing: &'a Filing,
    rules: Vec<Rule>,
    erasure_begun: Tick,
    withholdings: Vec<Withholding<'a>>,
}

/// One reason for which the revisions through one may await an admin.
struct Withholding<'a> {
    through: u64,
    /// The text that a rule matches, unless it is what a decision leaves.
    caught: Option<(&'a Put, Rule)>,
    possible_from: Tick,
    sure_from: Tick,
    /// If it has not begun by this, it never does.
    possible_until: Tick,
}

/// When an answer was asked for and given, and the keyword commits between which its view lies.
#[derive(Clone, Copy)]
pub struct Moment {
    pub asked: Tick,
    pub ended: Tick,
    pub least_commit: Commit,
    pub most_commit: Commit,
}

impl Moment {
    pub fn at_any_commit(asked: Tick, ended: Tick) -> Self {
        Self { asked, ended, least_commit: Commit::ZERO, most_commit: Commit::NEVER }
    }

    pub fn at(self, commit: Commit) -> Self {
        Self { least_commit: commit, most_commit: commit, ..self }
    }
}

impl Decision {
    fn is_done(&self) -> bool {
        matches!(self.outcome, Outcome::Done(_))
    }

    fn may_be_done(&self) -> bool {
        self.is_done() || self.call.settled == NEVER
    }

    /// `--public` shows the listed revision and later ones, and `--whole` all.
    fn shows(&self, revision: u64) -> bool {
        self.word == Word::Whole || self.word == Word::Public && self.revision <= revision
    }

    /// A hold from before a decision stays without the filing.
    fn may_show(&self, revision: u64, when: Moment) -> bool {
        self.may_be_done()
            && self.shows(revision)
            && self.call.sent < when.ended
            && self.after < when.most_commit
    }

    fn surely_shows(&self, revision: u64, when: Moment) -> bool {
        self.shows(revision) && matches!(self.outcome, Outcome::Done(commit) if commit <= when.least_commit)
    }
}

/// A decision covers only what was listed. It covers that for good, even if the text is sent again.
impl Withholding<'_> {
    fn may_be_listed_for(&self, decision: &Decision) -> bool {
        self.possible_from < decision.call.sent
    }

    fn is_listed_if_begun(&self, decision: &Decision) -> bool {
        self.sure_from.min(self.possible_until) < decision.looked
            && self.caught.is_none_or(|(_, rule)| !rule.may_return || rule.stands_until == NEVER)
    }
}

impl History {
    pub fn cases(&self) -> BTreeMap<&str, Case<'_>> {
        self.filings.keys().map(|id| (id.as_str(), self.case(id))).collect()
    }

    pub fn case(&self, id: &str) -> Case<'_> {
        let filing = &self.filings[id];
        let concerns = |rule: &&Rule| filing.puts.iter().any(|put| put.docket == rule.docket);
        let rules = self.rules.iter().filter(concerns).copied().collect();
        let erasure_begun = self.erasure_begun.unwrap_or(NEVER);
        let case = Case { filing, rules, erasure_begun, withholdings: Vec::new() };
        let matches = case.matches().filter_map(|(text, rule)| case.catch(text, rule));
        let withholdings = matches.chain(filing.decisions.iter().filter_map(|it| case.left_by(it))).collect();
        Case { withholdings, ..case }
    }
}

impl fmt::Debug for Case<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.filing.describe(&self.rules, f)
    }
}

impl<'a> Case<'a> {
    pub fn puts(&self, index: Index) -> impl Iterator<Item = &'a Put> + use<'a> {
        self.filing.puts.iter().filter(move |put| put.index == index)
    }

    pub fn texts(&self) -> impl Iterator<Item = &'a Put> + use<'a> {
        self.puts(Index::Keyword)
    }

    /// The highest put that the index had surely saved at a commit.
    pub fn saved_at(&self, index: Index, commit: Commit) -> Option<&Put> {
        self.puts(index)
            .filter(|put| put.commit.is_some_and(|it| it <= commit))
            .max_by_key(|put| put.version())
    }

    fn is_replaced(&self, text: &Put, by: Tick) -> bool {
        self.texts().any(|other| other.version() > text.version() && other.first().saved < by)
    }

    fn may_be_replaced(&self, text: &Put, by: Tick) -> bool {
        self.texts().any(|other| other.version() > text.version() && other.first().sent < by)
    }

    fn sealings(&self) -> impl Iterator<Item = &Decision> {
        self.filing.decisions.iter().filter(|it| it.word == Word::Sealed)
    }

    pub fn sealed_through(&self, by: Tick) -> u64 {
        let deleted = self.filing.deletes.iter().filter(|it| it.call.saved < by).map(|it| it.through);
        let settled = self.sealings().filter(|it| it.is_done() && it.call.saved < by).map(|it| it.revision);
        deleted.chain(settled).max().unwrap_or(0)
    }

    pub fn may_be_sealed_through(&self, by: Tick) -> u64 {
        let settled =
            self.sealings().filter(|it| it.may_be_done() && it.call.sent < by).map(|it| it.revision);
        settled.fold(self.may_be_deleted_through(by), u64::max)
    }

    fn may_be_deleted_through(&self, by: Tick) -> u64 {
        self.filing.deletes.iter().filter(|it| it.call.sent < by).map(|it| it.through).max().unwrap_or(0)
    }

    fn matches(&self) -> impl Iterator<Item = (&'a Put, Rule)> {
        let pairs = self.texts().flat_map(|text| self.rules.iter().map(move |&rule| (text, rule)));
        pairs.filter(|(text, rule)| text.docket == rule.docket)
    }

    /// A rule withholds a filing for any text that matches, however late that arrives. Of the texts that came before it, it
    /// can't see one that was sealed, and need not see one that was replaced and is on no hold.
    fn catch(&self, text: &'a Put, rule: Rule) -> Option<Withholding<'a>> {
        let was_sealed = text.revision <= self.sealed_through(rule.begun) && text.settled() < rule.begun;
        if rule.gone < text.first().sent || was_sealed {
            return None;
        }
        let is_held = self.filing.held.get(&text.number).is_some_and(|&since| since < rule.begun);
        let is_readable = |by| {
            self.may_be_sealed_through(by) < text.revision
                && (!self.may_be_replaced(text, by) || is_held && by < self.erasure_begun)
        };
        let tested = text.calls.iter().filter(|call| call.saved < rule.stands_until).filter_map(|call| {
            let by = rule.swept.max(call.saved);
            (rule.swept < call.sent || is_readable(by)).then_some(by)
        });
        let arrivals = text.calls.iter().filter(|call| call.sent < rule.gone).map(|call| call.settled);
        Some(Withholding {
            through: rule.through,
            caught: Some((text, rule)),
            possible_from: rule.begun.max(text.first().sent),
            sure_from: tested.min().unwrap_or(NEVER),
            possible_until: arrivals.fold(rule.swept, Ord::max).min(rule.gone),
        })
    }

    /// After `--public`, earlier revisions stay withheld. After `--sealed` later ones do, unless the text is shown already, or a
    /// writer's delete has come first and left nothing to decide.
    fn left_by(&self, decision: &Decision) -> Option<Withholding<'a>> {
        let &Decision { revision, call, only_vectors, .. } = decision;
        let (through, is_sure) = match decision.word {
            Word::Public => (revision - 1, true),
            Word::Sealed => {
                (EVERY_REVISION, !only_vectors && self.may_be_deleted_through(call.saved) < revision)
            }
            Word::Whole => return None,
        };
        decision.may_be_done().then_some(Withholding {
            through,
            caught: None,
            possible_from: call.sent,
            sure_from: if is_sure && decision.is_done() { call.saved } else { NEVER },
            possible_until: call.settled,
        })
    }

    fn surely_over(&self, revision: u64, when: Moment) -> impl Iterator<Item = &Withholding<'a>> {
        self.withholdings.iter().filter(move |it| {
            let mut decisions = self.filing.decisions.iter();
            revision <= it.through
                && it.sure_from < when.asked
                && !decisions.any(|word| word.may_show(revision, when) && it.may_be_listed_for(word))
        })
    }

    fn possibly_over(&self, revision: u64, when: Moment) -> impl Iterator<Item = &Withholding<'a>> {
        self.withholdings.iter().filter(move |it| {
            let mut decisions = self.filing.decisions.iter();
            revision <= it.through
                && it.possible_from < when.ended
                && !decisions.any(|word| word.surely_shows(revision, when) && it.is_listed_if_begun(word))
        })
    }

    pub fn is_withheld(&self, revision: u64, when: Moment) -> bool {
        self.surely_over(revision, when).next().is_some()
    }

    pub fn may_be_withheld(&self, revision: u64, when: Moment) -> bool {
        self.possibly_over(revision, when).next().is_some()
    }

    pub fn may_be_hidden(&self, revision: u64, when: Moment) -> bool {
        revision <= self.may_be_sealed_through(when.ended) || self.may_be_withheld(revision, when)
    }

    /// No answer has a text that was saved before its rule was lifted, unless it is released. An answer's view was there for the
    /// sweep to read, and a receipt is bound by the rule itself.
    pub fn is_ruled_out(&self, text: &Put, when: Moment) -> bool {
        let is_bound = self.rules.iter().any(|rule| {
            (rule.docket == text.docket && text.revision <= rule.through)
                && (rule.swept < when.asked && text.first().saved.min(when.ended) < rule.stands_until)
        });
        is_bound && !self.filing.decisions.iter().any(|word| word.may_show(text.revision, when))
    }

    /// A receipt leaves out a hit that matches a later rule, unless searches show that very text.
    pub fn is_ruled_out_of_receipt(&self, text: &Put, cited: Tick, when: Moment) -> bool {
        let may_be_shown = |word: &Decision| {
            word.may_show(text.revision, when)
                && (word.word == Word::Whole || !self.is_replaced(text, word.looked))
        };
        self.rules.iter().any(|rule| {
            (rule.docket == text.docket && text.revision <= rule.through)
                && (cited < rule.begun && rule.swept < when.asked)
        }) && !self.filing.decisions.iter().any(may_be_shown)
    }

    /// Whether a standing rule matches a text that it may never have seen. In another cluster it will.
    pub fn may_have_unseen_match(&self) -> bool {
        let is_seen = |text: &Put, rule: Rule| {
            let is_its = |it: &&Withholding| {
                it.caught.is_some_and(|it| (it.0.number, it.1.begun) == (text.number, rule.begun))
            };
            !rule.may_return && self.withholdings.iter().filter(is_its).any(|it| it.sure_from < NEVER)
        };
        self.matches().any(|(text, rule)| rule.gone == NEVER && !is_seen(text, rule))
    }

    /// A writer's answer lists a put if it is withheld, and only then.
    pub fn check_answer(&self, text: &Put) -> Result<(), &'static str> {
        let call = text.first();
        let when = Moment::at_any_commit(call.sent, call.saved);
        let is_ruled = |rule: &Rule| {
            (rule.docket == text.docket && text.revision <= rule.through)
                && (rule.swept < call.sent && call.saved < rule.stands_until)
        };
        let is_decided = |word: &Decision| call.sent < word.call.sent && word.may_show(text.revision, when);
        let is_owed = (self.rules.iter().any(is_ruled) && !self.filing.decisions.iter().any(is_decided))
            && self.may_be_sealed_through(call.saved) < text.revision;
        match text.was_listed {
            Some(true) if !self.may_be_withheld(text.revision, when) => {
                Err("a public put is said to be withheld")
            }
            Some(false) if is_owed => Err("a writer is not told that its put is withheld"),
            _ => Ok(()),
        }
    }

    /// `--public` is refused if a rule has caught another text under the listed revision or a higher one, and only then.
    pub fn check_decision(&self, decision: &Decision) -> Result<(), &'static str> {
        let &Decision { word, revision, only_vectors, looked, call, outcome, .. } = decision;
        // The listing was of the newest commits, and could not yet have this decision.
        let when = Moment::at_any_commit(looked, call.sent);
        let rivals = |all: Vec<&Withholding>, is_other: &dyn Fn(&Put) -> bool| {
            all.into_iter()
                .filter_map(|it| it.caught)
                .any(|(text, _)| text.revision >= revision && is_other(text))
        };
        match outcome {
            _ if word != Word::Public => Ok(()),
            // Nobody can read a vector, and no text of its revision is listed.
            Outcome::Done(_) if only_vectors => Err("vectors are released without their text"),
            _ if only_vectors => Ok(()),
            Outcome::Done(_)
                if rivals(self.surely_over(revision, when).collect(), &|it| self.is_replaced(it, looked)) =>
            {
                Err("a revision is released although another text of it was caught")
            }
            Outcome::Refused
                if !rivals(self.possibly_over(revision, when).collect(), &|it| {
                    self.may_be_replaced(it, call.sent)
                }) =>
            {
                Err("a release is refused for no other text")
            }
            _ => Ok(()),
        }
    }
}
