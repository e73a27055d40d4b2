//! One page of a sweep.

use std::collections::BTreeMap;

use futures::future::try_join;
use tidemark_api::{ApiError, ListedDocument};
use tidemark_core::{Commit, DocKey, Doubt, Index};
use tidemark_log::Submission;
use tidemark_seals::{Orders, StandingOrder};
use tidemark_wire::shard::{Doubted, Listed};
use tokio::time::Instant;

use super::{CALL_TIME, Place};
use crate::{
    audit::DeleteList,
    error::not_found,
    ingest::Unsaved,
    seals::{
        listing::{Listing, described},
        soon,
    },
    services::Services,
    view::{READ_TIMEOUT, Wanted},
};

/// What one page of a sweep did.
#[derive(Default)]
pub struct Swept {
    /// The matches that the rule withholds, now or already.
    pub documents: Vec<ListedDocument>,
    /// The keyword commit that has its new facts, in the log's own numbers.
    pub commit: Option<Commit>,
    /// `None` after the last page.
    pub next: Option<Place>,
}

/// A filing with rows that match, and whether they do so only by another spelling. One filing may have both kinds.
type Match = (Listed, bool);

pub fn lifted_meanwhile() -> ApiError {
    not_found("the rule was lifted meanwhile, so this request withheld nothing")
}

impl Services {
    /// It does not fail once it has withheld a filing, so that its caller hears of that.
    pub(in crate::seals) async fn sweep_page(
        &self,
        order: &StandingOrder,
        place: Place,
    ) -> Result<Swept, ApiError> {
        let least = self.unless_lost(place.least);
        // An admin may yet release a withheld filing, so it needs this rule's fact too.
        let filter = &order.order.filter;
        let listing = Listing {
            filter,
            past_revisions: true,
            in_doubt: false,
            doubted: Doubted::Listed,
            least,
            reader: None,
        };
        let mut swept = Swept::default();
        match self.list_matches(listing, place.after).await {
            Ok((matches, last)) => {
                self.withhold_matches(order, matches, &mut swept).await?;
                swept.next = last.map(|_| Place { after: last, ..place });
            }
            Err(error) if self.lags_behind(least) => {
                let applied = Listing { past_revisions: false, least: Commit::ZERO, ..listing };
                let outcome = self.withhold_applied(order, applied, place.after, &mut swept).await;
                if swept.commit.is_none() {
                    return Err(outcome.err().unwrap_or(error));
                }
                swept.next = Some(place);
            }
            Err(error) => return Err(error),
        }
        Ok(swept)
    }

    /// Hides what a lagging index shows now. The sweep proper must follow, for the puts that it has yet to apply.
    async fn withhold_applied(
        &self,
        order: &StandingOrder,
        listing: Listing<'_>,
        mut after: Option<DocKey>,
        swept: &mut Swept,
    ) -> Result<(), ApiError> {
        let until = Instant::now() + CALL_TIME;
        loop {
            let matches;
            (matches, after) = self.list_matches(listing, after).await?;
            self.withhold_matches(order, matches, swept).await?;
            if after.is_none() || Instant::now() >= until {
                return Ok(());
            }
        }
    }

    /// Also returns the key after which the next page begins, if there is one.
    async fn list_matches(
        &self,
        listing: Listing<'_>,
        after: Option<DocKey>,
    ) -> Result<(Vec<Match>, Option<DocKey>), ApiError> {
        let (exact, alike) =
            try_join(self.list(listing, after), self.list(Listing { in_doubt: true, ..listing }, after))
                .await?;
        let last = exact.last.into_iter().chain(alike.last).min();
        let matches =
            alike.found.into_iter().map(|it| (it, true)).chain(exact.found.into_iter().map(|it| (it, false)));
        Ok((matches.filter(|(it, _)| last.is_none_or(|last| it.key <= last)).collect(), last))
    }

    /// Saves the facts only while their rule stands, so a late page can't undo the release that follows a lift. They bypass the
    /// queue, so they never wait for puts.
    async fn withhold_matches(
        &self,
        order: &StandingOrder,
        matches: Vec<Match>,
        swept: &mut Swept,
    ) -> Result<(), ApiError> {
        let keys = &Vec::from_iter(matches.iter().map(|(it, _)| it.key));
        let wanted = Wanted::within(READ_TIMEOUT);
        let standings = self.views.pinned(&wanted, |pin| async move {
            pin.standings(pin.view().await?, keys.iter().copied()).await
        });
        let standings = if keys.is_empty() { Vec::new() } else { standings.await? };
        let deadline = soon();
        loop {
            let orders = self.orders_of(order.order.rule()).await?;
            orders.standing.get(order.order.id).ok_or_else(lifted_meanwhile)?;
            let (mut new, mut audited) = (Submission::default(), DeleteList::default());
            let mut withheld = BTreeMap::new();
            for ((listed, is_alike), now) in matches.iter().zip(&standings) {
                let is_open = |it: &Doubt| {
                    now.sealed < it.through && now.settled.iter().all(|ended| ended.nonce != it.nonce)
                };
                for doubt in caught(&orders, order, listed, *is_alike).filter(is_open) {
                    withheld.insert(listed.key, listed);
                    if now.doubts.iter().all(|known| known.nonce != doubt.nonce) {
                        self.add_doubt(Some(&listed.id), doubt, &mut new, &mut audited);
                    }
                }
            }
            if !new.facts.is_empty() {
                new.screened = Some(orders.version());
                let submit = async { Ok(self.log.submit(Index::Keyword, new, deadline).await?) };
                match self.ingest.audited(Index::Keyword, &audited, submit).await {
                    Err(Unsaved::RulesChanged) if Instant::now() < deadline => continue,
                    saved => swept.commit = Some(saved?.commit),
                }
            }
            swept.documents.extend(withheld.into_values().cloned().map(described));
            return Ok(());
        }
    }
}

fn caught(
    orders: &Orders,
    order: &StandingOrder,
    listed: &Listed,
    is_alike: bool,
) -> impl Iterator<Item = Doubt> {
    let catcher = orders.standing.catcher(order, is_alike);
    listed.texts.iter().map(move |&(revision, digest)| catcher.catch(listed.key, revision, digest))
}
