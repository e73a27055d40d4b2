//! Compares the input with what the cluster holds, before anything is written, where a write could do lasting harm.
//!
//! An id that is made from a file's name says nothing of its folder, so another `complaint.txt` may have it already.
//!
//! A redaction seals only lower revisions, so it must have a higher one than every text that it is to remove. That the
//! cluster already has the redacted text at that revision proves nothing: a plain put may have laid it over the old
//! text, which holds and receipts then still show. So an equal revision passes only as the repeat of a redaction that
//! this machine has checked.

use std::{collections::HashSet, fs, path::Path};

use serde_json::json;
use tidemark_client::{
    Loader,
    api::{ErrorCode, Fields, HeldDocument},
};
use tidemark_core::{Index, Revision};

use crate::{
    Error, Filing, Input,
    error::excerpt,
    memory::{Digest, Memory, digest},
    survey::MAX_FAULTS,
};

/// In a cluster's history: each text that came from a text file, with that file. It tells a file that was edited from
/// another file of the same name.
const ORIGINS: &str = "origins";
/// Each redacted text that passed the check, since the last import of text without `--redact`.
const REDACTIONS: &str = "redactions";

fn origin(file: &Path, text: &str) -> Digest {
    let path = fs::canonicalize(file).unwrap_or_else(|_| file.into());
    digest("tidemark import origin, version 1", &[path.as_os_str().as_encoded_bytes(), text.as_bytes()])
}

fn version(id: &str, revision: Revision, text: &str, fields: Option<&Fields>) -> Digest {
    let start = json!([id, revision, fields]).to_string();
    digest("tidemark import version, version 1", &[start.as_bytes(), text.as_bytes()])
}

/// Tells a filing's id, revision, text and fields from any others. Nothing if it has no text.
pub fn version_of(filing: &Filing) -> Option<Digest> {
    Some(version(&filing.id, filing.revision, filing.text.as_ref()?, filing.fields.as_ref()))
}

/// The same for what the keyword index shows.
pub fn version_held(held: &HeldDocument) -> Option<Digest> {
    Some(version(&held.id, held.revision?, held.text.as_ref()?, held.fields.as_ref()))
}

/// Whether what the cluster holds under the filing's id can be a reason not to write it.
pub fn can_conflict(input: &Input, filing: &Filing) -> bool {
    input.redact || (filing.is_whole_file && !input.replace)
}

/// A plain import may put another text at the revision of a redaction, whose repeat would then not remove it.
pub fn forget_redactions(history: &Path) {
    let _ = fs::remove_file(history.join(REDACTIONS));
}

/// What the comparison found.
#[derive(Default)]
pub struct Compared {
    /// How many text files replace, by a higher revision, a filing that is not known to come from them.
    pub strangers: u64,
    /// The versions that the cluster held, and those of the input.
    expected: HashSet<Digest>,
}

impl Compared {
    /// The first of the ids that somebody else has written since. An import may take hours, so each batch asks.
    pub async fn changed(
        &self,
        loader: &Loader,
        ids: &[String],
    ) -> Result<Option<String>, tidemark_client::Error> {
        let is_new = |held: &HeldDocument| version_held(held).is_some_and(|it| !self.expected.contains(&it));
        Ok(loader.read(Index::Keyword, ids).await?.into_iter().find(is_new).map(|held| held.id))
    }
}

pub struct Conflicts<'a> {
    input: &'a Input,
    origins: Memory,
    redactions: Memory,
}

impl<'a> Conflicts<'a> {
    pub fn new(input: &'a Input, history: Option<&Path>) -> Self {
        let open = |name| Memory::open(history.map(|history| history.join(name)));
        Self { input, origins: open(ORIGINS), redactions: open(REDACTIONS) }
    }

