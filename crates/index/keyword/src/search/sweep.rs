//! Adds up the bounds of a window's rows, and finds those that reach the threshold.
//!
//! Each row has a byte. The rare lists are [scattered](super::scatter) over those, and the sketches are added a strip
//! of 256 rows at a time, heaviest first. A strip is *alive* while one of its rows that passes the filter could still
//! reach the threshold with all the sketches that are left.
//!
//! The first few sketches are *swept*: each quad goes through them all with its sums in registers, and they are
//! read from end to end. The others are *probed* one after another, only in the strips that are still alive. How many
//! are swept follows from how many strips stayed alive in the last window. It changes the time, never the answer.

use fixedbitset::Block;

use super::{
    kernels::{Kernels, Sums},
    plan::Plan,
    scatter::{STRIPS, Scatter},
    stream::grow,
    window::{Table, Window, ZONES, Zone},
};
use crate::{
    encoding::ones,
    postings::{FullQuads, PackedQuads, QUAD, Quads, STRETCH, STRIP_ROWS, Sketch},
};

/// Probing a strip costs about as much as sweeping this many.
const PROBE_COST: usize = 6;
/// One sketch fewer is swept once fewer than one strip in this many stays alive.
const FEW_ALIVE: usize = 24;
/// A filter that passes less than this share of the rows is applied as masks. So is any other, once it has turned
/// away a finalist for every so many strips of a window. Until then, testing the finalists is cheaper.
const MASKED_SHARE: f32 = 0.04;
const FAILING_ONE_IN: usize = 8;
/// Up to this many probes are prefetched at once, though most will turn out needless, to wait for memory only once.
const FEW_PROBES: usize = 96;

const FIRST_OF_QUADS: u64 = 0x1111_1111_1111_1111;

/// A bit for each row of a strip.
type Bits = [Block; 4];

#[derive(Clone, Copy, Default)]
struct Alive {
    strip: u16,
    /// Its place in [`Survivors::sums`].
    slot: u16,
}

/// The strips of a window that are alive, ascending.
#[derive(Default)]
struct Survivors {
    /// Only the first `count` mean anything.
    strips: Vec<Alive>,
    count: usize,
    sums: Vec<Sums>,
}

/// The sketches that are swept in a window, each with its table for each zone.
struct Swept<'a> {
    packed: Vec<(PackedQuads<'a>, &'a [Table; ZONES])>,
    full: Vec<(FullQuads<'a>, &'a [Table; ZONES])>,
}

#[derive(Default)]
pub(super) struct Sweep {
    pub scatter: Scatter,
    /// For each strip of the window, the rows that may pass the filter, if it is masked.
    passing: Vec<Bits>,
    /// The filter has turned away so many rows that masks are worth their cost.
    needs_masks: bool,
    alive: Survivors,
    /// The terms before this rank are swept.
    swept_ranks: usize,
    /// How many sketches were swept in the segment's last window, which left their next quads on their way.
    streaming: usize,
}

impl Sweep {
    pub fn begin_search(&mut self) {
        (self.swept_ranks, self.needs_masks) = (1, false);
    }

