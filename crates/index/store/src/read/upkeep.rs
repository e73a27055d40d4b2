//! What holds cost.

use tidemark_core::Index;
use tidemark_requests::{HoldCosts, ReadError};

use super::count::ROWS_BETWEEN_CHECKS;
use crate::{
    Store,
    store::with_index,
    view::{Halt, check},
};

impl Store {
    /// One pass over the dead rows, however many holds there are.
    pub fn hold_costs(&self, request: &HoldCosts, stop: &dyn Fn() -> bool) -> Result<Vec<u64>, ReadError> {
        self.answer(|| Ok(self.count_hold_costs(request, stop)?))
    }

    fn count_hold_costs(&self, request: &HoldCosts, stop: &dyn Fn() -> bool) -> Result<Vec<u64>, Halt> {
        let mut costs = vec![0; request.holds.len()];
        for index in Index::ALL {
            let mut commits: Vec<_> = request.holds.iter().map(|hold| hold[index]).zip(0..).collect();
            commits.sort_unstable();
            let place = |commit| commits.partition_point(|entry| entry.0 < commit);
            // A row adds its bytes to a run of holds: these are the differences between neighbours.
            let mut steps = vec![0_i64; commits.len() + 1];
            with_index!(self, index, |store| {
                let snapshot = store.snapshot();
                let dead = snapshot.segments.iter().flat_map(|segment| segment.dead_rows());
                for (count, (born, died, bytes)) in dead.enumerate() {
                    if count % ROWS_BETWEEN_CHECKS == 0 {
                        check(stop)?;
                    }
                    steps[place(born)] += bytes as i64;
                    steps[place(died)] -= bytes as i64;
                }
            });
            let mut bytes = 0;
            for (&(_, hold), step) in commits.iter().zip(steps) {
                bytes += step;
                costs[hold] += bytes as u64;
            }
        }
        Ok(costs)
    }
}
