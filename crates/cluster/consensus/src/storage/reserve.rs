//! Room kept for Raft's files, so that deletes are saved although another program has filled the disk.
//!
//! Free space is anyone's. So the room is held as a file, which shrinks when a write finds the disk full and grows
//! back when there is space. A disk can also run out of inodes, so some empty files are held in the same way.

use std::{io, time::Duration};

use parking_lot::Mutex;
use tidemark_env::{Disk, Env, Lane, disk::is_full};

const PATH: &str = "raft/reserve";
const EMPTY_FILES_FOLDER: &str = "raft/reserve-files";
/// Twice as many as the segments that fit in the reserve.
const EMPTY_FILES: usize = 32;

/// Several times what the four groups' files take, unless deletes come by the million.
const LARGEST_BYTES: u64 = 64 << 20;

/// One block. A program that goes on filling the disk gets whatever is let go and not used at once.
const FIRST_DRAW_BYTES: u64 = 4 << 10;

const REFILL_PAUSE: Duration = Duration::from_millis(500);

/// Held from reading the file's size to setting it.
static RESIZING: Mutex<()> = Mutex::new(());

/// The reserve on a disk of this size.
fn full_size(total_bytes: u64) -> u64 {
    LARGEST_BYTES.min(total_bytes / 8)
}

/// A log frees its space a segment at a time, so each group's oldest and newest must fit well within the reserve.
pub(super) fn largest_segment(total_bytes: u64) -> u64 {
    (full_size(total_bytes) / 16).max(64 << 10)
}

/// What Raft's files may take besides the disk's free space.
pub fn reserved_bytes(disk: &dyn Disk) -> u64 {
    disk.open(PATH).and_then(|file| file.size()).unwrap_or(0)
}

pub(crate) async fn keep_filled(env: Env) {
    loop {
        let disk = env.disk();
        if let Err(error) = env.run(Lane::Raft, move || refill(&*disk)).await {
            tracing::debug!(%error, "can't keep room for Raft's files");
        }
        tokio::time::sleep(REFILL_PAUSE).await;
    }
}

fn refill(disk: &dyn Disk) -> io::Result<()> {
    let _resizing = RESIZING.lock();
    let file = match disk.open(PATH) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(PATH)?,
        opened => opened?,
    };
    let (space, size) = (disk.space()?, file.size()?);
    let full = full_size(space.total_bytes);
    // Some is left free for the node's other small files, and for a write that has just drawn it.
    let wanted = full.min(size + space.free_bytes.saturating_sub(full / 16));
    match wanted.cmp(&size) {
        std::cmp::Ordering::Greater => file.allocate(wanted)?,
        std::cmp::Ordering::Less => file.truncate(wanted)?,
        std::cmp::Ordering::Equal => {}
    }
    let present = disk.list(EMPTY_FILES_FOLDER)?;
    for name in (0..EMPTY_FILES).map(|number| number.to_string()).filter(|name| !present.contains(name)) {
        disk.create(&format!("{EMPTY_FILES_FOLDER}/{name}"))?;
    }
    Ok(())
}

/// Does a write that may be repeated. While the disk is too full for it, lets go of ever more of the reserve.
pub(super) fn drawing_on(disk: &dyn Disk, write: impl Fn() -> io::Result<()>) -> io::Result<()> {
    let mut bytes = FIRST_DRAW_BYTES;
    loop {
        match write() {
            Err(error) if is_full(&error) && draw(disk, bytes).unwrap_or(false) => {
                bytes = bytes.saturating_mul(2)
            }
            outcome => return outcome,
        }
    }
}

/// Returns false if nothing was left.
fn draw(disk: &dyn Disk, bytes: u64) -> io::Result<bool> {
    let _resizing = RESIZING.lock();
    let file = disk.open(PATH)?;
    let size = file.size()?;
    if size > 0 {
        file.truncate(size.saturating_sub(bytes))?;
    }
    let empty_file = disk.list(EMPTY_FILES_FOLDER)?.pop();
    if let Some(name) = &empty_file {
        disk.remove(&format!("{EMPTY_FILES_FOLDER}/{name}"))?;
    }
    Ok(size > 0 || empty_file.is_some())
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
        refill(&disk).unwrap();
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
