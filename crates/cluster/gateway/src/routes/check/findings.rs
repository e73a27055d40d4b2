//! Turns what the shards list and hold into findings. Nothing here waits.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use tidemark_api::{
    CheckedCitation, CheckedQuotation, CitationStatus, PinStatus, QuotationStatus, QuotedSource, Unchecked,
    UncheckedKind, UncheckedReason,
};
use tidemark_brief::{
    Citation, Draft, Listed, MOST_FILINGS, Opinion, Quotation, Quoted, Resolved, Shelf, TooHard,
};
use tidemark_core::{DocKey, FieldRoles};
use tidemark_text::Fit;
use tidemark_wire::shard::{Case, Fetched};

use crate::routes::search::{part, star_page};

const SOURCE_BYTES: usize = 2000;
const COURT_FIELD: &str = "court";
/// Of an uncited name with a title, in the whole draft. Each takes some microseconds. Names past that are listed.
const MOST_COMPARISONS: usize = 100_000;

/// The filings that a citation may mean, the likeliest first.
#[derive(Default)]
pub struct Meant {
    pub candidates: Vec<Candidate>,
    naming: Naming,
    /// The citation gives a court or a separate opinion.
    has_author: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Naming {
    #[default]
    Right,
    Missing,
    /// It is missing from a short form, which is the case's only if that has the page.
    ByPage,
    Doubtful,
    Wrong,
}

impl Meant {
    /// Whether a filing's text is needed for its captions: of the parties, the court or the opinions.
    pub fn needs_caption(&self) -> bool {
        self.is_misnamed() || self.has_author
    }

    fn is_misnamed(&self) -> bool {
        matches!(self.naming, Naming::Doubtful | Naming::Wrong)
    }
}

pub struct Candidate {
    pub key: DocKey,
    /// Its own, in the reporter that the draft cites.
    pub citation: String,
    title: Option<String>,
    year: Option<i16>,
}

/// A filing, and what its text says of the citations at some places of the draft.
pub struct Tested {
    filing: Fetched,
    verdicts: BTreeMap<usize, Verdict>,
}

#[derive(Clone, Default)]
struct Verdict {
    has_pages: Option<bool>,
    /// The filing's caption has the citation's names.
    has_names: bool,
    /// The filing is of the citation's court.
    has_court: bool,
    /// Its quotations, or else its pages, are in another of the filing's opinions than the draft says.
    is_misattributed: bool,
    /// One for each of the citation's, with whether its sense may be changed.
    quotations: Vec<(CheckedQuotation, bool)>,
}

/// What the citations at these places mean, among the cases of their shelf.
pub fn choose(draft: &Draft, shelf: &Shelf, cases: &[Case], places: &[usize]) -> Vec<(usize, Meant)> {
    let shelved =
        shelf.with(cases.iter().map(|case| Listed { titles: &case.titles, citations: &case.citations }));
    let candidate = |place: usize| Candidate {
        key: cases[place].key,
        citation: shelved.citation(place).into(),
        title: cases[place].titles.first().cloned(),
        year: cases[place].year,
    };
    let meant = |citation: &Citation| {
        let (places, naming) = match shelved.resolve(citation) {
            Resolved::Named(all) => (all, Naming::Right),
            Resolved::Unnamed(all) => (all, Naming::Missing),
            Resolved::IfPaged(place) => (vec![place], Naming::ByPage),
            Resolved::Doubtful(all) => (all, Naming::Doubtful),
            Resolved::Misnamed(place) => (vec![place], Naming::Wrong),
            Resolved::Unknown => return Meant::default(),
        };
        Meant {
            candidates: places.into_iter().map(candidate).collect(),
            naming,
            has_author: citation.court.is_some() || citation.voice.is_separate(),
        }
    };
    places.iter().map(|&place| (place, meant(&draft.citations[place]))).collect()
}

fn checked(quotation: &Quotation, quoted: Quoted, text: &str) -> CheckedQuotation {
    let source = |bytes: Range<usize>| {
        let (start, own) = (text[..bytes.start].chars().count() as u32, &text[bytes]);
        let end = start + own.chars().count() as u32;
        QuotedSource { start, end, text: own[..own.floor_char_boundary(SOURCE_BYTES)].into() }
    };
    let (page, last_page) =
        quoted.pages.map(|[first, last]| (first.clone(), (first != last).then_some(last))).unzip();
    CheckedQuotation {
        start: quotation.place.start,
        end: quotation.place.end,
        status: if quoted.is_found { QuotationStatus::Found } else { QuotationStatus::NotFound },
        page: page.map(star_page),
        last_page: last_page.flatten().map(star_page),
        pin: quoted.is_pin_right.map(|is_right| if is_right { PinStatus::Right } else { PinStatus::Wrong }),
        part: quoted.part.map(part),
        source: quoted.source.map(source),
    }
}

impl Tested {
    pub fn bare(filing: Fetched) -> Self {
        Self { filing, verdicts: BTreeMap::new() }
    }

