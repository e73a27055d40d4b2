//! Keeps a program out of a cluster whose level it does not speak.

use tidemark_core::Level;
use tidemark_env::Env;
use tidemark_rpc::Rpc;

use super::{JoinError, notes};

/// A folder that has seen a later level may hold files that this program would misread.
pub(super) async fn recall(env: &Env, cluster: u128) -> Result<(), JoinError> {
    let note = notes::load::<(u128, Level)>(env, notes::LEVEL).await;
    // A note that is left from another cluster would raise this one's level for good.
    let Some((_, level)) = note.filter(|(own, _)| *own == cluster) else { return Ok(()) };
    env.learn_level(level);
    if level > env.program().newest { Err(refusal(env, level)) } else { Ok(()) }
}

/// Notes in the folder each level past this one. Returns only once the cluster has left this program behind.
pub(super) async fn follow(env: &Env, rpc: &Rpc, mut level: Level) -> JoinError {
    let program = env.program();
    loop {
        level = env.until_level_passes(level).await;
        if level > program.newest {
            return refusal(env, level);
        }
        let Some(cluster) = rpc.cluster() else { continue };
        let env = env.clone();
        // A disk that hangs must not keep the node from hearing of the next.
        env.clone().spawn(async move {
            while !notes::save(&env, notes::LEVEL, (cluster, env.level())).await {
                tokio::time::sleep(crate::HEARTBEAT_INTERVAL).await;
            }
        });
    }
}

pub(super) fn refusal(env: &Env, cluster: Level) -> JoinError {
    JoinError::Level(env.program().remedy(cluster))
}
