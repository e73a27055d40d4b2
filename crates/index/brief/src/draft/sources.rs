//! Tells which mention each quotation is attributed to.

use std::{ops::Range, sync::LazyLock};

use foldhash::HashSet;
use regex::Regex;

use super::{
    blocks::{self, Block},
    mentions::Mention,
    prose::Prose,
    sheet::pattern,
};

/// Longer ones first. The others say that the authority is not the source of what precedes.
const SIGNALS: [(&str, Signal); 12] = [
    ("see also", Signal::Other),
    ("see generally", Signal::Other),
    ("but see", Signal::Other),
    ("but cf.", Signal::Other),
    ("cf.", Signal::Other),
    ("compare", Signal::Other),
    ("contra", Signal::Other),
    ("accord", Signal::Other),
    ("see", Signal::See),
    ("e.g.", Signal::See),
    ("e. g.", Signal::See),
    ("quoting", Signal::None),
];
/// A shorter quotation may be a term of art or an irony, unless its citation comes right after it.
const LEAST_SURE_WORDS: usize = 4;
/// Of the mentions around a quotation that are looked at.
const MOST_NEIGHBOURS: usize = 32;

/// What a sentence that quotes a case may call its source by.
static JUDICIAL: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(?-u:\b)(?:Courts?|Circuits?|Justices?|Judge|held|holds?|holding|ruled|majority|plurality|dissent\w*|concurr\w+|opinions?",
        r"|decisions?|precedents?|panel|[Tt]h(?:e|at|is|ose) courts?|[Cc]ourts|[Tt]h(?:at|ose) cases?)(?-u:\b)| v\. ",
    ))
});
/// What no paper of the record is, and a name that may be a case's.
static AUTHORITY: LazyLock<Regex> = LazyLock::new(|| {
    pattern(concat!(
        r"(?:Supreme Court|Circuit|Justice \p{Lu}\w+) (?:has |also |\w+ly )*(?:held|holds|said|wrote|explained|stated|ruled)",
        r"|(?:[Ii]n|[Uu]nder) (\p{Lu}\w+),|(\p{Lu}\w+) (?:[Cc]ourt|(?:also )?(?:held|holds|teaches|instructs))",
    ))
});

/// The court whose words the record has.
static BELOW: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"(?i)(?:district|trial|lower|superior|bankruptcy) (?:court|judge)|magistrate|(?:court|opinion) below",
    )
});

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Signal {
    None,
    See,
    Other,
}

pub struct Source {
    /// A place among the mentions.
    pub mention: usize,
    pub is_sure: bool,
    /// It follows at once with no signal, or has the quotation in its parentheses.
    pub is_direct: bool,
}

/// A draft's mentions, and how they stand to its sentences and quotations.
pub struct Outline<'a> {
    pub prose: &'a Prose,
    pub mentions: &'a [Mention],
    /// Where the writer's sentences speak of a statute or a rule, in order.
    laws: &'a [usize],
    /// The words of the cited cases' names, less those that any sentence may have.
    parties: HashSet<&'a str>,
    /// With their marks, and in order.
    pub quotations: Vec<Range<usize>>,
    /// For each mention, the one in whose parentheses or later history it stands.
    pub owners: Vec<Option<usize>>,
    /// The places of the mentions that are in no quotation.
    own: Vec<usize>,
    /// Where the writer's own sentences begin.
    sentences: Vec<usize>,
    /// In order.
    blocks: Vec<Block>,
}

/// Where the signal before `at` begins, and which it is.
pub fn signal_before(text: &str, mut at: usize) -> (usize, Signal) {
    let mut strongest = Signal::None;
    for _ in 0..3 {
        let before = text[..at].trim_end_matches([',', ' ']);
        let found = SIGNALS.iter().find(|(word, _)| {
            before.split_at_checked(before.len().wrapping_sub(word.len())).is_some_and(|(rest, last)| {
                last.eq_ignore_ascii_case(word) && !rest.ends_with(char::is_alphabetic)
            })
        });
        let Some(&(word, signal)) = found else { break };
        at = before.len() - word.len();
        strongest = if signal > strongest { signal } else { strongest };
    }
    (at, strongest)
}

