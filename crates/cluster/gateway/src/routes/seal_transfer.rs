//! Carrying seals from one cluster to another. They are named by key, so any number of partitions can take them.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use serde::{Deserialize, Serialize};
use tidemark_api::{ApiError, Seal, SealImport, SealPage, SealQuery};
use tidemark_core::{Commit, Commits, DocKey, Index, PerIndex, Timestamp, limits::MAX_BATCH_OPS};
use tidemark_log::Submission;
use tidemark_wire::{
    seals::{PastSeal, Reach},
    shard::{Inventory, Stocked},
};
use tokio::time::Instant;

use super::seal_rules::add_past_seal;
use crate::{
    audit::{Audit, DeleteList},
    error::{check_at_most, unavailable},
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    ranking::Cursors,
    services::Services,
    view::{READ_TIMEOUT, Wanted},
};

/// The documents that one page looks at. Each page is a pass over a partition's table, and at most 9 MB of JSON.
const PAGE: u32 = 100_000;
/// A page of past seals ends once it has this much.
const PAST_PAGE_BYTES: usize = 1 << 20;
/// Those that are saved together share a commit.
const PAST_SEALS_AT_ONCE: usize = 256;

/// Where a listing goes on. It takes the partitions in turn, and in each the indexes. The past seals come last.
#[derive(Serialize, Deserialize)]
struct Place {
    /// The newest commits when the listing began. No page is read before them.
    least: Commits,
    part: usize,
    after: Option<DocKey>,
    /// None is ever removed, so one that is added meanwhile can only cause a repeat.
    past_seals_listed: usize,
}

/// Part of the format of exported files. The old cluster's commit numbers and sweeps say nothing of the new one, and are left out.
fn exported(seal: &PastSeal) -> String {
    as_text(&(seal.id, &seal.filter, seal.through, seal.ended))
}

/// As [`exported`], and then its sweep if it had one. That holds again once the audit log's deletes have been repeated.
/// Its commit follows a dot, and binds the inherited receipts, whose times are another cluster's.
fn audited(seal: &PastSeal) -> String {
    let text = match seal.swept_before {
        Some(swept_before) => as_text(&(seal.id, &seal.filter, seal.through, seal.ended, swept_before)),
        None => exported(seal),
    };
    match seal.reach.commit() {
        Some(Commit(commit)) => format!("{text}.{commit}"),
        None => text,
    }
}

fn as_text(parts: &impl Serialize) -> String {
    BASE64.encode(postcard::to_stdvec(parts).expect("a past seal is plain data"))
}

fn imported(text: &str) -> Option<PastSeal> {
    let (text, commit) = match text.split_once('.') {
        Some((text, commit)) => (text, Some(Commit(commit.parse().ok()?))),
        None => (text, None),
    };
    let bytes = BASE64.decode(text).ok()?;
    let ((id, filter, through, ended), rest) = postcard::take_from_bytes(&bytes).ok()?;
    let swept_before = if rest.is_empty() { None } else { Some(postcard::from_bytes(rest).ok()?) };
    let reach = Reach::through_time(ended).with_commit(commit);
    Some(PastSeal { id, filter, through, ended, swept_before, reach })
}

/// Whether `kept` has all that a text of the audit log records. Adding that would only bring in another clock's times.
fn has_survived(repeated: &PastSeal, kept: &PastSeal, commit_offset: u64) -> bool {
    let (Some(commit), Some(kept_commit)) = (repeated.reach.commit(), kept.reach.commit()) else {
        return false;
    };
    // A restore drops the time of a sweep. A record that nothing has joined since has the sweeps of all its commits.
    let is_as_inherited = kept_commit.0 <= commit_offset && kept.reach == Reach::through_commit(kept_commit);
    let has_sweep =
        repeated.swept_before <= kept.swept_before || (is_as_inherited && kept.swept_before.is_some());
    has_sweep && repeated.ended <= kept.ended && kept.reach.includes(commit, repeated.ended)
}

/// A later commit or sweep is some other history's, and must not bind the receipts and backups that are yet to come.
fn no_later_than(seal: PastSeal, commit: Commit, time: Timestamp) -> PastSeal {
    let reach = seal.reach.with_commit(seal.reach.commit().min(Some(commit)));
    PastSeal { reach, swept_before: seal.swept_before.min(Some(time)), ..seal }
}

