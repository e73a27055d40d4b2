//! The seal rules. Only the keyword index has any.
//!
//! A sequencer never sees a put's fields. A gateway tests them, and its order names the rules that it used. An order
//! that names others is rejected. So every put lands either before a rule, where the sweep finds it, or after having
//! been tested against it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, CommitStamp, Filter, Timestamp};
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

/// Where the rules came from that were not made here. The state keeps it apart from them, since older formats lack it.
pub struct Origins<'a> {
    pub imported: &'a mut BTreeSet<RuleId>,
    pub restored: &'a mut BTreeMap<RuleId, Commit>,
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
        Origins { imported, restored }: Origins<'_>,
        stamp: &CommitStamp,
        previous_hash: u64,
    ) -> Result<(), Rejection> {
        match change {
            RuleChange::Add { filter, created } | RuleChange::Import { filter, created } => {
                let (id, is_import) = (RuleId::of(filter), matches!(change, RuleChange::Import { .. }));
                let has_changed = self.add(filter, created.unwrap_or(stamp.time), is_import, imported)?;
                // The old cluster may have lifted it and made it again, and given receipts in between.
                let is_made_again = *created != Some(self.book.rules[&id].created);
                match restored.get_mut(&id) {
                    Some(swept_by) if is_made_again && *swept_by != Commit::NEVER => {
                        *swept_by = Commit::NEVER
                    }
                    _ if has_changed => {}
                    _ => return Ok(()),
                }
            }
            RuleChange::Restore { filter, created, is_imported, swept_by } => {
                let id = RuleId::of(filter);
                // An earlier version's restore noted no origin, and kept the date.
                let is_made_here = !restored.contains_key(&id)
                    && self.book.rules.get(&id).is_some_and(|own| own.created != *created);
                self.add(filter, stamp.time.min(*created), *is_imported, imported)?;
                if !is_made_here {
                    restored
                        .entry(id)
                        .and_modify(|known| *known = (*known).max(*swept_by))
                        .or_insert(*swept_by);
                }
            }
            RuleChange::MarkSwept { rule, created } => {
                let rule = self.book.rules.get_mut(rule).filter(|rule| rule.created == *created);
                rule.ok_or(Rejection::NotFound)?.swept = true;
            }
            RuleChange::Lift(id) => {
                let rule = self.book.rules.remove(id).ok_or(Rejection::NotFound)?;
                self.book.version.toggle(*id);
                imported.remove(id);
                restored.remove(id);
                self.bytes -= encoded_size(&rule.filter);
            }
            RuleChange::AddPastSeal(seal) => past.add(seal.clone())?,
        }
        self.book.edition = edition_after(previous_hash);
        Ok(())
    }

    /// Returns whether anything has changed.
    fn add(
        &mut self,
        filter: &Arc<Filter>,
        created: Timestamp,
        is_import: bool,
        imported: &mut BTreeSet<RuleId>,
    ) -> Result<bool, Rejection> {
        let (id, bytes) = (RuleId::of(filter), self.bytes + encoded_size(filter));
        if self.book.rules.contains_key(&id) {
            return Ok(!is_import && imported.remove(&id));
        }
        if self.book.rules.len() >= MAX_RULES || bytes > MAX_RULE_BYTES {
            return Err(Rejection::TooManyRules { limit: MAX_RULES as u32, bytes: MAX_RULE_BYTES as u32 });
        }
        self.book.rules.insert(id, Rule { filter: filter.clone(), created, swept: false });
        self.book.version.toggle(id);
        imported.extend(is_import.then_some(id));
        self.bytes = bytes;
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::{
        Condition, Scalar,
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
            Origins { imported: &mut BTreeSet::new(), restored: &mut BTreeMap::new() },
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
                Origins { imported: &mut BTreeSet::new(), restored: &mut BTreeMap::new() },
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
