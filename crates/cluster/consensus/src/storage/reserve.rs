//! Room kept for the files of Raft and of the fence, so that deletes are saved and shards join although another program has filled the disk.
//!
//! Free space is anyone's. So the room is held as a file, which shrinks when a write finds the disk full and grows
//! back when there is space. A disk can also run out of inodes, so some empty files are held in the same way.

use std::{io, time::Duration};

use parking_lot::Mutex;
use tidemark_env::{Disk, Env, Lane, disk::is_full};

/// One block. A program that goes on filling the disk gets whatever is let go and not used at once.
const FIRST_DRAW_BYTES: u64 = 4 << 10;

const REFILL_PAUSE: Duration = Duration::from_millis(500);

/// Held from reading the file's size to setting it.
static RESIZING: Mutex<()> = Mutex::new(());

#[derive(Clone, Copy)]
pub struct Reserve {
    path: &'static str,
    empty_files_folder: &'static str,
    empty_files: usize,
    largest_bytes: u64,
    /// Of the disk, at most.
    one_in: u64,
}

/// A log frees its space a segment at a time, so each group's oldest and newest must fit well within the reserve.
pub(super) fn largest_segment(total_bytes: u64) -> u64 {
    (Reserve::OF_LOG_NODE.full_size(total_bytes) / 16).max(64 << 10)
}

/// What Raft's files may take besides the disk's free space.
pub fn reserved_bytes(disk: &dyn Disk) -> u64 {
    disk.open(Reserve::OF_LOG_NODE.path).and_then(|file| file.size()).unwrap_or(0)
}

/// As [`Reserve::drawing_on`], for Raft's files.
pub(super) fn drawing_on(disk: &dyn Disk, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
    Reserve::OF_LOG_NODE.drawing_on(disk, write)
}

impl Reserve {
    /// Several times what the four groups' files take, unless deletes come by the million. It has twice as many empty files
    /// as the segments that fit in it.
    pub const OF_LOG_NODE: Self = Self {
        path: "raft/reserve",
        empty_files_folder: "raft/reserve-files",
        empty_files: 32,
        largest_bytes: 64 << 20,
        one_in: 8,
    };

    /// For the small files that a shard saves before it answers for the fence. It lasts for dozens of those.
    pub const OF_SHARD: Self = Self {
        path: "reserve",
        empty_files_folder: "reserve-files",
        empty_files: 8,
        largest_bytes: 512 << 10,
        one_in: 256,
    };

    /// Its size on a disk of this size.
    fn full_size(self, total_bytes: u64) -> u64 {
        self.largest_bytes.min(total_bytes / self.one_in)
    }

    pub async fn keep_filled(self, env: Env) {
        loop {
            let disk = env.disk();
            if let Err(error) = env.run(Lane::Raft, move || self.refill(&*disk)).await {
                tracing::debug!(%error, path = self.path, "can't keep room in reserve");
            }
            tokio::time::sleep(REFILL_PAUSE).await;
        }
    }

    fn refill(self, disk: &dyn Disk) -> io::Result<()> {
        let _resizing = RESIZING.lock();
        let file = match disk.open(self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(self.path)?,
            opened => opened?,
        };
        let (space, size) = (disk.space()?, file.size()?);
        let full = self.full_size(space.total_bytes);
        // Some is left free for the node's other small files, and for a write that has just drawn it.
        let wanted = full.min(size + space.free_bytes.saturating_sub(full / 16));
        match wanted.cmp(&size) {
            std::cmp::Ordering::Greater => file.allocate(wanted)?,
            std::cmp::Ordering::Less => file.truncate(wanted)?,
            std::cmp::Ordering::Equal => {}
        }
        let present = disk.list(self.empty_files_folder)?;
        for name in
            (0..self.empty_files).map(|number| number.to_string()).filter(|name| !present.contains(name))
        {
            disk.create(&format!("{}/{name}", self.empty_files_folder))?;
        }
        Ok(())
    }

    /// Does a write that may be repeated. While the disk is too full for it, lets go of ever more of the reserve.
    pub fn drawing_on(self, disk: &dyn Disk, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
        let mut bytes = FIRST_DRAW_BYTES;
        loop {
            match write() {
                Err(error) if is_full(&error) && self.draw(disk, bytes).unwrap_or(false) => {
                    bytes = bytes.saturating_mul(2)
                }
                outcome => return outcome,
            }
        }
    }

    /// Returns false if nothing was left.
    fn draw(self, disk: &dyn Disk, bytes: u64) -> io::Result<bool> {
        let _resizing = RESIZING.lock();
        let file = disk.open(self.path)?;
        let size = file.size()?;
        if size > 0 {
            file.truncate(size.saturating_sub(bytes))?;
        }
        let empty_file = disk.list(self.empty_files_folder)?.pop();
        if let Some(name) = &empty_file {
            disk.remove(&format!("{}/{name}", self.empty_files_folder))?;
        }
        Ok(size > 0 || empty_file.is_some())
    }
}

#[cfg(test)]
mod tests {
    use tidemark_env::RealDisk;

    use super::*;

    fn files_in(folder: &std::path::Path) -> usize {
        let entries = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        entries.map(|path| if path.is_dir() { files_in(&path) } else { 1 }).sum()
    }

    #[test]
    fn new_segments_are_made_on_a_disk_with_no_inodes_left() {
        let folder = tempfile::tempdir().unwrap();
        let disk = RealDisk::open(folder.path()).unwrap();
        Reserve::OF_LOG_NODE.refill(&disk).unwrap();
        let inodes = files_in(folder.path());
        for segment in 0..16 {
            let create = || match files_in(folder.path()) < inodes {
                true => disk.create(&format!("raft/keyword/{segment}")).map(drop),
                false => Err(io::ErrorKind::StorageFull.into()),
            };
            drawing_on(&disk, create).unwrap();
        }
    }
}
