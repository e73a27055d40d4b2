//! Gives the veils of a batch their drafts: the other texts that the veiled revisions have had.
//!
//! A veil whose drafts stay unknown is still right. Every correction that keeps its revision then waits for an admin.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use tidemark_api::ApiError;
use tidemark_core::{Commit, Digest, DocKey, PutStamp, PutVersion, Revision, Veil};
use tidemark_seals::{Row, Seals, Verdict};
use tidemark_wire::{
    log::Look,
    shard::{ListRows, ReadableRow, RowsOf, Standing},
};

use super::screen::{LOOK_UP_TIMEOUT, beaten};
use crate::{
    ingest::Unsaved,
    services::Services,
    view::{Failure, Wanted},
};

fn unlisted_veils(verdict: &mut Verdict) -> impl Iterator<Item = &mut Veil> {
    verdict.all_veils().filter(|veil| veil.rests_on_stamps() && veil.drafts.is_none())
}

/// For a draft that arrives after its veil: that veil again, with the draft. A put with stamp 0 says nothing of its order.
pub(super) fn veil_with_late_draft(row: &Row, digest: Digest, seals: Seals) -> Option<Veil> {
    let PutVersion { revision, stamp } = row.version;
    let would_be_stopped = seals.covers(PutVersion::whole(revision), || row.fields)
        || seals.veils.iter().any(|veil| veil.may_have_draft(revision, digest));
    let veil =
        seals.veils.iter().find(|it| it.version.revision == revision && row.version < it.covers_below())?;
    (!would_be_stopped && stamp > PutStamp::ZERO)
        .then(|| Veil { drafts: Some([digest].into()), ..veil.clone() })
}

/// For a filing with no unsealed row of the revision. One that a veil hides only by its values came later, and has drafts that no veil saw.
fn are_drafts_listed(standing: &Standing, revision: Revision) -> bool {
    let held = beaten(standing);
    held.revision != revision || standing.veils.iter().any(|veil| held <= veil.version)
}

impl Services {
    /// `standings` has each filing as it was looked up. `look` is made to fail if any draft lands that has not been seen.
    pub(super) async fn list_drafts(
        &self,
        verdicts: &mut BTreeMap<usize, Verdict>,
        look: &mut Look,
        standings: &BTreeMap<DocKey, &Standing>,
    ) -> Result<(), Unsaved> {
        let keys = verdicts.values_mut().flat_map(unlisted_veils).map(|veil| veil.key);
        let mut filings = BTreeMap::from_iter(keys.map(|key| (key, beaten(standings[&key]))));
        if filings.is_empty() {
            return Ok(());
        }
        // A veil must not wait for a lagging index to apply a draft.
        match self.check_look(&Some(Look { filings: filings.clone(), ..look.clone() })).await {
            Err(Unsaved::Overtaken { keys, .. }) => filings.retain(|key, _| !keys.contains(key)),
            outcome => outcome?,
        }
        let rows = self.unsealed_rows(look.at, Vec::from_iter(filings.keys().copied())).await?;
        for veil in
            verdicts.values_mut().flat_map(unlisted_veils).filter(|veil| filings.contains_key(&veil.key))
        {
            veil.drafts = match rows
                .get(&veil.key)
                .filter(|row| row.version.revision == veil.version.revision)
            {
                Some(row) => row.drafts.as_ref().map(|earlier| earlier | &[row.digest].into()),
                None => are_drafts_listed(standings[&veil.key], veil.version.revision).then(BTreeSet::new),
            };
        }
        look.filings.extend(filings);
        Ok(())
    }

    /// The keyword rows that these filings hold at the commit `least` or a later one, unless they are sealed.
    pub(crate) async fn unsealed_rows(
        &self,
        least: Commit,
        keys: Vec<DocKey>,
    ) -> Result<BTreeMap<DocKey, ReadableRow>, ApiError> {
        let (mut wanted, keys) = (Wanted::for_write(LOOK_UP_TIMEOUT), &keys);
        wanted.session.keyword = least;
        let filings = self.views.pinned(&wanted, |pin| async move {
            let (pin, view) = (&pin, pin.view().await?);
            let partition = |key: &DocKey| key.partition(pin.partitions());
            let groups =
                Vec::from_iter(keys.chunk_by(|one, other| partition(one) == partition(other)).map(Vec::from));
            let lists = groups.into_iter().map(|mut rest: Vec<DocKey>| async move {
                let mut filings = Vec::new();
                while let Some(first) = rest.first() {
                    let call = ListRows { view, from: view.at.keyword, of: RowsOf::Keys(rest.clone()) };
                    let page = pin.ask(partition(first), &call).await?;
                    filings.extend(page.filings);
                    rest.retain(|&key| page.last.is_some_and(|last| last < key));
                }
                Ok::<_, Failure>(filings)
            });
            try_join_all(lists).await
        });
        let filings = filings.await?.into_iter().flatten();
        Ok(filings.filter_map(|mut filing| Some((filing.key, filing.rows.pop()?))).collect())
    }
}
