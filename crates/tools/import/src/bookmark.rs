//! How far an unfinished import got, and the stamps that it began with.
//!
//! A bookmark is named by a hash of the cluster's id and of every filing, so it can't be applied to other
//! input or to a new cluster at the same address. It only ever counts filings that every index has saved.
//! They may have been replaced or lost since, so it is only an upper bound: see [`crate::resume`]. If a bookmark
//! is lost, the next run counts as a new import.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

use tidemark_core::{Commit, PerIndex};

use crate::{Error, Import};

/// A later version's bookmarks have other names, and so are never misread.
const NAMING: &str = "tidemark import bookmark, version 1";

pub struct Bookmark {
    count: Option<PathBuf>,
    stamps: Option<PathBuf>,
}

impl Bookmark {
    /// `history` is the folder of the import's cluster.
    pub fn new(import: &Import, history: Option<&Path>) -> Self {
        let Import { input, survey, encode, status, bookmarks, .. } = import;
        let mut hasher = blake3::Hasher::new_derive_key(NAMING);
        hasher
            .update(survey.hash.as_bytes())
            .update(&[u8::from(encode.is_some())
                | u8::from(input.redact) << 1
                | u8::from(input.replace) << 2])
            .update(status.cluster.as_bytes());
        let name = hasher.finalize().to_hex();
        Self {
            count: bookmarks.as_ref().map(|folder| folder.join(name.as_str())),
            stamps: history.map(|folder| folder.join(format!("{name}.stamps"))),
        }
    }

    pub fn read(&self) -> u64 {
        let count = || fs::read_to_string(self.count.as_ref()?).ok()?.strip_suffix('\n')?.parse().ok();
        count().unwrap_or(0)
    }

    /// Without the count, a later run only sends more again.
    pub fn write(&self, filings: u64) {
        if let Some(file) = &self.count {
            let _ = file.parent().map(fs::create_dir_all);
            let _ = fs::write(file, format!("{filings}\n"));
        }
    }

    pub fn stamps(&self) -> PerIndex<Option<Commit>> {
        let stamps = || serde_json::from_slice(&fs::read(self.stamps.as_ref()?).ok()?).ok();
        stamps().unwrap_or_default()
    }

    /// Without the stamps, a later run would undo the corrections that were made since this one began.
    pub fn keep_stamps(&self, stamps: PerIndex<Option<Commit>>) -> Result<(), Error> {
        let file = self.stamps.as_ref().ok_or_else(|| Error::NoCache("there is no home folder".into()))?;
        if self.stamps() == stamps && file.exists() {
            return Ok(());
        }
        replace(file, &serde_json::json!(stamps).to_string())
            .map_err(|error| Error::NoCache(format!("{}: {error}", file.display())))
    }

    pub fn remove(&self) {
        for file in self.count.iter().chain(&self.stamps) {
            let _ = fs::remove_file(file);
        }
    }
}

/// A crash leaves the old content or the new.
fn replace(file: &Path, content: &str) -> io::Result<()> {
    let folder = file.parent().expect("the file is in the cache");
    fs::create_dir_all(folder)?;
    let mut draft = tempfile::NamedTempFile::new_in(folder)?;
    draft.write_all(content.as_bytes())?;
    draft.as_file().sync_all()?;
    draft.persist(file)?;
    fs::File::open(folder)?.sync_all()
}
