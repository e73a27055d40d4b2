//! Memory that searches take for a while, and keep while they wait for their next turn.

use parking_lot::Mutex;

#[derive(Default)]
pub struct Budget {
    taken_bytes: Mutex<usize>,
}

pub struct Room<'a> {
    budget: &'a Budget,
    bytes: usize,
}

pub struct Full;

impl Budget {
    /// Refuses, if all rooms together would have over `most_bytes`.
    pub fn take(&self, bytes: usize, most_bytes: usize) -> Result<Room<'_>, Full> {
        let mut taken = self.taken_bytes.lock();
        if *taken + bytes > most_bytes {
            return Err(Full);
        }
        *taken += bytes;
        Ok(Room { budget: self, bytes })
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        *self.budget.taken_bytes.lock() -= self.bytes;
    }
}
