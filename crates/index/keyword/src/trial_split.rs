//! Splits a text on trial, before the log has it.
//!
//! Every replica splits each saved text, and again after each restart. So a text that made the splitter panic would stop its
//! partition for good.

use std::{cell::Cell, panic};

use tidemark_text::Words;

use crate::wide::wide;

thread_local!(static IS_ON_TRIAL: Cell<bool> = const { Cell::new(false) });

/// Whether the newest rules get to the end of a text.
pub fn can_split(text: &str) -> bool {
    survives(|| {
        let mut words = Words::new(text);
        wide(
            #[inline(always)]
            || loop {
                words.read_ordinary(drop);
                if words.next_with_marks().is_none() {
                    break;
                }
            },
        );
    })
}

/// Whether a panic of this thread would be caught by [`can_split`], and so need not stop the process.
pub fn is_splitting_on_trial() -> bool {
    IS_ON_TRIAL.get()
}

fn survives(split: impl FnOnce() + panic::UnwindSafe) -> bool {
    IS_ON_TRIAL.set(true);
    let outcome = panic::catch_unwind(split);
    IS_ON_TRIAL.set(false);
    outcome.is_ok()
}

#[test]
fn a_panic_ends_only_its_own_trial() {
    assert!(!survives(|| assert!(!is_splitting_on_trial())));
    assert!(!is_splitting_on_trial() && can_split("Roe v. Wade, 410 U.S. 113, § 2"));
}
