//! The keyword stage.

use fixedbitset::FixedBitSet;
use tidemark_keyword::{Matches, Source};
use tidemark_requests::KeywordStage;
use tidemark_segment::Stopped;

use super::{
    Reader, check,
    collector::{Stage, StageCollector},
    conditions::SegmentFilters,
    gone::Remaining,
    scarce::{Pass, Scarcity},
};
use crate::{Store, formats::KeywordFormat};

/// The segments that may have rows at the view, each with the filter, or with `rows` in its place.
fn sources<'a>(
    reader: &'a Reader<'_>,
    filters: Option<&'a SegmentFilters<'_>>,
    rows: Option<&'a [FixedBitSet]>,
) -> Vec<Source<'a>> {
    // A replica may be well ahead of the view, and its newest segments then have nothing to offer.
    let segments = reader.keyword.snapshot.segments.iter();
    let begun = segments.take_while(|segment| segment.span().first <= reader.view.at.keyword);
    let sources = begun.enumerate().map(|(place, segment)| Source {
        segment: &segment.format.text,
        filter: rows.map(|rows| &rows[place] as _).or(filters.map(|filters| filters.of_segment(place))),
    });
    sources.collect()
}

/// If the query has a condition or a very short root, the rows that match and pass the filter. Both stages may use them.
pub(super) fn matches<'a>(
    reader: &'a Reader<'_>,
    stage: &'a KeywordStage,
    filters: Option<&'a SegmentFilters<'_>>,
    stop: &dyn Fn() -> bool,
) -> Result<Option<Matches<'a>>, Stopped> {
    let (query, statistics) = (&stage.query, &stage.statistics);
    if query.condition().is_none() && !query.terms().iter().any(|term| term.root) {
        return Ok(None);
    }
    let sources = sources(reader, filters, None);
    let find = || Matches::new(&sources, query, statistics, &mut || check(stop));
    Matches::suits(&sources, query, statistics).then(find).transpose()
}

pub(super) fn search(
    store: &Store,
    stage: &KeywordStage,
    filters: Option<&SegmentFilters<'_>>,
    mut matches: Option<&mut Matches<'_>>,
    scarcity: Option<&Scarcity>,
    mut collector: StageCollector<'_, KeywordFormat>,
) -> Result<Stage, Stopped> {
    let (reader, segments) = (collector.reader, collector.segments);
    let mut search = |pass, rows: Option<&[FixedBitSet]>| {
        collector.pass = pass;
        if let Some(matches) = &mut matches {
            return matches.rank(rows, &mut collector);
        }
        let mut sources = sources(reader, filters, rows);
        let remaining = sources.iter().zip(segments.iter()).map(|(source, segment)| {
            segment
                .gone
                .at(reader.documents, reader.view.at)
                .map(|gone| Remaining { filter: source.filter, gone })
        });
        let remaining = Vec::from_iter(remaining);
        for (source, remaining) in sources.iter_mut().zip(&remaining) {
            source.filter = remaining.as_ref().map(|remaining| remaining as _).or(source.filter);
        }
        tidemark_keyword::search(&sources, &stage.query, &stage.statistics, &mut collector)
    };
    let outcome = if let Some(scarcity) = scarcity
        && let Some(mut rare) = scarcity.rare_rows(reader, segments)
    {
        if let Some(filters) = filters {
            rare.iter_mut().enumerate().for_each(|(place, rare)| *rare &= filters.rows(place));
        }
        search(Pass::Rare(scarcity.lacks_plenty), Some(&rare))
            .and_then(|()| search(Pass::Plentiful(scarcity.lacks_plenty), None))
    } else {
        search(Pass::All, None)
    };
    // What it has weeded by then is of use to others even if it is stopped.
    std::mem::take(&mut collector.weeded).leave_with_segments(store, &collector);
    outcome.and_then(|()| collector.finish())
}
