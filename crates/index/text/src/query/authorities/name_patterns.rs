//! The patterns that find a case's name in the ways that courts write it.
//!
//! `New York Times Co. v. Sullivan` needs a telling word of each party beside a `v.`: `Times`, perhaps with endings
//! such as `Co.` or `et al.`, and then `Sullivan`. A party with no such word needs all its own, as `Board of Education` does.

use foldhash::HashMap;

use crate::{
    Connector, Demand, Mark, Marks, Naming, Pattern, Reach, Slot, Term, TermId,
    citations::VERSUS,
    name::{COMPANY_ENDINGS, Form, Kind, Party, PartyWord, reads_whole_names, spellings_of},
};

/// Of a party, from the `v.` on. The patterns grow with the square of this.
const MOST_WORDS: usize = 6;
/// `Co., Inc., et al.` and `the State of` have this many.
const MOST_FILLERS: usize = 3;
/// From `Youngstown` to the `Co.` of `Youngstown Sheet & Tube Co.`
const WORDS_TO_ENDING: u32 = 5;
/// A title may give a party's first names and office.
const WORDS_TO_VERSUS_IN_TITLE: u32 = 12;
/// These begin another name more often than they are two initials: `De Leon` is not `Leon`.
const NOT_INITIALS: &[&str] =
    &["al", "da", "de", "di", "du", "el", "ft", "la", "le", "mc", "mt", "st", "us", "vs"];
const MATTERS: &[&str] = &["re", "ex parte", "matter of", "application of", "petition of"];
/// After its one party, these show that a case is meant.
const SHORT_FORMS: &[&str] = &["supra", "controls", "governs", "held", "holds", "doctrine"];

/// Adds the patterns' words to a query's terms, where they do not score.
pub(super) struct NamePatterns<'t> {
    terms: &'t mut Vec<Term>,
    ids: HashMap<String, TermId>,
}

pub(super) fn within(words: u32, ordered: bool) -> Connector {
    Connector { reach: Reach::Words(words), ordered }
}

fn letters() -> Vec<String> {
    ('a'..='z').map(String::from).collect()
}

/// Every initial, and every two, since `E. I.` is one word.
fn all_initials() -> Vec<String> {
    let pairs =
        ('a'..='z').flat_map(|first| ('a'..='z').map(move |second| String::from_iter([first, second])));
    letters().into_iter().chain(pairs.filter(|pair| !NOT_INITIALS.contains(&&**pair))).collect()
}

/// The ways to tell a party, each from its word that is nearest the `v.` Each word comes with whether it is needed.
fn tellings<'p>(words: &[&'p PartyWord], is_other_telling: bool) -> Vec<Vec<(&'p PartyWord, bool)>> {
    let needed = |count: usize| Vec::from_iter(words[..count].iter().map(|&word| (word, true)));
    let telling = (0..words.len()).filter(|&at| words[at].kind == Kind::Telling);
    let mut all = Vec::from_iter(
        telling
            .clone()
            .map(|at| Vec::from_iter(words[..=at].iter().enumerate().map(|(own, &word)| (word, own == at)))),
    );
    // What seems a party's further word may be a subject, as in `Miranda v. Arizona Fifth Amendment`.
    let plain = telling.clone().next().unwrap_or(words.len());
    if plain == words.len() || (plain > 1 && is_other_telling) {
        all.push(needed(plain));
    } else if words[0].kind == Kind::Government && is_other_telling {
        all.push(needed(1));
    }
    all
}

impl<'t> NamePatterns<'t> {
    pub fn new(terms: &'t mut Vec<Term>) -> Self {
        let words = terms.iter().enumerate().filter(|(_, term)| !term.root && term.group.is_none());
        Self { ids: words.map(|(id, term)| (term.text.clone(), id)).collect(), terms }
    }

    fn id(&mut self, word: &str) -> TermId {
        *self.ids.entry(word.into()).or_insert_with(|| {
            self.terms.push(Term { text: word.into(), root: false, repeats: 0, group: None });
            self.terms.len() - 1
        })
    }

    pub fn slot(&mut self, spellings: &[impl AsRef<str>], is_needed: bool) -> Slot {
        let ids = spellings.iter().map(|it| it.as_ref().split(' ').map(|word| self.id(word)).collect());
        Slot { spellings: ids.chain((!is_needed).then(Vec::new)).collect(), ..Slot::default() }
    }

