//! Reads a draft: which cases it cites, under which names and at which pages, and what it quotes from each.

mod mentions;
mod names;
mod prose;
mod quotes;
mod sources;

use std::{cell::Cell, ops::Range, sync::Arc};

use foldhash::HashMap;
use mentions::{Form, Mention};
use names::Name;
use prose::Prose;
use sources::Outline;
use tidemark_text::GivenName;

use crate::{opinion::Pattern, pin::Pin};

/// Shorter quotations that no citation claims are terms, and are not listed.
const LEAST_UNCHECKED_WORDS: usize = 4;
/// Of the earlier citations that a short form may mean.
const MOST_ANTECEDENTS: usize = 256;
/// Of a short name with a full one, in the whole draft. Each takes some microseconds.
const MOST_COMPARISONS: usize = 100_000;

pub struct Draft {
    /// In order.
    pub citations: Vec<Citation>,
    /// In order.
    pub unchecked: Vec<(Range<u32>, Unchecked)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unchecked {
    /// A case that is cited in no reporter, or a `supra` that follows no case of its name.
    Citation,
    /// A quotation that is attributed to no case, or has no closing mark.
    Quotation,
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
    pub pin: Option<Pin>,
    pub year: Option<i16>,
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

/// A volume's letters and digits. `5 U.S. (1 Cranch)` is two volumes.
fn keys(volume: &str) -> impl Iterator<Item = String> {
    let key =
        |part: &str| part.chars().filter(char::is_ascii_alphanumeric).collect::<String>().to_lowercase();
    volume.split('(').map(key)
}

/// Resolves each mention by those before it.
struct Reader<'a> {
    prose: &'a Prose,
    mentions: &'a [Mention],
    outline: &'a Outline<'a>,
    loose_names: &'a [Name],
    /// One for each mention so far.
    read: Vec<Option<Citation>>,
    /// The full citations of each volume, as places among the mentions.
    volumes: HashMap<String, Vec<usize>>,
    /// Those that have a name of their own.
    named: Vec<usize>,
    /// What an `Id.` would mean.
    last: Option<usize>,
    comparisons: Cell<usize>,
}

impl Reader<'_> {
    fn read_next(&mut self) {
        let place = self.read.len();
        let mention = &self.mentions[place];
        let citation = self.citation(place, mention);
        if let (Form::Full(written), Some(_)) = (&mention.form, &citation) {
            let volume = split_citation(written).map_or("", |it| it.0);
            keys(volume).for_each(|key| self.volumes.entry(key).or_default().push(place));
            self.named.extend(mention.name.is_some().then_some(place));
        }
        if self.outline.owners[place].is_none() && !self.outline.is_quoted(place) && !mention.is_parallel {
            self.last = Some(place);
        }
        self.read.push(citation);
    }

