//! The keyword stage.

use fixedbitset::FixedBitSet;
use tidemark_keyword::Source;
use tidemark_requests::{Gather, KeywordStage};
use tidemark_segment::Stopped;

use super::{
    Reader,
    collector::{Stage, StageCollector},
    conditions::SegmentFilters,
    scarce::{Pass, Scarcity},
};

pub(super) fn search(
    reader: &Reader<'_>,
    request: &Gather,
    stage: &KeywordStage,
    filters: Option<&SegmentFilters<'_>>,
    scarcity: Option<&Scarcity>,
    stop: &dyn Fn() -> bool,
) -> Result<Stage, Stopped> {
    let segments = &reader.keyword.snapshot.segments;
    let mut collector = StageCollector::new(reader, segments, request, None, stop);
    let mut search = |pass, rows: Option<&[FixedBitSet]>| {
        // A replica may be well ahead of the view, and its newest segments then have nothing to offer.
        let begun = segments.iter().take_while(|segment| segment.span().first <= reader.view.at.keyword);
        let sources = begun.enumerate().map(|(place, segment)| Source {
            segment: &segment.format.text,
            filter: rows.map(|rows| &rows[place] as _).or(filters.map(|filters| filters.of_segment(place))),
        });
        collector.pass = pass;
        tidemark_keyword::search(
            &sources.collect::<Vec<_>>(),
            &stage.query,
            &stage.statistics,
            &mut collector,
        )
    };
    if let Some(scarcity) = scarcity
        && let Some(mut rare) = scarcity.rare_rows(reader, segments)
    {
        if let Some(filters) = filters {
            rare.iter_mut().enumerate().for_each(|(place, rare)| *rare &= filters.rows(place));
        }
        search(Pass::Rare(scarcity.lacks_plenty), Some(&rare))?;
        search(Pass::Plentiful(scarcity.lacks_plenty), None)?;
    } else {
        search(Pass::All, None)?;
    }
    collector.finish()
}
