//! The file that ties a data folder to one cluster.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_env::{
    Env, Lane,
    state_file::{self, StateFileError},
};
use tidemark_wire::{Address, map::Role};

use super::JoinError;

const PATH: &str = "membership";
const VERSION: u32 = 1;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Membership {
    pub cluster: u128,
    pub role: Role,
    /// Lets the node find the cluster after all of its seeds have been replaced.
    pub voters: Vec<Address>,
}

impl Membership {
    pub async fn load(env: &Env) -> Result<Option<Self>, JoinError> {
        let disk = env.disk();
        match env.run(Lane::Raft, move || state_file::load(&*disk, PATH, VERSION)).await {
            // A flipped bit must not keep a node out. The commits' hash chain still exposes foreign data.
            Err(error @ StateFileError::Damaged { .. }) => {
                tracing::warn!(%error, "the folder's cluster is unknown; joining the seeds' cluster");
                Ok(None)
            }
            loaded => loaded.map_err(|error| JoinError::Disk(Arc::new(error))),
        }
    }

    pub async fn save(self, env: &Env) -> Result<(), JoinError> {
        let disk = env.disk();
        let saved = env.run(Lane::Raft, move || state_file::save(&*disk, PATH, VERSION, &self)).await;
        saved.map_err(|error| JoinError::Disk(Arc::new(error.into())))
    }
}