/// Whether it has only signs, a note's number or a remark such as `(emphasis added)`.
pub fn is_wordless(gap: &str) -> bool {
    if gap.len() > 120 {
        return false;
    }
    let rest = gap.trim_start_matches(|it: char| !it.is_alphabetic());
    let remark = rest.split_once(')').filter(|_| gap[..gap.len() - rest.len()].ends_with('('));
    !remark.map_or(rest, |(_, after)| after).contains(char::is_alphabetic)
}

fn is_history(gap: &str) -> bool {
    let words = [
        "aff", "rev", "cert", "vacat", "overrul", "abrogat", "modif", "reh", "appeal", "supersed", "lv",
        "writ",
    ];
    gap.len() < 60 && gap.strip_prefix(", ").is_some_and(|rest| words.iter().any(|it| rest.starts_with(it)))
}

/// The last of the citations that are parallel to this one.
pub fn last_parallel(mentions: &[Mention], place: usize) -> usize {
    place + mentions[place + 1..].iter().take(16).take_while(|next| next.is_parallel).count()
}

/// Whether the mention is the subject of a sentence, as in `Miranda, 384 U.S. 436, held that`.
pub fn runs_on(prose: &Prose, mentions: &[Mention], place: usize) -> bool {
    let rest = &prose.text[mentions[last_parallel(mentions, place)].tail_end..];
    let words = rest.trim_start_matches([',', ' ']);
    words.starts_with(char::is_lowercase)
        && !is_history(&rest[..rest.floor_char_boundary(20)])
        && !["quot", "citing", "at ", "n.", "see ", "emphasis", "slip"].iter().any(|it| words.starts_with(it))
}

pub fn is_within(ranges: &[Range<usize>], at: usize) -> bool {
    ranges[..ranges.partition_point(|range| range.start < at)].last().is_some_and(|range| at < range.end)
}

impl<'a> Outline<'a> {
    pub fn new(
        prose: &'a Prose,
        mentions: &'a [Mention],
        laws: &'a [usize],
        mut quotations: Vec<Range<usize>>,
    ) -> Self {
        let blocks = blocks::all_in(prose, mentions, &quotations);
        let places = Vec::from_iter(blocks.iter().map(|it| it.bytes.clone()));
        quotations.retain(|inner| !is_within(&places, inner.start + 1));
        quotations.extend(places);
        quotations.sort_by_key(|quotation| quotation.start);
        let names = mentions.iter().filter(|it| it.is_reported()).filter_map(|it| it.name.as_ref());
        let words = names.flat_map(|it| prose.text[it.bytes.clone()].split(|it: char| !it.is_alphabetic()));
        let is_telling = |word: &&str| {
            word.len() > 2
                && word.starts_with(char::is_uppercase)
                && !["The", "State", "States", "United"].contains(word)
        };
        let parties = words.filter(is_telling).collect();
        let (owners, own, sentences) = Default::default();
        let mut outline = Self { prose, mentions, laws, parties, quotations, owners, own, sentences, blocks };
        let (quotations, owners) = (&outline.quotations, &mut outline.owners);
        let mut open = Vec::<usize>::new();
        for (place, mention) in mentions.iter().enumerate() {
            while open.pop_if(|owner| mentions[*owner].tail_end <= mention.bytes.start).is_some() {}
            let follows = |last: &usize| {
                let gap = prose.text.get(mentions[*last].tail_end..mention.bytes.start);
                gap.is_some_and(|gap| is_history(gap) || [", quoting ", ", citing "].contains(&gap))
            };
            owners.push(match place.checked_sub(1) {
                Some(last) if mention.is_parallel => owners[last],
                last => open.last().copied().or(last.filter(follows)),
            });
            open.push(place);
        }
        outline.own =
            (0..mentions.len()).filter(|&it| !is_within(quotations, mentions[it].core.start)).collect();

        let cited = Vec::from_iter(mentions.iter().map(|mention| mention.bytes.clone()));
        let is_led_quotation = |at: usize| {
            let lead = prose.text[..at].strip_suffix('\n');
            lead.is_some_and(|it| it.ends_with(|last: char| last.is_lowercase() || ":,".contains(last)))
                && is_within(quotations, at + 1)
        };
        let starts = prose.sentences().iter().copied();
        let mut sentences = Vec::from_iter(
            starts
                .filter(|&at| !is_within(quotations, at) && !is_within(&cited, at) && !is_led_quotation(at)),
        );
        // The dot of `Id.` ends a sentence too.
        let ends = mentions.iter().map(|mention| mention.bytes.end).filter(|&end| {
            prose.text[..end].ends_with('.') && !prose.text[end..].trim_start().starts_with([',', ';', '('])
        });
        sentences.extend(ends);
        sentences.sort_unstable();
        outline.sentences = sentences;
        outline
    }

