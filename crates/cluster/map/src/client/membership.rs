//! The file that ties a data folder to one cluster.

use std::{io, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_env::{
    Env, Lane,
    disk::{Disk, is_unreadable},
    state_file::{self, StateFileError},
};
use tidemark_wire::{Address, map::Role};

use super::JoinError;

/// Two copies, so that a flipped bit loses neither the role nor the voters.
const PATHS: [&str; 2] = ["membership", "membership.copy"];
const VERSION: u32 = 1;
/// The folders that only one role makes.
const ROLES_FOLDERS: [(Role, &str); 2] = [(Role::Log, "raft"), (Role::Shard, "store")];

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

/// The roles whose data a folder holds.
fn owners(disk: &dyn Disk) -> io::Result<Vec<Role>> {
    let mut owners = Vec::new();
    for (role, folder) in ROLES_FOLDERS {
        if !disk.list(folder)?.is_empty() {
            owners.push(role);
        }
    }
    Ok(owners)
}

impl Membership {
    /// Reads either copy, and mends a damaged one.
    ///
    /// Without one, it refuses another role's data. The node would tie the folder to its own role, and leave that data
    /// where no erasure reaches it.
    pub async fn load(env: &Env, role: Role) -> Result<(Option<Self>, Remnants), JoinError> {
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
            let owners = if sound.is_none() { owners(&*disk)? } else { Vec::new() };
            match unreadable {
                Some(error) if sound.is_none() => Err(StateFileError::Io(error)),
                _ => Ok((sound, unreadable.is_some() || !damaged.is_empty(), damaged, owners)),
            }
        };
        let (sound, needs_mending, damaged, owners) =
            env.run(Lane::Raft, load).await.map_err(|error| JoinError::Disk(Arc::new(error)))?;
        if !owners.is_empty() && !owners.contains(&role) {
            return Err(JoinError::OtherRole(owners[0]));
        }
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
