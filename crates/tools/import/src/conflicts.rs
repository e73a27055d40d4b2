//! Compares the input with what the cluster holds, before anything is written, where a write could do lasting harm.
//!
//! An id that is made from a file's name says nothing of its folder, so another `complaint.txt` may have it already.
//! And a redaction removes only lower revisions, so it must have a higher one than the text that it replaces.

use std::{
    collections::HashSet,
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use serde_json::Value;
use tidemark_client::{
    Client,
    api::{ErrorCode, Fields, HeldDocument, ReadRequest, Session},
};
use tidemark_core::Index;
use tokio::sync::mpsc;

use crate::{BadInput, Error, Filing, Input, error::excerpt, survey::MAX_FAULTS};

/// Usually a few megabytes. A read that is too large is split.
const IDS_A_READ: usize = 200;
const BYTES_A_READ: usize = 16 << 20;

/// The texts that this machine has imported into one cluster, each with the file that it came from. It tells a file
/// that was edited from another file of the same name. If it is lost, edits are refused until `--replace`.
struct Origins {
    file: Option<PathBuf>,
    known: HashSet<Origin>,
    added: Vec<Origin>,
}

type Origin = [u8; 16];

fn origin(file: &Path, text: &str) -> Origin {
    let path = fs::canonicalize(file).unwrap_or_else(|_| file.into());
    let mut hasher = blake3::Hasher::new_derive_key("tidemark import origin, version 1");
    hasher.update(path.as_os_str().as_encoded_bytes()).update(&[0]).update(text.as_bytes());
    *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl Origins {
    fn open(file: Option<PathBuf>) -> Self {
        let bytes = file.as_ref().and_then(|file| fs::read(file).ok()).unwrap_or_default();
        Self { file, known: bytes.as_chunks().0.iter().copied().collect(), added: Vec::new() }
    }

    fn save(&self) {
        if let Some(path) = self.file.as_ref().filter(|_| !self.added.is_empty()) {
            let _ = path.parent().map(fs::create_dir_all);
            let file = fs::File::options().create(true).append(true).open(path);
            let _ = file.and_then(|mut file| file.write_all(self.added.as_flattened()));
        }
    }
}

pub struct Conflicts<'a> {
    pub client: &'a Client,
    /// Covers every write that was acknowledged before the import began.
    pub session: Session,
    pub input: &'a Input,
}

impl Conflicts<'_> {
    /// Returns how many text files replace, by a higher revision, a filing that is not known to come from them.
    pub async fn check(&self, origins: Option<PathBuf>) -> Result<u64, Error> {
        let (mut origins, mut faults, mut strangers) = (Origins::open(origins), Vec::new(), 0);
        let mut groups = groups(self.input.clone());
        while let Some(group) = groups.recv().await {
            let group = group?;
            for (filing, held) in group.iter().zip(self.read(&group).await?) {
                let text = filing.text.as_deref().unwrap_or_default();
                let own = filing.is_whole_file.then(|| origin(&filing.place.file, text));
                origins.added.extend(own.filter(|own| !origins.known.contains(own)));
                let (Some(revision), Some(held_text)) = (held.revision, &held.text) else { continue };
                let parsed = |fields: &Option<Fields>| fields.as_ref()?.json().parse::<Value>().ok();
                let is_same = held_text == text && parsed(&held.fields) == parsed(&filing.fields);
                let is_stranger = filing.is_whole_file
                    && held_text != text
                    && !origins.known.contains(&origin(&filing.place.file, held_text));
                let id = excerpt(&filing.id);
                if self.input.redact
                    && (revision > filing.revision || (revision == filing.revision && !is_same))
                {
                    faults.push(filing.place.bad(format_args!(
                        "the cluster holds {id} at revision {revision}, which a redaction at revision {} would not \
                         remove; give it revision {}",
                        filing.revision,
                        revision.0 + 1
                    )));
                } else if is_stranger && revision == filing.revision && !self.input.replace {
                    faults.push(filing.place.bad(format_args!(
                        "the cluster holds another text under the id {id}, which is made from this file's name. To keep \
                         both, give --id-prefix or import the folder above; if this one corrects it, give --replace"
                    )));
                }
                strangers += u64::from(is_stranger && revision < filing.revision && !self.input.replace);
            }
            if faults.len() >= MAX_FAULTS {
                break;
            }
        }
        faults.truncate(MAX_FAULTS);
        if !faults.is_empty() {
            return Err(Error::Rejected(faults));
        }
        origins.save();
        Ok(strangers)
    }

    async fn read(&self, filings: &[Filing]) -> Result<Vec<HeldDocument>, Error> {
        let (mut held, mut step) = (Vec::new(), filings.len());
        while held.len() < filings.len() {
            let ids = filings[held.len()..].iter().take(step).map(|filing| filing.id.clone()).collect();
            let request = ReadRequest { ids, session: Some(self.session), ..ReadRequest::default() };
            match self.client.read(Index::Keyword, &request).await {
                Ok(response) => held.extend(response.documents),
                Err(error) if error.status() == Some(413) && step > 1 => step /= 2,
                // It has been said that whatever is there may go.
                Err(error)
                    if error.code() == Some(ErrorCode::Forbidden)
                        && self.input.replace
                        && !self.input.redact =>
                {
                    held.resize(filings.len(), HeldDocument::default());
                }
                Err(error) => return Err(Error::Uncompared(error.into())),
            }
        }
        Ok(held)
    }
}

/// The filings to compare, read on a thread of their own.
fn groups(input: Input) -> mpsc::Receiver<Result<Vec<Filing>, BadInput>> {
    let (sender, groups) = mpsc::channel(1);
    tokio::task::spawn_blocking(move || {
        let is_wanted = |filing: &Filing| filing.is_whole_file || (input.redact && filing.text.is_some());
        let mut filings = input.filings().filter(|filing| filing.as_ref().map_or(true, is_wanted)).peekable();
        while filings.peek().is_some() {
            let mut bytes = 0;
            let group = std::iter::from_fn(|| {
                let filing = filings.next_if(|_| bytes < BYTES_A_READ)?;
                bytes += filing.as_ref().map_or(0, Filing::bytes);
                Some(filing)
            });
            if sender.blocking_send(group.take(IDS_A_READ).collect()).is_err() {
                return;
            }
        }
    });
    groups
}
