//! tokio catches a task's panic, where a real node stops.

use std::{cell::Cell, io::Write, sync::Once};

thread_local! {
    static IS_TOLERATED: Cell<bool> = const { Cell::new(false) };
}

/// From now on a panic in any task ends the process. One in a test's own code fails that test as usual.
pub(crate) fn make_fatal() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report(panic);
            if tokio::task::try_id().is_some() && !IS_TOLERATED.get() {
                // What a test has printed is held back, and ends with the process.
                let test = std::thread::current();
                let _ = writeln!(std::io::stderr(), "{}: a node {panic}", test.name().unwrap_or_default());
                std::process::exit(101);
            }
        }));
    });
}

/// For a test that counts this thread's panics itself.
pub fn leave_panics_to_caller() {
    IS_TOLERATED.set(true);
}
