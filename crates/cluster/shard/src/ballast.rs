//! Room that is kept as a file, so that deletes can free a disk which another program has filled.
//!
//! No row leaves its file before its delete is saved and that file is rewritten. Both take room, and free space is anyone's.

use std::io;

use tidemark_env::{Disk, Space};
use tidemark_wire::shard::Room;

use crate::room::Needs;

const PATH: &str = "ballast";
/// Enough for a checkpoint and then a token file's rewriting, which makes room for larger ones.
const LARGEST_BYTES: u64 = 320 << 20;

/// Fits the file to the store. It grows only while the disk has room to spare.
pub(crate) fn fit(disk: &dyn Disk, needs: Needs, space: Space) -> io::Result<()> {
    let wanted = LARGEST_BYTES.min(needs.sealing_bytes).min(space.total_bytes / 64);
    let file = match disk.open(PATH) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(PATH)?,
        opened => opened?,
    };
    // In steps, since each is a write.
    match file.size()? {
        size if size < wanted - wanted / 8 && needs.room(space) == Room::Holds => file.allocate(wanted),
        size if size > 2 * wanted => file.truncate(wanted),
        _ => Ok(()),
    }
}

pub(crate) fn release(disk: &dyn Disk) -> io::Result<()> {
    disk.open(PATH)?.truncate(0)
}
