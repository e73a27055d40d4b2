//! Shows the hits that came with the candidates, and makes their snippets from the texts that they brought.
//!
//! That saves a round of calls, and takes the snippets off the shards, whose cores run out first.

use tidemark_text::Snippets;
use tidemark_wire::shard::Fetched;

use super::attempt::{AtHand, Attempt};
use crate::ranking::Ranked;

/// The snippets of a longer query are left to the shards, where slow work takes turns. This covers a pasted paragraph.
const MOST_QUERY_WORDS: u32 = 160;

impl Attempt<'_> {
    /// Whether the plan's snippets are quick enough for a thread that serves other searches.
    pub(super) fn makes_snippets(&self) -> bool {
        let words = self.plan.snippets.iter().flat_map(|query| query.terms()).map(|term| term.repeats.max(1));
        !self.plan.shows_passages && words.sum::<u32>() <= MOST_QUERY_WORDS
    }

    /// Each of `wanted` that is at hand with all that the page shows of it.
    pub(super) fn take_early_hits(&self, wanted: &[Ranked], at_hand: &mut AtHand) -> Vec<Option<Fetched>> {
        let mut snippets = None;
        Vec::from_iter(wanted.iter().map(|ranked| {
            let place = at_hand.iter().position(|(key, _)| *key == ranked.key)?;
            let mut hit = at_hand.swap_remove(place).1;
            if let Some(query) = &self.plan.snippets {
                let text = tidemark_keyword::unpack_text(&hit.packed_text.take()?).ok()?;
                let snippets = snippets.get_or_insert_with(|| Snippets::new(query));
                // It asks whether to stop only once it has much to do.
                hit.snippet = Some(snippets.of(&text, &[], &mut || Err(())).ok()?);
            }
            Some(hit)
        }))
    }
}
