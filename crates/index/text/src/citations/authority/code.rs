//! Recognises a code or a set of rules that the table lacks. States have one for each subject, so few are listed.

use super::{Candidate, MAX_NAME_WORDS, MAX_UNLISTED_WORDS, SMALL_WORDS};
use crate::{
    Mark,
    citations::{
        Citation, VERSUS,
        locator::Lead,
        names::{self, Book},
        title::Title,
    },
    words::is_abbreviation,
    written::{Written, joined},
};

/// One of these says what kind of book a code or a set of rules is.
const CODE_NOUNS: &[&str] = &[
    "ann",
    "civ",
    "code",
    "codes",
    "const",
    "constitution",
    "crim",
    "evid",
    "law",
    "laws",
    "ordinance",
    "ordinances",
    "r",
    "reg",
    "regs",
    "regulations",
    "restatement",
    "rule",
    "rules",
    "stat",
    "stats",
    "statutes",
];

fn is_known(word: &Written<'_>) -> bool {
    names::is_in_vocabulary(&word.text) || word.is_one_of(CODE_NOUNS)
}

/// Whether the citation that `words` seem to begin with is only a state or the end of a party's name, and then a section:
/// `Terry v. Ohio § 1983`, `Doe v. Acme Corp. § 1981`. `before` are the words that come first.
pub(crate) fn is_party_and_section(before: &[Written<'_>], words: &[Written<'_>], found: &Citation) -> bool {
    let name = &words[found.name.clone()];
    if found.name.start > 0
        || name.is_empty()
        || !words.get(name.len()).is_some_and(|it| it.marks.has(Mark::Section))
    {
        return false;
    }
    let is_whole_state = name.len() == 1
        && names::is_state(&name[0].text)
        && name[0].text.len() > 3
        && !words[1].gap.contains('.');
    let is_in_party = |word: &Written<'_>| word.is_capitalised() || word.is_one_of(SMALL_WORDS);
    let mut earlier = before.iter().rev().take(MAX_NAME_WORDS);
    let follows_versus = earlier
        .find(|word| word.is_one_of(VERSUS) || !is_in_party(word))
        .is_some_and(|it| it.is_one_of(VERSUS));
    let is_a_code = name.iter().any(|word| word.is_one_of(CODE_NOUNS))
        || Title::of(name).listed.is_some_and(|listed| listed.book == Book::Code);
    is_whole_state || (follows_versus && name[0].follows_only(".") && !is_a_code)
}

impl Candidate<'_, '_> {
    pub(super) fn is_like_a_code(&self) -> bool {
        self.is_abbreviated_before_a_section() || self.is_rule_of_court() || self.names_a_code()
    }

    /// `Cal. Lab. § 510`
    fn is_abbreviated_before_a_section(&self) -> bool {
        self.words[self.name.end].marks.has(Mark::Section)
            && self.is_telling(0)
            && self.name.len() <= MAX_UNLISTED_WORDS
            && self.name().iter().all(Written::is_capitalised)
            && self.has_only(".'’§")
    }

    /// Abbreviations with an `R.` among them: `Ill. Sup. Ct. R. 23`, `Pa.R.C.P. 1035.2`.
    fn is_rule_of_court(&self) -> bool {
        let parts = || self.name().iter().flat_map(|word| word.raw.split('.')).map(str::trim);
        let is_abbreviated = |at: usize| self.is_dotted(at) && is_abbreviation(self.words[at].raw);
        self.locator.lead == Lead::Nothing
            && !self.ends_in_year()
            && self.is_capitalised()
            && self.has_only(".")
            && self.name.clone().all(is_abbreviated)
            && parts().count() > 1
            && parts().any(|part| part == "R")
            // Railroads are abbreviated so too.
            && !parts().any(|part| part == "Co")
    }

    /// Whether the name is made as those of codes are: `Cal. Health & Safety Code`, `Restatement (Second) of Torts`.
    fn names_a_code(&self) -> bool {
        let name = self.name();
        let Some(noun) = name.iter().rposition(|word| word.is_one_of(CODE_NOUNS)) else { return false };
        let is_cut_short =
            name[name.len() - 1].is_one_of(SMALL_WORDS) && !self.words[self.name.end].gap.contains(')');
        (name.len() > 1 || name[0].is_one_of(&["const"]))
            && !is_cut_short
            && self.begins_as_a_code()
            && self.has_a_codes_signs(noun)
            && !self.is_vague(noun)
            && self.has_a_codes_locator(noun)
    }