/// An erasure leaves the audit log alone, so it gets the seals as an export has them, with the filters' values hashed.
pub(super) fn audit_of(seals: &[PastSeal]) -> Audit {
    let entry = |seal: &PastSeal| (format!("{} through {}", seal.id, seal.through), audited(seal));
    Audit::of_past_seals(seals.iter().map(entry))
}

impl Gateway {
    /// A closed cluster may lack seals, and the one that took its export would be open.
    pub async fn export_seals(&self, query: SealQuery) -> Result<SealPage, ApiError> {
        self.unless_closed(self.page_of_seals(query)).await
    }

    async fn page_of_seals(&self, query: SealQuery) -> Result<SealPage, ApiError> {
        let Services { cluster, settings, views, ingest, .. } = self.services()?;
        let cursors = Cursors::new(*cluster, &"seals");
        let Place { least, part, after, past_seals_listed } = match query.cursor {
            Some(cursor) => cursors.read(&cursor)?,
            None => Place { least: views.acknowledged().await?, part: 0, after: None, past_seals_listed: 0 },
        };
        let parts = usize::from(settings.partitions) * Index::ALL.len();
        if part >= parts {
            let (book, mut bytes) = (ingest.seal_rules(Instant::now() + SUBMIT_TIMEOUT).await?, 0);
            let has_room = |seal: &String| {
                bytes += seal.len();
                bytes - seal.len() < PAST_PAGE_BYTES
            };
            let past_seals = Vec::from_iter(
                book.past_seals.iter().skip(past_seals_listed).map(exported).take_while(has_room),
            );
            let next = Place { least, part, after, past_seals_listed: past_seals_listed + past_seals.len() };
            let cursor = (next.past_seals_listed < book.past_seals.len()).then(|| cursors.write(&next));
            return Ok(SealPage { seals: Vec::new(), past_seals, cursor });
        }
        let (partition, index) = ((part / Index::ALL.len()) as u16, Index::ALL[part % Index::ALL.len()]);
        let mut wanted = Wanted::within(READ_TIMEOUT);
        wanted.session[index] = least[index];
        let page = views.pinned(&wanted, |pin| async move {
            pin.ask(partition, &Inventory { index, at: pin.at[index], after, limit: PAGE }).await
        });
        let page = page.await?;
        let next = match page.get(PAGE as usize - 1) {
            Some(last) => Place { least, part, after: Some(last.key), past_seals_listed },
            None => Place { least, part: part + 1, after: None, past_seals_listed },
        };
        let seals = page.iter().filter_map(Stocked::delete).map(|delete| Seal::new(index, delete));
        Ok(SealPage { seals: seals.collect(), past_seals: Vec::new(), cursor: Some(cursors.write(&next)) })
    }

