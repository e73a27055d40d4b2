//! What the logs say of rules by their public ids, apart from the facts that an import takes.
//!
//! Up to 0.3.0 these were a rule's only events.

use std::collections::BTreeMap;

use tidemark_client::api::{ErrorCode, SearchFilter};
use tidemark_gateway::audit::NOT_SAVED;
use tidemark_seals::{Extent, RuleId, SealOrder};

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
    has_unsure_end: bool,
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

    pub(super) fn note_order(&mut self, order: &SealOrder) {
        self.0.entry(order.rule()).or_default().has_order |= order.extent == Extent::Forever;
    }

    pub(super) fn note_unsure_lift(&mut self, rule: RuleId) {
        self.0.entry(rule).or_default().has_unsure_end = true;
    }

    /// Whether the rule is imported although it may have been lifted.
    pub(super) fn is_lift_unsure(&self, rule: RuleId) -> bool {
        self.0
            .get(&rule)
            .is_some_and(|it| it.was_lift_tried && (it.has_unsure_end || it.may_stand_without_order()))
    }

    /// The rules of earlier releases that are not known to be lifted.
    pub(super) fn of_earlier_releases(&self) -> Vec<SearchFilter> {
        self.0.values().filter(|it| it.may_stand_without_order()).filter_map(|it| it.filter.clone()).collect()
    }
}
