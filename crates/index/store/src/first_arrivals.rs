//! Dates the puts that a replica hands over after a forced recovery.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{DocKey, Index, Revision, Timestamp, View, limits::MAX_REVISION};
use tidemark_requests::ReadError;

use crate::{Store, table::Document, view::Reader};

/// The index got the revisions above the previous entry's, and up to each entry's own, at that time. Oldest first.
pub type Dates = Vec<(Revision, Timestamp)>;

/// A directive of version 10, which comes with those puts. It says when the index first got each revision of each document, so
/// that another index lacks it since the first that is unsealed, and not since the handover.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FirstArrivals(pub Vec<(DocKey, Dates)>);

impl FirstArrivals {
    const LEAD: u32 = 9;
    const ONE_TIME_LEAD: u32 = 8;

    /// Version 9 had one time for all of a document's revisions.
    pub fn of_one_time(times: &[(DocKey, Timestamp)]) -> Self {
        Self(times.iter().map(|&(key, time)| (key, vec![(Revision(MAX_REVISION), time)])).collect())
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&(Self::LEAD, self)).expect("writing to memory cannot fail").into()
    }

    /// Nothing, if it is any other directive.
    pub(crate) fn decode(directive: &[u8]) -> Option<Self> {
        match postcard::take_from_bytes::<u32>(directive).ok()? {
            (Self::LEAD, rest) => postcard::from_bytes(rest).ok(),
            (Self::ONE_TIME_LEAD, rest) => {
                Some(Self::of_one_time(&postcard::from_bytes::<Vec<_>>(rest).ok()?))
            }
            _ => None,
        }
    }
}

impl Store {
    /// When `index` got the unsealed revisions of each of the documents that it now holds.
    pub fn first_arrivals(&self, index: Index, keys: &[DocKey]) -> Result<FirstArrivals, ReadError> {
        let at = self.applied();
        self.with_view(View { at, seals: at }, |Reader { view, documents, .. }| {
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
