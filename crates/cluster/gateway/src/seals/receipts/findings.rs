//! What an opened receipt shows of a check's findings.

use std::collections::BTreeSet;

use tidemark_api::{CheckedCitation, OpenedReceipt, Unchecked, UncheckedKind, UncheckedReason};

use super::contents::Findings;

/// Adds the citations whose filings are among the hits of `opened`, and lists the others as withheld.
///
/// Behind another wall, a walled filing must look like an unknown one. So there a citation that was not found is withheld too.
pub fn add_findings(opened: &mut OpenedReceipt, (citations, mut unchecked): Findings, is_from_beyond: bool) {
    let shown = BTreeSet::from_iter(opened.hits.iter().map(|hit| &hit.id));
    let is_shown =
        |citation: &CheckedCitation| citation.id.as_ref().map_or(!is_from_beyond, |id| shown.contains(id));
    opened.withheld = (1..).zip(&citations).filter(|it| !is_shown(it.1)).map(|it| it.0).collect();
    let (citations, withheld): (Vec<_>, Vec<_>) = citations.into_iter().partition(is_shown);

    // What was left unchecked can depend on the filing: a doubtful quotation is listed only if that lacks its words.
    let is_of_withheld = |it: &Unchecked| {
        let before = &withheld[..withheld.partition_point(|citation| citation.start <= it.start)];
        it.kind == UncheckedKind::Citation && before.last().is_some_and(|citation| it.end <= citation.end)
    };
    unchecked.retain(|it| !is_of_withheld(it));
    // A reason tells what a filing has, and a name is in doubt only beside a filing that is not among the hits.
    if is_from_beyond || !withheld.is_empty() {
        let is_of_shown = |it: &Unchecked| {
            let before = &citations[..citations.partition_point(|citation| citation.start <= it.start)];
            before.last().is_some_and(|citation| it.end <= citation.end)
        };
        unchecked.retain(|it| !is_from_beyond || it.reason != Some(UncheckedReason::Name) || is_of_shown(it));
        unchecked
            .iter_mut()
            .filter(|it| it.may_be_of_a_case() && !is_of_shown(it))
            .for_each(|it| it.reason = None);
    }
    let quotations = withheld.iter().flat_map(CheckedCitation::quotations);
    unchecked.extend(quotations.map(|it| Unchecked {
        start: it.start,
        end: it.end,
        kind: UncheckedKind::Quotation,
        reason: None,
    }));
    if !withheld.is_empty() {
        unchecked.sort_by_key(|it| (it.start, it.end, it.kind == UncheckedKind::Quotation));
        unchecked.dedup();
    }
    (opened.citations, opened.unchecked) = (Some(citations), Some(unchecked));
}
