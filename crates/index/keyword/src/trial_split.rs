//! Splits a text on trial, before the log has it.
//!
//! Every replica splits each saved text that has no codes, and again after each restart. So a text that made the splitter
//! panic would stop its partition for good.

use std::{cell::Cell, panic};

use bytes::Bytes;

use crate::content::encode;

thread_local!(static IS_ON_TRIAL: Cell<bool> = const { Cell::new(false) });

/// As [`encode`], which splits the whole text. Nothing if the rules in force don't get to its end.
pub fn encode_on_trial(text: &str, fields_json: &str) -> Option<Bytes> {
    on_trial(|| encode(text, fields_json))
}

/// Whether a panic of this thread would be caught by [`encode_on_trial`], and so need not stop the process.
pub fn is_splitting_on_trial() -> bool {
    IS_ON_TRIAL.get()
}

fn on_trial<T>(split: impl FnOnce() -> T + panic::UnwindSafe) -> Option<T> {
    IS_ON_TRIAL.set(true);
    let outcome = panic::catch_unwind(split);
    IS_ON_TRIAL.set(false);
    outcome.ok()
}

#[test]
fn a_panic_ends_only_its_own_trial() {
    assert!(on_trial(|| assert!(!is_splitting_on_trial())).is_none());
    assert!(!is_splitting_on_trial() && encode_on_trial("Roe v. Wade, 410 U.S. 113, § 2", "{}").is_some());
}
