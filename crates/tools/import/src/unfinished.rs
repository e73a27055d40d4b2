//! Marks an import that has not finished, so that the next one knows that its requests may still land.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
};

use tidemark_core::Index;

/// A file in a cluster's own folder, which is locked for as long as its import runs. It stays unless it is removed.
/// It has a line for each `land_within` that the import's requests have grown to, and for each index in which a later
/// import has waited those out.
pub struct Mark {
    path: PathBuf,
    file: File,
}

impl Mark {
    /// Nothing if the folder can't be written, which must not stop an import.
    pub fn place(folder: &Path) -> Option<Self> {
        fs::create_dir_all(folder).ok()?;
        let (file, path) = tempfile::NamedTempFile::new_in(folder).ok()?.keep().ok()?;
        file.lock().ok()?;
        Some(Self { path, file })
    }

    /// The marks of imports that failed or were killed.
    pub fn abandoned(folder: &Path) -> Vec<Self> {
        let take = |path: PathBuf| {
            let file = File::options().read(true).append(true).open(&path).ok()?;
            file.try_lock_shared().ok().map(|()| Self { path, file })
        };
        fs::read_dir(folder).into_iter().flatten().flatten().filter_map(|entry| take(entry.path())).collect()
    }

    pub fn note_land_within(&self, commits: u64) {
        let _ = writeln!(&self.file, "{commits}");
    }

    pub fn land_within(&self) -> Option<u64> {
        fs::read_to_string(&self.path).ok()?.lines().filter_map(|line| line.parse().ok()).max()
    }

    pub fn note_settled(&self, index: Index) {
        let _ = (&self.file).write_all(format!("\n{index}\n").as_bytes());
    }

    pub fn is_settled(&self, index: Index) -> bool {
        fs::read_to_string(&self.path).is_ok_and(|notes| notes.lines().any(|line| line == index.to_string()))
    }

    pub fn remove(&self) {
        let _ = fs::remove_file(&self.path);
    }
}