    fn citation(&self, place: usize, mention: &Mention) -> Option<Citation> {
        let before = place.checked_sub(1).and_then(|last| self.read[last].as_ref());
        let names = match before {
            Some(before) if mention.is_parallel => before.names.clone(),
            _ => Vec::from_iter(mention.name.iter().map(|name| name.given.clone())),
        };
        let own = Citation {
            place: self.prose.place(&mention.bytes),
            text: self.prose.text[mention.bytes.clone()].replace('\n', " "),
            target: Target::Unknown,
            names,
            pin: mention.pin.clone(),
            year: mention.year,
            quotations: Vec::new(),
        };
        let earlier = match &mention.form {
            Form::Full(written) => {
                let spoken = self.name_in_sentence(place).filter(|_| own.names.is_empty());
                let names = own.names.iter().chain(spoken).cloned().collect();
                return Some(Citation {
                    text: written.clone(),
                    target: Target::Cited(written.clone()),
                    names,
                    ..own
                });
            }
            Form::Short(volume) => match self.in_volume(volume, mention) {
                Some(earlier) => earlier,
                None => {
                    let page = |pin: &Pin| Target::Page { volume: volume.clone(), page: pin.first_page() };
                    return Some(Citation { target: own.pin.as_ref().map_or(Target::Unknown, page), ..own });
                }
            },
            Form::Supra => {
                let name = mention.name.as_ref()?;
                let words = self.prose.text[name.bytes.clone()].split(' ');
                let word = words.max_by_key(|word| word.len())?.trim_end_matches([',', '.']);
                let is_meant = |&it: &usize| {
                    let own = &self.mentions[it];
                    self.prose.text[own.bytes.start..self.mentions[self.outline.last_parallel(it)].tail_end]
                        .contains(word)
                        && self.is_called(it, name)
                };
                self.comparisons.update(|count| count + self.named.len() / 100);
                let named = self.named.iter().rev().copied().filter(is_meant);
                match self.likeliest(Vec::from_iter(named.take(8)), mention.pin.as_ref()) {
                    Some(earlier) => earlier,
                    None => return name.is_full.then_some(own),
                }
            }
            Form::Id if self.outline.is_quoted(place) => return None,
            Form::Id if self.outline.owners[place].is_some() => place - 1,
            Form::Id => self.last?,
            Form::Unreported | Form::Other => return None,
        };
        let Citation { text, target, mut names, pin, .. } = self.read[earlier].clone()?;
        // `Ibid.` and a bare `Id.` mean the same page too.
        let is_same_page = mention.form == Form::Id && !mention.has_odd_pin;
        let pin = own.pin.or(pin.filter(|_| is_same_page));
        // Both parties of a repeated name must be right, though one is enough to tell which case is meant.
        let is_full = mention.name.as_ref().is_some_and(|name| name.is_full);
        if is_full || names.is_empty() {
            names.extend(own.names);
        }
        Some(Citation { text, target, names, pin, ..own })
    }

    /// As in `In Miranda v. Arizona, the Court required warnings. 384 U.S. 436.`, or in `384 U.S. 436 (Miranda v. Arizona)`.
    fn name_in_sentence(&self, place: usize) -> Option<&GivenName> {
        let start = self.mentions[place].bytes.start;
        let floor = place.checked_sub(1).map_or(0, |last| self.mentions[last].bytes.end);
        let sentences = self.outline.sentences_in(floor..start.saturating_sub("See, e. g., ".len()));
        let floor = sentences.last().copied().unwrap_or(floor);
        let next =
            |from: usize| self.loose_names.get(self.loose_names.partition_point(|it| it.bytes.start < from));
        let end = self.mentions[self.outline.last_parallel(place)].bytes.end;
        let follows = |name: &&Name| {
            matches!(self.prose.text[end..name.bytes.start].trim(), "," | "(" | ":" | "-" | "–" | "—")
        };
        let name = next(end).filter(follows).or(next(floor).filter(|name| name.bytes.end <= start));
        name.map(|name| &name.given)
    }

    /// Whether the full citation at `place` has this name, or gives it as in `(Brown II)`.
    fn is_called(&self, place: usize, name: &Name) -> bool {
        self.comparisons.update(|count| count + 1);
        let text = &self.prose.text;
        let first = (0..=place).rev().find(|&it| !self.mentions[it].is_parallel).unwrap_or(place);
        let last = &self.mentions[self.outline.last_parallel(place)];
        let closed = format!("{})", &text[name.bytes.clone()]);
        let title = self.mentions[first].name.as_ref().map(|own| &text[own.bytes.clone()]);
        title.is_some_and(|title| name.given.fits(title))
            || text[last.bytes.end..last.tail_end].replace(['"', '”'], "").contains(&closed)
    }

    fn in_volume(&self, volume: &str, mention: &Mention) -> Option<usize> {
        let all = keys(volume).find_map(|key| self.volumes.get(&key))?;
        let all = all.iter().rev().take(MOST_ANTECEDENTS).copied();
        let is_meant = |&it: &usize| mention.name.as_ref().is_none_or(|name| self.is_called(it, name));
        self.likeliest(all.filter(is_meant).collect(), mention.pin.as_ref())
    }

