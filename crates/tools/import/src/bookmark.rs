//! How far an unfinished import got.
//!
//! A bookmark is named by a hash of the cluster's id and of every filing, so it can't be applied to other
//! input or to a new cluster at the same address. It only ever counts filings that every index has saved.
//! They may have been replaced or lost since, so it is only an upper bound: see [`crate::resume`]. Writing a filing
//! twice is harmless, so a bookmark that is lost or unreadable costs only time.

use std::{
    fs,
    path::{Path, PathBuf},
};

/// A later version's bookmarks have other names, and so are never misread.
const NAMING: &str = "tidemark import bookmark, version 1";

pub struct Bookmark(Option<PathBuf>);

impl Bookmark {
    pub fn new(
        folder: Option<&Path>,
        cluster: &str,
        input: blake3::Hash,
        fills_vectors: bool,
        redacts: bool,
    ) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key(NAMING);
        hasher
            .update(input.as_bytes())
            .update(&[u8::from(fills_vectors) | u8::from(redacts) << 1])
            .update(cluster.as_bytes());
        Self(folder.map(|folder| folder.join(hasher.finalize().to_hex().as_str())))
    }

    pub fn read(&self) -> u64 {
        let count = || fs::read_to_string(self.0.as_ref()?).ok()?.strip_suffix('\n')?.parse().ok();
        count().unwrap_or(0)
    }

    pub fn write(&self, filings: u64) {
        if let Some(path) = &self.0 {
            let _ = path.parent().map(fs::create_dir_all);
            let _ = fs::write(path, format!("{filings}\n"));
        }
    }

    pub fn remove(&self) {
        let _ = self.0.as_ref().map(fs::remove_file);
    }
}
