//! Whether the logs go on to the end of each run of a gateway. A copy that was made early lacks the last seals.
//!
//! | A run is whole if | Because |
//! | --- | --- |
//! | It has a stop event | The gateway refuses every change after that |
//! | The same file goes on with another run of that gateway | It was copied after this one had ended |
//! | Its last file is the very one that it wrote | No copy was made |
//!
//! That leaves a copy of the log of a gateway that still runs, or was killed. Only the operator knows when it was made.
//!
//! Whole runs may be missing too. That shows if the logs are those of the cluster that imports them, which lists its gateways.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_core::Timestamp;

/// Releases up to 0.4.0 did not name their runs, so each file of theirs counts as one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Run {
    Named(u64),
    OfFile(usize),
}

#[derive(Default)]
pub struct Ends {
    /// The time and the file of each run's last event.
    lasts: BTreeMap<Run, (Option<Timestamp>, String)>,
    /// The runs that have a stop event, or are followed by another.
    over: BTreeSet<Run>,
    /// Those whose last file is no copy.
    uncopied: BTreeSet<Run>,
    by_address: BTreeMap<String, BTreeSet<Run>>,
    files_begun: usize,
    file: OpenFile,
}

/// The file that is being read.
#[derive(Default)]
struct OpenFile {
    name: String,
    identity: Option<String>,
    /// The runs so far, each with its gateway's address. Releases up to 0.5.0 logged none.
    runs: BTreeMap<Run, Option<String>>,
    /// Those that wrote this very file, and have not left it for another.
    writers: BTreeSet<Run>,
}

impl Ends {
    pub fn begin_file(&mut self, name: String, identity: Option<String>) {
        self.files_begun += 1;
        self.file = OpenFile { name, identity, ..OpenFile::default() };
    }

    pub fn end_file(&mut self) {
        self.uncopied.append(&mut self.file.writers);
    }

    /// For an event that comes before an act.
    pub fn note_event(&mut self, run: Option<u64>, time: Option<Timestamp>) {
        let run = run.map_or(Run::OfFile(self.files_begun), Run::Named);
        self.file.runs.entry(run).or_default();
        if self.lasts.get(&run).is_none_or(|(last, _)| *last <= time) {
            self.lasts.insert(run, (time, self.file.name.clone()));
        }
    }

    /// For the event by which a gateway begins to write a file. Returns `None` if its subject is not whole.
    pub fn note_writer(&mut self, subject: &str, time: Option<Timestamp>) -> Option<()> {
        let mut words = subject.splitn(3, ' ');
        let (number, identity, address) = (words.next()?, words.next()?, words.next()?);
        let number = u64::from_str_radix(number, 16).ok()?;
        let run = Run::Named(number);
        let earlier = self
            .file
            .runs
            .iter()
            .filter(|(other, at)| **other != run && at.as_deref().is_none_or(|at| at == address));
        self.over.extend(earlier.map(|(&other, _)| other));
        self.note_event(Some(number), time);
        self.file.runs.insert(run, Some(address.into()));
        self.by_address.entry(address.into()).or_default().insert(run);
        if self.file.identity.as_deref() == Some(identity) {
            self.file.writers.insert(run);
        }
        Some(())
    }

    pub fn note_leaving(&mut self) {
        self.file.writers.clear();
    }

    pub fn note_stop(&mut self, run: u64) {
        self.over.insert(Run::Named(run));
    }

    /// What the logs lack of a gateway, if that shows.
    pub fn lack_of(&self, address: &str, is_running: bool) -> Option<String> {
        match self.by_address.get(address) {
            None => Some(format!("{address} has no log")),
            Some(runs) if is_running && runs.is_subset(&self.over) => {
                Some(format!("{address} is running, but its log ends with an earlier run"))
            }
            Some(_) => None,
        }
    }

    /// Where each run that may go on breaks off.
    pub fn open(self) -> Vec<String> {
        let is_whole = |run: &Run| self.over.contains(run) || self.uncopied.contains(run);
        let open = self.lasts.into_iter().filter(|(run, _)| !is_whole(run));
        open.map(|(_, (time, file))| time.map_or(file.clone(), |time| format!("{file}, after {time}")))
            .collect()
    }
}
