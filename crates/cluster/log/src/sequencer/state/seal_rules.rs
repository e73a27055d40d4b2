//! The seal rules. Only the keyword index has any.
//!
//! A sequencer never sees a put's fields. A gateway tests them, and its order names the rules that it used. An order
//! that names others is rejected. So every put lands either before a rule, where the sweep finds it, or after having
//! been tested against it.

use std::collections::{BTreeSet, btree_map::Entry};

use serde::{Deserialize, Serialize};
use tidemark_core::CommitStamp;
use tidemark_wire::{
    log::{Rejection, Write},
    seals::{Rule, RuleBook, RuleChange, RuleId},
};

use super::past_seals::PastSeals;

/// Each put is tested against every rule.
const MAX_RULES: usize = 10_000;
/// The rules travel in one message, and are in every snapshot.
const MAX_RULE_BYTES: usize = 8 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SealRules {
    book: RuleBook,
    /// The size of all the filters.
    bytes: usize,
}

pub fn encoded_size(filter: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(filter, postcard::ser_flavors::Size::default())
        .expect("a filter is plain data")
}

/// Not a count, which two histories could share after a forced recovery.
fn edition_after(previous_hash: u64) -> u64 {
    previous_hash.max(1)
}

impl SealRules {
    pub fn book(&self) -> &RuleBook {
        &self.book
    }

    pub fn check(&self, write: &Write) -> Result<(), Rejection> {
        let is_current = match write.screened {
            Some(version) => version == self.book.version,
            None => write.batch.is_none() || self.book.rules.is_empty(),
        };
        if is_current { Ok(()) } else { Err(Rejection::RulesChanged) }
    }

    /// A seal that was made before a restore began must bind the receipts that it brings.
    pub fn offset_past_seals(&mut self, past: &mut PastSeals, offset: u64, previous_hash: u64) {
        if past.offset_by(offset) {
            self.book.edition = edition_after(previous_hash);
        }
    }

    /// `stamp` is the commit that is being made, and `previous_hash` that of the one before.
    pub fn change(
        &mut self,
        change: &RuleChange,
        past: &mut PastSeals,
        imported: &mut BTreeSet<RuleId>,
        stamp: &CommitStamp,
        previous_hash: u64,
    ) -> Result<(), Rejection> {
        let (book, edition) = (&mut self.book, edition_after(previous_hash));
        match change {
            RuleChange::Add { filter, created } | RuleChange::Import { filter, created } => {
                let (id, bytes) = (RuleId::of(filter), self.bytes + encoded_size(filter));
                let has_room = book.rules.len() < MAX_RULES && bytes <= MAX_RULE_BYTES;
                let is_import = matches!(change, RuleChange::Import { .. });
                let Entry::Vacant(place) = book.rules.entry(id) else {
                    if !is_import && imported.remove(&id) {
                        book.edition = edition;
                    }
                    return Ok(());
                };
                if !has_room {
                    return Err(Rejection::TooManyRules {
                        limit: MAX_RULES as u32,
                        bytes: MAX_RULE_BYTES as u32,
                    });
                }
                place.insert(Rule {
                    filter: filter.clone(),
                    created: created.unwrap_or(stamp.time),
                    swept: false,
                });
                book.version.toggle(id);
                imported.extend(is_import.then_some(id));
                self.bytes = bytes;
            }
            RuleChange::MarkSwept { rule, created } => {
                let rule = book.rules.get_mut(rule).filter(|rule| rule.created == *created);
                rule.ok_or(Rejection::NotFound)?.swept = true;
            }
            RuleChange::Lift(id) => {
                let rule = book.rules.remove(id).ok_or(Rejection::NotFound)?;
                book.version.toggle(*id);
                imported.remove(id);
                self.bytes -= encoded_size(&rule.filter);
            }
            RuleChange::AddPastSeal(seal) => past.add(seal.clone())?,
        }
        book.edition = edition;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_core::{
        Condition, Filter, Scalar,
        record::{BatchId, BatchRef},
    };
    use tidemark_wire::seals::RulesVersion;

    use super::*;

    fn docket(number: usize) -> Arc<Filter> {
        Arc::new(Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Integer(number as i128)]))]))
    }

    fn add(rules: &mut SealRules, number: usize) -> Result<(), Rejection> {
        rules.change(
            &RuleChange::Add { filter: docket(number), created: None },
            &mut PastSeals::default(),
            &mut BTreeSet::new(),
            &CommitStamp::default(),
            1,
        )
    }

    #[test]
    fn puts_land_only_under_the_rules_that_they_were_tested_against() {
        let batch = Some(BatchRef { id: BatchId([0; 16]), holders: Vec::new(), bytes: 1 });
        let puts = |screened| Write { batch: batch.clone(), screened, ..Write::default() };
        let mut rules = SealRules::default();
        assert_eq!(rules.check(&puts(None)), Ok(()));

        add(&mut rules, 1).unwrap();
        let with_rule = Some(rules.book.version);
        add(&mut rules, 1).unwrap();
        assert_eq!(rules.check(&puts(with_rule)), Ok(()));
        assert_eq!(rules.check(&Write::default()), Ok(()), "deletes need no test");
        for stale in [None, Some(RulesVersion::default())] {
            assert_eq!(rules.check(&puts(stale)), Err(Rejection::RulesChanged));
        }

        rules
            .change(
                &RuleChange::Lift(RuleId::of(&docket(1))),
                &mut PastSeals::default(),
                &mut BTreeSet::new(),
                &CommitStamp::default(),
                2,
            )
            .unwrap();
        let deletes_by_rule = Write { screened: with_rule, ..Write::default() };
        assert_eq!(rules.check(&deletes_by_rule), Err(Rejection::RulesChanged));
    }

    #[test]
    fn past_the_limit_only_a_rule_that_exists_can_be_added() {
        let mut rules = SealRules::default();
        (0..MAX_RULES).for_each(|number| add(&mut rules, number).unwrap());
        assert_eq!(add(&mut rules, 0), Ok(()));
        assert!(matches!(add(&mut rules, MAX_RULES), Err(Rejection::TooManyRules { .. })));
    }
}
