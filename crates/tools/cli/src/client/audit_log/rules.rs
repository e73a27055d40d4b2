//! What the logs say of rules by their public ids, apart from the facts that an import takes.
//!
//! Up to 0.3.0 these were a rule's only events. They also give the filter of a rule whose lift has no known outcome.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tidemark_client::api::{ErrorCode, SealRule, SearchFilter};
use tidemark_gateway::audit::NOT_SAVED;
use tidemark_seals::RuleId;

use crate::client::seals::json;

pub const ADD_RULE: &str = "add seal rule";
pub const LIFT_RULE: &str = "lift seal rule";

#[derive(Default)]
struct History {
    filter: Option<SearchFilter>,
    /// Those that were announced, less those that were refused.
    makings: i64,
    was_lift_tried: bool,
    /// Those that are known to have been saved.
    lifts: i64,
    /// The logs have the rule's order as a fact, which says more than these counts.
    has_order: bool,
    has_unknown_lift: bool,
}

impl History {
    /// Whether the logs have no order of it, and it was made more often than it was lifted.
    fn may_stand_without_order(&self) -> bool {
        !self.has_order && self.makings > self.lifts
    }
}

#[derive(Default)]
pub struct LoggedRules(BTreeMap<RuleId, History>);

impl LoggedRules {
    /// Returns `None` if the subject is not whole.
    pub(super) fn note_making(&mut self, subject: &str, outcome: Option<&str>) -> Option<()> {
        let (id, filter) = subject.split_once(' ')?;
        let history = self.0.entry(id.parse().ok()?).or_default();
        history.filter = Some(serde_json::from_str(filter).ok()?);
        match outcome {
            None => history.makings += 1,
            Some(outcome) if outcome == ErrorCode::InvalidRequest.to_string() => history.makings -= 1,
            Some(outcome) if outcome.starts_with(NOT_SAVED) => history.makings -= 1,
            Some(_) => {}
        }
        Some(())
    }

    /// The subject is whatever id the caller gave, so it may name no rule.
    pub(super) fn note_lift(&mut self, subject: &str, outcome: Option<&str>) {
        if let Ok(id) = subject.trim_matches('"').parse() {
            let history = self.0.entry(id).or_default();
            history.was_lift_tried = true;
            history.lifts += i64::from(outcome.is_some_and(|outcome| outcome.starts_with("lifted")));
        }
    }

    pub(super) fn note_order(&mut self, rule: RuleId) {
        self.0.entry(rule).or_default().has_order = true;
    }

    /// Notes an order's end that has no known outcome. Returns whether it came from a lift, and not from an import.
    pub(super) fn note_unknown_end(&mut self, rule: RuleId) -> bool {
        let history = self.0.entry(rule).or_default();
        history.has_unknown_lift = history.was_lift_tried;
        history.has_unknown_lift
    }

    pub(super) fn has_unknown_lift(&self, rule: RuleId) -> bool {
        self.0.get(&rule).is_some_and(|it| it.has_unknown_lift)
    }

    /// The rules of earlier releases that nobody tried to lift.
    pub(super) fn of_earlier_releases(&self) -> Vec<SearchFilter> {
        let standing = self.0.values().filter(|it| it.may_stand_without_order() && !it.was_lift_tried);
        standing.filter_map(|it| it.filter.clone()).collect()
    }

    /// Fails if the cluster lacks a rule that may still have stood.
    pub fn check(mut self, in_force: &[SealRule]) -> Result<()> {
        for id in in_force.iter().filter_map(|rule| rule.id.parse().ok()) {
            self.0.remove(&id);
        }
        self.0.retain(|_, it| it.has_unknown_lift || (it.may_stand_without_order() && it.was_lift_tried));
        let filters = Vec::from_iter(self.0.values().filter_map(|it| it.filter.as_ref().map(json)));
        ensure!(
            filters.is_empty(),
            "all else was imported, but the logs don't say whether these rules were lifted, and they are NOT in force \
             here. For each that should stand, run `tidemark seal --filter FILTER --forever`:\n{}",
            filters.join("\n")
        );
        Ok(())
    }
}