    pub fn begin_segment(&mut self, plan: &Plan<'_>) {
        self.streaming = 0;
        self.scatter.begin_segment(plan);
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.alive.sums) + self.scatter.bytes()
    }

    /// Appends the rows that reach the threshold and pass the filter, ascending. Returns roughly the nanoseconds
    /// that it took.
    #[inline(always)]
    pub fn run(
        &mut self,
        kernels: impl Kernels,
        plan: &Plan<'_>,
        window: &Window,
        finalists: &mut Vec<u32>,
    ) -> usize {
        let swept = plan.sketch_ranks.partition_point(|&rank| rank < self.swept_ranks);
        let first_quad = window.base_quad() + window.strips().start / QUAD;
        for (sketch, _) in plan.sketches[..swept].iter().skip(std::mem::replace(&mut self.streaming, swept)) {
            sketch.prefetch_sweep(first_quad);
        }
        if let Some((next, _)) = plan.sketches.get(swept) {
            next.prefetch_starts(first_quad..window.base_quad() + window.strips().end.div_ceil(QUAD));
        }
        let is_masked = plan.filter.is_some() && (self.needs_masks || plan.share < MASKED_SHARE);
        let is_sifted = if is_masked { self.sift(plan, window) } else { plan.filter.is_none() };
        let mut work = 100 * plan.lists.len() + apart!(kernels, self.scatter.load(kernels, plan, window));
        let wanted = apart!(kernels, self.sweep(kernels, plan, window, swept, is_masked));
        work += swept * wanted + window.strips().len();
        plan.prefetch_after(window);

        let mut enough = swept;
        if self.alive.count * FEW_ALIVE < wanted {
            enough = swept.saturating_sub(1);
        }
        let mut is_prefetched = false;
        for sketch in swept..plan.sketches.len() {
            if self.alive.count == 0 {
                break;
            }
            if self.alive.count * PROBE_COST > wanted {
                enough = sketch + 1;
            }
            if !is_prefetched && sketch > swept {
                is_prefetched = self.alive.count * (plan.sketches.len() - sketch) <= FEW_PROBES;
                let end = if is_prefetched { plan.sketches.len() } else { sketch + 1 };
                for (sketch, _) in &plan.sketches[sketch..end] {
                    self.alive.strips(0, window).for_each(|strip| sketch.prefetch_strip(strip));
                }
            }
            if !is_prefetched {
                let is_last = self.alive.count * (plan.sketches.len() - sketch) <= 3 * FEW_PROBES;
                for (later, _) in
                    plan.sketches[sketch + 1..].iter().take(if is_last { usize::MAX } else { 1 })
                {
                    self.alive.strips(0, window).for_each(|strip| later.prefetch_start(strip));
                }
            }
            work += 16 * self.alive.count;
            apart!(kernels, self.probe(kernels, plan, window, sketch, is_masked));
        }
        if enough != swept {
            self.swept_ranks = enough.checked_sub(1).map_or(0, |last| plan.sketch_ranks[last] + 1);
        }

        for &Alive { strip, slot } in &self.alive.strips[..self.alive.count] {
            let sums = &self.alive.sums[usize::from(slot)].0;
            let passing = if is_masked { self.passing[usize::from(strip)] } else { [Block::MAX; 4] };
            let firsts = (window.base + u32::from(strip) * STRIP_ROWS..).step_by(64);
            for ((first, sums), passing) in firsts.zip(sums).zip(passing) {
                finalists
                    .extend(ones(kernels.at_least(sums, u8::MAX) & passing as u64).map(|bit| first + bit));
            }
        }
        if let Some(filter) = plan.filter.filter(|_| !is_sifted && !finalists.is_empty()) {
            let before = finalists.len();
            filter.retain(finalists);
            self.needs_masks |= (before - finalists.len()) * FAILING_ONE_IN > window.strips().len().max(1024);
        }
        work
    }

    /// Sets `passing`, and returns whether all its rows do pass.
    #[inline(always)]
    fn sift(&mut self, plan: &Plan<'_>, window: &Window) -> bool {
        let strips = window.strips();
        grow(&mut self.passing, strips.end + STRIPS, [0; 4]);
        let blocks = self.passing[strips].as_flattened_mut();
        blocks.fill(Block::MAX);
        let blocks = &mut blocks[..window.rows.len().div_ceil(64)];
        plan.filter.is_none_or(|filter| filter.sift(window.rows.start, blocks))
    }

    /// Adds up the rare lists and the first sketches, and keeps the strips that are then alive. Returns how many
    /// strips were in the quads that had to be looked at.
    #[inline(always)]
    fn sweep(
        &mut self,
        kernels: impl Kernels,
        plan: &Plan<'_>,
        window: &Window,
        swept: usize,
        is_masked: bool,
    ) -> usize {
        self.alive.count = 0;
        let (sketches, mut looked_at) = (Swept::new(&plan.sketches[..swept], window), 0);
        for zone in window.zones() {
            let needs = |first| -> &[u8; STRETCH] {
                window.needs(first)[zone.quads.start..].first_chunk().expect("the needs are padded")
            };
            let mut wanted = kernels.strips_of_zeros(needs(0)) & zone.strips;
            let unsure = (wanted != zone.strips).then_some(needs(0));
            wanted |= apart!(kernels, self.scatter.add(kernels, &zone, unsure));
            wanted &= zone.strips;
            let passing: Option<&[Bits; STRIPS]> = is_masked
                .then(|| self.passing[QUAD * zone.quads.start..].first_chunk().expect("it is padded"));
            if let Some(passing) = passing.filter(|_| wanted != 0) {
                wanted &= kernels.occupied(passing);
            }
            if wanted != 0 {
                let known = self.alive.count;
                self.alive.make_room();
                looked_at += QUAD * quads_of(wanted).count_ones() as usize;
                let (scattered, needs) = (self.scatter.sums(), needs(swept));
                if swept == 0 {
                    for place in ones(wanted).map(|place| place as usize % STRIPS) {
                        let (sums, rows) =
                            (&scattered[place / QUAD][place % QUAD], passing.map(|all| &all[place]));
                        let is_alive = rows.is_none() || kernels.any_reaches(sums, needs[place / QUAD], rows);
                        self.alive.push_if(is_alive, QUAD * zone.quads.start + place, sums);
                    }
                } else {
                    sketches.enter(&zone, quads_of(zone.strips) & !quads_of(wanted));
                    let (first, alive) = (QUAD * zone.quads.start, &mut self.alive);
                    apart!(
                        kernels,
                        for quad in ones(quads_of(wanted)).map(|first| first as usize / QUAD % STRETCH) {
                            let sums = sketches.add(kernels, &zone, quad, scattered[quad]);
                            if !kernels.quad_reaches(&sums, needs[quad]) {
                                continue;
                            }
                            for (at, sums) in sums.iter().enumerate() {
                                let place = QUAD * quad + at;
                                let reaches =
                                    kernels.any_reaches(sums, needs[quad], passing.map(|all| &all[place]));
                                alive.push_if(reaches & (wanted >> place & 1 == 1), first + place, sums);
                            }
                        }
                    );
                }
                // The first sketch to be probed comes from memory while the next zones are swept.
                if let Some((next, _)) = plan.sketches.get(swept) {
                    self.alive.strips(known, window).for_each(|strip| next.prefetch_strip(strip));
                }
            }
            self.scatter.clear(&zone);
        }
        looked_at
    }

    /// Adds one sketch to the strips that are alive, and drops those that then are not.
    #[inline(always)]
    fn probe(
        &mut self,
        kernels: impl Kernels,
        plan: &Plan<'_>,
        window: &Window,
        place: usize,
        is_masked: bool,
    ) {
        let (sketch, tables, needs) = (plan.sketches[place].0, window.tables(place), window.needs(place + 1));
        let Survivors { strips, count, sums } = &mut self.alive;
        let (strips, mut left) = (&mut strips[..*count], 0);
        for at in 0..strips.len() {
            let alive = strips[at];
            let (strip, kept) = (usize::from(alive.strip), &mut sums[usize::from(alive.slot)]);
            let mut sums = *kept;
            kernels.add_strip(
                &mut sums,
                sketch.strip(window.base_strip() + strip),
                &tables[window.zone_of(strip)],
            );
            *kept = sums;
            strips[left] = alive;
            let rows = is_masked.then(|| &self.passing[strip]);
            left += usize::from(kernels.any_reaches(&sums, needs[strip / QUAD], rows));
        }
        *count = left;
    }
}

