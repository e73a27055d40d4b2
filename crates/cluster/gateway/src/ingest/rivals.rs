//! Asks the shards for a batch's rivals: puts of one of its revisions, with other content, that may have been sent either
//! before it or after it. No stamp is safe for a batch that has a rival.
//!
//! The shards know only of puts that won. So a put that would lose to a copy of itself is stamped just above that copy. Say that a
//! filing is saved, a draft is abandoned, and a correction goes back to the first text. The draft's look-up must find the correction.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, DocKey, Index, PutStamp, Veil, record::Put};
use tidemark_wire::{log::Arrival, shard::ExportPuts};

use super::queue::SUBMIT_TIMEOUT;
use crate::{
    error::unavailable,
    services::Services,
    view::{Failure, Pin, Views, Wanted},
};

/// A look-up gives up once the shards have applied nothing for this long.
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(15);

/// The stamps of the puts that the index has lately taken, and that have the revision and content of a batch's own.
type Copies = BTreeMap<DocKey, PutStamp>;

fn is_same_content(index: Index, one: &[u8], other: &[u8]) -> bool {
    match index {
        Index::Dense => tidemark_vector::is_same_dense(one, other),
        Index::Keyword | Index::Token => one == other,
    }
}

/// Makes a batch clear through a commit that covers every acknowledged write. Fails if one of its puts has a rival up to there.
pub async fn look_for_rivals(
    services: &Services,
    index: Index,
    puts: &mut [Put],
    arrival: &mut Arrival,
) -> Result<(), ApiError> {
    let views = &services.views;
    let look = async {
        let newest = views.pass_within(SUBMIT_TIMEOUT).await?.newest[index].commit;
        let copies = look_despite_lag(views, index, puts, arrival.clear_through, newest).await?;
        Ok((newest, copies, services.lifts_for_puts(index, puts).await?))
    };
    let (newest, copies, lifts) = look.await.map_err(|error: ApiError| {
        let refusal = held_up(&format!("its ids could not be looked up ({})", error.message));
        // Clients wait out a lag or an overload where they are, and take any other failure to another gateway.
        if error.code.http_status() == 429 { ApiError::new(error.code, refusal.message) } else { refusal }
    })?;
    let copies = copies.ok_or_else(|| held_up("other content was put at the same revision meanwhile"))?;
    arrival.clear_through = newest;
    for put in puts.iter_mut().filter(|put| put.stamp != PutStamp::ZERO) {
        // A copy that is no earlier than this batch beats its drafts anyway.
        let in_doubt = lifts.stamp(put.key, put.stamp)..lifts.stamp(put.key, arrival.latest);
        if let Some(copy) = copies.get(&put.key).filter(|&copy| in_doubt.contains(copy)) {
            let unlifted = PutStamp(put.stamp.0 + (copy.0 - in_doubt.start.0));
            put.stamp = PutStamp(unlifted.0 + 1);
            // A writer's own stamp may be that of the next commit.
            if lifts.stamp(put.key, put.stamp).commit() != copy.commit() {
                return Err(held_up("a copy of it came during a long outage"));
            }
        }
    }
    Ok(())
}

pub fn held_up(cause: &str) -> ApiError {
    unavailable(format!(
        "this batch or another was held up on its way without a `stamp`, and {cause}. It might undo a correction, so \
         nothing was saved. Send it again if it is still wanted"
    ))
}

async fn look_despite_lag(
    views: &Views,
    index: Index,
    puts: &[Put],
    after: Commit,
    through: Commit,
) -> Result<Option<Copies>, ApiError> {
    let applied = || views.waves.latest().survey.watermark[index];
    loop {
        let before = applied();
        let mut wanted = Wanted::for_write(LOOK_UP_TIMEOUT);
        wanted.session[index] = through;
        match copies_unless_rivalled(views, &wanted, index, puts, after).await {
            Err(_) if before < through && before < applied() => {}
            Err(error) if applied() < through => {
                return Err(ApiError::new(ErrorCode::IndexLagging, error.message));
            }
            outcome => return outcome,
        }
    }
}

async fn copies_unless_rivalled(
    views: &Views,
    wanted: &Wanted,
    index: Index,
    puts: &[Put],
    after: Commit,
) -> Result<Option<Copies>, ApiError> {
    let attempts = views.pinned(wanted, |pin| async move {
        let view = pin.view().await?;
        let standings = pin.standings(view, puts.iter().map(|put| put.key)).await?;
        let mut put_meanwhile = Vec::new();
        let mut copies = Copies::new();
        for (put, now) in puts.iter().zip(standings) {
            // A put that matches a seal may leave only a veil, which shows neither its content nor its commit.
            let is_rival =
                |veil: &Veil| veil.version.revision == put.revision && veil.version.stamp < PutStamp::MAX;
            if index == Index::Keyword && now.veils.iter().any(is_rival) {
                return Ok(None);
            }
            if now.held[index] == Some(put.revision) && now.born[index] > after {
                put_meanwhile.push(put);
                if put.stamp != PutStamp::ZERO {
                    copies.insert(put.key, now.stamps[index]);
                }
            }
        }
        Ok(with_other_content(&pin, index, put_meanwhile).await?.is_empty().then_some(copies))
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
            let held = pin.ask_in_turn(partition(rest[0]), ExportPuts { index, at, keys }, true).await?;
            let pairs = held.iter().zip(rest);
            let others = pairs.filter(|(held, put)| !is_same_content(index, &held.content, &put.content));
            found.extend(others.map(|(_, put)| put.key));
            rest = &rest[held.len()..];
        }
    }
    Ok(found)
}
