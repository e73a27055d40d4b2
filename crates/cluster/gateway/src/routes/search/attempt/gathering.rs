//! The rounds of calls that find the cluster's candidates. Which of them a search makes changes nothing that it finds.

use std::{ops::Range, time::Duration};

use tidemark_core::View;
use tidemark_wire::shard::{Gather, GatherHits, Gathered, Inquiry, Prepared, Rerank, Scouting, ShardCall};
use tokio::time::Instant;

use super::{AtHand, Attempt};
use crate::{
    error::unavailable,
    ranking::Merged,
    view::{Failure, Wanted},
};

/// Shards that keep up apply even a large seal well within this.
const LONGEST_WAIT_FOR_SEALS: Duration = Duration::from_millis(300);

#[derive(Clone, Copy)]
pub(super) struct Rounds {
    /// So many partitions gather first, and give the others their hints.
    scouts: usize,
    /// Token scores take a round of their own, which spares each partition those of its candidates that miss the cluster's cut.
    reranks_apart: bool,
}

impl Attempt<'_> {
    /// How many partitions gather first, if their codebooks agree.
    pub(super) fn scouts(&self) -> usize {
        Scouting::scouts_among(self.pin.partitions().into())
    }

    pub(super) fn rounds(&self, prepared: &[Prepared], gather: &Gather) -> Rounds {
        let has_spare_candidates = gather.tokens.is_some() && self.pin.partitions() > 1;
        Rounds {
            scouts: if Scouting::suits(prepared) { self.scouts() } else { 0 },
            reranks_apart: has_spare_candidates && prepared.iter().any(|reply| reply.are_tokens_dear),
        }
    }

    /// Under load a further round costs a search more time than anything but the gather, so each partition may send so many
    /// of its likeliest `hits` at once.
    pub(super) async fn gather(
        &self,
        gather: &Gather,
        Rounds { scouts, reranks_apart }: Rounds,
        hits: Option<u8>,
    ) -> Result<(Vec<Gathered>, Merged, AtHand), Failure> {
        let mut first = gather.clone();
        let tokens = first.tokens.as_mut().filter(|_| reranks_apart).map(std::mem::take);
        let (replies, at_hand) = match hits.filter(|_| !reranks_apart) {
            None => (self.ask_with_scouts(&first, scouts, |it| it, |it| it).await?, AtHand::new()),
            Some(hits) => {
                let with_texts =
                    self.plan.snippets.is_some() && self.takes_early_hits() && self.is_page_early();
                let call = |gather| GatherHits { gather, hits, with_texts };
                let (replies, hits): (_, Vec<_>) =
                    self.ask_with_scouts(&first, scouts, call, |reply| &reply.0).await?.into_iter().unzip();
                (replies, hits.into_iter().flatten().collect())
            }
        };
        let (replies, mut merged) = self.merge(replies, &first).await?;
        if let Some(tokens) = tokens {
            let (keys, view) = (merged.keys(), gather.view);
            let call = |keys| Rerank { view, keys, tokens: tokens.clone() };
            let scores = Box::pin(self.pin.ask_by_key(keys.iter().copied(), call)).await?;
            let scores: Vec<f32> = Option::from_iter(scores)
                .ok_or_else(|| unavailable("a candidate was erased during the search"))?;
            merged.set_token_scores(|key| scores[keys.partition_point(|&other| other < key)]);
        }
        Ok((replies, merged, at_hand))
    }

    /// Every partition's reply, in order.
    async fn ask_with_scouts<C: ShardCall>(
        &self,
        gather: &Gather,
        scouts: usize,
        call: impl Fn(Gather) -> C,
        lists: impl Fn(&C::Reply) -> &Gathered,
    ) -> Result<Vec<C::Reply>, Failure> {
        let (pin, all) = (&self.pin, usize::from(self.pin.partitions()));
        if scouts == 0 {
            return pin.ask_all(&call(gather.clone())).await;
        }
        // A scout has more to do, so they take turns. The searches of a wave have the same ones, and still share batches.
        let first = pin.wave_number() as usize * scouts % all;
        let in_turn = move |places: Range<usize>| places.map(move |place| ((first + place) % all) as u16);
        let mut replies = pin.ask_each(in_turn(0..scouts), &call(gather.clone())).await?;
        let found = Vec::from_iter(replies.iter().map(&lists));
        let hinted = call(Scouting::new(scouts, all).hinted(gather, &found, self.plan.limit));
        replies.extend(pin.ask_each(in_turn(scouts..all), &hinted).await?);
        replies.rotate_right(first);
        Ok(replies)
    }

    /// Asks again any partition whose reply to `gather` rested on a wrong guess.
    pub(in crate::routes::search) async fn merge(
        &self,
        replies: Vec<Gathered>,
        gather: &Gather,
    ) -> Result<(Vec<Gathered>, Merged), Failure> {
        let mut inquiry = Inquiry::new(gather, replies);
        let mut has_waited = false;
        while let Some(round) = inquiry.next_round() {
            if round.follows_mass_seal && !has_waited && Box::pin(self.outwaits_seals(gather.view)).await {
                return Err(Failure::Wait);
            }
            has_waited |= round.follows_mass_seal;
            let partitions = Vec::from_iter(round.places.iter().map(|&place| place as u16));
            partitions.iter().for_each(|_| self.metrics.count_extra_call("deeper"));
            inquiry.take(&round, self.pin.ask_each(partitions, &round.gather).await?);
        }
        let replies = inquiry.into_replies();
        let merged = Merged::of(&replies, gather.candidates);
        Ok((replies, merged))
    }

    /// Whether a new attempt would be pinned at or past the view's seals. It waits a little for that.
    async fn outwaits_seals(&self, view: View) -> bool {
        let Wanted { at, arrived, deadline, .. } = self.plan.wanted;
        // It counts from now, since a search that has queued for long is the one that can least afford to widen.
        let until = (Instant::now() + LONGEST_WAIT_FOR_SEALS)
            .min(deadline - deadline.saturating_duration_since(arrived) / 3);
        at.values().all(Option::is_none)
            && view.at != view.seals
            && Instant::now() < until
            && self.views.readable(view.seals, until).await.is_some()
    }
}
