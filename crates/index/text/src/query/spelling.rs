//! Turns words that must stand together into a pattern that also finds their other usual spellings.

use super::{
    Pattern, Slot, TermId,
    citation::{self, Kind, SECTION_WORDS},
    terms::{Terms, Written},
};
use crate::{
    List, Mark, Rules, Words,
    words::{EARLY_REPORTERS, blocks_with},
};

pub(super) const VERSUS: &[&str] = &["v", "vs", "versus"];
/// Words of names, with the full form last. A space stands where an apostrophe splits the word.
const NAME_WORDS: &[&[&str]] = &[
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
/// Spellings of one reporter or code.
const REPORTERS: &[&[&str]] = &[
    &["us", "u s"],
    &["usc", "usca", "uscs", "u s c", "us code"],
    &["cfr", "c f r"],
    &["s ct", "sct", "sup ct"],
    &["l ed", "led"],
    &["f supp", "fsupp", "fed supp"],
    &["f app x", "f appx", "fed appx", "fed app x"],
    &["fed reg", "fr"],
    &["ne", "n e"],
    &["nw", "n w"],
    &["se", "s e"],
    &["sw", "s w"],
];
/// Words after which texts write `§`, `Sec.` or nothing before a section's number.
const CODES: &[&str] = &["usc", "usca", "uscs", "cfr"];
/// Courts pad a docket's number with zeros to at most this many digits.
const DOCKET_DIGITS: usize = 6;

/// Words that must stand together.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Phrase {
    pub pattern: Pattern,
    /// The terms that count in the score, each as often as it does.
    pub scoring: Vec<TermId>,
}

impl Phrase {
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

/// The runs of words that nothing parts and that have a character of an unspaced script.
pub(super) fn runs<'a, 'q>(words: &'a [Written<'q>]) -> impl Iterator<Item = &'a [Written<'q>]> {
    words.chunk_by(|a, b| a.place.end == b.place.start).filter(|run| run.iter().any(Written::is_unspaced))
}

