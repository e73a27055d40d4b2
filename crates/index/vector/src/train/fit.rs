//! Fitting a tolerance to a [`Trial`].

use super::{
    mean,
    trial::{Course, Step, Trial},
};

/// A tolerance is raised if that saves this share of the scanning.
pub(super) const WORTHWHILE_SAVING: f32 = 0.08;
/// The tolerances tried are multiples of this, up to so many. The greatest keeps some care for queries and rows unlike
/// any in the trial.
const STEP: f32 = 0.002;
const MOST_STEPS: u32 = 45;

/// Where a search stops.
fn end(course: &Course, tolerance: f32) -> Step {
    let everything = Step { late_yield: 0.0, recall: 1.0, scanned: 1.0 };
    course.iter().copied().find(|step| step.late_yield <= tolerance).unwrap_or(everything)
}

impl Trial {
    /// How far the class that fares worst falls below its target.
    pub fn worst_shortfall(&self, tolerance: f32) -> f32 {
        let recall = |courses: &[Course]| mean(courses.iter().map(|course| end(course, tolerance).recall));
        self.classes.iter().map(|(target, courses)| target - recall(courses)).fold(0.0, f32::max)
    }

    /// The geometric mean over the classes of the share of cells scanned, so that cheap ones count as much as dear.
    pub fn cost(&self, tolerance: f32) -> f32 {
        let scanned = |courses: &[Course]| mean(courses.iter().map(|course| end(course, tolerance).scanned));
        mean(self.classes.iter().map(|(_, courses)| scanned(courses).ln())).exp()
    }

    /// The greatest tolerance at which every class meets its target.
    pub fn fit(&self) -> f32 {
        let mut tolerances = (0..=MOST_STEPS).rev().map(|steps| steps as f32 * STEP);
        tolerances.find(|&tolerance| self.worst_shortfall(tolerance) == 0.0).unwrap_or(0.0)
    }
}
