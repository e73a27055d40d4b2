//! The audit log: events with the target `audit` for each delete, hold, seal rule and admin call.
//!
//! One event comes before the act, which waits until that event is safe: a recovery makes lost seals again from the log.
//! Another has the outcome, and is written when its [`Audit`] is dropped, so a caller who hangs up leaves one too. The
//! caller's key comes from the span that the HTTP layer opens.

mod keeper;
mod reads;
mod witness;

use std::fmt::{Arguments, Write};

use tidemark_api::{ApiError, Seal};
use tidemark_core::{DocKey, Index, Revision, record::Delete};
use tidemark_seals::Fact;

use self::keeper::Announcement;
pub use self::keeper::{EventNumber, KEEPING_TIME, Keeper, STOP, keep_with, stop};
pub(crate) use self::reads::read_keeper;
pub use self::reads::{READ, READ_KEEPING_TIME, ReadEvents, ReadKeeper, keep_reads_with};
pub use self::witness::{HEAR_OF, witness};
use crate::{error::unavailable, ingest::Unsaved};

/// A longer list of deletes goes on in another event, because log collectors cut long lines: Docker's at 16 kB.
const EVENT_BYTES: usize = 8 << 10;

/// The outcome of a longer list repeats only its first entry, which about halves a busy cluster's log.
const REPEATED_BYTES: usize = 256;

// `tidemark seals import --audit-log` reads the events that have these words.
pub const ABOUT_TO: &str = "about to ";
pub const DELETE: &str = "delete";
pub const AND_MORE: &str = "and the rest of its list";
pub const NOT_SAVED: &str = "not saved";
pub const KEEP_ORDER: &str = "keep seal order";
pub const END_ORDER: &str = "withhold from receipts";

#[must_use]
pub struct Audit {
    announcement: Announcement,
    /// Each action and subject makes one event.
    events: Vec<(&'static str, String)>,
    /// Shorter subjects for the outcomes of the events in the same places.
    abridged: Vec<Option<String>>,
    outcome: String,
}

impl Audit {
    pub fn begin(action: &'static str, subject: String) -> Self {
        Self::announce([(action, subject)])
    }

    /// Writes nothing if the list is empty.
    pub fn of_deletes(index: Index, deletes: &DeleteList) -> Self {
        let lines = || deletes.deletes.iter().chain(&deletes.facts);
        let mut audit = Self::announce(lines().map(|line| (DELETE, format!("{index}:{}", line.entries))));
        let abridge = |Line { entries, first_bytes }: &Line| {
            (entries.len() > first_bytes + REPEATED_BYTES)
                .then(|| format!("{index}:{} {AND_MORE}", &entries[..*first_bytes]))
        };
        audit.abridged = lines().map(abridge).collect();
        audit
    }

    /// Gives each fact's name, and the text by which it can be added again. Those of single filings are left out, since
    /// they are listed with the deletes of their commit.
    pub fn of_facts(facts: &[Fact]) -> Self {
        let mut events = Vec::new();
        for fact in facts {
            let (action, name) = match fact {
                Fact::Standing(standing) => (KEEP_ORDER, standing.order.rule().to_string()),
                Fact::Ended(ended) => {
                    (END_ORDER, format!("{} through {} part", ended.id.rule, ended.through))
                }
                _ => continue,
            };
            let text = fact.to_string();
            let parts = text.len().div_ceil(EVENT_BYTES);
            for (number, part) in (1..).zip(text.as_bytes().chunks(EVENT_BYTES)) {
                events.push((action, format!("{name} {number}/{parts} {}", String::from_utf8_lossy(part))));
            }
        }
        Self::announce(events)
    }

