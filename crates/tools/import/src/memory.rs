//! What this machine remembers of its earlier imports into one cluster. If it is lost, more is refused.

use std::{collections::HashSet, fs, io::Write, path::PathBuf};

pub type Digest = [u8; 16];

/// `parts` are joined by zero bytes, so only the last may hold one.
pub fn digest(purpose: &str, parts: &[&[u8]]) -> Digest {
    let mut hasher = blake3::Hasher::new_derive_key(purpose);
    hasher.update(&parts.join(&0));
    *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// A set that is kept in a file, which only grows.
pub struct Memory {
    file: Option<PathBuf>,
    known: HashSet<Digest>,
    added: Vec<Digest>,
}

impl Memory {
    pub fn open(file: Option<PathBuf>) -> Self {
        let bytes = file.as_ref().and_then(|file| fs::read(file).ok()).unwrap_or_default();
        Self { file, known: bytes.as_chunks().0.iter().copied().collect(), added: Vec::new() }
    }

    /// Whether an earlier import saved it.
    pub fn knows(&self, digest: &Digest) -> bool {
        self.known.contains(digest)
    }

    pub fn add(&mut self, digest: Digest) {
        self.added.extend((!self.knows(&digest)).then_some(digest));
    }

    pub fn save(&self) {
        if let Some(path) = self.file.as_ref().filter(|_| !self.added.is_empty()) {
            let _ = path.parent().map(fs::create_dir_all);
            let file = fs::File::options().create(true).append(true).open(path);
            let _ = file.and_then(|mut file| file.write_all(self.added.as_flattened()));
        }
    }
}
