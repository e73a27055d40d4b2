//! Turns words that must stand together into a pattern that also finds their other usual spellings.

use std::ops::Range;

use super::{Demand, Pattern, Slot, TermId, orders, terms::Terms, whole};
use crate::{
    List, Mark, Marks,
    citations::{self, Citation, Kind, NOTES, SECTION_WORDS, VERSUS, spellings},
    words::blocks_with,
    written::{Written, joined},
};

/// Words of names, with the full form last. A space stands where an apostrophe splits the word.
pub(crate) const NAME_WORDS: &[&[&str]] = &[
    &["assn", "ass n", "assoc", "association"],
    &["bd", "board"],
    &["bros", "brothers"],
    &["co", "company"],
    &["commn", "comm n", "commission"],
    &["commr", "comm r", "commissioner"],
    &["corp", "corporation"],
    &["dept", "dep t", "department"],
    &["educ", "ed", "education"],
    &["govt", "gov t", "government"],
    &["inc", "incorporated"],
    &["ins", "insurance"],
    &["intl", "int l", "international"],
    &["ltd", "limited"],
    &["mfg", "manufacturing"],
    &["natl", "nat l", "national"],
    &["univ", "university"],
    &["us", "united states"],
];
/// Abbreviations above that are also words or parts of words.
const AMBIGUOUS: &[&str] = &["co", "ed", "ins", "us"];
/// What a filing may have between a case's first party and its `v.`, though people leave it out when they name the case.
const PARTY_ENDINGS: [&[&str]; 2] = [
    &[
        "co",
        "company",
        "corp",
        "corporation",
        "inc",
        "llc",
        "ltd",
        "co inc",
        "co ltd",
        "usa inc",
        "r co",
        "rr co",
        "ry co",
        "railroad co",
        "railway co",
        "railroad",
        "railway",
        "rr",
        "ry",
    ],
    &["et al", "et ux"],
];
/// The Supreme Court writes `R.` for both kinds of company.
pub(crate) const RAILROAD: &[&str] = &["r", "rr", "ry", "railroad", "railway"];
/// Common names that have an apostrophe after their first letter, as people type them without it.
const APOSTROPHE_NAMES: &[&str] = &[
    "damato",
    "dambrosio",
    "damico",
    "dangelo",
    "doench",
    "obannon",
    "obrien",
    "obryan",
    "ocallaghan",
    "ocallahan",
    "oconnell",
    "oconnor",
    "odell",
    "odonnell",
    "odonoghue",
    "ogrady",
    "ohagan",
    "ohara",
    "ohare",
    "okeefe",
    "okeeffe",
    "oleary",
    "omalley",
    "omeara",
    "omelveny",
    "oneal",
    "oneil",
    "oneill",
    "oreilly",
    "orourke",
    "oscannlain",
    "oshea",
    "osullivan",
    "otoole",
];
/// Words after which texts write `§`, `Sec.` or nothing before a section's number.
const CODES: &[&str] = &["usc", "usca", "uscs", "cfr"];

/// Words that must stand together.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Phrase {
    pub pattern: Pattern,
    /// The terms that count in the score, each as often as it does.
    pub scoring: Vec<TermId>,
    /// Where the query has the words, with the signs that are part of them.
    pub place: Range<usize>,
}

