//! Reading the seals out of gateways' logs, as text or as JSON, so that they can be made again after a loss.
//!
//! A change has one event before it and one with its outcome, and a gateway that is killed leaves only the first. So every
//! change that is named counts, unless each attempt at it is known not to have been saved. Two kinds count only if they are known
//! to be saved. Without that, a lift leaves its rule standing, and the delete of an earlier release's rule only withholds.

mod ends;
mod event;
mod gaps;
mod rules;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tidemark_client::api::{NodeRole, NodeState, Seal, Status};
use tidemark_core::{Cause, DocKey, Doubt, Index, Revision, Sealing, Timestamp, record::Delete, short_hash};
use tidemark_gateway::audit::{
    ABOUT_TO, AND_MORE, DELETE, END_ORDER, EventNumber, HEAR_OF, KEEP_ORDER, NOT_SAVED, STOP,
};
use tidemark_seals::{Fact, RuleId, StandingOrder};
use tidemark_wire::log::StandIn;

use self::{
    ends::Ends,
    event::{Event, has_json_subject, own_part, time_of},
    gaps::Gaps,
    rules::{ADD_RULE, LIFT_RULE, LoggedRules},
};
use super::seal_file::Entry;
use crate::cluster::log_file::{self, CONTINUE_FILE, LEAVE_FILE, WRITE_FILE};

/// Follows a [`Change::JudgedDelete`].
const IF_UNCHANGED: &str = "(if-unchanged)";

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Delete(Index, DocKey, Revision),
    /// That of an earlier release's rule or sweep, which a correction could turn away.
    JudgedDelete(DocKey, Revision),
    Fact(String),
}

impl Change {
    fn fact(&self) -> Option<Fact> {
        let Self::Fact(word) = self else { return None };
        word.parse().ok()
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
    rules: LoggedRules,
    gaps: Gaps,
    ends: Ends,
}

/// What the logs leave open.
pub struct Unknowns {
    rules: LoggedRules,
    gaps: Gaps,
    /// `None` once the operator has vouched for them.
    ends: Option<Ends>,
}

impl Unknowns {
    /// The operator says that no gateway is left out, and that no log was copied before its gateway had ended.
    pub fn take_logs_as_whole(&mut self) {
        self.ends = None;
    }

    pub fn is_lift_unsure(&self, rule: RuleId) -> bool {
        self.rules.is_lift_unsure(rule)
    }

    /// Fails if the cluster may lack a seal although all that the logs have is imported.
    pub fn check(self, status: &Status) -> Result<()> {
        const NAMED_GAPS: usize = 10;
        let gaps = self.gaps.named(whole_through(status));
        ensure!(
            gaps.is_empty(),
            "all else was imported, but the logs lack events, and so perhaps seals. Give every file of each gateway, or \
             repeat from the source the seals that were made:\n{}",
            gaps[..gaps.len().min(NAMED_GAPS)].join("\n")
                + if gaps.len() > NAMED_GAPS { "\nand in further gaps" } else { "" },
        );
        let Some(ends) = self.ends else { return Ok(()) };
        let gateways = status.nodes.iter().filter(|it| it.role == NodeRole::Gateway && has_lost_own(status));
        let lacking =
            Vec::from_iter(gateways.filter_map(|it| ends.lack_of(&it.address, it.state != NodeState::Down)));
        ensure!(
            lacking.is_empty(),
            "all was imported, but this cluster may have lost seals that these gateways made:\n{}\nGive the newest files of \
             every gateway. If a log is lost, repeat that gateway's seals from the source, and add --logs-are-whole",
            lacking.join("\n")
        );
        let open = ends.open();
        ensure!(
            open.is_empty(),
            "all was imported, but these logs don't end with their gateway's stop, so they may have been copied before \
             its last seals:\n{}\nGive the files that the gateways write, or copy them after those have stopped. If they \
             were copied after a gateway was killed or lost, add --logs-are-whole",
            open.join("\n")
        );
        Ok(())
    }
}

/// Whether the cluster may have lost seals that its own gateways made. After a restore, the logs are another cluster's.
fn has_lost_own(status: &Status) -> bool {
    let writers = status.indexes.values().flat_map(|index| &index.writers);
    let stand_ins = Vec::from_iter(writers.filter_map(|it| StandIn::named(&it.name)));
    stand_ins.iter().any(|it| matches!(it, StandIn::Loss)) || status.closed.is_some() && stand_ins.is_empty()
}

/// The time after which a closed cluster may have lost anything, to a restore or a forced recovery.
fn whole_through(status: &Status) -> Option<Timestamp> {
    let writers = status.indexes.values().flat_map(|index| &index.writers);
    let losses = writers.filter(|it| status.closed.is_some() && StandIn::named(&it.name).is_some());
    losses.map(|it| it.complete_through).min()
}

impl Changes {
    /// Returns `None` if the event is about a seal, but is not whole.
    fn note(&mut self, Event { message, number, subject, outcome }: Event, line: &str) -> Option<()> {
        let time = time_of(line);
        if let Some(number) = number {
            let number = EventNumber::parse(&number)?;
            self.gaps.note(number, time);
            self.ends.note_event(Some(number.run), time);
            if message == STOP {
                self.ends.note_stop(number.run);
            }
        } else if message.starts_with(ABOUT_TO) {
            self.ends.note_event(None, time);
        }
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
            ADD_RULE => return self.rules.note_making(&subject, outcome.as_deref()),
            LIFT_RULE => {
                self.rules.note_lift(&subject, outcome.as_deref());
                Vec::new()
            }
            HEAR_OF => {
                for event in subject.split(' ') {
                    let (number, time) = event.split_once('@')?;
                    self.gaps.note_heard(EventNumber::parse(number)?, time.parse().ok()?);
                }
                Vec::new()
            }
            WRITE_FILE => return self.ends.note_writer(&subject, time),
            LEAVE_FILE => {
                self.ends.note_leaving();
                self.gaps.left.insert(subject);
                Vec::new()
            }
            CONTINUE_FILE => {
                self.gaps.continued.insert(subject);
                Vec::new()
            }
            _ => Vec::new(),
        };
        for change in changes {
            let attempts = self.all.entry(change).or_default();
            match &outcome {
                None => attempts.open += 1,
                Some(outcome) if outcome.starts_with(NOT_SAVED) => attempts.open -= 1,
                Some(outcome) => {
                    attempts.may_be_saved = true;
                    attempts.is_done |= outcome == "done" || outcome.starts_with("commit ");
                }
            }
        }
        Some(())
    }