    fn begins_with_a_state(&self) -> bool {
        (1..self.name.len().min(3)).any(|length| names::is_state(&joined(&self.name()[..length])))
    }

    /// Whether the name begins by saying whose law it is.
    fn begins_with_its_source(&self) -> bool {
        self.name()[0].is_one_of(&["fed", "local", "model", "restatement"]) || self.begins_with_a_state()
    }

    /// Whether the first word belongs to the name. In lower case, every word must show that it does.
    fn begins_as_a_code(&self) -> bool {
        let name = self.name();
        // A state begins a name. So the first word of `Insurance Cal. Penal Code § 550` is no part of it.
        let has_later_state = name.windows(2).any(|pair| {
            pair[1].is_capitalised()
                && names::is_state(&pair[1].text)
                && !pair[0].is_one_of(&["of", "w", "west"])
        });
        if has_later_state {
            false
        } else if self.is_capitalised() {
            // Older opinions abbreviate states in their own ways, as in `Geo. Code`.
            let is_abbreviated = self.is_dotted(0)
                && name[0].text.len() <= 4
                && name.get(1).is_some_and(|next| next.is_one_of(&["code"]));
            (is_known(&name[0]) || is_abbreviated)
                && !name[0].is_one_of(SMALL_WORDS)
                && !name[0].is_one_of(&["an", "i"])
        } else if name[0].is_one_of(&["restatement"]) {
            self.locator.is_signed && name.iter().any(|word| word.is_one_of(&["of"]))
        } else {
            // Without its dot, Oregon's `or` is the ordinary word.
            let is_ordinary = name[0].is_one_of(&["or", "me"]) && !self.is_dotted(0);
            self.begins_with_its_source() && !is_ordinary && name.iter().all(is_known)
        }
    }

    /// An `&` must join two subjects, and a comma or a colon must begin one, as in `Md. Code, Cts. & Jud. Proc.`
    fn has_a_codes_signs(&self, noun: usize) -> bool {
        let name = self.name();
        (1..name.len()).all(|at| {
            let joins_subjects =
                !names::is_state(&name[at - 1].text) && (at <= noun || self.is_dotted(at - 1));
            name[at].follows_only(".'’()")
                || (name[at].follows_only(".&") && joins_subjects)
                || (name[at].follows_only(".,)") && name[at - 1].is_one_of(&["ann", "code", "restatement"]))
                || (name[at].follows_only(":") && name[0].is_one_of(&["restatement"]))
        })
    }

    /// `Texas law` and `Federal Rule` name no book, but `Penal Law § 125.25` and `Local Rule 56.1` do.
    fn is_vague(&self, noun: usize) -> bool {
        let name = self.name();
        let is_a_states = names::is_state(&joined(&name[..noun]));
        let is_a_subject =
            name[0].is_one_of(&["local"]) || (self.locator.is_signed && !name[0].is_one_of(&["federal"]));
        name[noun].is_one_of(&["law", "rule", "rules"])
            && noun + 1 == name.len()
            && (is_a_states || (noun == 1 && !is_a_subject))
    }

    /// The less a locator shows by itself, the more the name must.
    fn has_a_codes_locator(&self, noun: usize) -> bool {
        let is_telling = self.has_dots() || self.begins_with_its_source();
        match self.locator.lead {
            Lead::Sign => true,
            // In full words, as in `Texas Constitution Article 1`, filings too often have the parts in another order.
            Lead::Division => {
                self.locator.is_signed
                    || self.has_dots()
                    || (is_telling && self.locator.number > self.name.end && self.is_dotted(self.name.end))
            }
            Lead::Nothing => {
                (is_telling || self.name()[noun].is_one_of(&["code"]))
                    && !self.ends_in_year()
                    && !self.words[self.name.end].is_attached()
                    && self.name().iter().all(is_known)
            }
            Lead::Comma | Lead::At => false,
        }
    }
}
