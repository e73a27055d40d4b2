//! Carrying seals from one cluster to another. They name filings by key, so any number of partitions can take them.
//!
//! An import unites the deletes, veils, orders and ends with this cluster's, so repeating one changes nothing.

use std::collections::BTreeSet;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_api::{ApiError, Seal, SealImport, SealPage, SealQuery};
use tidemark_core::{
    Commit, Commits, DocKey, Index, PerIndex, PutStamp, SLOTS, Veil, limits::MAX_BATCH_OPS, record::Delete,
};
use tidemark_log::Submission;
use tidemark_seals::{EndedOrder, ExportedFact, Fact, Kinship, OrderId, StandingOrder};
use tidemark_wire::shard::{Inventory, Stocked};
use tokio::time::Instant;

use super::closure::described;
use crate::{
    audit::{Audit, DeleteList},
    error::{check_at_most, from_log, unavailable},
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    ranking::Cursors,
    services::Services,
    view::{READ_TIMEOUT, Seen, Wanted},
};

/// The documents that one page looks at. Each page is a pass over a partition's table, and about 10 MB of JSON at most.
const PAGE: u32 = 100_000;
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
    Ended {
        after: Option<OrderId>,
    },
    /// It takes the indexes in turn, and in each the slots, which a split does not change.
    /// No page is read before the commits in `least`.
    Filings {
        least: Commits,
        index: Index,
        slot: u16,
        after: Option<DocKey>,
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
    fn add(&mut self, fact: Fact) -> bool {
        self.push(ExportedFact::new(fact, Some(self.cluster)));
        self.is_full()
    }

    /// Returns whether the page is then full.
    fn add_filing(&mut self, index: Index, filing: &Stocked, seen: &Seen) -> bool {
        self.seals.extend(filing.delete().map(|delete| Seal::new(index, delete)));
        let is_corrected = filing.is_held && !filing.is_veiled;
        for veil in &filing.veils {
            self.push(ExportedFact {
                fact: Fact::Veil(veil.clone()),
                cluster: Some(self.cluster),
                recoveries: Some(seen.terms.resumptions(Index::Keyword)),
                is_uncorrected: !is_corrected
                    && !seen.terms.may_lack_correction(veil, seen.keyword_source_time),
            });
        }
        self.is_full()
    }

    fn push(&mut self, exported: ExportedFact) {
        let word = exported.to_string();
        self.fact_bytes += word.len();
        self.facts.push(word);
    }

    fn is_full(&self) -> bool {
        self.fact_bytes >= PAGE_FACT_BYTES
    }
}

/// The orders in a request that are from one kind of cluster.
#[derive(Default)]
struct OrderList {
    standing: Vec<StandingOrder>,
    ended: Vec<EndedOrder>,
}

