//! Finds a filling child's copy that version 0.4.0 made, so that it is made again.
//!
//! Such a copy may be from before that version's directives to resplit, which only the parent could carry out.
//! Later versions copy a checkpoint that is past them, and leave a note in the store's folder. It is never lent.

use std::{io, time::Duration};

use tidemark_core::Partition;
use tidemark_env::{Disk, state_file};
use tidemark_store::FOLDER;
use tokio::time::{Instant, sleep};

use super::PAUSE;
use crate::shard::Shard;

const VERSION: u32 = 1;
/// A parent that is not ready after this long may be lost, and the copy may then be the last.
const PARENT_PATIENCE: Duration = Duration::from_secs(600);

fn path() -> String {
    format!("{FOLDER}/copied")
}

pub(super) fn note_new_copy(disk: &dyn Disk) -> io::Result<()> {
    state_file::save(disk, &path(), VERSION, &())
}

/// If the store in use is such a copy, it waits until the parent can lend another.
pub(super) async fn must_be_replaced(shard: &Shard, partition: Partition) -> bool {
    let parent = || {
        let is_filling = shard.partition() == Some(partition) && !shard.map().serving().has(partition);
        shard.map().partitionings().parent(partition).filter(|_| is_filling)
    };
    let lacks_note = |disk: &dyn Disk| matches!(state_file::load::<()>(disk, &path(), VERSION), Ok(None));
    if parent().is_none() || !shard.on_disk(lacks_note).await {
        return false;
    }
    tracing::info!("an earlier version made this copy, so the shard waits for its parent to copy it again");
    let began = Instant::now();
    while let Some(parent) = parent().filter(|_| began.elapsed() < PARENT_PATIENCE) {
        if !shard.ready_replicas(parent).is_empty() {
            return true;
        }
        sleep(PAUSE).await;
    }
    false
}