    /// `citations` are places in the draft, each with the filing's citation that it means.
    pub fn of(
        filing: Fetched,
        text: &str,
        roles: &FieldRoles,
        draft: &Draft,
        citations: &[(usize, String)],
    ) -> Result<Self, TooHard> {
        let [values, courts] =
            tidemark_fields::values_of(&filing.fields, [&roles.citation, &COURT_FIELD.into()]);
        let courts = Vec::from_iter(courts.iter().map(|value| &**value));
        let mut opinion = Opinion::new(text, &Vec::from_iter(values.iter().map(|value| &**value)));
        let (mut verdicts, caption) = (BTreeMap::new(), opinion.caption());
        for (place, own) in citations {
            let Citation { pin, quotations, court, voice, .. } = &draft.citations[*place];
            let pin = pin.as_ref().map(|it| &it.0);
            let mut is_misattributed = quotations.is_empty() && opinion.is_misattributed(own, pin, voice);
            let mut find = |it| {
                let quoted = opinion.find(it, own, pin)?;
                let is_altered = quoted.is_altered;
                is_misattributed |= quoted.is_misattributed;
                Ok((checked(it, quoted, text), is_altered))
            };
            let quotations = quotations.iter().map(|it| find(&**it)).collect::<Result<_, _>>()?;
            let has_pages = pin.and_then(|pin| opinion.has_pages(own, pin));
            let has_names = draft.citations[*place].fit(caption.as_slice()) == Fit::Yes;
            let has_court = court.as_ref().is_some_and(|it| it.0.is_of(text, &courts));
            verdicts
                .insert(*place, Verdict { has_pages, has_names, has_court, is_misattributed, quotations });
        }
        Ok(Self { filing, verdicts })
    }
}

#[derive(Default)]
pub struct Report {
    pub citations: Vec<CheckedCitation>,
    pub unchecked: Vec<Unchecked>,
    /// The filings that the findings name.
    pub named: BTreeMap<DocKey, Fetched>,
}

/// One of the filings that a citation may mean, and what it says.
type Witness<'a> = (&'a Candidate, &'a Fetched, &'a Verdict);

impl Report {
    pub fn of(draft: &Draft, meant: &[Meant], tested: &BTreeMap<DocKey, Tested>) -> Self {
        let mut report = Self::default();
        for (place, kind) in &draft.unchecked {
            match kind {
                tidemark_brief::Unchecked::Citation | tidemark_brief::Unchecked::Number => {
                    report.list_citation(place, None)
                }
                tidemark_brief::Unchecked::Quotation => report.list_quotation(place, None),
                tidemark_brief::Unchecked::OtherSource => {
                    report.list_quotation(place, Some(UncheckedReason::OtherSource))
                }
            }
        }
        let unread = Verdict::default();
        for (place, (citation, own)) in draft.citations.iter().zip(meant).enumerate() {
            let mut witnesses = Vec::from_iter(own.candidates.iter().filter_map(|candidate| {
                let Tested { filing, verdicts } = tested.get(&candidate.key)?;
                Some((candidate, filing, verdicts.get(&place).unwrap_or(&unread)))
            }));
            let is_captioned = own.is_misnamed() && witnesses.iter().any(|it| it.2.has_names);
            witnesses.retain(|it| !is_captioned || it.2.has_names);
            let is_apart = |before: &Meant| {
                let is_shared = |it: &Candidate| before.candidates.iter().any(|other| other.key == it.key);
                !before.candidates.is_empty()
                    && !own.candidates.is_empty()
                    && !own.candidates.iter().any(is_shared)
            };
            if citation.is_parallel
                && meant[..place]
                    .iter()
                    .rev()
                    .zip(draft.citations[..=place].iter().rev())
                    .take_while(|it| it.1.is_parallel)
                    .any(|it| is_apart(it.0))
            {
                report.list_citation(&citation.place, Some(UncheckedReason::Parallel));
            }
            report.add(citation, if is_captioned { Naming::Right } else { own.naming }, &witnesses);
        }
        report.list_uncited_names(draft);
        report.unchecked.sort_by_key(|it| (it.start, it.end));
        report.unchecked.dedup_by_key(|it| (it.start, it.end));
        report
    }

