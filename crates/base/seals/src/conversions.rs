//! The veiled filings that an earlier release's erasures turned into deleted ones.
//!
//! That release first *reserved* the filings in the keyword log, and then deleted those that had no correction. Nothing makes
//! such commits any more, but its logs must replay as they did, and the writer of a late correction must still be told.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, DocKey, Revision, record::Delete};

/// Every gateway has a copy of these, which takes about 2 MB to send.
const MOST_REMEMBERED: usize = 100_000;

/// Part of the log's format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conversions {
    /// The random id of the reservation that stands.
    reservation: Option<u64>,
    /// In ascending order.
    reserved: Vec<DocKey>,
    /// The filings that were converted last, each with its deleted revision and the commit that deleted it.
    converted: BTreeMap<DocKey, (Revision, Commit)>,
}

impl Conversions {
    pub(crate) fn reservation(&self) -> Option<u64> {
        self.reservation
    }

    /// Whether a put comes too late to correct its filing.
    pub fn has_deleted(&self, key: DocKey, revision: Revision) -> bool {
        self.converted.get(&key).is_some_and(|&(deleted, _)| revision <= deleted)
    }

    /// Takes the place of any earlier reservation.
    pub(crate) fn reserve(&mut self, reservation: u64, keys: &[DocKey]) {
        self.reservation = Some(reservation);
        self.reserved = keys.to_vec();
        self.reserved.sort_unstable();
    }

    /// Ends the reservation.
    pub(crate) fn convert(&mut self, deletes: &[Delete], commit: Commit) {
        self.reservation = None;
        self.reserved = Vec::new();
        self.converted.extend(deletes.iter().map(|delete| (delete.key, (delete.revision, commit))));
        if let Some(excess @ 1..) = self.converted.len().checked_sub(MOST_REMEMBERED) {
            let mut ages = Vec::from_iter(self.converted.iter().map(|(&key, &(_, commit))| (commit, key)));
            for (_, key) in ages.select_nth_unstable(excess).0 {
                self.converted.remove(key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::Timestamp;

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
        };
        for reservation in [7, 8] {
            let version = book.version();
            book.change(&OrderChange::Reserve { reservation, keys: vec![delete(0).key] }, now).unwrap();
            assert_ne!(book.version(), version);
        }
        let convert =
            |reservation| book.change(&OrderChange::Convert { reservation, deletes: vec![delete(0)] }, now);
        assert_eq!([7, 8, 8].map(convert), [Err(Refused::NotReserved), Ok(()), Err(Refused::NotReserved)]);
    }

    #[test]
    fn only_the_oldest_conversions_are_forgotten() {
        let mut conversions = Conversions::default();
        conversions.convert(&[delete(0)], Commit(1));
        conversions.convert(&Vec::from_iter((1..=MOST_REMEMBERED).map(delete)), Commit(2));
        let has_lost = |number, revision| conversions.has_deleted(delete(number).key, Revision(revision));
        assert!(!has_lost(0, 2) && (1..=MOST_REMEMBERED).all(|it| has_lost(it, 2) && !has_lost(it, 3)));
    }
}
