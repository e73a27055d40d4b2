//! Opening a receipt: its answer, less the hits that may no longer be shown.
//!
//! Deletes and withholdings bind in every view at once, but a view that lags lacks the latest releases and puts. If those may
//! bring a hit back, it is judged again in a view that has all that was acknowledged.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::try_join;
use tidemark_api::{ApiError, Fields, Hit, OpenedReceipt, ReceiptRequest, Session, Stage, Stages};
use tidemark_core::{Commit, CommitStamp, Commits, DocKey, PerIndex, PutStamp, Revision, Settled, Timestamp};
use tidemark_env::Env;
use tidemark_seals::{LaterRules, Orders};
use tidemark_wire::shard::{Fetch, Fetched, Standing};
use tokio::time::timeout_at;

use super::{
    contents::{Contents, read},
    findings::{less_the_hidden, only_of_the_shown},
    search::{source_ids, sources, stated, without_sources},
};
use crate::{
    caller::Caller,
    error::overloaded,
    gateway::Gateway,
    heavy::off_thread,
    keys::KeyFilter,
    routes::reading::Reading,
    services::Services,
    view::{Failure, Pin, READ_TIMEOUT, Reader, Views, Wanted},
};

/// A filing as a receipt has it.
struct Cited {
    key: DocKey,
    revisions: PerIndex<Revision>,
    /// An earlier release kept neither of these for the filing that a search began from, and no stamps before 0.4.0.
    fields: Option<Fields>,
    stamp: Option<PutStamp>,
}

impl Cited {
    fn all_of(contents: &Contents<Vec<Hit>>) -> Vec<Self> {
        let hits = contents.hits.iter().enumerate().map(|(place, hit)| Self {
            key: DocKey::of(&hit.id),
            revisions: hit.revisions,
            fields: Some(hit.fields.clone()),
            stamp: contents.stamps.get(place).copied(),
        });
        let sources = sources(&contents.request).into_iter().enumerate().map(|(place, key)| {
            let put = contents.source_puts.get(place);
            Self {
                key,
                // An unknown revision may be the first, which any seal or doubt covers.
                revisions: put.map_or(PerIndex::from_fn(|_| Revision(1)), |it| it.0),
                fields: contents.sources.get(place).and_then(|json| Fields::from_json(json.clone()).ok()),
                stamp: put.map(|it| it.1),
            }
        });
        hits.chain(sources).collect()
    }

    /// For the filing that a search of 0.6.0 or earlier began from. Rows that are no newer than the search's commits have
    /// the revisions that it read, so the seal of an earlier one hides nothing.
    fn recall_revisions(&mut self, standing: &Standing, searched_at: Commits) {
        // A new codebook gives a vector a new row, but no new revision.
        let written = Commits { dense: standing.dense_written.0, ..standing.born.0 };
        let read = |index| {
            let is_as_old = (Commit(1)..=searched_at[index]).contains(&written[index]);
            standing.held[index].filter(|_| is_as_old).ok_or(())
        };
        self.revisions = PerIndex::try_from_fn(read).unwrap_or(self.revisions);
    }

    fn fields(&self) -> &str {
        self.fields.as_ref().map_or("{}", Fields::json)
    }

    fn is_walled(&self, filter: &KeyFilter, is_from_beyond: bool) -> bool {
        // Its fields vouch for no other revision's number or scores.
        let is_mixed = self.revisions.values().any(|&it| it != self.revisions.keyword);
        self.fields.is_none() || !filter.passes(self.fields()) || is_from_beyond && is_mixed
    }
}

/// A receipt's hits, and what is known of its history.
struct Case {
    /// The hits, and then the filings that the search began from.
    cited: Vec<Cited>,
    orders: Orders,
    stages: Stages,
    /// For each index, the time through which it has kept the commits of the receipt's history, if it may have lost any.
    kept_through: PerIndex<Option<Timestamp>>,
    /// Its keyword commit is one that led to this cluster's, and was not lost or made after a backup.
    is_in_line: bool,
    /// See [`Contents::first_stamps`].
    first_stamps: BTreeMap<usize, PutStamp>,
    /// For a receipt of 0.3.0 or earlier, which has no stamps: the highest that a cited row can have, if that is known.
    highest_stamp: Option<PutStamp>,
}

