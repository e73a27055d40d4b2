//! The doubts that stand for the seals of 0.4.0 and 0.5.0.

use crate::{Cause, Doubt};

impl Doubt {
    pub fn is_of_upgrade(&self) -> bool {
        self.cause == Cause::EarlierText
    }
}