    fn list_citation(&mut self, place: &Range<u32>, reason: Option<UncheckedReason>) {
        self.unchecked.push(Unchecked {
            start: place.start,
            end: place.end,
            kind: UncheckedKind::Citation,
            reason,
        });
    }

    fn list_quotation(&mut self, place: &Range<u32>, reason: Option<UncheckedReason>) {
        self.unchecked.push(Unchecked {
            start: place.start,
            end: place.end,
            kind: UncheckedKind::Quotation,
            reason,
        });
    }

    /// Those that are not the title of a case that the draft cites.
    fn list_uncited_names(&mut self, draft: &Draft) {
        let found = self.citations.iter().filter(|it| it.status == CitationStatus::Found);
        let titles = BTreeSet::from_iter(found.filter_map(|it| it.title.clone()));
        let (mut known, mut room) = (BTreeMap::new(), MOST_COMPARISONS);
        for name in &draft.names {
            let is_cited = *known.entry(&name.text).or_insert_with(|| {
                titles.iter().take(room).inspect(|_| room -= 1).any(|title| name.is_of(title))
            });
            if !is_cited {
                self.list_citation(&name.place, None);
            }
        }
    }

    fn name(
        &mut self,
        finding: &mut CheckedCitation,
        &(candidate, filing, _): &Witness<'_>,
        status: CitationStatus,
    ) {
        self.named.entry(candidate.key).or_insert_with(|| filing.clone());
        (finding.status, finding.citation) = (status, candidate.citation.clone());
        (finding.id, finding.title) = (Some(filing.id.clone()), candidate.title.clone());
    }

