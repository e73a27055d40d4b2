//! The file that ties a data folder to one cluster.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_env::{
    Env, Lane,
    disk::is_unreadable,
    state_file::{self, StateFileError},
};
use tidemark_wire::{Address, map::Role};

use super::JoinError;

/// Two copies, so that a flipped bit loses neither the role nor the voters.
const PATHS: [&str; 2] = ["membership", "membership.copy"];
const VERSION: u32 = 1;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Membership {
    pub cluster: u128,
    pub role: Role,
    /// Lets the node find the cluster after all of its seeds have been replaced.
    pub voters: Vec<Address>,
}

/// What is left of the copies when neither is sound. A node that took that for a new folder would join whichever
/// cluster its seeds belong to, and might wipe another's data.
#[derive(Default)]
pub(super) struct Remnants(Vec<Bytes>);

impl Remnants {
    /// Whether there are none, or one names this cluster and role. Another cluster's id differs in nearly all of
    /// its 19 bytes, but another role in only one.
    pub fn fit(&self, cluster: u128, role: Role) -> bool {
        const MAX_DAMAGED_BYTES: usize = 4;
        let file = state_file::encode(VERSION, &(cluster, role));
        let role_at = file.len() - size_of::<u32>() - 1;
        let fits = |remnant: &Bytes| {
            let differences = remnant.iter().zip(&file[..role_at]).filter(|(left, right)| left != right);
            remnant.get(role_at) == Some(&file[role_at]) && differences.count() <= MAX_DAMAGED_BYTES
        };
        self.0.is_empty() || self.0.iter().any(fits)
    }
}

impl Membership {
    /// Reads either copy, and mends a damaged one.
    pub async fn load(env: &Env) -> Result<(Option<Self>, Remnants), JoinError> {
        let disk = env.disk();
        let load = move || {
            let (mut sound, mut damaged, mut unreadable) = (None, Vec::new(), None);
            for path in PATHS {
                match state_file::load::<Self>(&*disk, path, VERSION) {
                    Err(StateFileError::Damaged { .. }) => damaged.push(disk.read(path)?),
                    Err(StateFileError::Io(error)) if is_unreadable(&error) => unreadable = Some(error),
                    copy => sound = sound.or(copy?),
                }
            }
            match unreadable {
                Some(error) if sound.is_none() => Err(StateFileError::Io(error)),
                _ => Ok((sound, unreadable.is_some() || !damaged.is_empty(), damaged)),
            }
        };
        let (sound, needs_mending, damaged) =
            env.run(Lane::Raft, load).await.map_err(|error| JoinError::Disk(Arc::new(error)))?;
        let Some(membership) = sound else { return Ok((None, Remnants(damaged))) };
        // A missing copy waits until the node is ready, so that a node which refuses its folder leaves it unchanged.
        if needs_mending {
            membership.clone().mend(env).await;
        }
        Ok((Some(membership), Remnants::default()))
    }

    pub async fn mend_missing_copy(self, env: &Env) {
        let disk = env.disk();
        if env.run(Lane::Raft, move || PATHS.iter().any(|path| disk.read(path).is_err())).await {
            self.mend(env).await;
        }
    }

    async fn mend(self, env: &Env) {
        if let Err(error) = self.save(env).await {
            tracing::warn!(%error, "the second copy of the folder's membership could not be saved");
        }
    }

    pub async fn save(self, env: &Env) -> Result<(), JoinError> {
        let disk = env.disk();
        let save = move || PATHS.iter().try_for_each(|path| state_file::save(&*disk, path, VERSION, &self));
        env.run(Lane::Raft, save).await.map_err(|error| JoinError::Disk(Arc::new(error.into())))
    }
}
