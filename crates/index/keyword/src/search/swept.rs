//! Adds the first sketches to a zone's quads, each with its sums in registers. This is the loop that a search spends
//! most time in.

mod lines;

use lines::Lines;

use super::{
    kernels::{Kernels, Sums},
    masks::Bits,
    route::Route,
    scatter::STRIPS,
    survivors::Room,
    window::{Table, Window, Zone},
};
use crate::{
    encoding::ones,
    postings::{BYTES_AHEAD, QUAD, STRETCH, Sketch, Stretch},
};

type Cells = [u8; 64];

/// The first bit of each quad that has one for some strip.
#[inline(always)]
pub(super) fn quads_of(strips: u64) -> u64 {
    (strips | strips >> 1 | strips >> 2 | strips >> 3) & 0x1111_1111_1111_1111
}

/// The sketches that are swept, as they are read in one zone.
pub(super) struct Swept<'a, K: Kernels> {
    pub route: Route,
    next_zone: Lines,
    packed: Vec<(K::Adder, Stretch<'a>)>,
    full: Vec<(K::Adder, &'a [[Cells; QUAD]])>,
}

/// What a zone's quads start from and have to reach.
#[derive(Clone, Copy)]
pub(super) struct Task<'a> {
    /// A bit for each strip that may have a finalist.
    pub wanted: u64,
    pub scattered: &'a [[Sums; QUAD]; STRETCH],
    pub needs: &'a [u8; STRETCH],
    pub passing: Option<&'a [Bits; STRIPS]>,
}

impl Task<'_> {
    /// Pushes the strips that are alive with no sketch added.
    #[inline(always)]
    pub fn keep_as_scattered(&self, kernels: impl Kernels, alive: &mut Room<'_>) {
        for strip in ones(self.wanted).map(|strip| strip as usize % STRIPS) {
            let (sums, need) = (&self.scattered[strip / QUAD][strip % QUAD], self.needs[strip / QUAD]);
            let rows = self.passing.map(|all| &all[strip]);
            alive.push_if(rows.is_none() || kernels.any_reaches(sums, need, rows), strip, sums);
        }
    }
}

impl<'a, K: Kernels> Swept<'a, K> {
    pub fn new() -> Self {
        Self { route: Route::default(), next_zone: Lines::default(), packed: Vec::new(), full: Vec::new() }
    }

