//! How the steps of an erasure change the keyword sequencer's record of it. No commit record depends on that.

use tidemark_core::CommitStamp;
use tidemark_wire::erasure::{Erasure, Erasures, Phase, Step};

/// `stamp` is the commit that is being made.
pub fn take(erasures: &mut Erasures, step: &Step, stamp: &CommitStamp) {
    match (step, &mut erasures.latest) {
        (&Step::Begin { mut seals, ends_holds }, latest) => {
            let number = latest.as_ref().map_or(1, |last| last.number + 1);
            let mut ended_holds = Vec::new();
            if let Some(running) = latest.as_mut().filter(|last| !matches!(last.phase, Phase::Finished(..))) {
                if !ends_holds {
                    return;
                }
                (seals, ended_holds) = (seals.merge(running.seals), std::mem::take(&mut running.ended_holds));
            }
            let (began, began_ms, phase) = (stamp.time, stamp.elapsed_ms, Phase::Deleting);
            *latest = Some(Erasure { number, began, began_ms, seals, ends_holds, ended_holds, phase });
        }
        (Step::ListHolds { number, holds }, Some(latest)) if latest.number == *number => {
            latest.ended_holds.extend(holds.iter().cloned());
            latest.ended_holds.sort_by(|a, b| a.id.cmp(&b.id));
            latest.ended_holds.dedup_by(|a, b| a.id == b.id);
        }
        // Two leaders may each have led it for a while, so a phase must follow from the one that was recorded.
        (&Step::Enter { number, phase }, Some(latest)) if latest.number == number => {
            match (latest.phase, phase) {
                (Phase::Deleting, Phase::Expiring { .. }) => latest.phase = phase,
                (Phase::Expiring { cut }, Phase::Cleaning(goal)) if goal.cut == cut => latest.phase = phase,
                (Phase::Cleaning(goal), Phase::Finished(reached, _)) if reached == goal => {
                    (latest.phase, erasures.required) = (Phase::Finished(goal, stamp.time), Some(goal));
                }
                _ => {}
            }
        }
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::{Commit, Commits, Timestamp};
    use tidemark_wire::erasure::Goal;

    use super::*;

    #[test]
    fn only_a_command_replaces_a_running_erasure_and_late_steps_are_ignored() {
        let (mut erasures, at) = (Erasures::default(), |commit| Commits::from_fn(|_| Commit(commit)));
        let mut after = |step| {
            take(&mut erasures, &step, &CommitStamp::default());
            let latest = erasures.latest.as_ref().unwrap();
            (latest.number, latest.phase, erasures.required)
        };
        let goal = Goal { cut: at(7), settled: at(9), forced: at(2) };
        let (expiring, finished) = (Phase::Expiring { cut: at(7) }, Phase::Finished(goal, Timestamp(0)));
        after(Step::Begin { seals: at(1), ends_holds: false });
        assert_eq!(after(Step::Begin { seals: at(2), ends_holds: true }).0, 2);
        assert_eq!(after(Step::Begin { seals: at(3), ends_holds: false }).0, 2);
        assert_eq!(after(Step::Enter { number: 1, phase: expiring }).1, Phase::Deleting);
        assert_eq!(after(Step::Enter { number: 2, phase: finished }).1, Phase::Deleting);
        after(Step::Enter { number: 2, phase: expiring });
        let others = Phase::Cleaning(Goal { cut: at(6), ..goal });
        assert_eq!(after(Step::Enter { number: 2, phase: others }).1, expiring);
        after(Step::Enter { number: 2, phase: Phase::Cleaning(goal) });
        assert_eq!(after(Step::Enter { number: 2, phase: finished }), (2, finished, Some(goal)));
        assert_eq!(after(Step::Begin { seals: at(9), ends_holds: false }), (3, Phase::Deleting, Some(goal)));
    }
}
