//! Memory that searches take for a while, and keep while they wait for their next turn.
//!
//! A caller may take whatever is free. When too little is, one that has its share already is refused. Any other waits, and
//! nobody takes more than a share until it has had its room. So one caller's flood gets no other refused.

use std::collections::BTreeMap;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidemark_core::Stake;

use crate::{
    shared_work::WAIT_BETWEEN_CHECKS,
    view::{Halt, check},
};

#[derive(Default)]
pub struct Budget {
    claims: Mutex<Claims>,
    has_more_room: Condvar,
}

#[derive(Default)]
struct Claims {
    /// The bytes that each caller has, or waits for.
    by_caller: BTreeMap<Stake, usize>,
    taken_bytes: usize,
}

impl Claims {
    fn admit(&self, stake: Stake, bytes: usize, most_bytes: usize) -> bool {
        let all = self.by_caller.values().sum::<usize>() + bytes;
        let shares = || self.by_caller.keys().map(|it| usize::from(it.share.get())).sum::<usize>();
        let is_within_share = |own| (own + bytes) * shares() <= most_bytes * usize::from(stake.share.get());
        // Those that wait have some memory too, so they are bounded as well.
        all <= most_bytes || all <= 2 * most_bytes && self.by_caller.get(&stake).is_none_or(is_within_share)
    }
}

pub struct Room<'a> {
    budget: &'a Budget,
    stake: Stake,
    bytes: usize,
    is_taken: bool,
}

impl Budget {
    /// All rooms together never have over `most_bytes`.
    pub fn take(
        &self,
        stake: Stake,
        bytes: usize,
        most_bytes: usize,
        stop: &dyn Fn() -> bool,
    ) -> Result<Room<'_>, Halt> {
        let mut room;
        // It comes second, so that it is unlocked before the room is given up.
        let mut claims = self.claims.lock();
        if !claims.admit(stake, bytes, most_bytes) {
            return Err(Halt::Overloaded);
        }
        *claims.by_caller.entry(stake).or_default() += bytes;
        room = Room { budget: self, stake, bytes, is_taken: false };
        while claims.taken_bytes + bytes > most_bytes {
            self.has_more_room.wait_for(&mut claims, WAIT_BETWEEN_CHECKS);
            MutexGuard::unlocked(&mut claims, || check(stop))?;
        }
        claims.taken_bytes += bytes;
        room.is_taken = true;
        Ok(room)
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        let mut claims = self.budget.claims.lock();
        claims.taken_bytes -= if self.is_taken { self.bytes } else { 0 };
        let own = claims.by_caller.entry(self.stake).or_default();
        *own -= self.bytes;
        if *own == 0 {
            claims.by_caller.remove(&self.stake);
        }
        self.budget.has_more_room.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    #[test]
    fn a_caller_with_less_than_its_share_waits_for_room_while_a_flood_is_refused() {
        let [flood, light] = [1, 2].map(|caller| Stake { caller, ..Stake::CLUSTER });
        let budget = Budget::default();
        let take = |stake, stop: &dyn Fn() -> bool| budget.take(stake, 10, 40, stop);
        let rooms = RefCell::new(Vec::from_iter(std::iter::from_fn(|| take(flood, &|| true).ok())));
        assert_eq!(rooms.borrow().len(), 4);
        assert!(matches!(take(light, &|| true), Err(Halt::Stopped)), "a wait heeds the deadline");

        let one_search_ends = || {
            rooms.borrow_mut().pop();
            assert!(matches!(take(flood, &|| true), Err(Halt::Overloaded)), "the flood took the room back");
            false
        };
        assert!(take(light, &one_search_ends).is_ok());
        assert!(take(flood, &|| true).is_ok());
    }
}
