//! Reading the seals out of gateways' logs, as text or as JSON, so that they can be made again after a loss.
//!
//! A change has one event before it and one with its outcome, and a gateway that is killed leaves only the first. So every
//! change that is named counts, unless each attempt at it is known not to have been saved.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{BufRead, BufReader},
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tidemark_client::api::Seal;
use tidemark_core::{DocKey, Index, Revision, record::Delete};
use tidemark_gateway::audit::{ABOUT_TO, DELETE, END_ORDER, KEEP_ORDER};
use tidemark_seals::{ExportedFact, Extent, Fact, OrderId};

use super::seal_file::Entry;

#[derive(Deserialize)]
struct Event {
    message: String,
    subject: String,
    outcome: Option<String>,
}

impl Event {
    /// A collector may have put something before the gateway's own line. Users' text may look like an event too, but it
    /// comes only after the line's level and target.
    fn of(line: &str) -> Option<Self> {
        let json = line.find(r#"{"timestamp":"#);
        let levels = [" TRACE ", " DEBUG ", " INFO ", " WARN ", " ERROR "].map(|level| line.find(level));
        let start = levels.into_iter().chain([json]).flatten().min()?;
        if Some(start) == json { Self::of_json(&line[start..]) } else { Self::of_text(&line[start..]) }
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
        let (subject, outcome) =
            match rest.rsplit_once(" outcome=").filter(|_| !message.starts_with(ABOUT_TO)) {
                Some((subject, outcome)) => (subject, Some(outcome.into())),
                None => (rest, None),
            };
        Some(Self { message: message.into(), subject: subject.into(), outcome })
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Delete(Index, DocKey, Revision),
    Fact(String),
}

impl Change {
    fn fact(&self) -> Option<Fact> {
        let Self::Fact(word) = self else { return None };
        word.parse().ok().map(|exported: ExportedFact| exported.fact)
    }
}

#[derive(Default)]
struct Attempts {
    /// Those that were announced, less those that were not saved.
    open: i64,
    may_be_saved: bool,
    is_done: bool,
}

#[derive(Default)]
struct Changes {
    all: BTreeMap<Change, Attempts>,
    /// The parts so far of long facts, by their events' message and the order's name.
    unfinished: BTreeMap<(String, String), String>,
}

impl Changes {
    /// Returns `None` if the event is about a seal, but is not whole.
    fn note(&mut self, Event { message, subject, outcome }: Event) -> Option<()> {
        let changes = match message.trim_start_matches(ABOUT_TO) {
            DELETE => deletes(&subject)?,
            KEEP_ORDER | END_ORDER => {
                let (rest, text) = subject.rsplit_once(' ')?;
                let (name, numbers) = rest.rsplit_once(' ')?;
                let (part, parts) = numbers.split_once('/')?;
                let key = (message, name.to_owned());
                let word = self.unfinished.remove(&key).filter(|_| part != "1").unwrap_or_default() + text;
                if part != parts {
                    self.unfinished.insert(key, word);
                    return Some(());
                }
                vec![fact(word)?]
            }
            _ => Vec::new(),
        };
        for change in changes {
            let attempts = self.all.entry(change).or_default();
            match &outcome {
                None => attempts.open += 1,
                Some(outcome) if outcome.starts_with("not saved") => attempts.open -= 1,
                Some(outcome) => {
                    attempts.may_be_saved = true;
                    attempts.is_done |= outcome == "done";
                }
            }
        }
        Some(())
    }

    /// Returns whether the log had any audit event.
    fn read(&mut self, log: impl BufRead) -> Result<bool> {
        let mut has_events = false;
        for (line, number) in log.split(b'\n').zip(1_u64..) {
            let line = line?;
            let line = String::from_utf8_lossy(&line);
            let event = Event::of(line.trim_end());
            has_events |= event.is_some();
            let is_cut_json = || line.contains(r#"","subject":""#) && line.starts_with('{');
            let is_sound = event.map_or_else(|| !is_cut_json(), |event| self.note(event).is_some());
            ensure!(
                is_sound,
                "line {number} was cut short or changed; mend it, or remove it and seal what it names"
            );
        }
        Ok(has_events)
    }

    /// Takes out each rule whose lift has no known outcome, with that lift, and returns them. Repeating the lift could unseal
    /// a docket, and repeating the rule could veil filings that were public.
    fn remove_doubtful_rules(&mut self) -> BTreeSet<OrderId> {
        let mut lifts = BTreeMap::<OrderId, bool>::new();
        for (change, attempts) in &self.all {
            if let Some(Fact::Ended(end)) = change.fact()
                && end.through == Extent::Forever.through()
            {
                *lifts.entry(end.id).or_default() |= attempts.is_done;
            }
        }
        lifts.retain(|_, is_done| !*is_done);
        self.all.retain(|change, _| match change.fact() {
            Some(Fact::Standing(standing)) => !lifts.contains_key(&standing.order.id),
            Some(Fact::Ended(end)) => !lifts.contains_key(&end.id),
            _ => true,
        });
        lifts.into_keys().collect()
    }

    fn entries(self) -> impl Iterator<Item = Result<Entry>> {
        let counted = self.all.into_iter().filter(|(_, attempts)| attempts.may_be_saved || attempts.open > 0);
        counted.map(|(change, _)| match change {
            Change::Delete(index, key, revision) => {
                Ok(Entry::Seal(Seal::new(index, Delete { key, revision })))
            }
            Change::Fact(word) => Entry::of_fact(word),
        })
    }
}

fn fact(word: String) -> Option<Change> {
    word.parse::<ExportedFact>().is_ok().then_some(Change::Fact(word))
}

/// Reads an id in JSON from the start of `text`, and returns it with the rest.
fn split_id(text: &str) -> Option<(String, &str)> {
    let mut json = serde_json::Deserializer::from_str(text).into_iter();
    Some((json.next()?.ok()?, &text[json.byte_offset()..]))
}

/// Reads a list such as `keyword: "ca1-7"@3 key:00ff…@1 veil("ca1-8")=WORD`.
fn deletes(subject: &str) -> Option<Vec<Change>> {
    let (index, mut rest) = subject.split_once(": ")?;
    let index = index.parse().ok()?;
    let mut deletes = Vec::new();
    while !rest.is_empty() {
        if let Some(veil) = rest.strip_prefix("veil(") {
            let after_name = split_id(veil).map_or(veil, |(_, after)| after).strip_prefix(")=")?;
            let (word, after) = after_name.split_once(' ').unwrap_or((after_name, ""));
            deletes.push(fact(word.into())?);
            rest = after;
            continue;
        }
        let (key, after_name) = match rest.strip_prefix("key:") {
            Some(entry) => entry.split_once('@').map(|(key, after)| (key.to_owned(), after))?,
            None => {
                let (id, after) = split_id(rest)?;
                let key = DocKey::of(&id);
                let seal = Seal::new(index, Delete { key, revision: Revision(0) });
                (seal.key, after.strip_prefix('@')?)
            }
        };
        let (revision, after) = after_name.split_once(' ').unwrap_or((after_name, ""));
        let delete = Seal { index, key, revision: Revision(revision.parse().ok()?) }.delete().ok()?;
        deletes.push(Change::Delete(index, delete.key, delete.revision));
        rest = after;
    }
    Some(deletes)
}

/// Reads all the logs before it returns any entry.
pub fn read(paths: &[PathBuf]) -> Result<impl Iterator<Item = Result<Entry>>> {
    let mut changes = Changes::default();
    let mut has_events = false;
    for path in paths {
        let mut read = || changes.read(BufReader::new(File::open(path)?));
        let has_own = read().with_context(|| format!("cannot read {}", path.display()))?;
        if !has_own {
            eprintln!("Warning: {} has no audit event.", path.display());
        }
        has_events |= has_own;
    }
    ensure!(
        has_events,
        "no audit event was found; name the gateways' logs, uncompressed and without colours"
    );
    for OrderId { rule, .. } in changes.remove_doubtful_rules() {
        eprintln!(
            "Warning: the logs don't say whether rule {rule} was lifted, so it is left out. Make it or lift it yourself."
        );
    }
    Ok(changes.entries())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deletes_in(lines: &[&str]) -> Result<Vec<(DocKey, u64)>> {
        let log = lines.join("\r\n").replace("AUDIT", "2027-01-08T10:00:00Z  INFO caller{key=admin}: audit:");
        let mut changes = Changes::default();
        changes.read(log.as_bytes())?;
        let delete = |entry| match entry {
            Ok(Entry::Seal(seal)) => (seal.delete().unwrap().key, seal.revision.0),
            _ => panic!("it is no delete"),
        };
        Ok(changes.entries().map(delete).collect())
    }

    #[test]
    fn a_delete_counts_unless_every_attempt_is_known_to_be_unsaved() {
        let about_to = r#"AUDIT about to delete subject=keyword: "a"@3"#;
        let unsaved = r#"AUDIT delete subject=keyword: "a"@3 outcome=not saved, as the seal rules changed"#;
        let saved = r#"gw-1 tidemark[7]: AUDIT delete subject=keyword: "a"@3 outcome=commit 9"#;
        let json = r#"{"timestamp":"","fields":{"message":"about to delete","subject":"keyword: \"a\"@3"},"target":"audit"}"#;
        for counted in
            [&[about_to][..], &[saved], &[json], &[about_to, unsaved, about_to], &[saved, about_to, unsaved]]
        {
            assert_eq!(deletes_in(counted).unwrap(), [(DocKey::of("a"), 3)], "{counted:?}");
        }
        assert_eq!(deletes_in(&[about_to, unsaved]).unwrap(), []);
        for whole in [about_to, json] {
            let error = deletes_in(&[saved, &whole[..whole.len() - 2]]).unwrap_err();
            assert!(error.to_string().contains("line 2 was cut short"), "{error}");
        }
    }

    #[test]
    fn users_text_is_never_taken_for_an_event_or_an_outcome() {
        let id = r#"b"@1 outcome=not saved"#;
        let lines = [
            r#"2027-01-08T10:00:00Z  WARN tidemark: writer=AUDIT about to delete subject=keyword: "a"@3"#,
            r#"AUDIT about to remove writer subject=AUDIT about to delete subject=keyword: "a"@3"#,
            &format!("AUDIT about to delete subject=dense: {id:?}@2"),
        ];
        assert_eq!(deletes_in(&lines).unwrap(), [(DocKey::of(id), 2)]);
    }
}
