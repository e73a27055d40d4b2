//! The veiled filings that an earlier release's erasures turned into deleted ones.
//!
//! That release first *reserved* the filings in the keyword log, and then deleted those that had no correction. Nothing makes
//! such commits any more, but its logs must replay as they did.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, DocKey, Revision};

/// Part of the log's format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conversions {
    /// The random id of the reservation that stands.
    reservation: Option<u64>,
    /// In ascending order.
    reserved: Vec<DocKey>,
    /// Nothing reads it, but snapshots have it.
    converted: BTreeMap<DocKey, (Revision, Commit)>,
}

impl Conversions {
    pub(crate) fn reservation(&self) -> Option<u64> {
        self.reservation
    }

    /// Takes the place of any earlier reservation.
    pub(crate) fn reserve(&mut self, reservation: u64, keys: &[DocKey]) {
        self.reservation = Some(reservation);
        self.reserved = keys.to_vec();
        self.reserved.sort_unstable();
    }

    /// Ends the reservation.
    pub(crate) fn convert(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::{Timestamp, record::Delete};

    use super::*;
    use crate::{Moment, OrderBook, OrderChange, Refused};

    fn delete(number: usize) -> Delete {
        Delete { key: DocKey::of(&number.to_string()), revision: Revision(2) }
    }

    #[test]
    fn a_former_leader_converts_nothing_once_its_reservation_is_replaced_or_ended() {
        let mut book = OrderBook::default();
        let now = Moment {
            commit: Commit(1),
            time: Timestamp(1),
            edition: 1,
            shown_through: None,
            is_earlier: false,
            lifts_for_good: false,
        };
        for reservation in [7, 8] {
            let version = book.earlier_version();
            book.change(&OrderChange::Reserve { reservation, keys: vec![delete(0).key] }, now).unwrap();
            assert_ne!(book.earlier_version(), version);
        }
        let convert =
            |reservation| book.change(&OrderChange::Convert { reservation, deletes: vec![delete(0)] }, now);
        assert_eq!([7, 8, 8].map(convert), [Err(Refused::NotReserved), Ok(()), Err(Refused::NotReserved)]);
    }
}