impl Case {
    fn later_rules(&self, hit: &Cited, now: &Standing) -> LaterRules {
        let stage = &self.stages.keyword;
        let at = CommitStamp { commit: stage.commit, time: stage.commit_time, ..CommitStamp::default() };
        self.orders.later_rules(hit.fields(), hit.revisions.keyword, at, &now.settled)
    }

    /// Whether a hit is shown. Nothing, if a later view may show it. `current` is what searches show, if that has been fetched.
    fn judge(&self, place: usize, standing: &Standing, current: Option<&Fetched>) -> Option<bool> {
        let Cited { revisions, stamp, .. } = self.cited[place];
        let later = self.later_rules(&self.cited[place], standing);
        let hidden = standing.sealed.max(standing.stays_withheld);
        if later == LaterRules::Unswept || revisions.values().any(|&revision| revision <= hidden) {
            return Some(false);
        }
        // A later rule's sweep may have come too late to find the cited text, so searches must show that very text.
        if later != LaterRules::None && !self.cites(place, current?) {
            let cited = (revisions.keyword, stamp);
            let is_replaced = current.is_some_and(|it| (it.revisions.keyword, Some(it.stamp)) >= cited);
            return (is_replaced && later != LaterRules::Lifted).then_some(false);
        }
        self.is_surely_undeleted(place, standing).then_some(true)
    }

    /// Another put of the cited revision may be its redaction, or a draft that a restore brought back.
    fn cites(&self, place: usize, current: &Fetched) -> bool {
        let hit = &self.cited[place];
        let is_that_put = match &hit.stamp {
            // A text that is sent again gets a new stamp. Another history may have had another text between the two.
            Some(stamp) if self.is_in_line => (current.first_stamp..=current.stamp).contains(stamp),
            Some(stamp) => {
                let first = self.first_stamps.get(&place).unwrap_or(stamp);
                [first, stamp].contains(&&current.first_stamp) || current.stamp == *stamp
            }
            None => Some(current.first_stamp) <= self.highest_stamp,
        };
        is_that_put && current.revisions.keyword == hit.revisions.keyword && current.fields == hit.fields()
    }

    /// False if any of a hit's three revisions is deleted or withheld, or might be deleted by a delete that a restore
    /// or a forced recovery lost.
    fn is_surely_undeleted(&self, place: usize, standing: &Standing) -> bool {
        self.cited[place].revisions.iter().all(|(index, &revision)| {
            let held = standing.held[index];
            let is_known = match self.kept_through[index] {
                None => true,
                Some(kept) if self.stages[index].commit_time <= kept => held >= Some(revision),
                // A later revision proves nothing here: it may be the redaction of one that was lost.
                Some(_) => held == Some(revision),
            };
            revision > standing.sealed && standing.doubt_over(revision).is_none() && is_known
        })
    }
}

/// Whether each filing's present text is behind a wall, or may be.
async fn have_moved(
    env: &Env,
    views: &Views,
    wanted: &Wanted,
    filter: KeyFilter,
    keys: &[DocKey],
) -> Result<Vec<bool>, ApiError> {
    // Behind the wall, a filing that has moved would look like one whose vectors lag.
    let (standings, current) =
        views.pinned(wanted, |pin| async move { as_they_are(&pin, keys).await }).await?;
    let has_moved = move |(standing, current): (Standing, Option<Fetched>)| match current {
        Some(current) => !filter.passes(&current.fields),
        None => standing.held.keyword.is_some(),
    };
    off_thread(env, wanted.deadline, || standings.into_iter().zip(current).map(has_moved).collect()).await
}

async fn as_they_are(
    pin: &Pin<'_>,
    keys: &[DocKey],
) -> Result<(Vec<Standing>, Vec<Option<Fetched>>), Failure> {
    let view = pin.view().await?;
    let current = pin.ask_by_key(keys.iter().copied(), |keys| Fetch { view, keys, snippets: None });
    try_join(pin.standings(view, keys.iter().copied()), current).await
}

