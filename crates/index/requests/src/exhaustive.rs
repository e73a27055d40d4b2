//! Counting and ordering every eligible document that matches a search.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tidemark_core::{Commits, DocKey, Filter, PerIndex, View};

use crate::{GapsWanted, KeywordStage, OldestGaps};

/// The eligible documents that match a text, if there is one, and a filter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Selection {
    pub view: View,
    pub keyword: Option<KeywordStage>,
    pub further: Further,
    pub filter: Arc<Filter>,
    pub same_revision: bool,
    pub since: Option<Since>,
}

/// Narrows a selection to what is new.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Since {
    /// A document is new if a writer has changed it in some index after its commit here.
    pub commits: Commits,
    /// So is one of any age that matches only by this part of [`Selection::further`], since it may not have matched then.
    pub renewed: Further,
}

/// What counts as matching a text that it lacks, because the legal ranking finds it. The filter binds it too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Further {
    /// Each finds any one of some citations.
    pub keyword: Vec<KeywordStage>,
    /// A citation does not find a document that has it in this field, as its own.
    pub own_citations: Option<String>,
    pub keys: Vec<DocKey>,
}

/// Counts a selection, finds the values of its fields, and lists a page of it in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Count {
    pub selection: Selection,
    pub facets: Vec<FacetWanted>,
    /// A facet ends with the value that takes it past this.
    pub facet_bytes: u32,
    pub page: Option<PageWanted>,
    pub gaps: GapsWanted,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FacetWanted {
    pub field: String,
    /// Values before this one are passed over.
    pub from: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PageWanted {
    pub field: String,
    pub is_descending: bool,
    pub after: Option<SortPlace>,
    pub limit: u32,
    pub collapse: Option<Collapse>,
}

impl PageWanted {
    /// Documents that lack the field of a sort are in the fixed order of their ids, so a sort by this name gives that order.
    pub const ORDER_OF_IDS: &str = "\0";
    /// A sort by this name is by the selection's keyword scores, with the highest first.
    pub const BEST_FIRST: &str = "\0score";
}

/// Narrows a page to the partition's first document of each group, counted from the start of the order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Collapse {
    pub grouping: Grouping,
    /// Only these groups are wanted, and no document that is in none.
    pub only: Option<BTreeSet<Group>>,
}

/// The documents that have the same values in the fields that a search collapses by. It is a hash, since values may be long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Group(DocKey);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grouping {
    /// A document with no value in the first is in no group. In the others, having none is a value like any other.
    pub fields: Vec<String>,
}

impl Grouping {
    pub const MOST_FIELDS: usize = 4;

    /// Whether this value of the first field puts a document in a group.
    pub fn groups(&self, value: &str) -> bool {
        !value.is_empty()
    }

    /// Each of `values` is as filters spell it. For a list, it is the first element by bytes.
    pub fn group_of<'a>(&self, mut values: impl Iterator<Item = Option<&'a str>>) -> Option<Group> {
        let first = values.next()?.filter(|value| self.groups(value))?;
        let mut all = String::new();
        for value in values.map(Option::unwrap_or_default) {
            all.extend([&value.len().to_string(), ":", value]);
        }
        Some(Group(DocKey::of(&(all + first))))
    }
}

/// Asks for a run of a selection's groups, in their own order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListGroups {
    pub selection: Selection,
    pub grouping: Grouping,
    pub after: Option<Group>,
    pub most: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListedGroups {
    pub groups: Vec<Group>,
    /// How many documents are in any group, of this run or another.
    pub members: u64,
}

/// Bytes that order a document by its field, whichever the direction, and then its key.
pub type SortPlace = (Vec<u8>, DocKey);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Counted {
    pub total: u64,
    /// For each index, the matches that would be selected but for what that index lacks.
    pub left_out: PerIndex<u32>,
    pub facets: Vec<FacetPart>,
    /// In order.
    pub page: Vec<SortPlace>,
    /// If the page is collapsed, the group of each of its documents, and whether that one is only
    /// [renewed](Since::renewed). A chain may have listed such a document, so it yields to any new one of its group.
    pub groups: Vec<Option<(Group, bool)>>,
    pub gaps: OldestGaps,
    /// For a page of all groups behind a wall: the wrapping sum of the matches' keys, which changes if one of them crosses that wall.
    pub key_sum: tidemark_core::Since<8, u64>,
}

/// A run of a field's values, in the order of their bytes, each with the number of documents that have it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FacetPart {
    pub values: Vec<(String, u64)>,
    /// The first value that had no room.
    pub next: Option<String>,
}
