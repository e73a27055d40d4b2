//! The dense stage, and the way from a filter's keyword rows to the dense rows of the same documents.

use fixedbitset::FixedBitSet;
use tidemark_core::{Index, SlotRange};
use tidemark_segment::{Collector, Scored, Stopped};
use tidemark_vector::{DenseCollector, DenseSearch, DenseSegment};
use tidemark_wire::shard::DenseStage;

use super::collector::StageCollector;
use crate::segment;

/// Documents are looked up this many at a time, with their cache misses overlapped.
const BATCH: usize = 64;

pub fn search(
    stage: &DenseStage,
    candidates: u32,
    slots: SlotRange,
    collector: &mut StageCollector<'_, DenseSegment>,
) -> Result<(), Stopped> {
    let dense = &collector.reader.dense;
    let segments: Vec<_> = dense.snapshot.segments.iter().map(|segment| &segment.format).collect();
    let at_most = collector.conditions.as_mut().map(|conditions| conditions.at_most()).transpose()?;
    let search = DenseSearch {
        query: &stage.vector,
        probes: &stage.probes,
        exact: stage.exact,
        candidates,
        slots,
        filing: &dense.snapshot.filings.at(dense.stamp.commit),
        codebooks: &dense.snapshot.filings.codebooks,
    };
    search.run(&segments, &mut Dense { collector, at_most })
}

struct Dense<'c, 'a> {
    collector: &'c mut StageCollector<'a, DenseSegment>,
    at_most: Option<usize>,
}

impl Collector for Dense<'_, '_> {
    #[inline]
    fn threshold(&self) -> f32 {
        self.collector.threshold()
    }

    fn offer(&mut self, segment: usize, rows: &[Scored]) {
        self.collector.offer(segment, rows);
    }

    fn check(&mut self) -> Result<(), Stopped> {
        self.collector.check()
    }
}

impl DenseCollector for Dense<'_, '_> {
    fn eligible(&mut self, segment: usize, row: u32) -> bool {
        self.collector.is_eligible(segment, row)
    }

    fn listing_cost(&self) -> Option<usize> {
        self.at_most.map(|rows| rows * 8)
    }

    fn matching_rows(&mut self) -> Vec<FixedBitSet> {
        let StageCollector { reader, segments, conditions, is_stopped, .. } = &mut *self.collector;
        let conditions = conditions.as_mut().expect("only a search with conditions has matching rows");
        let (table, at) = (&reader.documents.table, reader.view.at);
        let mut matching: Vec<_> =
            segments.iter().map(|segment| FixedBitSet::with_capacity(segment.rows() as usize)).collect();
        let mut versions = Vec::with_capacity(BATCH);
        for (place, keyword) in reader.keyword.snapshot.segments.iter().enumerate() {
            let Ok(rows) = conditions.superset(place) else {
                *is_stopped = true;
                break;
            };
            let rows: Vec<u32> = rows.ones().map(|row| row as u32).collect();
            for batch in rows.chunks(BATCH) {
                batch.iter().for_each(|&row| keyword.prefetch_row(row));
                let visible = batch.iter().filter(|&&row| keyword.is_visible(row, at.keyword));
                let ordinals = visible.map(|&row| keyword.ordinal(row));
                ordinals.clone().for_each(|ordinal| table.prefetch(ordinal));
                versions.clear();
                versions.extend(ordinals.filter_map(|ordinal| {
                    Some((ordinal, table.lock(ordinal).held(Index::Dense, at.dense)?.born()))
                }));
                for location in segment::locate_all(segments, &versions).into_iter().flatten() {
                    matching[location.segment].insert(location.row as usize);
                }
            }
        }
        matching
    }
}
