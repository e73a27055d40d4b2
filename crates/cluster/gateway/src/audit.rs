//! The audit log: events with the target `audit` for each delete, hold, seal rule and admin call.
//!
//! One event is written before the act, so that a gateway which is killed has still named it. Another has the outcome,
//! and is written when its [`Audit`] is dropped, so a caller who hangs up leaves one too. The caller's key comes from
//! the span that the HTTP layer opens.

use std::fmt::{Arguments, Write};

use tidemark_api::{ApiError, Seal};
use tidemark_core::{DocKey, Index, Revision, record::Delete};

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
        let subjects = Vec::from_iter(subjects.iter().map(|subject| on_one_line(subject)));
        for subject in &subjects {
            tracing::info!(target: "audit", subject = %subject, "about to {action}");
        }
        Self { action, subjects, outcome: "unknown".into() }
    }

    pub fn end(mut self, outcome: String) {
        self.outcome = on_one_line(&outcome);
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
    tracing::info!(target: "audit", subject = %on_one_line(path), outcome = %"allowed", "read as admin");
}

/// Escapes what could end a line or change how it is shown. It does so as JSON does, so ids and filters keep their meaning.
fn on_one_line(text: &str) -> String {
    let mut line = String::with_capacity(text.len());
    for character in text.chars() {
        let is_break_or_direction = matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        if character.is_control() || is_break_or_direction {
            line += &format!("\\u{:04x}", u32::from(character));
        } else {
            line.push(character);
        }
    }
    line
}

/// Every delete of a batch, as `"id"@revision`, with the id in JSON.
#[derive(Clone, Default)]
pub struct DeleteList(Vec<String>);

impl DeleteList {
    /// Deletes are repeated by copying from the log, so an id that can't be written as it is gets its key too.
    pub fn push(&mut self, id: &str, revision: Revision) {
        let quoted = on_one_line(&serde_json::to_string(id).expect("text is plain data"));
        self.add(format_args!(" {quoted}@{revision}"));
        if quoted.contains('\\') {
            let seal = Seal::new(Index::Keyword, Delete { key: DocKey::of(id), revision });
            self.push_key(&seal.key, revision);
        }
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
