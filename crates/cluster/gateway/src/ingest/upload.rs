//! Refuses a batch whose body the network held up, if a put of the same revision overtook it.
//!
//! Its writer may have given up, sent it again and then corrected a filing. The request's head dates the batch, so
//! what was saved since then can be told from what the writer meant to replace.

use std::time::Duration;

use tidemark_api::ApiError;
use tidemark_core::{Commit, Index, record::Put};
use tidemark_wire::shard::GetStandings;
use tokio::time::Instant;

use super::pulse::LEAST_PAUSE;
use crate::{
    error::unavailable,
    view::{READ_TIMEOUT, Views, Wanted},
};

/// A retry and a correction take two commits, which are never closer than this.
const LEAST_DELAY: Duration = Duration::from_millis(20);
/// A large body may take as long as it would at this rate, so that a bulk load pays for no look-ups.
const SLOW_BYTES_PER_MS: usize = 1000;

/// A request whose head has come.
pub struct Upload {
    began: Instant,
    /// No later than the index's newest commit at that moment.
    saved: Commit,
}

/// A request whose body came late.
pub struct HeldUp {
    since: Commit,
    took: Duration,
}

impl Upload {
    pub fn begin(saved: Commit) -> Self {
        Self { began: Instant::now(), saved }
    }

    pub fn end(self, bytes: usize) -> Option<HeldUp> {
        let allowed =
            Duration::from_millis((bytes / SLOW_BYTES_PER_MS) as u64).clamp(LEAST_DELAY, LEAST_PAUSE);
        let took = self.began.elapsed();
        (took >= allowed).then_some(HeldUp { since: self.saved, took })
    }
}

impl HeldUp {
    pub async fn check(&self, views: &Views, index: Index, puts: &[Put]) -> Result<(), ApiError> {
        // Writers wait out a short delay, so after one the batch does not depend on the shards.
        let is_short = self.took < LEAST_PAUSE;
        let look_up = async {
            let mut wanted = Wanted::within(if is_short { LEAST_PAUSE } else { READ_TIMEOUT });
            wanted.session[index] = views.pass_within(LEAST_PAUSE).await?.commits()[index];
            let standings = views.pinned(&wanted, |pin| async move {
                let view = pin.view().await?;
                pin.ask_by_key(puts.iter().map(|put| put.key), |keys| GetStandings { view, keys }).await
            });
            standings.await
        };
        let cause = match look_up.await {
            Ok(standings) => {
                let mut pairs = puts.iter().zip(standings);
                match pairs
                    .find(|(put, it)| it.held[index] == Some(put.revision) && it.born[index] > self.since)
                {
                    Some((put, _)) => format!("{:?} was put at the same revision meanwhile", put.id),
                    None => return Ok(()),
                }
            }
            Err(_) if is_short => return Ok(()),
            Err(error) => format!("its ids could not be looked up ({})", error.message),
        };
        Err(unavailable(format!(
            "the batch took {} ms to arrive, and {cause}, so it might undo a correction. Nothing was saved; send it \
             again if it is still wanted",
            self.took.as_millis()
        )))
    }
}