impl Services {
    /// A veil that is about to be saved, as the audit log has it. Making one passes a barrier, which knows of its stamp.
    pub(crate) fn exported(&self, veil: &Veil) -> ExportedFact {
        let recoveries = self.views.barriers.seen().map(|seen| seen.terms.resumptions(Index::Keyword));
        ExportedFact { recoveries, ..ExportedFact::new(Fact::Veil(veil.clone()), Some(self.cluster)) }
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

    pub async fn import_seals(&self, request: SealImport) -> Result<(), ApiError> {
        check_at_most("`seals`", request.seals.len(), MAX_BATCH_OPS, "entries")?;
        let mut deletes = PerIndex::<(Vec<_>, DeleteList)>::default();
        for (place, seal) in request.seals.iter().enumerate() {
            let delete = seal
                .delete()
                .map_err(|cause| ApiError::invalid(format!("seals[{place}]: {cause}; nothing was saved")))?;
            deletes[seal.index].0.push(delete);
            deletes[seal.index].1.push_key(&seal.key, seal.revision);
        }
        let read = |(place, word): (usize, &String)| {
            word.parse().map_err(|_| {
                ApiError::invalid(format!(
                    "past_seals[{place}] is not as GET /v1/seals gives it; nothing was saved"
                ))
            })
        };
        let facts = request.past_seals.iter().enumerate().map(read).collect::<Result<_, _>>()?;
        // One index may refuse what the others have saved, so no failure may look like a refusal.
        unite(self.services()?, deletes, facts).await.map_err(|ApiError { message: cause, .. }| {
            unavailable(format!(
                "some of the seals may be saved; send them all again. One index said: {cause}"
            ))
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
    let Services { views, .. } = services;
    let orders = || services.seal_orders(Instant::now() + SUBMIT_TIMEOUT);
    Ok(Some(match place {
        Place::Standing { after } => {
            let orders = orders().await?;
            let mut rest = orders.standing.iter().filter(|it| Some(it.order.id) > after);
            match rest.find(|&it| page.add(Fact::Standing(it.clone()))) {
                Some(last) => Place::Standing { after: Some(last.order.id) },
                None => Place::Ended { after: None },
            }
        }
        Place::Ended { after } => {
            let orders = orders().await?;
            let mut rest = orders.ended.iter().filter(|it| Some(it.id) > after);
            match rest.find(|&it| page.add(Fact::Ended(it.clone()))) {
                Some(last) => Place::Ended { after: Some(last.id) },
                None => Place::Filings {
                    least: views.acknowledged().await?,
                    index: Index::Keyword,
                    slot: 0,
                    after: None,
                },
            }
        }
        Place::Filings { least, index, slot, after } => {
            let seen = views.pass_within(READ_TIMEOUT).await?;
            let mut wanted = Wanted::within(READ_TIMEOUT);
            wanted.session[index] = least[index].max(seen.newest[index].commit);
            let filings = views.pinned(&wanted, |pin| async move {
                let (partition, slots) = pin.partition_with(slot);
                Ok((
                    slots,
                    pin.ask(partition, &Inventory { index, at: pin.at[index], after, limit: PAGE }).await?,
                ))
            });
            let (slots, filings) = filings.await?;
            match filings
                .iter()
                .find(|filing| page.add_filing(index, filing, &seen))
                .or(filings.get(PAGE as usize - 1))
            {
                Some(last) => Place::Filings { least, index, slot: last.key.slot(), after: Some(last.key) },
                None if slots.end < SLOTS => Place::Filings { least, index, slot: slots.end, after: None },
                None => match Index::ALL.into_iter().find(|next| *next > index) {
                    Some(index) => Place::Filings { least, index, slot: 0, after: None },
                    None => return Ok(None),
                },
            }
        }
    }))
}

/// The first stamp since this history parted from a veil's, at the latest, if the veil's own stamp shows that they did.
///
/// Histories part only at a step. `known` lists the recoveries that the veil's had been through, so it had left before any other.
/// Failing that, a stamp from the future may have been lost at the very last step, by old disks.
fn first_stamp_since_parting(seen: &Seen, stamp: PutStamp, known: Option<&[Commit]>) -> Option<PutStamp> {
    if stamp == PutStamp::MAX {
        return None;
    }
    let numbering = &seen.terms.numbering;
    let steps = &numbering.steps.keyword;
    let commit = numbering.inner(Index::Keyword, stamp.commit());
    let mut below = seen.terms.resumptions(Index::Keyword).into_iter().filter(|&resumed| resumed <= commit);
    let first = match known.and_then(|known| below.find(|resumed| !known.contains(resumed))) {
        // The recovery's own step may be forgotten.
        Some(missed) => steps.next_after(Commit(missed.0 - 1)).unwrap_or(missed),
        None if commit > seen.newest.keyword.commit => steps.last(),
        None => return None,
    };
    Some(PutStamp::at(numbering.outer(Index::Keyword, first)))
}

/// A lost history's veil can have a stamp above the corrections that came since. Each is put just below the stamp that it is
/// paired with, so that it still hides every put from before then, and every put of its own history that a shard has kept.
async fn put_back(services: &Services, lost: Vec<(Veil, PutStamp)>) -> Result<Vec<Veil>, ApiError> {
    if lost.is_empty() {
        return Ok(Vec::new());
    }
    // This waits until the partitions serve, and so have their lifts.
    services.acknowledged_standings(&Vec::from_iter(lost.iter().map(|(veil, _)| veil.key))).await?;
    let lifts = services.lifts_for(Index::Keyword, &lost, |(veil, first)| (veil.key, *first)).await?;
    let lowered = lost.into_iter().map(|(mut veil, first)| {
        let highest = PutStamp::before(lifts.stamp(veil.key, first).commit());
        veil.version.stamp = veil.version.stamp.min(highest);
        veil
    });
    Ok(lowered.collect())
}

async fn unite(
    services: &Services,
    deletes: PerIndex<(Vec<Delete>, DeleteList)>,
    facts: Vec<ExportedFact>,
) -> Result<(), ApiError> {
    let lineage = if facts.is_empty() { BTreeSet::new() } else { lineage(services).await? };
    let seen = services.views.pass_within(READ_TIMEOUT).await?;
    let mut veils = Vec::new();
    let mut lost_veils = Vec::new();
    let mut veiled_elsewhere = BTreeSet::new();
    let mut of_kin = OrderList::default();
    let mut of_strangers = OrderList::default();
    let inherited = inherited_veils(services, &lineage, &facts).await?;
    for mut exported in facts.iter().cloned() {
        exported.is_uncorrected &= !matches!(&exported.fact, Fact::Veil(veil) if inherited.contains(veil));
        let is_kin = exported.cluster.is_none_or(|cluster| lineage.contains(&cluster));
        let orders = if is_kin { &mut of_kin } else { &mut of_strangers };
        let known = exported.recoveries.take().filter(|_| exported.cluster == Some(services.cluster));
        let is_foreign = exported.cluster.is_some_and(|cluster| cluster != services.cluster);
        match exported.imported(services.cluster, is_kin) {
            Fact::Veil(veil) => {
                if is_foreign && veil.rests_on_stamps() {
                    veiled_elsewhere.insert(veil.key);
                }
                match first_stamp_since_parting(&seen, veil.version.stamp, known.as_deref()) {
                    Some(first) => lost_veils.push((veil, first)),
                    None => veils.push(veil),
                }
            }
            Fact::Standing(order) => orders.standing.push(order),
            Fact::Ended(order) => orders.ended.push(order),
        }
    }
    veils.extend(put_back(services, lost_veils).await?);
    // These may close the cluster, which takes a look at the shards. The other seals don't wait for that.
    let over_drafts = Vec::from_iter(veils.extract_if(.., |veil| veiled_elsewhere.contains(&veil.key)));
    save(services, deletes, veils).await?;
    services.close_for_veils(&over_drafts).await?;
    save(services, PerIndex::default(), over_drafts).await?;
    let audit = Audit::of_exported(facts.into_iter().filter(|it| !matches!(it.fact, Fact::Veil(_))));
    let unite = async {
        unite_orders(services, of_kin, Kinship::Related).await?;
        unite_orders(services, of_strangers, Kinship::Stranger).await
    };
    audit.around(unite, |()| "done".into()).await
}

/// The ancestors' uncorrected veils that this cluster has already. Widening one would hide a correction from after the restore.
async fn inherited_veils<'a>(
    services: &Services,
    lineage: &BTreeSet<u128>,
    facts: &'a [ExportedFact],
) -> Result<BTreeSet<&'a Veil>, ApiError> {
    let is_ancestor = |cluster| cluster != services.cluster && lineage.contains(&cluster);
    let veils = Vec::from_iter(facts.iter().filter_map(|exported| match &exported.fact {
        Fact::Veil(veil) if exported.is_uncorrected && exported.cluster.is_some_and(is_ancestor) => {
            Some(veil)
        }
        _ => None,
    }));
    if veils.is_empty() {
        return Ok(BTreeSet::new());
    }
    let standings =
        services.acknowledged_standings(&Vec::from_iter(veils.iter().map(|veil| veil.key))).await?;
    let known =
        veils.into_iter().zip(standings).filter(|(veil, own)| own.veils.iter().any(|it| it.includes(veil)));
    Ok(known.map(|(veil, _)| veil).collect())
}

/// This cluster, and those that it was restored from. Their stamps and commits can be compared with its own.
async fn lineage(Services { cluster, log, .. }: &Services) -> Result<BTreeSet<u128>, ApiError> {
    let status = log.status(Index::Keyword, Instant::now() + SUBMIT_TIMEOUT).await;
    let mut lineage = status.map_err(|refusal| unavailable(refusal.to_string()))?.ancestors;
    lineage.insert(*cluster);
    Ok(lineage)
}

async fn save(
    services: &Services,
    mut deletes: PerIndex<(Vec<Delete>, DeleteList)>,
    mut veils: Vec<Veil>,
) -> Result<(), ApiError> {
    let saves = Index::ALL.into_iter().filter_map(|index| {
        let (deletes, mut listed) = std::mem::take(&mut deletes[index]);
        let veils = if index == Index::Keyword { std::mem::take(&mut veils) } else { Vec::new() };
        veils.iter().for_each(|veil| listed.push_veil(None, &services.exported(veil)));
        let has_any = !deletes.is_empty() || !veils.is_empty();
        has_any.then(|| {
            services.ingest.save(index, Submission { deletes, veils, ..Submission::default() }, listed)
        })
    });
    join_all(saves).await.into_iter().try_for_each(|saved| Ok(saved.map(drop)?))
}

async fn unite_orders(services: &Services, orders: OrderList, kinship: Kinship) -> Result<(), ApiError> {
    services.import_ends(&orders.ended, kinship).await?;
    let deadline = Instant::now() + SUBMIT_TIMEOUT;
    services.log.unite_orders(orders.standing, orders.ended, kinship, deadline).await.map_err(from_log)
}
