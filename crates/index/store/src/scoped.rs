//! A store as one caller may read it. Only this can pin a view, so no read can be written without a scope.

use std::ops::Deref;

use tidemark_core::{DocKey, Filter, Index, Stake, View};
use tidemark_requests::{
    Count, Counted, Describe, DocumentReply, Facts, Fetch, Fetched, Gather, GatherHits, Gathered,
    GetDocument, List, ListGroups, Listed, ListedGroups, LookUp, LookedUp, Missing, MissingDocument,
    Passages, Prepare, Prepared, Read, ReadError, ReadPassages, ReadReply, SampleFields, Scope,
};

use crate::Store;

#[derive(Clone, Copy)]
pub struct Scoped<'a> {
    store: &'a Store,
    pub(crate) scope: &'a Scope,
    pub(crate) stake: Stake,
}

impl Store {
    pub fn within<'a>(&'a self, scope: &'a Scope) -> Scoped<'a> {
        Scoped { store: self, scope, stake: Stake::CLUSTER }
    }

    /// For the cluster's own work.
    pub(crate) fn whole(&self) -> Scoped<'_> {
        self.within(&Scope::Whole)
    }
}

impl<'a> Scoped<'a> {
    /// Says whose share of the memory its reads take.
    pub fn for_caller(self, stake: Stake) -> Self {
        Self { stake, ..self }
    }

    /// The way to the reads that know no walls.
    pub fn unless_walled(self) -> Result<&'a Store, ReadError> {
        match self.scope {
            Scope::Whole => Ok(self.store),
            Scope::Behind(_) | Scope::BehindAlsoAt(..) => {
                Err(ReadError::Invalid("this read can't be made behind a wall".into()))
            }
        }
    }
}

impl Deref for Scoped<'_> {
    type Target = Store;

    fn deref(&self) -> &Store {
        self.store
    }
}

macro_rules! of_the_whole {
    ($($read:ident($($name:ident: $kind:ty),*) -> $reply:ty;)*) => {
        /// For tests and benchmarks. A shard's calls get a [`Scoped`], whose own methods hide these.
        #[doc(hidden)]
        impl Store {$(
            pub fn $read(&self, $($name: $kind),*) -> Result<$reply, ReadError> {
                self.whole().$read($($name),*)
            }
        )*}
    };
}

type Stop<'a> = &'a dyn Fn() -> bool;
type Lap<'a> = &'a mut dyn FnMut(Index);

of_the_whole! {
    prepare(request: &Prepare, stop: Stop<'_>) -> Prepared;
    gather(request: &Gather, stop: Stop<'_>, lap: Lap<'_>) -> Gathered;
    gather_hits(request: &GatherHits, stop: Stop<'_>, lap: Lap<'_>) -> (Gathered, Vec<(DocKey, Fetched)>);
    fetch(request: &Fetch, stop: Stop<'_>) -> Vec<Option<Fetched>>;
    get_document(request: &GetDocument) -> DocumentReply;
    try_get_document(request: &GetDocument, stop: Stop<'_>) -> DocumentReply;
    read(request: &Read, stop: Stop<'_>) -> ReadReply;
    list(request: &List, stop: Stop<'_>) -> Vec<Listed>;
    missing(request: &Missing) -> Vec<MissingDocument>;
    try_missing(request: &Missing, stop: Stop<'_>) -> Vec<MissingDocument>;
    count(request: &Count, stop: Stop<'_>) -> Counted;
    list_groups(request: &ListGroups, stop: Stop<'_>) -> ListedGroups;
    any_passes(view: View, filter: &Filter, stop: Stop<'_>) -> bool;
    each_passes(view: View, entries: &Filter, stop: Stop<'_>) -> Vec<bool>;
    sample_fields(request: &SampleFields, stop: Stop<'_>) -> Vec<String>;
    look_up(request: &LookUp, stop: Stop<'_>) -> LookedUp;
    describe(request: &Describe, stop: Stop<'_>) -> Vec<Option<Facts>>;
    read_passages(request: &ReadPassages, stop: Stop<'_>) -> Vec<Option<Passages>>;
}