/// The place of the words, with a `§` or a `$` before them, and after them the dot of initials, a root's sign, a
/// possessive, a `%` or a closing bracket.
fn extent(query: &str, words: &[Written<'_>]) -> Range<usize> {
    let first = &words[0];
    let is_own = |sign: char| match sign {
        '$' => first.marks.has(Mark::Money),
        '.' => first.marks.has(Mark::Decimal),
        _ => sign == '§' || sign.is_whitespace(),
    };
    let signs = first.gap.trim_end_matches(is_own).len();
    let signs = first.gap[signs..].trim_start();
    let start = first.place.start - if query[..first.place.start].ends_with(signs) { signs.len() } else { 0 };
    let mut end = words.iter().map(|word| word.place.end).max().unwrap_or(start);
    let ends_in_initials = words.iter().any(|word| word.place.end == end && word.raw.contains('.'));
    end += usize::from(ends_in_initials && query[end..].starts_with('.'));
    end += usize::from(words[words.len() - 1].root && query[end..].starts_with(['!', '*']));
    if let Some(after) = query[end..].strip_prefix(['\'', '’']).and_then(|rest| rest.strip_prefix(['s', 'S']))
        && !after.starts_with(char::is_alphanumeric)
    {
        end = query.len() - after.len();
    }
    end = whole::percent_end(query, end)
        .filter(|_| words[words.len() - 1].marks.has(Mark::Percent))
        .unwrap_or(end);
    let mut brackets = query[start..end].bytes().filter(|sign| b"()[]".contains(sign));
    let is_open =
        matches!(brackets.clone().next_back(), Some(b'(' | b'[')) && query[end..].starts_with([')', ']']);
    let is_unopened = brackets.next() == Some(b']') && query[..start].ends_with('[');
    start - usize::from(is_unopened)..end + usize::from(is_open)
}

/// The slots of a phrase's pattern, in the order that the query gives its parts.
fn slots_as_written(pattern: &Pattern) -> Vec<Slot> {
    match pattern {
        Pattern::Spelled(slots) => slots.clone(),
        Pattern::Phrase(terms) => vec![Slot::of(vec![terms.clone()])],
        Pattern::Either(orders) => slots_as_written(&orders[0]),
        Pattern::Chain(..) => unreachable!("a phrase has no connector"),
    }
}

impl Phrase {
    /// The phrases one after another, as a phrase that adds nothing to the score.
    pub fn unscored_run<'a>(phrases: impl Iterator<Item = &'a Self>) -> Self {
        let slots = phrases.flat_map(|phrase| slots_as_written(&phrase.pattern));
        Self { pattern: Pattern::Spelled(slots.collect()), scoring: Vec::new(), place: 0..0 }
    }

    /// Makes a plain word of a number that has no sign, so that it is found inside a longer one too.
    pub fn loosen(&mut self) {
        if let Pattern::Spelled(slots) = &self.pattern
            && let [slot] = &slots[..]
            && let [spelling] = &slot.spellings[..]
            && spelling.len() == 1
            && slot.demands.iter().all(|demand| demand.has == Marks::NONE)
        {
            self.pattern = Pattern::Phrase(spelling.clone());
        }
    }

    /// Lets the last word of a docket number, which is the newest group, also be `word`.
    pub fn allow_ending(&mut self, word: &str, terms: &mut Terms) {
        let Pattern::Spelled(slots) = &mut self.pattern else { return };
        let (Some(slot), Some(group)) = (slots.last_mut(), terms.groups.len().checked_sub(1)) else { return };
        let mut spelling = slot.spellings[0].clone();
        spelling.pop();
        spelling.push(terms.variant_id(word, Some(group)));
        slot.spellings.push(spelling);
        terms.groups[group] = self.pattern.clone();
    }
}

/// Other ways to write the first `length` words, each with spaces between its own words.
#[derive(Default)]
struct Variants {
    length: usize,
    spellings: Vec<String>,
    sign: Option<Mark>,
    list: Option<List>,
    not_before: Option<Mark>,
}

impl Variants {
    fn of(length: usize, spellings: &[&str]) -> Self {
        Self {
            length,
            spellings: spellings.iter().map(|&spelling| spelling.to_owned()).collect(),
            ..Self::default()
        }
    }
}

