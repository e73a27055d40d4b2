//! Reads each file in a process of its own, so that one which crashes or stalls the reader fails alone.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, Read, Write},
    ops::Range,
    os::unix::{fs::FileExt, process::ExitStatusExt},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use rayon::prelude::*;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tidemark_core::limits::MAX_TEXT_BYTES;

use super::{Document, Fault, Leniency};
use crate::{BadInput, Input, Place, source};

/// The command with which [`Reader::program`] runs [`serve_reader`].
pub const READER_COMMAND: &str = "read-document";
const MAX_FILE_BYTES: u64 = 512 << 20;
/// For the largest file, and a page of the finest scan. The allocator sets a gigabyte aside at its start.
const MAX_MEMORY_BYTES: u64 = 3 << 30;
/// Of processor time, so that a busy machine fails no file. Real files need a twentieth of it.
const BASE_SECONDS: u64 = 15;
const SECONDS_PER_MEGABYTE: u64 = 15;
/// Each may take all its memory.
const MOST_READERS: usize = 16;

pub struct Reader {
    pub program: PathBuf,
    pub leniency: Leniency,
}

impl Reader {
    /// The error says what is wrong with the file.
    pub fn read(&self, file: impl Read) -> Result<Document, String> {
        let Leniency { allow_gaps, accept_changes, as_draft } = self.leniency;
        let options =
            [("--allow-gaps", allow_gaps), ("--accept-changes", accept_changes), ("--as-draft", as_draft)];
        let mut command = Command::new(&self.program);
        command.arg(READER_COMMAND).args(options.iter().filter(|it| it.1).map(|it| it.0));
        // What a panic prints may quote the file.
        let started = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn();
        let mut child = started.map_err(|error| format!("its reader did not start: {error}"))?;
        let sent = io::copy(&mut file.take(MAX_FILE_BYTES + 1), child.stdin.as_mut().expect("it is piped"));
        if !matches!(sent, Ok(..=MAX_FILE_BYTES)) {
            let _ = (child.kill(), child.wait());
            return Err(sent
                .map_or_else(|error| error.to_string(), |_| format!("it has over {MAX_FILE_BYTES} bytes")));
        }
        let output = child.wait_with_output().map_err(|error| error.to_string())?;
        match serde_json::from_slice::<Result<Document, Fault>>(&output.stdout) {
            Ok(outcome) => outcome.map_err(|fault| fault.to_string()),
            Err(_) if output.status.signal() == Some(Signal::XCPU.as_raw()) => {
                Err("reading it took far too long, so it may be damaged. Save it again from a viewer".into())
            }
            Err(_) => Err("it crashed its reader or took too much memory, so it may be damaged. Save it again from a viewer".into()),
        }
    }
}

/// Reads a file from standard input, and prints the outcome for a [`Reader`].
pub fn serve_reader(leniency: Leniency) -> io::Result<()> {
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes)?;
    let seconds = BASE_SECONDS + ((SECONDS_PER_MEGABYTE * bytes.len() as u64) >> 20);
    for (resource, most) in
        [(Resource::Cpu, seconds), (Resource::Data, MAX_MEMORY_BYTES), (Resource::Core, 0)]
    {
        let limit = getrlimit(resource);
        setrlimit(
            resource,
            Rlimit { current: Some(limit.current.map_or(most, |own| own.min(most))), ..limit },
        )?;
    }
    io::stdout().write_all(&serde_json::to_vec(&super::read(bytes, leniency))?)
}

/// The texts of an input's PDF and Word files. The input is read several times, and they only once.
#[derive(Debug, Default)]
pub struct Documents {
    /// It has no name, so no text outlasts the import.
    spool: Option<File>,
    places: HashMap<PathBuf, Range<u64>>,
    /// The files that are not imported, in the input's order.
    pub failed: Vec<BadInput>,
    /// What the others' texts lack.
    pub warnings: Vec<String>,
}

impl Documents {
    /// `program` is this one. It fails only if the texts can't be kept.
    pub fn read(input: &Input, program: PathBuf, progress: impl Fn() + Sync) -> io::Result<Self> {
        let paths = source::document_files(input);
        if paths.is_empty() {
            return Ok(Self::default());
        }
        let reader =
            Reader { program, leniency: Leniency { allow_gaps: input.allow_gaps, ..Leniency::default() } };
        let (spool, end) = (tempfile::tempfile()?, AtomicU64::new(0));
        let read_one = |path: &PathBuf| -> io::Result<Result<_, BadInput>> {
            let place = Place::file(path);
            let read =
                source::open(&place).and_then(|file| reader.read(file).map_err(|cause| place.bad(cause)));
            progress();
            let Document { text, left_out, .. } = match read {
                Ok(it) if it.text.len() > MAX_TEXT_BYTES => {
                    return Ok(Err(
                        place.bad(format_args!("the text has more than the limit of {MAX_TEXT_BYTES} bytes"))
                    ));
                }
                Ok(document) => document,
                Err(bad) => return Ok(Err(bad)),
            };
            let start = end.fetch_add(text.len() as u64, Relaxed);
            spool.write_all_at(text.as_bytes(), start)?;
            let warning =
                (!left_out.is_empty()).then(|| place.bad(format!("left out {}.", left_out.join(", and "))));
            Ok(Ok((start..start + text.len() as u64, warning)))
        };
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_READERS);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().map_err(io::Error::other)?;
        let outcomes: io::Result<Vec<_>> =
            pool.install(|| paths.par_iter().with_max_len(1).map(read_one).collect());
        let mut all = Self::default();
        for (path, outcome) in paths.into_iter().zip(outcomes?) {
            match outcome {
                Ok((place, warning)) => {
                    all.places.insert(path, place);
                    all.warnings.extend(warning.map(|it| it.to_string()));
                }
                Err(bad) => all.failed.push(bad),
            }
        }
        Ok(Self { spool: Some(spool), ..all })
    }

    pub(crate) fn has(&self, path: &Path) -> bool {
        self.places.contains_key(path)
    }

    pub(crate) fn text(&self, path: &Path) -> Option<io::Result<String>> {
        let (place, spool) = self.places.get(path).zip(self.spool.as_ref())?;
        let mut bytes = vec![0; (place.end - place.start) as usize];
        Some(
            spool
                .read_exact_at(&mut bytes, place.start)
                .and_then(|()| String::from_utf8(bytes).map_err(io::Error::other)),
        )
    }
}