    #[inline(always)]
    pub fn begin_window(&mut self, kernels: K, sketches: &[(Sketch<'a>, f32)]) {
        let full = sketches.iter().filter(|(sketch, _)| sketch.full().is_some()).count();
        self.packed.resize(sketches.len() - full, (kernels.adder(&Table::default()), Stretch::NONE));
        self.full.resize(full, (kernels.adder(&Table::default()), &[]));
    }

    #[inline(always)]
    pub fn enter(&mut self, kernels: K, sketches: &[(Sketch<'a>, f32)], window: &Window, zone: &Zone) {
        let first = window.base_quad() + zone.quads.start;
        if !self.route.is_on() {
            let next = first + zone.quads.len();
            self.next_zone.list(sketches, next..next + zone.quads.len());
        }
        let (mut packed, mut full) = (self.packed.iter_mut(), self.full.iter_mut());
        for ((sketch, _), table) in sketches.iter().zip(window.tables_of(zone)) {
            match sketch.full() {
                Some(cells) => {
                    *full.next().expect("they were counted") =
                        (kernels.adder(table), &cells.as_chunks().0[first..])
                }
                None => {
                    let own = packed.next().expect("they were counted");
                    own.0 = kernels.adder(table);
                    sketch.read_stretch(first, &mut own.1);
                }
            }
        }
    }

    /// Pushes the strips that are alive with the swept ones of `sketches` added.
    /// Returns how many quads would have one with no filter.
    #[inline(always)]
    pub fn run(
        &mut self,
        kernels: K,
        sketches: &[(Sketch<'a>, f32)],
        zone: &Zone,
        task: &Task<'_>,
        alive: &mut Room<'_>,
    ) -> usize {
        match self.route.is_on() {
            true => self.run_with::<true, false>(kernels, sketches, zone, task, alive),
            false if self.next_zone.is_empty() => {
                self.run_with::<false, true>(kernels, sketches, zone, task, alive)
            }
            false => self.run_with::<false, false>(kernels, sketches, zone, task, alive),
        }
    }

    /// Moves past a zone that needs no sweep.
    #[inline(always)]
    pub fn pass_over(&mut self, swept: &[(Sketch<'a>, f32)], zone: &Zone) {
        if self.route.is_on() {
            ones(quads_of(zone.strips)).for_each(|_| self.route.step(swept, None));
        }
    }

    /// Later quads are asked for along the route if it is `ROUTED`, by each sketch if it `STREAMS`, and else as [`Lines`].
    #[inline(always)]
    fn run_with<const ROUTED: bool, const STREAMS: bool>(
        &mut self,
        kernels: K,
        sketches: &[(Sketch<'a>, f32)],
        zone: &Zone,
        task: &Task<'_>,
        alive: &mut Room<'_>,
    ) -> usize {
        let (swept, others) = sketches.split_at(self.packed.len() + self.full.len());
        let probed = others.first().map(|(sketch, _)| sketch);
        let (Task { wanted, scattered, needs, passing }, packed, full) =
            (*task, &self.packed[..], &self.full[..]);
        // The quads that are passed over must still start loading later ones.
        for quad in ones(quads_of(zone.strips) & !quads_of(wanted)).map(|first| first as usize / QUAD) {
            if ROUTED {
                self.route.step(swept, probed);
            } else if STREAMS {
                packed.iter().for_each(|(_, stretch)| stretch.quad(quad).prefetch_ahead());
                full.iter().for_each(|(_, quads)| prefetch_ahead(&quads[quad]));
            }
        }
        let mut reaching = 0;
        let is_listed = !ROUTED && !STREAMS;
        let mut prefetches = self.next_zone.prefetches();
        for quad in ones(quads_of(wanted)).map(|first| first as usize / QUAD % STRETCH) {
            if ROUTED {
                self.route.step(swept, probed);
            }
            if !K::HOLDS_A_QUAD {
                let mut prefetch = || _ = is_listed && prefetches.next().is_some();
                let quad = Quad { place: quad, packed, full, task };
                reaching += usize::from(
                    quad.sweep_strip::<0, STREAMS>(kernels, alive, &mut prefetch)
                        | quad.sweep_strip::<1, STREAMS>(kernels, alive, &mut prefetch)
                        | quad.sweep_strip::<2, STREAMS>(kernels, alive, &mut prefetch)
                        | quad.sweep_strip::<3, STREAMS>(kernels, alive, &mut prefetch),
                );
                continue;
            }
            let mut sums = scattered[quad];
            for (table, stretch) in packed {
                if is_listed {
                    prefetches.next();
                }
                kernels.add_quad::<STREAMS>(&mut sums, stretch.quad(quad), table);
            }
            for (table, quads) in full {
                if STREAMS {
                    prefetch_ahead(&quads[quad]);
                } else if is_listed {
                    prefetches.next();
                }
                for (sums, cells) in sums.iter_mut().zip(&quads[quad]) {
                    kernels.add(sums, cells, table);
                }
            }
            if kernels.quad_reaches(&sums, needs[quad]) {
                reaching += 1;
                for (at, sums) in sums.iter().enumerate() {
                    let strip = QUAD * quad + at;
                    alive.push_if(
                        kernels.any_reaches(sums, needs[quad], passing.map(|all| &all[strip]))
                            & (wanted >> strip & 1 == 1),
                        strip,
                        sums,
                    );
                }
            }
        }
        if is_listed {
            prefetches.for_each(drop);
        }
        reaching
    }
}

/// One quad of a zone, for kernels that sweep it strip by strip.
struct Quad<'a, K: Kernels> {
    place: usize,
    packed: &'a [(K::Adder, Stretch<'a>)],
    full: &'a [(K::Adder, &'a [[Cells; QUAD]])],
    task: &'a Task<'a>,
}

impl<K: Kernels> Quad<'_, K> {
    /// Pushes the strip `AT` this place if it is alive, and returns whether it would be with no filter.
    /// Each strip calls `prefetch` for a quarter of the sketches, since a burst of calls would stall.
    #[inline(always)]
    fn sweep_strip<const AT: usize, const STREAMS: bool>(
        &self,
        kernels: K,
        alive: &mut Room<'_>,
        prefetch: &mut impl FnMut(),
    ) -> bool {
        let Task { wanted, scattered, needs, passing } = *self.task;
        let mut sums = scattered[self.place][AT];
        for (sketch, (table, stretch)) in self.packed.iter().enumerate() {
            if sketch % QUAD == AT {
                prefetch();
            }
            if STREAMS && AT == 0 {
                stretch.quad(self.place).prefetch_ahead();
            }
            kernels.add_strip(&mut sums, stretch.quad(self.place).strip(AT), table);
        }
        for (sketch, (table, quads)) in self.full.iter().enumerate() {
            if sketch % QUAD == AT {
                prefetch();
            }
            if STREAMS && AT == 0 {
                prefetch_ahead(&quads[self.place]);
            }
            kernels.add(&mut sums, &quads[self.place][AT], table);
        }
        let strip = QUAD * self.place + AT;
        let reaches = kernels.any_reaches(&sums, needs[self.place], None);
        let passes = kernels.any_reaches(&sums, needs[self.place], passing.map(|all| &all[strip]));
        alive.push_if(passes & (wanted >> strip & 1 == 1), strip, &sums);
        reaches
    }
}

#[inline(always)]
fn prefetch_ahead(quad: &[Cells; QUAD]) {
    quad.iter().for_each(|cells| tidemark_segment::prefetch(cells.as_ptr().wrapping_add(2 * BYTES_AHEAD)));
}
