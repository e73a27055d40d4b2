//! Reads a draft: which cases it cites, under which names and at which pages, and what it quotes from each.

mod blocks;
mod mentions;
mod names;
mod prose;
mod quotes;
mod reader;
mod sheet;
mod sources;

use std::{ops::Range, sync::Arc};

use mentions::{Form, Mention};
use prose::Prose;
use reader::{Meaning, Read};
use sources::{Outline, last_parallel};
use tidemark_text::{Fit, GivenName};

use crate::{
    Court, Voice,
    detector::{self, Cover, Shape},
    opinion::Pattern,
    pin::Pin,
};

/// A shorter quotation in a paragraph that speaks of no case is a term.
const LEAST_QUOTED_WORDS: usize = 4;
/// For each citation that a draft may have. A quotation counts once for each parallel citation, since it is answered under each.
const MOST_QUOTATIONS_EACH: usize = 4;

pub struct Draft {
    /// In order.
    pub citations: Vec<Citation>,
    /// In order.
    pub unchecked: Vec<(Range<u32>, Unchecked)>,
    /// The names that stand before no citation. Each must be that of a case which is found.
    pub names: Vec<UncitedName>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unchecked {
    /// What may be a case's citation, and can't be looked up.
    Citation,
    /// What may be a page or a year of a citation, or a court that its reporter does not have.
    Number,
    /// A quotation that is attributed to no case, or lacks a mark.
    Quotation,
    /// A quotation of a statute, a rule or the record, or a mere term.
    OtherSource,
}

pub struct UncitedName {
    /// In code points.
    pub place: Range<u32>,
    pub text: String,
    given: GivenName,
}

impl UncitedName {
    pub fn is_of(&self, title: &str) -> bool {
        self.given.fit(title) == Fit::Yes
    }
}

/// One reference to a case. Parallel citations are one each.
#[derive(Clone)]
pub struct Citation {
    /// In code points, from its name to its date.
    pub place: Range<u32>,
    /// The full citation that it is or stands for. Failing that, as it is written.
    pub text: String,
    pub target: Target,
    /// The case must have each: that of a short form, and that of its full citation.
    pub names: Vec<GivenName>,
    /// If it has none: those nearby that it may go with. The case must have one.
    pub hints: Vec<GivenName>,
    /// It is of the same decision as the one before.
    pub is_parallel: bool,
    pub voice: Voice,
    /// These three have their places too.
    pub court: Option<(Court, Range<u32>)>,
    pub pin: Option<(Pin, Range<u32>)>,
    pub year: Option<(i16, Range<u32>)>,
    /// In order.
    pub quotations: Vec<Arc<Quotation>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Target {
    /// The case with this citation.
    Cited(String),
    /// The case that has this page, for a short form that follows no full citation of its name.
    Page { volume: String, page: u32 },
    /// For `Roe v. Wade, supra`, if the draft has no such case.
    Unknown,
}

pub struct Quotation {
    /// In code points, without its marks.
    pub place: Range<u32>,
    /// If not, the draft may not mean that the case has these words.
    pub is_sure: bool,
    pub(crate) pattern: Pattern,
    pub(crate) voice: Voice,
}

#[derive(Debug, thiserror::Error)]
#[error("has over {most} {what}; check it in parts")]
pub struct TooMany {
    most: usize,
    what: &'static str,
}

/// The volume and the first page of a full citation.
pub(crate) fn split_citation(citation: &str) -> Option<(&str, u32)> {
    let volume = citation.trim_end_matches(|it: char| it.is_ascii_digit());
    Some((volume.trim_end_matches([' ', ',']), citation[volume.len()..].parse().ok()?))
}

/// What is made of a draft's mentions and quotations, so far.
struct Account<'a> {
    outline: &'a Outline<'a>,
    read: Vec<Read>,
    cover: Vec<Cover>,
    unchecked: Vec<(Range<u32>, Unchecked)>,
}

impl Account<'_> {
    fn cover(&mut self, bytes: &Range<usize>, cover: Cover) {
        self.outline.prose.points(bytes).for_each(|point| self.cover[point] = cover);
    }

    fn list(&mut self, bytes: &Range<usize>, kind: Unchecked) {
        self.unchecked.push((self.outline.prose.place(bytes), kind));
    }

    fn mention(&mut self, place: usize, mention: &Mention) {
        match (&self.read[place].meaning, &mention.form) {
            (Meaning::Case(_), _) => {
                mention
                    .name
                    .iter()
                    .for_each(|name| self.cover(&(name.bytes.start..mention.core.start), Cover::Name));
                mention.year.iter().for_each(|year| self.cover(&year.1, Cover::Case));
                if let Some((_, bytes)) =
                    mention.court(&self.outline.prose.text).filter(|_| mention.is_supreme())
                {
                    self.list(&bytes, Unchecked::Number);
                }
                self.cover(&(mention.core.start..mention.bytes.end), Cover::Case);
            }
            (Meaning::OtherSource, Form::Id) => self.cover(&mention.core, Cover::Settled),
            // The detector judges these by itself. An unreported case is listed with the uncited names.
            (_, Form::Other | Form::Unreported) => {}
            (_, Form::Supra) if mention.name.is_none() => {}
            _ if self.outline.is_quoted(place) => {}
            _ => {
                self.cover(&mention.bytes, Cover::Settled);
                self.list(&mention.bytes, Unchecked::Citation);
            }
        }
    }

