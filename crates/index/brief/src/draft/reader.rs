//! Resolves each mention by those that a reader meets before it. A note is read where it is called.

use std::cell::Cell;

use foldhash::HashMap;
use tidemark_text::{Fit, GivenName};

use super::{
    Citation, Target, TooMany,
    mentions::{Form, Mention},
    names::Name,
    prose::Prose,
    sources::{Outline, last_parallel},
    split_citation,
};
use crate::{Pin, Voice};

/// Of the earlier citations that a short form may mean.
const MOST_ANTECEDENTS: usize = 256;
/// Of a short name with a full one, in the whole draft. Each takes some microseconds.
const MOST_COMPARISONS: usize = 100_000;
/// Of the names that a citation with none of its own may go with.
const MOST_HINTS: usize = 8;
/// A writer who means a case by an `Id.` has passed over no more mentions than this.
const MOST_PASSED_OVER: usize = 8;
/// An `Id.` that means the record points within so many pages of the last, and one that means a case within the second of its first.
const NEAR_PAGES: u32 = 20;
const CASE_PAGES: u32 = 150;

#[derive(Clone, Default)]
pub enum Meaning {
    Case(Box<Citation>),
    /// A statute, a rule, the record or the like.
    OtherSource,
    /// It may be a case.
    #[default]
    Unknown,
}

pub struct Read {
    pub meaning: Meaning,
    /// The mention that an `Id.` was taken to mean.
    pub antecedent: Option<usize>,
    /// It is an `Id.` of the record, whose page does not rule out a case that was cited just before.
    pub may_mean_case: bool,
}

impl Read {
    pub fn citation(&self) -> Option<&Citation> {
        if let Meaning::Case(citation) = &self.meaning { Some(citation) } else { None }
    }
}

/// A volume's letters and digits. `5 U.S. (1 Cranch)` is two volumes.
fn keys(volume: &str) -> impl Iterator<Item = String> {
    let key =
        |part: &str| part.chars().filter(char::is_ascii_alphanumeric).collect::<String>().to_lowercase();
    volume.split('(').map(key)
}

struct Reader<'a> {
    prose: &'a Prose,
    mentions: &'a [Mention],
    outline: &'a Outline<'a>,
    loose_names: &'a [Name],
    /// One for each mention.
    read: Vec<Read>,
    /// The full citations of each volume, as places among the mentions.
    volumes: HashMap<String, Vec<usize>>,
    /// Those that have a name of their own.
    named: Vec<usize>,
    /// The last authority of the text, and that of the notes.
    last: [Option<usize>; 2],
    is_note_last: bool,
    comparisons: Cell<usize>,
}