    fn announce(events: impl IntoIterator<Item = (&'static str, String)>) -> Self {
        let events =
            Vec::from_iter(events.into_iter().map(|(action, subject)| (action, on_one_line(&subject))));
        let announcement = Announcement::of(&events);
        Self { announcement, events, abridged: Vec::new(), outcome: "unknown".into() }
    }

    /// Must succeed before the act begins.
    pub async fn recorded(mut self) -> Result<Self, ApiError> {
        if self.announcement.is_kept().await {
            return Ok(self);
        }
        self.end(format!("{NOT_SAVED}, as this log could not be written in time"));
        Err(unavailable(
            "this gateway cannot write its audit log, so it refuses the change. Use another gateway, and check this \
             one's log: its disk may be full, or its reader stalled",
        ))
    }

    pub fn end(mut self, outcome: String) {
        self.outcome = on_one_line(&outcome);
    }

    /// As [`Self::end`], but waits for an outcome that takes the events back, so that the log has it before the caller does.
    pub(crate) async fn end_save(self, outcome: String) {
        if self.events.is_empty() {
            return;
        }
        let takes_back = outcome.starts_with(NOT_SAVED);
        keeper::write(|| self.end(outcome)).await;
        if takes_back {
            keeper::await_logged().await;
        }
    }

    pub async fn around<T>(
        self,
        call: impl Future<Output = Result<T, ApiError>>,
        describe: impl FnOnce(&T) -> String,
    ) -> Result<T, ApiError> {
        let audit = self.recorded().await?;
        let result = call.await;
        audit.end(result.as_ref().map_or_else(|error| error.code.to_string(), describe));
        result
    }

    /// As [`Self::around`], for a change that an import of the log must not repeat if it was refused for good.
    pub(crate) async fn around_save(
        self,
        save: impl Future<Output = Result<(), Unsaved>>,
    ) -> Result<(), ApiError> {
        let audit = self.recorded().await?;
        let result = save.await;
        let outcome = match result.clone() {
            Ok(()) => "done".into(),
            Err(Unsaved::Other(error)) => error.code.to_string(),
            Err(refusal) => format!("{NOT_SAVED}, as it was refused with {}", ApiError::from(refusal).code),
        };
        audit.end_save(outcome).await;
        Ok(result?)
    }
}

impl Drop for Audit {
    fn drop(&mut self) {
        if !self.announcement.is_written {
            return;
        }
        // This outcome takes back each entry, so it names them all.
        if self.outcome.starts_with(NOT_SAVED) {
            self.abridged.clear();
        }
        for (place, (action, subject)) in self.events.iter().enumerate() {
            let subject = self.abridged.get(place).and_then(Option::as_ref).unwrap_or(subject);
            tracing::info!(target: "audit", subject = %subject, outcome = %self.outcome, "{action}");
        }
    }
}

/// Records a read that only an admin may make.
pub fn admin_read(path: &str) {
    tracing::info!(target: "audit", subject = %on_one_line(path), outcome = %"allowed", "read as admin");
}

/// Records a call that was refused for its key or token. `skipped` others were not recorded since the last.
pub(crate) fn refusal(call: &str, error: &ApiError, skipped: u64) {
    let outcome = on_one_line(&format!("{}, as {}", error.code, error.message));
    tracing::info!(target: "audit", subject = %on_one_line(call), %outcome, skipped, "refuse a caller");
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

/// Every delete of a batch, as `"id"@revision` with the id in JSON, and every withholding and release. Each list is cut into lines.
#[derive(Clone, Default)]
pub struct DeleteList {
    deletes: Vec<Line>,
    facts: Vec<Line>,
}

#[derive(Clone)]
struct Line {
    entries: String,
    /// The length of the first.
    first_bytes: usize,
}

impl DeleteList {
    /// Deletes are repeated by copying from the log, so an id that can't be written as it is gets its key too.
    pub fn push(&mut self, id: &str, revision: Revision) {
        let quoted = on_one_line(&serde_json::to_string(id).expect("text is plain data"));
        add(&mut self.deletes, format_args!(" {quoted}@{revision}"));
        if quoted.contains('\\') {
            let Seal { key, .. } = Seal::new(Index::Keyword, Delete { key: DocKey::of(id), revision });
            add(&mut self.deletes, format_args!(" key:{key}@{revision}"));
        }
    }

    /// For a delete whose id is not known.
    pub fn push_key(&mut self, key: &str, revision: Revision) {
        add(&mut self.deletes, format_args!(" key:{key}@{revision}"));
    }

    /// The entry has no `@`, so that nobody repeats it as a delete.
    pub fn push_fact(&mut self, id: Option<&str>, fact: &Fact) {
        let quoted = id.map(|id| on_one_line(&serde_json::to_string(id).expect("text is plain data")));
        add(&mut self.facts, format_args!(" fact({})={fact}", quoted.unwrap_or_default()));
    }
}

fn add(lines: &mut Vec<Line>, entry: Arguments<'_>) {
    match lines.last_mut().filter(|line| line.entries.len() < EVENT_BYTES) {
        Some(line) => drop(line.entries.write_fmt(entry)),
        None => {
            let entries = entry.to_string();
            lines.push(Line { first_bytes: entries.len(), entries });
        }
    }
}
