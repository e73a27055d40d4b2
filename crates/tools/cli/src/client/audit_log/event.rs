//! One line of a node's log, as text or as JSON.

use serde::Deserialize;
use tidemark_core::Timestamp;
use tidemark_gateway::audit::{ABOUT_TO, READ};

const JSON_START: &str = r#"{"timestamp":"#;

#[derive(Deserialize)]
pub struct Event {
    pub message: String,
    /// Outcomes have none, nor has any event up to 0.4.0.
    #[serde(rename = "event")]
    pub number: Option<String>,
    pub subject: String,
    pub outcome: Option<String>,
}

/// The part of a line that a node wrote, if a node wrote any. A collector may have put something before it. Users' text may
/// look like a line too, but it comes only after the true line's level and target.
pub fn own_part(line: &str) -> Option<&str> {
    let starts = [JSON_START, " TRACE ", " DEBUG ", " INFO ", " WARN ", " ERROR "];
    starts.iter().filter_map(|start| line.find(start)).min().map(|start| line[start..].trim_end())
}

/// When the node wrote a line, by its own clock.
pub fn time_of(line: &str) -> Option<Timestamp> {
    let own = own_part(line)?;
    let time = match own.strip_prefix(JSON_START) {
        Some(rest) => rest.split('"').nth(1),
        None => line.trim_end().strip_suffix(own)?.split_whitespace().next_back(),
    };
    time?.parse().ok()
}

/// Whether a node's line has the subject of an event in JSON, even if the rest is cut off. A read names no seal, so its doesn't count.
pub fn has_json_subject(line: &str) -> bool {
    let before = line.split_once(r#"","subject":""#).map(|(before, _)| before);
    line.starts_with(JSON_START) && before.is_some_and(|it| !it.ends_with(&format!(r#""message":"{READ}"#)))
}

impl Event {
    pub fn of(line: &str) -> Option<Self> {
        if line.starts_with(JSON_START) { Self::of_json(line) } else { Self::of_text(line) }
    }

    fn of_json(line: &str) -> Option<Self> {
        #[derive(Deserialize)]
        struct Line {
            target: String,
            fields: Event,
        }
        serde_json::from_str(line).ok().filter(|line: &Line| line.target == "audit").map(|line| line.fields)
    }

    fn of_text(line: &str) -> Option<Self> {
        let mut rest = line.strip_prefix(" INFO ")?;
        if rest.starts_with("caller{") {
            rest = rest.split_once("}: ")?.1;
        }
        let (message, rest) = rest.strip_prefix("audit: ")?.split_once(" subject=")?;
        let (message, number) = match message.split_once(" event=") {
            Some((message, number)) => (message, Some(number.into())),
            None => (message, None),
        };
        let (subject, outcome) =
            match rest.rsplit_once(" outcome=").filter(|_| !message.starts_with(ABOUT_TO)) {
                Some((subject, outcome)) => (subject, Some(outcome.into())),
                None => (rest, None),
            };
        Some(Self { message: message.into(), number, subject: subject.into(), outcome })
    }
}
