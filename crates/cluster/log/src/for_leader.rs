//! The envelope of every call to an index's leader.

use serde::{Deserialize, Serialize};
use tidemark_consensus::Mandate;
use tidemark_core::Index;
use tidemark_wire::{Call, Link};

#[derive(Clone, Serialize, Deserialize)]
pub struct ForLeader<C> {
    pub index: Index,
    /// A node that leads a log without this refuses the call, so that no second log can acknowledge a write.
    pub mandate: Option<Mandate>,
    pub request: C,
}

impl<C> ForLeader<C> {
    /// For a tool that looks at one node, whichever log that leads.
    pub fn of_any_log(index: Index, request: C) -> Self {
        Self { index, mandate: None, request }
    }
}

impl<C: Call> Call for ForLeader<C> {
    const METHOD: u16 = C::METHOD;
    type Reply = C::Reply;

    fn link(&self) -> Link {
        self.request.link()
    }
}