/// The releases of whole rules, which are kept under these keys.
async fn releases_under(pin: &Pin<'_>, keys: &BTreeSet<DocKey>) -> Result<Vec<Settled>, Failure> {
    if keys.is_empty() {
        return Ok(Vec::new());
    }
    let standings = pin.standings(pin.view().await?, keys.iter().copied()).await?;
    Ok(standings.into_iter().flat_map(|it| it.settled).collect())
}

impl Gateway {
    pub async fn open_receipt(
        &self,
        caller: &Caller,
        request: ReceiptRequest,
    ) -> Result<OpenedReceipt, ApiError> {
        Ok(self.reading(caller, Reading::Filings, |reader| self.sort_out_receipt(reader, request)).await?.0)
    }

    async fn sort_out_receipt(
        &self,
        reader: Reader<'_>,
        request: ReceiptRequest,
    ) -> Result<(OpenedReceipt, Vec<String>), ApiError> {
        let services @ Services { views, ring, .. } = self.services()?;
        let wanted = Wanted::within(READ_TIMEOUT);
        let turn = timeout_at(wanted.deadline, ring.openings.acquire()).await;
        let _turn = turn.map_err(|_| overloaded("too many receipts are being opened"))?;
        let (contents, key) = read(self.env(), ring, request.receipt, wanted.deadline).await?;
        let list = || (Cited::all_of(&contents), contents);
        let (mut cited, Contents { request, hits, stages, era, wall, findings, first_stamps, .. }) =
            off_thread(self.env(), wanted.deadline, list).await?;

        let keys = &Vec::from_iter(cited.iter().map(|it| it.key));
        let standings = reader.pinned(&wanted, |pin| async move {
            let view = pin.view().await?;
            Ok((pin.standings(view, keys.iter().copied()).await?, view.seals))
        });
        let ((standings, acknowledged), orders) =
            try_join(standings, services.seal_orders(wanted.deadline)).await?;
        let kept_through = PerIndex::from_fn(|index| key.losses.kept_through(index, era));
        // The rows of those releases are stamped by the log's own numbers, which say nothing of an ancestor's rows.
        let is_own = key.losses.backup().is_none();
        let own_commit = stages.keyword.commit.0.checked_sub(views.numbering().offsets.keyword);
        let highest_stamp = own_commit.filter(|_| is_own).map(|own| PutStamp::before(Commit(own)));
        if is_own && kept_through.values().all(Option::is_none) {
            let searched_at = views.numbering().inner_commits(stages.map(|stage| stage.commit));
            let sources = cited.iter_mut().zip(&standings).skip(hits.len());
            for (source, standing) in sources.filter(|(source, _)| source.stamp.is_none()) {
                source.recall_revisions(standing, searched_at);
            }
        }
        let mut forks = kept_through.keyword.into_iter().chain(key.losses.backup().map(|it| it.keyword));
        let is_in_line = forks.all(|fork| stages.keyword.commit_time < fork);
        let case =
            Arc::new(Case { cited, orders, stages, kept_through, is_in_line, first_stamps, highest_stamp });

        let filter = reader.caller.key().filter().cloned();
        let is_from_beyond = filter.is_some() && wall != reader.caller.wall_mark();
        let (judged, own_wall) = (case.clone(), filter.clone());
        let judge = move || {
            let verdicts = Vec::from_iter(judged.cited.iter().enumerate().map(|(place, cited)| {
                match own_wall.as_ref().is_some_and(|filter| cited.is_walled(filter, is_from_beyond)) {
                    true => Some(false),
                    false => judged.judge(place, &standings[place], None),
                }
            }));
            let unsure = judged.cited.iter().zip(&verdicts).filter(|it| it.1.is_none());
            let lifted = BTreeSet::from_iter(unsure.flat_map(|it| judged.orders.lifted_keys(it.0.fields())));
            (stated(request), verdicts, lifted)
        };
        let (mut request, mut verdicts, lifted) = off_thread(self.env(), wanted.deadline, judge).await?;
        let with_verdict = |verdicts: &[Option<bool>], verdict| -> (Vec<usize>, Vec<DocKey>) {
            (0..keys.len())
                .filter(|&place| verdicts[place] == verdict)
                .map(|place| (place, keys[place]))
                .unzip()
        };

        // These views are later than the orders, so they have all that their sweeps have withheld. The first waits for nothing.
        let mut wanted = wanted;
        for session in [Commits::default(), acknowledged] {
            let (unsure, keys) = with_verdict(&verdicts, None);
            if unsure.is_empty() {
                break;
            }
            wanted.session = session;
            let (keys, lifted) = (&keys, &lifted);
            let look = reader.pinned(&wanted, |pin| async move {
                try_join(as_they_are(&pin, keys), releases_under(&pin, lifted)).await
            });
            let ((standings, current), released) = look.await?;
            let case = case.clone();
            let judge = move || {
                for ((place, mut standing), current) in unsure.into_iter().zip(standings).zip(current) {
                    standing.settled.extend(&released);
                    verdicts[place] = case.judge(place, &standing, current.as_ref());
                }
                verdicts
            };
            verdicts = off_thread(self.env(), wanted.deadline, judge).await?;
        }
        if let Some(filter) = filter {
            let (places, keys) = with_verdict(&verdicts, Some(true));
            let moved = have_moved(self.env(), views, &wanted, filter, &keys).await?;
            places.into_iter().zip(moved).for_each(|(place, has_moved)| verdicts[place] = Some(!has_moved));
        }
        // Filings that cite a hidden one, or are like it, tell what it is.
        let mut shown_sources = source_ids(&request);
        if verdicts[hits.len()..].iter().any(|&it| it != Some(true)) {
            request = without_sources(&request);
            shown_sources.clear();
            verdicts.fill(Some(false));
        }

        let is_of_this_history = |index| is_own && kept_through[index].is_none();
        let seen = |index| if is_of_this_history(index) { stages[index].commit } else { Commit::ZERO };
        let mut opened = OpenedReceipt {
            session: Session(Commits::from_fn(seen)),
            request,
            hits: Vec::new(),
            citations: None,
            unchecked: None,
            withheld: Vec::new(),
            stages: stages
                .map(|stage| Stage { left_out: stage.left_out.filter(|_| !is_from_beyond), ..*stage }),
        };
        for ((rank, hit), is_shown) in (1..).zip(hits).zip(verdicts) {
            match is_shown {
                Some(true) => opened.hits.push(hit),
                _ => opened.withheld.push(rank),
            }
        }
        let Some(findings) = findings else { return Ok((opened, shown_sources)) };
        let add_findings = move || {
            let ((citations, unchecked), withheld) = match is_from_beyond {
                true => only_of_the_shown(findings, &mut opened.hits, &opened.request)?,
                false => less_the_hidden(findings, &opened.hits),
            };
            let (citations, unchecked) = (Some(citations), Some(unchecked));
            Ok((OpenedReceipt { citations, unchecked, withheld, ..opened }, shown_sources))
        };
        off_thread(self.env(), wanted.deadline, add_findings).await?
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::Since;

    use super::*;

    #[test]
    fn a_source_of_unknown_revision_is_sealed_with_any_unless_its_rows_are_as_old_as_the_search() {
        let all = |revision| PerIndex::from_fn(|_| Revision(revision));
        // Level 7 tells no births.
        for (born, written, revision) in [
            ("4.5.6", 5, 2),
            ("4.9.6", 5, 2),
            ("4.9.6", 9, 1),
            ("6.5.6", 5, 1),
            ("4.5.7", 5, 1),
            ("0.0.0", 0, 1),
        ] {
            let held = all(2).map(|&it| Some(it));
            let standing = Standing {
                held,
                born: Since(born.parse().unwrap()),
                dense_written: Since(Commit(written)),
                ..Standing::default()
            };
            let mut source = Cited { key: DocKey::of("doe"), revisions: all(1), fields: None, stamp: None };
            source.recall_revisions(&standing, "5.5.6".parse().unwrap());
            assert_eq!(source.revisions, all(revision), "{born}");
        }
    }
}
