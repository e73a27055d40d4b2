//! What this machine remembers of its earlier imports into one cluster. If it is lost, more is refused.

use std::{collections::HashMap, fs, io::Write, path::PathBuf};

use tidemark_core::Commit;

pub type Digest = [u8; 16];

/// `parts` are joined by zero bytes, so only the last may hold one.
pub fn digest(purpose: &str, parts: &[&[u8]]) -> Digest {
    let mut hasher = blake3::Hasher::new_derive_key(purpose);
    hasher.update(&parts.join(&0));
    *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Digests that are kept in a file, which only grows. Each has a note of `NOTE` bytes, and keeps its highest.
pub struct Memory<const NOTE: usize = 0> {
    file: Option<PathBuf>,
    known: HashMap<Digest, [u8; NOTE]>,
    added: Vec<u8>,
}

/// Notes the stamp with which each content was put.
pub type Stamped = Memory<8>;

impl Memory {
    /// Whether an earlier import saved it.
    pub fn knows(&self, digest: &Digest) -> bool {
        self.known.contains_key(digest)
    }

    pub fn add(&mut self, digest: Digest) {
        self.note(digest, []);
    }
}

impl Stamped {
    pub fn stamp(&self, digest: &Digest) -> Option<Commit> {
        self.known.get(digest).map(|&note| Commit(u64::from_be_bytes(note)))
    }

    pub fn add(&mut self, digest: Digest, stamp: Commit) {
        self.note(digest, stamp.0.to_be_bytes());
    }
}

impl<const NOTE: usize> Memory<NOTE> {
    pub fn open(file: Option<PathBuf>) -> Self {
        let bytes = file.as_ref().and_then(|file| fs::read(file).ok()).unwrap_or_default();
        let entry = |it: &[u8]| Some((*it.first_chunk()?, *it.last_chunk()?));
        let known = bytes.chunks_exact(size_of::<Digest>() + NOTE).filter_map(entry).collect();
        Self { file, known, added: Vec::new() }
    }

    fn note(&mut self, digest: Digest, note: [u8; NOTE]) {
        if self.known.get(&digest) < Some(&note) {
            self.added.extend(digest.into_iter().chain(note));
        }
    }

    pub fn save(&self) {
        if let Some(path) = self.file.as_ref().filter(|_| !self.added.is_empty()) {
            let _ = path.parent().map(fs::create_dir_all);
            let file = fs::File::options().create(true).append(true).open(path);
            let _ = file.and_then(|mut file| file.write_all(&self.added));
        }
    }
}