    /// Returns how many citations got it.
    fn quotation(&mut self, marked: &Range<usize>) -> usize {
        let Outline { prose, mentions, .. } = *self.outline;
        self.cover(marked, Cover::Settled);
        let words = prose.text[marked.clone()].trim_matches(quotes::MARKS).trim();
        let words = quotes::without_single_marks(&prose.text[marked.clone()]).unwrap_or(words);
        if !words.contains(char::is_alphanumeric) {
            return 0;
        }
        let start = words.as_ptr().addr() - prose.text.as_ptr().addr();
        let bytes = start..start + words.len();
        let source = self.outline.source_of(marked);
        let meaning = source.as_ref().map(|it| &self.read[it.mention].meaning);
        let (Some(source), Some(Meaning::Case(_))) = (&source, meaning) else {
            let is_case = |place: usize| !matches!(self.read[place].meaning, Meaning::OtherSource);
            let is_other = match meaning {
                Some(Meaning::OtherSource) => match source.as_ref().filter(|it| it.is_direct) {
                    Some(direct) => {
                        // No court speaks in a law, so the writer has lost track of what that `Id.` means.
                        let Read { antecedent, may_mean_case, .. } = self.read[direct.mention];
                        let is_astray = match antecedent.is_some_and(|it| mentions[it].has_section) {
                            true => self.outline.speaks_of_case(marked),
                            false => may_mean_case && self.outline.speaks_of_other_case(marked),
                        };
                        !is_astray && !self.outline.is_also_of_case(marked, direct.mention, is_case)
                    }
                    None => !self.outline.may_quote_case(marked, is_case),
                },
                Some(_) => false,
                None if words.split([' ', '\n']).nth(LEAST_QUOTED_WORDS - 1).is_none()
                    && !self.outline.is_near_case(marked, is_case) =>
                {
                    true
                }
                None => self.outline.follows_law(marked) && !self.outline.may_quote_case(marked, is_case),
            };
            let inside = mentions.partition_point(|it| it.core.start < marked.start)
                ..mentions.partition_point(|it| it.core.start < marked.end);
            // A lost mark can join a quotation to later paragraphs, which are no part of it.
            let is_whole = words.split('\n').skip(1).all(|it| it.starts_with(quotes::MARKS))
                || !prose.text[marked.clone()].starts_with(quotes::MARKS);
            let is_other = is_other && is_whole && !mentions[inside].iter().any(Mention::is_reported);
            self.list(&bytes, if is_other { Unchecked::OtherSource } else { Unchecked::Quotation });
            return 0;
        };
        let last = last_parallel(mentions, source.mention);
        // The remark may stand after the quotation, or after the citation.
        let remarks_after = |from: usize, mut end: usize| {
            end += prose.text[end..].bytes().take(200).position(|sign| b".;".contains(&sign)).unwrap_or(0);
            says_citations_omitted(&prose.text[from..prose.text.floor_char_boundary(end)])
        };
        let omits_citations = remarks_after(marked.start, marked.end)
            || remarks_after(mentions[last].bytes.end, mentions[last].tail_end);
        let pattern = Pattern::new(&prose.wrapped(bytes.clone()), omits_citations);
        let voice = self.read[source.mention].citation().map(|it| it.voice.clone()).unwrap_or_default();
        let voice = voice.quoting(self.outline.words_beside(marked));
        let quotation =
            Arc::new(Quotation { place: prose.place(&bytes), is_sure: source.is_sure, pattern, voice });
        for read in &mut self.read[source.mention..=last] {
            if let Meaning::Case(citation) = &mut read.meaning {
                citation.quotations.push(quotation.clone());
            }
        }
        last + 1 - source.mention
    }

    /// Lists each `Id.` that may mean one of the `unread` authorities, and its quotations. They are where those begin, in order.
    fn doubt_ids(&mut self, unread: &[u32]) {
        let Outline { prose, mentions, .. } = *self.outline;
        for (place, mention) in mentions.iter().enumerate() {
            let Some(earlier) = self.read[place].antecedent else { continue };
            let has_unread = |from: usize, to: usize| {
                let Range { start, end } = prose.place(&(from.saturating_sub(1).min(to)..to + 1));
                unread.get(unread.partition_point(|&at| at < start)).is_some_and(|&at| at < end - 1)
            };
            let (from, to) = (mentions[earlier].tail_end, mention.bytes.start);
            let is_crossed = match [from - 1, to].map(|at| prose.note_at(at).map(|it| &prose.notes[it])) {
                [None, Some(note)] => {
                    has_unread(from, note.call.saturating_sub(1)) || has_unread(note.words.start, to)
                }
                _ => has_unread(from, to),
            };
            if (is_crossed || self.read[earlier].citation().is_none())
                && let Meaning::Case(citation) = std::mem::take(&mut self.read[place].meaning)
            {
                self.unchecked.push((citation.place, Unchecked::Citation));
                self.unchecked
                    .extend(citation.quotations.iter().map(|it| (it.place.clone(), Unchecked::Quotation)));
            }
        }
    }
}

