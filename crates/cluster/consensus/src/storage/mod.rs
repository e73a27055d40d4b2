//! What one replica keeps, in `raft/<group>/`: the log's segments and one snapshot.

mod log;
mod machine;
pub(crate) mod reserve;
#[cfg(test)]
mod samples;
mod segments;
#[cfg(test)]
pub(crate) mod tests;
mod writer;

use std::{io, sync::Arc};

pub(crate) use log::{Change, Head, Log};
pub(crate) use machine::{Application, Machine};
use openraft::LogIdOptionExt;
use tidemark_env::{
    Env, Lane,
    state_file::{self, StateFileError, Version},
};

use self::{log::Contents, machine::SavedSnapshot, segments::Segments, writer::Frame};
use crate::GroupId;

/// Of segments and snapshots, including the commands and states inside them. An older program refuses
/// a higher number, whereas it would take contents that it cannot read for damage, and set them aside.
pub(crate) const FORMAT_VERSION: Version = Version::ByLevel(|it| it.raft);

pub(crate) struct Storage {
    pub log: Log,
    pub machine: Machine,
}

impl Storage {
    /// Damaged files are set aside, which leaves the same as an empty disk.
    pub async fn open(
        env: &Env,
        group: GroupId,
        application: Arc<dyn Application>,
        segment_bytes: u64,
    ) -> Result<Self, StateFileError> {
        let (disk, folder) = (env.disk(), format!("raft/{group}"));
        let snapshot_path = format!("{folder}/snapshot");
        let machine = Machine::new(env.clone(), snapshot_path.clone(), application);
        let restored = machine.clone();
        let read_files = move || {
            let segment_bytes = segment_bytes.min(reserve::largest_segment(disk.space()?.total_bytes));
            let mut segments = Segments::empty(disk.clone(), folder.clone(), segment_bytes);
            if segments.is_half_set_aside()? {
                segments.set_aside()?;
            }
            let snapshot = state_file::load(&*disk, &snapshot_path, FORMAT_VERSION);
            let contents = match (snapshot, replay(&mut segments)) {
                (Ok(snapshot), Ok(contents)) => {
                    restore(&restored, snapshot, contents).ok_or(StateFileError::Damaged { path: folder })
                }
                (Err(StateFileError::Damaged { .. }), Err(error)) | (Err(error), _) | (_, Err(error)) => {
                    Err(error)
                }
            };
            match contents {
                Err(StateFileError::Damaged { path }) => {
                    tracing::error!(%group, path, "damaged Raft files set aside; the other voters will refill this one");
                    segments.set_aside()?;
                    Ok((Contents::default(), segments))
                }
                contents => contents.map(|contents| (contents, segments)),
            }
        };
        let (contents, segments) = env.run(Lane::Raft, read_files).await?;
        Ok(Self { log: Log::start(env, contents, segments), machine })
    }

    /// Starts again from nothing. Raft must not be running.
    pub async fn set_aside(&self) -> io::Result<()> {
        self.machine.reset(self.log.set_aside()).await
    }
}

fn replay(segments: &mut Segments) -> Result<Contents, StateFileError> {
    let mut contents = Contents::default();
    segments.load(|payload| {
        let frame: Frame = postcard::from_bytes(payload).ok()?;
        let end_index = frame.end_index();
        contents.head = frame.head;
        contents.apply(None);
        frame.changes.into_iter().for_each(|change| contents.apply(Some(change)));
        Some(end_index)
    })?;
    Ok(contents)
}

/// Gives the machine its snapshot, unless the files don't fit together, as when one is missing.
fn restore(machine: &Machine, snapshot: Option<SavedSnapshot>, contents: Contents) -> Option<Contents> {
    let Contents { head, entries, .. } = &contents;
    let covered = snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id.as_ref());
    let fits = entries.keys().copied().eq(head.purged.next_index()..contents.last().next_index())
        && covered >= head.purged.as_ref()
        && head.committed.as_ref() <= contents.last().max(covered)
        && (snapshot.is_none() || head.lineage.is_some());
    (fits && snapshot.is_none_or(|snapshot| machine.restore(snapshot).is_ok())).then_some(contents)
}
