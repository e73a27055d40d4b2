//! The audit log: events with the target `audit` for each delete, hold, seal rule and admin call.
//!
//! One event is written before the act, so that a gateway which is killed has still named it. Another has the outcome,
//! and is written when its [`Audit`] is dropped, so a caller who hangs up leaves one too. The caller's key comes from
//! the span that the HTTP layer opens.

use std::fmt::{Arguments, Write};

use tidemark_api::ApiError;
use tidemark_core::{Index, Revision};

/// A longer list of deletes goes on in another event, because log collectors cut long lines: Docker's at 16 kB.
const EVENT_BYTES: usize = 8 << 10;

pub struct Audit {
    action: &'static str,
    /// Each makes one event.
    subjects: Vec<String>,
    outcome: String,
}

impl Audit {
    pub fn begin(action: &'static str, subject: String) -> Self {
        Self::announce(action, vec![subject])
    }

    /// Writes nothing if the list is empty.
    pub fn of_deletes(index: Index, deletes: &DeleteList) -> Self {
        let subjects = deletes.0.iter().map(|line| format!("{index}:{line}")).collect();
        Self::announce("delete", subjects)
    }

    /// Takes each seal's name, and the ASCII text by which it can be made again.
    pub fn of_past_seals(seals: impl Iterator<Item = (String, String)>) -> Self {
        let mut subjects = Vec::new();
        for (name, text) in seals {
            let parts = text.len().div_ceil(EVENT_BYTES);
            for (number, part) in (1..).zip(text.as_bytes().chunks(EVENT_BYTES)) {
                subjects.push(format!("{name} part {number}/{parts} {}", String::from_utf8_lossy(part)));
            }
        }
        Self::announce("withhold from receipts", subjects)
    }

    fn announce(action: &'static str, subjects: Vec<String>) -> Self {
        for subject in &subjects {
            tracing::info!(target: "audit", subject = %subject, "about to {action}");
        }
        Self { action, subjects, outcome: "unknown".into() }
    }

    pub fn end(mut self, outcome: String) {
        self.outcome = outcome;
    }

    pub async fn around<T>(
        self,
        call: impl Future<Output = Result<T, ApiError>>,
        describe: impl FnOnce(&T) -> String,
    ) -> Result<T, ApiError> {
        let result = call.await;
        self.end(result.as_ref().map_or_else(|error| error.code.to_string(), describe));
        result
    }
}

impl Drop for Audit {
    fn drop(&mut self) {
        for subject in &self.subjects {
            tracing::info!(target: "audit", subject = %subject, outcome = %self.outcome, "{}", self.action);
        }
    }
}

/// Records a read that only an admin may make.
pub fn admin_read(path: &str) {
    tracing::info!(target: "audit", subject = %path, outcome = %"allowed", "read as admin");
}

/// Every delete of a batch, as `"id"@revision`.
#[derive(Clone, Default)]
pub struct DeleteList(Vec<String>);

impl DeleteList {
    pub fn push(&mut self, id: &str, revision: Revision) {
        self.add(format_args!(" {id:?}@{revision}"));
    }

    /// For a delete whose id is not known.
    pub fn push_key(&mut self, key: &str, revision: Revision) {
        self.add(format_args!(" key:{key}@{revision}"));
    }

    fn add(&mut self, entry: Arguments<'_>) {
        match self.0.last_mut().filter(|line| line.len() < EVENT_BYTES) {
            Some(line) => drop(line.write_fmt(entry)),
            None => self.0.push(entry.to_string()),
        }
    }
}
