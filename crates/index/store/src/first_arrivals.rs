//! Dates the puts that a replica hands over after a forced recovery.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{DirectiveKind, DocKey, Index, Revision, Timestamp, View, limits::MAX_REVISION};
use tidemark_requests::ReadError;

use crate::{Store, table::Document, view::Reader};

/// The index got the revisions above the previous entry's, and up to each entry's own, at that time. Oldest first.
pub type Dates = Vec<(Revision, Timestamp)>;

/// A directive that comes with those puts. It says when the index first got each revision of each document, so
/// that another index lacks it since the first that is unsealed, and not since the handover.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FirstArrivals(pub Vec<(DocKey, Dates)>);

impl FirstArrivals {
    /// The directive of 0.5.0 had one time for all of a document's revisions.
    pub fn of_one_time(times: &[(DocKey, Timestamp)]) -> Self {
        Self(times.iter().map(|&(key, time)| (key, vec![(Revision(MAX_REVISION), time)])).collect())
    }

    pub fn encode(&self) -> Bytes {
        DirectiveKind::FirstArrivals.encode(self)
    }

    /// Nothing, if it is any other directive.
    pub(crate) fn decode(directive: &[u8]) -> Option<Self> {
        let earlier = || Some(Self::of_one_time(&DirectiveKind::OneArrival.decode::<Vec<_>>(directive)?));
        DirectiveKind::FirstArrivals.decode(directive).or_else(earlier)
    }
}

impl Store {
    /// When `index` got the unsealed revisions of each of the documents that it now holds.
    pub fn first_arrivals(&self, index: Index, keys: &[DocKey]) -> Result<FirstArrivals, ReadError> {
        let at = self.applied();
        self.whole().with_view(View { at, seals: at }, |Reader { view, documents, .. }| {
            let dates = |document: &Document, _| {
                let sealed = document.sealed(&view.seals);
                document.held(index, at[index]).map(|held| held.dates().filter(|it| it.0 > sealed).collect())
            };
            Ok(FirstArrivals(
                keys.iter().filter_map(|&key| Some((key, documents.look_up(key, dates)?))).collect(),
            ))
        })
    }
}
