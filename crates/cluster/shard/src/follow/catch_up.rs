//! Says whether building keyword steps at a low priority pays.
//!
//! Steps are published in order, so a build that gets no core holds up all after it. That happens when another program
//! takes the shard's cores. No search queues there then, so only the builds' own times can tell.

use std::time::Duration;

use tokio::time::Instant;

/// A shorter hold-up may be luck.
const LEAST_HOLD_UP: Duration = Duration::from_secs(1);
/// The lane rests so many times as long as the build took, so trying it again costs a tenth of the time at most.
const REST_FACTOR: u32 = 10;
/// A build also seems slow if the process was paused meanwhile.
const LONGEST_REST: Duration = Duration::from_secs(300);

/// How long a build took, and the size of its texts.
#[derive(Clone, Copy)]
pub(super) struct Timed {
    pub took: Duration,
    pub text_bytes: usize,
}

#[derive(Default)]
pub(super) struct CatchUp {
    /// The latest build on the index's own lane.
    own: Option<Timed>,
    rests_until: Option<Instant>,
}

impl CatchUp {
    pub fn pays(&self, now: Instant) -> bool {
        self.rests_until.is_none_or(|end| now >= end)
    }

    pub fn note_own(&mut self, build: Timed) {
        self.own = Some(build);
    }

    /// It held the others up if the own lane alone would have built all the steps `in_hand` sooner.
    pub fn note_further(&mut self, build: Timed, in_hand: usize, now: Instant) {
        let Some(own) = self.own else { return };
        let times_larger = (build.text_bytes as f64 / own.text_bytes.max(1) as f64).max(1.0);
        let alone = own.took.as_secs_f64() * times_larger * in_hand as f64;
        if build.took.as_secs_f64() > alone + LEAST_HOLD_UP.as_secs_f64() {
            let end = now + (build.took * REST_FACTOR).min(LONGEST_REST);
            self.rests_until = self.rests_until.max(Some(end));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lane_rests_only_after_a_build_that_the_own_lane_would_have_outrun() {
        let timed = |millis, text_bytes| Timed { took: Duration::from_millis(millis), text_bytes };
        let (mut lane, now) = (CatchUp::default(), Instant::now());
        lane.note_own(timed(500, 1000));
        lane.note_further(timed(2500, 1000), 4, now);
        lane.note_further(timed(9000, 5000), 4, now);
        assert!(lane.pays(now));
        lane.note_further(timed(4000, 1000), 4, now);
        assert_eq!([39, 40].map(|later| lane.pays(now + Duration::from_secs(later))), [false, true]);
    }
}