/// A long page number, with and without its comma.
fn page_spellings(words: &[Written<'_>]) -> Variants {
    let page = &words[0].text;
    if citations::has_thousands(words) {
        Variants::of(2, &[&format!("{page}{}", words[1].text)])
    } else if (4..=6).contains(&page.len()) {
        let (high, low) = page.split_at(page.len() - 3);
        Variants::of(1, &[&format!("{high} {low}")])
    } else {
        Variants { not_before: Some(Mark::Thousands), ..Variants::of(1, &[]) }
    }
}

/// The words of a range that has the section, if `words` are a section's number and no more.
fn range_spellings(words: &[Written<'_>]) -> Option<Variants> {
    let is_part = |word: &Written<'_>| {
        word.gap.chars().count() == 1 && word.is_attached() && !"(,;/".contains(word.gap)
    };
    let is_number = words[1..].iter().all(is_part) && words.iter().all(|word| word.starts_with_digit());
    let later = words[1..].iter().flat_map(|word| [word.gap, &word.text]);
    is_number.then(|| Variants {
        length: words.len(),
        spellings: blocks_with(&String::from_iter([&words[0].text[..]].into_iter().chain(later))),
        ..Variants::default()
    })
}

/// What a text must have before the number after a query's first `§`, lest a year or an amount pass for it. A letter or
/// a subsection tells a section well enough.
fn section_lead(words: &[Written<'_>]) -> Option<Variants> {
    let is_bare = words[0].is_number() && words.get(1).is_none_or(|next| next.gap != "(");
    (is_bare && words[0].marks.has(Mark::Section)).then(|| Variants {
        sign: Some(Mark::MaybeSection),
        list: Some(List::Sections),
        ..Variants::default()
    })
}

/// The variants of a word of a name at the start of `words`. Full forms are ordinary words too, so they and the
/// ambiguous abbreviations have variants only where the phrase is plainly a name.
fn name_word(words: &[Written<'_>], is_name: bool) -> Option<Variants> {
    (1..=words.len().min(2)).rev().filter(|&length| words[..length].iter().all(|word| !word.root)).find_map(
        |length| {
            let written = joined(&words[..length]);
            let forms = NAME_WORDS.iter().find(|forms| forms.contains(&written.as_str()))?;
            let is_last_company = written == "co" && words.len() == 1;
            let is_clear = forms.last() != Some(&written.as_str()) && !AMBIGUOUS.contains(&written.as_str());
            (is_name || is_clear || is_last_company).then(|| Variants::of(length, forms))
        },
    )
}

/// The other spellings of initials whose `V.` may be a case name's, as in `SMITH V. U. S.`
fn caption_spellings(pieces: &[&Written<'_>], has_before: bool, has_after: bool) -> Vec<String> {
    let is_versus = |&at: &usize| {
        pieces[at].is_one_of(&["v"]) && (at > 0 || has_before) && (at + 1 < pieces.len() || has_after)
    };
    let versus = (0..pieces.len()).find(is_versus).filter(|_| pieces.iter().all(|piece| !piece.root));
    let Some(versus) = versus else { return Vec::new() };
    let mut spellings = vec![Vec::new()];
    for (at, piece) in pieces.iter().enumerate() {
        let own = [piece.text.as_str()];
        let party = NAME_WORDS.iter().find(|forms| at.abs_diff(versus) == 1 && forms.contains(&own[0]));
        let forms = if at == versus { VERSUS } else { party.copied().unwrap_or(&own) };
        let longer = |start: &Vec<String>| {
            Vec::from_iter(forms.iter().map(|&form| [&start[..], &[form.to_owned()]].concat()))
        };
        spellings = spellings.iter().flat_map(longer).collect();
    }
    // The first is as the query has it.
    spellings[1..].iter().map(|words| words.join(" ")).collect()
}

/// Whether the word is a name that filings write with an apostrophe after its first letter: `OBrien`, `oconnor`.
fn lacks_apostrophe(word: &Written<'_>) -> bool {
    matches!(word.raw.as_bytes(), [b'O' | b'D', b'A'..=b'Z', b'a'..=b'z', b'a'..=b'z', ..] if !word.root)
        || (word.text.starts_with(['o', 'd']) && word.is_one_of(APOSTROPHE_NAMES))
}

/// The variants of what begins at `words[at]`, outside a citation's name.
fn variants(words: &[Written<'_>], at: usize, is_name: bool) -> Variants {
    let (word, next) = (&words[at], words.get(at + 1));
    let is_inside = at > 0 && next.is_some();
    if is_inside && word.is_one_of(&["and"]) {
        Variants { sign: Some(Mark::Ampersand), ..Variants::of(1, &[]) }
    } else if is_inside && word.is_one_of(VERSUS) && !word.is_attached() {
        Variants::of(1, VERSUS)
    } else if word.is_one_of(SECTION_WORDS) && next.is_some_and(Written::starts_with_digit) {
        let mut variants = Variants {
            sign: Some(Mark::Section),
            list: Some(List::Sections),
            ..Variants::of(1, SECTION_WORDS)
        };
        variants.spellings.extend((at > 0 && words[at - 1].is_one_of(CODES)).then(String::new));
        variants
    } else if word.is_one_of(&["no", "nos"])
        && next.is_some_and(|next| next.is_number() && next.gap.starts_with('.'))
    {
        Variants::of(1, &["no", "nos"])
    } else if at > 0 && words[at - 1].is_one_of(citations::LONG_PAGED) && word.is_number() {
        page_spellings(&words[at..])
    } else if word.is_one_of(&["o", "d"])
        && next.is_some_and(|next| matches!(next.gap, "'" | "’") && !next.root)
    {
        Variants::of(2, &[&joined(&words[at..at + 2]).replace(' ', "")])
    } else if lacks_apostrophe(word) {
        Variants::of(1, &[&format!("{} {}", &word.text[..1], &word.text[1..])])
    } else {
        let is_spaced = words[1..].iter().any(|word| !word.is_attached());
        name_word(&words[at..], is_name).filter(|_| is_spaced).unwrap_or(Variants::of(1, &[]))
    }
}

/// What a text may have before `word` that the query does not: words for a sign, or the earlier members of a list.
fn between(previous: &Written<'_>, word: &Written<'_>) -> Option<Variants> {
    if word.marks.has(Mark::Ampersand) {
        Some(Variants::of(0, &["and"]))
    } else if word.marks.has(Mark::Section) || (previous.is_one_of(CODES) && word.starts_with_digit()) {
        Some(Variants { list: Some(List::Sections), ..Variants::of(0, SECTION_WORDS) })
    } else if word.gap == ")(" || (word.gap == "(" && previous.starts_with_digit()) {
        Some(Variants { list: Some(List::Subsections), ..Variants::default() })
    } else {
        None
    }
}

/// Numbers the terms of one phrase.
struct Builder<'a> {
    terms: &'a mut Terms,
    group: Option<usize>,
    slots: Vec<Slot>,
    scoring: Vec<TermId>,
}

impl Builder<'_> {
    fn scoring(&mut self, text: &str, root: bool) -> TermId {
        let id = self.terms.id(text, root, self.group);
        self.scoring.push(id);
        id
    }

    fn written(&mut self, words: &[Written<'_>]) -> Vec<TermId> {
        words.iter().map(|word| self.scoring(&word.text, word.root)).collect()
    }

    fn push(&mut self, words: &[Written<'_>], variants: &Variants) {
        let mut spellings = vec![self.written(words)];
        let written = Vec::from_iter(words.iter().map(|word| word.text.as_str()).zip(spellings[0].clone()));
        let mut id_of = |word: &str| match written.iter().find(|(text, _)| *text == word) {
            Some(&(_, id)) => id,
            None => self.terms.variant_id(word, self.group),
        };
        for spelling in &variants.spellings {
            let ids = Vec::from_iter(spelling.split_whitespace().map(&mut id_of));
            if !spellings.contains(&ids) {
                spellings.push(ids);
            }
        }
        let Variants { sign, list, not_before, .. } = *variants;
        self.slots.push(Slot { sign, list, not_before, ..Slot::of(spellings) });
    }

    /// Adds a broken word or a run of unspaced characters, if one begins at `all[at]`. Returns its length.
    fn push_two_readings(&mut self, all: &[Written<'_>], at: usize) -> Option<usize> {
        let words = &all[at..];
        let touching =
            1 + words.windows(2).take_while(|pair| pair[0].place.end == pair[1].place.start).count();
        let (length, spellings) = if words.get(1).is_some_and(|next| next.marks.has(Mark::Rejoined)) {
            let second = 2 + words[2..].iter().position(|word| word.place.end >= words[1].place.end)?;
            let mut pieces = Vec::from_iter([&words[0]].into_iter().chain(&words[2..=second]));
            if String::from_iter(pieces.iter().map(|piece| piece.text.as_str())) != words[1].text {
                pieces.drain(1..pieces.len() - 1);
            }
            // A word that is broken twice has no whole; its parts are read one by one.
            let halves = Vec::from_iter(pieces.iter().map(|half| self.scoring(&half.text, half.root)));
            let is_broken_again = words.get(second + 1).is_some_and(|next| next.marks.has(Mark::Rejoined));
            let mut spellings = vec![self.written(&words[1..2]), halves];
            for caption in caption_spellings(&pieces, at > 0, second + 1 < words.len()) {
                let ids = caption.split(' ').map(|word| self.terms.variant_id(word, self.group));
                spellings.push(ids.collect());
            }
            (second + 1 + usize::from(is_broken_again), spellings)
        } else {
            let run = Some(&words[..touching]).filter(|run| run.iter().any(Written::is_unspaced))?;
            (touching, vec![self.written(run)])
        };
        self.slots.push(Slot::of(spellings));
        Some(length)
    }

    /// `others` are the slots of any other orders. They share the words that score.
    fn finish(mut self, others: Vec<Vec<Slot>>, place: Range<usize>) -> Phrase {
        let is_fixed =
            |slot: &Slot| slot.spellings.len() == 1 && slot.marks().next().is_none() && !slot.is_page;
        let pattern = if self.slots.iter().all(is_fixed) {
            Pattern::Phrase(self.slots.iter().flat_map(|slot| &slot.spellings[0]).copied().collect())
        } else {
            // The search finds only documents that have a scoring term, so some slot must always supply one.
            let unscored = |slot: &Slot| {
                let unscored =
                    slot.spellings.iter().filter(|ids| !ids.iter().any(|id| self.scoring.contains(id)));
                // The `o` of `O'Brien` tells nothing.
                let is_letter = |id: TermId| matches!(self.terms.list[id].text.as_str(), "o" | "d");
                Vec::from_iter(unscored.map(|ids| ids[usize::from(ids.len() > 1 && is_letter(ids[0]))]))
            };
            let filled = self.slots.iter().filter(|slot| !slot.may_be_empty());
            // A range's words change no other filing's score, so they do not sway the choice.
            let written =
                |ids: &Vec<TermId>| ids.iter().filter(|&&id| !self.terms.list[id].is_implied()).count();
            let mut added = filled.map(unscored).min_by_key(written).unwrap_or_default();
            added.sort_unstable();
            added.dedup();
            self.scoring.extend(added);
            let mut orders = Vec::from_iter([self.slots].into_iter().chain(others).map(Pattern::Spelled));
            if orders.len() == 1 { orders.remove(0) } else { Pattern::Either(orders) }
        };
        self.terms.groups.extend(self.group.map(|_| pattern.clone()));
        Phrase { pattern, scoring: self.scoring, place }
    }
}

/// A citation inside a phrase, whose words have spellings that they have nowhere else.
struct Cited<'a, 'q> {
    /// The place in the phrase of the first of `words`.
    start: usize,
    words: &'a [Written<'q>],
    citation: Citation,
}

impl<'a, 'q> Cited<'a, 'q> {
    fn find(phrase: &'a [Written<'q>], start: usize) -> Option<Self> {
        let citation = citations::find(&phrase[start..])?;
        Some(Self { start, words: &phrase[start..start + citation.length], citation })
    }

    fn has_volume(&self) -> bool {
        self.citation.kind != Kind::Docket && self.citation.name.start > 0
    }

    /// Whether the word at `place` matches only as a whole number. The shape of a reporter's citation or of a docket number
    /// tells enough, and a text may have a pin or a footnote's number against it: `410 U.S. 113,120`.
    fn needs_whole(&self, place: usize) -> bool {
        // The number of `section 20-54` has a docket's shape.
        let is_section = self.citation.kind == Kind::Docket && self.words[0].marks.has(Mark::MaybeSection);
        let is_law = self.citation.kind == Kind::Law || is_section;
        is_law && !(self.has_volume() && place == self.start)
    }

    /// Whether the phrase's word at `place` is the page or section after a volume and a name.
    fn has_page_at(&self, place: usize) -> bool {
        self.has_volume() && place == self.start + self.citation.name.end
    }

    /// The variants of what begins at the phrase's word at `place`, if the citation gives it any.
    fn variants(&self, place: usize) -> Option<Variants> {
        let at = place - self.start;
        let Range { start, end } = self.citation.name;
        let name = Some(&self.words[start..end]).filter(|name| !name.is_empty())?;
        let of = |length, spellings| Variants { length, spellings, ..Variants::default() };
        if self.citation.kind == Kind::Docket {
            return (at == start).then(|| of(name.len(), spellings::of_docket(name)));
        }
        // A word in pieces has its two readings instead.
        if name.iter().any(|word| word.marks.has(Mark::Rejoined)) {
            return None;
        }
        if at < start {
            let early = spellings::of_early_volume(&self.words[0], name).filter(|_| start == 1);
            let mut spellings = early?;
            // The opinions of that time wrote `10 Wheat. Rep. 66`.
            spellings.extend(Vec::from_iter(spellings.iter().rev().take(2).map(|own| format!("{own} rep"))));
            return Some(of(end, spellings));
        }
        let word = &self.words[at];
        if at == start && (self.has_volume() || spellings::is_listed(name)) {
            Some(of(name.len(), spellings::of_name(name)))
        } else if at == end && word.is_one_of(&["no", "number"]) {
            Some(Variants::of(1, &["no", "number", ""]))
        } else if self.is_numbered() && at >= end && word.is_number() && at <= end + 1 && !word.is_attached()
        {
            // `Exec. Order 12866` is also written `Exec. Order No. 12,866`.
            let mut variants = page_spellings(&self.words[at..]);
            variants.spellings.push(joined(&self.words[at..at + variants.length]));
            let with_lead =
                variants.spellings.iter().filter(|_| at == end).map(|number| format!("no {number}"));
            variants.spellings.extend(Vec::from_iter(with_lead));
            Some(variants)
        } else {
            spellings::of_name_word(&self.words[at..]).map(|(length, spellings)| of(length, spellings))
        }
    }

    /// Whether it cites an order, a law or a report by its number, with or without `No.`
    fn is_numbered(&self) -> bool {
        let last = &self.words[self.citation.name.end - 1];
        !self.has_volume()
            && last.is_one_of(&["eo", "l", "law", "order", "pl", "rep", "report"])
            && !self.words[self.citation.name.end].marks.has(Mark::Section)
            && !self.words[self.citation.name.end].is_one_of(SECTION_WORDS)
    }
}

/// The phrase of `words`, which are not empty. If `is_group`, they score only where the whole phrase is found.
pub(super) fn phrase(query: &str, words: &[Written<'_>], is_group: bool, terms: &mut Terms) -> Phrase {
    let group = (is_group && words.iter().all(|word| !word.root)).then_some(terms.groups.len());
    let mut builder = Builder { terms, group, slots: Vec::new(), scoring: Vec::new() };
    let is_name =
        words[1..].iter().any(|word| word.is_one_of(&["v", "vs"]) || word.marks.has(Mark::Ampersand));
    let place = extent(query, words);
    let usual = orders::in_usual_order(words);
    let words = usual.as_deref().unwrap_or(words);
    let mut at = 0;
    let mut cited: Option<Cited<'_, '_>> = None;
    while let Some(word) = words.get(at) {
        let is_page = cited.as_ref().is_some_and(|cited| cited.has_page_at(at)) && word.starts_with_digit();
        if cited.as_ref().is_none_or(|cited| at >= cited.start + cited.words.len()) {
            cited = Cited::find(words, at);
        }
        let may_end_party = is_name && at > 0 && !word.is_attached();
        if may_end_party && word.is_one_of(VERSUS) && at + 1 < words.len() {
            PARTY_ENDINGS.iter().for_each(|endings| builder.push(&[], &Variants::of(0, endings)));
        }
        if let Some(unwritten) =
            words[..at].last().map_or_else(|| section_lead(words), |last| between(last, word))
        {
            builder.push(&[], &unwritten);
        }
        let is_section = word.marks.has(Mark::Section)
            || builder.slots.last().is_some_and(|slot| slot.list == Some(List::Sections));
        let variants = if let Some(variants) = cited.as_ref().and_then(|cited| cited.variants(at)) {
            variants
        } else if let Some(length) = builder.push_two_readings(words, at) {
            at += length;
            continue;
        } else if at > 0 && word.is_one_of(NOTES) && cited.as_ref().is_some_and(|it| it.start < at) {
            Variants::of(1, NOTES)
        } else if word.marks.has(Mark::Aside) && word.gap.ends_with(" *") && at > 0 && at + 1 < words.len() {
            // A passage that is pasted with its page mark is also found where it is quoted without.
            Variants::of(1, &[""])
        } else if let Some(variants) = is_section.then(|| range_spellings(&words[at..])).flatten() {
            variants
        } else if may_end_party && word.is_one_of(RAILROAD) {
            Variants::of(1, RAILROAD)
        } else {
            variants(words, at, is_name)
        };
        builder.push(&words[at..at + variants.length], &variants);
        let slot = builder.slots.last_mut().expect("it was just added");
        slot.is_page = is_page;
        if cited.as_ref().is_none_or(|cited| cited.needs_whole(at)) {
            let demands = (at..at + variants.length).map(|at| whole::demand(query, words, at));
            if demands.clone().any(|demand| demand != Demand::default()) {
                slot.demands = demands.collect();
            }
            if at + variants.length == words.len() && !slot.may_be_empty() && whole::ends_number(words) {
                slot.not_before = Some(Mark::Continues);
            }
        } else if variants.length == 1 && word.is_number() && word.marks.has(Mark::Dashed) {
            // The vote `5-4` has a docket number's shape, and neither is `5.4`.
            slot.demands = vec![Demand { lacks: Marks::of(Mark::Decimal), ..Demand::default() }];
        }
        at += variants.length;
    }
    let others = cited.filter(|cited| cited.start == 0).map_or_else(Vec::new, |cited| {
        let ids = |spelling: &str| {
            spelling.split_whitespace().map(|word| builder.terms.variant_id(word, group)).collect()
        };
        orders::others(words, &cited.citation, &builder.slots, ids)
    });
    builder.finish(others, place)
}
