//! Looks documents up in a pinned view.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::try_join_all;
use parking_lot::Mutex;
use tidemark_api::{ApiError, Fields};
use tidemark_core::{Commits, DocKey, Index, PerIndex, View};
use tidemark_wire::shard::{
    Content, Fetched, GapsWanted, GetDocument, GetGaps, GetStandings, Held, Read, ShardCall, Standing,
};
use tokio::time::timeout_at;

use super::{
    content::MAX_READ_BYTES,
    pin::{Failure, KeysByPartition, Pin},
};
use crate::{error::overloaded, staleness::Evidence};

impl Pin<'_> {
    /// How far each key is sealed, and which revisions of it the indexes hold.
    pub async fn standings(
        &self,
        view: View,
        keys: impl Iterator<Item = DocKey>,
    ) -> Result<Vec<Standing>, Failure> {
        self.ask_by_key(keys, |keys| GetStandings { view, keys }).await
    }

    /// What one index holds of each key. With `seals`, the content too.
    pub async fn read(
        &self,
        index: Index,
        seals: Option<Commits>,
        keys: &[DocKey],
    ) -> Result<Vec<Held>, Failure> {
        let (bytes, charges) = (&AtomicUsize::new(0), &Mutex::new(Vec::new()));
        let keys = KeysByPartition::new(keys.iter().copied(), self.partitions());
        let reads = keys.groups().map(|(partition, keys)| async move {
            let mut held = Vec::with_capacity(keys.len());
            // A large reply stops early.
            while held.len() < keys.len() {
                let call = Read {
                    index,
                    at: self.at[index],
                    text_at: self.at.keyword,
                    seals,
                    keys: keys[held.len()..].to_vec(),
                };
                let documents = self.ask_in_turn(partition, call, seals.is_some()).await?.documents;
                assert!(!documents.is_empty(), "a shard answers for at least one key");
                let added = documents.iter().flat_map(|held| &held.content).map(content_bytes).sum();
                if bytes.fetch_add(added, Relaxed) + added > MAX_READ_BYTES {
                    let message =
                        format!("these documents hold over {MAX_READ_BYTES} bytes; read fewer at a time");
                    return Err(ApiError::too_large(message).into());
                }
                let charge = self.content.gathered_bytes.try_acquire_many(added as u32);
                charges.lock().push(charge.map_err(|_| overloaded("too many large reads are running"))?);
                held.extend(documents);
            }
            Ok::<_, Failure>(held)
        });
        Ok(keys.in_order(try_join_all(reads).await?))
    }

    /// A call that brings content first waits for a turn at its partition.
    pub async fn ask_in_turn<C: ShardCall>(
        &self,
        partition: u16,
        call: C,
        brings_content: bool,
    ) -> Result<C::Reply, Failure> {
        let turn = self.content.calls[usize::from(partition)].acquire_many(brings_content.into());
        let _turn = timeout_at(self.wanted.deadline, turn)
            .await
            .map_err(|_| overloaded(format!("too many reads are waiting for partition {partition}")))?;
        self.ask(partition, &call).await
    }

    /// What all partitions know of the view's staleness, and the document if `key` names an eligible one.
    pub async fn get_document(
        &self,
        view: View,
        key: Option<DocKey>,
        gaps: GapsWanted,
    ) -> Result<(Evidence, Option<(Fetched, String)>), Failure> {
        let partitions = self.partitions();
        let calls = (0..partitions).map(|partition| {
            let key = key.filter(|key| key.partition(partitions) == partition);
            self.ask_in_turn(partition, GetDocument { view, key, gaps }, key.is_some())
        });
        let replies = match key {
            Some(_) => try_join_all(calls).await?,
            None => self.ask_all(&GetGaps(GetDocument { view, key, gaps })).await?,
        };
        let mut evidence = Evidence::new(replies[0].stamps, view.seals, gaps.tolerated);
        evidence.left_out = Some(PerIndex::default());
        evidence.set_gaps(replies.iter().map(|reply| &reply.gaps));
        Ok((evidence, replies.into_iter().find_map(|reply| reply.document)))
    }
}

/// About the size of the content as JSON.
fn content_bytes(content: &Content) -> usize {
    match content {
        Content::Keyword { text, fields } => {
            // JSON writes these in six bytes each.
            let is_control = |byte: &u8| *byte < b' ' && !b"\x08\t\n\x0c\r".contains(byte);
            text.len() + 5 * text.bytes().filter(is_control).count() + fields.len()
        }
        Content::Vectors(vectors) => vectors.len() * vectors.dims() * 12,
    }
}

pub fn stored_fields(json: String) -> Fields {
    Fields::from_json(json).expect("fields are checked on the way in and checksummed since")
}