impl<'a> Swept<'a> {
    #[inline(always)]
    fn new(sketches: &[(Sketch<'a>, f32)], window: &'a Window) -> Self {
        let (mut packed, mut full) = (Vec::with_capacity(sketches.len()), Vec::new());
        for (place, (sketch, _)) in sketches.iter().enumerate() {
            match sketch.quads_from(window.base_quad()) {
                Quads::Packed(quads) => packed.push((quads, window.tables(place))),
                Quads::Full(quads) => full.push((quads, window.tables(place))),
            }
        }
        Self { packed, full }
    }

    /// The quads that are passed over must still start loading later ones.
    #[inline(always)]
    fn enter(&self, zone: &Zone, passed_over: u64) {
        self.packed.iter().for_each(|(quads, _)| quads.enter_zone(zone.quads.start));
        for quad in ones(passed_over).map(|first| zone.quads.start + first as usize / QUAD) {
            self.packed.iter().for_each(|(quads, _)| quads.pass_over(quad));
            self.full.iter().for_each(|(quads, _)| _ = quads.read(quad));
        }
    }

    #[inline(always)]
    fn add(&self, kernels: impl Kernels, zone: &Zone, quad: usize, mut sums: [Sums; QUAD]) -> [Sums; QUAD] {
        let (quad, place) = (zone.quads.start + quad, zone.place % ZONES);
        for (quads, tables) in &self.packed {
            for (sums, strip) in sums.iter_mut().zip(quads.read(quad)) {
                kernels.add_strip(sums, strip, &tables[place]);
            }
        }
        for (quads, tables) in &self.full {
            for (sums, cells) in sums.iter_mut().zip(quads.read(quad)) {
                kernels.add(sums, cells, &tables[place]);
            }
        }
        sums
    }
}

impl Survivors {
    /// For one more zone.
    #[inline(always)]
    fn make_room(&mut self) {
        grow(&mut self.strips, self.count + STRIPS + 1, Alive::default());
        grow(&mut self.sums, self.count + STRIPS + 1, Sums::ZERO);
    }

    /// It stores the strip in any case, which is quicker than a branch.
    #[inline(always)]
    fn push_if(&mut self, is_alive: bool, strip: usize, sums: &Sums) {
        self.strips[self.count] = Alive { strip: strip as u16, slot: self.count as u16 };
        self.sums[self.count] = *sums;
        self.count += usize::from(is_alive);
    }

    /// Their numbers in the segment, but for the first `known`.
    #[inline(always)]
    fn strips(&self, known: usize, window: &Window) -> impl Iterator<Item = usize> {
        let base = window.base_strip();
        self.strips[known..self.count].iter().map(move |alive| base + usize::from(alive.strip))
    }
}

/// The first bit of each quad that has one for some strip.
#[inline(always)]
fn quads_of(strips: u64) -> u64 {
    (strips | strips >> 1 | strips >> 2 | strips >> 3) & FIRST_OF_QUADS
}