    /// Finds any one of these spellings.
    pub fn any_of(&mut self, spellings: &[impl AsRef<str>]) -> Pattern {
        Pattern::Either(self.slot(spellings, true).spellings.into_iter().map(Pattern::Phrase).collect())
    }

    /// For each way to write the party, its slots from the `v.` outwards.
    fn party(&mut self, party: &Party, is_first: bool, is_other_telling: bool) -> Vec<Vec<Slot>> {
        let mut words = Vec::from_iter(&party.words);
        // Texts shorten `Board of Education of School District No. 1`, and keep its beginning.
        let beginning = (is_other_telling
            && words.len() > 2
            && !party.has(Kind::Telling)
            && words[0].kind == Kind::Common)
            .then(|| {
                self.party(
                    &Party { words: party.words[..2].to_vec(), is_company: false },
                    is_first,
                    is_other_telling,
                )
            });
        if is_first {
            words.reverse();
        }
        words.truncate(MOST_WORDS);
        let fillers = match (is_first, words[0].kind) {
            // `Ohio R. Co.` is not Ohio.
            (true, Kind::Government) if !party.is_company => {
                vec!["of america", "et al", "petitioner", "appellant", "appellee", "plaintiff"]
            }
            (true, _) => spellings_of(&[Kind::Link, Kind::Ending]),
            // As in `v. New York City Dept. of Social Services`.
            (false, Kind::Common) => spellings_of(&[Kind::Link, Kind::Government]),
            (false, _) => spellings_of(&[Kind::Link]),
        };
        let mut near = vec![self.slot(&fillers, false); MOST_FILLERS];
        // But `W. Virginia` is not Virginia.
        if !is_first && words[0].kind != Kind::Government {
            near.extend([self.slot(&letters(), false), self.slot(&all_initials(), false)]);
        }
        let between = self.slot(&spellings_of(&[Kind::Link, Kind::Ending]), false);
        let mut all = beginning.unwrap_or_default();
        for telling in tellings(&words, is_other_telling) {
            let mut slots = near.clone();
            for (word, is_needed) in telling {
                slots.extend([self.slot(&word.spellings, is_needed), between.clone(), between.clone()]);
            }
            slots.truncate(slots.len() - 2);
            all.push(slots);
        }
        all.extend(party.initials().map(|initials| [near, vec![self.slot(&[initials], true)]].concat()));
        all
    }

    /// What shows who a party is after any one word: `M. Nixon` after `Richard`, or `Highway Express` after `Acme`.
    fn openings(&mut self, party: &Party) -> Vec<Pattern> {
        let (first, next) = (&party.words[0], party.words.get(1));
        let kinds = [first.kind, next.unwrap_or(first).kind];
        if kinds.contains(&Kind::Government) || !kinds.contains(&Kind::Telling) {
            return Vec::new();
        }
        let own = self.slot(&first.spellings, true);
        let after_initial =
            (first.kind == Kind::Telling).then(|| vec![self.slot(&letters(), true), own.clone()]);
        let next = match next {
            Some(next) => Some(self.slot(&next.spellings, true)),
            None => party.is_company.then(|| self.slot(COMPANY_ENDINGS, true)),
        };
        after_initial.into_iter().chain(next.map(|next| vec![own, next])).map(Pattern::Spelled).collect()
    }

    /// The party's first word, where three or more initials stand before it. They are too many to list.
    fn after_initials(&mut self, party: &Party) -> Option<Pattern> {
        let first = party.words.first().filter(|word| word.kind == Kind::Telling)?;
        let demands = vec![Demand { has: Marks::of(Mark::AfterInitials), lacks: Marks::NONE }];
        let each = first.spellings.iter().map(|spelling| {
            Pattern::Spelled(vec![Slot { demands: demands.clone(), ..self.slot(&[spelling], true) }])
        });
        Some(Pattern::Either(each.collect()))
    }

    fn telling_words(&mut self, party: &Party) -> Option<Pattern> {
        let words = party.words.iter().filter(|word| word.kind == Kind::Telling);
        let spellings = Vec::from_iter(words.flat_map(|word| &word.spellings));
        (!spellings.is_empty()).then(|| self.any_of(&spellings))
    }