    pub async fn check(mut self, loader: &Loader) -> Result<Compared, Error> {
        let (mut compared, mut faults) = (Compared::default(), Vec::new());
        let mut groups = self.input.groups(|input, filing| input.redact || filing.is_whole_file);
        while let Some(group) = groups.recv().await {
            let group = group.map_err(|bad| Error::Rejected(vec![bad]))?;
            for (filing, held) in group.iter().zip(self.read(loader, &group).await?) {
                faults.extend(self.fault(filing, &held).map(|cause| filing.place.bad(cause)));
                let is_replaced = held.revision < Some(filing.revision);
                compared.strangers += u64::from(is_replaced && self.is_stranger(filing, &held));
                compared.expected.extend(version_held(&held).into_iter().chain(version_of(filing)));
                self.remember(filing);
            }
            if faults.len() >= MAX_FAULTS {
                break;
            }
        }
        faults.truncate(MAX_FAULTS);
        if !faults.is_empty() {
            return Err(Error::Rejected(faults));
        }
        self.origins.save();
        self.redactions.save();
        Ok(compared)
    }

    fn remember(&mut self, filing: &Filing) {
        if let Some(text) = filing.text.as_ref().filter(|_| filing.is_whole_file) {
            self.origins.add(origin(&filing.place.file, text));
        }
        if let Some(version) = version_of(filing).filter(|_| self.input.redact) {
            self.redactions.add(version);
        }
    }

    /// Whether a text file meets another text that is not known to come from it, with no leave to replace that.
    fn is_stranger(&self, filing: &Filing, held: &HeldDocument) -> bool {
        let is_from_elsewhere = |text: &String| !self.origins.knows(&origin(&filing.place.file, text));
        filing.is_whole_file
            && !self.input.replace
            && held.text != filing.text
            && held.text.as_ref().is_some_and(is_from_elsewhere)
    }

    fn fault(&self, filing: &Filing, held: &HeldDocument) -> Option<String> {
        if let Some(fault) = self.input.redact.then(|| self.redaction_fault(filing, held)).flatten() {
            return Some(fault);
        }
        // A redaction can't be undone, so there a warning afterwards would come too late.
        let is_lost = self.input.redact || held.revision == Some(filing.revision);
        (is_lost && self.is_stranger(filing, held)).then(|| {
            format!(
                "the cluster holds another text under the id {}, which is made from this file's name. To keep both, \
                 give --id-prefix or import the folder above; if this one corrects it, give --replace",
                excerpt(&filing.id)
            )
        })
    }

    /// Why the redaction would leave something that it is meant to remove.
    fn redaction_fault(&self, filing: &Filing, held: &HeldDocument) -> Option<String> {
        let (id, below) = (excerpt(&filing.id), Revision(filing.revision.0 - 1));
        if held.revision.is_none() && held.deleted_revision.is_none() {
            let advice = match filing.is_whole_file {
                true => {
                    "An id is the file's path below the folder that is named, so name the same folder as at first, or give --id-prefix"
                }
                false => "Check the id",
            };
            return Some(format!(
                "the keyword index has never held {id}, so there is nothing to redact. {advice}. If the filing has yet \
                 to arrive, first run `tidemark seal ID --through {below}`"
            ));
        }
        // Without a text, what is held is sealed already.
        let revision = held.revision.filter(|_| held.text.is_some())?;
        let is_repeat = |version| {
            version_held(held) == Some(version)
                && self.redactions.knows(&version)
                && held.deleted_revision >= Some(below)
        };
        // Vectors follow the text of their revision.
        let may_be_equal = version_of(filing).is_none_or(is_repeat);
        (revision > filing.revision || (revision == filing.revision && !may_be_equal)).then(|| {
            format!(
                "the cluster holds {id} at revision {revision}, and a redaction at revision {} would not remove any \
                 text that this revision has had; give it revision {}",
                filing.revision,
                revision.0 + 1
            )
        })
    }

    async fn read(&self, loader: &Loader, filings: &[Filing]) -> Result<Vec<HeldDocument>, Error> {
        let ids: Vec<_> = filings.iter().map(|filing| filing.id.clone()).collect();
        // It has been said that whatever is there may go.
        let may_go_unread = self.input.replace && !self.input.redact;
        match loader.read(Index::Keyword, &ids).await {
            Err(error) if error.code() == Some(ErrorCode::Forbidden) && may_go_unread => {
                Ok(vec![HeldDocument::default(); ids.len()])
            }
            held => held.map_err(|error| Error::Uncompared(error.into())),
        }
    }
}
