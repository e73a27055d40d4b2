//! The audit log: one event with the target `audit` for each delete, hold and admin call.
//!
//! The event is written when its [`Audit`] is dropped, so a caller who hangs up still leaves one. The
//! caller's key comes from the span that the HTTP layer opens.

use std::fmt::Write;

use tidemark_api::{ApiError, Op, OpKind};
use tracing::Level;

/// A person's seal is listed in full. A fleet's thousands a second are, at the level `audit=debug`.
const LISTED_DELETES: usize = 16;

pub struct Audit {
    action: &'static str,
    subject: String,
    outcome: String,
}

impl Audit {
    pub fn begin(action: &'static str, subject: String) -> Self {
        Self { action, subject, outcome: "unknown".into() }
    }

    pub fn end<T>(mut self, result: &Result<T, ApiError>, describe: impl FnOnce(&T) -> String) {
        self.outcome = result.as_ref().map_or_else(|error| error.code.to_string(), describe);
    }

    pub async fn around<T>(
        self,
        call: impl Future<Output = Result<T, ApiError>>,
        describe: impl FnOnce(&T) -> String,
    ) -> Result<T, ApiError> {
        let result = call.await;
        self.end(&result, describe);
        result
    }
}

impl Drop for Audit {
    fn drop(&mut self) {
        tracing::info!(target: "audit", subject = %self.subject, outcome = %self.outcome, "{}", self.action);
    }
}

/// A batch's deletes as `"id"@revision`, if it has any.
pub fn deletes(ops: &[Op]) -> Option<String> {
    let mut deletes = ops.iter().filter(|op| op.op == OpKind::Delete).peekable();
    deletes.peek()?;
    let listed = if tracing::enabled!(target: "audit", Level::DEBUG) { usize::MAX } else { LISTED_DELETES };
    let mut text = String::new();
    for op in deletes.by_ref().take(listed) {
        let _ = write!(text, "{:?}@{} ", op.id, op.revision);
    }
    Some(match deletes.count() {
        0 => text.trim_end().into(),
        rest => format!("{text}and {rest} more"),
    })
}
