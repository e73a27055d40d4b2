//! Asks the shards for a batch's rivals: puts of one of its revisions, with other content, that may have been sent either
//! before it or after it. No stamp is safe for a batch that has a rival.

use std::{collections::BTreeSet, time::Duration};

use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, DocKey, Index, PutStamp, Veil, record::Put};
use tidemark_wire::shard::{ExportPuts, GetStandings};

use super::queue::SUBMIT_TIMEOUT;
use crate::{
    error::unavailable,
    view::{Failure, Pin, Views, Wanted},
};

/// A look-up gives up once the shards have applied nothing for this long.
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(15);

fn is_same_content(index: Index, one: &[u8], other: &[u8]) -> bool {
    match index {
        Index::Dense => tidemark_vector::is_same_dense(one, other),
        Index::Keyword | Index::Token => one == other,
    }
}

/// Looks through the commits after `clear_through`, up to one that covers every acknowledged write, and returns that one.
/// Fails if one of these puts has a rival there.
pub async fn look_for_rivals(
    views: &Views,
    index: Index,
    puts: &[Put],
    clear_through: Commit,
) -> Result<Commit, ApiError> {
    let look = async {
        let newest = views.pass_within(SUBMIT_TIMEOUT).await?.newest[index].commit;
        Ok((!has_rival_despite_lag(views, index, puts, clear_through, newest).await?).then_some(newest))
    };
    let clear_through = look.await.map_err(|error: ApiError| {
        let refusal = held_up(&format!("its ids could not be looked up ({})", error.message));
        // Clients wait out a lag or an overload where they are, and take any other failure to another gateway.
        if error.code.http_status() == 429 { ApiError::new(error.code, refusal.message) } else { refusal }
    })?;
    clear_through.ok_or_else(|| held_up("other content was put at the same revision meanwhile"))
}

pub fn held_up(cause: &str) -> ApiError {
    unavailable(format!(
        "this batch or another was held up on its way without a `stamp`, and {cause}. It might undo a correction, so \
         nothing was saved. Send it again if it is still wanted"
    ))
}

async fn has_rival_despite_lag(
    views: &Views,
    index: Index,
    puts: &[Put],
    after: Commit,
    through: Commit,
) -> Result<bool, ApiError> {
    let applied = || views.waves.latest().survey.watermark[index];
    loop {
        let before = applied();
        let mut wanted = Wanted::within(LOOK_UP_TIMEOUT);
        wanted.session[index] = through;
        match has_rival(views, &wanted, index, puts, after).await {
            Err(_) if before < through && before < applied() => {}
            Err(error) if applied() < through => {
                return Err(ApiError::new(ErrorCode::IndexLagging, error.message));
            }
            outcome => return outcome,
        }
    }
}

async fn has_rival(
    views: &Views,
    wanted: &Wanted,
    index: Index,
    puts: &[Put],
    after: Commit,
) -> Result<bool, ApiError> {
    let attempts = views.pinned(wanted, |pin| async move {
        let view = pin.view().await?;
        let standings =
            pin.ask_by_key(puts.iter().map(|put| put.key), |keys| GetStandings { view, keys }).await?;
        let mut put_meanwhile = Vec::new();
        for (put, now) in puts.iter().zip(standings) {
            // A put that matches a seal may leave only a veil, which shows neither its content nor its commit.
            let is_rival =
                |veil: &Veil| veil.version.revision == put.revision && veil.version.stamp < PutStamp::MAX;
            if index == Index::Keyword && now.veils.iter().any(is_rival) {
                return Ok(true);
            }
            if now.held[index] == Some(put.revision) && now.born[index] > after {
                put_meanwhile.push(put);
            }
        }
        Ok(!with_other_content(&pin, index, put_meanwhile).await?.is_empty())
    });
    attempts.await
}

/// The documents among these puts of which the index holds other content. It must hold a row of each.
pub async fn with_other_content(
    pin: &Pin<'_>,
    index: Index,
    mut puts: Vec<&Put>,
) -> Result<BTreeSet<DocKey>, Failure> {
    let mut found = BTreeSet::new();
    let at = pin.view().await?.at[index];
    let partition = |put: &Put| put.key.partition(pin.partitions());
    puts.sort_unstable_by_key(|put| put.key);
    for mut rest in puts.chunk_by(|one, other| partition(one) == partition(other)) {
        while !rest.is_empty() {
            let keys = rest.iter().map(|put| put.key).collect();
            let held = pin.ask(partition(rest[0]), &ExportPuts { index, at, keys }).await?;
            let pairs = held.iter().zip(rest);
            let others = pairs.filter(|(held, put)| !is_same_content(index, &held.content, &put.content));
            found.extend(others.map(|(_, put)| put.key));
            rest = &rest[held.len()..];
        }
    }
    Ok(found)
}