/// One for each mention. It refuses more than `most` case citations, or a draft that would take many seconds.
pub fn read(outline: &Outline<'_>, loose_names: &[Name], most: usize) -> Result<Vec<Read>, TooMany> {
    let (prose, mentions) = (outline.prose, outline.mentions);
    let read = Vec::from_iter(mentions.iter().map(|_| Read {
        meaning: Meaning::Unknown,
        antecedent: None,
        may_mean_case: false,
    }));
    let (volumes, named, last, is_note_last, comparisons) = Default::default();
    let mut reader = Reader {
        prose,
        mentions,
        outline,
        loose_names,
        read,
        volumes,
        named,
        last,
        is_note_last,
        comparisons,
    };
    let mut order = Vec::from_iter(0..mentions.len());
    order.sort_by_key(|&place| {
        let start = mentions[place].bytes.start;
        prose.note_at(start).map_or((start, true), |note| (prose.notes[note].call, false))
    });
    let mut count = 0;
    for place in order {
        reader.read_one(place);
        count += usize::from(reader.read[place].citation().is_some());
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
    Ok(reader.read)
}

impl Reader<'_> {
    fn note_of(&self, place: usize) -> Option<usize> {
        self.prose.note_at(self.mentions[place].bytes.start)
    }

    fn read_one(&mut self, place: usize) {
        let mention = &self.mentions[place];
        let antecedent = if mention.form == Form::Id { self.antecedent(place) } else { None };
        let is_of_record = |&it: &usize| matches!(self.read[it].meaning, Meaning::OtherSource);
        let passed = antecedent.filter(is_of_record).and_then(|record| self.pages_beside_case(place, record));
        let meaning = match (self.citation(place, antecedent), antecedent) {
            (Some(citation), _) => Meaning::Case(citation.into()),
            (None, _) if passed == Some((false, true)) => Meaning::Unknown,
            (None, Some(earlier))
                if matches!(self.read[earlier].meaning, Meaning::OtherSource)
                    && !(self.mentions[earlier].has_section && mention.pin.is_some()) =>
            {
                Meaning::OtherSource
            }
            (None, _) if mention.is_recognised => Meaning::OtherSource,
            (None, _) => Meaning::Unknown,
        };
        self.read[place] =
            Read { meaning, antecedent, may_mean_case: passed.is_some_and(|it| it != (true, false)) };
        if let Form::Full(written) = &mention.form {
            let volume = split_citation(written).map_or("", |it| it.0);
            keys(volume).for_each(|key| self.volumes.entry(key).or_default().push(place));
            self.named.extend(mention.name.is_some().then_some(place));
        }
        if self.outline.owners[place].is_none() && !self.outline.is_quoted(place) && !mention.is_parallel {
            self.is_note_last = self.note_of(place).is_some();
            self.last[usize::from(self.is_note_last)] = Some(place);
        }
    }

    /// Whether an `Id.` after the `record` has a page that fits that, and one that fits the case before. Nothing, if no case is near.
    fn pages_beside_case(&self, place: usize, record: usize) -> Option<(bool, bool)> {
        let text = &self.prose.text;
        let is_own = |&it: &usize| self.outline.owners[it].is_none() && !self.mentions[it].is_parallel;
        let mut earlier = (0..record).rev().take(MOST_PASSED_OVER).filter(is_own);
        let case = earlier.find_map(|it| self.read[it].citation())?;
        let Some(page) = self.mentions[place].page(text) else {
            let is_paragraph =
                text[self.mentions[place].bytes.end..].trim_start_matches([',', ' ']).starts_with('¶');
            return Some((true, !is_paragraph));
        };
        let first =
            split_citation(&case.text).map(|it| it.1).filter(|_| matches!(case.target, Target::Cited(_)));
        let pin = case.pin.as_ref().map(|it| it.0.first_page().saturating_sub(NEAR_PAGES));
        // A bare `Id.` has the page of what it means.
        let chain = std::iter::successors(Some(record), |&it| self.read[it].antecedent);
        let last = chain.take(MOST_PASSED_OVER).find_map(|it| self.mentions[it].page(text));
        let fits_case =
            first.or(pin).is_some_and(|first| page.checked_sub(first).is_some_and(|it| it <= CASE_PAGES));
        Some((last.is_some_and(|last| last.abs_diff(page) <= NEAR_PAGES), fits_case))
    }

    /// What an `Id.` means, unless that is in doubt.
    fn antecedent(&self, place: usize) -> Option<usize> {
        let [in_text, in_notes] = self.last;
        let target = |place: usize| self.read[place].citation().map(|it| &it.target);
        match (self.note_of(place), in_text, in_notes) {
            _ if self.outline.is_quoted(place) => None,
            _ if self.outline.owners[place].is_some() => Some(place - 1),
            (None, Some(_), _) | (Some(_), _, None) => in_text,
            (_, _, _) if self.is_note_last => in_notes,
            // It may mean the text's last authority, or the last note's.
            (_, Some(one), Some(other)) if target(one) == target(other) => in_text,
            _ => None,
        }
    }

    fn citation(&self, place: usize, antecedent: Option<usize>) -> Option<Citation> {
        let (prose, mention) = (self.prose, &self.mentions[place]);
        let before = place.checked_sub(1).and_then(|last| self.read[last].citation());
        let (names, hints) = match before {
            Some(before) if mention.is_parallel => (before.names.clone(), before.hints.clone()),
            _ => (Vec::from_iter(mention.name.iter().map(|name| name.given.clone())), Vec::new()),
        };
        let voice = match before {
            Some(before) if mention.is_parallel => before.voice.clone(),
            _ => Voice::of(
                self.mentions[last_parallel(self.mentions, place)].parentheses(&prose.text),
                self.outline.words_before(place),
                antecedent.and_then(|it| self.read[it].citation()).map(|it| &it.voice),
            ),
        };
        let court = mention.court(&prose.text).filter(|_| !mention.is_supreme());
        let own = Citation {
            voice,
            court: court.map(|(court, bytes)| (court, prose.place(&bytes))),
            place: prose.place(&mention.bytes),
            text: prose.text[mention.bytes.clone()].replace('\n', " "),
            target: Target::Unknown,
            names,
            hints,
            is_parallel: mention.is_parallel && before.is_some(),
            pin: mention.pin.as_ref().map(|(pin, bytes)| (pin.clone(), prose.place(bytes))),
            year: mention.year.as_ref().map(|(year, bytes)| (*year, prose.place(bytes))),
            quotations: Vec::new(),
        };
        let pin = mention.pin.as_ref().map(|it| &it.0);
        let earlier = match &mention.form {
            Form::Full(written) => {
                let own = Citation { text: written.clone(), target: Target::Cited(written.clone()), ..own };
                return Some(self.with_distant_name(place, own));
            }
            Form::Short(volume) => match self.in_volume(volume, mention) {
                Some(earlier) => earlier,
                None => {
                    let page = |pin: &Pin| Target::Page { volume: volume.clone(), page: pin.first_page() };
                    return Some(self.with_distant_name(
                        place,
                        Citation { target: pin.map_or(Target::Unknown, page), ..own },
                    ));
                }
            },
            Form::Supra => {
                let name = mention.name.as_ref()?;
                let words = prose.text[name.bytes.clone()].split(' ');
                let word = words.max_by_key(|word| word.len())?.trim_end_matches([',', '.']);
                let is_meant = |&it: &usize| self.whole_text(it).contains(word) && self.is_called(it, name);
                self.comparisons.update(|count| count + self.named.len() / 100);
                let named = self.named.iter().rev().copied().filter(is_meant);
                match self.likeliest(Vec::from_iter(named.take(8)), pin) {
                    Some(earlier) => earlier,
                    // `Roe v. Wade, supra` cites nothing. Any other may be of a book.
                    None => return name.is_full.then_some(own).filter(|_| !self.is_known_name(word)),
                }
            }
            Form::Id => antecedent.filter(|_| !mention.has_section)?,
            Form::Unreported | Form::Other => return None,
        };
        let Citation { text, target, mut names, hints, pin, .. } = self.read[earlier].citation()?.clone();
        // `Ibid.` and a bare `Id.` mean the same page too.
        let is_same_page = mention.form == Form::Id && !mention.has_odd_pin;
        let pin = own.pin.clone().or(pin.filter(|_| is_same_page).map(|(pin, _)| (pin, own.place.clone())));
        // Both parties of a repeated name must be right, though one is enough to tell which case is meant.
        let is_full = mention.name.as_ref().is_some_and(|name| name.is_full);
        if is_full || names.is_empty() {
            names.extend(own.names.clone());
        }
        Some(Citation { text, target, names, hints, pin, ..own })
    }

    /// Whether a full citation anywhere in the draft has this word in its name.
    fn is_known_name(&self, word: &str) -> bool {
        self.comparisons.update(|count| count + self.mentions.len() / 100);
        let names = self.mentions.iter().filter(|it| it.is_reported()).filter_map(|it| it.name.as_ref());
        names.into_iter().any(|name| self.prose.text[name.bytes.clone()].contains(word))
    }

    /// Gives a citation that has no name the one in its sentence, or else those that it may go with.
    fn with_distant_name(&self, place: usize, mut citation: Citation) -> Citation {
        if !citation.names.is_empty() || citation.is_parallel {
            return citation;
        }
        if let Some(first) = self.outline.history_of(place).and_then(|it| self.read[it].citation()) {
            let names = first.names.iter().chain(&first.hints);
            citation.hints =
                names.flat_map(|it| [Some(it.clone()), it.reversed()]).flatten().take(MOST_HINTS).collect();
        } else if let Some(name) = self.name_in_sentence(place) {
            citation.names.push(name.clone());
        } else {
            citation.hints = self.names_nearby(place);
            let is_same =
                |&&it: &&usize| self.read[it].citation().is_some_and(|it| it.target == citation.target);
            if citation.hints.is_empty()
                && let Some(same) =
                    self.named.iter().rev().find(is_same).and_then(|&it| self.read[it].citation())
            {
                citation.names = same.names.clone();
            }
        }
        citation
    }

    /// Where the writer has last cited a case before this byte.
    fn last_citation_end(&self, at: usize) -> usize {
        let earlier = &self.mentions[..self.mentions.partition_point(|it| it.bytes.start < at)];
        let is_case = |it: &&Mention| !matches!(it.form, Form::Other | Form::Unreported);
        earlier.iter().rev().take(16).find(is_case).map_or(0, |it| it.bytes.end.min(at))
    }

    fn loose_names_in(&self, from: usize, to: usize) -> &[Name] {
        let rest = &self.loose_names[self.loose_names.partition_point(|it| it.bytes.start < from)..];
        &rest[..rest.partition_point(|it| it.bytes.end <= to)]
    }

    /// As in `In Miranda v. Arizona, the Court required warnings. 384 U.S. 436.`, or in `384 U.S. 436 (Miranda v. Arizona)`.
    fn name_in_sentence(&self, place: usize) -> Option<&GivenName> {
        let start = self.mentions[place].bytes.start;
        let floor = self.last_citation_end(start).max(self.prose.paragraph_start(start));
        let sentences = self.outline.sentences_in(floor..start.saturating_sub("See, e. g., ".len()));
        let floor = sentences.last().copied().unwrap_or(floor);
        let end = self.mentions[last_parallel(self.mentions, place)].bytes.end;
        let follows = |name: &&Name| {
            matches!(self.prose.text[end..name.bytes.start].trim(), "," | "(" | ":" | "-" | "–" | "—")
        };
        let only = if let [only] = self.loose_names_in(floor, start) { Some(only) } else { None };
        self.loose_names_in(end, usize::MAX).first().filter(follows).or(only).map(|name| &name.given)
    }

    /// Those of its paragraph that no citation has followed yet. For one that leads a note or follows a block, those before that.
    fn names_nearby(&self, place: usize) -> Vec<GivenName> {
        let start = self.mentions[place].bytes.start;
        let before = |at: usize, paragraphs: usize| {
            let first = (0..paragraphs).fold(at, |at, _| self.prose.paragraph_start(at.saturating_sub(1)));
            let note_start = self.prose.note_at(at).map_or(0, |note| self.prose.notes[note].words.start);
            self.loose_names_in(first.max(note_start).max(self.last_citation_end(at)), at)
        };
        let call = self.note_of(place).map(|note| self.prose.notes[note].call);
        let names = match call {
            Some(call) if before(start, 1).is_empty() => before(call, 1),
            _ => before(start, if self.prose.paragraph_start(start) == start { 2 } else { 1 }),
        };
        names.iter().rev().take(MOST_HINTS).map(|it| it.given.clone()).collect()
    }

    /// A full citation from its name to its last remark.
    fn whole_text(&self, place: usize) -> &str {
        let first = (0..=place).rev().find(|&it| !self.mentions[it].is_parallel).unwrap_or(place);
        &self.prose.text
            [self.mentions[first].bytes.start..self.mentions[last_parallel(self.mentions, place)].tail_end]
    }

    /// Whether the full citation at `place` has this name, or gives it as in `(Brown II)`.
    fn is_called(&self, place: usize, name: &Name) -> bool {
        self.comparisons.update(|count| count + 1);
        let text = &self.prose.text;
        let first = (0..=place).rev().find(|&it| !self.mentions[it].is_parallel).unwrap_or(place);
        let title = self.mentions[first].name.as_ref().map(|own| &text[own.bytes.clone()]);
        title.is_some_and(|title| name.given.fit(title) == Fit::Yes)
            || self
                .whole_text(place)
                .replace(['"', '”'], "")
                .contains(&format!("{})", &text[name.bytes.clone()]))
    }

    fn in_volume(&self, volume: &str, mention: &Mention) -> Option<usize> {
        let all = keys(volume).find_map(|key| self.volumes.get(&key))?;
        let all = all.iter().rev().take(MOST_ANTECEDENTS).copied();
        let is_meant = |&it: &usize| mention.name.as_ref().is_none_or(|name| self.is_called(it, name));
        self.likeliest(all.filter(is_meant).collect(), mention.pin.as_ref().map(|it| &it.0))
    }

    /// Of full citations, the latest first: the one that begins closest before the pin, or else the latest.
    fn likeliest(&self, places: Vec<usize>, pin: Option<&Pin>) -> Option<usize> {
        let distance = |(rank, &place): (usize, &usize)| {
            let (_, first_page) = split_citation(&self.read[place].citation()?.text)?;
            Some((pin?.first_page().checked_sub(first_page)?, rank, place))
        };
        places.iter().enumerate().filter_map(distance).min().map(|it| it.2).or(places.first().copied())
    }
}
