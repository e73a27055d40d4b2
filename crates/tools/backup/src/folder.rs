//! Writing a backup's files to a folder whose volume may be taken away at any moment.
//!
//! A bare mount point takes files as well as the volume does. But every write goes through the backup's own subfolder,
//! whose name is random and which is made only once. So a write reaches the backup or fails.

use std::{
    fs::{self, DirBuilder, File},
    hash::{BuildHasher, RandomState},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

#[derive(Clone)]
pub struct Folder {
    pub root: PathBuf,
    /// The subfolder that has all files but the manifest.
    pub home: PathBuf,
    /// Must be there before a write: the manifest, once there is one.
    pub witness: PathBuf,
}

impl Folder {
    /// Replaces the file in one step, durably. Fails with `NotFound` while the backup is not there.
    /// Returns false if the file was to hold `expected`, and another writer has changed it.
    pub fn write(&self, name: &str, bytes: &[u8], expected: Option<&[u8]>) -> io::Result<bool> {
        fs::metadata(&self.witness)?;
        let path = self.root.join(name);
        let parent = path.parent().expect("it is below the root");
        let mut below_home = self.home.clone();
        for part in parent.strip_prefix(&self.home).into_iter().flatten() {
            below_home.push(part);
            make_subfolder(&below_home)?;
        }
        let draft = below_home.join(format!("draft-{:016x}", RandomState::new().hash_one(name)));
        let mut file = File::create_new(&draft)?;
        let publish = |()| {
            // Without the lock, a writer that is paused after its look would undo whatever is saved meanwhile.
            let _lock = expected.map(|_| self.lock()).transpose()?;
            if let Some(expected) = expected
                && ![expected, bytes].contains(&&*fs::read(&path)?)
            {
                return Ok(false);
            }
            fs::rename(&draft, &path).map(|()| true)
        };
        let outcome = file.write_all(bytes).and_then(|()| file.sync_all()).and_then(publish);
        match outcome {
            Ok(true) => File::open(parent)?.sync_all()?,
            _ => drop(fs::remove_file(&draft)),
        }
        outcome
    }

    fn lock(&self) -> io::Result<File> {
        let file = File::options().append(true).create(true).open(self.home.join("lock"))?;
        file.lock().map(|()| file)
    }
}

/// Tells a folder from its copies, also from one that has the same path on another machine.
pub fn identity(root: &Path) -> io::Result<String> {
    let found = fs::metadata(root)?;
    let made = found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{} {} {}", root.canonicalize()?.display(), found.ino(), made.unwrap_or_default().as_nanos()))
}

/// Fails if the folder above is missing.
pub fn make_subfolder(path: &Path) -> io::Result<()> {
    match fs::create_dir(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        // One that exists may have been made a moment ago, for another file.
        _ => File::open(path.parent().expect("it is below the root"))?.sync_all(),
    }
}

/// Makes the folder and those above it, which only their owner can read.
pub fn make_root(folder: &Path) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|path| !path.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}