    /// Finds the name in a text or, with `is_in_title`, in a title.
    pub fn name(&mut self, name: &Naming, is_in_title: bool) -> Pattern {
        let mut found = self.in_other_words(name, is_in_title);
        // Those patterns allow only some words between a party's telling ones, so a name may not fit its own.
        if let (Pattern::Either(all), true) = (&mut found, reads_whole_names()) {
            all.push(Pattern::Phrase(name.typed.split(' ').map(|word| self.id(word)).collect()));
        }
        found
    }

    fn in_other_words(&mut self, name: &Naming, is_in_title: bool) -> Pattern {
        match &name.form {
            Form::Title(words) => {
                Pattern::Phrase(words.iter().flat_map(|word| word.split(' ')).map(|it| self.id(it)).collect())
            }
            Form::Matter(party) => {
                let lead = Slot { not_before: Some(Mark::Sentence), ..self.slot(MATTERS, true) };
                let led = self.party(party, false, true).into_iter();
                let mut all =
                    Vec::from_iter(led.map(|slots| Pattern::Spelled([vec![lead.clone()], slots].concat())));
                if let Some(own) = self.after_initials(party) {
                    all.push(Pattern::Chain(vec![Pattern::Spelled(vec![lead]), own], vec![within(2, true)]));
                }
                if let Some(telling) = self.telling_words(party) {
                    let (sides, connector) = match is_in_title {
                        true => (vec![self.any_of(MATTERS), telling], within(WORDS_TO_VERSUS_IN_TITLE, true)),
                        false => (vec![telling, self.any_of(SHORT_FORMS)], within(1, true)),
                    };
                    all.push(Pattern::Chain(sides, vec![connector]));
                }
                Pattern::Either(all)
            }
            Form::Versus(first, second) => self.versus(first, second, is_in_title),
        }
    }

    fn versus(&mut self, first: &Party, second: &Party, is_in_title: bool) -> Pattern {
        let [is_first_telling, is_second_telling] = [first, second].map(|party| party.has(Kind::Telling));
        let versus = self.slot(VERSUS, true);
        let firsts = self.party(first, true, is_second_telling).into_iter();
        let firsts = firsts.map(|slots| Pattern::Spelled(slots.into_iter().rev().collect()));
        let firsts = Pattern::Either(firsts.collect());
        let seconds = self.party(second, false, is_first_telling);
        let seconds_after = |lead: &[Slot]| {
            Pattern::Either(seconds.iter().map(|second| Pattern::Spelled([lead, second].concat())).collect())
        };
        let sides = vec![firsts.clone(), seconds_after(std::slice::from_ref(&versus))];
        let mut all = vec![Pattern::Chain(sides, vec![within(1, true)])];
        let mut openings = self.openings(second);
        openings.extend(self.after_initials(second));
        if !openings.is_empty() {
            let sides = vec![firsts, self.any_of(VERSUS), Pattern::Either(openings)];
            all.push(Pattern::Chain(sides, vec![within(1, true), within(2, true)]));
        }
        if is_second_telling && first.words[0].kind == Kind::Government {
            // As in `Ohio ex rel. Bryant v. Akron`.
            let relator = vec![self.slot(&first.words[0].spellings, true), self.slot(&["ex rel"], true)];
            let sides = vec![Pattern::Spelled(relator), seconds_after(std::slice::from_ref(&versus))];
            all.push(Pattern::Chain(sides, vec![within(WORDS_TO_ENDING, true)]));
        }
        // A company is often named by its first word alone. But `Smith v. United States` is no company's case.
        if let Some(telling) = self
            .telling_words(first)
            .filter(|_| is_second_telling || first.words.len() > 1 || first.is_company)
        {
            let ending = [self.slot(COMPANY_ENDINGS, true), versus];
            let sides = vec![telling.clone(), seconds_after(&ending)];
            all.push(Pattern::Chain(sides, vec![within(WORDS_TO_ENDING, true)]));
            if let Some(other) = self.telling_words(second).filter(|_| is_in_title) {
                let sides = vec![telling, self.any_of(VERSUS), other];
                all.push(Pattern::Chain(sides, vec![within(WORDS_TO_VERSUS_IN_TITLE, true); 2]));
            }
        }
        Pattern::Either(all)
    }
}
