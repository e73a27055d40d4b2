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
    let everything = Step { late_yield: 0.0, recalls: [1.0; 2], scanned: 1.0 };
    course.iter().copied().find(|step| step.late_yield <= tolerance).unwrap_or(everything)
}

impl Trial {
    /// How far the class that fares worst falls below its target.
    pub fn worst_shortfall(&self, tolerance: f32) -> f32 {
        let recall = |courses: &[Course]| {
            let [all, unseen] =
                [0, 1].map(|among| mean(courses.iter().map(|course| end(course, tolerance).recalls[among])));
            all.min(unseen)
        };
        self.classes.iter().map(|(target, courses)| target - recall(courses)).fold(0.0, f32::max)
    }

    /// The geometric mean over the classes of the share of cells scanned, so that cheap ones count as much as dear.
    pub fn cost(&self, tolerance: f32) -> f32 {
        let scanned = |courses: &[Course]| mean(courses.iter().map(|course| end(course, tolerance).scanned));
        mean(self.classes.iter().map(|(_, courses)| scanned(courses).ln())).exp()
    }

    /// The greatest tolerance at which every class meets its target.
    pub fn fit(&self) -> f32 {
        self.part_of_fit(1.0)
    }

    /// So much of that, rounded down to a step.
    pub fn part_of_fit(&self, part: f32) -> f32 {
        let steps = (0..=MOST_STEPS).rev().find(|&steps| self.worst_shortfall(steps as f32 * STEP) == 0.0);
        (steps.unwrap_or(0) as f32 * part).floor() * STEP
    }
}
