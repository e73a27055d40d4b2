//! What an operator does in an upgrade, and what it must leave on the disks.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use tidemark_core::{Formats, Level, Program};
use tidemark_log::{Remaining, Upgrader};
use tidemark_map::AdminError;
use tidemark_wire::{Address, map::Role};
use tokio::time::Instant;

use crate::{Cluster, cluster::OPERATOR};

const CALL_TIME: Duration = Duration::from_secs(3);

impl Cluster {
    /// Stops the node as SIGTERM does, and starts this program in its place.
    pub async fn replace_program(self: &Arc<Self>, address: &Address, program: Program) {
        tracing::info!(address = &**address, version = program.version(), "installing a program");
        self.stop(address).await;
        self.install(address, program);
        self.boot(address);
    }

    /// The new program's `tidemark admin upgrade`.
    fn upgrader(&self) -> Upgrader {
        Upgrader::new(self.bed.env(OPERATOR), self.operator.clone(), self.with_role(Role::Log))
    }

    pub async fn finish_upgrade(&self) -> Result<Level, AdminError> {
        self.upgrader().finish(Instant::now() + CALL_TIME).await
    }

    pub async fn check_upgrade_has_ended(&self) -> Result<()> {
        let remaining = self.upgrader().remaining(Level::REHEARSAL, Instant::now() + CALL_TIME).await?;
        ensure!(remaining == Remaining::Nothing, "the upgrade has not ended: {remaining:?}");
        Ok(())
    }

    pub(crate) fn has_raised_level(&self) -> bool {
        self.all().iter().filter_map(|node| self.process(node)).any(|it| it.env.level() > Level::NEWEST)
    }

    /// The sound manifests, segments and Raft snapshots that the earlier program would refuse.
    pub fn files_of_next_level(&self) -> Vec<String> {
        let mut found = Vec::new();
        for address in self.all() {
            let files = self.bed.disk(&address).snapshot().into_iter();
            let newer =
                files.filter(|(path, bytes)| is_newer(path, bytes, Level::NEWEST.formats()) == Some(true));
            found.extend(newer.map(|(path, _)| format!("{address} {path}")));
        }
        found
    }
}

fn is_newer(path: &str, file: &[u8], readable: Formats) -> Option<bool> {
    let (body, checksum) = file.split_last_chunk()?;
    let (at, readable) = match path.rsplit(['/', '.']).next()? {
        "manifest" if !path.contains("tombstones") => (4, readable.manifest),
        "snapshot" => (4, readable.raft),
        "segment" => (body.len().checked_sub(8)?, readable.segment),
        _ => return None,
    };
    Some(*body.get(at)? > readable && crc32fast::hash(body) == u32::from_le_bytes(*checksum))
}