/// The words that a run is in a filing that was split by the first rules.
pub(super) fn unsplit_words(query: &str, run: &[Written<'_>]) -> Vec<String> {
    let mut words = Words::under(Rules::First, &query[run[0].place.start..run[run.len() - 1].place.end]);
    std::iter::from_fn(|| words.next_word().map(|word| word.text.to_owned())).collect()
}

/// The word as filings have it that were put before an ʻokina made no difference, if that is another.
pub(super) fn earlier_word(word: &Written<'_>) -> Option<String> {
    let mut words = Words::under(Rules::Third, Some(word.raw).filter(|raw| !raw.is_ascii())?);
    let earlier = words.next_word().filter(|earlier| earlier.end == word.raw.len())?;
    (earlier.text != word.text).then(|| earlier.text.to_owned())
}

fn joined(words: &[Written<'_>]) -> String {
    Vec::from_iter(words.iter().map(|word| word.text.as_str())).join(" ")
}

/// The spellings of a volume and its name, if it is one of the first of the United States Reports, which have two.
fn early_spellings(volume: &Written<'_>, name: &Written<'_>) -> Option<Vec<String>> {
    let written: u32 = volume.text.parse().ok()?;
    let befores = [0].into_iter().chain(EARLY_REPORTERS.iter().map(|&(_, _, last)| last));
    EARLY_REPORTERS.iter().zip(befores).find_map(|(&(short, full, last), before)| {
        let is_own = name.is_one_of(&[short, full]);
        let official = if is_own { before + written } else { written };
        let is_early = (is_own || name.is_one_of(&["us"])) && (before + 1..=last).contains(&official);
        is_early.then(|| {
            let own = official - before;
            let forms = ["us", "u s", &format!("us {own} {short}")].map(|name| format!("{official} {name}"));
            forms.into_iter().chain([short, full].map(|name| format!("{own} {name}"))).collect()
        })
    })
}

fn reporter_spellings(name: &[Written<'_>]) -> Vec<String> {
    let name = joined(&name[..name.iter().take_while(|word| !word.marks.has(Mark::Aside)).count().max(1)]);
    let (base, series) =
        citation::split_series(&name).map_or((&name[..], ""), |(base, series)| (base.trim_end(), series));
    let alone = [base];
    let bases = REPORTERS.iter().copied().find(|spellings| spellings.contains(&base)).unwrap_or(&alone);
    let short = series.replace("nd", "d").replace("rd", "d");
    let forms = |base| [format!("{base} {short}"), format!("{base}{short}"), format!("{base} {series}")];
    bases.iter().flat_map(forms).collect()
}

fn docket_spellings(parts: &[Written<'_>]) -> Vec<String> {
    let fused = joined(parts).replace(' ', "");
    let Some([year, kind, number]) = citation::split_docket(&fused) else { return Vec::new() };
    let number = number.trim_start_matches('0');
    let zeros = usize::from(number.is_empty())..=DOCKET_DIGITS.saturating_sub(number.len());
    let padded = zeros.map(|zeros| "0".repeat(zeros) + number);
    padded.flat_map(|number| [format!("{year} {kind} {number}"), format!("{year}{kind}{number}")]).collect()
}

/// A long page number, with and without its comma.
fn page_spellings(words: &[Written<'_>]) -> Variants {
    let page = &words[0].text;
    if citation::has_thousands(words) {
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
    is_number.then(|| Variants {
        length: words.len(),
        spellings: blocks_with(&joined(words)),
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
    } else if at > 0 && words[at - 1].is_one_of(citation::LONG_PAGED) && word.is_number() {
        page_spellings(&words[at..])
    } else if word.is_one_of(&["o", "d"])
        && next.is_some_and(|next| matches!(next.gap, "'" | "’") && !next.root)
    {
        Variants::of(2, &[&joined(&words[at..at + 2]).replace(' ', "")])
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
        self.slots.push(Slot { spellings, sign, list, is_page: false, not_before });
    }

    /// Adds a broken word, one with an ʻokina, or a run of unspaced characters, if one begins at `all[at]`. Returns its length.
    fn push_two_readings(&mut self, query: &str, all: &[Written<'_>], at: usize) -> Option<usize> {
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
        } else if let Some(earlier) = earlier_word(&words[0]).filter(|_| touching == 1) {
            (1, vec![self.written(&words[..1]), vec![self.scoring(&earlier, words[0].root)]])
        } else {
            let run = runs(&words[..touching]).next()?;
            let split = self.written(run);
            let unsplit = unsplit_words(query, run);
            let is_root = |at: usize| run[run.len() - 1].root && at + 1 == unsplit.len();
            let unsplit =
                Vec::from_iter(unsplit.iter().enumerate().map(|(at, word)| self.scoring(word, is_root(at))));
            (touching, [split, unsplit].into_iter().filter(|spelling| !spelling.is_empty()).collect())
        };
        self.slots.push(Slot { spellings, ..Slot::default() });
        Some(length)
    }

    fn finish(mut self) -> Phrase {
        let is_fixed =
            |slot: &Slot| slot.spellings.len() == 1 && slot.marks().next().is_none() && !slot.is_page;
        let pattern = if self.slots.iter().all(is_fixed) {
            Pattern::Phrase(self.slots.iter().flat_map(|slot| &slot.spellings[0]).copied().collect())
        } else {
            // The search finds only documents that have a scoring term, so some slot must always supply one.
            let unscored = |slot: &Slot| {
                let unscored =
                    slot.spellings.iter().filter(|ids| !ids.iter().any(|id| self.scoring.contains(id)));
                Vec::from_iter(unscored.map(|ids| ids[0]))
            };
            let filled = self.slots.iter().filter(|slot| !slot.may_be_empty());
            // A range's words change no other filing's score, so they do not sway the choice.
            let written =
                |ids: &Vec<TermId>| ids.iter().filter(|&&id| !self.terms.list[id].is_implied()).count();
            let mut added = filled.map(unscored).min_by_key(written).unwrap_or_default();
            added.sort_unstable();
            added.dedup();
            self.scoring.extend(added);
            Pattern::Spelled(self.slots)
        };
        self.terms.groups.extend(self.group.map(|_| pattern.clone()));
        Phrase { pattern, scoring: self.scoring }
    }
}

/// The phrase of `words`, which are not empty. If `is_group`, they score only where the whole phrase is found.
pub(super) fn phrase(query: &str, words: &[Written<'_>], is_group: bool, terms: &mut Terms) -> Phrase {
    let group = (is_group && words.iter().all(|word| !word.root)).then_some(terms.groups.len());
    let reads_sections = !terms.is_for_older_filings;
    let mut builder = Builder { terms, group, slots: Vec::new(), scoring: Vec::new() };
    let is_name =
        words[1..].iter().any(|word| word.is_one_of(&["v", "vs"]) || word.marks.has(Mark::Ampersand));
    let (mut at, mut cited, mut page) = (0, None, None);
    while let Some(word) = words.get(at) {
        if let Some(found) =
            citation::find(&words[at..]).filter(|found| cited.is_none() && !found.variable.is_empty())
        {
            cited = Some((at + found.variable.start..at + found.variable.end, found.kind));
        }
        if let Some(unwritten) = words[..at]
            .last()
            .map_or_else(|| section_lead(words).filter(|_| reads_sections), |last| between(last, word))
        {
            builder.push(&[], &unwritten);
        }
        let is_section = word.marks.has(Mark::Section)
            || builder.slots.last().is_some_and(|slot| slot.list == Some(List::Sections));
        let early = cited
            .as_ref()
            .filter(|(name, kind)| *kind == Kind::Authority && name.start == at + 1)
            .and_then(|(name, _)| {
                let is_one_word =
                    words[name.start + 1..name.end].iter().all(|word| word.marks.has(Mark::Aside));
                early_spellings(word, &words[name.start])
                    .filter(|_| is_one_word)
                    .map(|spellings| (name.end, spellings))
            });
        let variants = if let Some((end, spellings)) = early {
            builder.push(&words[at..end], &Variants { spellings, ..Variants::default() });
            (at, cited, page) = (end, None, Some(end));
            continue;
        } else if let Some((place, kind)) = cited.take_if(|(place, _)| place.start == at) {
            let spellings = match kind {
                Kind::Docket => docket_spellings(&words[place.clone()]),
                Kind::Authority => reporter_spellings(&words[place.clone()]),
            };
            page = (kind == Kind::Authority).then_some(place.end);
            Variants { length: place.len(), spellings, ..Variants::default() }
        } else if let Some(length) = builder.push_two_readings(query, words, at) {
            at += length;
            continue;
        } else if word.marks.has(Mark::Aside) && word.gap.ends_with(" *") && at > 0 && at + 1 < words.len() {
            // A passage that is pasted with its page mark is also found where it is quoted without.
            Variants::of(1, &[""])
        } else if let Some(variants) =
            (is_section && reads_sections).then(|| range_spellings(&words[at..])).flatten()
        {
            variants
        } else {
            variants(words, at, is_name)
        };
        builder.push(&words[at..at + variants.length], &variants);
        if page == Some(at) && word.starts_with_digit() {
            builder.slots.last_mut().expect("it was just added").is_page = true;
        }
        at += variants.length;
    }
    builder.finish()
}
