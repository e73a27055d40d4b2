//! Listing all of a cluster's seals and doubts, with what it shows in spite of them.

use serde::{Deserialize, Serialize};
use tidemark_api::{ApiError, Seal, SealPage, SealQuery};
use tidemark_core::{Commits, Digest, Index};
use tidemark_seals::{ExportedFact, ExportedVeil, Fact, OrderId};
use tidemark_wire::{
    seals::Position,
    shard::{Inventory, Stocked},
};
use tokio::time::Instant;

use crate::{
    error::unavailable,
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    ranking::Cursors,
    routes::closure::described,
    services::Services,
    view::{READ_TIMEOUT, Wanted},
};

/// The documents that one page looks at. Each page is a pass over a partition's table, and about 10 MB of JSON at most.
const PAGE: u32 = 100_000;
/// The veiled filings among them, whose texts are read.
const PAGE_VEILED: usize = 2000;
/// A page ends once its facts take this much, so that one request can import them.
const PAGE_FACT_BYTES: usize = 1 << 20;

/// Where a listing goes on.
///
/// An order that ends meanwhile is not missed, since the ends follow the standing orders. The deletes and veils come
/// last, so they include those of every sweep that the listing says has ended.
#[derive(Serialize, Deserialize)]
enum Place {
    Standing {
        after: Option<OrderId>,
    },
    /// The public rows that ended orders match. An importer must have them before it sweeps for those.
    Cleared(Position),
    Ended {
        after: Option<OrderId>,
    },
    /// It takes the indexes in turn. No page is read before the commits in `least`.
    Filings {
        least: Commits,
        index: Index,
        position: Position,
    },
}

/// A page that is being filled.
struct Page {
    cluster: u128,
    seals: Vec<Seal>,
    facts: Vec<String>,
    fact_bytes: usize,
}

impl Page {
    /// Returns whether the page is then full.
    fn add(&mut self, facts: impl IntoIterator<Item = Fact>) -> bool {
        for fact in facts {
            let word = ExportedFact::new(fact, Some(self.cluster)).to_string();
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
        let mut page =
            Page { cluster: services.cluster, seals: Vec::new(), facts: Vec::new(), fact_bytes: 0 };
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
                None => Place::Cleared(Position::default()),
            }
        }
        Place::Cleared(position) => {
            // The rows are read afterwards, so none that these orders' sweeps have sealed or passed over is taken for public.
            let ended = orders().await?.ended;
            let least = services.views.acknowledged().await?.keyword;
            let filters =
                Vec::from_iter(ended.iter().filter(|it| it.may_cover_replays()).map(|it| it.filter.clone()));
            let (found, mut next) = services.find_matches(&filters, least, position).await?;
            let mut filings = found.iter().map(|it| it.filing());
            if let Some(last) = filings.find(|it| page.add(it.clearances(&ended).into_iter().map(Fact::Note)))
            {
                next = Position::next(Some(last.key), 0);
            }
            next.map_or(Place::Ended { after: None }, Place::Cleared)
        }
        Place::Ended { after } => {
            let orders = orders().await?;
            let mut rest = orders.ended.iter().filter(|it| Some(it.id) > after);
            match rest.find(|&it| page.add([Fact::Ended(it.clone())])) {
                Some(last) => Place::Ended { after: Some(last.id) },
                None => first_filings(services.views.acknowledged().await?, Index::Keyword),
            }
        }
        Place::Filings { least, index, position } => {
            match add_filings(services, least, index, position, page).await? {
                Some(position) => Place::Filings { least, index, position },
                None => {
                    return Ok(Index::ALL
                        .into_iter()
                        .find(|next| *next > index)
                        .map(|next| first_filings(least, next)));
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
    let mut wanted = Wanted::within(READ_TIMEOUT);
    wanted.session[index] = least[index].max(seen.newest[index].commit);
    let listed = services.views.pinned(&wanted, |pin| async move {
        let (partition, slots) = pin.partition_with(slot);
        Ok((
            slots,
            pin.at[index],
            pin.ask(partition, &Inventory { index, at: pin.at[index], after, limit: PAGE }).await?,
        ))
    });
    let (slots, at, filings) = listed.await?;
    let veiled =
        Vec::from_iter(filings.iter().filter(|it| !it.veils.is_empty()).map(|it| it.key).take(PAGE_VEILED));
    let mut found =
        if veiled.is_empty() { Vec::new() } else { services.find_named(&veiled, at).await?.1 }.into_iter();
    for filing in &filings {
        page.seals.extend(filing.delete().map(|delete| Seal::new(index, delete)));
        if !filing.veils.is_empty() {
            let found = found.next().expect("the page ends with the last that was looked up");
            page.add(
                filing.veils.iter().map(|veil| Fact::ExportedVeil(ExportedVeil::new(veil, &found.filing()))),
            );
        }
        if page.add(doubts_of(filing)) || veiled.get(PAGE_VEILED - 1) == Some(&filing.key) {
            return Ok(Position::next(Some(filing.key), slots.end));
        }
    }
    Ok(Position::next(filings.get(PAGE as usize - 1).map(|last| last.key), slots.end))
}

/// An importer takes a finding only for a doubt and a text that it has itself, so one that is out of date does no harm.
fn doubts_of(Stocked { doubts, settled, .. }: &Stocked) -> Vec<Fact> {
    let settlements = settled.iter().filter(|it| it.public != Some(Digest::default()));
    let settlements =
        settlements.map(|&it| if it.public.is_some() { Fact::FoundPublic(it) } else { Fact::Note(it) });
    doubts.iter().cloned().map(Fact::Doubt).chain(settlements).collect()
}
