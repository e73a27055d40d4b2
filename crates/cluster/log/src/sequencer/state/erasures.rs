//! How the steps of an erasure change the keyword sequencer's record of it. No commit record depends on that.

use std::mem::replace;

use tidemark_core::{CommitStamp, Commits, Level};
use tidemark_wire::erasure::{Erasure, Erasures, Phase, Step};

/// `stamp` is the commit that is being made.
pub fn take(level: Level, erasures: &mut Erasures, step: &Step, stamp: &CommitStamp) {
    match (step, &mut erasures.latest) {
        (&Step::Begin { seals, ends_holds }, _) => begin(level, erasures, seals, ends_holds, stamp),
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
                    erasures.previous.0 = erasures.queued.0.take().map(|next| replace(latest, next));
                }
                _ => {}
            }
        }
        _ => {}
    }
}

/// Each command gets a number and a time of its own, by which it can tell that a forced recovery has lost it.
fn begin(level: Level, erasures: &mut Erasures, seals: Commits, ends_holds: bool, stamp: &CommitStamp) {
    let last = erasures.queued.0.as_ref().or(erasures.latest.as_ref());
    let mut new = Erasure {
        number: last.map_or(1, |last| last.number + 1),
        began: stamp.time,
        began_ms: stamp.elapsed_ms,
        seals,
        ends_holds,
        ended_holds: Vec::new(),
        phase: Phase::Deleting,
    };
    if let Some(unfinished) = last.filter(|last| !matches!(last.phase, Phase::Finished(..))) {
        new.seals = seals.merge(unfinished.seals);
    }
    match &mut erasures.latest {
        None => erasures.latest = Some(new),
        Some(finished @ Erasure { phase: Phase::Finished(..), .. }) => {
            erasures.previous.0 = Some(replace(finished, new)).filter(|_| level >= Level::L8);
        }
        Some(_) if !ends_holds => {}
        // If each command began again, frequent ones would erase nothing.
        Some(running) if running.ends_holds && level >= Level::L8 => erasures.queued.0 = Some(new),
        Some(running) => *running = Erasure { ended_holds: std::mem::take(&mut running.ended_holds), ..new },
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::{Commit, Timestamp};
    use tidemark_wire::erasure::Goal;

    use super::*;

    #[test]
    fn only_a_command_replaces_a_running_erasure_and_late_steps_are_ignored() {
        let (mut erasures, at) = (Erasures::default(), |commit| Commits::from_fn(|_| Commit(commit)));
        let mut after = |step| {
            take(Level::L8, &mut erasures, &step, &CommitStamp::default());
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

    #[test]
    fn from_level_8_commands_queue_one_erasure_behind_another_commands() {
        let at = |commit| Commits::from_fn(|_| Commit(commit));
        let after = |level, steps: &[Step]| {
            let mut erasures = Erasures::default();
            steps.iter().for_each(|step| take(level, &mut erasures, step, &CommitStamp::default()));
            [erasures.previous.0, erasures.latest, erasures.queued.0]
                .map(|it| it.map(|it| (it.number, it.seals)))
        };
        let mut steps = Vec::from([1, 3, 2].map(|seals| Step::Begin { seals: at(seals), ends_holds: true }));
        assert_eq!(after(Level::L7, &steps), [None, Some((3, at(3))), None]);
        assert_eq!(after(Level::L8, &steps), [None, Some((1, at(1))), Some((3, at(3)))]);
        let goal = Goal { cut: at(7), settled: at(9), forced: at(1) };
        let phases =
            [Phase::Expiring { cut: at(7) }, Phase::Cleaning(goal), Phase::Finished(goal, Timestamp(0))];
        steps.extend(phases.map(|phase| Step::Enter { number: 1, phase }));
        assert_eq!(after(Level::L8, &steps), [Some((1, at(1))), Some((3, at(3))), None]);
    }
}
