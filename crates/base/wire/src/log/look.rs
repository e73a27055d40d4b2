//! What a gateway tells the keyword index's leader of the look-up behind a seal, so that nothing is destroyed on an old look.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidemark_core::{Commit, DocKey, PutVersion};
use tidemark_seals::OrderId;

/// A write with this lands only while its filings are as they were judged.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Look {
    /// The keyword commit that was read.
    pub at: Commit,
    /// Each with the version that a put had to beat. No later commit may have put or sealed a higher one.
    pub filings: BTreeMap<DocKey, PutVersion>,
    /// The verdicts took the sweeps of these orders to be unfinished.
    pub unswept: Vec<OrderId>,
}
