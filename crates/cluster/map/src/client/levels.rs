//! Keeps a program out of a cluster whose level it does not speak.

use tidemark_core::Level;
use tidemark_env::Env;

use super::{JoinError, notes};

/// A folder that has seen a later level may hold files that this program would misread.
pub(super) async fn recall(env: &Env) -> Result<(), JoinError> {
    let Some(level) = notes::load(env, notes::LEVEL).await else { return Ok(()) };
    env.learn_level(level);
    if level > env.program().newest { Err(refusal(env, level)) } else { Ok(()) }
}

/// Notes in the folder each level past this one. Returns only once the cluster has left this program behind.
pub(super) async fn follow(env: &Env, mut level: Level) -> JoinError {
    let program = env.program();
    loop {
        level = env.until_level_passes(level).await;
        if level > program.newest {
            return refusal(env, level);
        }
        let env = env.clone();
        // A disk that hangs must not keep the node from hearing of the next.
        env.clone().spawn(async move {
            while !notes::save(&env, notes::LEVEL, env.level()).await {
                tokio::time::sleep(crate::HEARTBEAT_INTERVAL).await;
            }
        });
    }
}

pub(super) fn refusal(env: &Env, cluster: Level) -> JoinError {
    JoinError::Level(env.program().remedy(cluster))
}
