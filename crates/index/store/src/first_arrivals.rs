//! Dates the puts that a replica hands over after a forced recovery.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_core::{DocKey, Index, Timestamp, View};
use tidemark_requests::ReadError;

use crate::{Store, table::Document, view::Reader};

/// A directive of version 9, which comes with those puts. It says when the index first got each document, so that another
/// index lacks it since then, and not since the handover.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FirstArrivals(pub Vec<(DocKey, Timestamp)>);

impl FirstArrivals {
    const LEAD: u32 = 8;

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&(Self::LEAD, self)).expect("writing to memory cannot fail").into()
    }

    /// Nothing, if it is any other directive.
    pub(crate) fn decode(directive: &[u8]) -> Option<Self> {
        let (Self::LEAD, rest) = postcard::take_from_bytes::<u32>(directive).ok()? else { return None };
        postcard::from_bytes(rest).ok()
    }
}

impl Store {
    /// Since when `index` has had each of the documents that it now holds, not counting sealed revisions.
    pub fn first_arrivals(&self, index: Index, keys: &[DocKey]) -> Result<FirstArrivals, ReadError> {
        let at = self.applied();
        self.with_view(View { at, seals: at }, |Reader { view, documents, .. }| {
            let since = |document: &Document, _| {
                document.held(index, at[index]).map(|held| held.since(document.sealed(&view.seals)))
            };
            Ok(FirstArrivals(
                keys.iter().filter_map(|&key| Some((key, documents.look_up(key, since)?))).collect(),
            ))
        })
    }
}
