//! Narrows what is new to the filings that bear on a text of plain words.
//!
//! Such a text matches a filing that has any of its words. A ranking buries the matches on `v` or `the`, but a list of what
//! is new has no ranking.

use tidemark_text::{CaseName, Citing, Query, Syntax};
use tidemark_wire::shard::{LeastCover, Selection};

use super::attempt::Attempt;
use crate::{
    ranking::{Relevance, merit},
    view::Failure,
};

/// See `journal/bugs/what-is-new-lists-everything.md` for what other shares list.
const LEAST_SHARE: f32 = 0.66;

impl Attempt<'_> {
    pub(super) async fn keep_relevant(
        &self,
        wanted: &Relevance,
        selection: &mut Selection,
    ) -> Result<(), Failure> {
        let Selection { keyword: Some(stage), since: Some(since), further, .. } = selection else {
            return Ok(());
        };
        if !self.plan.has_plain_words {
            return Ok(());
        }
        if let Some(Citing::Some(citing)) = self.plan.legal.as_ref().map(|legal| &legal.citing) {
            further.keyword.push(self.stage_of(citing.clone()).await?);
        }
        let name = match wanted {
            Relevance::Name(name) => merit::weighed(name, &stage.query, &stage.statistics),
            Relevance::Passage => None,
        };
        if let Some(query) = name.as_ref().and_then(mentions) {
            *stage = self.stage_of(query).await?;
        } else {
            let words = merit::rarest_words(&stage.query, &stage.statistics);
            since.cover = (!words.is_empty()).then_some(LeastCover { words, share: LEAST_SHARE });
        }
        Ok(())
    }
}

/// Finds a name however its parties are shortened, as long as each keeps its rarest word.
fn mentions(name: &CaseName) -> Option<Query> {
    let after = name.words.iter().position(|word| word.is_after_versus);
    // Without a `v.`, a name begins with two words such as `In re`.
    let (first, second) = name.words.split_at_checked(after.unwrap_or(2))?;
    // A citation or a year can follow the last party.
    let party =
        second.iter().skip(1).take_while(|word| !word.text.starts_with(|it: char| it.is_ascii_digit()));
    let second = second.first().into_iter().chain(party).max_by_key(|word| word.weight)?;
    let first = first.iter().max_by_key(|word| word.weight)?;
    let link = if after.is_some() { "+8 (v OR vs OR versus) +8" } else { "+8" };
    Query::parse(&format!("\"{}\" {link} \"{}\"", first.text, second.text), Syntax::Legal).ok()
}
