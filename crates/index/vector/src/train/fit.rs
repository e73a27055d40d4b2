//! Fitting a [`Tolerance`] to a [`Trial`].

use super::{
    mean,
    trial::{Course, Step, Trial},
};
use crate::Tolerance;

/// A tolerance is changed, or made to rise, if that saves this share of the scanning.
pub(super) const WORTHWHILE_SAVING: f32 = 0.12;
/// The tolerances tried are multiples of this, up to so many. The greatest keeps some care for queries and rows unlike
/// any in the trial.
const STEP: f32 = 0.002;
const MOST_STEPS: (u32, u32) = (40, 64);
/// The searches that stop where the tolerance has risen need this recall by themselves, so that the others cannot hide
/// them. There must be this many of them.
const RISEN: (f32, usize) = (0.97, 150);

/// Where a search stops.
fn end(course: &Course, tolerance: Tolerance) -> Step {
    let everything = Step { late_yield: 0.0, level: 0, recall: 1.0, scanned: 1.0 };
    course.iter().copied().find(|step| step.late_yield <= tolerance.at(step.level)).unwrap_or(everything)
}

impl Trial {
    /// How far the class that fares worst falls below its target.
    pub fn worst_shortfall(&self, tolerance: Tolerance) -> f32 {
        let recall = |courses: &[Course]| mean(courses.iter().map(|course| end(course, tolerance).recall));
        self.classes.iter().map(|(target, courses)| target - recall(courses)).fold(0.0, f32::max)
    }

    /// The geometric mean over the classes of the share of cells scanned, so that cheap ones count as much as dear.
    pub fn cost(&self, tolerance: Tolerance) -> f32 {
        let scanned = |courses: &[Course]| mean(courses.iter().map(|course| end(course, tolerance).scanned));
        mean(self.classes.iter().map(|(_, courses)| scanned(courses).ln())).exp()
    }

    /// A cheap tolerance at which every class meets its target.
    pub fn fit(&self) -> Tolerance {
        let is_enough = |&tolerance: &Tolerance| self.worst_shortfall(tolerance) == 0.0;
        let flat = |steps: u32| Tolerance::flat(steps as f32 * STEP);
        let most = (0..=MOST_STEPS.0).rev().find(|&steps| is_enough(&flat(steps))).unwrap_or(0);
        let starts = (most.saturating_sub(3)..=most)
            .flat_map(|base| (96..=192).step_by(8).map(move |from| (base, from)));
        let rising = starts.filter_map(|(base, rises_from)| {
            let rises = (1..=MOST_STEPS.1 - base).rev().step_by(3);
            let mut tried =
                rises.map(|rise| Tolerance { rise: rise as f32 * STEP, rises_from, ..flat(base) });
            tried.find(|tolerance| self.bears_rise(*tolerance) && is_enough(tolerance))
        });
        let costs = rising.map(|tolerance| (self.cost(tolerance), tolerance));
        let worthwhile = costs.filter(|&(cost, _)| cost < (1.0 - WORTHWHILE_SAVING) * self.cost(flat(most)));
        worthwhile.min_by(|a, b| a.0.total_cmp(&b.0)).map_or(flat(most), |(_, tolerance)| tolerance)
    }

    fn bears_rise(&self, tolerance: Tolerance) -> bool {
        let ends = self.classes.iter().flat_map(|(_, courses)| courses).map(|course| end(course, tolerance));
        let well_up = tolerance.rises_from + Tolerance::RISING_LEVELS / 3;
        let recalls: Vec<f32> = ends.filter(|end| end.level >= well_up).map(|end| end.recall).collect();
        recalls.len() >= RISEN.1 && mean(recalls.into_iter()) >= RISEN.0
    }
}
