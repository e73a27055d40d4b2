//! Which gateway a call goes to, and how long it is waited for.

use std::time::Duration;

use tokio::time::Instant;

use crate::random::Random;

/// Calls are spread over the gateways apart for each index's writers, and for everything else.
const LANES: usize = 4;
pub const READERS: usize = 3;

/// Just over the longest that a gateway gives a read. A call that takes longer has an unknown outcome.
pub const CALL_PATIENCE: Duration = Duration::from_secs(6);
/// While a write waits, its documents are half delivered, which makes other users' searches staler.
const SHARED_WRITE_PATIENCE: Duration = Duration::from_millis(1500);
/// Beside other users, writers avoid a gateway for this long after it left any call unanswered.
const AVOIDANCE: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
struct Traffic {
    open: [usize; LANES],
    silent_at: Option<Instant>,
}

impl Traffic {
    fn was_silent(&self) -> bool {
        self.silent_at.is_some_and(|at| at.elapsed() < AVOIDANCE)
    }
}

pub struct Routing {
    gateways: Vec<Traffic>,
    alone: bool,
}

impl Routing {
    pub fn new(gateways: usize, alone: bool) -> Self {
        Self { gateways: vec![Traffic::default(); gateways], alone }
    }

    /// One of the gateways with the fewest calls open in this lane, so that a silent one never
    /// traps every caller and hides that the others still serve.
    pub fn begin(&mut self, lane: usize, random: &mut Random) -> (usize, Duration) {
        let others_wait = !self.alone && lane != READERS;
        let load = |gateway: &Traffic| (others_wait && gateway.was_silent(), gateway.open[lane]);
        let chosen = (0..self.gateways.len()).min_by_key(|&at| (load(&self.gateways[at]), random.seed()));
        let chosen = chosen.expect("there is a gateway");
        self.gateways[chosen].open[lane] += 1;
        let can_turn_elsewhere = self.gateways.iter().filter(|gateway| !gateway.was_silent()).count() > 1;
        (chosen, if others_wait && can_turn_elsewhere { SHARED_WRITE_PATIENCE } else { CALL_PATIENCE })
    }

    pub fn end(&mut self, gateway: usize, lane: usize, is_unanswered: bool) {
        let gateway = &mut self.gateways[gateway];
        gateway.open[lane] -= 1;
        if is_unanswered {
            gateway.silent_at = Some(Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beside_other_users_writers_soon_leave_a_silent_gateway_and_stay_away() {
        let (mut routing, mut random) = (Routing::new(2, false), Random::new(&[1]));
        let (silent, patience) = routing.begin(0, &mut random);
        assert!(patience < Duration::from_secs(2));
        routing.end(silent, 0, true);
        for lane in [0, 0, 0, 1, 2] {
            assert_eq!(routing.begin(lane, &mut random), (1 - silent, CALL_PATIENCE));
        }
        let readers = [(); 2].map(|()| routing.begin(READERS, &mut random).0);
        assert!(readers.contains(&silent));
    }
}
