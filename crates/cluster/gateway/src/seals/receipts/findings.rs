//! What an opened receipt shows of a check's findings.

use std::collections::BTreeSet;

use serde::Deserialize;
use serde_json::value::RawValue;
use tidemark_api::{ApiError, CheckedCitation, Hit, Unchecked, UncheckedKind};
use tidemark_brief::{Draft, Target};
use tidemark_core::limits::MAX_DRAFT_CITATIONS;

use super::contents::Findings;
use crate::{error::unavailable, routes::findings_without_filings};

/// The findings that are shown, and the places of the others among them all, from 1.
pub type Sorted = (Findings, Vec<u32>);

fn has_filing_among(hits: &[Hit]) -> impl Fn(&CheckedCitation) -> bool {
    let shown = BTreeSet::from_iter(hits.iter().map(|hit| &hit.id));
    move |citation| citation.id.as_ref().is_some_and(|id| shown.contains(id))
}

fn is_within(citations: &[CheckedCitation], it: &Unchecked) -> bool {
    let before = &citations[..citations.partition_point(|citation| citation.start <= it.start)];
    before.last().is_some_and(|citation| it.end <= citation.end)
}

fn untested(kind: UncheckedKind, start: u32, end: u32) -> Unchecked {
    Unchecked { start, end, kind, reason: None }
}

fn sort(unchecked: &mut Vec<Unchecked>) {
    unchecked.sort_by_key(|it| (it.start, it.end, it.kind == UncheckedKind::Quotation));
    unchecked.dedup();
}

/// Withholds the citations whose filings are not among the `shown`.
pub fn less_the_hidden((citations, mut unchecked): Findings, shown: &[Hit]) -> Sorted {
    let has_shown_filing = has_filing_among(shown);
    let is_shown = |citation: &CheckedCitation| citation.id.is_none() || has_shown_filing(citation);
    let places = (1..).zip(&citations).filter(|it| !is_shown(it.1)).map(|it| it.0).collect();
    let (citations, withheld): (Vec<_>, Vec<_>) = citations.into_iter().partition(is_shown);
    if !withheld.is_empty() {
        // What was left unchecked can depend on the filing: a doubtful quotation is listed only if that lacks its words.
        unchecked.retain(|it| it.kind != UncheckedKind::Citation || !is_within(&withheld, it));
        // A reason tells what a filing has.
        let others = unchecked.iter_mut().filter(|it| it.may_be_of_a_case() && !is_within(&citations, it));
        others.for_each(|it| it.reason = None);
        let quotations = withheld.iter().flat_map(CheckedCitation::quotations);
        unchecked.extend(quotations.map(|it| untested(UncheckedKind::Quotation, it.start, it.end)));
        sort(&mut unchecked);
    }
    ((citations, unchecked), places)
}

/// For a reader behind another wall, to whom a walled filing must look like an unknown one.
///
/// A filing shapes more than its own finding. It can make a name doubtful, tell two parallel citations apart, or answer for a name
/// elsewhere in the draft. So only what the `shown` filings said is kept, and all the rest is made again from the draft alone.
///
/// A short form with no full citation means the last case before its page, which is an open one only if no walled one lies between.
/// So it is always withheld, and the filings that only such forms named leave `shown`.
pub fn only_of_the_shown(
    (mut citations, mut unchecked): Findings,
    shown: &mut Vec<Hit>,
    request: &RawValue,
) -> Result<Sorted, ApiError> {
    let draft = draft_of(request)?;
    let found = citations.len();
    citations.retain(has_filing_among(shown));
    let is_by_page = |place: usize| matches!(draft.citations[place].target, Target::Page { .. });
    citations.retain(|it| !place_in(&draft, it).is_some_and(is_by_page));
    let named = BTreeSet::from_iter(citations.iter().filter_map(|it| it.id.as_ref()));
    shown.retain(|hit| named.contains(&hit.id));
    let mut is_shown = vec![false; draft.citations.len()];
    citations.iter().filter_map(|it| place_in(&draft, it)).for_each(|place| is_shown[place] = true);
    if citations.len() == found && !is_shown.contains(&false) {
        return Ok(((citations, unchecked), Vec::new()));
    }

    let (mut places, mut made, mut own_quotations) = (Vec::new(), Vec::new(), BTreeSet::new());
    let (mut follows_withheld, mut parallels) = (false, BTreeSet::new());
    for (citation, is_shown) in draft.citations.iter().zip(is_shown) {
        let quotations = citation.quotations.iter().map(|it| (it.place.start, it.place.end));
        follows_withheld = !is_shown || follows_withheld && citation.is_parallel;
        if !is_shown {
            let shown_before = citations.partition_point(|it| it.start < citation.place.start);
            places.push((shown_before + places.len() + 1) as u32);
            made.extend(quotations.map(|(start, end)| untested(UncheckedKind::Quotation, start, end)));
            continue;
        }
        own_quotations.extend(quotations);
        if follows_withheld {
            parallels.insert((citation.place.start, citation.place.end));
        }
    }
    let is_own_quotation = |it: &Unchecked| own_quotations.contains(&(it.start, it.end));
    unchecked.retain(|it| match it.kind {
        UncheckedKind::Quotation => is_own_quotation(it),
        _ => it.reason.is_some() && is_within(&citations, it) && !parallels.contains(&(it.start, it.end)),
    });
    unchecked.extend(findings_without_filings(&draft).1.into_iter().filter(|it| !is_own_quotation(it)));
    unchecked.extend(made);
    unchecked.extend(parallels.into_iter().map(|(start, end)| untested(UncheckedKind::Citation, start, end)));
    sort(&mut unchecked);
    Ok(((citations, unchecked), places))
}

fn draft_of(request: &RawValue) -> Result<Draft, ApiError> {
    #[derive(Deserialize)]
    struct Sent {
        text: String,
    }
    let Sent { text } = serde_json::from_str(request.get())
        .map_err(|error| unavailable(format!("this gateway cannot read the receipt's draft ({error})")))?;
    Draft::read(&text, MAX_DRAFT_CITATIONS)
        .map_err(|error| ApiError::too_large(format!("the receipt's draft {error}")))
}

/// Which of the draft's citations a finding is of. An earlier release may have drawn its bounds otherwise.
fn place_in(draft: &Draft, finding: &CheckedCitation) -> Option<usize> {
    let all = || draft.citations.iter().map(|it| &it.place);
    let overlapping = || all().position(|it| it.start < finding.end && finding.start < it.end);
    all().position(|it| *it == (finding.start..finding.end)).or_else(overlapping)
}