    /// Returns whether the log had any audit event. A node compresses its full files.
    fn read_file(&mut self, path: &Path) -> Result<bool> {
        let file = File::open(path)?;
        self.ends.begin_file(path.display().to_string(), log_file::identity(&file));
        let has_events = match path.extension().is_some_and(|extension| extension == "zst") {
            true => self.read(BufReader::new(zstd::Decoder::new(file)?)),
            false => self.read(BufReader::new(file)),
        };
        self.ends.end_file();
        has_events
    }

    fn read(&mut self, log: impl BufRead) -> Result<bool> {
        let mut has_events = false;
        let mut lines = log.split(b'\n').peekable();
        let mut is_log = lines.peek().is_none();
        for (line, number) in lines.zip(1_u64..) {
            let line = line?;
            let whole = String::from_utf8_lossy(&line);
            let Some(line) = own_part(&whole) else { continue };
            is_log = true;
            let event = Event::of(line);
            has_events |= event.is_some();
            let is_sound =
                event.map_or_else(|| !has_json_subject(line), |event| self.note(event, &whole).is_some());
            ensure!(
                is_sound,
                "line {number} was cut short or changed; mend it, or remove it and seal what it names"
            );
        }
        ensure!(
            is_log,
            "no line is as a node writes it; give the log uncompressed or as .zst, in UTF-8 and without colours"
        );
        Ok(has_events)
    }

    fn finish(self) -> (impl Iterator<Item = Result<Entry>>, Unknowns) {
        let Self { mut all, mut rules, gaps, ends, .. } = self;
        all.retain(|_, attempts| attempts.may_be_saved || attempts.open > 0);
        let mut made = BTreeSet::new();
        for fact in all.keys().filter_map(Change::fact) {
            if let Fact::Standing(StandingOrder { order, .. }) = fact {
                rules.note_order(&order);
                made.insert(order.id);
            }
        }
        // An old seal withholds as its rule did, but the rule is the better of the two.
        all.retain(|change, attempts| match change.fact() {
            Some(Fact::Ended(end)) if !attempts.is_done && (!end.stands() || made.contains(&end.id)) => {
                rules.note_unsure_lift(end.id.rule);
                false
            }
            _ => true,
        });
        let entries = all.into_iter().map(|(change, attempts)| match change {
            Change::Delete(index, key, revision) => {
                Ok(Entry::Seal(Seal::new(index, Delete { key, revision })))
            }
            Change::JudgedDelete(key, revision) if attempts.is_done => {
                Ok(Entry::Seal(Seal::new(Index::Keyword, Delete { key, revision })))
            }
            Change::JudgedDelete(key, through) => {
                let nonce = short_hash(&("unknown outcome", through));
                let (cause, if_sealed) = (Cause::UnknownOutcome, Sealing::Delete(through));
                let doubt = Doubt { key, nonce, id: None, through, cause, if_sealed };
                Entry::of_fact(Fact::Doubt(doubt).to_string())
            }
            Change::Fact(word) => Entry::of_fact(word),
        });
        (
            entries.chain(rules.of_earlier_releases().into_iter().map(Entry::Rule).map(Ok)),
            Unknowns { rules, gaps, ends: Some(ends) },
        )
    }
}

