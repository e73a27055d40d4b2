//! Listing all of a cluster's rules, deletes, withholdings and releases.

use serde::{Deserialize, Serialize};
use tidemark_api::{ApiError, Seal, SealPage, SealQuery};
use tidemark_core::{Commits, Index};
use tidemark_seals::{Fact, OrderId};
use tidemark_wire::{seals::Position, shard::Inventory};
use tokio::time::Instant;

use crate::{
    error::unavailable,
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    ranking::Cursors,
    routes::closure::described,
    services::Services,
    view::{LAG_PATIENCE, READ_TIMEOUT, Wanted},
};

/// The documents that one page looks at. Each page is a pass over a partition's table, and about 10 MB of JSON at most.
const PAGE: u32 = 100_000;
/// A page ends once its facts take this much, so that one request can import them.
const PAGE_FACT_BYTES: usize = 1 << 20;

/// Where a listing goes on.
///
/// An order that ends meanwhile is not missed, since the ends follow the standing orders. The filings' facts come last, so
/// they include those of every sweep that the listing says has ended.
#[derive(Serialize, Deserialize)]
enum Place {
    Standing {
        after: Option<OrderId>,
    },
    Ended {
        after: Option<OrderId>,
    },
    /// No page is read before the commits in `least`.
    Filings {
        least: Commits,
        index: Index,
        position: Position,
    },
}

/// The keyword index has the releases, so it comes last: pages that are imported in order then bring every delete first.
const INDEXES: [Index; 3] = [Index::Dense, Index::Token, Index::Keyword];

/// A page that is being filled.
struct Page {
    seals: Vec<Seal>,
    facts: Vec<String>,
    fact_bytes: usize,
}

impl Page {
    /// Returns whether the page is then full.
    fn add(&mut self, facts: impl IntoIterator<Item = Fact>) -> bool {
        for fact in facts {
            let word = fact.to_string();
            self.fact_bytes += word.len();
            self.facts.push(word);
        }
        self.fact_bytes >= PAGE_FACT_BYTES
    }
}

impl Gateway {
    /// A cluster that may lack seals refuses, because the one that took its export would be open.
    pub async fn export_seals(&self, query: SealQuery) -> Result<SealPage, ApiError> {
        let services = self.services()?;
        let cursors = Cursors::new(services.cluster, &"seals");
        let place =
            query.cursor.map_or(Ok(Place::Standing { after: None }), |cursor| cursors.read(&cursor))?;
        let mut page = Page { seals: Vec::new(), facts: Vec::new(), fact_bytes: 0 };
        check_whole(services).await?;
        let next = fill(services, place, &mut page).await?;
        check_whole(services).await?;
        Ok(SealPage {
            seals: page.seals,
            past_seals: page.facts,
            cursor: next.map(|next| cursors.write(&next)),
        })
    }
}

async fn check_whole(Services { views, .. }: &Services) -> Result<(), ApiError> {
    let seen = views.pass_within(READ_TIMEOUT).await?;
    let closure = seen.terms.closure.filter(|_| seen.terms.may_lack_seals());
    closure.map_or(Ok(()), |closure| Err(unavailable(described(closure, seen.whole_by_clock).message)))
}

/// Returns the place of the next page, if there is one.
async fn fill(services: &Services, place: Place, page: &mut Page) -> Result<Option<Place>, ApiError> {
    let orders = || services.seal_orders(Instant::now() + SUBMIT_TIMEOUT);
    let first_filings = |least, index| Place::Filings { least, index, position: Position::default() };
    Ok(Some(match place {
        Place::Standing { after } => {
            let orders = orders().await?;
            let mut rest = orders.standing.iter().filter(|it| Some(it.order.id) > after);
            match rest.find(|&it| page.add([Fact::Standing(it.clone())])) {
                Some(last) => Place::Standing { after: Some(last.order.id) },
                None => Place::Ended { after: None },
            }
        }
        Place::Ended { after } => {
            let orders = orders().await?;
            let mut rest = orders.ended.iter().filter(|it| Some(it.id) > after);
            match rest.find(|&it| page.add([Fact::Ended(it.clone())])) {
                Some(last) => Place::Ended { after: Some(last.id) },
                None => first_filings(services.views.acknowledged().await?, INDEXES[0]),
            }
        }
        Place::Filings { least, index, position } => {
            match add_filings(services, least, index, position, page).await? {
                Some(position) => Place::Filings { least, index, position },
                None => {
                    let next = INDEXES.into_iter().skip_while(|&it| it != index).nth(1);
                    return Ok(next.map(|next| first_filings(least, next)));
                }
            }
        }
    }))
}

async fn add_filings(
    services: &Services,
    least: Commits,
    index: Index,
    Position { slot, after }: Position,
    page: &mut Page,
) -> Result<Option<Position>, ApiError> {
    let seen = services.views.pass_within(READ_TIMEOUT).await?;
    let mut session = Commits::default();
    session[index] = least[index].max(seen.newest[index].commit);
    services.views.outwait_lag(session, LAG_PATIENCE).await;
    let wanted = Wanted { session, ..Wanted::within(READ_TIMEOUT) };
    let listed = services.views.pinned(&wanted, |pin| async move {
        let (partition, slots) = pin.partition_with(slot);
        Ok((slots, pin.ask(partition, &Inventory { index, at: pin.at[index], after, limit: PAGE }).await?))
    });
    let (slots, filings) = listed.await?;
    for filing in &filings {
        page.seals.extend(filing.delete().map(|delete| Seal::new(index, delete)));
        // One page has all of a filing's facts, so that one commit can import them.
        let doubts = filing.doubts.iter().cloned().map(Fact::Doubt);
        if page.add(doubts.chain(filing.settled.iter().copied().map(Fact::FoundPublic))) {
            return Ok(Position::next(Some(filing.key), slots.end));
        }
    }
    Ok(Position::next(filings.get(PAGE as usize - 1).map(|last| last.key), slots.end))
}
