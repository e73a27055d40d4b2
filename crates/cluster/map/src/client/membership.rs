//! The file that ties a data folder to one cluster.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_env::{
    Env, Lane,
    state_file::{self, StateFileError},
};
use tidemark_wire::{Address, map::Role};

use super::JoinError;

/// Two copies, so that a flipped bit keeps no node out.
const PATHS: [&str; 2] = ["membership", "membership.copy"];
const VERSION: u32 = 1;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Membership {
    pub cluster: u128,
    pub role: Role,
    /// Lets the node find the cluster after all of its seeds have been replaced.
    pub voters: Vec<Address>,
}

impl Membership {
    /// Reads either copy, and mends the other. A damaged file is never taken for a missing one: the node would
    /// join whichever cluster its seeds belong to, in any role, and might wipe the folder's data.
    pub async fn load(env: &Env) -> Result<Option<Self>, JoinError> {
        let disk = env.disk();
        let load = move || PATHS.map(|path| state_file::load::<Self>(&*disk, path, VERSION));
        let (mut sound, mut is_damaged) = (Vec::new(), false);
        for copy in env.run(Lane::Raft, load).await {
            match copy {
                Ok(copy) => sound.extend(copy),
                Err(StateFileError::Damaged { .. }) => is_damaged = true,
                Err(error) => return Err(JoinError::Disk(Arc::new(error))),
            }
        }
        let Some(membership) = sound.first() else {
            return if is_damaged { Err(JoinError::UnknownFolder) } else { Ok(None) };
        };
        if sound.get(1) != Some(membership)
            && let Err(error) = membership.clone().save(env).await
        {
            tracing::warn!(%error, "the second copy of the folder's membership could not be saved");
        }
        Ok(Some(membership.clone()))
    }

    pub async fn save(self, env: &Env) -> Result<(), JoinError> {
        let disk = env.disk();
        let save = move || PATHS.iter().try_for_each(|path| state_file::save(&*disk, path, VERSION, &self));
        env.run(Lane::Raft, save).await.map_err(|error| JoinError::Disk(Arc::new(error.into())))
    }
}
