//! A child's note that its split has switched.
//!
//! A map that is set back has forgotten the switch, and only these notes tell its children from those of a split that was
//! cancelled. Each lies in the store's folder, so it moves with the store and is wiped with it. It is never lent.

use std::{collections::BTreeSet, io};

use tidemark_core::SlotRange;
use tidemark_env::{Disk, state_file};
use tidemark_store::{FOLDER, Shelf};

const VERSION: u32 = 1;

fn path(folder: &str) -> String {
    format!("{folder}/served")
}

/// Notes it for the store in use.
pub(super) fn note(disk: &dyn Disk, slots: SlotRange) -> io::Result<()> {
    state_file::save(disk, &path(FOLDER), VERSION, &slots)
}

/// The copies that have a readable note.
pub(super) fn copies(disk: &dyn Disk, shelf: &Shelf) -> BTreeSet<SlotRange> {
    let in_use = shelf.in_use.map(|slots| (slots, FOLDER.to_string()));
    let kept = shelf.kept.iter().map(|&slots| (slots, Shelf::folder(slots)));
    let noted = |(slots, folder): (SlotRange, String)| {
        state_file::load(disk, &path(&folder), VERSION).ok()?.filter(|noted| *noted == slots)
    };
    in_use.into_iter().chain(kept).filter_map(noted).collect()
}
