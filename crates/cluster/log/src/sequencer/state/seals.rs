//! The sequencer's side of seals by filter. Only the keyword index has any orders.

use tidemark_core::{Index, Level, PutStamp, record::Record};
use tidemark_seals::{Edition, Kinship, Moment, OrderBook, Refused};
use tidemark_wire::log::{Rejection, Write};

use super::State;

/// That of the orders which the commit of this record changes.
pub(super) fn edition_of(record: &Record) -> Edition {
    record.previous_hash.max(1)
}

impl State {
    pub fn seal_orders(&self) -> &OrderBook {
        &self.seal_orders
    }

    /// A write lands only under the orders that it was tested against. Deletes by id need no test.
    pub(super) fn check_screening(&self, level: Level, write: &Write) -> Result<(), Rejection> {
        let book = &self.seal_orders;
        let is_current = match write.screening.version {
            Some(version) if level >= Level::L7 => version == book.version(),
            Some(version) if level >= Level::L6 => {
                let refilling_since = self.provenance.door.refilled_since;
                version == book.version_of_refills(refilling_since, self.recoveries.has_survivor())
            }
            Some(version) => version == book.earlier_version(),
            None if write.batch.is_none() => true,
            None if level >= Level::L7 => !book.tests_puts(),
            None => book.standing().len() == 0,
        };
        if is_current { Ok(()) } else { Err(Rejection::RulesChanged) }
    }

    /// No partition stores a keyword put with this stamp under a higher one.
    pub fn highest_lifted(&self, stamp: PutStamp) -> PutStamp {
        self.lifts.values().map(|lifts| lifts.keyword.apply(stamp)).fold(stamp, Ord::max)
    }

    /// `record` is that of the commit which is being made.
    pub(super) fn moment(&self, level: Level, record: &Record) -> Moment {
        let lead_ms = self.clocks.allowances.lead_ms(record.stamp.commit);
        let slowest = self.writers.values().min().map(|watermark| watermark.minus_millis(lead_ms));
        Moment {
            shown_through: slowest.filter(|_| self.provenance.closure().is_none()),
            commit: self.numbering().outer(Index::Keyword, record.stamp.commit),
            time: record.stamp.time,
            edition: edition_of(record),
            is_earlier: level < Level::L6,
            lifts_for_good: level >= Level::L7,
        }
    }

    pub(super) fn change_orders(
        &mut self,
        level: Level,
        record: &Record,
        imported: Option<Kinship>,
        change: impl FnOnce(&mut OrderBook, Moment) -> Result<(), Refused>,
    ) -> Result<(), Rejection> {
        let foreign = |book: &OrderBook| book.standing().filter(|order| !order.is_own).count();
        let (foreign_before, (ended_before, all_before)) =
            (foreign(&self.seal_orders), self.seal_orders.counts());
        let now = self.moment(level, record);
        let outcome = change(&mut self.seal_orders, now);
        let (ended, all) = self.seal_orders.counts();
        // The end of an order that stood here only moves it from one list to the other.
        let has_foreign_end = ended > ended_before && all > all_before;
        if let Some(kinship) = imported
            && (has_foreign_end || foreign(&self.seal_orders) > foreign_before)
        {
            self.note_import(level, kinship, now.time);
        }
        outcome.map_err(|refused| match refused {
            Refused::NoSuchRule | Refused::NotReserved => Rejection::NotFound,
            Refused::WritersBehind => Rejection::RulesChanged,
            Refused::TooManyStanding { limit, bytes } => Rejection::TooManyRules { limit, bytes },
            Refused::TooManyEnded { bytes } => Rejection::TooManyPastSeals { bytes },
        })
    }
}