    /// The citation whose later history this one is.
    pub fn history_of(&self, place: usize) -> Option<usize> {
        let last = place.checked_sub(1)?;
        self.prose
            .text
            .get(self.mentions[last].tail_end..self.mentions[place].bytes.start)
            .is_some_and(is_history)
            .then_some(last)
    }

    fn first_parallel(&self, place: usize) -> usize {
        place - self.mentions[..=place].iter().rev().take(16).take_while(|it| it.is_parallel).count()
    }

    pub fn is_quoted(&self, place: usize) -> bool {
        self.own.binary_search(&place).is_err()
    }

    /// The starts of the sentences that begin in these bytes, or right after them.
    pub fn sentences_in(&self, bytes: Range<usize>) -> &[usize] {
        let rest = &self.sentences[self.sentences.partition_point(|&at| at < bytes.start)..];
        &rest[..rest.partition_point(|&at| at <= bytes.end)]
    }

    /// The writer's sentence that has the quotation.
    fn sentence_around(&self, quotation: &Range<usize>) -> Range<usize> {
        let [first, next] =
            [quotation.start + 1, quotation.end].map(|at| self.sentences.partition_point(|&it| it < at));
        self.sentences[..first].last().copied().unwrap_or(0)
            ..self.sentences.get(next).copied().unwrap_or(self.prose.text.len())
    }

    /// The writer's own mentions that begin in these bytes.
    fn own_in(&self, bytes: Range<usize>) -> impl Iterator<Item = usize> {
        let rest = &self.own[self.own.partition_point(|&it| self.mentions[it].bytes.start < bytes.start)..];
        rest.iter().copied().take_while(move |&it| self.mentions[it].bytes.start < bytes.end)
    }

    /// Whether one of these may be a case's. Too many to look at may be.
    fn has_case(places: impl Iterator<Item = usize>, is_case: impl Fn(usize) -> bool) -> bool {
        places.enumerate().any(|(count, place)| count >= MOST_NEIGHBOURS || is_case(place))
    }

    /// The words of its sentence that stand near it, before and after, up to the next mention.
    pub fn words_beside(&self, quotation: &Range<usize>) -> [&str; 2] {
        const NEAR_BYTES: usize = 400;
        let (text, sentence) = (&self.prose.text, self.sentence_around(quotation));
        let start = text.ceil_char_boundary(quotation.start.saturating_sub(NEAR_BYTES)).max(sentence.start);
        let end = text.floor_char_boundary(quotation.end + NEAR_BYTES).min(sentence.end);
        let end = self.own_in(quotation.end..end).next().map_or(end, |it| self.mentions[it].bytes.start);
        [&text[start..quotation.start], &text[quotation.end..end]]
    }