fn fact(word: String) -> Option<Change> {
    word.parse::<Fact>().is_ok().then_some(Change::Fact(word))
}

/// Reads an id in JSON from the start of `text`, and returns it with the rest.
fn split_id(text: &str) -> Option<(String, &str)> {
    let mut json = serde_json::Deserializer::from_str(text).into_iter();
    Some((json.next()?.ok()?, &text[json.byte_offset()..]))
}

/// Reads a list such as `keyword: "ca1-7"@3 key:00ff…@1 fact("ca1-8")=WORD`.
fn deletes(subject: &str) -> Option<Vec<Change>> {
    let (index, mut rest) = subject.split_once(": ")?;
    let index = index.parse().ok()?;
    let mut deletes = Vec::new();
    // An outcome may repeat only the start of its list, which the event before the change has in full.
    while !rest.is_empty() && rest != AND_MORE {
        if let Some(veil) = rest.strip_prefix("veil(").or(rest.strip_prefix("fact(")) {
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
        let judged = revision.strip_suffix(IF_UNCHANGED);
        let revision = Revision(judged.unwrap_or(revision).parse().ok()?);
        let Delete { key, .. } = Seal { index, key, revision }.delete().ok()?;
        if judged.is_some() && index == Index::Keyword {
            deletes.push(Change::JudgedDelete(key, revision));
        } else {
            deletes.push(Change::Delete(index, key, revision));
        }
        rest = after;
    }
    Some(deletes)
}

/// Reads all the logs before it returns any entry.
pub fn read(paths: &[PathBuf]) -> Result<(impl Iterator<Item = Result<Entry>>, Unknowns)> {
    let mut changes = Changes::default();
    let mut has_events = false;
    for path in paths {
        let has_own = changes.read_file(path).with_context(|| format!("cannot read {}", path.display()))?;
        if !has_own {
            eprintln!("Warning: {} has no audit event.", path.display());
        }
        has_events |= has_own;
    }
    ensure!(
        has_events,
        "no audit event was found; name the gateways' logs, uncompressed or as .zst, and without colours"
    );
    Ok(changes.finish())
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
        Ok(changes.finish().0.map(delete).collect())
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
        for whole in [about_to, json, &format!("gw-1 tidemark[7]: {json}")] {
            let error = deletes_in(&[saved, &whole[..whole.len() - 2]]).unwrap_err();
            assert!(error.to_string().contains("line 2 was cut short"), "{error}");
        }
    }

    #[test]
    fn a_rules_delete_is_only_a_doubt_unless_it_is_known_to_be_saved() {
        let about_to = r#" INFO audit: about to delete subject=keyword: "a"@3(if-unchanged)"#;
        for (outcome, expected) in [
            (None, [0, 1]),
            (Some("unavailable"), [0, 1]),
            (Some("not saved"), [0, 0]),
            (Some("commit 9"), [1, 0]),
        ] {
            let outcome = outcome.map(|it| format!("\n{} outcome={it}", about_to.replace("about to ", "")));
            let mut changes = Changes::default();
            changes.read(format!("{about_to}{}", outcome.unwrap_or_default()).as_bytes()).unwrap();
            let mut totals = crate::client::seal_file::Totals::default();
            changes.finish().0.for_each(|entry| drop(totals.add(&entry.unwrap())));
            assert_eq!([totals.seals, totals.doubts], expected);
        }
    }

    #[test]
    fn a_file_that_is_not_a_plain_log_is_refused_but_an_idle_gateways_log_is_not() {
        let line = "2027-01-08T10:00:00Z  INFO tidemark: the node is starting\n";
        let utf16 = Vec::from_iter(line.encode_utf16().flat_map(u16::to_le_bytes));
        let coloured = line.replace(" INFO", "\x1b[32m INFO\x1b[0m");
        for unreadable in [&utf16[..], coloured.as_bytes(), b"\x1f\x8b\x08\x00"] {
            assert!(Changes::default().read(unreadable).unwrap_err().to_string().contains("uncompressed"));
        }
        for idle in ["", line] {
            assert!(!Changes::default().read(idle.as_bytes()).unwrap());
        }
    }

    #[test]
    fn an_earlier_releases_rule_is_made_again_unless_it_is_known_to_be_lifted() {
        let add = r#" INFO audit: about to add seal rule subject=fab0eb56429300e0 {"docket":["A"]}"#;
        let refused = &*(add.replace("about to ", "") + " outcome=invalid_request");
        let lift = r#" INFO audit: about to lift seal rule subject="fab0eb56429300e0""#;
        let lifted = &*(lift.replace("about to ", "") + r#" outcome=lifted {"docket":["A"]}"#);
        for (lines, made, is_in_doubt) in [
            (&[add][..], 1, false),
            (&[add, refused], 0, false),
            (&[add, lift], 1, true),
            (&[add, lift, lifted], 0, false),
            (&[add, lift, lifted, add], 1, true),
        ] {
            let mut changes = Changes::default();
            changes.read(lines.join("\n").as_bytes()).unwrap();
            let (entries, unknowns) = changes.finish();
            let is_unsure = unknowns.is_lift_unsure("fab0eb56429300e0".parse().unwrap());
            assert_eq!((entries.count(), is_unsure), (made, is_in_doubt), "{lines:?}");
        }
    }

    #[test]
    fn a_runs_first_events_are_missed_only_if_the_cluster_may_have_lost_their_seals() {
        let text =
            r#"gw[7]: 2027-01-08T10:00:00.5Z  INFO audit: about to delete event=ab-2 subject=keyword: "a"@3"#;
        let json = r#"{"timestamp":"2027-01-08T10:00:00.5Z","fields":{"message":"about to open","event":"ab-2","subject":""},"target":"audit"}"#;
        for line in [text, json] {
            let is_whole = |line: &str, seals_through: &str| {
                let mut changes = Changes::default();
                changes.read(line.as_bytes()).unwrap();
                changes.finish().1.gaps.named(seals_through.parse().ok()).is_empty()
            };
            assert!(!is_whole(line, "2027-01-08T09:00:00Z"));
            assert!(is_whole(line, "2027-01-08T11:00:00Z") && is_whole(line, ""));
            assert!(is_whole(&line.replace("ab-2", "ab-1"), "2027-01-08T09:00:00Z"));
        }
    }

    #[test]
    fn a_log_that_another_gateway_has_heard_of_is_missed() {
        let event =
            |name| format!("2027-01-08T10:00:00Z  INFO audit: about to open event={name} subject=now");
        let is_whole = |events: &[&str], heard_at: &str, seals_through: &str| {
            let heard =
                format!("2027-01-08T12:00:00Z  INFO audit: {HEAR_OF} subject=b-2@2027-01-08T{heard_at}Z");
            let lines = Vec::from_iter(events.iter().map(|it| event(it.to_string())).chain([heard]));
            let mut changes = Changes::default();
            changes.read(lines.join("\n").as_bytes()).unwrap();
            changes.finish().1.gaps.named(format!("2027-01-08T{seals_through}Z").parse().ok()).is_empty()
        };
        for seals_through in ["", "09:00:00"] {
            assert!(!is_whole(&["a-1"], "10:30:00", seals_through));
            assert!(!is_whole(&["a-1", "b-1"], "10:30:00", seals_through));
            assert!(is_whole(&["a-1", "b-1", "b-2"], "10:30:00", seals_through));
        }
        assert!(is_whole(&["a-1"], "08:00:00", "09:00:00"));
    }

    #[test]
    fn a_run_is_whole_only_if_it_stops_or_is_followed_or_its_last_file_is_no_copy() {
        let delete = |run| format!(r#"about to delete event={run}-1 subject=keyword: "a"@3"#);
        let begin = |run, file, address| format!("{WRITE_FILE} subject={run} {file} {address}");
        let stop = |run| format!("{STOP} event={run}-2 subject=this gateway");
        let leave = format!("{LEAVE_FILE} subject=joint");
        let unnumbered = r#"about to delete subject=keyword: "a"@3"#.to_owned();
        for (story, events, open) in [
            ("a copy", vec![begin(1, "other", "gw"), delete(1)], 1),
            ("a copy from before any change", vec![begin(1, "other", "gw")], 1),
            ("the file itself", vec![begin(1, "this", "gw"), delete(1)], 0),
            ("one that was left", vec![begin(1, "this", "gw"), delete(1), leave], 1),
            ("a stop", vec![begin(1, "-", "gw"), delete(1), stop(1)], 0),
            ("a restart", vec![begin(1, "-", "gw"), delete(1), begin(2, "-", "gw"), stop(2)], 0),
            ("another gateway", vec![begin(1, "-", "gw"), delete(1), begin(2, "-", "gw2"), stop(2)], 1),
            ("0.5.0", vec![delete(1)], 1),
            ("0.4.0", vec![unnumbered.clone()], 1),
            ("an upgrade", vec![unnumbered, delete(1), begin(2, "this", "gw")], 0),
        ] {
            let log = String::from_iter(events.iter().map(|it| format!(" INFO audit: {it}\n")));
            let mut changes = Changes::default();
            changes.ends.begin_file("log".into(), Some("this".into()));
            changes.read(log.as_bytes()).unwrap();
            changes.ends.end_file();
            assert_eq!(changes.ends.open().len(), open, "{story}");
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
