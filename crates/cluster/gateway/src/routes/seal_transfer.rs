//! Carrying seals from one cluster to another. They are named by key, so any number of partitions can take them.

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidemark_api::{ApiError, Seal, SealImport, SealPage, SealQuery};
use tidemark_core::{Commits, DocKey, Index, PerIndex, limits::MAX_BATCH_OPS};
use tidemark_log::Submission;
use tidemark_wire::shard::{Inventory, Stocked};

use crate::{
    audit::DeleteList,
    error::{check_at_most, unavailable},
    gateway::Gateway,
    ranking::Cursors,
    services::Services,
    view::{READ_TIMEOUT, Wanted},
};

/// The documents that one page looks at. Each page is a pass over a partition's table, and at most 9 MB of JSON.
const PAGE: u32 = 100_000;

/// Where a listing goes on. It takes the partitions in turn, and in each the indexes.
#[derive(Serialize, Deserialize)]
struct Place {
    /// The newest commits when the listing began. No page is read before them.
    least: Commits,
    part: usize,
    after: Option<DocKey>,
}

impl Gateway {
    pub async fn export_seals(&self, query: SealQuery) -> Result<SealPage, ApiError> {
        let Services { cluster, settings, views, .. } = self.services()?;
        let cursors = Cursors::new(*cluster, &"seals");
        let Place { least, part, after } = match query.cursor {
            Some(cursor) => cursors.read(&cursor)?,
            None => Place { least: views.acknowledged().await?, part: 0, after: None },
        };
        let parts = usize::from(settings.partitions) * Index::ALL.len();
        if part >= parts {
            return Err(ApiError::invalid("`cursor` is past the last page"));
        }
        let (partition, index) = ((part / Index::ALL.len()) as u16, Index::ALL[part % Index::ALL.len()]);
        let mut wanted = Wanted::within(READ_TIMEOUT);
        wanted.session[index] = least[index];
        let page = views.pinned(&wanted, |pin| async move {
            pin.ask(partition, &Inventory { index, at: pin.at[index], after, limit: PAGE }).await
        });
        let page = page.await?;
        let next = match page.get(PAGE as usize - 1) {
            Some(last) => Place { least, part, after: Some(last.key) },
            None => Place { least, part: part + 1, after: None },
        };
        let seals = page.iter().filter_map(Stocked::delete).map(|delete| Seal::new(index, delete));
        Ok(SealPage { seals: seals.collect(), cursor: (next.part < parts).then(|| cursors.write(&next)) })
    }

    pub async fn import_seals(&self, request: SealImport) -> Result<(), ApiError> {
        let ingest = &self.services()?.ingest;
        check_at_most("`seals`", request.seals.len(), MAX_BATCH_OPS, "entries")?;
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
        // One index may refuse what the others have saved, so no failure may look like a refusal.
        join_all(saves).await.into_iter().try_for_each(|saved| saved.map(drop)).map_err(|unsaved| {
            let cause = ApiError::from(unsaved).message;
            unavailable(format!(
                "some of the seals may be saved; send them all again. One index said: {cause}"
            ))
        })
    }
}