    /// Whether the draft gives a case these words, though their nearest citation is of the `source`, a law or the record.
    pub fn is_also_of_case(
        &self,
        quotation: &Range<usize>,
        source: usize,
        is_case: impl Fn(usize) -> bool,
    ) -> bool {
        let (text, own) = (&self.prose.text, &self.mentions[source]);
        let names_it = |words: &str| {
            AUTHORITY.captures_iter(words).any(|found| {
                found.get(1).or(found.get(2)).is_none_or(|name| self.parties.contains(name.as_str()))
            })
        };
        let quotes_it = self.own_in(own.bytes.end..text.len()).next().is_some_and(|next| {
            let gap = &text[own.bytes.end..self.mentions[next].bytes.start];
            is_case(next) && gap.len() < 60 && gap.ends_with("quoting ")
        });
        let leads = |place: usize| is_case(place) && self.mentions[place].is_reported();
        self.words_beside(quotation).into_iter().any(names_it)
            || quotes_it
            || Self::has_case(self.own_in(self.sentence_around(quotation).start..quotation.start), leads)
                && own.bytes.start > quotation.start
    }

    /// Whether its sentence speaks of a court or a judge, or has a word of a cited case's name.
    pub fn speaks_of_case(&self, quotation: &Range<usize>) -> bool {
        self.words_beside(quotation).into_iter().any(|words| {
            JUDICIAL.is_match(words)
                || words.split(|it: char| !it.is_alphabetic()).any(|word| self.parties.contains(word))
        })
    }

    /// The same, unless that is the court below, whose words the record has.
    pub fn speaks_of_other_case(&self, quotation: &Range<usize>) -> bool {
        self.speaks_of_case(quotation)
            && !self.words_beside(quotation).into_iter().any(|it| BELOW.is_match(it))
    }

    /// The words that lead to a mention, back to the citation before it or to the start of the sentence before its own.
    pub fn words_before(&self, place: usize) -> &str {
        const NEAR_BYTES: usize = 400;
        let (text, end) = (&self.prose.text, self.mentions[place].bytes.start);
        let lead = signal_before(text, end).0;
        let sentence = self.sentences[..self.sentences.partition_point(|&it| it < lead)].last();
        let cited = place.checked_sub(1).map(|last| self.mentions[last].tail_end).filter(|&it| it <= end);
        let floor = text.ceil_char_boundary(end.saturating_sub(NEAR_BYTES));
        &text[floor.max(sentence.copied().max(cited).unwrap_or(0))..end]
    }

    /// Whether its sentence speaks of a case or cites one, or a citation of one follows that sentence or is in its note.
    pub fn may_quote_case(&self, quotation: &Range<usize>, is_case: impl Fn(usize) -> bool) -> bool {
        let (text, sentence) = (&self.prose.text, self.sentence_around(quotation));
        let note = self.prose.note_called_from(quotation.start).filter(|it| it.call <= sentence.end);
        let is_cited_after = self.own_in(sentence.end..text.len()).next().is_some_and(|next| {
            is_wordless(
                &text[sentence.end..signal_before(text, self.mentions[next].bytes.start).0.max(sentence.end)],
            )
        });
        let end = self.sentences_in(sentence.end + 2..text.len()).first().copied().unwrap_or(text.len());
        self.speaks_of_case(quotation)
            || note.is_some_and(|it| Self::has_case(self.own_in(it.words.clone()), &is_case))
            || Self::has_case(
                self.own_in(sentence.start..if is_cited_after { end } else { sentence.end }),
                is_case,
            )
    }

    /// Whether its paragraph cites a case, or its sentence speaks of a court.
    pub fn is_near_case(&self, quotation: &Range<usize>, is_case: impl Fn(usize) -> bool) -> bool {
        Self::has_case(self.own_in(self.prose.paragraph_around(quotation.start)), &is_case)
            || self.may_quote_case(quotation, is_case)
    }

    /// Whether its sentence has spoken of a statute or a rule.
    pub fn follows_law(&self, quotation: &Range<usize>) -> bool {
        let earlier = &self.laws[..self.laws.partition_point(|&at| at < quotation.start)];
        earlier.last().is_some_and(|&at| at >= self.sentence_around(quotation).start)
    }

