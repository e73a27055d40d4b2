//! The quads that a filter leaves of a segment, and the prefetches that go ahead of a sweep through them.
//!
//! They lie in short runs, so a sweep cannot ask for the bytes that follow its own.

use super::plan::Plan;
use crate::postings::Sketch;

/// About this many quads of all the swept sketches together are on their way from memory.
const QUADS_IN_FLIGHT: usize = 32;
const NEAREST: usize = 3;
const FURTHEST: usize = 12;

#[derive(Default)]
pub(super) struct Route {
    /// Empty if the sweep takes every quad.
    quads: Vec<u32>,
    /// The place of the next to be swept.
    next: usize,
    /// How many places ahead the cells are asked for. Where they start is asked for twice as far ahead.
    lead: usize,
}

impl Route {
    pub fn begin_segment(&mut self, plan: &Plan<'_>) {
        self.quads.clear();
        self.quads.extend(plan.quads.iter().flat_map(|quads| quads.ones()).map(|quad| quad as u32));
        self.next = 0;
    }

    #[inline(always)]
    pub fn is_on(&self) -> bool {
        !self.quads.is_empty()
    }

    /// Begins a window at `quad`. Of the `swept` sketches, the `new` ones have nothing on its way.
    #[inline(always)]
    pub fn enter<'a>(
        &mut self,
        quad: usize,
        swept: usize,
        new: impl Iterator<Item = &'a Sketch<'a>> + Clone,
    ) {
        self.lead = (QUADS_IN_FLIGHT / swept.max(1)).clamp(NEAREST, FURTHEST);
        self.next = self.quads.partition_point(|&own| (own as usize) < quad);
        let coming = self.quads[self.next..].iter().map(|&quad| quad as usize);
        for sketch in new.clone() {
            coming.clone().take(2 * self.lead).for_each(|quad| sketch.prefetch_quad_start(quad));
        }
        for sketch in new {
            coming.clone().take(self.lead).for_each(|quad| sketch.prefetch_quad(quad));
        }
    }

    /// Moves past one quad. Only the starts are asked for of the sketch that will be `probed` first.
    #[inline(always)]
    pub fn step(&mut self, swept: &[(Sketch<'_>, f32)], probed: Option<&Sketch<'_>>) {
        let ahead = |places: usize| self.quads[(self.next + places).min(self.quads.len() - 1)] as usize;
        let near = ahead(self.lead);
        let far = ahead(2 * self.lead);
        for (sketch, _) in swept {
            sketch.prefetch_quad_start(far);
            sketch.prefetch_quad(near);
        }
        if let Some(sketch) = probed {
            sketch.prefetch_quad_start(near);
        }
        self.next += 1;
    }
}
