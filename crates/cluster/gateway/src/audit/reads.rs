//! The record of who was shown which filings. It is off unless the gateway is started with `--audit-reads`.
//!
//! Its events come by the thousand a second, so they go round the logger, which writes one line at a time.

use std::{fmt::Write, sync::OnceLock, time::Duration};

use tidemark_api::ApiError;
use tokio::{sync::oneshot, time::timeout};

use super::{EVENT_BYTES, on_one_line};
use crate::{error::unavailable, keys::Key};

/// The message of its events.
pub const READ: &str = "read";
/// A read is refused if its events take longer to become safe.
pub const READ_KEEPING_TIME: Duration = Duration::from_secs(2);

/// The events of one answer.
pub struct ReadEvents {
    /// `key` or `token`, and its name.
    pub caller: (&'static str, String),
    pub subjects: Vec<String>,
}

pub trait ReadKeeper: Send + Sync {
    /// Answers once the events are safe, and hangs up if they may be lost.
    fn keep(&self, events: ReadEvents) -> oneshot::Receiver<()>;
}

static KEEPER: OnceLock<Box<dyn ReadKeeper>> = OnceLock::new();

pub fn keep_reads_with(keeper: impl ReadKeeper + 'static) {
    KEEPER.get_or_init(|| Box::new(keeper));
}

pub(crate) fn read_keeper() -> Option<&'static dyn ReadKeeper> {
    KEEPER.get().map(|keeper| &**keeper)
}

impl ReadEvents {
    /// Each subject is the `head`, and then ids in JSON.
    pub(crate) fn new<'a>(key: &Key, head: &str, ids: impl Iterator<Item = &'a str>) -> Self {
        let begin = || {
            let mut subject = String::with_capacity(512);
            subject.extend([head, ":"]);
            subject
        };
        let (mut subjects, mut subject) = (Vec::new(), begin());
        for id in ids {
            if subject.len() >= EVENT_BYTES {
                subjects.push(std::mem::replace(&mut subject, begin()));
            }
            if id.bytes().all(|byte| matches!(byte, b' '..=b'~') && !matches!(byte, b'"' | b'\\')) {
                subject.extend([" \"", id, "\""]);
            } else {
                _ = write!(subject, " {}", on_one_line(&serde_json::Value::from(id).to_string()));
            }
        }
        subjects.push(subject);
        Self { caller: key.in_logs(), subjects }
    }

    pub(crate) async fn keep(self, keeper: &dyn ReadKeeper) -> Result<(), ApiError> {
        match timeout(READ_KEEPING_TIME, keeper.keep(self)).await {
            Ok(Ok(())) => Ok(()),
            _ => Err(unavailable(
                "this gateway cannot write its audit log, so it refuses the read. Use another gateway, and check this \
                 one's log: its disk may be full, or its reader stalled",
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_goes_on_in_further_events_and_no_id_can_end_a_line() {
        let ids = Vec::from_iter((0..1000).map(|number| format!("{number:0>40}\"\n\u{2028}")));
        let events = ReadEvents::new(&Key::local(), "list at 1.2.3", ids.iter().map(String::as_str));
        assert!(events.subjects.len() > 5);
        let mut read = Vec::<String>::new();
        for subject in &events.subjects {
            assert!(subject.len() < EVENT_BYTES + 100 && !subject.contains(['\n', '\u{2028}']));
            let list = subject.strip_prefix("list at 1.2.3:").unwrap();
            read.extend(serde_json::Deserializer::from_str(list).into_iter().map(Result::unwrap));
        }
        assert_eq!(read, ids);
    }
}
