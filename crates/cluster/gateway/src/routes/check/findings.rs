//! Turns what the shards list and hold into findings. Nothing here waits.

use std::{collections::BTreeMap, ops::Range};

use tidemark_api::{
    CheckedCitation, CheckedQuotation, CitationStatus, PinStatus, QuotationStatus, QuotedSource, Unchecked,
    UncheckedKind,
};
use tidemark_brief::{Citation, Draft, Listed, Opinion, Quotation, Quoted, Resolved, Shelf, TooHard};
use tidemark_core::{DocKey, FieldRoles};
use tidemark_wire::shard::{Case, Fetched};

use crate::routes::search::{part, star_page};

const SOURCE_BYTES: usize = 2000;

/// The filings that a citation may mean, the likeliest first.
#[derive(Default)]
pub struct Meant {
    pub candidates: Vec<Candidate>,
    is_misnamed: bool,
    needs_page: bool,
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
    /// One for each of the citation's.
    quotations: Vec<CheckedQuotation>,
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
    let one = |place| Meant { candidates: vec![candidate(place)], ..Meant::default() };
    let meant = |citation| match shelved.resolve(citation) {
        Resolved::Named(all) => {
            Meant { candidates: all.into_iter().map(candidate).collect(), ..Meant::default() }
        }
        Resolved::IfPaged(place) => Meant { needs_page: true, ..one(place) },
        Resolved::Misnamed(place) => Meant { is_misnamed: true, ..one(place) },
        Resolved::Unknown => Meant::default(),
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
        let [values] = tidemark_fields::values_of(&filing.fields, [&roles.citation]);
        let mut opinion = Opinion::new(text, &Vec::from_iter(values.iter().map(|value| &**value)));
        let mut verdicts = BTreeMap::new();
        for (place, own) in citations {
            let Citation { pin, quotations, .. } = &draft.citations[*place];
            let mut find = |it| Ok(checked(it, opinion.find(it, own, pin.as_ref())?, text));
            let quotations = quotations.iter().map(|it| find(&**it)).collect::<Result<_, _>>()?;
            let has_pages = pin.as_ref().and_then(|pin| opinion.has_pages(own, pin));
            verdicts.insert(*place, Verdict { has_pages, quotations });
        }
        Ok(Self { filing, verdicts })
    }
}

/// The findings, what is unchecked, and the filings that the findings name.
pub fn report(
    draft: &Draft,
    meant: &[Meant],
    tested: BTreeMap<DocKey, Tested>,
) -> (Vec<CheckedCitation>, Vec<Unchecked>, Vec<Fetched>) {
    let unchecked = |place: &Range<u32>, kind| Unchecked { start: place.start, end: place.end, kind };
    let mut rest = Vec::from_iter(draft.unchecked.iter().map(|(place, kind)| match kind {
        tidemark_brief::Unchecked::Citation => unchecked(place, UncheckedKind::Citation),
        tidemark_brief::Unchecked::Quotation => unchecked(place, UncheckedKind::Quotation),
    }));
    let (mut findings, mut named) = (Vec::new(), BTreeMap::new());
    for (place, (citation, meant)) in draft.citations.iter().zip(meant).enumerate() {
        let each = meant.candidates.iter().filter_map(|candidate| {
            let Tested { filing, verdicts } = tested.get(&candidate.key)?;
            let verdict = verdicts.get(&place).cloned().unwrap_or_default();
            (!meant.needs_page || verdict.has_pages == Some(true)).then_some((candidate, filing, verdict))
        });
        // A case may be here twice, once with pages or with more of its text.
        let best = each.min_by_key(|(_, _, Verdict { quotations, .. })| {
            let count =
                |is_so: fn(&CheckedQuotation) -> bool| quotations.iter().filter(|it| is_so(it)).count();
            (count(|it| it.status == QuotationStatus::NotFound), count(|it| it.page.is_none()))
        });
        let mut finding = CheckedCitation {
            start: citation.place.start,
            end: citation.place.end,
            citation: citation.text.clone(),
            status: CitationStatus::NotFound,
            id: None,
            title: None,
            pin: None,
            other_year: None,
            quotation: None,
            other_quotations: citation
                .quotations
                .iter()
                .map(|it| checked(it, Quoted::default(), ""))
                .collect(),
        };
        if let Some((candidate, filing, verdict)) = best {
            named.entry(candidate.key).or_insert_with(|| filing.clone());
            finding.status =
                if meant.is_misnamed { CitationStatus::NameDiffers } else { CitationStatus::Found };
            finding.citation = candidate.citation.clone();
            (finding.id, finding.title) = (Some(filing.id.clone()), candidate.title.clone());
            finding.pin = (verdict.has_pages == Some(false)).then_some(PinStatus::Wrong);
            // Old cases are cited by their term, which may be the year before.
            finding.other_year =
                candidate.year.filter(|&own| citation.year.is_some_and(|it| it.abs_diff(own) > 1));
            finding.other_quotations = verdict.quotations;
        }
        let mut sure = citation.quotations.iter().map(|it| it.is_sure);
        finding.other_quotations.retain(|it| {
            let stays = sure.next() == Some(true) || !it.has_fault();
            rest.extend((!stays).then(|| unchecked(&(it.start..it.end), UncheckedKind::Quotation)));
            stays
        });
        let all = finding.other_quotations.iter().enumerate();
        let first = all.min_by_key(|(_, it)| {
            (it.status == QuotationStatus::Found, !it.has_fault(), it.end.abs_diff(finding.start))
        });
        finding.quotation = first.map(|it| it.0).map(|place| finding.other_quotations.remove(place));
        findings.push(finding);
    }
    rest.sort_by_key(|it| it.start);
    rest.dedup();
    (findings, rest, named.into_values().collect())
}