    /// The citation that a note begins with, if the quotation calls that note, or the rest of its sentence does.
    fn source_in_note(&self, quotation: &Range<usize>, is_long: bool) -> Option<Source> {
        const NEAR_BYTES: usize = 400;
        let Self { prose, mentions, .. } = self;
        // The call may stand inside the closing mark.
        let note = prose.note_called_from(quotation.end.saturating_sub('”'.len_utf8()))?;
        let (text, call) = (&prose.text, note.call.max(quotation.end));
        let between =
            Some(&text[quotation.end..call]).filter(|it| it.len() < NEAR_BYTES && !it.contains('\n'))?;
        let is_adjacent = is_wordless(between);
        let next = self.own_in(quotation.end..prose.paragraph_around(quotation.end - 1).end).next();
        let is_parted = next
            .map(|it| mentions[it].bytes.start)
            .is_some_and(|it| it < call || is_wordless(&text[call..it]))
            || (!is_adjacent && !self.sentences_in(quotation.end..call - 1).is_empty());
        let mention = self.own_in(note.words.clone()).next().filter(|_| !is_parted)?;
        let (lead, signal) = signal_before(text, mentions[mention].bytes.start);
        let (is_sure, is_direct) =
            (signal != Signal::Other && (is_adjacent || is_long), is_adjacent && signal == Signal::None);
        is_wordless(&text[note.words.start..lead.max(note.words.start)]).then_some(Source {
            mention,
            is_sure,
            is_direct,
        })
    }

    pub fn source_of(&self, quotation: &Range<usize>) -> Option<Source> {
        let Self { prose, mentions, own, owners, .. } = self;
        let text = &prose.text;
        let is_long = text[quotation.clone()].split([' ', '\n']).nth(LEAST_SURE_WORDS - 1).is_some();
        let split = own.partition_point(|&place| mentions[place].bytes.start < quotation.start);
        let mut around = std::iter::successors(own[..split].last().copied(), |&place| owners[place]).take(16);
        if let Some(owner) = around.clone().find(|&place| quotation.start < mentions[place].tail_end) {
            // It may have a citation of its own in that parenthesis.
            let is_its_own = |&next: &usize| {
                text.get(quotation.end..mentions[next].bytes.start)
                    .is_some_and(|gap| gap.trim_matches([' ', ',']).is_empty())
            };
            let owner = own.get(split).copied().filter(is_its_own).unwrap_or(owner);
            return Some(Source { mention: self.first_parallel(owner), is_sure: true, is_direct: true });
        }
        let block = self
            .blocks
            .binary_search_by_key(&quotation.start, |it| it.bytes.start)
            .ok()
            .map(|it| &self.blocks[it]);
        let is_beside =
            |&place: &usize| prose.note_at(mentions[place].bytes.start) == prose.note_at(quotation.start);
        let earlier = around
            .find(|&place| owners[place].is_none())
            .filter(|&place| self.sentences_in(mentions[place].tail_end..quotation.start).is_empty());
        let earlier = earlier.filter(is_beside).map(|it| Source {
            mention: self.first_parallel(it),
            is_sure: is_long && block.is_none_or(|it| it.is_sure),
            is_direct: false,
        });

        if let Some(noted) = self.source_in_note(quotation, is_long) {
            return earlier.or(Some(noted));
        }
        let Some(next) = own.get(split).copied().filter(is_beside) else { return earlier };
        let (lead, signal) = signal_before(text, mentions[next].bytes.start);
        let gap = quotation.end..lead.max(quotation.end);
        let is_adjacent = is_wordless(&text[gap.clone()]);
        let is_sure =
            signal != Signal::Other && (is_adjacent || is_long) && block.is_none_or(|it| !it.is_disputed);
        let later = Source { mention: next, is_sure, is_direct: is_adjacent && signal == Signal::None };
        match self.sentences_in(gap.clone()).first() {
            Some(&start) if !is_wordless(&text[start..gap.end]) => earlier,
            Some(_) if runs_on(prose, mentions, next) => {
                earlier.or(Some(Source { is_sure: is_adjacent && is_long, is_direct: false, ..later }))
            }
            // It stands later in the same sentence.
            None if !is_adjacent => earlier.or(Some(later)),
            _ if signal == Signal::None => Some(later),
            _ => earlier.or(Some(later)),
        }
    }
}