    /// Of full citations, the latest first: the one that begins closest before the pin, or else the latest.
    fn likeliest(&self, places: Vec<usize>, pin: Option<&Pin>) -> Option<usize> {
        let distance = |&place: &usize| {
            let (_, first_page) = split_citation(&self.read[place].as_ref()?.text)?;
            Some((pin?.first_page().checked_sub(first_page)?, std::cmp::Reverse(place)))
        };
        places.iter().filter_map(distance).min().map(|(_, place)| place.0).or(places.first().copied())
    }
}

impl Draft {
    /// It refuses more than `most` case citations, or a draft that would take many seconds.
    pub fn read(text: &str, most: usize) -> Result<Self, TooMany> {
        let prose = &Prose::of(text);
        let (mentions, loose_names) = &mentions::all_in(prose);
        let quotations = quotes::quoted(&prose.text);
        if mentions.len() + quotations.len() > 20 * most {
            return Err(TooMany { most: 20 * most, what: "quotations and citations of any kind" });
        }
        let outline = &Outline::new(prose, mentions, quotations);
        let (read, volumes, named, comparisons) = Default::default();
        let mut reader =
            Reader { prose, mentions, outline, loose_names, read, volumes, named, last: None, comparisons };
        let mut count = 0;
        while reader.read.len() < mentions.len() {
            reader.read_next();
            count += usize::from(reader.read.last().is_some_and(Option::is_some));
            if count > most {
                return Err(TooMany { most, what: "case citations" });
            }
            if reader.comparisons.get() > MOST_COMPARISONS {
                return Err(TooMany {
                    most: MOST_COMPARISONS,
                    what: "pairs of citations that may be of one case",
                });
            }
        }
        let mut read = reader.read;

        let unreported = mentions.iter().zip(&read).filter_map(|(mention, citation)| {
            let is_lost = mention.form == Form::Supra && mention.name.is_some() && citation.is_none();
            (is_lost || mention.form == Form::Unreported).then_some(mention)
        });
        let mut unchecked =
            Vec::from_iter(unreported.map(|it| (prose.place(&it.bytes), Unchecked::Citation)));
        for marked in &outline.quotations {
            let words = prose.text[marked.clone()].trim_matches(quotes::MARKS).trim();
            let words = quotes::without_single_marks(&prose.text[marked.clone()]).unwrap_or(words);
            if !words.contains(char::is_alphanumeric) {
                continue;
            }
            let start = words.as_ptr().addr() - prose.text.as_ptr().addr();
            let bytes = start..start + words.len();
            let place = prose.place(&bytes);
            let Some(source) = outline.source_of(marked).filter(|source| read[source.mention].is_some())
            else {
                let is_long = words.split([' ', '\n']).nth(LEAST_UNCHECKED_WORDS - 1).is_some();
                unchecked.extend(is_long.then_some((place, Unchecked::Quotation)));
                continue;
            };
            let last = outline.last_parallel(source.mention);
            // The remark may stand after the quotation, or after the citation.
            let mut end = mentions[last].tail_end.max(marked.end);
            end += prose.text[end..].bytes().take(200).position(|sign| b".;".contains(&sign)).unwrap_or(0);
            let remarks =
                &prose.text[marked.start.min(mentions[last].bytes.end)..prose.text.floor_char_boundary(end)];
            let pattern = Pattern::new(&prose.wrapped(bytes), says_citations_omitted(remarks));
            let quotation = Arc::new(Quotation { place, is_sure: source.is_sure, pattern });
            read[source.mention..=last]
                .iter_mut()
                .flatten()
                .for_each(|it| it.quotations.push(quotation.clone()));
        }
        let is_long = |bytes: &Range<usize>| {
            prose.text[bytes.clone()].split(' ').nth(LEAST_UNCHECKED_WORDS - 1).is_some()
        };
        let unclosed = outline.unclosed().into_iter().filter(is_long);
        unchecked.extend(unclosed.map(|bytes| (prose.place(&bytes), Unchecked::Quotation)));
        unchecked.sort_by_key(|(place, _)| place.start);
        Ok(Self { citations: read.into_iter().flatten().collect(), unchecked })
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