    fn add(&mut self, citation: &Citation, naming: Naming, witnesses: &[Witness<'_>]) {
        // A case may be here several times: as each of its opinions, or once with pages or with more of its text.
        let best =
            witnesses.iter().min_by_key(|(_, _, Verdict { has_pages, quotations, is_misattributed, .. })| {
                let count = |is_so: fn(&CheckedQuotation) -> bool| {
                    quotations.iter().filter(|it| is_so(&it.0)).count()
                };
                let pages = has_pages.map_or(1, |has_them| if has_them { 0 } else { 2 });
                (
                    count(|it| it.status == QuotationStatus::NotFound),
                    count(CheckedQuotation::has_fault),
                    pages,
                    *is_misattributed,
                    count(|it| it.page.is_none()),
                )
            });
        let all_pages = || witnesses.iter().map(|it| it.2.has_pages);
        let has_pages = match all_pages().any(|it| it == Some(true)) {
            true => Some(true),
            false => all_pages().all(|it| it == Some(false)).then_some(false),
        };
        // A filing that lacks the page or the words too is surely not what the draft says.
        let lacks_words = |(_, _, verdict): &Witness<'_>| {
            citation
                .quotations
                .iter()
                .zip(&verdict.quotations)
                .any(|(own, it)| own.is_sure && it.0.has_fault())
        };
        let is_belied =
            !witnesses.is_empty() && (has_pages == Some(false) || witnesses.iter().all(lacks_words));
        let naming = if naming == Naming::Doubtful && is_belied { Naming::Wrong } else { naming };
        let mut finding = CheckedCitation {
            start: citation.place.start,
            end: citation.place.end,
            citation: citation.text.clone(),
            status: CitationStatus::NotFound,
            name_in_doubt: false,
            id: None,
            title: None,
            pin: None,
            other_year: None,
            quotation: None,
            other_quotations: Vec::new(),
        };
        if naming == Naming::Doubtful || (naming == Naming::ByPage && has_pages.is_none()) {
            self.list_citation(&citation.place, Some(UncheckedReason::Name));
            citation.quotations.iter().for_each(|it| self.list_quotation(&it.place, None));
            // A client that reads only faults must not take it for sound.
            if let Some(witness) = best.filter(|_| naming == Naming::Doubtful) {
                self.name(&mut finding, witness, CitationStatus::NameDiffers);
                self.citations.push(CheckedCitation { name_in_doubt: true, ..finding });
            }
            return;
        }
        let best = best.filter(|_| naming != Naming::ByPage || has_pages == Some(true));
        if let Some(witness @ (candidate, ..)) = best {
            let status =
                if naming == Naming::Wrong { CitationStatus::NameDiffers } else { CitationStatus::Found };
            self.name(&mut finding, witness, status);
            finding.pin = (has_pages == Some(false)).then_some(PinStatus::Wrong);
            let years = citation.year.as_ref().zip(candidate.year);
            // Old cases are cited by their term, which may be the year before.
            finding.other_year = years.filter(|(given, own)| given.0.abs_diff(*own) > 1).map(|it| it.1);
        }
        for (place, quotation) in citation.quotations.iter().enumerate() {
            let unfound = || (checked(quotation, Quoted::default(), ""), false);
            let (own, is_altered) =
                best.and_then(|it| it.2.quotations.get(place).cloned()).unwrap_or_else(unfound);
            let has_it =
                |witness: &Witness<'_>| witness.2.quotations.get(place).is_some_and(|it| !it.0.has_fault());
            let may_be_elsewhere = witnesses.len() == MOST_FILINGS || witnesses.iter().any(has_it);
            match own.has_fault() {
                true if !quotation.is_sure || may_be_elsewhere => self.list_quotation(&quotation.place, None),
                false if is_altered => self.list_quotation(&quotation.place, Some(UncheckedReason::Altered)),
                _ => finding.other_quotations.push(own),
            }
        }
        if finding.status == CitationStatus::Found {
            self.list_untested_parts(citation, &finding, naming, has_pages, best.and_then(|it| it.0.year));
            if let Some((_, place)) =
                citation.court.as_ref().filter(|_| !witnesses.iter().any(|it| it.2.has_court))
            {
                self.list_citation(place, Some(UncheckedReason::Court));
            }
            if best.is_some_and(|it| it.2.is_misattributed) {
                self.list_citation(&citation.place, Some(UncheckedReason::Part));
            }
        }
        let all = finding.other_quotations.iter().enumerate();
        let first = all.min_by_key(|(_, it)| {
            (it.status == QuotationStatus::Found, !it.has_fault(), it.end.abs_diff(finding.start))
        });
        finding.quotation = first.map(|it| it.0).map(|place| finding.other_quotations.remove(place));
        self.citations.push(finding);
    }

    fn list_untested_parts(
        &mut self,
        citation: &Citation,
        finding: &CheckedCitation,
        naming: Naming,
        has_pages: Option<bool>,
        year: Option<i16>,
    ) {
        if matches!(naming, Naming::Missing | Naming::ByPage) {
            self.list_citation(&citation.place, Some(UncheckedReason::Name));
        }
        let is_unplaced =
            finding.quotations().any(|it| it.status == QuotationStatus::Found && it.pin.is_none());
        if let Some((_, place)) =
            citation.pin.as_ref().filter(|_| finding.pin.is_none() && (has_pages.is_none() || is_unplaced))
        {
            self.list_citation(place, Some(UncheckedReason::Page));
        }
        if let Some((_, place)) =
            citation.year.as_ref().filter(|it| Some(it.0) != year && finding.other_year.is_none())
        {
            self.list_citation(place, Some(UncheckedReason::Year));
        }
    }
}