    pub async fn import_seals(&self, request: SealImport) -> Result<(), ApiError> {
        let Services { ingest, log, views, .. } = self.services()?;
        check_at_most("`seals`", request.seals.len(), MAX_BATCH_OPS, "entries")?;
        let past_seals: Option<Vec<_>> = request.past_seals.iter().map(|text| imported(text)).collect();
        let mut past_seals = past_seals.ok_or_else(|| {
            ApiError::invalid("`past_seals` are not as GET /v1/seals gives them; nothing was saved")
        })?;
        let mut parts = PerIndex::<(Vec<_>, DeleteList)>::default();
        for (place, seal) in request.seals.iter().enumerate() {
            let delete = seal
                .delete()
                .map_err(|cause| ApiError::invalid(format!("seals[{place}]: {cause}; nothing was saved")))?;
            parts[seal.index].0.push(delete);
            parts[seal.index].1.push_key(&seal.key, seal.revision);
        }
        let parts = Index::ALL.map(|index| (index, std::mem::take(&mut parts[index])));
        let saves = parts.into_iter().filter(|(_, (deletes, _))| !deletes.is_empty()).map(
            |(index, (deletes, listed))| {
                ingest.save(index, Submission { deletes, ..Submission::default() }, listed)
            },
        );
        let save_all = async {
            join_all(saves).await.into_iter().try_for_each(|saved| saved.map(drop))?;
            if past_seals.is_empty() {
                return Ok(());
            }
            let seen = views.pass_within(SUBMIT_TIMEOUT).await?;
            let (newest, offset) = (seen.newest.keyword, seen.terms.numbering.offsets.keyword);
            let commit = Commit(newest.commit.0 + offset);
            let book = ingest.seal_rules(Instant::now() + SUBMIT_TIMEOUT).await?;
            let kept =
                BTreeMap::from_iter(book.past_seals.iter().map(|seal| ((seal.id, seal.through), seal)));
            past_seals.retain(|seal| {
                !kept.get(&(seal.id, seal.through)).is_some_and(|it| has_survived(seal, it, offset))
            });
            let past_seals =
                Vec::from_iter(past_seals.into_iter().map(|seal| no_later_than(seal, commit, newest.time)));
            let audit = audit_of(&past_seals);
            let adds = stream::iter(past_seals).map(|seal| add_past_seal(log, seal));
            audit.around(adds.buffer_unordered(PAST_SEALS_AT_ONCE).try_collect(), |()| "done".into()).await
        };
        // One index may refuse what the others have saved, so no failure may look like a refusal.
        save_all.await.map_err(|ApiError { message: cause, .. }| {
            unavailable(format!(
                "some of the seals may be saved; send them all again. One index said: {cause}"
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidemark_core::{Filter, HashedFilter, Revision};
    use tidemark_wire::seals::RuleId;

    use super::*;

    #[test]
    fn a_seal_from_the_audit_log_binds_the_receipts_of_a_clock_that_was_ahead() {
        for swept_before in [None, Some(Timestamp(500))] {
            let (id, filter) =
                (RuleId::of(&Filter::default()), Arc::new(HashedFilter::of(&Filter::default())));
            let (through, ended, reach) = (Revision(1), Timestamp(500), Reach::through_commit(Commit(9)));
            let seal = PastSeal { id, filter, through, ended, swept_before, reach };
            let repeated = imported(&audited(&seal)).unwrap();
            let bound = [9, 10].map(|commit| repeated.reach.includes(Commit(commit), Timestamp(600_000)));
            assert_eq!((bound, repeated.swept_before), ([true, false], swept_before));
            assert!(
                repeated.reach.includes(Commit(1_000_000), Timestamp(400)),
                "a restored cluster's is free"
            );
        }
    }

    fn swept_at(commit: u64, time: i64) -> PastSeal {
        let (id, filter) = (RuleId::of(&Filter::default()), Arc::new(HashedFilter::of(&Filter::default())));
        let (ended, reach) = (Timestamp(time), Reach::through_commit(Commit(commit)));
        PastSeal { id, filter, through: Revision(1), ended, swept_before: Some(ended), reach }
    }

    #[test]
    fn a_repeated_seal_is_left_out_only_if_the_cluster_has_all_of_it() {
        let from_audit_log = |seal| imported(&audited(&seal)).unwrap();
        let from_export = |seal| imported(&exported(&seal)).unwrap();
        let joined = |mut first: PastSeal, second| {
            first.join(&second);
            first
        };
        let unswept = |commit, time| PastSeal { swept_before: None, ..swept_at(commit, time) };
        let repeated = from_audit_log(swept_at(9, 500));
        for kept in [
            swept_at(9, 500),
            swept_at(12, 600),
            swept_at(9, 500).inherited(),
            swept_at(12, 600).inherited(),
            from_audit_log(swept_at(3, 500)),
            from_audit_log(swept_at(3, 600)),
        ] {
            assert!(has_survived(&repeated, &kept, 1000), "{kept:?}");
        }
        for kept in [
            swept_at(8, 600),
            swept_at(1_000_000, 400),
            unswept(9, 500),
            joined(swept_at(5, 400), unswept(1012, 600)),
            joined(swept_at(5, 400).inherited(), unswept(1012, 600)),
            joined(swept_at(5, 400).inherited(), from_audit_log(unswept(12, 600))),
            joined(swept_at(5, 400).inherited(), from_export(swept_at(9, 500))),
        ] {
            assert!(!has_survived(&repeated, &kept, 1000), "{kept:?}");
        }
        assert!(!has_survived(&from_export(swept_at(9, 500)), &swept_at(12, 600), 1000));
    }

    #[test]
    fn a_repeated_seal_binds_no_receipt_or_backup_that_is_yet_to_come() {
        let capped = |seal| no_later_than(seal, Commit(20), Timestamp(700));
        assert_eq!(capped(swept_at(9, 500)), swept_at(9, 500));
        assert_eq!(capped(swept_at(90, 5000)), PastSeal { ended: Timestamp(5000), ..swept_at(20, 700) });
    }
}
