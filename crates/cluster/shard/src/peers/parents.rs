//! The peers that a replica follows instead of the log.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_wire::Address;
use tokio::time::Instant;

pub(crate) const PARENTS: usize = 2;
/// How long a parent that has failed is left alone.
const PARENT_REST: Duration = Duration::from_secs(5);

/// In the order to ask them.
pub(crate) struct Parents(Mutex<Vec<Parent>>);

struct Parent {
    address: Address,
    rests_until: Option<Instant>,
}

impl Parents {
    /// The peer that lent a replica its files has every commit since.
    pub fn new(lender: Option<Address>) -> Self {
        Self(Mutex::new(Vec::from_iter(lender.map(|address| Parent { address, rests_until: None }))))
    }

    pub fn usable(&self) -> impl Iterator<Item = Address> + use<> {
        let (parents, now) = (self.0.lock(), Instant::now());
        let usable = parents.iter().filter(|parent| parent.rests_until.is_none_or(|until| until <= now));
        Vec::from_iter(usable.map(|parent| parent.address.clone())).into_iter()
    }

    pub fn note_failed(&self, address: &Address) {
        for parent in self.0.lock().iter_mut().filter(|parent| parent.address == *address) {
            parent.rests_until = Some(Instant::now() + PARENT_REST);
        }
    }

    /// It is well, but did not have what was wanted. It is asked last until the next probe.
    pub fn note_behind(&self, address: &Address) {
        self.0.lock().sort_by_key(|parent| parent.address == *address);
    }

    /// Puts `first` ahead, and fills up with the present parents and then `others`, if they are `ready`.
    pub fn replace(&self, first: Vec<Address>, others: Vec<Address>, ready: &[Address]) {
        let mut parents = self.0.lock();
        let old = std::mem::take(&mut *parents);
        let present = old.iter().map(|parent| parent.address.clone());
        for address in first.into_iter().chain(present).chain(others).filter(|it| ready.contains(it)) {
            if parents.len() < PARENTS && parents.iter().all(|parent| parent.address != address) {
                let rests_until = old.iter().find(|it| it.address == address).and_then(|it| it.rests_until);
                parents.push(Parent { address, rests_until });
            }
        }
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }
}