impl Draft {
    /// It refuses more than `most` case citations, or a draft that would take many seconds.
    pub fn read(text: &str, most: usize) -> Result<Self, TooMany> {
        let prose = &Prose::of(text);
        let (mentions, laws, loose_names) = &mentions::all_in(prose);
        let (terms, quotations): (Vec<_>, _) =
            quotes::quoted(&prose.text).into_iter().partition(|it| quotes::defines_a_name(&prose.text, it));
        if mentions.len() + loose_names.len() + quotations.len() > 20 * most {
            return Err(TooMany { most: 20 * most, what: "quotations and citations of any kind" });
        }
        let outline = &Outline::new(prose, mentions, laws, quotations);
        let (read, cover) =
            (reader::read(outline, loose_names, most)?, vec![Cover::Layout; text.chars().count()]);
        let mut account = Account { outline, read, cover, unchecked: Vec::new() };
        account.cover(&(0..prose.text.len()), Cover::Unread);
        terms.iter().for_each(|term| account.cover(term, Cover::Settled));
        let mut count = 0;
        for marked in &outline.quotations {
            count += account.quotation(marked);
            if count > MOST_QUOTATIONS_EACH * most {
                return Err(TooMany {
                    most: MOST_QUOTATIONS_EACH * most,
                    what: "pairs of a quotation and its citation",
                });
            }
        }
        let mut names = Vec::new();
        for name in loose_names.iter().filter(|it| !sources::is_within(&outline.quotations, it.bytes.end - 1))
        {
            account.cover(&name.bytes, Cover::Name);
            let next = mentions.partition_point(|it| it.bytes.start < name.bytes.start);
            let is_unreported = mentions
                .get(next)
                .is_some_and(|it| it.form == Form::Unreported && it.bytes.start == name.bytes.start);
            // The name in `Doe v. Roe, ___ U.S. ___, 161 S. Ct. 905` is tested with that citation.
            let is_claimed =
                mentions[next..].iter().skip(1).take(4).find(|it| it.form != Form::Other).is_some_and(|it| {
                    it.is_reported()
                        && it.name.is_none()
                        && outline.sentences_in(name.bytes.end..it.bytes.start).is_empty()
                });
            if is_unreported && !is_claimed {
                account.list(&name.bytes, Unchecked::Citation);
                account.cover(&(name.bytes.end..mentions[next].tail_end), Cover::Settled);
            } else {
                let (place, text) = (prose.place(&name.bytes), prose.text[name.bytes.clone()].into());
                names.push(UncitedName { place, text, given: name.given.clone() });
            }
        }
        mentions.iter().enumerate().for_each(|(place, mention)| account.mention(place, mention));

        let mut unread = detector::unread(text, &account.cover);
        unread.sort_by_key(|(place, _)| place.start);
        account.doubt_ids(&Vec::from_iter(
            unread.iter().filter(|it| it.1 == Shape::Authority).map(|it| it.0.start),
        ));
        let Account { read, mut unchecked, .. } = account;
        unchecked.extend(unread.into_iter().map(|(place, shape)| match shape {
            Shape::Authority => (place, Unchecked::Citation),
            Shape::Number => (place, Unchecked::Number),
            Shape::Quotation => (place, Unchecked::Quotation),
        }));
        unchecked.sort_by_key(|(place, _)| place.start);
        unchecked.dedup_by(|next, kept| {
            let is_joined = next.1 == kept.1 && next.0.start <= kept.0.end + 1;
            kept.0.end = if is_joined { kept.0.end.max(next.0.end) } else { kept.0.end };
            is_joined
        });
        if unchecked.len() > 20 * most {
            return Err(TooMany { most: 20 * most, what: "quotations and citations of any kind" });
        }
        let cases = read
            .into_iter()
            .filter_map(|it| if let Meaning::Case(citation) = it.meaning { Some(*citation) } else { None });
        let mut citations = Vec::from_iter(cases);
        citations.sort_by_key(|it| it.place.start);
        Ok(Self { citations, unchecked, names })
    }
}

/// As `(internal quotation marks and citations omitted)` and `(cleaned up)` do.
fn says_citations_omitted(text: &str) -> bool {
    let near = &text[text.ceil_char_boundary(text.len().saturating_sub(4000))..];
    near.split(['(', '[']).skip(1).any(|remark| {
        let remark = remark.split([')', ']']).next().unwrap_or_default().replace('\u{ad}', "").to_lowercase();
        remark.contains("cleaned up")
            || (remark.contains("citation") && ["omitted", "modified"].iter().any(|it| remark.contains(it)))
    })
}
